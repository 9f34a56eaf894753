//! A lease's age on the endpoint's clock, for a client whose own clock counts for nothing.

use alibi_proof::Timings;
use serde::{Deserialize, Serialize};

/// How much slower than true time a steady clock may run, in parts per million.
const DRIFT_PPM: u128 = 200;
const MILLION: u128 = 1_000_000;

/// A reading of the raw clock of one run of one endpoint.
///
/// An endpoint makes a new circuit key at each start and after each suspend. So two readings under one key are of one clock,
/// which ran all the time between them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The start of the circuit key.
    run: [u8; 16],
    raw_us: u64,
}

impl Moment {
    pub fn new(circuit_key: &[u8; 32], raw_us: u64) -> Self {
        Self { run: *circuit_key.first_chunk().expect("a key is longer"), raw_us }
    }

    pub fn is_of(&self, circuit_key: &[u8; 32]) -> bool {
        circuit_key.starts_with(&self.run)
    }

    pub fn raw_us(&self) -> u64 {
        self.raw_us
    }

    /// At least the time from this moment to the arrival of a reply, whose last cell left the endpoint with that circuit key
    /// at `left_us`. No cell took longer to come than its stages did. `None` if the two are readings of different clocks.
    pub fn age_ms(&self, circuit_key: &[u8; 32], left_us: u64, timings: &Timings) -> Option<u32> {
        // Each reading was cut to a microsecond.
        let read_us = u128::from(left_us.saturating_sub(self.raw_us)) + 1;
        let way_us: u128 = timings.stages.iter().copied().map(u128::from).sum();
        let age_us = (read_us * MILLION).div_ceil(MILLION - DRIFT_PPM) + way_us;
        self.is_of(circuit_key).then(|| age_us.div_ceil(1000).try_into().unwrap_or(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_allows_for_drift_and_the_way_back_and_needs_the_same_run() {
        let (begun, timings) = (Moment::new(&[1; 32], 5_000_000), Timings::summed(&[20_000, 30_000]));
        let ages = [34_990_000, 0, u64::MAX].map(|left_us| begun.age_ms(&[1; 32], left_us, &timings));
        assert_eq!(ages, [Some(30_047), Some(51), Some(u32::MAX)]);
        assert_eq!(begun.age_ms(&[2; 32], 6_000_000, &timings), None);
    }
}
