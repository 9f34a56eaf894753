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

/// An answer that takes this much longer than one that came too soon does not bear it out.
const JITTER_US: u32 = 1_000;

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

/// The nodes that answered too soon.
#[derive(Debug, Default)]
pub(crate) struct Conflicts(HashMap<PublicKey, Conflict>);

#[derive(Debug)]
struct Conflict {
    since: Stamp,
    rtt_us: u32,
    /// The later answers that put it down to a stop of this surveyor's clock, or `None` once any has borne it out.
    excuses: Option<u32>,
}

impl Conflicts {
    /// Notes an answer. Returns whether it is a new conflict.
    pub fn timed(&mut self, now: Stamp, own: &Target, target: &Target, rtt_us: u32) -> bool {
        let tolerance = AtMost::new(if target.is_anchor { 0 } else { CLAIM_TOLERANCE_M });
        let apart = own.place.distance(target.place) - tolerance;
        let too_soon = beats_light(apart, rtt_us);
        let believed = planted(planted::Fault::ClaimedPositions) && !target.is_anchor;
        if let Some(conflict) = self.0.get_mut(&target.peer.key) {
            let excuses = !own.is_steady && !too_soon && rtt_us > conflict.rtt_us + JITTER_US;
            conflict.excuses = conflict.excuses.filter(|_| excuses).map(|count| count + 1);
            return false;
        }
        let new = too_soon && !believed;
        if new {
            self.0.insert(target.peer.key, Conflict { since: now, rtt_us, excuses: Some(0) });
        }
        new
    }

    pub fn is_with(&self, key: &PublicKey) -> bool {
        self.0.contains_key(key)
    }

    pub fn forget(&mut self, key: &PublicKey) {
        self.0.remove(key);
    }

    /// The nodes to drop. If two anchors conflict only with each other, both go: either could give false proofs.
    /// But a clock that is not steady can make up one short time, and then this surveyor goes alone.
    pub fn misplaced(&self, now: Stamp, own: PublicKey, targets: &Targets) -> Vec<PublicKey> {
        let is_anchor = |key: &PublicKey| targets.surveyors.contains_key(key);
        let with_anchors = self.0.keys().filter(|key| is_anchor(key)).count();
        if with_anchors > 1 {
            return vec![own];
        }
        let mut misplaced = Vec::new();
        for (key, conflict) in self.0.iter().filter(|(_, conflict)| conflict.since + PATIENCE <= now) {
            if is_anchor(key) {
                misplaced.extend((conflict.excuses < Some(2)).then_some(*key).into_iter().chain([own]));
            } else if with_anchors == 0 {
                misplaced.push(*key);
            }
        }
        misplaced
    }
}
