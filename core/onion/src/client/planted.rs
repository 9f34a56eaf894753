//! Deliberate bugs in the timing of stages. Without the `planted` feature, all of this compiles to nothing.

use alibi_base::planted::{Fault, planted};
use alibi_proof::MOST_RELAYS;

type Stages = [u32; MOST_RELAYS];

/// What a weakened client would make of one pair's stage times. `worst` is what the earlier pairs have shown.
#[inline]
pub fn weaken(mut stages: Stages, worst: &mut Stages, hold_us: u32) -> Stages {
    if planted(Fault::WorstPairByRtt) {
        let whole = |stages: &Stages| stages.iter().copied().map(u64::from).sum::<u64>();
        *(if whole(&stages) >= whole(worst) { &mut *worst } else { &mut stages }) = Stages::default();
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
