//! Letting out the offers that waited for a circuit or a lease.
//!
//! Sent together they would queue at the smallest relay, go Unproved, and stop the new circuit at once.

use std::time::Duration;

use alibi_base::Stamp;

use super::turn::Turn;

/// Catching up may take one part in this many of what the circuit's smallest relay can send.
const CATCH_UP_PART: u32 = 50;
const LONGEST_GAP: Duration = Duration::from_millis(50);
/// After a long wait many clients catch up at once, so a backlog leaves over the time that it waited, up to this.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(3);
const FEW_OFFERS: u32 = 4;

/// The time between so many offers, on a circuit whose smallest relay sends this many cells a second.
pub fn gap(cells_per_s: u32, waited: Duration, waiting: usize) -> Duration {
    let for_relay = (Duration::from_secs(CATCH_UP_PART.into()) / cells_per_s.max(1)).min(LONGEST_GAP);
    for_relay.max(waited.min(LONGEST_CATCH_UP) / FEW_OFFERS.max(waiting as u32))
}

/// Each new offer lets the oldest one out, and a timer lets out the rest, so a backlog shrinks at any rate of offers.
#[derive(Debug, Default)]
pub struct Backlog {
    /// How many may leave now.
    passes: usize,
    next_pass: Stamp,
    /// Set when the wait ends.
    gap: Option<Duration>,
}

impl Backlog {
    pub fn offered(&mut self) {
        self.passes += 1;
    }

    /// Payload may not leave just now.
    pub fn hold(&mut self) {
        (self.passes, self.gap) = (0, None);
    }

    /// Whether the oldest offer may leave. If not, there will be a turn when it may.
    pub fn may_send(&mut self, gap: Duration, turn: &mut Turn) -> bool {
        let gap = *self.gap.get_or_insert(gap);
        if self.passes == 0 && turn.reached(self.next_pass) {
            (self.passes, self.next_pass) = (1, turn.now + gap);
        }
        self.passes > 0
    }

    pub fn left(&mut self) {
        self.passes = self.passes.saturating_sub(1);
    }
}
