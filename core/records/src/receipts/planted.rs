//! Deliberate bugs in the log's verdict. Without the `planted` feature, all of this compiles to nothing.

use alibi_base::planted::{Fault, planted};
use alibi_proof::{Terms, Timings};

/// Has the sound inequality give a weakened one's verdict, by shortening what it is shown.
#[inline]
pub fn flatter(terms: &Terms, mut timings: Timings, lease_age_ms: u32) -> (Timings, u32) {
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
    (timings, if planted(Fault::IgnoreLease) { 0 } else { lease_age_ms })
}
