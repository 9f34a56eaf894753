//! Hearing of a caller without waiting for one.
//!
//! A relay sleeps in one read of its UDP socket. A thread for its listeners, or a poll before each read, would cost
//! every relay something all the time. So the kernel signals a caller, and the handler sends that socket a byte.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::libc;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use signal_hook::consts::SIGIO;

/// It lasts as long as the process does.
pub struct Doorbell(Arc<AtomicBool>);

impl Doorbell {
    /// From now on, each caller at one of the listeners wakes whoever reads the UDP socket that is bound to `sleeper`.
    pub fn new(listeners: &[TcpListener], mut sleeper: SocketAddr) -> io::Result<Self> {
        if sleeper.ip().is_unspecified() {
            sleeper.set_ip(IpAddr::V4(Ipv4Addr::LOCALHOST));
        }
        // It starts as rung, for those who have called already.
        let (rung, clapper) = (Arc::new(AtomicBool::new(true)), UdpSocket::bind((sleeper.ip(), 0))?);
        clapper.connect(sleeper)?;
        signal_hook::flag::register(SIGIO, rung.clone())?;
        signal_hook::low_level::pipe::register(SIGIO, clapper)?;
        listeners.iter().try_for_each(signal_callers)?;
        Ok(Self(rung))
    }

    /// Whether anybody has called since this was last asked.
    pub fn has_rung(&self) -> bool {
        self.0.load(Ordering::Relaxed) && self.0.swap(false, Ordering::SeqCst)
    }
}

#[expect(unsafe_code, reason = "no library offers F_SETOWN safely")]
fn signal_callers(listener: &TcpListener) -> io::Result<()> {
    // SAFETY: the call takes only integers, and the descriptor is open.
    if unsafe { libc::fcntl(listener.as_raw_fd(), libc::F_SETOWN, std::process::id()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(fcntl_setfl(listener, fcntl_getfl(listener)? | OFlags::ASYNC)?)
}
