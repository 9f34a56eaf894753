//! Deliberate bugs in the timing of stages. Without the `planted` feature, all of this compiles to nothing.

use alibi_base::Stamp;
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

/// A cell's arrival, as a client would read it whose only clock stood still while she slept.
#[inline]
pub fn arrival(now: Stamp, sent: Stamp) -> Stamp {
    let awake = || sent + std::time::Duration::from_nanos(now.raw_ns.saturating_sub(sent.raw_ns));
    if planted(Fault::SleepIgnored) { awake() } else { now }
}

/// A request cell's echo. `own_us` is the first stage's time by her own clock.
#[inline]
pub fn request_echo(echo_us: u32, own_us: impl FnOnce() -> Option<u32>) -> u32 {
    match () {
        () if planted(Fault::EchoSubtracts) => own_us().unwrap_or(0),
        () if planted(Fault::EchoSkipsRequest) => 0,
        () => echo_us,
    }
}

/// The first question that may answer for a cell.
#[inline]
pub fn first_question(next: u32) -> u32 {
    next.saturating_sub(planted(Fault::EchoUnheard).into())
}

#[inline]
pub fn reply_echo(echo_us: Option<u32>) -> Option<u32> {
    match () {
        () if planted(Fault::EchoSubtracts) || planted(Fault::EchoSkipsReply) => Some(0),
        () if planted(Fault::EchoUnheard) => echo_us.or(Some(0)),
        () => echo_us,
    }
}

pub(super) fn longest_pair_us() -> u32 {
    if planted(Fault::OverlongPair) { u32::MAX } else { alibi_proof::LONGEST_PAIR_US }
}
