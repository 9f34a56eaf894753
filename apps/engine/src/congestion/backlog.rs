//! Letting out the offers that waited for a circuit or a lease.
//!
//! Sent together they would queue at the smallest relay, go Unproved, and stop the new circuit at once.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;

use crate::attempt::Attempt;
use crate::turn::Turn;

/// Catching up may take one part in this many of what the circuit's smallest relay can send.
const CATCH_UP_PART: u32 = 50;
const LONGEST_GAP: Duration = Duration::from_millis(50);
/// In a crowd, or after a wait that ends on an old circuit, others catch up at the same time. So that backlog leaves
/// this much more slowly than it gathered.
const SLOWER: u32 = 2;
/// But all of it leaves within this, well before its offers would be refused.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(5);

/// The time between the offers that wait, on a circuit whose smallest relay sends this many cells a second.
pub fn gap(cells_per_s: u32, with_others: bool, first: &Attempt, rest: &VecDeque<Attempt>, now: Stamp) -> Duration {
    let for_relay = (Duration::from_secs(CATCH_UP_PART.into()) / cells_per_s.max(1)).min(LONGEST_GAP);
    if !with_others {
        return for_relay;
    }
    let spacing = rest.back().map_or(Duration::ZERO, |last| last.since.at_least_since(first.since) / rest.len() as u32);
    let longest = (now.at_least_since(first.since) / 2).min(LONGEST_CATCH_UP / (1 + rest.len() as u32));
    for_relay.max((SLOWER * spacing).min(longest))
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
