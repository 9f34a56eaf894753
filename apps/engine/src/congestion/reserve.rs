//! The probes that a client may send for all-clears and shifts, even while she sends nothing else.
//!
//! They are wanted just when the network may be overloaded. So there are few, and only time and Proved pieces bring more.

use alibi_base::Stamp;

/// Enough for two round trips that nothing clears.
const MOST: f32 = 12.0;
const PER_S: f32 = 0.25;
/// A piece takes as many probes as it had cells. So each Proved cell of one earns this much, up to two whole pieces.
const PER_CELL: f32 = 0.125;
const MOST_EARNED: f32 = 64.0;

const HIGH_PRICE: f32 = 4.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Price {
    Usual,
    /// For a probe of a circuit that may be in a queue.
    High,
}

#[derive(Debug, Default)]
pub struct Reserve {
    spent: f32,
    earned: f32,
    updated: Stamp,
}

impl Reserve {
    pub fn piece_proved(&mut self, cells: u32) {
        self.earned = (self.earned + cells as f32 * PER_CELL).min(MOST_EARNED);
    }

    pub fn take(&mut self, price: Price, now: Stamp) -> bool {
        let price = if price == Price::High { HIGH_PRICE } else { 1.0 };
        if self.earned >= price {
            self.earned -= price;
            return true;
        }
        self.spent = (self.spent - PER_S * now.at_least_since(self.updated).as_secs_f32()).max(0.0);
        self.updated = self.updated.max(now);
        let has_enough = self.spent + price <= MOST;
        self.spent += if has_enough { price } else { 0.0 };
        has_enough
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_client_that_proves_nothing_gets_a_dozen_probes_and_then_one_in_four_seconds() {
        let mut reserve = Reserve::default();
        let taken =
            (0..=800).filter(|&step| reserve.take(Price::Usual, Stamp::default() + Duration::from_millis(125 * step)));
        assert_eq!(taken.count(), 12 + 25);
    }
}
