//! Letting out the offers that waited for a circuit or a lease.
//!
//! Sent together they would queue at the smallest relay, go Unproved, and stop the new circuit at once.

use std::time::Duration;

use alibi_base::Stamp;

use super::turn::Turn;

/// Catching up may take one part in this many of what the circuit's smallest relay can send.
const CATCH_UP_PART: u32 = 50;
const LONGEST_GAP: Duration = Duration::from_millis(50);
/// In a crowd, many clients catch up at once on relays that admitted them for their usual rate.
const LONGEST_CROWDED_GAP: Duration = Duration::from_millis(400);
/// There a backlog leaves at the pace that would clear it in this time, which is well before its offers expire.
const CROWDED_CATCH_UP: Duration = Duration::from_secs(3);

/// The time between offers that waited, on a circuit whose smallest relay sends this many cells a second.
pub fn gap(cells_per_s: u32, crowded: bool, waiting: usize) -> Duration {
    let gap = (Duration::from_secs(CATCH_UP_PART.into()) / cells_per_s.max(1)).min(LONGEST_GAP);
    if crowded { (CROWDED_CATCH_UP / waiting.max(1) as u32).clamp(gap, LONGEST_CROWDED_GAP) } else { gap }
}

/// Each new offer lets the oldest one out, and a timer lets out the rest, so a backlog shrinks at any rate of offers.
#[derive(Debug, Default)]
pub struct Backlog {
    /// How many may leave now.
    passes: usize,
    next_pass: Stamp,
}

impl Backlog {
    pub fn offered(&mut self) {
        self.passes += 1;
    }

    /// Payload may not leave just now.
    pub fn hold(&mut self) {
        self.passes = 0;
    }

    /// Whether the oldest offer may leave. If not, there will be a turn when it may.
    pub fn may_send(&mut self, gap: Duration, turn: &mut Turn) -> bool {
        if self.passes == 0 && turn.reached(self.next_pass) {
            (self.passes, self.next_pass) = (1, turn.now + gap);
        }
        self.passes > 0
    }

    pub fn left(&mut self) {
        self.passes = self.passes.saturating_sub(1);
    }
}
