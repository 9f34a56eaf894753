//! How far a follower has read, in a form by which the directory can tell that it has lost some of that.
//!
//! A position alone cannot show it, since a directory on old disks comes to the same position again by other events.

use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::trail::Footprint;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bookmark {
    pub(crate) position: u64,
    trail: Footprint,
}

impl Bookmark {
    pub(crate) fn of(state: &State) -> Self {
        Self { position: state.view.position, trail: state.trail.end() }
    }

    /// A restore or a closing answers for all that came before it.
    pub(crate) fn is_lost_to(&self, state: &State) -> bool {
        self.position > state.leapt_to && !state.trail.has(self.trail)
    }
}
