//! One connection: its socket, its TLS and its frames.

use std::io::{self, BufRead, ErrorKind, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, Peer};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

use super::Heard;
use super::frame::{self, Frame, LONGEST_DATAGRAM, Unread};
use super::kernel::{Counts, Ledger};
use super::own;
use super::tunnel::Tunnel;
use crate::tls;

/// Each is of up to 4 KiB. A connection that has more waits for the next batch.
const READS_AT_ONCE: usize = 16;

pub struct Connection {
    pub(super) socket: Socket,
    tls: rustls::Connection,
    /// Until an HTTP proxy has agreed, if it goes through one.
    pub(super) tunnel: Option<Tunnel>,
    is_through_proxy: bool,
    /// TLS records that the kernel has not taken.
    unsent: Vec<u8>,
    /// The bytes that it has.
    written: u64,
    /// The start of a frame.
    unread: Vec<u8>,
    ledger: Ledger,
    is_open: bool,
    pub(super) is_broken: bool,
    owes_report: bool,
    pub(super) asks: bool,
    /// Whether the pool waits for its socket to take more.
    pub(super) is_stuck: bool,
    /// Of its packets: those that the pool has yet to count, and all so far.
    pub(super) bytes: u64,
    all_bytes: u64,
}

/// Answers callers with a relay's identity key. It asks for no key of theirs.
pub struct Greeter(Arc<rustls::ServerConfig>);

impl Greeter {
    pub fn new(identity: &Identity) -> Self {
        Self(tls::server(identity, None).into())
    }

    /// The stream must be from [`super::listen`], whose options it inherits.
    pub fn greet(&self, stream: TcpStream) -> io::Result<Connection> {
        stream.set_nonblocking(true)?;
        let tls = rustls::ServerConnection::new(self.0.clone()).map_err(io::Error::other)?;
        Ok(Connection::new(stream.into(), tls.into()))
    }
}

pub(super) fn socket(like: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(like), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_nodelay(true)?;
    own::tune(&socket).map(|()| socket)
}

impl Connection {
    /// Begins to connect. It opens only if the far end holds the relay's key.
    pub fn dial(relay: Peer) -> io::Result<Self> {
        Self::dial_at(relay.address, relay)
    }

    /// The same, through an HTTP proxy. Its kernel resends unseen, so every datagram is then reported as resent.
    pub fn dial_through(proxy: SocketAddr, relay: Peer) -> io::Result<Self> {
        let (tunnel, unsent) = (Some(Tunnel::default()), Tunnel::request(relay.address));
        Ok(Self { tunnel, unsent, is_through_proxy: true, ..Self::dial_at(proxy, relay)? })
    }

    fn dial_at(address: SocketAddr, relay: Peer) -> io::Result<Self> {
        let socket = socket(address)?;
        match socket.connect(&address.into()) {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::INPROGRESS | Errno::WOULDBLOCK)) => {}
            connected => connected?,
        }
        let tls = rustls::ClientConnection::new(tls::client(None, relay.key).into(), relay.address.ip().into());
        Ok(Self::new(socket, tls.map_err(io::Error::other)?.into()))
    }

    fn new(socket: Socket, tls: rustls::Connection) -> Self {
        Self {
            socket,
            tls,
            tunnel: None,
            is_through_proxy: false,
            unsent: Vec::new(),
            written: 0,
            unread: Vec::new(),
            ledger: Ledger::default(),
            is_open: false,
            is_broken: false,
            owes_report: false,
            asks: false,
            is_stuck: false,
            bytes: 0,
            all_bytes: 0,
        }
    }

    pub(super) fn send(&mut self, datagram: &[u8], most_bytes: usize) -> bool {
        let fits = (1..=LONGEST_DATAGRAM).contains(&datagram.len()) && self.unsent.len() < most_bytes;
        let is_queued = self.is_open && fits && self.seal(Frame::Datagram(datagram)).is_ok();
        if is_queued {
            self.ledger.queued(self.written + self.unsent.len() as u64);
        }
        is_queued
    }

    /// Each frame has a record of its own. So a peer that has read a frame has acknowledged all that it was sent in.
    fn seal(&mut self, frame: Frame<&[u8]>) -> io::Result<()> {
        let start = self.unsent.len();
        frame.write(&mut self.unsent);
        let taken = self.tls.writer().write_all(&self.unsent[start..]);
        self.unsent.truncate(start);
        taken.and_then(|()| self.take_records())
    }

    fn take_records(&mut self) -> io::Result<()> {
        while self.tunnel.is_none() && self.tls.wants_write() {
            self.tls.write_tls(&mut self.unsent)?;
        }
        Ok(())
    }

    fn counts(&self) -> io::Result<Counts> {
        let counts = own::counts(&self.socket, self.written)?;
        Ok(if self.is_through_proxy { Counts { resends: self.written as u32, ..counts } } else { counts })
    }

    /// Returns whether some bytes must wait.
    pub(super) fn flush(&mut self) -> io::Result<bool> {
        let counts = self.counts()?;
        if counts.is_connecting {
            return Ok(true);
        }
        self.bytes += counts.bytes.saturating_sub(std::mem::replace(&mut self.all_bytes, counts.bytes));
        self.ledger.read(counts);
        self.take_records()?;
        if std::mem::take(&mut self.asks) {
            self.seal(Frame::Ask)?;
        }
        self.ledger.writing();
        self.write()?;
        // Reports must not pile up for a peer that asks and never reads.
        if self.unsent.is_empty() && std::mem::take(&mut self.owes_report) {
            let delivery = self.ledger.delivery.take();
            self.seal(Frame::Report(delivery))?;
            self.write()?;
        }
        Ok(!self.unsent.is_empty())
    }

    fn write(&mut self) -> io::Result<()> {
        if !self.unsent.is_empty() {
            match self.socket.send_with_flags(&self.unsent, own::SEND_FLAGS) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                taken => self.written += self.unsent.drain(..taken?).len() as u64,
            }
        }
        Ok(())
    }

    /// Makes the socket readable, and the next read fail.
    pub(super) fn break_off(&mut self) {
        self.is_broken = true;
        self.socket.shutdown(Shutdown::Read).ok();
    }

    pub(super) fn receive(&mut self, hear: &mut impl FnMut(Heard<'_>)) -> io::Result<()> {
        if let Some(tunnel) = self.tunnel.as_mut().filter(|_| !self.is_broken) {
            return tunnel.has_opened(&self.socket).map(|has_opened| _ = self.tunnel.take_if(|_| has_opened));
        }
        for _ in 0..READS_AT_ONCE {
            match self.tls.read_tls(&mut &self.socket) {
                _ if self.is_broken => return Err(ErrorKind::BrokenPipe.into()),
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                read => drop(read?),
            }
            let mut plain_bytes = self.tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            if !self.tls.is_handshaking() && !std::mem::replace(&mut self.is_open, true) {
                hear(Heard::Opened);
            }
            while plain_bytes > 0 {
                let mut reader = self.tls.reader();
                let length = self.unread.write(reader.fill_buf()?)?;
                reader.consume(length);
                plain_bytes -= length;
            }
            self.take_frames(hear)?;
        }
        if self.ledger.has_had_any() && matches!(self.tls, rustls::Connection::Client(_)) {
            self.ledger.read(self.counts()?);
            hear(Heard::Acknowledged(self.ledger.delivery.acknowledged));
        }
        // An acknowledgement that is held back would have the peer's kernel probe for a loss, which is a resend.
        own::acknowledge_now(&self.socket)
    }

    fn take_frames(&mut self, hear: &mut impl FnMut(Heard<'_>)) -> io::Result<()> {
        let (is_client, mut used) = (matches!(self.tls, rustls::Connection::Client(_)), 0);
        loop {
            match frame::read(&mut self.unread[used..]).inspect(|(_, length)| used += length) {
                Ok((Frame::Datagram(bytes), _)) => hear(Heard::Datagram(bytes)),
                Ok((Frame::Ask, _)) if !is_client => self.owes_report = true,
                Ok((Frame::Report(far), _)) if is_client => {
                    self.ledger.read(self.counts()?);
                    hear(Heard::Report { own: self.ledger.delivery.take(), far });
                }
                Err(Unread::Incomplete) => break,
                Ok(_) | Err(Unread::Malformed) => return Err(ErrorKind::InvalidData.into()),
            }
        }
        self.unread.drain(..used);
        Ok(())
    }
}
