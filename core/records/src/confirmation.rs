//! Whether a landmark or endpoint is known, right now, to be where it was surveyed.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use alibi_base::Stamp;

use crate::registration::Standing;

/// Set by an anchor's survey, and obeyed by the threads that register it and carry its cells. Clones share it.
///
/// It starts unconfirmed, and runs out unless renewed, so a survey that stalls can only keep the anchor out.
#[derive(Debug, Clone, Default)]
pub struct Confirmation(Arc<State>);

#[derive(Debug, Default)]
struct State {
    until_raw_ns: AtomicU64,
    until_boot_ns: AtomicU64,
    /// The flag spares each cell the lock.
    doubted: AtomicBool,
    doubt: Mutex<Option<Standing>>,
    listed: AtomicBool,
    steady: AtomicBool,
    rise_us: AtomicU32,
}

impl Confirmation {
    pub fn confirm_until(&self, until: Stamp) {
        self.0.until_raw_ns.store(until.raw_ns, Ordering::Relaxed);
        self.0.until_boot_ns.store(until.boot_ns, Ordering::Relaxed);
    }

    /// It ends when either clock says so, since one can be slewed and the other stops in a suspend.
    pub fn is_confirmed(&self, now: Stamp) -> bool {
        !self.0.doubted.load(Ordering::Relaxed)
            && now.raw_ns < self.0.until_raw_ns.load(Ordering::Relaxed)
            && now.boot_ns < self.0.until_boot_ns.load(Ordering::Relaxed)
    }

    /// Evidence against the place outweighs any confirmation of it.
    pub fn set_doubt(&self, doubt: Option<Standing>) {
        self.0.doubted.store(doubt.is_some(), Ordering::Relaxed);
        *self.0.doubt.lock().expect("nothing panics with this lock") = doubt;
    }

    pub(crate) fn doubt(&self) -> Option<Standing> {
        *self.0.doubt.lock().expect("nothing panics with this lock")
    }

    pub fn set_rise_us(&self, rise_us: u32) {
        self.0.rise_us.store(rise_us, Ordering::Relaxed);
    }

    /// What the anchor's own routes have added to its times, which it tells those who time it.
    pub fn rise_us(&self) -> u32 {
        self.0.rise_us.load(Ordering::Relaxed)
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
