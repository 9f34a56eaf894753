//! What an endpoint works out from a whole snapshot: contacts to hand out, and the tree that vouches for volunteers.
//!
//! Both take a pass over all relays, so they are made only when wanted, and once for each snapshot. An older one's would
//! not do, since a client takes nothing from before her lease.

use alibi_base::{PublicKey, codec};
use alibi_directory::View;
use alibi_onion::MAX_CONTROL_BYTES;
use alibi_protocol::advice::Answer;
use alibi_protocol::{Contacts, Down, Vouched, VouchedContacts};
use alibi_records::snapshot::{Entry, SignedHead};
use alibi_records::volunteers::Volunteers;

#[derive(Default)]
pub struct Summary {
    head: Option<SignedHead>,
    volunteers: Option<Volunteers>,
    contacts: Contacts,
}

impl Summary {
    /// The one that follows this. `entries` are all of the head's snapshot, and `salt` picks the contacts.
    pub fn next(&self, head: Option<SignedHead>, entries: Vec<Entry>, salt: u64) -> Self {
        Self {
            head,
            contacts: Contacts::sample(entries.iter(), salt),
            volunteers: head.map(|head| Volunteers::after(self.volunteers.as_ref(), head, entries)),
        }
    }

    pub fn is_outdated(&self, view: &View) -> bool {
        view.head != self.head
    }

    /// What this instance sends a client. `None` before the first snapshot.
    pub fn contacts(&self, client: &PublicKey, sender: &PublicKey, vouched: bool) -> Option<Down> {
        let (mut contacts, listed) = (self.contacts.sent_to(client, sender), self.volunteers.as_ref()?);
        if !vouched {
            return Some(Down::Contacts(contacts));
        }
        // In a vast network, the proof of them all would not fit a message beside the bureaus.
        loop {
            let answer = Down::VouchedContacts(VouchedContacts::new(contacts.clone(), listed).into());
            if codec::encode(&answer).len() <= MAX_CONTROL_BYTES || contacts.volunteers.pop().is_none() {
                return Some(answer);
            }
        }
    }

    /// A planner's answer, with the proof that the client needs. `None` before the first snapshot.
    pub fn vouch(&self, answer: Answer) -> Option<Box<Vouched>> {
        Some(Vouched::new(answer, self.volunteers.as_ref()?).into())
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, Identity};
    use alibi_directory::Event;
    use alibi_records::snapshot::{CircuitKey, Delta, Head, Kind};

    use super::*;

    fn volunteer(number: u8, run: u8) -> Entry {
        let (key, kind) = (PublicKey([number; 32]), Kind::Volunteer { claimed: "1,2".parse().unwrap(), ipv6: None });
        let address = ([10, 0, 0, number], 1).into();
        Entry { key, address, circuit_key: CircuitKey([run; 32]), operator: key, capacity: 1, kind }
    }

    fn summary_of(view: &View) -> Summary {
        Summary::default().next(view.head, view.entries.values().cloned().collect(), 0)
    }

    fn publish(view: &mut View, listed: Vec<Entry>, dropped: Vec<PublicKey>) {
        let (number, anchors_root) = (view.number() + 1, alibi_records::merkle::root(&[]));
        let head = Head { number, previous: Hash::ZERO, anchors_root, anchor_count: 0, relays_root: Hash::ZERO };
        view.apply(&Event::Snapshot(Delta { head: head.sign(&Identity::from_seed([1; 32])), listed, dropped }.into()));
    }

    #[test]
    fn it_is_made_again_for_each_snapshot_and_for_nothing_else() {
        let mut view = View::default();
        assert!(!Summary::default().is_outdated(&view));
        publish(&mut view, vec![volunteer(1, 0)], Vec::new());
        let summary = summary_of(&view);
        assert!(Summary::default().is_outdated(&view) && !summary.is_outdated(&view));
        publish(&mut view, Vec::new(), Vec::new());
        assert!(summary.is_outdated(&view));
        let summary = summary_of(&view);
        view.head = view.head.map(|last| last.head.sign(&Identity::from_seed([3; 32])));
        assert!(summary.is_outdated(&view));
    }

    #[test]
    fn vouched_contacts_fit_a_message_in_a_vast_network() {
        let entry = |number: u32| {
            let (key, surveyed) =
                (PublicKey(Hash::of("key", &number).0), alibi_proof::Disc::new("1,2".parse().unwrap(), 1));
            let mut entry = Entry { key, operator: key, address: (number.to_be_bytes(), 1).into(), ..volunteer(0, 0) };
            if number < 256 {
                entry.kind = Kind::Endpoint { name: "a".repeat(50), surveyed, steady: false, root: None };
            }
            entry
        };
        let (mut view, entries, anyone) = (View::default(), Vec::from_iter((0..20_000).map(entry)), PublicKey([0; 32]));
        publish(&mut view, Vec::new(), Vec::new());
        let sent = Summary::default().next(view.head, entries, 0).contacts(&anyone, &anyone, true);
        assert!((MAX_CONTROL_BYTES - 1_000..=MAX_CONTROL_BYTES).contains(&codec::encode(&sent.unwrap()).len()));
    }
}
