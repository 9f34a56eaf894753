//! What an endpoint works out from a whole snapshot: contacts to hand out, and the tree that vouches for volunteers.
//!
//! Both take a pass over all relays. Under churn there is a snapshot every second, so making them for each would cost
//! instances times relays. They are made when wanted, and kept for as long as they give the same answers.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use alibi_base::{PublicKey, Stamp, codec};
use alibi_directory::View;
use alibi_onion::MAX_CONTROL_BYTES;
use alibi_protocol::advice::Answer;
use alibi_protocol::{Contacts, Down, Vouched, VouchedContacts};
use alibi_records::snapshot::{Entry, SignedHead};
use alibi_records::volunteers::Volunteers;

/// After this long for each relay, a newer snapshot is taken anyway: the contacts should change.
/// An instance thus spends the same share of its time on this in a network of any size.
const KEPT_PER_RELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Summary {
    head: Option<SignedHead>,
    kept_until: Stamp,
    /// The newest snapshot that is known to have the same signer.
    same_key_at: AtomicU64,
    volunteers: Option<Volunteers>,
    contacts: Contacts,
}

impl Summary {
    /// The one that follows this. `entries` are all of the head's snapshot, and `salt` picks the contacts.
    pub fn next(&self, head: Option<SignedHead>, entries: Vec<Entry>, salt: u64, now: Stamp) -> Self {
        Self {
            head,
            kept_until: now + KEPT_PER_RELAY * entries.len() as u32,
            same_key_at: 0.into(),
            contacts: Contacts::sample(entries.iter(), salt),
            volunteers: head.map(|head| Volunteers::after(self.volunteers.as_ref(), head, entries)),
        }
    }

    /// Whether a new one is needed to vouch for a planner's answer, or if there is none, to give contacts.
    pub fn is_outdated(&self, view: &View, answer: Option<&Answer>, now: Stamp) -> bool {
        let Some((head, volunteers)) = self.head.zip(self.volunteers.as_ref()) else { return view.head.is_some() };
        let changed = |key: &PublicKey| volunteers.get(key) != view.entries.get(key).filter(|it| !it.is_anchor());
        let names_a_change = || match answer {
            None => self.contacts.volunteers.iter().any(|(relay, _)| changed(&relay.key)),
            Some(Answer::Plan(plan) | Answer::PlanTo(_, plan)) => plan.relays.iter().any(|relay| changed(&relay.key)),
            Some(Answer::Scout(scouts)) => scouts.iter().any(|scout| changed(&scout.key)),
            Some(Answer::Refused(_) | Answer::Forecast(_) | Answer::Later { .. }) => false,
        };
        // A client who has seen the new key believes nothing of the old one's.
        let has_new_key = || {
            let is_same = self.same_key_at.load(Ordering::Relaxed) == view.number()
                || view.succession() == view.succession_of(&head);
            self.same_key_at.store(if is_same { view.number() } else { 0 }, Ordering::Relaxed);
            !is_same
        };
        view.head != self.head
            && (self.kept_until <= now
                || head.head.anchors_root != view.anchors.root()
                || names_a_change()
                || has_new_key())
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
    use alibi_records::roster::Member;
    use alibi_records::snapshot::{CircuitKey, Delta, Head, Kind};
    use alibi_records::succession::NewKeys;

    use super::*;

    fn volunteer(number: u8, run: u8) -> Entry {
        let (key, kind) = (PublicKey([number; 32]), Kind::Volunteer { claimed: "1,2".parse().unwrap(), ipv6: None });
        let address = ([10, 0, 0, number], 1).into();
        Entry { key, address, circuit_key: CircuitKey([run; 32]), operator: key, capacity: 1, kind }
    }

    fn summary_of(view: &View, now: Stamp) -> Summary {
        Summary::default().next(view.head, view.entries.values().cloned().collect(), 0, now)
    }

    fn publish(view: &mut View, listed: Vec<Entry>, dropped: Vec<PublicKey>) {
        let (number, anchors_root) = (view.number() + 1, alibi_records::merkle::root(&[]));
        let head = Head { number, previous: Hash::ZERO, anchors_root, anchor_count: 0, relays_root: Hash::ZERO };
        view.apply(&Event::Snapshot(Delta { head: head.sign(&Identity::from_seed([1; 32])), listed, dropped }.into()));
    }

    #[test]
    fn it_is_made_again_only_for_a_relay_that_has_changed_or_after_a_while() {
        let (mut view, start) = (View::default(), Stamp::default());
        publish(&mut view, (0..200).map(|number| volunteer(number, 0)).collect(), Vec::new());
        assert!(Summary::default().is_outdated(&view, None, start));
        let (summary, later) = (summary_of(&view, start), start + 200 * KEPT_PER_RELAY);
        assert!(!summary.is_outdated(&view, None, later));

        let is_contact = |number: &u8| summary.contacts.volunteers.iter().any(|(relay, _)| relay.key.0[0] == *number);
        let [same, restarted, gone, ..] = Vec::from_iter((0..200).filter(|it| !is_contact(it)))[..] else { panic!() };
        publish(&mut view, vec![volunteer(restarted, 1), volunteer(200, 0)], vec![volunteer(gone, 0).key]);
        let outdated_for =
            |number| summary.is_outdated(&view, Some(&Answer::Scout(vec![volunteer(number, 0).peer()])), start);
        assert_eq!([same, restarted, gone, 200].map(outdated_for), [false, true, true, true]);
        assert_eq!([start, later].map(|now| summary.is_outdated(&view, None, now)), [false, true]);

        publish(&mut view, Vec::new(), vec![summary.contacts.volunteers[0].0.key]);
        assert!(summary.is_outdated(&view, None, start));
    }

    #[test]
    fn it_is_made_again_at_once_for_a_new_key() {
        let ([operator, key], now) = ([2, 3].map(|it| Identity::from_seed([it; 32])), Stamp::default());
        let mut view = View::default();
        publish(&mut view, vec![volunteer(1, 0)], Vec::new());
        let summary = summary_of(&view, now);
        let keys = NewKeys { directory: key.public(), log: key.public(), last_day: Default::default() };
        view.apply(&Event::enrolling(vec![Member::successor(&operator, key.public(), keys)]));
        publish(&mut view, Vec::new(), Vec::new());
        assert!(!summary.is_outdated(&view, None, now));
        view.head = view.head.map(|last| Head { number: last.head.number + 1, ..last.head }.sign(&key));
        assert!(summary.is_outdated(&view, None, now));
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
        let sent = Summary::default().next(view.head, entries, 0, Stamp::default()).contacts(&anyone, &anyone, true);
        assert!((MAX_CONTROL_BYTES - 1_000..=MAX_CONTROL_BYTES).contains(&codec::encode(&sent.unwrap()).len()));
    }
}
