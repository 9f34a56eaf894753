//! Datagrams in TLS over TCP, between a client and her entry relay, for a thread that runs its own loop.
//!
//! A kernel resends without telling its program. So each end follows its kernel's counts, and the client can ask what
//! both say. Every connection ends with a reset, even if its process is killed, which discards what its kernel holds.

mod connection;
mod doorbell;
pub mod frame;
mod kernel;

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

pub use alibi_base::Heard;
pub use connection::{Connection, Greeter};
pub use doorbell::Doorbell;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;

/// The port that the fewest networks block.
pub const WEB_PORT: u16 = 443;
/// The connections that one call of [`Pool::receive`] reads.
const BATCH: usize = 32;
const WAITING_CALLERS: i32 = 128;

/// Names a connection in its pool. No number is used twice, and the older of two is the lower.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(u64);

/// Any number of connections behind one descriptor, which is readable whenever [`Self::receive`] has work.
pub struct Pool {
    poller: OwnedFd,
    connections: BTreeMap<Token, Box<Connection>>,
    /// The latest token. Listeners have 0.
    issued: u64,
    unflushed: Vec<Token>,
    bytes: u64,
}

impl Pool {
    pub fn new() -> io::Result<Self> {
        let (poller, (connections, unflushed)) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, Default::default());
        Ok(Self { poller, connections, issued: 0, unflushed, bytes: 0 })
    }

    /// Makes the descriptor readable while a caller waits there, too.
    pub fn watch(&self, listener: &TcpListener) -> io::Result<()> {
        Ok(epoll::add(&self.poller, listener, EventData::new_u64(0), EventFlags::IN)?)
    }

    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    pub fn add(&mut self, connection: Connection) -> io::Result<Token> {
        self.issued += 1;
        let token = Token(self.issued);
        epoll::add(&self.poller, &connection.socket, EventData::new_u64(token.0), EventFlags::IN)?;
        self.connections.insert(token, connection.into());
        self.unflushed.push(token);
        Ok(token)
    }

    /// No further byte of the connection leaves this machine's TCP, whether new or resent.
    pub fn reset(&mut self, token: Token) {
        self.connections.remove(&token);
    }

    /// Queues a datagram for the next [`Self::flush`], unless the connection is not open or has `most_bytes` waiting.
    #[must_use = "false means that it was dropped"]
    pub fn send(&mut self, token: Token, datagram: &[u8], most_bytes: usize) -> bool {
        self.unflushed.push(token);
        self.connections.get_mut(&token).is_some_and(|connection| connection.send(datagram, most_bytes))
    }

    /// Asks for a [`Heard::Report`], which will cover all that has been sent and received so far.
    pub fn ask(&mut self, token: Token) {
        self.unflushed.push(token);
        self.connections.get_mut(&token).into_iter().for_each(|connection| connection.asks = true);
    }

    /// Hands the kernel all that it will take. A connection that fails here is told of by [`Self::receive`].
    pub fn flush(&mut self) {
        self.unflushed.sort_unstable();
        self.unflushed.dedup();
        for token in self.unflushed.drain(..) {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            let outcome = connection.flush().and_then(|is_stuck| {
                if std::mem::replace(&mut connection.is_stuck, is_stuck) != is_stuck {
                    let wanted = if is_stuck { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
                    epoll::modify(&self.poller, &connection.socket, EventData::new_u64(token.0), wanted)?;
                }
                Ok(())
            });
            outcome.unwrap_or_else(|_| connection.break_off());
            self.bytes += std::mem::take(&mut connection.bytes);
        }
    }

    /// Reads a batch without waiting. Flush afterwards, since a handshake or a report may be due.
    pub fn receive(&mut self, mut hear: impl FnMut(Token, Heard<'_>)) -> io::Result<()> {
        let mut ready = Vec::with_capacity(BATCH);
        match epoll::wait(&self.poller, spare_capacity(&mut ready), Some(&Timespec::default())) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        for token in ready.into_iter().map(|event| Token({ event.data }.u64())) {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            let outcome = connection.receive(&mut |heard| hear(token, heard));
            self.bytes += std::mem::take(&mut connection.bytes);
            self.unflushed.push(token);
            if outcome.is_err() {
                self.connections.remove(&token);
                hear(token, Heard::Ended);
            }
        }
        Ok(())
    }

    /// The bytes of its connections' packets, both ways and with their headers, since the last call.
    pub fn take_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.bytes)
    }
}

impl AsFd for Pool {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poller.as_fd()
    }
}

/// Whether this process can use TCP. The lab's Earth carries none, and nothing may go around it.
pub fn is_carried() -> bool {
    crate::seam::Seam::current().is_none()
}

/// A listener that never blocks.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = connection::socket(address)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    // The same process may serve its metrics on this port of the loopback address, which then keeps them.
    socket.set_reuse_port(address.ip().is_unspecified())?;
    socket.bind(&address.into())?;
    socket.listen(WAITING_CALLERS)?;
    Ok(socket.into())
}

/// Has the kernel answer a listener's callers, or drop them in silence, where a closed port would send resets.
///
/// It then takes only packets that have all of their time to live left, which none has that passed a router.
pub fn set_deaf(listener: &TcpListener, is_deaf: bool) -> io::Result<()> {
    let (socket, least) = (socket2::SockRef::from(listener), if is_deaf { u8::MAX.into() } else { 0 });
    if listener.local_addr()?.is_ipv6() {
        socket.set_min_hopcount_v6(least)?;
    }
    socket.set_min_ttl_v4(least)
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_deaf_listener_answers_no_caller_of_either_family_until_it_hears_again() {
        let ways = [("127.0.0.1:0", "127.0.0.1"), ("[::]:0", "127.0.0.1"), ("[::]:0", "::1")];
        let has_ipv6 = TcpListener::bind("[::1]:0").is_ok();
        for (own, called) in ways.into_iter().take(if has_ipv6 { 3 } else { 1 }) {
            let listener = listen(own.parse().unwrap()).unwrap();
            let called = SocketAddr::new(called.parse().unwrap(), listener.local_addr().unwrap().port());
            let call = |ms| TcpStream::connect_timeout(&called, Duration::from_millis(ms)).err().map(|why| why.kind());
            set_deaf(&listener, true).unwrap();
            assert_eq!(call(200), Some(io::ErrorKind::TimedOut), "{own} at {called}");
            set_deaf(&listener, false).unwrap();
            assert_eq!(call(60_000), None, "{own} at {called}");
        }
    }
}
