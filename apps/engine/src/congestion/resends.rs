//! How fast cells may leave by a TCP connection that resends.
//!
//! A resend spoils every cell that was unacknowledged at the time, and those are as many as the rate is high. So over TCP,
//! unlike UDP, random loss must lower the rate.

/// The share of cells that resends may spoil.
const SPOILED_SHARE: f64 = 0.05;
/// What each spoiled cell takes off the limit, as a share of it.
const CUT: f64 = 0.03;

/// No limit until something is resent.
#[derive(Debug, Default)]
pub struct Resends {
    pub greatest_rate: Option<f64>,
}

impl Resends {
    /// Takes a round trip of so many cells. Below `least_rate` a resend would spoil no fewer.
    pub fn learn(&mut self, cells: u32, is_spoiled: bool, rate: f64, least_rate: f64) {
        let weight = CUT * f64::from(cells);
        self.greatest_rate = match is_spoiled {
            true => Some((rate * (-weight).exp()).max(least_rate)),
            false => self.greatest_rate.map(|greatest| greatest * (SPOILED_SHARE * weight).exp()),
        };
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_rate_settles_where_resends_spoil_a_small_share_and_recovers_when_they_end() {
        const UNACKNOWLEDGED_S: f64 = 0.02;
        const PATH_RATE: f64 = 10_000.0;
        for loss in [0.001, 0.005, 0.02] {
            let (mut resends, mut random) = (Resends::default(), StdRng::seed_from_u64(1));
            let mut send = |loss| {
                let rate = resends.greatest_rate.map_or(PATH_RATE, |greatest| greatest.min(PATH_RATE));
                let spoiled = u32::from(random.random_bool(loss)) * (rate * UNACKNOWLEDGED_S).ceil() as u32;
                resends.learn(spoiled.max(1), spoiled > 0, rate, 1.0 / UNACKNOWLEDGED_S);
                (spoiled, rate)
            };
            let spoiled: u32 = (0..50_000).map(|_| send(loss).0).sum();
            assert!((2_000..3_000).contains(&spoiled), "{loss}: {spoiled}");
            assert!((0..5_000).any(|_| send(0.0).1 == PATH_RATE));
        }
    }
}
