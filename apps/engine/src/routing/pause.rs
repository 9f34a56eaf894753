//! Pausing a session whose circuits pass their probes and then prove little.

use std::time::Duration;

use alibi_base::Stamp;

use crate::turn::Turn;

/// The failed circuits at which a session pauses, and the Proved round trips that make up for one.
const PAUSE_AT: f32 = 3.0;
const PROVED_PER_FAILURE: f32 = 12.0;
const FIRST_PAUSE: Duration = Duration::from_secs(3);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Pause {
    failures: f32,
    until: Stamp,
}

impl Pause {
    pub fn is_on(&self, turn: &mut Turn) -> bool {
        !turn.reached(self.until)
    }

    pub fn proved(&mut self) {
        self.failures = (self.failures - 1.0 / PROVED_PER_FAILURE).max(0.0);
    }

    /// Takes the end of a circuit that lost payload for no reason that the client has measured. Each from the third on
    /// pauses the session for twice as long.
    pub fn circuit_failed(&mut self, turn: &mut Turn) {
        self.failures += 1.0;
        if self.failures >= PAUSE_AT {
            self.until = turn.back_off(FIRST_PAUSE, (self.failures - PAUSE_AT) as u32, LONGEST_PAUSE);
        }
    }
}
