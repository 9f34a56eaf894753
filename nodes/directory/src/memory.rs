//! The times in which each anchor reached others, from the place where it was last surveyed.
//!
//! The directory keeps them because a node that is moved often arrives with a new disk.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Hash, Peer, PublicKey};
use alibi_records::snapshot::CircuitKey;
use serde::{Deserialize, Serialize};

/// Least RTTs that an anchor has newly measured.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Learned {
    /// From the [`Recalled`] that it held before it measured them.
    pub epoch: u64,
    pub rtts_us: Vec<(PublicKey, u32)>,
}

/// What else an anchor says of itself.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Word {
    /// Names its machine, if that has an id.
    pub machine: Option<Hash>,
    /// The witnesses that keep answering late, while its place is unconfirmed. `None` if it has yet to ask them.
    pub objectors: Option<BTreeSet<PublicKey>>,
}

/// What the directory remembers for one anchor.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recalled {
    pub epoch: u64,
    /// Its witnesses, at the addresses from which they last registered.
    pub rtts_us: Vec<(Peer, u32)>,
    /// The run of it that last registered.
    pub last_run: Option<CircuitKey>,
    /// Those that were surveyed since it timed them. The old times hold until it has new ones from its confirmed place.
    pub outdated: BTreeSet<PublicKey>,
    /// As it last said. No restart of its own, and no death of theirs, withdraws an objection.
    pub objectors: BTreeSet<PublicKey>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// Counts surveys and removals, so that a time measured before one is not kept after it.
    epoch: u64,
    /// By anchor, then by witness.
    rtts_us: BTreeMap<PublicKey, BTreeMap<PublicKey, u32>>,
    /// Saved apart, since older formats lack it.
    #[serde(skip)]
    pub marks: BTreeMap<PublicKey, Marks>,
}

/// What is known of an anchor since its survey, beside its times.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// The machine on which it was first listed.
    pub machine: Option<Hash>,
    pub outdated: BTreeSet<PublicKey>,
    pub objectors: BTreeSet<PublicKey>,
}

impl Memory {
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn of(&self, anchor: &PublicKey) -> impl Iterator<Item = (&PublicKey, &u32)> {
        self.rtts_us.get(anchor).into_iter().flatten()
    }

    pub fn marks_of(&self, anchor: &PublicKey) -> Marks {
        self.marks.get(anchor).cloned().unwrap_or_default()
    }

    /// A time only falls, or delay would leave room for a later move. It is replaced if its witness was surveyed since,
    /// or if the new times are `newer` than this whole memory, as after a restore.
    pub fn learn(&mut self, anchor: PublicKey, newer: bool, learned: Learned) {
        if learned.epoch == self.epoch {
            let (known, marks) = (self.rtts_us.entry(anchor).or_default(), self.marks.entry(anchor).or_default());
            for (witness, rtt_us) in learned.rtts_us {
                let replaces = marks.outdated.remove(&witness) || newer;
                known
                    .entry(witness)
                    .and_modify(|known| *known = if replaces { rtt_us } else { rtt_us.min(*known) })
                    .or_insert(rtt_us);
            }
        }
    }

    /// An anchor's marks once its word is taken. `None` if it is on another machine than it was surveyed on.
    pub fn marks_after(&self, anchor: &PublicKey, is_listed: bool, epoch: u64, word: &Word) -> Option<Marks> {
        let mut marks = self.marks_of(anchor);
        if marks.machine.is_some_and(|machine| Some(machine) != word.machine) {
            return None;
        }
        marks.machine = marks.machine.or(word.machine.filter(|_| is_listed));
        marks.objectors = word.objectors.clone().filter(|_| epoch == self.epoch).unwrap_or(marks.objectors);
        Some(marks)
    }

    /// Starts an anchor afresh. If it has `stayed` at its site, the others keep their times to it, which may be all that
    /// shows that they have moved. If not, returns those to whose place it objected, since it can never take that back.
    pub fn surveyed(&mut self, anchor: &PublicKey, stayed: bool) -> Vec<PublicKey> {
        self.epoch += 1;
        self.rtts_us.remove(anchor);
        self.marks.remove(anchor);
        let mut objected_to = Vec::new();
        for (other, known) in self.rtts_us.iter_mut().filter(|(_, known)| known.contains_key(anchor)) {
            let marks = self.marks.entry(*other).or_default();
            if stayed {
                marks.outdated.insert(*anchor);
            } else {
                known.remove(anchor);
                marks.outdated.remove(anchor);
                objected_to.extend(marks.objectors.remove(anchor).then_some(*other));
            }
        }
        objected_to
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    fn times(memory: &Memory) -> [Vec<u32>; 3] {
        KEYS.map(|key| memory.of(&key).map(|(_, rtt_us)| *rtt_us).collect())
    }

    fn memory() -> Memory {
        let ([a, b, c], mut memory) = (KEYS, Memory::default());
        for (anchor, witness, rtt_us) in [(a, b, 20), (a, b, 10), (a, b, 30), (b, a, 11), (c, a, 12)] {
            memory.learn(anchor, false, Learned { epoch: 0, rtts_us: vec![(witness, rtt_us)] });
        }
        memory
    }

    #[test]
    fn a_survey_deletes_no_time_of_another_anchor_and_lets_each_rise_once() {
        let ([a, b, c], mut memory) = (KEYS, memory());
        assert_eq!(times(&memory), [vec![10], vec![11], vec![12]]);
        memory.surveyed(&a, true);
        memory.learn(a, false, Learned { epoch: 0, rtts_us: vec![(b, 5)] });
        memory.learn(a, false, Learned { epoch: 1, rtts_us: vec![(b, 30)] });
        assert_eq!(times(&memory), [vec![30], vec![11], vec![12]]);
        for rtt_us in [15, 16] {
            memory.learn(c, false, Learned { epoch: 1, rtts_us: vec![(a, rtt_us)] });
        }
        assert_eq!(times(&memory)[2], [15]);
    }

    #[test]
    fn an_objection_outlasts_the_witness_that_made_it() {
        let ([a, b, _], mut memory) = (KEYS, memory());
        for objectors in [Some([a].into()), None] {
            let marks = memory.marks_after(&b, false, 0, &Word { machine: None, objectors });
            memory.marks.insert(b, marks.unwrap());
        }
        assert_eq!([memory.surveyed(&a, true), memory.surveyed(&a, false)], [vec![], vec![b]]);
        assert_eq!(times(&memory), [vec![], vec![], Vec::<u32>::new()]);
    }

    #[test]
    fn a_survey_holds_for_the_machine_on_which_the_anchor_was_first_listed() {
        let ([a, ..], mut memory) = (KEYS, memory());
        let on = |machine: Option<u8>| Word { machine: machine.map(|id| Hash([id; 32])), objectors: None };
        for (machine, is_listed) in [(1, false), (2, true)] {
            memory.marks.insert(a, memory.marks_after(&a, is_listed, 0, &on(Some(machine))).unwrap());
        }
        let accepted =
            |memory: &Memory| [Some(1), Some(2), None].map(|id| memory.marks_after(&a, true, 0, &on(id)).is_some());
        assert_eq!(accepted(&memory), [false, true, false]);
        memory.surveyed(&a, true);
        assert_eq!(accepted(&memory), [true; 3]);
    }
}
