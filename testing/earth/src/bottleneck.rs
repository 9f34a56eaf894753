//! The narrow part of a client's last mile: its rate, its buffer, its policer and its stalls.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The IPv4 and UDP headers, which the link carries too.
pub const HEADER_BYTES: usize = 28;
/// What a policer lets through at once, after a pause.
const BURST_BYTES: usize = 64_000;
/// Stalls have a Pareto distribution of this shape, between these lengths. The mean is 40 ms.
const STALL_SHAPE: f64 = 1.5;
const STALL_NS: [f64; 2] = [15e6, 500e6];

/// Both directions have the same limits and the same stalls, and each has its own queue.
#[derive(Debug)]
pub struct Bottleneck {
    limits: Limits,
    /// By direction, when the link will have sent all that waits.
    free_at_ns: [u64; 2],
    /// By direction, when the policer's bucket will be full again.
    full_at_ns: [u64; 2],
    /// The stall that is on, or the next.
    stall_ns: Option<std::ops::Range<u64>>,
    random: SmallRng,
}

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Limits {
    pub mbit: Option<f64>,
    /// A packet that would wait longer than this for the link is dropped.
    pub buffer_ms: f64,
    /// Whatever exceeds this rate is dropped, and nothing is queued for it.
    pub policer_mbit: Option<f64>,
    pub stalls_per_s: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Up,
    Down,
}

impl Bottleneck {
    pub fn new(limits: Limits, seed: u64) -> Self {
        Self { limits, free_at_ns: [0; 2], full_at_ns: [0; 2], stall_ns: None, random: SmallRng::seed_from_u64(seed) }
    }

    /// How long a UDP datagram that comes at `at_ns` takes to get through, or `None` if it is dropped.
    pub fn wait_ns(&mut self, direction: Direction, bytes: usize, at_ns: u64) -> Option<u64> {
        let sending_ns = |bytes: usize, mbit: f64| (bytes as f64 * 8e3 / mbit) as u64;
        let (bytes, way) = (bytes + HEADER_BYTES, direction as usize);
        if let Some(mbit) = self.limits.policer_mbit {
            let full_at_ns = self.full_at_ns[way].max(at_ns) + sending_ns(bytes, mbit);
            if full_at_ns > at_ns + sending_ns(BURST_BYTES, mbit) {
                return None;
            }
            self.full_at_ns[way] = full_at_ns;
        }
        let mut out_ns = at_ns;
        if let Some(mbit) = self.limits.mbit {
            if self.free_at_ns[way] > at_ns + (self.limits.buffer_ms * 1e6) as u64 {
                return None;
            }
            out_ns = self.free_at_ns[way].max(at_ns) + sending_ns(bytes, mbit);
            self.free_at_ns[way] = out_ns;
        }
        Some(out_ns.max(self.stalled_until(at_ns)) - at_ns)
    }

    /// A radio that must repeat a frame holds all that follow it, and then hands them on together.
    fn stalled_until(&mut self, at_ns: u64) -> u64 {
        if self.limits.stalls_per_s == 0.0 {
            return at_ns;
        }
        let stall = self.stall_ns.get_or_insert(at_ns..at_ns);
        while stall.end <= at_ns {
            let [gap, length] = self.random.random::<[f64; 2]>().map(|die| 1.0 - die);
            let start = stall.end + (-gap.ln() * 1e9 / self.limits.stalls_per_s) as u64;
            *stall = start..start + (STALL_NS[0] / length.powf(1.0 / STALL_SHAPE)).min(STALL_NS[1]) as u64;
        }
        if stall.contains(&at_ns) { stall.end } else { at_ns }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With its headers, it takes 1 ms at 10 Mbit/s.
    const PACKET: usize = 1_250 - HEADER_BYTES;
    const MS: u64 = 1_000_000;

    #[test]
    fn each_direction_queues_and_then_drops() {
        let mut link = Bottleneck::new(Limits { mbit: Some(10.0), buffer_ms: 2.0, ..Limits::default() }, 1);
        let waits = [(); 4].map(|()| link.wait_ns(Direction::Up, PACKET, 0));
        assert_eq!(waits, [Some(MS), Some(2 * MS), Some(3 * MS), None]);
        assert_eq!(link.wait_ns(Direction::Down, PACKET, 0), Some(MS));
        assert_eq!(link.wait_ns(Direction::Up, PACKET, 3 * MS), Some(MS));
    }

    #[test]
    fn a_policer_passes_a_burst_and_then_its_rate_and_delays_nothing() {
        let mut link = Bottleneck::new(Limits { policer_mbit: Some(1.0), ..Limits::default() }, 1);
        let waits = Vec::from_iter((0..1_000).filter_map(|ms| link.wait_ns(Direction::Up, PACKET, ms * MS)));
        assert_eq!(waits, [0; 51 + 100]);
    }

    #[test]
    fn stalls_take_their_share_of_the_time_and_keep_the_order() {
        let mut link = Bottleneck::new(Limits { stalls_per_s: 0.5, ..Limits::default() }, 1);
        let waits = Vec::from_iter((0..1_000_000).map(|ms| link.wait_ns(Direction::Up, PACKET, ms * MS).unwrap()));
        assert!((15_000..25_000).contains(&waits.iter().filter(|&&wait| wait > 0).count()));
        assert!(waits.windows(2).all(|pair| pair[0] <= pair[1] + MS && pair[0] <= 500 * MS));
    }
}
