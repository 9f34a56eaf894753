//! Whether a landmark or endpoint is known, right now, to be inside its disc.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use alibi_base::Stamp;

use crate::lost_time::Timekeeping;
use crate::registration::Standing;

/// Set by an anchor's survey, and obeyed by the threads that register it and carry its cells. Clones share it.
///
/// It starts unconfirmed, and a suspend ends it before any of those threads has run.
#[derive(Debug, Clone, Default)]
pub struct Confirmation(Arc<State>);

#[derive(Debug, Default)]
struct State {
    /// These two spare each cell the lock.
    confirmed: AtomicBool,
    asleep_ns: AtomicU64,
    doubt: Mutex<Option<Standing>>,
    listed: AtomicBool,
    steady: AtomicBool,
    timekeeping: Mutex<Timekeeping>,
}

impl Confirmation {
    /// With no doubt, it holds until the machine sleeps after `since`.
    pub fn set(&self, since: Stamp, doubt: Option<Standing>) {
        self.0.asleep_ns.store(since.asleep_ns, Ordering::Relaxed);
        self.0.confirmed.store(doubt.is_none(), Ordering::Release);
        *self.0.doubt.lock().expect("nothing panics with this lock") = doubt;
    }

    pub fn is_confirmed(&self, now: Stamp) -> bool {
        self.0.confirmed.load(Ordering::Acquire)
            && !now.slept_since(Stamp { asleep_ns: self.0.asleep_ns.load(Ordering::Relaxed), ..now })
    }

    pub(crate) fn doubt(&self) -> Option<Standing> {
        *self.0.doubt.lock().expect("nothing panics with this lock")
    }

    pub fn timekeeping(&self) -> MutexGuard<'_, Timekeeping> {
        self.0.timekeeping.lock().expect("nothing panics with this lock")
    }

    pub fn set_steady(&self, steady: bool) {
        self.0.steady.store(steady, Ordering::Relaxed);
    }

    /// Whether the operator has stated the anchor steady. If not, it carries no payload.
    pub fn is_steady(&self) -> bool {
        self.0.steady.load(Ordering::Relaxed)
    }

    /// Says whether the newest snapshot lists this run of the node.
    pub fn set_listed(&self, listed: bool) {
        self.0.listed.store(listed, Ordering::Relaxed);
    }

    pub(crate) fn is_listed(&self) -> bool {
        self.0.listed.load(Ordering::Relaxed)
    }
}
