//! A client's few stable entry relays.
//!
//! A hostile middle or exit can spoil circuits until the client lands on an entry that it colludes with, so failures
//! must not lead to fresh entries cheaply. A hostile entry can spoil them until the exit is its own, so no failure
//! may lead straight back to the same entry either. Hence a small set, used in turn.

use serde::{Deserialize, Serialize};

use alibi_protocol::advice::{RelayId, Request};

/// After this many failures with no good spell between, a guard may be replaced.
const MOST_STRIKES: u8 = 3;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Guards(Vec<Guard>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Guard {
    relay: RelayId,
    strikes: u8,
}

impl Guards {
    pub fn ids(&self) -> Vec<RelayId> {
        self.0.iter().map(|guard| guard.relay).collect()
    }

    /// How reluctant the client is to enter by this relay. It takes the lowest on offer. Being `in_use` counts as
    /// one failure, so that a standby enters elsewhere.
    pub fn reluctance(&self, relay: RelayId, in_use: bool) -> u8 {
        match self.0.iter().find(|guard| guard.relay == relay) {
            Some(guard) => 2 * (guard.strikes + u8::from(in_use)),
            // While there is room, a stranger comes after the guards that have not failed.
            None if self.0.len() < Request::MOST_GUARDS => 1,
            None => 2 * MOST_STRIKES - 1,
        }
    }

    /// Makes a relay a guard, in place of the one that has failed most.
    pub fn adopt(&mut self, relay: RelayId) {
        if self.0.iter().all(|guard| guard.relay != relay) {
            self.0.sort_by_key(|guard| guard.strikes);
            self.0.truncate(Request::MOST_GUARDS - 1);
            self.0.push(Guard { relay, strikes: 0 });
        }
    }

    /// An entry that fails its first circuit has seen her address too, so plans must offer it again.
    pub fn strike(&mut self, relay: RelayId) {
        if self.0.len() < Request::MOST_GUARDS {
            self.adopt(relay);
        }
        self.set_strikes(relay, |strikes| (strikes + 1).min(MOST_STRIKES));
    }

    pub fn forgive(&mut self, relay: RelayId) {
        self.set_strikes(relay, |_| 0);
    }

    fn set_strikes(&mut self, relay: RelayId, change: impl Fn(u8) -> u8) {
        for guard in self.0.iter_mut().filter(|guard| guard.relay == relay) {
            guard.strikes = change(guard.strikes);
        }
    }
}
