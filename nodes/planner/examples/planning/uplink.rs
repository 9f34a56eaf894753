//! A relay's uplink as a queue, with the product's own admission in front of it.

use alibi_base::Stamp;
use alibi_relay::Admission;
use alibi_world::Relay;
use rand::Rng;

use crate::stage::STEP;

/// How much of the last step's utilisation enters the average.
const SMOOTHING: f64 = 0.1;
/// A queue longer than this drops packets.
const LONGEST_QUEUE_S: f64 = 0.5;

pub struct Uplink {
    pub admission: Admission,
    pub circuits: usize,
    pub is_up: bool,
    /// Sent during the present step.
    pub packets: usize,
    capacity: f64,
    utilisation: f64,
    backlog_s: f64,
}

impl Uplink {
    pub fn new(relay: &Relay) -> Self {
        let (admission, capacity) = (Admission::new(relay.claimed_capacity), relay.capacity.into());
        Self { admission, circuits: 0, is_up: relay.starts_up, packets: 0, capacity, utilisation: 0.0, backlog_s: 0.0 }
    }

    pub fn end_step(&mut self, began: Stamp) {
        // The admission rule watches for bursts, so a step's packets reach it spread over the step.
        let packets = self.packets as u32;
        (1..=packets).for_each(|packet| self.admission.sent(began + STEP * packet / packets, 1));
        let (busy_s, step_s) = (std::mem::take(&mut self.packets) as f64 / self.capacity, STEP.as_secs_f64());
        self.utilisation += SMOOTHING * (busy_s / step_s - self.utilisation);
        self.backlog_s = (self.backlog_s + busy_s - step_s).clamp(0.0, LONGEST_QUEUE_S);
    }

    /// One packet's wait: the backlog when overloaded, and otherwise a draw with the mean of an M/D/1 queue.
    pub fn wait_us(&self, random: &mut impl Rng) -> f64 {
        let busy = self.utilisation.min(0.95);
        if !random.random_bool(busy) {
            return 0.0;
        }
        let wait_s = -(1.0 - random.random::<f64>()).ln() / (2.0 * self.capacity * (1.0 - busy));
        1e6 * if self.utilisation > busy { wait_s.max(self.backlog_s) } else { wait_s }
    }
}
