//! What all of a client's circuits have shown of the network, and what she allows herself because of it.

use std::time::Duration;

use alibi_base::Stamp;

use super::budget::Budget;
use super::door::Door;
use super::own_link::OwnLink;
use super::pace::Pace;
use super::queues::{CROWD_QUEUE, Queues, REMEMBERED};
use crate::Flow;
use crate::turn::Turn;

/// How long after a queue she expects another.
const EXPECTED_FOR: Duration = Duration::from_secs(3);
/// The longest that she waits to ask whether a shared queue is over.
const LONGEST_QUIET: Duration = Duration::from_secs(5);

/// What an answer was to.
#[derive(Clone, Copy, PartialEq)]
pub enum Asked {
    /// Bulk fills queues of her own, which her pace answers.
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
    pub expects_queues_until: Stamp,
    /// Until then she has lately met one queue after another.
    pub queues_recur_until: Stamp,
}

impl Traffic {
    /// When anything last answered, unless that was through a queue. There the nearer hops answer first, which says
    /// nothing of the rest.
    pub fn any_heard(&self, now: Stamp) -> Option<Stamp> {
        (self.queues.queued_until() <= now).then_some(self.last_heard)
    }

    /// Takes an answer that was so much later than jitter explains, or would have been over a whole circuit.
    pub fn answered(&mut self, asked: Asked, delay: Duration, turn: &mut Turn) {
        let had_met_one = self.queues.has_met_one(turn.now);
        let queue = self.queues.answered(delay, turn.now);
        if queue.is_zero() {
            self.budget.met_no_queue();
        } else if asked != Asked::Bulk {
            self.door.met_queue(turn);
            if queue > CROWD_QUEUE {
                self.expects_queues_until = turn.now + EXPECTED_FOR;
                if had_met_one {
                    self.queues_recur_until = turn.now + REMEMBERED;
                }
            }
            if asked != Asked::Proved && queue > CROWD_QUEUE {
                self.budget.met_queue(queue, turn);
            }
            if asked != Asked::Proved && self.door.is_queue_shared() {
                self.met_shared_queue(turn);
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
        self.door.is_in_a_crowd(now) || now < self.expects_queues_until
    }

    /// Whether a queue may spoil many round trips, so that their claims should share cells.
    pub fn is_thrifty(&self, now: Stamp) -> bool {
        self.door.is_in_a_crowd(now) || self.queues.has_met_one(now)
    }

    /// Whether the network is full. An endpoint with few clients cannot tell, so without advice she goes by her own answers.
    pub fn are_packets_scarce(&self, now: Stamp) -> bool {
        if self.door.is_in_a_crowd(now) { self.door.is_network_full(now) } else { now < self.queues_recur_until }
    }

    /// Whether the network's queues may be why her claims are not saved.
    pub fn is_swamped(&self, now: Stamp) -> bool {
        self.queues.one_stands(now) || self.door.is_in_a_crowd(now)
    }

    pub fn may_set_up(&mut self, turn: &mut Turn) -> bool {
        turn.reached(self.queues.queued_until()) && self.budget.allows(turn)
    }
}

#[cfg(test)]
mod tests {
    use alibi_onion::crowd::Advice;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::DriverState;

    #[test]
    fn packets_are_scarce_by_her_endpoints_word_or_else_after_repeated_queues() {
        let is_scarce = |share, queues_ms: &[u64], after_s| {
            let (mut traffic, shared) =
                (Traffic::default(), &mut DriverState::new(Vec::new(), StdRng::seed_from_u64(1)));
            let turn = &mut Turn::new(Stamp::default(), shared);
            traffic.door.advised(Advice::new(share, false), turn.now);
            queues_ms.iter().for_each(|&ms| traffic.answered(Asked::InDoubt, Duration::from_millis(ms), turn));
            traffic.are_packets_scarce(turn.now + Duration::from_secs(after_s))
        };
        assert!(
            is_scarce(Some(1.0), &[20], 30) && !is_scarce(Some(1.0), &[], 0) && !is_scarce(Some(1.3), &[20, 50], 0)
        );
        assert!(is_scarce(None, &[20, 50], 5) && !is_scarce(None, &[20], 0) && !is_scarce(None, &[20, 50], 11));
    }
}
