//! She has said stop, so nothing more of hers leaves.

use alibi_protocol::service::{Request, Step};

use super::Core;
use super::turn::Turn;
use crate::{Event, Refusal};

impl Core {
    /// From now on only a stream's closing leaves, so that its service learns of the cut.
    pub fn hush(&mut self) {
        self.is_hushed = true;
    }

    /// Refuses the rest, also what comes back from a circuit that ended before a cell of it had left.
    pub(super) fn refuse_hushed(&mut self, turn: &mut Turn) {
        if !self.is_hushed {
            return;
        }
        self.waiting.retain(|attempt| {
            let is_closing = matches!(attempt.offer.request, Request::Stream { step: Step::Close { .. }, .. });
            if !is_closing {
                self.backlog.left();
                turn.tell(Event::Refused { tag: attempt.offer.tag, cause: Refusal::Closed });
            }
            is_closing
        });
    }
}
