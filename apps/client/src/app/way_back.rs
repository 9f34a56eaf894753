//! Getting back in when no volunteer or no instance that she knows is left.

use std::fs::File;
use std::time::{Duration, SystemTime};

use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_protocol::{Contacts, Invitation, signpost};
use alibi_prover::Heads;
use alibi_records::snapshot::Entry;
use alibi_records::{DirectoryKeys, Network};
use anyhow::ensure;

use super::reporter::{contacts_path, merged};
use crate::driver::knock;
use crate::platform::address;
use crate::platform::nat64::{self, Prefix};
use crate::platform::store::{self, Slot};
use crate::{Hiding, Refusal, Reporter};
use alibi_engine::Memories;
use alibi_engine::outside;

/// Each landmark gets this long before the next is asked, so that few see her address.
const ROUND: Duration = Duration::from_millis(400);
const ROUNDS: usize = 30;
/// Hosts that she knew more lately than this have hardly all gone.
const AWAY: Duration = Duration::from_secs(24 * 3600);

/// The same contacts with new volunteers and instances. It is the only thing that sends to a landmark, so ask her first.
///
/// It takes none from before the contacts' snapshot, which should be the newest that she has used.
pub fn find_hosts(contacts: &Contacts, hidden_from: Option<&Hiding>, keys: &DirectoryKeys) -> anyhow::Result<Contacts> {
    ensure!(!contacts.landmarks.is_empty(), "no landmark is known; ask the operator for a new invitation");
    let mut allowed = outside(hidden_from.map(|hiding| &hiding.policy), contacts.landmarks.iter().copied());
    if allowed.is_empty() && hidden_from.is_some_and(|hiding| hiding.yields) {
        allowed.clone_from(&contacts.landmarks);
    }
    ensure!(
        !allowed.is_empty(),
        "every landmark that you know is in a region that you forbid; ask the operator for a new invitation"
    );
    let landmarks = Vec::from_iter(allowed.iter().map(|(landmark, _)| landmark.address));
    let is_reachable = landmarks.iter().any(|&landmark| address::toward(landmark) == landmark);
    let prefix = (!is_reachable).then(Prefix::find).flatten();
    ensure!(
        is_reachable || prefix.is_some(),
        "this network has only IPv6, and landmarks are reached over IPv4; try another"
    );

    let (socket, mut inbox, mut outbox) = (Socket::bind_everywhere(0)?, Inbox::default(), Outbox::default());
    let (nonce, mut entries, mut is_answered) = (rand::random(), Vec::<Entry>::new(), false);
    let (mut heads, mut fault) = (Heads::new(keys.clone()), None);
    // One that is cut off from the directory names old hosts, so another try starts from another.
    for &landmark in landmarks.iter().cycle().skip(rand::random_range(0..landmarks.len())).take(ROUNDS) {
        let landmark = nat64::translate(prefix, landmark);
        (0..signpost::SIGNS).for_each(|number| outbox.push(landmark, None, 0, &signpost::question(nonce, number)));
        socket.send(&mut outbox);
        let until = clock::now() + ROUND;
        while clock::now() < until {
            socket.receive(&mut inbox, Some(clock::until(until)))?;
            let answers =
                inbox.datagrams().inspect(|datagram| is_answered |= signpost::is_answer(datagram.bytes, nonce));
            let mut admit = |after: &[_], head: &_| {
                heads.follow(after, head).admit(head, contacts.snapshot).map_err(|why| fault = Some(why)).ok()
            };
            for entry in answers.filter_map(|datagram| signpost::read(datagram.bytes, nonce, &mut admit)) {
                entries.retain(|known| known.key != entry.key);
                entries.push(entry);
            }
        }
        let Contacts { volunteers, mut bureaus, operators, .. } = Contacts::sample(entries.iter(), 0);
        if !volunteers.is_empty() && !bureaus.is_empty() {
            let is_unnamed = |name: &str| entries.iter().all(|entry| entry.endpoint_name() != Some(name));
            bureaus.extend(contacts.bureaus.iter().filter(|known| is_unnamed(&known.name)).cloned());
            return Ok(Contacts { volunteers, bureaus, operators, ..contacts.clone() });
        }
    }
    ensure!(is_answered, "no landmark answers either, so this network is down or blocks UDP; try another");
    ensure!(!entries.is_empty(), fault.map_or(Refusal::UnknownSigner, Refusal::from));
    let lacking = if entries.iter().any(Entry::is_anchor) { "volunteer's relay" } else { "bureau" };
    anyhow::bail!("the network has no {lacking} in service; tell the operator")
}

/// The same for an invitation, with which she is about to join in a home that may be `in_use`.
pub fn find_invited_hosts(
    invitation: &Invitation,
    hidden_from: Option<&Hiding>,
    in_use: Option<&Reporter>,
) -> anyhow::Result<Contacts> {
    let used = in_use.map_or(Ok(0), Reporter::newest_snapshot)?;
    let contacts = Contacts { snapshot: invitation.contacts.snapshot.max(used), ..invitation.contacts.clone() };
    // Her invitation may be from before a change of keys that she has followed.
    let own =
        in_use.map(|it| &it.network).filter(|own| own.operator_keys.starts_with(&invitation.network.operator_keys));
    find_hosts(&contacts, hidden_from, &own.unwrap_or(&invitation.network).into())
}

impl Reporter {
    /// Notes that the hosts which she knows have just served her, in the time of the file that names the first of them.
    pub fn note_contact(&self) {
        let contacts = File::options().append(true).open(contacts_path(&self.home));
        contacts.and_then(|file| file.set_modified(SystemTime::now())).ok();
    }

    /// Whether what she knows of the network may be outdated, which is the only trouble that a landmark can mend.
    pub fn has_been_away(&self) -> bool {
        let noted = contacts_path(&self.home).metadata().and_then(|it| it.modified());
        noted.is_ok_and(|noted| noted.elapsed().is_ok_and(|time| time > AWAY))
    }

    /// Runs [`find_hosts`], and keeps what it finds before what she knew.
    pub fn find_hosts(&self, hidden_from: Option<&Hiding>) -> anyhow::Result<()> {
        let (mut known, keys) = (self.all_contacts()?, (&Network::of(&self.home)?).into());
        known.snapshot = known.snapshot.max(self.newest_snapshot()?);
        let found = find_hosts(&known, hidden_from, &keys)?;
        let mut are_all = false;
        if let Some(doors) = self.doors_beside(&found, hidden_from)? {
            // Any of these rules her consent out, however long dead. Silence shows that they are only between two answers.
            let knocked = knock(
                &found.clone().before(&doors),
                hidden_from,
                &DirectoryKeys::default(),
                self.identity.clone(),
                None,
            )?;
            are_all = knocked == Err(Refusal::NoRelayAnswers);
            if are_all {
                find_hosts(&known, hidden_from, &keys)?;
            }
        }
        // The landmark may be cut off from the directory, and know less than she does.
        self.start_from(&merged(found, &known, are_all), are_all)
    }

    /// The volunteers that she knows outside her regions, if there are any and only her consent would let her call a `new` one.
    pub(super) fn doors_beside(
        &self,
        new: &Contacts,
        hidden_from: Option<&Hiding>,
    ) -> anyhow::Result<Option<Contacts>> {
        let Some(Hiding { policy, yields: true }) = hidden_from else { return Ok(None) };
        let doors = |contacts: &Contacts| outside(Some(policy), contacts.volunteers.iter().copied());
        let choices = store::peek(&self.home.data(), self.identity.public(), Slot::Choices)?;
        let memories = Memories::recall(&choices.map(|bytes| (Slot::Choices, bytes)).into_iter().collect());
        let planned = Contacts::naming(memories.planned_relays().filter(|relay| !relay.is_anchor()));
        let known = self.all_contacts()?.before(&planned);
        let known = Contacts { volunteers: doors(&known), operators: known.operators, ..Contacts::default() };
        Ok((doors(new).is_empty() && !known.volunteers.is_empty()).then_some(known))
    }
}
