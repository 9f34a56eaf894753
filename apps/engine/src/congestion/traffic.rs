//! What all of a client's circuits have shown of the network, and what she allows herself because of it.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};

use super::allowance::Allowance;
use super::lateness::Lateness;
use super::own_link::OwnLink;
use super::pace::Pace;
use crate::Flow;
use crate::turn::Turn;

/// A plan, or a circuit's handshakes, cost the network about as much as this many cells.
pub const SET_UP_CELLS: f32 = 4.0;

pub struct Traffic {
    pub allowance: Allowance,
    pub lateness: Lateness,
    pub own_link: OwnLink,
    pub pace: Pace,
    /// What her streams were last told.
    pub flow: Flow,
    /// When any circuit last took a datagram.
    pub last_heard: Stamp,
}

impl Traffic {
    pub fn new(client: &PublicKey, now: Stamp) -> Self {
        let (lateness, own_link, pace, flow) = Default::default();
        Self { allowance: Allowance::new(client), lateness, own_link, pace, flow, last_heard: now }
    }

    /// When anything last answered, unless that was through a queue. There the nearer hops answer first, which says
    /// nothing of the rest.
    pub fn any_heard(&self, now: Stamp) -> Option<Stamp> {
        (self.lateness.queued_until() <= now).then_some(self.last_heard)
    }

    /// Takes the time that an answer spent in queues.
    pub fn queued(&mut self, queue: Duration, now: Stamp) {
        self.lateness.answered(queue, now);
        self.allowance.answered(queue, now);
    }

    pub fn may_set_up(&mut self, turn: &mut Turn) -> bool {
        turn.reached(self.lateness.queued_until()) && self.allowance.allows(turn)
    }
}
