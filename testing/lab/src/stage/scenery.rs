//! A world laid out as nodes, with their keys and addresses and the Earth between them. No process runs here.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Hash};
use alibi_earth::{Courier, Earth, Limits};
use alibi_records::Network;
use alibi_world::{Action, LastMile, World};

use super::Split;
use super::addresses::Block;
use super::cast::{Cast, Member, Part};
use super::echo::Served;
use super::network::network;
use super::physics::{LinkModel, degrees};

/// What a run of real processes and a simulated one have in common.
pub struct Scenery {
    pub world: Arc<World>,
    pub cast: Cast,
    pub network: Network,
    pub earth: Earth,
    pub links: Arc<LinkModel>,
    pub served: Arc<Served>,
}

/// An event's start, or the end of one that lasts.
#[derive(Clone, Copy)]
pub struct Cue {
    pub at_s: f64,
    pub event: usize,
    pub ending: bool,
}

impl Scenery {
    /// Every key follows from the world's seed, and packets move only by the courier.
    pub fn on_virtual_time(world: World) -> Result<(Self, Courier), BadInput> {
        let seed = world.settings.seed;
        let cast = Cast::new(&world, Hash::of("simulated keys", &seed), &Block::unbound(), Split::ALONE)?;
        let links = Arc::new(LinkModel::new(&world, &cast).map_err(BadInput::new)?);
        let (courier, earth) = Courier::new(seed, earth_nodes(&world, &cast), links.clone());
        Ok((Self::new(world, cast, earth, links), courier))
    }

    pub(super) fn new(world: World, cast: Cast, earth: Earth, links: Arc<LinkModel>) -> Self {
        Self { world: Arc::new(world), network: network(&cast), cast, earth, links, served: Arc::default() }
    }

    /// Whether it starts with the network, before any client.
    pub fn starts_up(&self, part: Part) -> bool {
        match part {
            Part::Relay(index) => self.world.relays[index].starts_up,
            Part::Client(_) | Part::Runner => false,
            _ => true,
        }
    }

    /// Performs a cue, if it touches nothing but the Earth.
    pub fn change_links(&self, cue: Cue, now_ns: u64) {
        let on_earth = |relay| self.earth.node(self.cast.relay(relay));
        match self.world.events[cue.event].action {
            Action::Sneak { relay, to } => on_earth(relay).go(degrees(to), now_ns),
            Action::Twin { relay, at } => on_earth(relay).set_twin(Some(degrees(at)), now_ns),
            Action::Delay { node, ms } => {
                let delay = Duration::from_secs_f64(ms / 1e3);
                self.cast.named(node).into_iter().for_each(|id| self.earth.node(id).set_added_delay(delay));
            }
            Action::Congest { relay, share, .. } => on_earth(relay).congest(if cue.ending { -share } else { share }),
            Action::Hijack(ref hijack) => {
                self.links.set_hijack(cue.event, (!cue.ending).then(|| hijack.clone()));
                self.earth.reroute();
            }
            _ => {}
        }
    }
}

impl Cue {
    /// In order of time.
    pub fn all(world: &World) -> Vec<Self> {
        let mut cues = Vec::new();
        for (event, happening) in world.events.iter().enumerate() {
            let start = Self { at_s: happening.at_s, event, ending: false };
            cues.push(start);
            cues.extend(lasts_s(&happening.action).map(|for_s| Self { at_s: start.at_s + for_s, ending: true, event }));
        }
        cues.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        cues
    }
}

pub fn lasts_s(action: &Action) -> Option<f64> {
    match *action {
        Action::Congest { for_s, .. }
        | Action::SlowDisk { for_s, .. }
        | Action::FullDisk { for_s, .. }
        | Action::Sleep { for_s, .. }
        | Action::Clone { for_s, .. }
        | Action::Freeze { for_s } => Some(for_s),
        Action::Hijack(ref hijack) => Some(hijack.for_s),
        _ => None,
    }
}

pub(super) fn earth_nodes(world: &World, cast: &Cast) -> Vec<alibi_earth::Node> {
    let node = |member: &Member| {
        let relay = if let Part::Relay(index) = member.part { Some(&world.relays[index]) } else { None };
        let (place, capacity) = (degrees(member.place), relay.map(|relay| f64::from(relay.capacity)));
        let node = alibi_earth::Node::new(member.host, member.addresses.clone(), place, capacity);
        if let Some(relay) = relay.filter(|relay| relay.added_delay_ms > 0.0) {
            node.set_added_delay(Duration::from_secs_f64(relay.added_delay_ms / 1e3));
        }
        let Part::Client(index) = member.part else { return node };
        let LastMile { mbit, buffer_ms, policer_mbit, stalls_per_s, .. } = world.clients[index].last_mile;
        node.behind(Limits { mbit, buffer_ms, policer_mbit, stalls_per_s }, world.settings.seed << 32 ^ index as u64)
    };
    cast.members.iter().map(node).collect()
}
