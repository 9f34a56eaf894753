//! TCP on Windows and macOS, where no count of the kernel's is trusted. A client has a few connections, and polls them all.

use std::io;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use socket2::Socket;

use super::kernel::Counts;
use super::{Connection, Pool, Token};
use crate::udp::Beside;

/// Windows has no signal for a closed connection, and on macOS `socket2` turns it off.
pub const SEND_FLAGS: i32 = 0;

pub fn tune(_: &Socket) -> io::Result<()> {
    Ok(())
}

pub fn acknowledge_now(_: &Socket) -> io::Result<()> {
    Ok(())
}

/// Counts a resend for each byte that the kernel has taken, so no datagram is ever said to have been sent once.
pub fn counts(socket: &Socket, written: u64) -> io::Result<Counts> {
    if let Some(error) = socket.take_error()? {
        return Err(error);
    }
    let mut waited = [PollFd::new(socket, PollFlags::OUT)];
    let is_connecting = written == 0 && poll(&mut waited, Some(&Timespec::default()))? == 0;
    Ok(Counts { is_connecting, acknowledged_bytes: written, resends: written as u32, bytes: written })
}

pub struct Poller;

impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub fn add(&self, _: Token, _: &Connection) -> io::Result<()> {
        Ok(())
    }

    pub fn modify(&self, _: Token, _: &Connection) -> io::Result<()> {
        Ok(())
    }
}

impl Pool {
    pub fn watched(&self) -> Beside<'_> {
        let wanted = |it: &Connection| if it.is_stuck { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN };
        self.connections.values().map(|it| PollFd::new(&it.socket, wanted(it))).collect()
    }

    pub(super) fn ready(&self) -> io::Result<Vec<Token>> {
        let mut waited = self.watched();
        match poll(&mut waited, Some(&Timespec::default())) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let all = self.connections.iter().zip(waited);
        Ok(all
            .filter(|((_, it), waited)| it.is_broken || !waited.revents().is_empty())
            .map(|((token, _), _)| *token)
            .collect())
    }
}
