//! The offers that wait to leave.

use std::collections::VecDeque;

use alibi_protocol::service::{Request, Step};

use crate::attempt::Attempt;
use crate::congestion::backlog::Backlog;
use crate::routing::streams::OpenStreams;
use crate::turn::Turn;
use crate::{Event, Refusal};

#[derive(Default)]
pub struct Offers {
    /// Bulk last, and otherwise the oldest first.
    pub waiting: VecDeque<Attempt>,
    pub backlog: Backlog,
    /// None waits any more, and none is tried again.
    pub are_abandoned: bool,
    /// Only a stream's closing leaves.
    pub are_hushed: bool,
    /// She has said that she waits for their receipts, and has offered nothing since.
    pub are_awaited: bool,
}

impl Offers {
    pub fn wait_again(&mut self, attempt: Attempt) {
        let place = self
            .waiting
            .partition_point(|earlier| (earlier.is_bulk(), earlier.since) <= (attempt.is_bulk(), attempt.since));
        self.waiting.insert(place, attempt);
    }

    pub fn newest_message(&self) -> Option<&Attempt> {
        self.waiting.iter().rfind(|it| it.is_message())
    }

    /// Refuses one that was taken from those that wait.
    pub fn refuse(&mut self, attempt: &Attempt, cause: Refusal, turn: &mut Turn) {
        self.backlog.left();
        turn.tell(Event::Refused { tag: attempt.offer.tag, cause });
    }

    pub fn abandon(&mut self, turn: &mut Turn) {
        self.are_abandoned = true;
        while let Some(attempt) = self.waiting.pop_front() {
            self.refuse(&attempt, Refusal::Closed, turn);
        }
    }

    /// Whether she has not hushed it, nor closed its stream.
    pub fn is_wanted(&self, attempt: &Attempt, streams: &OpenStreams) -> bool {
        match attempt.offer.request {
            Request::Stream { step: Step::Close { .. }, .. } => true,
            // Nothing keeps her at a closed stream's bureau, so its bytes could go to another.
            Request::Stream { id, step: Step::Exchange(_) } => !self.are_hushed && streams.is_open(id),
            _ => !self.are_hushed,
        }
    }

    /// Refuses the others, also if they come back from a circuit before a cell of them has left.
    pub fn refuse_unwanted(&mut self, streams: &OpenStreams, turn: &mut Turn) {
        if !self.are_hushed && !streams.has_had_any() {
            return;
        }
        for _ in 0..self.waiting.len() {
            match self.waiting.pop_front() {
                Some(attempt) if !self.is_wanted(&attempt, streams) => self.refuse(&attempt, Refusal::Closed, turn),
                wanted => self.waiting.extend(wanted),
            }
        }
    }
}
