//! Whether a replica could do the work of a leader.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::state::State;
use crate::store::disk::Disk;

pub(crate) struct Fitness {
    pub disk: Arc<Disk>,
    pub state: State,
    /// Whether the service says that it cannot reach something that a leader needs.
    pub cut_off: AtomicBool,
    /// Whether it leads, and a command would need the reserve of a follower. No other leader would do better.
    pub followers_lack_room: AtomicBool,
}

impl Fitness {
    pub fn is_fit(&self) -> bool {
        self.flaw().is_none()
    }

    pub fn flaw(&self) -> Option<&'static str> {
        let flaws = [
            (!self.disk.takes_commands(), "its disk is full, failing or hung"),
            (!self.disk.is_reading(), "its disk fails or hangs on reads"),
            (self.state.is_stuck(), "it cannot apply a command"),
            (self.state.is_held_up(), "a command waits for its disk"),
            (self.cut_off.load(Relaxed), "it is cut off"),
        ];
        flaws.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }
}
