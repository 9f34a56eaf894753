//! A socket on Windows and macOS, which asks little of the system.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Stamp;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use super::{Datagram, KERNEL_BUFFER_BYTES, Socket};
use crate::{clock, system};

/// Its milliseconds must fit in 31 bits.
const LONGEST_WAIT: Duration = Duration::from_secs(86_400);

/// What a wait can watch as well as its socket.
pub type Beside<'a> = Vec<PollFd<'a>>;

/// No stamp of the kernel's is used, so a packet arrives when it is read. That is never too early.
pub struct Arrivals(());

#[derive(Debug, Clone, Copy)]
pub struct Reading {
    pub now: Stamp,
}

impl Arrivals {
    pub fn new() -> io::Result<Self> {
        Ok(Self(()))
    }

    pub fn read(&mut self) -> Reading {
        Reading { now: clock::now() }
    }
}

impl Reading {
    pub fn arrival(&self, _: &Datagram<'_>) -> Stamp {
        self.now
    }
}

pub fn prepare(socket: &socket2::Socket, _shared: bool) -> io::Result<()> {
    system::sharpen_timers();
    // macOS refuses a size that is over its limit, which is at least twice this.
    socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES / 2)?;
    socket.set_send_buffer_size(KERNEL_BUFFER_BYTES / 2)
}

impl Socket {
    /// A socket of both families takes an IPv4 address only in its IPv6 form.
    pub(super) fn addressed(&self, to: SocketAddr) -> SocketAddr {
        match to {
            SocketAddr::V4(to) if self.address.is_ipv6() => (to.ip().to_ipv6_mapped(), to.port()).into(),
            to => to,
        }
    }

    pub(super) fn wait(&self, other: Option<Beside<'_>>, timeout: Option<Duration>) -> io::Result<bool> {
        let waker = self.waker.get();
        let mut waited = vec![PollFd::new(&self.socket, PollFlags::IN)];
        waited.extend(waker.map(|waker| PollFd::new(waker.bell(), PollFlags::IN)));
        waited.extend(other.into_iter().flatten());
        let timeout = Timespec::try_from(timeout.unwrap_or(LONGEST_WAIT).min(LONGEST_WAIT)).expect("a day fits");
        match poll(&mut waited, Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if let Some(waker) = waker.filter(|_| !waited[1].revents().is_empty()) {
            waker.reset();
        }
        Ok(!waited[0].revents().is_empty())
    }
}
