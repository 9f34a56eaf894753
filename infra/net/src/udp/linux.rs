//! What a socket does on Linux alone: groups, the kernel's stamps, and waits that end to the nanosecond.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use nix::libc;
use nix::poll::{PollFd, PollFlags, ppoll};

pub use super::arrival::{Arrivals, Reading};
use super::{KERNEL_BUFFER_BYTES, Socket, Waker, open};
use crate::seam::Seam;

/// What a wait can watch as well as its socket.
pub type Beside<'a> = BorrowedFd<'a>;

pub fn prepare(socket: &socket2::Socket, shared: bool) -> io::Result<()> {
    socket.set_reuse_port(shared)?;
    socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES)?;
    socket.set_send_buffer_size(KERNEL_BUFFER_BYTES)
}

impl Socket {
    /// Binds `count` sockets to one address, one for each thread. A peer's packets always reach the same one,
    /// for as long as all of them stay open.
    pub fn bind_group(address: SocketAddr, count: usize) -> io::Result<Vec<Self>> {
        Self::bind_group_behind(address, count, Seam::current())
    }

    /// Binds a group behind the given seam, whatever the environment says.
    pub fn bind_group_behind(address: SocketAddr, count: usize, seam: Option<Seam>) -> io::Result<Vec<Self>> {
        // Binding alone first fails if another process has the address, rather than splitting its traffic with it.
        let address = open(address, false)?.local_addr()?;
        let group = (0..count).map(|_| Self::new(open(address, true)?, seam)).collect::<io::Result<Vec<_>>>()?;
        if let (Some(first), Some(_)) = (group.first(), seam) {
            // Every packet comes from the wire, so the kernel must pick by the sender in its frame.
            first.steer_by_word(0, count)?;
        }
        Ok(group)
    }

    /// Has the kernel pick among this socket's group of `count` by a packet's four bytes from `at` on.
    pub(super) fn steer_by_word(&self, at: usize, count: usize) -> io::Result<()> {
        let step = |code: u32, k| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k };
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, at as u32),
            step(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, count as u32),
            step(libc::BPF_RET | libc::BPF_A, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        Ok(nix::sys::socket::setsockopt(&self.socket, nix::sys::socket::sockopt::AttachReusePortCbpf, &program)?)
    }

    /// A socket of both families takes an address of either.
    pub(super) fn addressed(&self, to: SocketAddr) -> SocketAddr {
        to
    }

    pub(super) fn wait(&self, other: Option<Beside<'_>>, timeout: Option<Duration>) -> io::Result<bool> {
        let waker = self.waker.get();
        let mut waited = [None, waker.map(Waker::as_fd).or(other), other]
            .map(|descriptor| PollFd::new(descriptor.unwrap_or(self.as_fd()), PollFlags::POLLIN));
        let count = 1 + usize::from(waker.is_some()) + usize::from(other.is_some());
        let timeout = timeout.filter(|timeout| libc::c_long::try_from(timeout.as_secs()).is_ok());
        match ppoll(&mut waited[..count], timeout.map(Into::into), None) {
            Ok(_) | Err(nix::Error::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        if let Some(waker) = waker.filter(|_| waited[1].any() != Some(false)) {
            waker.reset();
        }
        Ok(waited[0].any() != Some(false))
    }
}
