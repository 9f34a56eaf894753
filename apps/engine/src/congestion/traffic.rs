//! What all of a client's circuits have shown of the network, and what she allows herself because of it.

use std::time::Duration;

use alibi_base::Stamp;

use super::budget::Budget;
use super::door::{Door, Sign};
use super::own_link::OwnLink;
use super::pace::Pace;
use super::queues::{CROWD_QUEUE, Queues};
use crate::Flow;
use crate::turn::Turn;

/// What an answer was to.
#[derive(Clone, Copy, PartialEq)]
pub enum Asked {
    /// Bulk fills queues of her own, which her pace answers.
    Bulk,
    Proved,
    Spoiled,
    Probe,
    /// A ping of her entry, on a circuit of so many links.
    Entry {
        links: u32,
    },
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
    /// When an answer last met no queue.
    pub last_clear: Stamp,
}

impl Traffic {
    /// When anything last answered, unless that was through a queue. There the nearer hops answer first, which says
    /// nothing of the rest.
    pub fn any_heard(&self, now: Stamp) -> Option<Stamp> {
        (self.queues.queued_until() <= now).then_some(self.last_heard)
    }

    /// Takes an answer that took `rtt`, which was so much longer than jitter explains.
    pub fn answered(&mut self, asked: Asked, rtt: Duration, delay: Duration, turn: &mut Turn) {
        let links = if let Asked::Entry { links } = asked { links } else { 1 };
        let (queue, now) = (self.queues.answered(links * delay, turn.now), turn.now);
        if queue.is_zero() {
            self.last_clear = now;
            self.budget.met_no_queue();
            self.door.met_no_queue(now);
        } else if asked != Asked::Bulk && (queue > CROWD_QUEUE || self.door.is_limited(now)) {
            let shared = self.queues.shared(links > 1, delay, now);
            let sign = match asked {
                Asked::Spoiled => Sign::Spoiled { rtt, was_overtaken: now < self.last_clear + rtt },
                _ => Sign::Slight,
            };
            self.door.met_queue(queue, sign, turn);
            shared.into_iter().for_each(|queue| self.door.met_queue(queue, Sign::Shared, turn));
            if asked != Asked::Proved && queue > CROWD_QUEUE {
                self.budget.met_queue(queue, shared.is_some(), turn);
            }
        }
    }

    /// Takes word that the program was kept from running for so long. All that fell due meanwhile would leave at once.
    pub fn stalled(&mut self, time: Duration, turn: &mut Turn) {
        self.door.stalled(time, turn);
        self.budget.met_queue(time, false, turn);
    }

    /// Takes a message, behind so many that wait. Returns whether it is to wait too, and not be refused at once.
    pub fn admits(&mut self, waiting: usize, now: Stamp) -> bool {
        self.door.admits(waiting, self.budget.quiet_until().at_least_since(now), now)
    }

    /// In a crowd, all else that she sends takes the place of messages.
    pub fn end_turn(&mut self, now: Stamp) {
        let share_per_s = self.door.share_in_a_crowd(now);
        let sent = self.budget.trade(share_per_s.unwrap_or(0.0) / 2.0);
        self.door.spend(share_per_s.map_or(0.0, |_| sent));
    }

    /// Whether the network's queues may be why her claims are not saved.
    pub fn is_swamped(&self, now: Stamp) -> bool {
        self.queues.one_stands(now) || self.door.share_in_a_crowd(now).is_some()
    }

    pub fn may_set_up(&mut self, turn: &mut Turn) -> bool {
        turn.reached(self.queues.queued_until()) && self.budget.allows(turn)
    }
}
