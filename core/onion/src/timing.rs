//! Intervals, each rounded the way that favours Unproved.

use alibi_base::Stamp;

use crate::stamping::STAMPERS;

const MILLION: u128 = 1_000_000;
/// How much faster or slower than true time a raw clock may run.
const DRIFT_PPM: u128 = 200;

/// At least the true time between two stamps of one machine. Across a suspend it is too long to prove anything.
pub fn elapsed_us(now: Stamp, since: Stamp) -> u32 {
    if now.slept_since(since) { u32::MAX } else { round_up_us(elapsed_ns(now, since)) }
}

/// At most the time that the endpoint's clock ran between a cell's arrival and its answer's leaving.
pub fn hold_us(leaving: Stamp, arrived: Stamp) -> u32 {
    leaving.at_least_since(arrived).as_micros().try_into().unwrap_or(u32::MAX)
}

/// At least the time that a pair of cells spent outside the endpoint. `None` if the figures are impossible.
pub fn pair_rtt_us(received: Stamp, sent: Stamp, hold_us: u32) -> Option<u32> {
    elapsed_ns(received, sent).checked_sub(at_least_ns(hold_us)).map(round_up_us)
}

/// At least the time that a pair spent in each stage, with zeros after the last. `None` if the figures are impossible.
///
/// `between_us` has, for each landmark that stamps, the difference of its two stamps. That is the *hold* of the stage
/// before it, and the *span* of the one after. Each stamp was cut to whole microseconds, so it may be one out either way.
pub fn stage_rtt_us(
    received: Stamp,
    sent: Stamp,
    between_us: impl Iterator<Item = u32>,
    hold_us: u32,
) -> Option<[u32; STAMPERS + 1]> {
    let (mut stages, mut span_ns) = ([0; STAMPERS + 1], elapsed_ns(received, sent));
    let landmarks = between_us.map(|us| (at_least_ns(us.saturating_sub(1)), at_most_ns((u128::from(us) + 1) * 1000)));
    for (stage, (hold_ns, next_span_ns)) in stages.iter_mut().zip(landmarks.chain([(at_least_ns(hold_us), 0)])) {
        (*stage, span_ns) = (round_up_us(span_ns.checked_sub(hold_ns)?), next_span_ns);
    }
    Some(stages)
}

/// At least the time that two cells spent outside the client, if a far clock read `span_us` from the first one's leaving to
/// the second one's arrival. Her hold is by the raw clock alone, as the span is: it is long, and a slew would swamp the rest.
pub fn far_rtt_us(span_us: i64, sent: Stamp, received: Stamp) -> u32 {
    let hold_us = (sent.raw_ns.saturating_sub(received.raw_ns) / 1000).try_into().unwrap_or(u32::MAX);
    round_up_us(at_most_ns(u128::try_from(span_us).unwrap_or(0) * 1000).saturating_sub(at_least_ns(hold_us)))
}

/// A clock that nothing slews or steps, and that counts a suspend.
pub fn steady_us(now: Stamp) -> i64 {
    ((now.raw_ns / 1000) + (now.asleep_ns / 1000)) as i64
}

/// The most that two machines' steady clocks have moved apart.
pub fn drift_apart_us(now: Stamp, since: Stamp) -> i64 {
    (steady_us(now) - steady_us(since)).max(0) * 2 * DRIFT_PPM as i64 / MILLION as i64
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
            let measured = u64::from(pair_rtt_us(received, Stamp::default(), hold).unwrap());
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
            let between = |[out, back]: [u64; 2]| ((back / 1000) as u32).wrapping_sub((out / 1000) as u32);
            let ([sent, received], landmarks) = (read(0).map(stamp), [read(1), read(2)].map(between));
            let [arrived, leaving] = read(3).map(stamp);
            let stages = stage_rtt_us(received, sent, landmarks.into_iter(), hold_us(leaving, arrived)).unwrap();
            for (stage, measured_us) in stages.into_iter().enumerate() {
                let true_ns = steps_ns[stage] + steps_ns[6 - stage];
                // Each clock's reading is itself cut to a nanosecond.
                let over_ns = (u64::from(measured_us) * 1000 + 2).checked_sub(true_ns).expect("it is no shorter");
                assert!(over_ns < 6_000 + steps_ns.iter().sum::<u64>() / 1_200, "{over_ns} ns too long");
            }
        }
    }
}
