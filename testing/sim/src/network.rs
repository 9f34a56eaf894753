//! What joins the machines: packets on the lab's Earth, and everything else that is due later.

use std::net::{SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::time::Duration;

use alibi_earth::{Courier, NodeId};
use alibi_lab::parts::Cue;
use alibi_net::seam::{Frame, Kind};
use alibi_onion::Outgoing;

use crate::Packets;
use crate::census::Census;
use crate::host::Input;
use crate::processor::Processor;
use crate::queue::Queue;
use crate::tunnels::Tunnels;

pub enum Due {
    Packet(Frame, Vec<u8>),
    /// For one run of a node's program.
    Input {
        node: NodeId,
        run: u32,
        input: Input,
    },
    /// A client's first start.
    Start(NodeId),
    Cue(Cue),
    /// The directory's turn to publish.
    Publish,
    /// The planners' turn to take their news.
    News,
}

pub struct Network {
    pub queue: Queue<Due>,
    pub courier: Courier,
    pub tunnels: Tunnels,
    pub processor: Option<Processor>,
    pub packets: Packets,
    pub census: Census,
    pub scored_ns: Range<u64>,
}

impl Network {
    pub fn send(&mut self, from: SocketAddrV4, packet: Outgoing<'_>) {
        if self.is_scored() {
            self.packets.count(&packet);
        }
        self.send_bytes(from, packet.to, packet.tag, packet.bytes);
    }

    pub fn send_bytes(&mut self, from: SocketAddrV4, to: SocketAddr, tag: u64, bytes: &[u8]) {
        let SocketAddr::V4(to) = to else { return };
        let frame = Frame { kind: Kind::Packet, from, to, stride: 0, tag, sent_ns: self.queue.now_ns };
        if let Some((due_ns, frame)) = self.courier.send(frame, bytes.len()) {
            let due_ns = self.tunnels.arrival_ns(self.queue.now_ns, due_ns);
            let (is_scored, now_ns) = (self.is_scored(), self.queue.now_ns);
            let due_ns = due_ns + self.processor.as_mut().filter(|_| is_scored).map_or(0, |it| it.wait_ns(now_ns));
            self.queue.at(due_ns, Due::Packet(frame, bytes.to_vec()));
        }
    }

    /// The time there and back with no queue, unless a cut is in the way.
    pub fn round_trip(&mut self, from: NodeId, to: NodeId) -> Option<Duration> {
        Some(self.courier.delay(from, to)? + self.courier.delay(to, from)?)
    }

    /// Notes that a node handles so many of something.
    pub fn count(&mut self, node: NodeId, what: &'static str, count: usize) {
        if self.is_scored() {
            self.census.count(node, what, count);
        }
    }

    pub fn is_scored(&self) -> bool {
        self.scored_ns.contains(&self.queue.now_ns)
    }
}
