//! Waking a thread that waits on its socket.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{EventfdFlags, eventfd};

/// Ends a socket's current wait, or else its next one. Queue the work first and wake second; the socket's thread
/// then looks at its queue after every receive. Wakes that pile up cost one system call in all.
#[derive(Debug, Clone)]
pub struct Waker(Arc<Bell>);

#[derive(Debug)]
struct Bell {
    event: OwnedFd,
    rung: AtomicBool,
}

impl Waker {
    /// One that belongs to no socket, for a caller that polls it by itself.
    pub fn new() -> io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Bell { event, rung: AtomicBool::new(false) })))
    }

    pub fn wake(&self) {
        if !self.0.rung.swap(true, Ordering::SeqCst) {
            rustix::io::write(&self.0.event, &1u64.to_ne_bytes()).expect("the counter is at most 1");
        }
    }

    /// Empties the counter first: a wake between the two steps is skipped, but its work is seen all the same.
    pub fn reset(&self) {
        let _ = rustix::io::read(&self.0.event, &mut [0; 8]);
        self.0.rung.swap(false, Ordering::SeqCst);
    }
}

impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.event.as_fd()
    }
}
