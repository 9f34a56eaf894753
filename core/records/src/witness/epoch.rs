//! A group's epochs, and the operator's move from one to the next.

use std::fmt;
use std::time::Duration;

use alibi_base::{Identity, Peer, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use super::{GroupName, WitnessSet};

const MOVE: &str = "alibi move to an epoch 1";
/// Set in every epoch that a [`Move`] began. Releases before 0.7 named their restores by lower numbers.
const MOVED: u64 = 0b11 << 62;
const TAG_BITS: u32 = 32;
/// Less than a restore and a loss of the witnesses take.
const TICK_S: u64 = 4;
/// That of a date in 2105. It leaves room for a million moves after a restore under any wrong date.
const LAST_TICK: u64 = (1 << 30) - (1 << 20);

/// A group's life from one restore to the next. Terms, entries and heads compare only within one.
///
/// The default is that of a group that was never restored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// A later epoch. Its random tag keeps apart, and orders, two restores that know nothing of each other.
    pub fn after(highest: Self) -> Self {
        Self(MOVED | u64::from(highest.number() + 1) << TAG_BITS | u64::from(rand::random::<u32>()))
    }

    /// What a restore at this time since 1970 goes above, so that it follows earlier ones that nobody remembers.
    pub fn at(time: Duration) -> Self {
        Self(MOVED | (time.as_secs() / TICK_S).min(LAST_TICK) << TAG_BITS)
    }

    /// Each move raises it. It is 0 for whatever a release before 0.7 left.
    pub fn number(self) -> u32 {
        (self.0.saturating_sub(MOVED) >> TAG_BITS) as u32
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.number() {
            0 => f.write_str("0"),
            number => write!(f, "{number}-{:08x}", self.0 as u32),
        }
    }
}

/// The operator's word that a group goes on in a new epoch, with these voters. Anyone may pass it on to a witness.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub epoch: Epoch,
    pub voters: Vec<Peer>,
    signature: Signature,
}

impl Move {
    /// It is good for this set and those that are changed from it, and for none that is founded later.
    pub fn new(operator: &Identity, set: &WitnessSet, group: GroupName, epoch: Epoch, voters: Vec<Peer>) -> Self {
        let signature = operator.sign(MOVE, &codec::encode(&(set.founded, group, epoch, &voters)));
        Self { epoch, voters, signature }
    }

    pub fn is_by(&self, operator: &PublicKey, set: &WitnessSet, group: GroupName) -> bool {
        operator.verifies(MOVE, &codec::encode(&(set.founded, group, self.epoch, &self.voters)), &self.signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_date_gives_a_later_epoch_and_no_date_leaves_none_after_it() {
        let at = |seconds| Epoch::after(Epoch::at(Duration::from_secs(seconds)));
        let last = at(u64::MAX);
        assert!([at(0), Epoch::after(at(1_800_000_000)), at(1_800_000_010), last, Epoch::after(last)].is_sorted());
        assert_eq!(Epoch::after(last).number(), last.number() + 1);
    }

    #[test]
    fn each_epoch_is_above_the_last_and_above_those_of_earlier_releases() {
        for released in [Epoch::default(), Epoch(1 << 30), Epoch(1 << 63 | 1 << 61)] {
            let first = Epoch::after(released);
            let second = Epoch::after(first);
            assert!(released < first && first < second);
            assert_eq!([released, first, second].map(Epoch::number), [0, 1, 2]);
        }
    }
}
