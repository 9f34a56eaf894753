//! Waking a thread that waits on its socket.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Ends a socket's current wait, or else its next one. Queue the work first and wake second; the socket's thread
/// then looks at its queue after every receive. Wakes that pile up cost one system call in all.
#[derive(Debug, Clone)]
pub struct Waker(Arc<(bell::Bell, AtomicBool)>);

impl Waker {
    /// One that belongs to no socket, for a caller that polls it by itself.
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new((bell::new()?, AtomicBool::new(false)))))
    }

    pub fn wake(&self) {
        let (bell, rung) = &*self.0;
        if !rung.swap(true, Ordering::SeqCst) {
            bell::ring(bell);
        }
    }

    /// Empties the bell first: a wake between the two steps is skipped, but its work is seen all the same.
    pub fn reset(&self) {
        let (bell, rung) = &*self.0;
        bell::empty(bell);
        rung.swap(false, Ordering::SeqCst);
    }

    pub(super) fn bell(&self) -> &bell::Bell {
        &self.0.0
    }
}

#[cfg(unix)]
impl std::os::fd::AsFd for Waker {
    fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
        self.bell().as_fd()
    }
}

#[cfg(target_os = "linux")]
mod bell {
    use rustix::event::{EventfdFlags, eventfd};

    pub type Bell = std::os::fd::OwnedFd;

    pub fn new() -> std::io::Result<Bell> {
        Ok(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)
    }

    pub fn ring(bell: &Bell) {
        rustix::io::write(bell, &1u64.to_ne_bytes()).expect("the counter is at most 1");
    }

    pub fn empty(bell: &Bell) {
        let _ = rustix::io::read(bell, &mut [0; 8]);
    }
}

/// Windows can wait only on sockets. This one is connected to itself, and so hears nobody else.
#[cfg(not(target_os = "linux"))]
mod bell {
    pub type Bell = std::net::UdpSocket;

    pub fn new() -> std::io::Result<Bell> {
        let bell = Bell::bind((std::net::Ipv4Addr::LOCALHOST, 0))?;
        bell.connect(bell.local_addr()?)?;
        bell.set_nonblocking(true).map(|()| bell)
    }

    pub fn ring(bell: &Bell) {
        bell.send(&[0]).ok();
    }

    pub fn empty(bell: &Bell) {
        bell.recv(&mut [0]).ok();
    }
}
