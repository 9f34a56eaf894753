//! What all of a client's circuits have shown of the network, and what she allows herself because of it.

use std::time::Duration;

use alibi_base::Stamp;

use super::budget::Budget;
use super::door::Door;
use super::own_link::OwnLink;
use super::pace::Pace;
use super::queues::{Delay, Queues};
use crate::Flow;
use crate::turn::Turn;

/// The longest that she waits to ask whether a shared queue is over.
const LONGEST_QUIET: Duration = Duration::from_secs(5);

/// What an answer was to.
#[derive(Clone, Copy, PartialEq)]
pub enum Asked {
    Bulk,
    Proved,
    /// A message that was spoiled, a probe or a ping.
    InDoubt,
}

#[derive(Default)]
pub struct Traffic {
    pub budget: Budget,
    pub door: Door,
    pub queues: Queues,
    pub own_link: OwnLink,
    pub pace: Pace,
    /// What her streams were last told.
    pub flow: Flow,
    /// When any circuit last took a datagram.
    pub last_heard: Stamp,
}

impl Traffic {
    /// When anything last answered, unless that was through a queue. There the nearer hops answer first, which says
    /// nothing of the rest.
    pub fn any_heard(&self, now: Stamp) -> Option<Stamp> {
        (self.queues.queued_until() <= now).then_some(self.last_heard)
    }

    /// Takes an answer that was so much later than jitter explains, or would have been over a whole circuit.
    pub fn answered(&mut self, asked: Asked, delay: Duration, turn: &mut Turn) {
        match self.queues.answered(delay, asked == Asked::Bulk, turn.now) {
            Delay::None => self.budget.met_no_queue(),
            Delay::Bulks => {}
            met => {
                self.door.met_queue(turn);
                if asked == Asked::InDoubt && met == Delay::Queue {
                    self.budget.met_queue(delay, turn);
                }
                if asked == Asked::InDoubt && self.door.is_queue_shared() {
                    self.met_shared_queue(turn);
                }
            }
        }
    }

    /// Asking whether it is over costs as much as her next message would, so that waits as long.
    pub fn met_shared_queue(&mut self, turn: &mut Turn) {
        self.door.met_queue(turn);
        self.budget.be_quiet_until(turn.now + self.door.wait_for(1.0, turn.now).min(LONGEST_QUIET));
    }

    /// Takes word that the program was kept from running for so long. All that fell due meanwhile would leave at once.
    pub fn stalled(&mut self, time: Duration, turn: &mut Turn) {
        self.door.stalled(time, turn.now);
        self.budget.met_queue(time, turn);
    }

    /// In a crowd, all else that she sends takes the place of messages.
    pub fn end_turn(&mut self, now: Stamp) {
        let sent = self.budget.take_sent();
        if self.door.is_in_a_crowd(now) {
            self.door.spend(sent, now);
        }
    }

    /// Whether she waits for a crowd's queue to drain, which is on all her circuits. If so, there will be a turn when it has.
    pub fn sits_out_a_queue(&self, turn: &mut Turn) -> bool {
        self.door.is_in_a_crowd(turn.now) && self.budget.is_quiet(turn)
    }

    /// Whether a message may leave. If not, there will be a turn when one may.
    pub fn allows_message(&mut self, turn: &mut Turn) -> bool {
        !self.sits_out_a_queue(turn) && self.door.allows(turn)
    }

    /// Whether a silence is more likely a queue's than a death's.
    pub fn expects_queues(&self, now: Stamp) -> bool {
        self.door.is_in_a_crowd(now) || self.queues.expects_one(now)
    }

    /// Whether a queue may spoil many round trips, so that their claims should share cells.
    pub fn is_thrifty(&self, now: Stamp) -> bool {
        self.door.is_in_a_crowd(now) || self.queues.has_met_one(now)
    }

    /// Whether the network's queues may be why her claims are not saved.
    pub fn is_swamped(&self, now: Stamp) -> bool {
        self.queues.one_stands(now) || self.door.is_in_a_crowd(now)
    }

    pub fn may_set_up(&mut self, turn: &mut Turn) -> bool {
        turn.reached(self.queues.queued_until()) && self.budget.allows(turn)
    }
}
