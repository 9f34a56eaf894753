//! What a client asks her first anchor under `echo`, and what that anchor keeps in order to answer.
//!
//! The anchor only reports its own clock. Which cells make a pair is for the client to know.

use std::collections::VecDeque;

use alibi_base::Stamp;
use serde::{Deserialize, Serialize};

use crate::timing::raw_us;

/// The most arrivals that an answer lists. They fit the smallest layer.
pub const MOST_ARRIVALS: usize = 96;

/// Asks the first anchor when it came. It rides on a request cell, or has a cell that goes no further than that anchor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// She numbers her questions in the order in which she makes them.
    pub number: u32,
    /// She has no more use for the questions before this one.
    pub floor: u32,
    /// Otherwise the anchor only notes its arrival, for a later answer.
    pub wants_answer: bool,
}

/// When a question came, by the low half of the anchor's raw clock in microseconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrived {
    pub number: u32,
    pub at_us: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The anchor's whole raw clock, after all those arrivals and before this cell left.
    pub left_us: u64,
    /// In the order in which they came. Each answer repeats them, so a lost one costs no proof.
    pub arrivals: Vec<Arrived>,
}

/// The questions of one circuit that its client may still have a use for.
#[derive(Default)]
pub struct Questions(VecDeque<Arrived>);

impl Questions {
    /// Notes a question that came before `now`.
    pub fn note(&mut self, now: Stamp, Question { number, floor, .. }: Question) {
        while self.0.front().is_some_and(|first| first.number < floor) || self.0.len() == MOST_ARRIVALS {
            self.0.pop_front();
        }
        self.0.push_back(Arrived { number, at_us: raw_us(now) as u32 });
    }

    /// The caller sends it after `now`.
    pub fn answer(&self, now: Stamp) -> Answer {
        Answer { left_us: raw_us(now), arrivals: self.0.iter().copied().collect() }
    }
}
