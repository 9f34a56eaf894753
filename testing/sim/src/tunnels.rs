//! The real network between the hosts of a split run, which makes the world's short hops late.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub struct Tunnels {
    mean_transit: Duration,
    random: StdRng,
}

impl Tunnels {
    /// `None` if they take no time.
    pub fn new(mean_transit: Duration, seed: u64) -> Option<Self> {
        (!mean_transit.is_zero()).then(|| Self { mean_transit, random: StdRng::seed_from_u64(seed) })
    }

    /// When a packet arrives. As in the lab, it waits for company for half of its delay, and is never early.
    pub fn arrival_ns(&mut self, sent_ns: u64, due_ns: u64) -> u64 {
        let transit = self.mean_transit.mul_f64(-(1.0 - self.random.random::<f64>()).ln());
        due_ns.max(sent_ns.midpoint(due_ns) + transit.as_nanos() as u64)
    }
}
