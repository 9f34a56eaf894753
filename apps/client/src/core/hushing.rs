//! Offers that are no longer wanted: she has said stop, or their stream was closed.

use alibi_protocol::service::{Request, Step};

use super::Core;
use super::turn::Turn;
use crate::{Event, Refusal};

impl Core {
    /// From now on only a stream's closing leaves, so that its service learns of the cut.
    pub fn hush(&mut self) {
        self.is_hushed = true;
    }

    /// Refuses what is not wanted, also if it comes back from a circuit that ended before a cell of it had left.
    pub(super) fn refuse_hushed(&mut self, turn: &mut Turn) {
        if !self.is_hushed && !self.streams.has_had_any() {
            return;
        }
        self.waiting.retain(|attempt| {
            let is_wanted = match attempt.offer.request {
                Request::Stream { step: Step::Close { .. }, .. } => true,
                // Nothing keeps her at a closed stream's bureau, so its bytes could go to another.
                Request::Stream { id, step: Step::Exchange(_) } => !self.is_hushed && self.streams.is_open(id),
                _ => !self.is_hushed,
            };
            if !is_wanted {
                self.backlog.left();
                turn.tell(Event::Refused { tag: attempt.offer.tag, cause: Refusal::Closed });
            }
            is_wanted
        });
    }
}
