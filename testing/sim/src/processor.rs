//! One machine that carries every packet, as the lab's does, and so makes everybody's late when it is full.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const CORES: usize = 4;

pub struct Processor {
    packet_ns: u64,
    /// When each core will have finished what it has been given.
    free_ns: [u64; CORES],
    random: StdRng,
}

impl Processor {
    pub fn new(packets_per_s: u32, seed: u64) -> Self {
        let packet_ns = CORES as u64 * 1_000_000_000 / u64::from(packets_per_s.max(1));
        Self { packet_ns, free_ns: [0; CORES], random: StdRng::seed_from_u64(seed) }
    }

    /// Takes a packet, and returns how long it waits for its core.
    pub fn wait_ns(&mut self, now_ns: u64) -> u64 {
        let free_ns = &mut self.free_ns[self.random.random_range(0..CORES)];
        let wait_ns = free_ns.saturating_sub(now_ns);
        *free_ns = now_ns + wait_ns + self.packet_ns;
        wait_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twice_its_capacity_queues_by_a_second_each_second_and_half_of_it_hardly_at_all() {
        let last_wait_ms = |per_s: u64| {
            let mut processor = Processor::new(20_000, 1);
            (0..per_s).fold(0, |_, packet| processor.wait_ns(packet * 1_000_000_000 / per_s)) / 1_000_000
        };
        assert!((900..1_100).contains(&last_wait_ms(40_000)) && last_wait_ms(10_000) < 2);
    }
}
