//! One machine that carries every packet, as the lab's does, and so makes everybody's late when it is full or stalls.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Transit;

const CORES: usize = 4;
/// As with `bench/peak.py steal`.
const MEAN_THEFT_MS: u16 = 2;

pub struct Processor {
    packet_ns: u64,
    cores: [Core; CORES],
    /// How long the host keeps a core, and how long it then leaves it alone, on average.
    theft_ns: Option<[f64; 2]>,
    random: StdRng,
}

#[derive(Clone, Copy, Default)]
struct Core {
    /// When it will have finished what it has been given.
    free_ns: u64,
    /// When the host next takes it.
    stolen_ns: Option<u64>,
}

impl Processor {
    /// There is none if it would hold no packet up.
    pub fn new(transit: Transit, seed: u64) -> Option<Self> {
        let packet_ns = transit.packets_per_s.map(|per_s| CORES as u64 * 1_000_000_000 / u64::from(per_s.max(1)));
        let kept_ns = 1e6 * f64::from(transit.theft_ms.unwrap_or(MEAN_THEFT_MS));
        let theft_ns = (transit.stolen_percent > 0)
            .then(|| [kept_ns, kept_ns * (100.0 / f64::from(transit.stolen_percent) - 1.0)]);
        (packet_ns.is_some() || theft_ns.is_some()).then(|| Self {
            packet_ns: packet_ns.unwrap_or(0),
            cores: Default::default(),
            theft_ns,
            random: StdRng::seed_from_u64(seed),
        })
    }

    /// Takes a packet, and returns how long it waits for its core.
    pub fn wait_ns(&mut self, now_ns: u64) -> u64 {
        let core = &mut self.cores[self.random.random_range(0..CORES)];
        if let Some(means_ns) = self.theft_ns {
            let stolen_ns = core.stolen_ns.get_or_insert(now_ns);
            while *stolen_ns <= now_ns.max(core.free_ns) {
                let [kept_ns, left_ns] = means_ns.map(|mean| (-mean * (1.0 - self.random.random::<f64>()).ln()) as u64);
                core.free_ns = core.free_ns.max(*stolen_ns) + kept_ns;
                *stolen_ns += kept_ns + left_ns.max(1);
            }
        }
        let wait_ns = core.free_ns.saturating_sub(now_ns);
        core.free_ns = now_ns + wait_ns + self.packet_ns;
        wait_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of so many packets a second, for ten seconds.
    fn waits_ns(transit: Transit, per_s: u64) -> Vec<u64> {
        let mut processor = Processor::new(transit, 1).unwrap();
        (0..10 * per_s).map(|packet| processor.wait_ns(packet * 1_000_000_000 / per_s)).collect()
    }

    #[test]
    fn twice_its_capacity_queues_by_a_second_each_second_and_half_of_it_hardly_at_all() {
        let machine = Transit { packets_per_s: Some(20_000), ..Transit::default() };
        let wait_ms = |per_s| waits_ns(machine, per_s)[per_s as usize - 1] / 1_000_000;
        assert!((900..1_100).contains(&wait_ms(40_000)) && wait_ms(10_000) < 2);
    }

    #[test]
    fn a_host_that_steals_a_fifth_holds_up_a_fifth_of_the_packets_however_few_they_are() {
        for per_s in [200, 20_000] {
            let waits = waits_ns(Transit { stolen_percent: 20, ..Transit::default() }, per_s);
            let held = Vec::from_iter(waits.iter().copied().filter(|&ns| ns > 0));
            let (percent, mean_us) =
                (100 * held.len() / waits.len(), held.iter().sum::<u64>() / held.len() as u64 / 1_000);
            assert!((17..23).contains(&percent) && (1_700..2_300).contains(&mean_us), "{percent}%, {mean_us} µs");
        }
    }

    #[test]
    fn what_is_stolen_is_missing_from_its_capacity() {
        let machine = Transit { packets_per_s: Some(20_000), stolen_percent: 50, ..Transit::default() };
        assert!((9_000..11_000).contains(&(waits_ns(machine, 20_000).last().unwrap() / 1_000_000)));
    }
}
