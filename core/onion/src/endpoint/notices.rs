//! Frames about round trips that carry no payload. They ride on a reply that is leaving, or get a cell of their own.

use std::collections::VecDeque;

use crate::WINDOW;
use crate::frame::{Draft, Frame};

/// For each round trip in flight, two lists of holds and a status.
const MAX_NOTICES: usize = 3 * WINDOW as usize;

#[derive(Default)]
pub struct Notices(VecDeque<Frame<'static>>);

impl Notices {
    pub fn push(&mut self, notice: Frame<'static>) {
        if self.0.len() < MAX_NOTICES {
            self.0.push_back(notice);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds as many to a cell as fit.
    pub fn fill(&mut self, draft: &mut Draft) {
        while self.0.pop_front_if(|notice| draft.try_push(notice)).is_some() {}
    }
}
