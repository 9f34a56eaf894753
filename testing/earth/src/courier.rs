//! The Earth without its workers, for a caller that keeps the time and holds the packets itself.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use alibi_net::seam::Frame;

use crate::links::{Links, lands};
use crate::tag::Mark;
use crate::{Common, Earth, Node, NodeId, Physics, Settings};

/// No worker waits for the table of links to grow, so it may be large.
const MOST_LINKS: usize = 4_000_000;

/// Gives each packet the fate that a worker would, and keeps the same record of its route.
pub struct Courier {
    shared: Arc<Common>,
    links: Links,
}

impl Courier {
    /// With an Earth that has no thread and no socket.
    pub fn new(seed: u64, nodes: Vec<Node>, physics: Arc<dyn Physics>) -> (Self, Earth) {
        let address = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
        let settings = Settings { address, cores: Vec::new(), seed, hosts: Vec::new(), host: 0 };
        let earth = Earth::idle(settings, nodes, physics, Vec::new());
        (Self { shared: earth.shared.clone(), links: Links::new(seed).remembering(MOST_LINKS) }, earth)
    }

    /// When a frame of so many bytes is due, and what it is then. `None` if it is lost.
    pub fn send(&mut self, frame: Frame, bytes: usize) -> Option<(u64, Frame)> {
        self.links
            .pass(&self.shared, &frame, bytes)
            .map(|passage| (passage.due_ns, Frame { tag: passage.tag, ..frame }))
    }

    /// The node that gets a frame which is due.
    pub fn deliver(&self, frame: &Frame, due_ns: u64) -> Option<NodeId> {
        let (to, is_end) = (lands(&self.shared, frame, due_ns)?, |node| !self.shared.node(node).is_relay());
        if let Some(cell) = Mark::read(frame.tag).payload().filter(|_| is_end(to)) {
            self.shared.logbook.page(cell.trip, due_ns).arrive(cell, to, due_ns, is_end);
        }
        Some(to)
    }

    /// Notes that an end did not take a frame that was delivered to it.
    pub fn decline(&self, frame: &Frame) {
        if let Some(cell) = Mark::read(frame.tag).payload() {
            self.shared.logbook.page(cell.trip, frame.sent_ns).decline(cell);
        }
    }

    /// Notes that a frame is a TCP segment.
    pub fn mark_segment(&self, tag: u64, now_ns: u64) {
        if let Some(cell) = Mark::read(tag).payload() {
            self.shared.logbook.page(cell.trip, now_ns).is_by_tcp = true;
        }
    }

    /// A link's delay with no jitter or queue, unless it is cut.
    pub fn delay(&mut self, from: NodeId, to: NodeId) -> Option<Duration> {
        let (sender, receiver) = (self.shared.node(from), self.shared.node(to));
        if from == to {
            return Some(Duration::ZERO);
        }
        let open = sender.can_send(sender.address(), to) && receiver.can_hear(receiver.address(), from);
        self.links.delay_ns(&self.shared, from, to).filter(|_| open).map(Duration::from_nanos)
    }
}
