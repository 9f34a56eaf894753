//! Intervals, each rounded the way that favours Unproved.

use alibi_base::Stamp;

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
    // The endpoint's clock may be fast, so the true hold may be shorter than it says.
    let hold_ns = u128::from(hold_us) * 1000 * MILLION / (MILLION + DRIFT_PPM);
    elapsed_ns(received, sent).checked_sub(hold_ns).map(round_up_us)
}

fn elapsed_ns(now: Stamp, since: Stamp) -> u128 {
    // This clock may be slow, so the true time may be longer than it says.
    (now.at_most_since(since).as_nanos() * MILLION).div_ceil(MILLION - DRIFT_PPM)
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
}
