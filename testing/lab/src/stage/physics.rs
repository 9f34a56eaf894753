//! The world's link model, as the Earth asks for it.

use std::collections::{BTreeMap, BTreeSet};

use alibi_earth::{NodeId, Physics, Way};
use alibi_world::{Action, FIBRE_M_PER_US, Hijack, LastMile, Links, Node, Place, World, WorldError};
use parking_lot::{Mutex, RwLock};

use super::cast::{Cast, Part};

pub struct LinkModel {
    links: Links,
    /// By node id: what the world calls it, and its last mile.
    nodes: Vec<(Option<Node>, LastMile)>,
    /// Those in force, by their index among the world's events.
    hijacks: RwLock<BTreeMap<usize, Hijack>>,
    /// By node id, whether a volunteer runs it.
    volunteers: Vec<bool>,
    /// Clients by their index, with the other nodes that they have sent to.
    shown: Mutex<BTreeSet<(usize, NodeId)>>,
}

impl LinkModel {
    pub fn new(world: &World, cast: &Cast) -> Result<Self, WorldError> {
        let with_last_mile = |node| match node {
            Some(Node::Client(index)) => (node, world.clients[index].last_mile),
            _ => (node, LastMile::default()),
        };
        for event in &world.events {
            if let Action::Hijack(hijack) = &event.action {
                // An outline is built on first use, and every worker would stand still meanwhile.
                alibi_atlas::Outline::of(hijack.country);
            }
        }
        Ok(Self {
            links: Links::new(&world.settings)?,
            nodes: cast.members.iter().map(|member| with_last_mile(member.part.node())).collect(),
            hijacks: RwLock::default(),
            volunteers: cast
                .members
                .iter()
                .map(|it| matches!(it.part, Part::Relay(relay) if !world.relays[relay].landmark))
                .collect(),
            shown: Mutex::default(),
        })
    }

    /// Each client who has sent a packet to one of the cooperative's nodes, and that node.
    pub fn addresses_shown(&self) -> Vec<(usize, Node)> {
        self.shown.lock().iter().filter_map(|&(client, id)| Some((client, self.nodes[id as usize].0?))).collect()
    }

    /// Starts a hijack, or with `None` ends it. The Earth must then reroute.
    pub fn set_hijack(&self, event: usize, hijack: Option<Hijack>) {
        match hijack {
            Some(hijack) => self.hijacks.write().insert(event, hijack),
            None => self.hijacks.write().remove(&event),
        };
    }
}

impl Physics for LinkModel {
    fn way(&self, from: (NodeId, [f64; 2]), to: (NodeId, [f64; 2])) -> Way {
        let ((sender, near_mile), (receiver, far_mile)) = (self.nodes[from.0 as usize], self.nodes[to.0 as usize]);
        // The first packet on any link asks for its way.
        if let (Some(Node::Client(client)), false) = (sender, self.volunteers[to.0 as usize]) {
            self.shown.lock().insert((client, to.0));
        }
        let (from, to) = (place(from.1), place(to.1));
        let hijacked = sender.zip(receiver).and_then(|(sender, receiver)| {
            let take = |(&event, hijack)| self.links.hijacked(event, hijack, (sender, from), (receiver, to));
            self.hijacks.read().iter().rev().find_map(take)
        });
        let link = hijacked.unwrap_or_else(|| self.links.plain(from, to));
        let link = link.with_last_mile(near_mile).with_last_mile(far_mile);
        Way {
            delay_ns: nanoseconds(link.delay_us),
            jitter_ns: link.jitter_us * 1e3,
            last_mile_jitter_ns: link.last_mile_jitter_us * 1e3,
            loss: link.loss,
            via: link.via.map(degrees),
        }
    }

    fn straight_ns(&self, from: [f64; 2], to: [f64; 2]) -> u64 {
        nanoseconds(place(from).distance_m(place(to)) / FIBRE_M_PER_US)
    }
}

/// Rounded up, so that nothing beats light.
fn nanoseconds(microseconds: f64) -> u64 {
    (microseconds * 1e3).ceil() as u64
}

pub fn place([lat, lon]: [f64; 2]) -> Place {
    Place::new(lat, lon)
}

pub fn degrees(place: Place) -> [f64; 2] {
    [place.lat, place.lon]
}
