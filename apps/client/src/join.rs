//! Joining: trading an invitation for the enrolment of a key that never leaves this machine, and getting back in.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, files};
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::LinkId;
use alibi_protocol::{Contact, Contacts, Dismissal, Invitation, Redemption};
use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::core::{DriverState, Knock};
use crate::reporter::make_folder;
use crate::{Refusal, Reporter, machine};

const PATIENCE: Duration = Duration::from_secs(12);

/// Redeems the invitation, and makes a home. If it is cut short, running it again finishes the job.
pub fn join(home: Home, invitation: &Invitation) -> anyhow::Result<Reporter> {
    if home.config_path().exists() {
        return Err(files::blame(home.path(), "this home is already in use; give another with --home").into());
    }
    if invitation.contacts.an_address().is_none() || invitation.contacts.bureaus.is_empty() {
        return Err(BadInput::new("the invitation names no relay or no bureau; ask for a new one").into());
    }
    // The key reaches the disk before the network hears of it, so that a spent invitation always has its key.
    make_folder(&home)?;
    if !home.identity_path().exists() {
        Identity::generate().write(&home.identity_path())?;
    }
    let (identity, guest) = (home.identity()?, invitation.identity());
    let redemption = Redemption::new(&identity, &guest.public());
    let outcome = match knock(&invitation.contacts, guest, Some(redemption))?.0 {
        // An earlier try may have spent it, and lost the answer.
        Err(Refusal::Dismissed(Dismissal::NotEnrolled)) => knock(&invitation.contacts, identity.clone(), None)?.0,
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

/// The same contacts with new volunteers. It is the only thing that sends to a landmark, so ask her first.
///
/// It knocks with a key made for the purpose, and the bureau names some volunteers as it turns that away.
pub fn find_volunteers(contacts: &Contacts) -> anyhow::Result<Contacts> {
    let entries = Contacts { volunteers: contacts.landmarks.clone(), landmarks: Vec::new(), ..contacts.clone() };
    match knock(&entries, Identity::generate(), None)? {
        (_, volunteers) if !volunteers.is_empty() => Ok(Contacts { volunteers, ..contacts.clone() }),
        (Err(Refusal::NoRelayAnswers), _) => {
            anyhow::bail!("no landmark answers either, so this network is down or blocks UDP; try another")
        }
        (Err(Refusal::NoIpv6Relay), _) => {
            anyhow::bail!("this network has only IPv6, and landmarks are reached over IPv4; try another")
        }
        (Ok(()) | Err(Refusal::Dismissed(Dismissal::NotEnrolled)), _) => {
            anyhow::bail!("the network has no volunteer's relay in service; tell the operator")
        }
        (Err(cause), _) => Err(cause.into()),
    }
}

impl Reporter {
    /// Runs [`find_volunteers`], and keeps what it finds.
    pub fn find_volunteers(&mut self) -> anyhow::Result<()> {
        self.contacts = find_volunteers(&self.contacts)?.into();
        self.save_contacts()
    }
}

/// Returns whether the key was let in, and the volunteers that were named if it was not.
fn knock(
    contacts: &Contacts,
    identity: Identity,
    redemption: Option<Redemption>,
) -> anyhow::Result<(Result<(), Refusal>, Vec<Contact>)> {
    let relay = contacts.an_address().context("no relay is known; ask for a new invitation")?;
    let (socket, link) = (Socket::bind_everywhere(0)?, machine::link(machine::toward(relay))?);
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
    let mut shared = DriverState::new(Vec::new(), StdRng::from_os_rng());
    let mut knock =
        Knock::new(identity, Arc::new(contacts.clone()), redemption, link.is_ipv6(), clock::now() + PATIENCE);
    loop {
        let now = clock::now();
        let due = knock.advance(now, &mut shared, &mut |packet| outbox.push(packet.to, None, 0, packet.bytes));
        socket.send(&mut outbox);
        if let Some(outcome) = knock.outcome.take() {
            return Ok((outcome, knock.volunteers));
        }
        socket.receive(&mut inbox, Some(due.at_least_since(now)))?;
        let now = clock::now();
        for datagram in inbox.datagrams() {
            LinkId::of(datagram.bytes).into_iter().for_each(|id| knock.receive(id, datagram.bytes, now));
        }
    }
}
