//! What a client keeps on disk of its choices.

use alibi_base::{Hash, codec};
use alibi_protocol::advice::Plan;
use alibi_records::snapshot::Entry;
use serde::{Deserialize, Serialize};

use super::guards::Guards;
use super::sample::Sample;

/// What is worth keeping across restarts, for one goal.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    pub(super) guards: Guards,
    pub(super) sample: Sample,
    pub(super) plan: Option<Plan>,
    pub(super) destination: Option<Box<Destination>>,
}

/// What a circuit needs of a snapshot before it can be built. No proof rests on it, since a lease must bear it out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    pub endpoint: Entry,
    pub open_shards: Vec<u16>,
}

impl Memory {
    /// The guards of the latest goal in the list that releases up to 0.6.0 kept. Their plans were for another rule.
    pub fn from_released(list: &[u8]) -> Option<Self> {
        let ((_length, _goal, guards), _): ((usize, Hash, Guards), _) = codec::decode_prefix(list).ok()?;
        Some(Self { guards, ..Self::default() })
    }

    pub fn planned_relays(&self) -> &[Entry] {
        self.plan.as_ref().map_or(&[], |plan| &plan.relays)
    }

    pub fn without_plan(&self) -> Self {
        Self { guards: self.guards.clone(), sample: self.sample.clone(), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guards_that_earlier_releases_stored_still_open() {
        // One guard with two strikes, and a plan with no relays and one route.
        let stored = [1, 9, 9, 9, 9, 9, 9, 9, 9, 2, 1, 3, 0, 1, 0, 1, 2, 50, 20, 0];
        let list = [&[1], &codec::encode(&Hash::of("a goal", &0))[..], &stored].concat();
        let memory = Memory::from_released(&list).unwrap();
        assert_eq!((memory.guards.ids().len(), &memory.plan), (1, &None));
        assert_eq!(Memory::from_released(&[0]), None);
    }
}
