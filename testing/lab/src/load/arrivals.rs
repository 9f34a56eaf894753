//! Open-loop Poisson arrivals: when a client is offered a round trip never depends on how the last one went.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub struct Arrivals {
    /// Due times with their client, and the count of its rate changes, by which outdated ones are told.
    queue: BinaryHeap<Reverse<(u64, usize, u32)>>,
    rates: Vec<(f64, u32)>,
    random: SmallRng,
}

impl Arrivals {
    /// For `clients` that are offered nothing yet.
    pub fn new(clients: usize, seed: u64) -> Self {
        Self { queue: BinaryHeap::new(), rates: vec![(0.0, 0); clients], random: SmallRng::seed_from_u64(seed) }
    }

    /// A Poisson process has no memory, so the next arrival is simply drawn again.
    pub fn set_rate(&mut self, client: usize, per_minute: f64, from_ns: u64) {
        self.rates[client] = (per_minute, self.rates[client].1 + 1);
        self.draw(client, from_ns);
    }

    fn draw(&mut self, client: usize, after_ns: u64) {
        let (per_minute, changes) = self.rates[client];
        if per_minute > 0.0 {
            let gap_ns = -(1.0 - self.random.random::<f64>()).ln() * 60e9 / per_minute;
            self.queue.push(Reverse((after_ns.saturating_add(gap_ns as u64), client, changes)));
        }
    }

    pub fn next_ns(&self) -> Option<u64> {
        self.queue.peek().map(|Reverse((due_ns, ..))| *due_ns)
    }

    /// The next arrival that is due by `now_ns`: when, and for whom.
    pub fn pop(&mut self, now_ns: u64) -> Option<(u64, usize)> {
        while self.next_ns()? <= now_ns {
            let Reverse((due_ns, client, changes)) = self.queue.pop()?;
            if changes == self.rates[client].1 {
                self.draw(client, due_ns);
                return Some((due_ns, client));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE_NS: u64 = 60_000_000_000;

    #[test]
    fn each_client_gets_its_latest_rate() {
        let mut arrivals = Arrivals::new(3, 1);
        (0..3).for_each(|client| arrivals.set_rate(client, 10_000.0, 0));
        arrivals.set_rate(1, 40_000.0, 0);
        arrivals.set_rate(2, 0.0, 0);
        let mut counts = [0; 3];
        std::iter::from_fn(|| arrivals.pop(MINUTE_NS)).for_each(|(_, client)| counts[client] += 1);
        assert!((9_600..10_400).contains(&counts[0]) && (39_200..40_800).contains(&counts[1]) && counts[2] == 0);
    }
}
