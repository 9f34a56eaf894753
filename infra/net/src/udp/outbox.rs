//! Packets that wait to be sent together.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::atomic::Ordering;

use quinn_udp::Transmit;
use rustix::io::Errno;
use rustix::net::{SendFlags, sendto};

use super::{Datagram, Socket};
use crate::clock;
use crate::seam::{Attachment, Frame, Kind};

/// The most that one system call sends.
const TRAIN_BYTES: usize = 60_000;
const NO_TRAINS: Errno = cfg_select! { windows => Errno::MSGSIZE, _ => Errno::IO };

/// The packets for the next [`Socket::send`]. Make one and use it again.
#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    packets: Vec<Packet>,
    train: Vec<u8>,
}

struct Packet {
    peer: SocketAddr,
    local: Option<IpAddr>,
    tag: u64,
    at: Range<usize>,
}

impl Outbox {
    /// Queues a packet. `local` is its source address, if that isn't the socket's own; `tag` is the lab's mark, or 0.
    pub fn push(&mut self, peer: SocketAddr, local: Option<IpAddr>, tag: u64, bytes: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        self.packets.push(Packet { peer, local, tag, at: start..self.bytes.len() });
    }

    /// Tells the lab's Earth that an end did not take a payload cell, by an empty packet with its tag. Outside the lab
    /// no cell has a tag, so nothing is sent.
    pub fn decline(&mut self, datagram: &Datagram<'_>) {
        if datagram.tag != 0 {
            self.push(datagram.peer, datagram.local, datagram.tag, &[]);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    /// Hands over each packet's peer, tag and bytes, for a carrier other than a socket.
    pub fn drain(&mut self, mut carry: impl FnMut(SocketAddr, u64, &[u8])) {
        self.packets.drain(..).for_each(|Packet { peer, tag, at, .. }| carry(peer, tag, &self.bytes[at]));
        self.bytes.clear();
    }

    pub(super) fn flush(&mut self, socket: &Socket) {
        match &socket.seam {
            _ if self.is_empty() => {}
            Some(seam) => self.send_frames(socket, seam),
            None => self.send_trains(socket),
        }
        self.bytes.clear();
        self.packets.clear();
    }

    /// Packets of one length to one peer go through the kernel as one, which costs a quarter as much.
    fn send_trains(&mut self, socket: &Socket) {
        self.packets.sort_by_key(|packet| (packet.peer, packet.local));
        let alike = |a: &Packet, b: &Packet| (a.peer, a.local, a.at.len()) == (b.peer, b.local, b.at.len());
        let most = socket.longest_train.load(Ordering::Relaxed);
        for run in self.packets.chunk_by(alike) {
            let (Packet { peer, local, .. }, length) = (&run[0], run[0].at.len().max(1));
            for packets in run.chunks((TRAIN_BYTES / length).clamp(1, most)) {
                self.train.clear();
                packets.iter().for_each(|packet| self.train.extend_from_slice(&self.bytes[packet.at.clone()]));
                transmit(socket, *peer, *local, (packets.len() > 1).then_some(length), &self.train);
            }
        }
    }

    fn send_frames(&mut self, socket: &Socket, seam: &Attachment) {
        let sent_ns = clock::true_ns();
        let send =
            |frames: &[u8]| _ = sendto(&socket.socket, frames, SendFlags::empty(), &socket.addressed(seam.worker()));
        self.train.clear();
        for Packet { peer, local, tag, at } in &self.packets {
            if self.train.len() + at.len() > TRAIN_BYTES {
                send(&self.train);
                self.train.clear();
            }
            let frame = Frame { tag: *tag, ..seam.frame(Kind::Packet, *peer, *local, sent_ns) };
            frame.write(&self.bytes[at.clone()], &mut self.train);
        }
        send(&self.train);
    }
}

fn transmit(socket: &Socket, to: SocketAddr, src_ip: Option<IpAddr>, segment_size: Option<usize>, contents: &[u8]) {
    let transmit = Transmit { destination: socket.addressed(to), ecn: None, contents, segment_size, src_ip };
    let send = |transmit: &Transmit| socket.state.try_send((&socket.socket).into(), transmit);
    let (Err(why), Some(length)) = (send(&transmit), segment_size) else { return };
    // A device that takes no trains and an address that takes no packets give the same errors, so the packets go singly.
    let alone = |contents| send(&Transmit { contents, segment_size: None, ..transmit }).is_ok();
    if matches!(Errno::from_io_error(&why), Some(NO_TRAINS | Errno::INVAL)) && contents.chunks(length).all(alone) {
        socket.longest_train.store(1, Ordering::Relaxed);
    }
}
