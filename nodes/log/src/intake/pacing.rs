//! How many attempts at items a reporter may make. Each stays at every witness for good.

use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use foldhash::HashMap;

const EARNED_EVERY: Duration = Duration::from_secs(10);
const MOST_SAVED_UP: u32 = 10_000;

/// When each will have earned all that she has made.
#[derive(Default)]
pub struct Pacing(HashMap<PublicKey, Instant>);

impl Pacing {
    pub fn admits(&mut self, client: PublicKey, now: Instant) -> bool {
        let earned = self.0.get(&client).map_or(now, |earned| now.max(*earned)) + EARNED_EVERY;
        (earned <= now + EARNED_EVERY * MOST_SAVED_UP).then(|| self.0.insert(client, earned)).is_some()
    }

    pub fn forget_the_idle(&mut self, now: Instant) {
        self.0.retain(|_, earned| *earned > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_attempts_slows_only_its_own_reporter() {
        let (mut pacing, start) = (Pacing::default(), Instant::now());
        let mut flood = |key, now| (0..20_000).filter(|_| pacing.admits(PublicKey([key; 32]), now)).count();
        assert_eq!([flood(1, start), flood(2, start), flood(1, start + 3 * EARNED_EVERY)], [10_000, 10_000, 3]);
    }
}
