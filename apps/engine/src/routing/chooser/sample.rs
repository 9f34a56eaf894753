//! The volunteers who have seen her address, as entries or by her pings.
//!
//! She shows it to another only if none of them will do, so that failures and refusals do not lead her all through
//! the network. The planner takes her scouts from these where it can, and she takes her entries from them.
//!
//! All her entries may be hostile, and must not hold her for good. So a run of failures earns one new entry each time
//! that it doubles.

use alibi_protocol::advice::{RelayId, Request};
use serde::{Deserialize, Serialize};

/// Each of three guards has then failed three times.
const FIRST_LONG_RUN: u32 = 9;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sample {
    /// The one who saw it last comes first.
    relays: Vec<RelayId>,
    /// How many new entries she may take although these would do.
    openings: u8,
    /// Circuits that have failed since one last had a good spell.
    failures: u32,
}

impl Default for Sample {
    fn default() -> Self {
        Self { relays: Vec::new(), openings: Request::MOST_GUARDS as u8, failures: 0 }
    }
}

impl Sample {
    pub fn ids(&self) -> Vec<RelayId> {
        self.relays.clone()
    }

    pub fn contains(&self, relay: RelayId) -> bool {
        self.relays.contains(&relay)
    }

    /// Whether this relay may be her entry only if a new plan has no other with as much slack.
    pub fn is_last_resort(&self, relay: RelayId) -> bool {
        self.openings == 0 && !self.contains(relay)
    }

    pub fn show(&mut self, relay: RelayId) {
        self.relays.retain(|known| *known != relay);
        self.relays.insert(0, relay);
        self.relays.truncate(Request::LARGEST_SAMPLE);
    }

    pub fn enter(&mut self, relay: RelayId) {
        self.openings = self.openings.saturating_sub((!self.contains(relay)).into());
        self.show(relay);
    }

    pub fn failed(&mut self) {
        self.failures = self.failures.saturating_add(1);
        if self.failures.is_multiple_of(FIRST_LONG_RUN) && (self.failures / FIRST_LONG_RUN).is_power_of_two() {
            self.openings = self.openings.max(1);
        }
    }

    pub fn forgive(&mut self) {
        self.failures = 0;
    }
}
