//! Joining: trading an invitation for the enrolment of a key that never leaves this machine.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, files};
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::{LinkId, RELAYS};
use alibi_protocol::{Dismissal, Invitation, Redemption};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::core::{Knock, Shared};
use crate::reporter::make_folder;
use crate::{Refusal, Reporter, machine};

const PATIENCE: Duration = Duration::from_secs(15);

/// Redeems the invitation, and makes a home. If it is cut short, running it again finishes the job.
pub fn join(home: Home, invitation: &Invitation) -> anyhow::Result<Reporter> {
    if home.config_path().exists() {
        return Err(files::blame(home.path(), "this home is already in use; give another with --home").into());
    }
    if invitation.contacts.relays.len() < RELAYS || invitation.contacts.bureaus.is_empty() {
        return Err(BadInput::new("the invitation names too few relays or no bureau; ask for a new one").into());
    }
    // The key reaches the disk before the network hears of it, so that a spent invitation always has its key.
    make_folder(&home)?;
    if !home.identity_path().exists() {
        Identity::generate().write(&home.identity_path())?;
    }
    let (identity, guest) = (home.identity()?, invitation.identity());
    let redemption = Redemption::new(&identity, &guest.public());
    let outcome = match knock(invitation, guest, Some(redemption))? {
        // An earlier try may have spent it, and lost the answer.
        Err(Refusal::Dismissed(Dismissal::NotEnrolled)) => knock(invitation, identity.clone(), None)?,
        outcome => outcome,
    };
    match outcome {
        Ok(()) => Reporter::create(home, identity, invitation.network.clone(), invitation.contacts.clone()),
        Err(Refusal::Dismissed(Dismissal::NotEnrolled)) => {
            anyhow::bail!("the invitation was already used, or was revoked; ask the operator for a new one")
        }
        Err(cause) => Err(cause.into()),
    }
}

fn knock(
    invitation: &Invitation,
    identity: Identity,
    redemption: Option<Redemption>,
) -> std::io::Result<Result<(), Refusal>> {
    let socket = Socket::bind(machine::wildcard(invitation.contacts.relays[0].0.address))?;
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    let mut shared = Shared::new(Vec::new(), StdRng::from_os_rng());
    let mut knock = Knock::new(identity, Arc::new(invitation.contacts.clone()), redemption, clock::now() + PATIENCE);
    loop {
        let now = clock::now();
        let due = knock.advance(now, &mut shared, &mut |packet| outbox.push(packet.to, None, 0, packet.bytes));
        socket.send(&mut outbox);
        if let Some(outcome) = knock.outcome.take() {
            return Ok(outcome);
        }
        socket.receive(&mut inbox, Some(due.at_least_since(now)))?;
        let now = clock::now();
        for datagram in inbox.datagrams() {
            LinkId::of(datagram.bytes).into_iter().for_each(|id| knock.receive(id, datagram.bytes, now));
        }
    }
}
