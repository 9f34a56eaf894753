//! The times in which each anchor reached others, from the place where it was last surveyed.
//!
//! The directory keeps them because a node that is moved often arrives with a new disk.

use std::collections::BTreeMap;

use alibi_base::{Peer, PublicKey};
use alibi_records::snapshot::CircuitKey;
use serde::{Deserialize, Serialize};

/// Least RTTs that an anchor has newly measured.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Learned {
    /// From the [`Recalled`] that it held before it measured them.
    pub epoch: u64,
    pub rtts_us: Vec<(PublicKey, u32)>,
}

/// What the directory remembers for one anchor.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recalled {
    pub epoch: u64,
    /// Its witnesses, at the addresses from which they last registered.
    pub rtts_us: Vec<(Peer, u32)>,
    /// The run of it that last registered.
    pub last_run: Option<CircuitKey>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// Counts surveys and removals, so that a time measured before one is not kept after it.
    epoch: u64,
    /// By anchor, then by witness.
    rtts_us: BTreeMap<PublicKey, BTreeMap<PublicKey, u32>>,
}

impl Memory {
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn of(&self, anchor: &PublicKey) -> impl Iterator<Item = (&PublicKey, &u32)> {
        self.rtts_us.get(anchor).into_iter().flatten()
    }

    /// A remembered time `may_rise` only if the anchor knows that it has not moved, as a steady one does.
    pub fn learn(&mut self, anchor: PublicKey, may_rise: bool, learned: Learned) {
        if learned.epoch == self.epoch {
            let known = self.rtts_us.entry(anchor).or_default();
            for (witness, rtt_us) in learned.rtts_us {
                known
                    .entry(witness)
                    .and_modify(|known| *known = if may_rise { rtt_us } else { rtt_us.min(*known) })
                    .or_insert(rtt_us);
            }
        }
    }

    /// Forgets an anchor's times, and the times to it of all others but those that `keep` them.
    pub fn forget(&mut self, anchor: &PublicKey, keep: impl Fn(&PublicKey) -> bool) {
        self.epoch += 1;
        self.rtts_us.remove(anchor);
        for (_, known) in self.rtts_us.iter_mut().filter(|(other, _)| !keep(other)) {
            known.remove(anchor);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    fn times(memory: &Memory) -> [Vec<u32>; 3] {
        KEYS.map(|key| memory.of(&key).map(|(_, rtt_us)| *rtt_us).collect())
    }

    #[test]
    fn only_a_survey_or_a_steady_anchor_raises_a_time() {
        let ([a, b, c], mut memory) = (KEYS, Memory::default());
        for (anchor, witness, rtt_us) in [(a, b, 20), (a, b, 10), (a, b, 30), (b, a, 11), (c, a, 12)] {
            memory.learn(anchor, false, Learned { epoch: 0, rtts_us: vec![(witness, rtt_us)] });
        }
        assert_eq!(times(&memory), [vec![10], vec![11], vec![12]]);
        memory.forget(&a, |other| *other == c);
        memory.learn(a, false, Learned { epoch: 0, rtts_us: vec![(b, 5)] });
        memory.learn(a, false, Learned { epoch: 1, rtts_us: vec![(b, 30)] });
        assert_eq!(times(&memory), [vec![30], vec![], vec![12]]);
        memory.learn(c, true, Learned { epoch: 1, rtts_us: vec![(a, 15)] });
        assert_eq!(times(&memory)[2], [15]);
    }
}
