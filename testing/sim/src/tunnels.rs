//! The real network between the hosts of a split run, which makes the world's short hops late.

use alibi_lab::parts::Timeline;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// The default is no lateness.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct Transit {
    /// As if split over hosts between which a bundle of packets takes this long on average
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub transit_us: u32,
    /// End that at this time, counted like an event's, to see how soon a slow spell is forgotten
    #[arg(long, value_name = "SECONDS", allow_negative_numbers = true)]
    pub transit_until_s: Option<f64>,
    /// As if on a machine that carries at most this many packets a second in the scored time, and queues the rest
    #[arg(long, value_name = "N")]
    pub packets_per_s: Option<u32>,
    /// As if a host stalled each core of the machine for this part of the scored time, at random moments
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=90))]
    pub stolen_percent: u8,
    /// How long each such stall is on average [default: 2]
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u16).range(1..))]
    pub theft_ms: Option<u16>,
    /// As if each planner could answer at most this many requests a second
    #[arg(long, value_name = "N")]
    pub plans_per_s: Option<u32>,
    /// Start all clients in the moment in which their load begins, as soon as the network is up
    #[arg(long)]
    pub at_once: bool,
}

pub struct Tunnels {
    mean_ns: f64,
    until_ns: u64,
    random: StdRng,
}

impl Tunnels {
    pub fn new(transit: Transit, timeline: Timeline, seed: u64) -> Self {
        let until_ns = transit.transit_until_s.map_or(u64::MAX, |until_s| timeline.raw_ns(until_s));
        Self { mean_ns: 1e3 * f64::from(transit.transit_us), until_ns, random: StdRng::seed_from_u64(seed) }
    }

    /// When a packet arrives. As in the lab, it waits for company for half of its delay, and is never early.
    pub fn arrival_ns(&mut self, sent_ns: u64, due_ns: u64) -> u64 {
        if self.mean_ns == 0.0 || sent_ns >= self.until_ns {
            return due_ns;
        }
        let transit_ns = -self.mean_ns * (1.0 - self.random.random::<f64>()).ln();
        due_ns.max(sent_ns.midpoint(due_ns) + transit_ns as u64)
    }
}
