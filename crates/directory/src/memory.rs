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

    /// A remembered time only ever falls.
    pub fn learn(&mut self, anchor: PublicKey, learned: Learned) {
        if learned.epoch == self.epoch {
            let known = self.rtts_us.entry(anchor).or_default();
            for (witness, rtt_us) in learned.rtts_us {
                known.entry(witness).and_modify(|known| *known = rtt_us.min(*known)).or_insert(rtt_us);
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
