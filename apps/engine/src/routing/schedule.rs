//! When a control message leaves.
//!
//! A cell of its own costs as many packets as a request does, and so does its answer's. So each message has a [`Window`].
//! Once that has opened it *rides* on any cell that leaves for the endpoint, and as it closes the message takes a cell of
//! its own, on which the others ride in turn. It also tells the endpoint how long its answer may wait for a cell.

use std::time::Duration;

use alibi_base::Stamp;

use crate::turn::Turn;

#[derive(Debug, Clone, Copy)]
pub struct Window {
    pub opens: Stamp,
    pub closes: Stamp,
}

/// Within about what time a cell leaves for the endpoint anyway, if one does.
#[derive(Debug, Clone, Copy, Default)]
pub struct Ride(pub Option<Duration>);

impl Window {
    /// One that is open until then.
    pub fn until(closes: Stamp) -> Self {
        Self { opens: Stamp::default(), closes }
    }

    /// Whether its message is to be handed to the circuit now. If not, there will be a turn as it closes.
    pub fn is_due(self, ride: Ride, turn: &mut Turn) -> bool {
        ride.is_leaving() && self.opens <= turn.now || turn.reached(self.closes)
    }

    /// How long a message that is due may wait in the circuit.
    pub fn wait(self, ride: Ride, now: Stamp) -> Duration {
        ride.0.unwrap_or_default().min(self.closes.at_least_since(now))
    }
}

impl Ride {
    pub fn is_leaving(self) -> bool {
        self.0.is_some()
    }
}
