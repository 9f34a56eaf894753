//! Deliberate bugs in the log's verdict. Without the `planted` feature, all of this compiles to nothing.

use alibi_base::planted::{Fault, planted};
use alibi_proof::{Terms, Timings};

use super::{Anchor, Hop};

/// Whether a hop's disc is only a volunteer's claim.
#[inline]
pub fn is_claim(hop: &Hop) -> bool {
    planted(Fault::ClaimedPositions) && !hop.is_steady()
}

#[inline]
pub fn claimed_entry(hops: &[Hop]) -> Option<&Anchor> {
    hops.first().filter(|hop| is_claim(hop))?.landmark()
}

/// Has the sound inequality give a weakened one's verdict, by shortening what it is shown.
#[inline]
pub fn flatter(terms: &Terms, mut timings: Timings, lease_age_ms: u32) -> (Timings, u32) {
    // The first stage's time is judged as if from where the entry claims to be.
    if planted(Fault::ClaimedPositions) && terms.stages().len() > timings.stages.len() {
        timings = Timings::summed(&[&[0], &timings.stages[..]].concat());
    }
    if planted(Fault::DoubledDetour) || planted(Fault::RoundedUp) {
        for (stage, rtt_us) in terms.stages().iter().zip(timings.stages.iter_mut()) {
            let Some(max_us) = stage.max_rtt_us() else { continue };
            let doubled_us = (2 * max_us).saturating_sub(stage.least_rtt_us());
            let weak_us = if planted(Fault::DoubledDetour) { doubled_us } else { max_us.next_multiple_of(5_000) };
            if *rtt_us <= weak_us {
                *rtt_us = max_us.min(*rtt_us);
            }
        }
    }
    if planted(Fault::StageSkipped) && timings.stages.len() > 1 {
        timings.stages[0] = 0;
    }
    if planted(Fault::LastStageIgnored) {
        let last = terms.stages().len() - 1;
        timings.stages[last] = terms.stages()[last].least_rtt_us();
    }
    (timings, if planted(Fault::IgnoreLease) { 0 } else { lease_age_ms })
}
