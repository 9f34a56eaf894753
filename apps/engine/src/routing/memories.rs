//! The guards and plans that a client keeps across restarts, for each of its latest goals.

use alibi_base::{Hash, codec};
use alibi_protocol::advice::Goal;
use alibi_records::snapshot::Entry;

use crate::routing::chooser::Memory;
use crate::routing::released;
use crate::slot::{Kept, Slot};

const GOALS_REMEMBERED: usize = 4;
/// Names the guards that an earlier release kept, which go to the first goal that has none.
const INHERITED: Hash = Hash::ZERO;

/// By the hash of each one's goal, the latest first.
#[derive(Default)]
pub struct Memories(Vec<(Hash, Memory)>);

impl Memories {
    pub fn recall(kept: &Kept) -> Self {
        let released = || Some(vec![(INHERITED, released::memory(kept)?)]);
        Self(kept.get(&Slot::Choices).and_then(|bytes| codec::decode(bytes).ok()).or_else(released).unwrap_or_default())
    }

    /// The goal's name, and what was kept for it.
    pub fn take(&mut self, goal: &Goal) -> (Hash, Memory) {
        let name = Hash::of("alibi goal 2", goal);
        let known = [name, INHERITED].iter().find_map(|wanted| self.0.iter().position(|(name, _)| name == wanted));
        (name, known.map(|place| self.0.remove(place).1).unwrap_or_default())
    }

    pub fn put(&mut self, name: Hash, memory: Memory) {
        self.0.insert(0, (name, memory));
        self.0.truncate(GOALS_REMEMBERED);
    }

    pub fn planned_relays(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.0.iter().flat_map(|(_, memory)| memory.planned_relays())
    }

    pub fn forget_plans(&mut self) {
        self.0.iter_mut().for_each(|(_, memory)| *memory = memory.without_plan());
    }

    /// The value of [`Slot::Choices`], with the goal in hand first.
    pub fn encode(&self, in_hand: Option<(Hash, &Memory)>) -> Vec<u8> {
        codec::encode(&Vec::from_iter(in_hand.into_iter().chain(self.0.iter().map(|(name, memory)| (*name, memory)))))
    }
}
