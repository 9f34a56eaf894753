//! How late the Earth's packets were.

use serde::{Deserialize, Serialize};

/// Counts of packets, in steps of half an octave from 1 µs. The last step has all that were later still.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Lateness([u64; 32]);

impl Lateness {
    pub(crate) fn count(&mut self, late_ns: u64) {
        let step = (late_ns.saturating_mul(late_ns) / 1_000_000).checked_ilog2().map_or(0, |log| log as usize + 1);
        self.0[step.min(self.0.len() - 1)] += 1;
    }

    pub fn and(self, more: Self) -> Self {
        Self(std::array::from_fn(|step| self.0[step] + more.0[step]))
    }

    pub fn since(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|step| self.0[step] - earlier.0[step]))
    }

    /// The top of the step in which this share of the packets is reached.
    pub fn quantile_us(&self, share: f64) -> f64 {
        let mut left = share * self.0.iter().sum::<u64>() as f64;
        let is_short = |count: &&u64| {
            left -= **count as f64;
            left > 0.0
        };
        (self.0.iter().take_while(is_short).count() as f64 / 2.0).exp2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_rounded_up_to_its_step() {
        let mut late = Lateness::default();
        [0, 3_900, 3_900, 15_000, u64::MAX].into_iter().for_each(|late_ns| late.count(late_ns));
        assert_eq!([0.1, 0.5, 0.7].map(|share| late.quantile_us(share)), [1.0, 4.0, 16.0]);
        assert!(late.quantile_us(0.99) > 40_000.0);
        assert_eq!(late.and(late).since(late).0, late.0);
    }
}
