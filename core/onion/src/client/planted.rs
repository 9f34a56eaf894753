//! Deliberate bugs in the timing of stages. Without the `planted` feature, all of this compiles to nothing.

use alibi_base::planted::{Fault, planted};

use crate::stamping::STAMPERS;

type Stages = [u32; STAMPERS + 1];

/// Whether the first stage goes by her clock alone. The landmark's would otherwise make up for the bug.
#[inline]
pub fn weakens_first_stage() -> bool {
    planted(Fault::WorstPairByRtt) || planted(Fault::NoDrift)
}

/// What a weakened client would make of one pair's stage times. `worst` is what the earlier pairs have shown.
#[inline]
pub fn weaken(mut stages: Stages, worst: &mut Stages, is_slowest: bool, hold_us: u32) -> Stages {
    if planted(Fault::WorstPairByRtt) {
        *(if is_slowest { &mut *worst } else { &mut stages }) = Stages::default();
    }
    // With an earlier cell's backward stamp, whatever this one lost on its way to the landmark goes to the first stage.
    if planted(Fault::StampUnbound) && worst[1] != 0 {
        (stages[0], stages[1]) = ((stages[0] + stages[1]).saturating_sub(worst[1]), worst[1]);
    }
    // The allowance for two clocks' drift, which the endpoint's hold makes most of, is taken back.
    if planted(Fault::NoDrift) {
        stages = stages.map(|stage_us| stage_us.saturating_sub(hold_us / 2_500));
    }
    stages
}
