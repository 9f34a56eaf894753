//! One worker's memory of the ways between nodes, and the fate of each packet on them.

use std::sync::atomic::Ordering;

use alibi_net::seam::{Frame, Kind};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::logbook::Hop;
use crate::node::Site;
use crate::tag::{Mark, Payload};
use crate::{Common, Direction, NodeId, Way, common_clock};

/// Past this many links a worker starts afresh. Its table has room for them from the start, since growing it would
/// stop the worker for milliseconds.
const MOST_LINKS: usize = 50_000;

type End = (NodeId, Site);

pub(crate) struct Links {
    known: foldhash::HashMap<(End, End), Link>,
    most: usize,
    routing: u32,
    random: SmallRng,
}

struct Link {
    way: Way,
    last_quic_ns: u64,
}

/// When a packet arrives, on which host, and with which tag.
pub(crate) struct Passage {
    pub due_ns: u64,
    pub host: usize,
    pub tag: u64,
}

impl Way {
    /// One packet's jitter, from two numbers drawn evenly from `0..1`.
    fn jitter(&self, dice: [f64; 2]) -> u64 {
        let extra_ns = |mean_ns: f64, die: f64| if mean_ns > 0.0 { -mean_ns * (1.0 - die).ln() } else { 0.0 };
        (extra_ns(self.jitter_ns, dice[0]) + extra_ns(self.last_mile_jitter_ns, dice[1])) as u64
    }
}

impl Links {
    pub fn new(seed: u64) -> Self {
        Self {
            known: foldhash::HashMap::with_capacity_and_hasher(MOST_LINKS, Default::default()),
            most: MOST_LINKS,
            routing: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn remembering(self, most: usize) -> Self {
        Self { most, ..self }
    }

    pub fn delay_ns(&mut self, shared: &Common, from: NodeId, to: NodeId) -> Option<u64> {
        let (from, to) = nearest_ends(shared, from, to);
        Some(self.link(shared, from, to)?.way.delay_ns)
    }

    /// Sends a frame on its way, and writes the way down if it is payload. `None` if it is lost.
    pub fn pass(&mut self, shared: &Common, frame: &Frame, bytes: usize) -> Option<Passage> {
        let (from, to) = shared.ends(frame)?;
        let sender = shared.node(from);
        let left_ns = if frame.kind == Kind::Packet { sender.departure(frame.sent_ns)? } else { frame.sent_ns };
        // A downlink queues packets in the order of their sending, which is the order in which they are seen here.
        let left_ns = left_ns
            + sender.last_mile_ns(Direction::Up, bytes, frame.sent_ns)?
            + shared.node(to).last_mile_ns(Direction::Down, bytes, frame.sent_ns)?;
        let (from, to) = nearest_ends(shared, from, to);
        let [luck, dice @ ..]: [f64; 3] = self.random.random();
        let link = self.link(shared, from, to)?;
        let (host, relayed, lost) = (shared.node(to.0).host, shared.node(to.0).is_relay(), luck < link.way.loss);

        let mark = Mark::read(frame.tag);
        let mut page = mark.payload().map(|cell| (cell, shared.logbook.page(cell.trip, frame.sent_ns)));
        let reached = match (mark, &page) {
            (Mark::Other(site), _) => site,
            (_, page) => page.as_ref().and_then(|(cell, page)| page.site_reached(*cell, from.0)),
        };
        let reached = reached.filter(|_| sender.is_relay());
        let entered = reached.filter(|&site| site != from.1);
        let way_here_ns = |site| Some(shared.physics.straight_ns(sender.place(site)?, sender.place(from.1)?));
        let left_ns = (left_ns + entered.map_or(Some(0), way_here_ns)?).max(sender.all_heard_by(way_here_ns));
        let mut due_ns = left_ns + link.way.delay_ns + link.way.jitter(dice);
        if shared.settings.is_split() {
            due_ns = frame.sent_ns + common_clock::stretch(due_ns - frame.sent_ns);
        }
        if frame.kind == Kind::Quic {
            // A real link keeps a flow in order. Shuffled trains would look like heavy loss to QUIC.
            due_ns = due_ns.max(link.last_quic_ns);
            link.last_quic_ns = due_ns;
        }

        let Some((cell, page)) = &mut page else {
            return (!lost).then(|| Passage { due_ns, host, tag: Mark::Other(relayed.then_some(to.1)).tag() });
        };
        if !sender.is_relay() {
            // An endpoint's reply has its request's tag, of which only the round trip counts.
            *cell = Payload { cell: page.next_cell(from.0), copied: false, spoiled: false, ..*cell };
            // An arrival is written down before the page is free again, so whatever this answers is there already.
            if cell.cell == 0 {
                page.act(from.0, u64::MAX);
            }
        }
        let (delay_us, floor_us) = (((due_ns - frame.sent_ns) / 1_000) as u32, (link.way.delay_ns / 1_000) as u32);
        let hop = Hop { from, to, entered, via: link.way.via, delay_us, floor_us };
        let cell = page.extend(*cell, reached.map(|_| cell.step), hop).filter(|_| !lost)?;
        Some(Passage { due_ns, host, tag: Mark::Payload(cell).tag() })
    }

    fn link(&mut self, shared: &Common, from: End, to: End) -> Option<&mut Link> {
        let routing = shared.routing.load(Ordering::Acquire);
        if routing != self.routing || self.known.len() >= self.most {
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

/// The node that a frame which is due can be delivered to. If it reaches a relay at a site that the relay no longer
/// answers that peer from, the relay is told, so that no answer of any kind beats light.
pub(crate) fn lands(shared: &Common, frame: &Frame, due_ns: u64) -> Option<NodeId> {
    let (from, to) = shared.ends(frame)?;
    let relay = shared.node(to);
    if !relay.is_relay() || !(shared.settings.is_split() || relay.is_eventful()) {
        return Some(to);
    }
    let reached = match Mark::read(frame.tag) {
        Mark::Other(site) => site,
        Mark::Payload(cell) => shared.logbook.page(cell.trip, due_ns).site_reached(cell, to),
    };
    let (_, (_, answers_from)) = nearest_ends(shared, from, to);
    reached.filter(|&site| site != answers_from).is_none_or(|site| relay.hear_at(site, due_ns)).then_some(to)
}

/// The sites that a link joins: where a node has a twin, the pair that lies closest.
fn nearest_ends(shared: &Common, from: NodeId, to: NodeId) -> (End, End) {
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
