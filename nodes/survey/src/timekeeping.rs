//! Whether a steady anchor's clock has stopped, by the clocks of the landmarks that it times.
//!
//! A landmark reads its clock once light could have brought it a challenge, and in time for light to bring its answer
//! back. So each answer brackets how far that clock is ahead.
//!
//! Delay only widens a bracket. If one lies wholly above an earlier one, beyond all drift, this
//! anchor's clock has lost time or the landmark's has leapt, and the same at a second site says which.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::same_site;
use alibi_proof::Point;
use alibi_records::snapshot::CircuitKey;

use crate::places::Timed;

/// Two clocks part by at most one part in this many, which is more than twice the 200 ppm that proofs allow each.
const DRIFT: i64 = 2_000;
const ROUNDING_US: i64 = 100;
/// Every anchor is timed within this long, so two sites see the same stop.
const TOGETHER: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Timekeeping {
    ceilings: BTreeMap<PublicKey, Ceiling>,
    /// The last site whose clock gained on this one, and when.
    gained: Option<(Point, Stamp)>,
}

/// The most by which a landmark's clock was ahead.
#[derive(Debug, Clone, Copy)]
struct Ceiling {
    run: CircuitKey,
    ahead_us: i64,
    at: Stamp,
}

fn micros(stamp: Stamp) -> i64 {
    (stamp.raw_ns / 1_000) as i64
}

impl Timekeeping {
    /// Takes an answer from a landmark at that place, to which light takes longer than `light_us` there and back. Returns
    /// whether it shows that this anchor's clock has stopped.
    pub fn has_stopped(&mut self, timed: Timed, place: Point, light_us: u32) -> bool {
        // One that came too soon shows that the way may be shorter.
        let way_us = if light_us < timed.rtt_us() { i64::from(light_us / 2) } else { 0 };
        let Timed { key, run, sent, arrived, clock_us } = timed;
        let Some(clock_us) = clock_us.try_into().ok().filter(|&us: &i64| us > 0) else { return false };
        let newest = Ceiling { run, ahead_us: clock_us - micros(sent) - way_us, at: sent };
        let ceiling = self.ceilings.entry(key).or_insert(newest);
        let allowed_us =
            ceiling.ahead_us.saturating_add((micros(arrived) - micros(ceiling.at)).abs() / DRIFT + ROUNDING_US);
        // A suspend stops the raw clock in the open, and the anchor then confirms its place afresh.
        let is_comparable = ceiling.run == run && !arrived.slept_since(ceiling.at);
        let has_gained = is_comparable && clock_us.saturating_add(way_us) - micros(arrived) > allowed_us;
        if !is_comparable || has_gained || newest.ahead_us < allowed_us - ROUNDING_US {
            *ceiling = newest;
        }
        let is_second = |(site, when): (Point, Stamp)| !same_site(site, place) && arrived < when + TOGETHER;
        has_gained && self.gained.replace((place, arrived)).is_some_and(is_second)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Whether a stop is seen in a minute, 10 ms from two landmarks, of which light needs 6.6. The clocks are given by the true time, in µs.
    fn is_seen(own: impl Fn(u64) -> u64, theirs: impl Fn(u8, u64) -> u64, most_delay_us: u64) -> bool {
        let (mut timekeeping, mut random) = (Timekeeping::default(), StdRng::seed_from_u64(1));
        let stamp = |true_us| Stamp::default() + Duration::from_micros(own(true_us));
        (0..60).flat_map(|second| [(second, 0), (second, 1)]).any(|(second, landmark): (u64, u8)| {
            let [out_us, back_us] = [(); 2].map(|()| 5_000 + random.random_range(0..=most_delay_us));
            let (key, run, left_us) = (PublicKey([landmark; 32]), CircuitKey([0; 32]), second * 1_000_000);
            let (sent, arrived) = (stamp(left_us), stamp(left_us + out_us + back_us));
            let timed = Timed { key, run, sent, arrived, clock_us: theirs(landmark, left_us + out_us) };
            timekeeping.has_stopped(timed, ["50,8", "40,-3"][usize::from(landmark)].parse().unwrap(), 6_600)
        })
    }

    fn stopped_once(for_us: u64) -> impl Fn(u64) -> u64 {
        move |us| us - us.saturating_sub(30_500_000).min(for_us)
    }

    #[test]
    fn a_pause_or_a_stutter_is_seen() {
        assert!([20_000, 6_000].into_iter().all(|for_us| is_seen(stopped_once(for_us), |_, us| us, 1_000)));
        assert!(is_seen(|us| us - us / 40_000 * 4_000, |_, us| us, 1_000));
    }

    /// Routes add 3.4 ms to light's time, and a second's drift and rounding add 0.6.
    #[test]
    fn on_routes_that_never_vary_a_lone_stop_is_seen_from_just_over_4_ms() {
        assert!(is_seen(stopped_once(4_010), |_, us| us, 0));
    }

    #[test]
    fn no_delay_drift_or_fault_of_one_other_clock_looks_like_a_stop() {
        for most_delay_us in [0, 1_000, 400_000] {
            assert!(!is_seen(|us| us - us / 5_000, |_, us| 7_000_000 + us + us / 5_000, most_delay_us));
            assert!(!is_seen(|us| us, |_, us| stopped_once(900_000)(us), most_delay_us));
            assert!(!is_seen(|us| us, |landmark, us| us * (1 + u64::from(landmark)), most_delay_us));
        }
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_stop_shorter_than_what_routes_add_to_light_is_seen() {
        assert!(
            is_seen(stopped_once(3_000), |_, us| us, 1_000),
            "a known issue: delay that changes sides looks the same"
        );
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_lone_stop_of_4_ms_is_seen() {
        assert!(
            [0, 1_000].into_iter().any(|most_delay_us| is_seen(stopped_once(4_000), |_, us| us, most_delay_us)),
            "a known issue: it is within what routes, drift and rounding allow"
        );
    }
}
