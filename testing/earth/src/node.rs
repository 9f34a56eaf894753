//! The truth about one node: where it is, what its uplink serves, and whom it is cut off from.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::bottleneck::{Bottleneck, Direction, Limits};
use crate::usher::Seat;

/// A node's index in the list that the Earth was started with.
pub type NodeId = u32;
/// Latitude and longitude, in degrees.
pub type Place = [f64; 2];
/// An index into the places that a node has ever been.
pub(crate) type Site = u16;

/// An uplink drops a packet that would wait longer than this.
const LONGEST_QUEUE_NS: u64 = 100_000_000;
/// After this long, light has got from any place to any other.
const ROUND_THE_EARTH_NS: u64 = 200_000_000;

/// One node. Its methods change the truth while the Earth runs.
#[derive(Debug)]
pub struct Node {
    pub(crate) host: usize,
    pub(crate) seat: Seat,
    /// The address that it starts with, and one for each time that it will travel.
    addresses: Vec<Ipv4Addr>,
    /// Packets a second, for a relay.
    capacity: Option<f64>,
    /// For a client whose last mile has limits.
    bottleneck: Option<Box<Mutex<Bottleneck>>>,
    state: RwLock<State>,
    /// Whether anything has ever changed `state`. Most nodes' packets never need its lock.
    eventful: AtomicBool,
    /// When the uplink will have served all that waits, on the raw clock.
    free_at_ns: AtomicU64,
}

#[derive(Debug, Default)]
struct State {
    places: Vec<Place>,
    site: Site,
    twin: Option<Site>,
    /// The other sites at which it may have heard something lately, and when it last did.
    heard_at: Vec<(Site, u64)>,
    travels: usize,
    added_delay_ns: u64,
    congestion: f64,
    /// `None` stands for everyone.
    mute_to: Vec<Option<NodeId>>,
    deaf_to: Vec<Option<NodeId>>,
}

impl Node {
    /// A node on the host with the given index. Only a relay has a `capacity`.
    pub fn new(host: usize, addresses: Vec<Ipv4Addr>, place: Place, capacity: Option<f64>) -> Self {
        let state = RwLock::new(State { places: vec![place], ..State::default() });
        Self {
            host,
            seat: Seat::default(),
            addresses,
            capacity,
            bottleneck: None,
            state,
            eventful: AtomicBool::new(false),
            free_at_ns: AtomicU64::new(0),
        }
    }

    /// The node, with a last mile that has these limits. The seed decides when that stalls.
    pub fn behind(self, limits: Limits, seed: u64) -> Self {
        let is_limited = limits.mbit.or(limits.policer_mbit).is_some() || limits.stalls_per_s > 0.0;
        Self { bottleneck: is_limited.then(|| Box::new(Mutex::new(Bottleneck::new(limits, seed)))), ..self }
    }

    pub fn address(&self) -> Ipv4Addr {
        self.addresses[self.state.read().travels]
    }

    /// It is at a new place at once. Packets on their way still arrive at the old one.
    pub fn go(&self, place: Place, now_ns: u64) {
        let mut state = self.change();
        state.leave_sites(now_ns);
        state.site = state.add(place);
    }

    /// It is at a new place with its next address. Packets to the old address are lost.
    pub fn travel(&self, place: Place) {
        let mut state = self.change();
        state.site = state.add(place);
        state.travels += 1;
    }

    /// It also answers from a second place, or no longer does.
    pub fn set_twin(&self, place: Option<Place>, now_ns: u64) {
        let mut state = self.change();
        state.leave_sites(now_ns);
        state.twin = place.map(|place| state.add(place));
    }

    pub fn set_added_delay(&self, delay: Duration) {
        self.change().added_delay_ns = delay.as_nanos() as u64;
    }

    /// Other traffic takes this much more of its capacity, or less if the share is negative.
    pub fn congest(&self, share: f64) {
        self.change().congestion += share;
    }

    /// Cuts it off from one node, or from everyone. After a one-way cut it still hears.
    pub fn cut(&self, from: Option<NodeId>, one_way: bool) {
        let mut state = self.change();
        state.mute_to.push(from);
        if !one_way {
            state.deaf_to.push(from);
        }
    }

    /// Ends its cut from one node, or all its cuts.
    pub fn heal(&self, from: Option<NodeId>) {
        let mut state = self.change();
        state.mute_to.retain(|cut| from.is_some() && *cut != from);
        state.deaf_to.retain(|cut| from.is_some() && *cut != from);
    }

    fn change(&self) -> RwLockWriteGuard<'_, State> {
        self.eventful.store(true, Ordering::SeqCst);
        self.state.write()
    }

    /// `None` while it is as it started.
    fn changed(&self) -> Option<RwLockReadGuard<'_, State>> {
        self.is_eventful().then(|| self.state.read())
    }

    pub(crate) fn is_eventful(&self) -> bool {
        self.eventful.load(Ordering::Acquire)
    }

    /// Notes that a packet reaches it at a site which it may not answer from. False if another host has seen it go
    /// there and this one has not: nothing is there yet to hear the packet.
    pub(crate) fn hear_at(&self, site: Site, at_ns: u64) -> bool {
        let mut state = self.change();
        let known = usize::from(site) < state.places.len();
        if known {
            state.hear_at(site, at_ns);
        }
        known
    }

    /// When light has brought all that a relay heard at other sites to the one that it sends from. An acknowledgement
    /// or a doorbell has no tag to say where its cause arrived, so nothing leaves before then.
    pub(crate) fn all_heard_by(&self, way_here_ns: impl Fn(Site) -> Option<u64>) -> u64 {
        let heard_at = self.changed().filter(|_| self.is_relay()).map(|state| state.heard_at.clone());
        let here_by = |(site, at_ns): (Site, u64)| Some(at_ns + way_here_ns(site)?);
        heard_at.into_iter().flatten().filter_map(here_by).max().unwrap_or(0)
    }

    pub(crate) fn addresses(&self) -> &[Ipv4Addr] {
        &self.addresses
    }

    pub(crate) fn is_relay(&self) -> bool {
        self.capacity.is_some()
    }

    pub(crate) fn can_send(&self, address: Ipv4Addr, to: NodeId) -> bool {
        self.changed().is_none_or(|state| self.addresses[state.travels] == address && !covers(&state.mute_to, to))
    }

    pub(crate) fn can_hear(&self, address: Ipv4Addr, from: NodeId) -> bool {
        self.changed().is_none_or(|state| self.addresses[state.travels] == address && !covers(&state.deaf_to, from))
    }

    /// Where it is now, and where its twin is.
    pub(crate) fn sites(&self) -> (Site, Option<Site>) {
        self.changed().map_or((0, None), |state| (state.site, state.twin))
    }

    /// `None` if another host has already seen it go somewhere that this one has not.
    pub(crate) fn place(&self, site: Site) -> Option<Place> {
        self.state.read().places.get(usize::from(site)).copied()
    }

    /// What the limits of its last mile add to a packet's time, or `None` if they drop it.
    pub(crate) fn last_mile_ns(&self, direction: Direction, bytes: usize, at_ns: u64) -> Option<u64> {
        self.bottleneck.as_ref().map_or(Some(0), |it| it.lock().wait_ns(direction, bytes, at_ns))
    }

    /// When a packet that it sent at `sent_ns` gets out, or `None` if the uplink's queue is full.
    pub(crate) fn departure(&self, sent_ns: u64) -> Option<u64> {
        let (congestion, added_delay_ns) =
            self.changed().map_or((0.0, 0), |state| (state.congestion, state.added_delay_ns));
        let Some(capacity) = self.capacity else { return Some(sent_ns + added_delay_ns) };
        let spare = Some(capacity * (1.0 - congestion)).filter(|&spare| spare >= 1.0)?;
        let serve = |free_at_ns: u64| {
            (free_at_ns <= sent_ns + LONGEST_QUEUE_NS).then(|| free_at_ns.max(sent_ns) + (1e9 / spare) as u64)
        };
        let free_at_ns = self.free_at_ns.fetch_update(Ordering::Relaxed, Ordering::Relaxed, serve).ok()?;
        Some(free_at_ns.max(sent_ns) + added_delay_ns)
    }
}

impl State {
    fn add(&mut self, place: Place) -> Site {
        self.places.push(place);
        (self.places.len() - 1) as Site
    }

    fn hear_at(&mut self, site: Site, at_ns: u64) {
        self.heard_at.retain(|&(known, then_ns)| at_ns < then_ns + if known == site { 0 } else { ROUND_THE_EARTH_NS });
        self.heard_at.push((site, at_ns));
    }

    /// It may still be answering what has just reached it.
    fn leave_sites(&mut self, now_ns: u64) {
        [Some(self.site), self.twin].into_iter().flatten().for_each(|site| self.hear_at(site, now_ns));
    }
}

fn covers(cuts: &[Option<NodeId>], peer: NodeId) -> bool {
    cuts.iter().any(|cut| cut.is_none_or(|node| node == peer))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: Ipv4Addr = Ipv4Addr::LOCALHOST;

    #[test]
    fn an_uplink_queues_and_then_drops() {
        let relay = Node::new(0, vec![ADDRESS], [0.0; 2], Some(100.0));
        relay.congest(0.5);
        let departures: Vec<_> = (0..8).map(|_| relay.departure(0).map(|ns| ns / 1_000_000)).collect();
        assert_eq!(departures, [Some(0), Some(20), Some(40), Some(60), Some(80), Some(100), None, None]);
        relay.congest(0.5);
        assert_eq!(relay.departure(1_000_000_000), None);
    }

    #[test]
    fn a_cut_covers_the_nodes_and_directions_that_it_names() {
        let node = Node::new(0, vec![ADDRESS], [0.0; 2], None);
        node.cut(Some(1), true);
        assert!(!node.can_send(ADDRESS, 1) && node.can_hear(ADDRESS, 1) && node.can_send(ADDRESS, 2));
        node.cut(None, false);
        node.heal(Some(1));
        assert!(!node.can_send(ADDRESS, 2) && !node.can_hear(ADDRESS, 1));
        node.heal(None);
        assert!(node.can_send(ADDRESS, 1) && node.can_hear(ADDRESS, 2));
    }
}
