//! Runs a single call on a bureau to its end.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::Identity;
use alibi_net::clock;
use alibi_net::tcp::Heard;
use alibi_net::udp::Socket;
use alibi_protocol::{Contacts, Redemption};
use alibi_records::DirectoryKeys;
use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::transport::{Came, Transport};
use crate::platform::address;
use crate::platform::nat64::Prefix;
use crate::{Hiding, Refusal};
use alibi_engine::DriverState;
use alibi_engine::{Errand, Knock};

const PATIENCE: Duration = Duration::from_secs(12);

/// Returns whether the key was let in. If her bureaus are silent, she follows volunteers' signs that one of these keys has signed.
pub fn knock(
    contacts: &Contacts,
    hidden_from: Option<&Hiding>,
    keys: &DirectoryKeys,
    identity: Identity,
    redemption: Option<Redemption>,
) -> anyhow::Result<Result<(), Refusal>> {
    Ok(call(contacts, hidden_from, keys, identity, redemption.map_or(Errand::None, Errand::Redeem))?.map(drop))
}

/// The same, with the contacts that it has gone for.
pub fn call(
    contacts: &Contacts,
    hidden_from: Option<&Hiding>,
    keys: &DirectoryKeys,
    identity: Identity,
    errand: Errand,
) -> anyhow::Result<Result<Option<Contacts>, Refusal>> {
    let relay = contacts.an_address().context("no relay is known; ask for a new invitation")?;
    let lacks_ipv4 = address::source(address::toward(relay)).is_some_and(|source| source.is_ipv6());
    let mut transport = Transport::new(Socket::bind_everywhere(0)?)?;
    transport.nat64.prefix = (lacks_ipv4 && relay.is_ipv4()).then(Prefix::find).flatten();
    let ipv6_only = lacks_ipv4 && transport.nat64.prefix.is_none();
    let mut knock = Knock::new(
        identity,
        Arc::new(contacts.clone()),
        hidden_from.cloned(),
        errand,
        ipv6_only,
        clock::now() + PATIENCE,
    );
    let shared = &mut DriverState::new(keys.clone(), StdRng::from_os_rng());
    transport.connections.offer_to(shared);
    loop {
        let now = clock::now();
        let wake = knock.advance(now, shared);
        transport.rewire(shared);
        let due = knock.transmit(now, shared, &mut |packet| transport.push(packet, None, now)).min(wake);
        transport.send(shared);
        if let Some(outcome) = knock.outcome.take() {
            return Ok(outcome.map(|()| knock.contacts));
        }
        transport.receive(due.at_least_since(now), |link, came, now| {
            if let Came::Udp(datagram) | Came::Tcp(Heard::Datagram(datagram)) = came {
                knock.receive(link, datagram, now);
            }
            true
        })?;
    }
}
