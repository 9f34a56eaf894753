//! How far a follower has read, in a form by which the directory can tell that it has lost some of that.
//!
//! A position alone cannot show it, since a directory on old disks comes to the same position again by other events.

use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::trail::Footprint;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bookmark {
    pub(crate) position: u64,
    pub(crate) trail: Footprint,
}

impl Bookmark {
    pub(crate) fn of(state: &State) -> Self {
        Self { position: state.view.position, trail: state.trail.end() }
    }

    /// Nodes are told only what is witnessed, so none has a position that the last restore leapt over.
    pub(crate) fn is_lost_to(&self, state: &State) -> bool {
        if self.position > state.leapt_to {
            return !state.trail.has(self.trail);
        }
        state.leapt_from.is_some_and(|from| from < self.position && self.position < state.leapt_to)
    }
}
