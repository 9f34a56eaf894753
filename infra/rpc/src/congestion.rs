//! Cubic, told only of the losses that mean congestion.
//!
//! Wi-Fi and mobile links lose packets at any rate of sending, and Cubic alone then fills a tenth of them. A path that is
//! full shows it otherwise too: its RTT grows, or if it has no buffer, it loses more than a radio does.
//! See `journal/an-editors-calls.md`.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory, Cubic, CubicConfig};
use quinn_proto::RttEstimator;

const INITIAL_WINDOW: u64 = 128 << 10;
/// An RTT that is longer than the least by no more than this may be a radio's jitter.
const JITTER: Duration = Duration::from_millis(10);
/// A path that loses more than one byte in so many is full.
const BYTES_PER_LOST: u64 = 20;
/// The share that is lost is taken over the last window, or this much if that is more.
const LEAST_SAMPLE: u64 = 256 << 10;

pub(crate) struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = CubicConfig::default();
        config.initial_window(INITIAL_WINDOW);
        Box::new(Tolerant { cubic: Cubic::new(Arc::new(config), now, mtu), signs: Signs::default() })
    }
}

#[derive(Clone)]
struct Tolerant {
    cubic: Cubic,
    signs: Signs,
}

/// What tells a full path from a lossy one.
#[derive(Clone, Default)]
struct Signs {
    has_queue: bool,
    /// Both fade together.
    arrived_bytes: u64,
    lost_bytes: u64,
}

impl Signs {
    fn arrived(&mut self, bytes: u64, window: u64, rtt: Duration, least_rtt: Duration) {
        // Cubic keeps 70% of its window, which with a queue of half an RTT still fills the path.
        self.has_queue = rtt > least_rtt + JITTER.max(least_rtt / 2);
        self.arrived_bytes += bytes;
        if self.arrived_bytes > 2 * window.max(LEAST_SAMPLE) {
            (self.arrived_bytes, self.lost_bytes) = (self.arrived_bytes / 2, self.lost_bytes / 2);
        }
    }

    /// Returns whether the path is full.
    fn lost(&mut self, bytes: u64) -> bool {
        self.lost_bytes += bytes;
        self.has_queue || self.lost_bytes * BYTES_PER_LOST > self.arrived_bytes.max(LEAST_SAMPLE)
    }
}

impl Controller for Tolerant {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        self.signs.arrived(bytes, self.window(), rtt.get(), rtt.min());
        self.cubic.on_ack(now, sent, bytes, app_limited, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        let is_routers_word = lost_bytes == 0;
        if self.signs.lost(lost_bytes) || is_persistent || is_routers_word {
            self.cubic.on_congestion_event(now, sent, is_persistent, lost_bytes);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the losses among 10,000 packets are taken for congestion, on a path of 40 ms.
    fn heeded(packets_per_loss: u64, rtt_ms: u64) -> usize {
        let (mut signs, [rtt, least]) = (Signs::default(), [rtt_ms, 40].map(Duration::from_millis));
        let is_heeded = |packet: &u64| {
            signs.arrived(1200, 500_000, rtt, least);
            packet.is_multiple_of(packets_per_loss) && signs.lost(1200)
        };
        (1..=10_000).filter(is_heeded).count()
    }

    #[test]
    fn a_loss_means_congestion_only_beside_a_queue_or_many_others() {
        assert_eq!([heeded(1000, 45), heeded(50, 55), heeded(1000, 65)], [0, 0, 10]);
        assert!(heeded(10, 40) > 950);
    }

    #[test]
    fn a_burst_of_losses_is_heeded_after_a_long_clean_run_and_then_forgotten() {
        let (mut signs, rtt) = (Signs::default(), Duration::from_millis(40));
        let mut after_clean_run = |lost_bytes| {
            (0..10_000).for_each(|_| signs.arrived(1200, 500_000, rtt, rtt));
            signs.lost(lost_bytes)
        };
        assert_eq!([after_clean_run(60_000), after_clean_run(1200)], [true, false]);
    }
}
