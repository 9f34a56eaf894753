//! Deciding whose place is wrong, when an answer comes sooner than light could bring it.
//!
//! Such a time shows only that the surveyor or its target is misplaced. A misplaced anchor is usually too near to
//! several others, so it is the one that finds several conflicts, and it reports itself. A surveyor accuses a
//! volunteer only while it has no conflict of its own.

use std::time::Duration;

use alibi_base::planted::{self, planted};
use alibi_base::{PublicKey, Stamp};
use alibi_proof::{AtLeast, AtMost, Margin};
use foldhash::HashMap;

use crate::targets::{Target, Targets};

/// A volunteer need only name its city.
const CLAIM_TOLERANCE_M: u32 = 100_000;
/// Time for a misplaced anchor to find its conflicts and withdraw, before anyone else is blamed for them.
const PATIENCE: Duration = Duration::from_secs(8);

/// Rounded up.
pub(crate) fn rtt_us(sent: Stamp, answered: Stamp) -> u32 {
    u32::try_from(answered.at_most_since(sent).as_micros() + 1).unwrap_or(u32::MAX)
}

/// Whether a signal could not go this far and back in this time.
pub(crate) fn beats_light(apart: AtLeast, rtt_us: u32) -> bool {
    longest_too_soon_us(apart).is_some_and(|short_us| rtt_us <= short_us)
}

pub(crate) fn longest_too_soon_us(apart: AtLeast) -> Option<u32> {
    Margin::LEAST.longest_short_of(apart + apart)
}

/// The nodes that answered too soon, and when each first did.
#[derive(Debug, Default)]
pub(crate) struct Conflicts(HashMap<PublicKey, Stamp>);

impl Conflicts {
    /// Notes an answer. Returns whether it is a new conflict.
    pub fn timed(&mut self, now: Stamp, own: &Target, target: &Target, rtt_us: u32) -> bool {
        let tolerance = AtMost::new(if target.is_anchor { 0 } else { CLAIM_TOLERANCE_M });
        let apart = own.place.distance(target.place) - tolerance;
        let too_soon = beats_light(apart, rtt_us);
        let believed = planted(planted::Fault::ClaimedPositions) && !target.is_anchor;
        let new = too_soon && !believed && !self.0.contains_key(&target.peer.key);
        if new {
            self.0.insert(target.peer.key, now);
        }
        new
    }

    pub fn forget(&mut self, key: &PublicKey) {
        self.0.remove(key);
    }

    /// The nodes to drop. If two anchors conflict only with each other, both go: either could give false proofs.
    pub fn misplaced(&self, now: Stamp, own: PublicKey, targets: &Targets) -> Vec<PublicKey> {
        let is_anchor = |key: &PublicKey| targets.surveyors.contains_key(key);
        let with_anchors = self.0.keys().filter(|key| is_anchor(key)).count();
        if with_anchors > 1 {
            return vec![own];
        }
        let ripe = self.0.iter().filter(|&(_, &since)| since + PATIENCE <= now).map(|(&key, _)| key);
        let accused = ripe.filter(|key| with_anchors == 0 || is_anchor(key));
        accused.flat_map(|key| [Some(key), is_anchor(&key).then_some(own)]).flatten().collect()
    }
}
