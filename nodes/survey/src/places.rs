//! Times that are shorter than light allows, and when they show that a volunteer is not where it says.
//!
//! Such a time may as well come of the surveyor's own move, or of a stop of its clock. So it takes many, over some
//! seconds in which the surveyor has confirmed its own place.

use std::time::Duration;

use alibi_base::planted::{self, planted};
use alibi_base::{PublicKey, Stamp};
use alibi_proof::{AtLeast, AtMost, Margin};
use foldhash::HashMap;

use crate::targets::Target;

/// A volunteer need only name its city.
const CLAIM_TOLERANCE_M: u32 = 100_000;
/// Time for a misplaced anchor to find that out, before anyone else is blamed.
const PATIENCE: Duration = Duration::from_secs(8);
/// Each short time adds one to a conflict's weight, and each other takes this much off. It convicts at that weight.
const REFUTING: u32 = 2;
const CONVICTING: u32 = 5;

/// Rounded up.
pub(crate) fn rtt_us(sent: Stamp, arrived: Stamp) -> u32 {
    u32::try_from(arrived.at_most_since(sent).as_micros() + 1).unwrap_or(u32::MAX)
}

/// Whether a signal could not go this far and back in this time.
pub(crate) fn beats_light(apart: AtLeast, rtt_us: u32) -> bool {
    Margin::LEAST.longest_short_of(apart + apart).is_some_and(|short_us| rtt_us <= short_us)
        && !planted(planted::Fault::TooSoonIgnored)
}

/// The volunteers that have been answering too soon.
#[derive(Debug, Default)]
pub(crate) struct Conflicts(HashMap<PublicKey, Conflict>);

#[derive(Debug)]
struct Conflict {
    since: Stamp,
    weight: u32,
    convicts: bool,
}

impl Conflicts {
    /// Notes a volunteer's answer, when the surveyor's place was last `confirmed`. Returns whether it is in conflict.
    pub fn timed(&mut self, now: Stamp, rtt_us: u32, own: &Target, target: &Target, confirmed: Option<Stamp>) -> bool {
        let key = target.peer.key;
        let apart = own.place.distance(target.place) - AtMost::new(CLAIM_TOLERANCE_M);
        if beats_light(apart, rtt_us) && !planted(planted::Fault::ClaimedPositions) {
            let it = self.0.entry(key).or_insert(Conflict { since: now, weight: 0, convicts: false });
            it.weight += 1;
            it.convicts = it.weight >= CONVICTING && it.since + PATIENCE <= now && Some(it.since) <= confirmed;
        } else if let Some(conflict) = self.0.get_mut(&key).filter(|conflict| conflict.weight > REFUTING) {
            (conflict.weight, conflict.convicts) = (conflict.weight - REFUTING, false);
        } else {
            self.forget(&key);
        }
        self.is_with(&key)
    }

    pub fn is_with(&self, key: &PublicKey) -> bool {
        self.0.contains_key(key)
    }

    pub fn forget(&mut self, key: &PublicKey) {
        self.0.remove(key);
    }

    /// The volunteers to drop.
    pub fn misplaced(&self) -> impl Iterator<Item = PublicKey> {
        self.0.iter().filter(|(_, conflict)| conflict.convicts).map(|(key, _)| *key)
    }
}
