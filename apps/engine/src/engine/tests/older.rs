//! Relays from a snapshot older than one that she has used.

use alibi_base::codec;
use alibi_protocol::Contacts;

use super::sim::{RELAYS, Sim};
use crate::slot::Slot;

/// She knows only the first three relays, and has used snapshot 10. Her bureau names the others under this one.
fn offered_at(snapshot: u64) -> Sim {
    let mut sim = Sim::new(1, |_| {});
    let known = sim.bureau.listed.iter().enumerate().filter(|(node, _)| !(3..RELAYS).contains(node));
    sim.profile.contacts = Contacts::sample(known.map(|(_, entry)| entry), 0).into();
    sim.disk.insert(Slot::Snapshot, codec::encode(&10_u64));
    sim.bureau.routes.retain(|route| route[0] >= 3);
    sim.bureau.vouches_at = Some(snapshot);
    sim.restart();
    sim
}

#[test]
fn no_plan_and_no_contacts_are_taken_from_an_older_snapshot() {
    for (snapshot, is_taken) in [(10, true), (9, false)] {
        let mut sim = offered_at(snapshot);
        assert_eq!(sim.try_one().is_proved(), is_taken);
        assert_eq!(sim.disk.contains_key(&Slot::Contacts), is_taken);
        assert_eq!(sim.shown_to.iter().any(|node| *node >= 3), is_taken);
    }
}
