//! Frames about round trips that carry no payload. They ride on replies, or get a cell of their own when they are due.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;

use crate::WINDOW;
use crate::client::Trip;
use crate::frame::{Draft, Frame};

/// For each round trip in flight, a list of holds, a status and a trailer.
const MAX_NOTICES: usize = 3 * WINDOW as usize;
/// An exit leg that is this much slower than the circuit's fastest may have cost a proof.
const UNUSUAL_US: u32 = 1_500;

#[derive(Default)]
pub struct Notices {
    queue: VecDeque<Frame<'static>>,
    /// The earliest time at which any in the queue was due.
    due: Option<Stamp>,
    least_exit_rtt_us: Option<u32>,
}

impl Notices {
    pub fn push(&mut self, notice: Frame<'static>, due: Stamp) {
        if self.queue.len() < MAX_NOTICES {
            self.queue.push_back(notice);
            self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        }
    }

    /// Bad news never waits, since the client must count it before it sends much more.
    pub fn trailer(&mut self, trip: Trip, exit_rtt_us: Option<u32>, now: Stamp, wait: Duration) {
        let excess_us = exit_rtt_us.zip(self.least_exit_rtt_us).map(|(us, least_us)| us.saturating_sub(least_us));
        self.least_exit_rtt_us = exit_rtt_us.into_iter().chain(self.least_exit_rtt_us).min();
        let usual = excess_us.is_some_and(|us| us < UNUSUAL_US);
        self.push(Frame::Trailer { trip, exit_rtt_us }, if usual { now + wait } else { now });
    }

    /// When a cell must leave for the notices' own sake.
    pub fn deadline(&self) -> Option<Stamp> {
        self.due
    }

    /// Adds as many to a cell as fit.
    pub fn fill(&mut self, draft: &mut Draft) {
        while self.queue.pop_front_if(|notice| draft.try_push(notice)).is_some() {}
        self.due.take_if(|_| self.queue.is_empty());
    }
}
