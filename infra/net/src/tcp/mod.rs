//! Datagrams in TLS over TCP, between a client and her entry relay, for a thread that runs its own loop.
//!
//! A kernel resends without telling its program. So each end follows its kernel's counts, and the client can ask what
//! both say. Every connection ends with a reset, even if its process is killed, which discards what its kernel holds.

mod connection;
#[cfg(target_os = "linux")]
mod doorbell;
pub mod frame;
mod kernel;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "plain.rs")]
mod own;
mod tunnel;

use std::collections::BTreeMap;
use std::io;

pub use alibi_base::Heard;
pub use connection::{Connection, Greeter};
#[cfg(target_os = "linux")]
pub use doorbell::Doorbell;
use own::Poller;
#[cfg(target_os = "linux")]
pub use own::{listen, set_deaf};
pub use tunnel::ProxyTrouble;

/// The port that the fewest networks block.
pub const WEB_PORT: u16 = 443;
/// Whether this system's count of resends has been tested. Without it, nothing that goes by TCP can be proved.
pub const COUNTS_RESENDS: bool = cfg!(target_os = "linux");

/// Names a connection in its pool. No number is used twice, and the older of two is the lower.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(u64);

/// Any number of connections behind one [wait](Self::watched), which ends whenever [`Self::receive`] has work.
pub struct Pool {
    poller: Poller,
    connections: BTreeMap<Token, Box<Connection>>,
    /// The latest token. Listeners have 0.
    issued: u64,
    unflushed: Vec<Token>,
    bytes: u64,
    /// Why an HTTP proxy last failed to open a connection.
    pub proxy_trouble: Option<ProxyTrouble>,
}

impl Pool {
    pub fn new() -> io::Result<Self> {
        let (poller, (connections, unflushed)) = (Poller::new()?, Default::default());
        Ok(Self { poller, connections, issued: 0, unflushed, bytes: 0, proxy_trouble: None })
    }

    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    pub fn add(&mut self, connection: Connection) -> io::Result<Token> {
        self.issued += 1;
        let token = Token(self.issued);
        self.poller.add(token, &connection)?;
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
                    self.poller.modify(token, connection)?;
                }
                Ok(())
            });
            outcome.unwrap_or_else(|_| connection.break_off());
            self.bytes += std::mem::take(&mut connection.bytes);
        }
    }

    /// Reads a batch without waiting. Flush afterwards, since a handshake or a report may be due.
    pub fn receive(&mut self, mut hear: impl FnMut(Token, Heard<'_>)) -> io::Result<()> {
        for token in self.ready()? {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            let outcome = connection.receive(&mut |heard| hear(token, heard));
            self.bytes += std::mem::take(&mut connection.bytes);
            self.unflushed.push(token);
            if outcome.is_err() {
                self.proxy_trouble = connection.tunnel.as_ref().map(tunnel::Tunnel::trouble).or(self.proxy_trouble);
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

/// Whether this process can use TCP. The lab's Earth carries none, and nothing may go around it.
pub fn is_carried() -> bool {
    crate::seam::Seam::current().is_none()
}
