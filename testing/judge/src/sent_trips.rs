//! What must be remembered of each round trip until its receipt is read back: six bytes.

use alibi_world::{Place, Policy};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;

use crate::routes::Legs;
use crate::{Fault, Outcome, TripId};

const PAGE: usize = 64;
/// The top bit of a slot's snapshot word. The other 15 hold the low bits of the number.
const READ_BACK: u16 = 1 << 15;

/// What a round trip has in common with most others on its circuit.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Facts {
    /// What she was told is to be proved, and what is not.
    pub policy: Policy,
    pub waived: Policy,
    pub legs: Legs,
    /// Where the client truly was, if any cell left her.
    pub client: Option<Place>,
    pub is_virtual: bool,
    /// For each relay, whether it truly is one.
    pub landmarks: Vec<bool>,
    /// The verdict that the client was told had been saved.
    pub saved: Option<Outcome>,
    /// Why it could not honestly be Proved.
    pub stale: Option<Fault>,
}

#[derive(Default)]
pub(crate) struct SentTrips {
    facts: IndexSet<Facts, RandomState>,
    pages: HashMap<(u128, u64), Box<Page>>,
}

struct Page {
    /// One more than an index into the facts, or zero for no round trip.
    facts: [u32; PAGE],
    snapshots: [u16; PAGE],
}

/// The round trip that a receipt is for.
pub(crate) struct Entry<'a> {
    /// Equal for equal facts.
    pub kind: u32,
    pub facts: &'a Facts,
    pub same_snapshot: bool,
    pub read_before: bool,
}

impl SentTrips {
    /// Returns false if the id was taken.
    pub fn insert(&mut self, id: TripId, snapshot: u64, facts: Facts) -> bool {
        let (key, slot) = locate(id);
        let page = self.pages.entry(key).or_insert_with(|| Box::new(Page { facts: [0; PAGE], snapshots: [0; PAGE] }));
        let free = page.facts[slot] == 0;
        page.facts[slot] = self.facts.insert_full(facts).0 as u32 + 1;
        page.snapshots[slot] = snapshot as u16 & !READ_BACK;
        free
    }

    pub fn read_back(&mut self, id: TripId, snapshot: u64) -> Option<Entry<'_>> {
        let (key, slot) = locate(id);
        let page = self.pages.get_mut(&key)?;
        let (kind, word) = (page.facts[slot].checked_sub(1)?, page.snapshots[slot]);
        page.snapshots[slot] |= READ_BACK;
        Some(Entry {
            kind,
            facts: &self.facts[kind as usize],
            same_snapshot: (word ^ snapshot as u16) & !READ_BACK == 0,
            read_before: word & READ_BACK != 0,
        })
    }

    /// The round trips that were confirmed as saved and not read back.
    pub fn lost(&self) -> impl Iterator<Item = TripId> {
        self.pages.iter().flat_map(move |(&(session, number), page)| {
            let saved = |slot: &usize| page.facts[*slot].checked_sub(1).and_then(|at| self.facts[at as usize].saved);
            (0..PAGE)
                .filter(move |slot| page.snapshots[*slot] & READ_BACK == 0 && saved(slot).is_some())
                .map(move |slot| TripId { session, seq: number * PAGE as u64 + slot as u64 })
        })
    }
}

fn locate(id: TripId) -> ((u128, u64), usize) {
    ((id.session, id.seq / PAGE as u64), (id.seq % PAGE as u64) as usize)
}
