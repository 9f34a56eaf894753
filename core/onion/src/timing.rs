//! Intervals, each rounded the way that favours Unproved.

use alibi_base::Stamp;
use alibi_base::planted::{Fault, planted};

/// A landmark's clock in microseconds. It wraps after 71 minutes, and no round trip of over 30 s has a time.
pub type Reading = [u8; 4];

const MILLION: u128 = 1_000_000;
/// How much faster or slower than true time a raw clock may run.
const DRIFT_PPM: u128 = 200;

/// The longest hold that a cell can state, so that it takes four bytes. To state less than the truth only lengthens a time.
pub const LONGEST_HOLD_US: u32 = (1 << 28) - 1;

/// The reading of an anchor's clock that goes on the wire.
pub fn raw_us(now: Stamp) -> u64 {
    now.raw_ns / 1000
}

/// Whether an anchor has been suspended. Its raw clock stood still meanwhile, and it may have woken elsewhere.
pub fn has_slept(now: Stamp, since: Stamp) -> bool {
    now.slept_since(since) && !planted(Fault::StampsAfterSleep)
}

/// At least the true time between two stamps of one machine.
pub fn elapsed_us(now: Stamp, since: Stamp) -> u32 {
    round_up_us(elapsed_ns(now, since))
}

/// At most the time that the endpoint's clock ran between a cell's arrival and its answer's leaving.
pub fn hold_us(leaving: Stamp, arrived: Stamp) -> u32 {
    leaving.at_least_since(arrived).as_micros().min(LONGEST_HOLD_US.into()) as u32
}

/// The true time from a forward cell's reaching an anchor to a backward cell's leaving it. That is the *hold* of the stage
/// before the anchor, and the *span* of the one after.
#[derive(Clone, Copy)]
pub struct Turn {
    least_ns: u128,
    most_ns: u128,
}

impl Turn {
    /// Each stamp was cut to whole microseconds, so their difference may be one out either way.
    pub fn stamped(out: Reading, back: Reading) -> Self {
        let us = u32::from_be_bytes(back).wrapping_sub(u32::from_be_bytes(out));
        Self { least_ns: at_least_ns(us.saturating_sub(1)), most_ns: at_most_ns((u128::from(us) + 1) * 1000) }
    }

    /// The endpoint states only the least, since no stage comes after it.
    pub fn held(hold_us: u32) -> Self {
        Self { least_ns: at_least_ns(hold_us), most_ns: u128::MAX }
    }
}

/// At least the time that a pair spent between the client and an anchor, by her clock. `None` if that is impossible.
pub fn own_stage_us(received: Stamp, sent: Stamp, anchor: Turn) -> Option<u32> {
    elapsed_ns(received, sent).checked_sub(anchor.least_ns).map(round_up_us)
}

/// At least the time that a pair spent between two anchors. `None` if that is impossible.
pub fn later_stage_us(near: Turn, far: Turn) -> Option<u32> {
    near.most_ns.checked_sub(far.least_ns).map(round_up_us)
}

/// At least the time between two readings of one anchor, with nothing subtracted. `None` if the second came first.
pub fn echo_us(left_us: u32, arrived_us: u32) -> Option<u32> {
    let us = u128::try_from(arrived_us.wrapping_sub(left_us).cast_signed()).ok()?;
    Some(round_up_us(at_most_ns((us + 1) * 1000)))
}

fn elapsed_ns(now: Stamp, since: Stamp) -> u128 {
    at_most_ns(now.at_most_since(since).as_nanos())
}

/// A clock may be slow, so the true time may be longer than it says.
fn at_most_ns(read_ns: u128) -> u128 {
    (read_ns * MILLION).div_ceil(MILLION - DRIFT_PPM)
}

/// A clock may be fast, so the true time may be shorter than it says.
fn at_least_ns(read_us: u32) -> u128 {
    u128::from(read_us) * 1000 * MILLION / (MILLION + DRIFT_PPM)
}

/// The cap is over an hour, in which a signal could cross every country.
fn round_up_us(ns: u128) -> u32 {
    ns.div_ceil(1000).try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn no_drift_within_the_limit_shortens_an_rtt() {
        let mut rng = StdRng::seed_from_u64(2);
        let read = |true_ns: u64, ppm: i64| {
            let ns = (i128::from(true_ns) * i128::from(1_000_000 + ppm) / 1_000_000) as u64;
            Stamp { raw_ns: ns, boot_ns: ns, asleep_ns: 0 }
        };
        for _ in 0..100_000 {
            let (rtt_us, hold_ms) = (rng.random_range(1..300_000), rng.random_range(0..60_000));
            let (client_ppm, endpoint_ppm) = (*[-200, 0, 200].choose(&mut rng).unwrap(), rng.random_range(-200..=200));
            let hold = hold_us(read(hold_ms * 1_000_000, endpoint_ppm), Stamp::default());
            let received = read(hold_ms * 1_000_000 + rtt_us * 1000, client_ppm);
            let measured = u64::from(own_stage_us(received, Stamp::default(), Turn::held(hold)).unwrap());
            assert!((rtt_us..rtt_us + hold_ms + 130).contains(&measured), "{measured} for {rtt_us}");
        }
    }

    #[test]
    fn no_drift_offset_or_wrap_shortens_a_stage() {
        let mut rng = StdRng::seed_from_u64(3);
        for _ in 0..100_000 {
            // The three stages' times, out and back, and the endpoint's hold between them.
            let mut steps_ns: [u64; 7] = std::array::from_fn(|_| rng.random_range(0..50_000_000));
            steps_ns[3] = rng.random_range(0..30_000_000_000);
            let mut read = |waypoint: usize| {
                let (ppm, offset_ns) = (*[-200, 0, 200].choose(&mut rng).unwrap(), rng.random_range(0..1_i128 << 50));
                let at = |step: usize| i128::from(steps_ns[..step].iter().sum::<u64>());
                [waypoint, 7 - waypoint].map(|step| (offset_ns + at(step) * (1_000_000 + ppm) / 1_000_000) as u64)
            };
            let stamp = |ns| Stamp { raw_ns: ns, boot_ns: ns, asleep_ns: 0 };
            let reading = |ns: u64| ((ns / 1000) as u32).to_be_bytes();
            let turn = |[out, back]: [u64; 2]| Turn::stamped(reading(out), reading(back));
            let ([sent, received], [first, second]) = (read(0).map(stamp), [read(1), read(2)].map(turn));
            let [arrived, leaving] = read(3).map(stamp);
            let last = Turn::held(hold_us(leaving, arrived));
            let stages =
                [own_stage_us(received, sent, first), later_stage_us(first, second), later_stage_us(second, last)];
            for (stage, measured_us) in stages.into_iter().map(Option::unwrap).enumerate() {
                let true_ns = steps_ns[stage] + steps_ns[6 - stage];
                // Each clock's reading is itself cut to a nanosecond.
                let over_ns = (u64::from(measured_us) * 1000 + 2).checked_sub(true_ns).expect("it is no shorter");
                assert!(over_ns < 6_000 + steps_ns.iter().sum::<u64>() / 1_200, "{over_ns} ns too long");
            }
        }
    }

    #[test]
    fn no_drift_offset_or_wrap_shortens_an_echo() {
        let mut rng = StdRng::seed_from_u64(4);
        for _ in 0..100_000 {
            let (true_ns, ppm) = (rng.random_range(0..300_000_000), *[-200, 0, 200].choose(&mut rng).unwrap());
            let left_ns = (1_000_i128 << 32) - rng.random_range(0..600_000_000);
            let [left, arrived] =
                [left_ns, left_ns + true_ns * (1_000_000 + ppm) / 1_000_000].map(|ns| (ns / 1000) as u32);
            let over_ns = i128::from(echo_us(left, arrived).unwrap()) * 1000 + 1 - true_ns;
            assert!((0..3_100 + true_ns / 2_400).contains(&over_ns), "{over_ns} ns too long");
            assert!(left == arrived || echo_us(arrived, left).is_none());
        }
    }
}
