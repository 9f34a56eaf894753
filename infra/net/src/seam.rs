//! The lab's seam. When [`VARIABLE`] is set, every socket sends its packets to the lab's Earth as [frames](Frame),
//! and hears nobody else. The Earth hands each one to its destination after the delay of the true path.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering};

/// The environment variable that holds a [`Seam`].
pub const VARIABLE: &str = "ALIBI_SEAM";

static CURRENT: OnceLock<Option<Seam>> = OnceLock::new();

/// Where the Earth listens, and who this process is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Seam {
    /// The Earth's first worker. The others take the ports after it.
    pub earth: SocketAddrV4,
    pub workers: u16,
    /// The source of packets from a socket that is bound to no address in particular.
    pub own: Ipv4Addr,
}

impl Seam {
    /// This process's seam, if it runs in the lab.
    pub fn current() -> Option<Self> {
        *CURRENT.get_or_init(|| {
            let text = std::env::var(VARIABLE).ok()?;
            Some(Seam::parse(&text).unwrap_or_else(|| panic!("{VARIABLE} must be EARTH_IP:PORT,WORKERS,OWN_IP")))
        })
    }

    /// Puts this process behind the seam, as the variable would. It is too late once a socket has been bound.
    #[must_use = "false means too late"]
    pub fn enter(self) -> bool {
        CURRENT.set(Some(self)).is_ok()
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split(',');
        let (earth, workers, own) = (parts.next()?, parts.next()?, parts.next()?);
        let workers = workers.parse().ok().filter(|&workers| workers > 0)?;
        Some(Self { earth: earth.parse().ok()?, workers, own: own.parse().ok()? })
    }

    /// Attaches a socket to one worker, so that its packets stay in order. Sockets take turns.
    pub(crate) fn attach(self, bound: SocketAddr) -> Attachment {
        static SOCKETS: AtomicUsize = AtomicUsize::new(0);
        let ip = Some(ipv4(bound.ip())).filter(|ip| !ip.is_unspecified()).unwrap_or(self.own);
        let turn = ip.to_bits() as usize + SOCKETS.fetch_add(1, Ordering::Relaxed);
        let port = self.earth.port() + (turn % usize::from(self.workers)) as u16;
        Attachment { earth: *self.earth.ip(), worker_port: port.into(), own: SocketAddrV4::new(ip, bound.port()) }
    }
}

impl fmt::Display for Seam {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},{},{}", self.earth, self.workers, self.own)
    }
}

/// One socket's end of the seam.
#[derive(Debug)]
pub(crate) struct Attachment {
    earth: Ipv4Addr,
    worker_port: AtomicU16,
    own: SocketAddrV4,
}

impl Attachment {
    pub fn worker(&self) -> SocketAddr {
        (self.earth, self.worker_port.load(Ordering::Relaxed)).into()
    }

    /// Sends through the worker that has just delivered. For a relay that is the one on its own core.
    pub fn answer_through(&self, worker: SocketAddr) {
        self.worker_port.store(worker.port(), Ordering::Relaxed);
    }

    /// The frame for a packet that leaves at `sent_ns`.
    pub fn frame(&self, kind: Kind, peer: SocketAddr, local: Option<IpAddr>, sent_ns: u64) -> Frame {
        let from = SocketAddrV4::new(local.map_or(*self.own.ip(), ipv4), self.own.port());
        Frame { kind, from, to: SocketAddrV4::new(ipv4(peer.ip()), peer.port()), stride: 0, tag: 0, sent_ns }
    }

    /// The packet in a datagram from the Earth. A frame for the clocks takes effect here.
    pub fn open<'a>(&self, sender: SocketAddr, datagram: &'a [u8]) -> Option<(Frame, &'a [u8])> {
        let (frame, bytes, _) = Frame::read(datagram).filter(|_| sender.ip().to_canonical() == self.earth)?;
        if frame.kind == Kind::Clock {
            crate::clock::adjust(frame.tag as i64, frame.sent_ns as i64);
            crate::clock::stop(frame.stride);
            return None;
        }
        if frame.kind == Kind::Suspend {
            crate::clock::note_suspend(frame.tag);
            return None;
        }
        Some((frame, bytes))
    }
}

/// The lab has IPv4 only: any other address is one that nobody has.
fn ipv4(ip: IpAddr) -> Ipv4Addr {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip,
        IpAddr::V6(_) => Ipv4Addr::UNSPECIFIED,
    }
}

/// What a frame holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// One packet of a [`crate::udp::Socket`].
    Packet,
    /// A train of QUIC packets.
    Quic,
    /// No packet, but a call of [`crate::clock::adjust`].
    Clock,
    /// No packet, but word that the machine has just slept for `tag` nanoseconds.
    Suspend,
}

/// The header before each packet. A datagram to the Earth may hold many frames; one from the Earth holds one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Frame {
    pub kind: Kind,
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    /// The length of each packet in a train, or 0 if there is only one.
    pub stride: u16,
    pub tag: u64,
    /// The sender's raw clock, so that the Earth's own lateness in reading adds no delay.
    pub sent_ns: u64,
}

impl Frame {
    /// The header's length. The sender's IP address comes first, for the kernel to pick a socket of a group by.
    pub const BYTES: usize = 33;

    pub fn clock(to: SocketAddrV4, step_ms: i64, slew_ppm: i64, stop_ms: u16) -> Self {
        Self { kind: Kind::Clock, from: to, to, stride: stop_ms, tag: step_ms as u64, sent_ns: slew_ppm as u64 }
    }

    pub fn suspend(to: SocketAddrV4, asleep_ns: u64) -> Self {
        Self { kind: Kind::Suspend, from: to, to, stride: 0, tag: asleep_ns, sent_ns: 0 }
    }

    /// Appends the header and then `bytes`.
    pub fn write(&self, bytes: &[u8], out: &mut Vec<u8>) {
        for address in [self.from, self.to] {
            out.extend_from_slice(&address.ip().octets());
            out.extend_from_slice(&address.port().to_be_bytes());
        }
        out.push(self.kind as u8);
        out.extend_from_slice(&self.stride.to_be_bytes());
        out.extend_from_slice(&self.tag.to_be_bytes());
        out.extend_from_slice(&self.sent_ns.to_be_bytes());
        out.extend_from_slice(&(bytes.len() as u16).to_be_bytes());
        out.extend_from_slice(bytes);
    }

    /// The first frame, its packet, and what follows.
    pub fn read(mut input: &[u8]) -> Option<(Self, &[u8], &[u8])> {
        let input = &mut input;
        let mut address = || Some(SocketAddrV4::new(take::<4>(input)?.into(), u16::from_be_bytes(take(input)?)));
        let (from, to) = (address()?, address()?);
        let kind = *[Kind::Packet, Kind::Quic, Kind::Clock, Kind::Suspend].get(usize::from(take::<1>(input)?[0]))?;
        let stride = u16::from_be_bytes(take(input)?);
        let (tag, sent_ns) = (u64::from_be_bytes(take(input)?), u64::from_be_bytes(take(input)?));
        let length = u16::from_be_bytes(take(input)?);
        let (bytes, rest) = input.split_at_checked(length.into())?;
        Some((Self { kind, from, to, stride, tag, sent_ns }, bytes, rest))
    }
}

fn take<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(*first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_reads_back_and_a_truncated_one_does_not() {
        let (from, to) = ("127.1.2.3:4".parse().unwrap(), "127.5.6.7:8".parse().unwrap());
        let frame = Frame { kind: Kind::Quic, from, to, stride: 2, tag: u64::MAX, sent_ns: 9 };
        let mut bytes = Vec::new();
        frame.write(b"cell", &mut bytes);
        assert_eq!(bytes.len(), Frame::BYTES + 4);
        assert_eq!(Frame::read(&bytes), Some((frame, &b"cell"[..], &[][..])));
        assert!((0..bytes.len()).all(|length| Frame::read(&bytes[..length]).is_none()));
    }

    #[test]
    fn a_seam_reads_back_from_its_text() {
        let seam = Seam { earth: "127.9.0.1:900".parse().unwrap(), workers: 3, own: Ipv4Addr::new(127, 9, 1, 1) };
        assert_eq!(Seam::parse(&seam.to_string()), Some(seam));
    }
}
