//! Whether a landmark or endpoint is known, right now, to be inside its disc.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use alibi_base::Stamp;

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
    starting: AtomicBool,
    listed: AtomicBool,
    steady: AtomicBool,
    /// On the raw clock: until when it is known not to have stood still.
    vouched_ms: Mutex<Option<u64>>,
    holds_a_ticket: AtomicBool,
}

impl Confirmation {
    /// Until the next [`Self::set`] the anchor does not register, so a run whose survey cannot start displaces no other.
    pub fn set_starting(&self) {
        self.0.starting.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_starting(&self) -> bool {
        self.0.starting.load(Ordering::Relaxed)
    }

    /// With no doubt, it holds until the machine sleeps after `since`.
    pub fn set(&self, since: Stamp, doubt: Option<Standing>) {
        self.0.starting.store(false, Ordering::Relaxed);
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

    /// Says until when, on the raw clock, other machines have vouched that it never stood still.
    pub fn set_vouched(&self, vouched_ms: Option<u64>) {
        *self.0.vouched_ms.lock().expect("nothing panics with this lock") = vouched_ms;
    }

    /// Whether a ticket that came at that moment may be used. An anchor that was dropped in a sleep which it has yet to
    /// notice must not be listed again while it still carries cells.
    pub(crate) fn clears_ticket(&self, came: Stamp, now: Stamp) -> bool {
        let vouched_ms = *self.0.vouched_ms.lock().expect("nothing panics with this lock");
        let must_wait = self.is_confirmed(now) && vouched_ms.is_some_and(|ms| ms < came.raw_ns / 1_000_000);
        self.0.holds_a_ticket.store(must_wait, Ordering::Relaxed);
        !must_wait
    }

    /// Whether a registration waits for [`Self::set_vouched`].
    pub fn holds_a_ticket(&self) -> bool {
        self.0.holds_a_ticket.load(Ordering::Relaxed)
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
