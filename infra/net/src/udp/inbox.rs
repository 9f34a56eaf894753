//! One batch of received packets.
#![cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only Linux has lanes and stamps"))]

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use quinn_udp::RecvMeta;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recvfrom};

use super::Socket;
use crate::seam::{Attachment, Frame};

pub(super) const SLOTS: usize = 32;
/// The kernel may join a peer's packets up to this length. Pages that it never writes take no memory.
const SLOT_BYTES: usize = 1 << 16;
const TRAIN_PACKETS: usize = 64;

/// A received packet. It may be from a reporter, so it has no `Debug`.
pub struct Datagram<'a> {
    pub peer: SocketAddr,
    /// The address that it was sent to, which an answer should come from.
    pub local: Option<IpAddr>,
    /// The lab's mark on a round trip's payload, or 0.
    pub tag: u64,
    pub bytes: &'a mut [u8],
    /// The kernel's wall clock as it came, which [`super::Reading::arrival`] makes safe to use.
    pub(super) stamped: Option<Duration>,
}

/// The buffers that [`Socket::receive`] fills. Make one and use it again.
pub struct Inbox {
    buffer: Vec<u8>,
    packets: Vec<Packet>,
}

pub(super) struct Packet {
    peer: SocketAddr,
    local: Option<IpAddr>,
    tag: u64,
    at: Range<usize>,
    stamped: Option<Duration>,
}

/// Packets on their way from one inbox to another.
#[derive(Default)]
pub(super) struct Parcel {
    bytes: Vec<u8>,
    packets: Vec<Packet>,
}

impl Parcel {
    /// What is too much for one batch is lost, as it would be in a full socket.
    pub fn add(&mut self, packet: &Packet, bytes: &[u8]) {
        let at = self.bytes.len()..self.bytes.len() + bytes.len();
        if at.end <= SLOTS * SLOT_BYTES && self.packets.len() < SLOTS * TRAIN_PACKETS {
            self.bytes.extend_from_slice(bytes);
            self.packets.push(Packet { at, ..*packet });
        }
    }
}

impl Default for Inbox {
    fn default() -> Self {
        Self { buffer: vec![0; SLOTS * SLOT_BYTES], packets: Vec::new() }
    }
}

impl Inbox {
    /// The batch, in the order of arrival. The bytes can be changed in place.
    pub fn datagrams(&mut self) -> impl ExactSizeIterator<Item = Datagram<'_>> {
        let (mut rest, mut passed) = (&mut self.buffer[..], 0);
        self.packets.iter().map(move |Packet { peer, local, tag, at, stamped }| {
            let (bytes, after) = std::mem::take(&mut rest)[at.start - passed..].split_at_mut(at.len());
            (rest, passed) = (after, at.end);
            Datagram { peer: *peer, local: *local, tag: *tag, bytes, stamped: *stamped }
        })
    }

    /// Whether more may be waiting than fitted in the batch.
    pub(super) fn is_full(&self) -> bool {
        self.packets.len() >= SLOTS
    }

    pub(super) fn clear(&mut self) {
        self.packets.clear();
    }

    pub(super) fn retain(&mut self, mut stays: impl FnMut(&Packet, &[u8]) -> bool) {
        self.packets.retain(|packet| stays(packet, &self.buffer[packet.at.clone()]));
    }

    /// Makes the parcel its batch, and returns whether that has any packets.
    pub(super) fn unpack(&mut self, parcel: Parcel) -> bool {
        self.buffer[..parcel.bytes.len()].copy_from_slice(&parcel.bytes);
        self.packets.clear();
        self.packets.extend(parcel.packets);
        !self.packets.is_empty()
    }

    /// Reads one datagram from the Earth. Its frame says all that the kernel's notes beside it would.
    pub(super) fn fill_with_frame(&mut self, socket: &Socket, seam: &Attachment) -> io::Result<bool> {
        let (length, _, sender) = match recvfrom(&socket.socket, &mut self.buffer[..SLOT_BYTES], RecvFlags::empty()) {
            Err(Errno::AGAIN | Errno::INTR) => return Ok(false),
            received => received?,
        };
        let mut meta = RecvMeta::default();
        meta.addr = sender.ok_or(Errno::NOTCONN)?.try_into()?;
        self.add(socket, &meta, 0..length);
        if !self.packets.is_empty() {
            seam.answer_through(meta.addr);
        }
        Ok(true)
    }

    /// Reads up to `N` trains of packets.
    pub(super) fn fill<const N: usize>(&mut self, socket: &Socket) -> io::Result<bool> {
        let mut metas = [RecvMeta::default(); N];
        let mut slots = self.buffer.chunks_mut(SLOT_BYTES);
        let mut slots: [_; N] = std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
        let count = match socket.state.recv((&socket.socket).into(), &mut slots, &mut metas) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            // Windows tells here of an earlier packet that met a closed port, or ran out of hops.
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::CONNRESET | Errno::NETRESET)) => 0,
            received => received?,
        };
        for (slot, meta) in metas[..count].iter().enumerate() {
            let end = slot * SLOT_BYTES + meta.len;
            for start in (slot * SLOT_BYTES..end).step_by(meta.stride.max(1)) {
                self.add(socket, meta, start..end.min(start + meta.stride));
            }
        }
        Ok(true)
    }

    fn add(&mut self, socket: &Socket, meta: &RecvMeta, at: Range<usize>) {
        // A train has one stamp, which may be its first packet's.
        let stamped = meta.timestamp.filter(|_| at.len() == meta.len);
        let Some(seam) = &socket.seam else {
            let peer = SocketAddr::new(meta.addr.ip().to_canonical(), meta.addr.port());
            let local = meta.dst_ip.map(|ip| ip.to_canonical());
            return self.packets.push(Packet { peer, local, tag: 0, at, stamped });
        };
        if let Some((frame, bytes)) = seam.open(meta.addr, &self.buffer[at.clone()]) {
            let (start, local) = (at.start + Frame::BYTES, Some((*frame.to.ip()).into()));
            self.packets.push(Packet {
                peer: frame.from.into(),
                local,
                tag: frame.tag,
                at: start..start + bytes.len(),
                stamped,
            });
        }
    }
}
