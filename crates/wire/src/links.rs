//! One lane's memory of the ways between nodes, and the fate of each packet on them.

use std::sync::atomic::Ordering;

use alibi_net::seam::{Frame, Kind};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::ledger::{EXTRA_COPY, Hop, Mark};
use crate::node::Site;
use crate::{NodeId, Shared, Way};

/// Past this many links a lane starts afresh. Its table has room for them from the start, since growing it would
/// stop the lane for milliseconds.
const MOST_LINKS: usize = 50_000;

type End = (NodeId, Site);

pub(crate) struct Links {
    known: foldhash::HashMap<(End, End), Link>,
    routing: u32,
    random: SmallRng,
}

struct Link {
    way: Way,
    last_quic_ns: u64,
}

/// When a packet arrives, and with which tag.
pub(crate) struct Passage {
    pub due_ns: u64,
    pub tag: u64,
}

impl Links {
    pub fn new(seed: u64) -> Self {
        Self {
            known: foldhash::HashMap::with_capacity_and_hasher(MOST_LINKS, Default::default()),
            routing: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Sends a frame on its way, and writes the way down if it is payload. `None` if it is lost.
    pub fn pass(&mut self, shared: &Shared, frame: &Frame) -> Option<Passage> {
        let (from, to) = shared.ends(frame)?;
        let sender = shared.node(from);
        let left_ns = if frame.kind == Kind::Packet { sender.departure(frame.sent_ns)? } else { frame.sent_ns };
        let (from, to) = nearest_ends(shared, from, to);
        let mark = Mark::read(frame.tag);
        let entered = mark.entered.filter(|&site| sender.is_relay() && site != from.1);
        let inside_ns = match entered {
            Some(site) => shared.physics.straight_ns(sender.place(site)?, sender.place(from.1)?),
            None => 0,
        };

        let (jitter, luck) = (-(1.0 - self.random.random::<f64>()).ln(), self.random.random::<f64>());
        let link = self.link(shared, from, to)?;
        let overtaken = || mark.trip != 0 && shared.ledger.overtaken(mark.trip, (from.0, to.0));
        let copied = if frame.tag & EXTRA_COPY != 0 || overtaken() { EXTRA_COPY } else { 0 };
        let earlier = if copied == 0 { Vec::new() } else { shared.ledger.copy(mark.trip) };
        let original_us =
            earlier.iter().filter(|hop| (hop.from.0, hop.to.0) == (from.0, to.0)).map(|hop| hop.delay_us).max();
        let mut due_ns = left_ns + inside_ns + link.way.delay_ns + (jitter * link.way.jitter_ns) as u64;
        due_ns = due_ns.max(original_us.map_or(0, |us| frame.sent_ns + u64::from(us + 1) * 1_000));
        if frame.kind == Kind::Quic {
            // A real link keeps a flow in order. Shuffled trains would look like heavy loss to QUIC.
            due_ns = due_ns.max(link.last_quic_ns);
            link.last_quic_ns = due_ns;
        }
        if mark.trip != 0 && original_us.is_none() {
            let delay_us = ((due_ns - frame.sent_ns) / 1_000) as u32;
            let floor_us = (link.way.delay_ns / 1_000) as u32;
            let hop = Hop { from, to, entered, via: link.way.via, delay_us, floor_us, stand_in: copied != 0 };
            shared.ledger.record(mark.trip, frame.sent_ns, &[hop]);
        }
        let relayed = shared.node(to.0).is_relay();
        let tag = Mark { trip: mark.trip, entered: relayed.then_some(to.1) }.tag() | if relayed { copied } else { 0 };
        (luck >= link.way.loss).then_some(Passage { due_ns, tag })
    }

    fn link(&mut self, shared: &Shared, from: End, to: End) -> Option<&mut Link> {
        let routing = shared.routing.load(Ordering::Acquire);
        if routing != self.routing || self.known.len() >= MOST_LINKS {
            self.known.clear();
            self.routing = routing;
        }
        let placed = |(node, site): End| Some((node, shared.node(node).place(site)?));
        Some(match self.known.entry((from, to)) {
            std::collections::hash_map::Entry::Occupied(link) => link.into_mut(),
            std::collections::hash_map::Entry::Vacant(link) => {
                link.insert(Link { way: shared.physics.way(placed(from)?, placed(to)?), last_quic_ns: 0 })
            }
        })
    }
}

/// The sites that a link joins: where a node has a twin, the pair that lies closest.
fn nearest_ends(shared: &Shared, from: NodeId, to: NodeId) -> (End, End) {
    let (sender, receiver) = (shared.node(from), shared.node(to));
    let ((here, here_too), (there, there_too)) = (sender.sites(), receiver.sites());
    let (mut from_site, mut to_site) = (here, there);
    if here_too.or(there_too).is_some() {
        let apart = |a, b| Some(shared.physics.straight_ns(sender.place(a)?, receiver.place(b)?));
        for (a, b) in [(here_too, Some(there)), (Some(here), there_too), (here_too, there_too)] {
            if let Some((a, b)) = a.zip(b).filter(|&(a, b)| apart(a, b) < apart(from_site, to_site)) {
                (from_site, to_site) = (a, b);
            }
        }
    }
    ((from, from_site), (to, to_site))
}
