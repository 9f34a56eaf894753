//! Deliberate bugs in the log's verdict. Without the `planted` feature, all of this compiles to nothing.

use alibi_base::planted::{Fault, planted};
use alibi_proof::{Stage, StageTimes, Terms, Timings};

/// Has the sound inequality give a weakened one's verdict, by shortening what it is shown.
#[inline]
pub fn flatter(terms: &Terms, mut timings: Timings, lease_age_ms: u32) -> (Timings, u32) {
    if planted(Fault::DoubledDetour) || planted(Fault::RoundedUp) {
        let shorten = |(stage, rtt_us): (&Stage, u32)| {
            let Some(max_us) = stage.max_rtt_us() else { return rtt_us };
            let doubled_us = (2 * max_us).saturating_sub(stage.least_rtt_us());
            let weak_us = if planted(Fault::DoubledDetour) { doubled_us } else { max_us.next_multiple_of(5_000) };
            if rtt_us <= weak_us { rtt_us.min(max_us) } else { rtt_us }
        };
        match terms.timed(&timings).map(shorten).collect::<Vec<u32>>()[..] {
            [rtt_us] => timings.rtt_us = rtt_us,
            ref stages => timings.stages = StageTimes::new(stages),
        }
    }
    if planted(Fault::StageSkipped) && !timings.stages.is_empty() {
        let mut stages = timings.stages.to_vec();
        stages[0] = terms.stages()[0].least_rtt_us();
        timings.stages = StageTimes::new(&stages);
    }
    (timings, if planted(Fault::IgnoreLease) { 0 } else { lease_age_ms })
}
