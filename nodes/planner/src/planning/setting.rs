//! What holds for one request, whatever is assumed of the links that nobody has measured.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use alibi_protocol::advice::{Cause, LastMile, Purpose, Request};
use foldhash::{HashMap, HashSet};

use super::Planning;
use super::bounds::{Bounds, disc};
use super::score::{Class, Deviations, Stage};
use super::whereabouts::Whereabouts;
use crate::map::{Area, LEAST_PACE, Map, NEVER, Node, Offer, Outlook, Supply, Ticks, Traffic, Ways, ticks};

/// A ping is the least of a few, and the mean is this much more.
const PING_JITTER_US: f32 = 125.0;
/// And this share of her own link's jitter more again.
const OWN_JITTER_UNSEEN: f32 = 0.75;
/// A relay that is later than this may be elsewhere, and nearer to the client. Taking all its delay off a ping would
/// then promise a fast link to its honest neighbours.
const BELIEVED_DELAY_US: f32 = 300.0;
/// Slow pings into fewer areas than this may only have met slow links, so others are still worth a ping.
const TELLING_AREAS: usize = 8;

/// Times are in ticks, unless their names say otherwise.
pub(super) struct Setting<'a> {
    pub map: &'a Map,
    pub traffic: Traffic,
    pub request: &'a Request,
    pub her: Whereabouts,
    pub endpoint: &'a Node,
    pub bounds: Bounds<'a>,
    pub supply: &'a Supply,
    /// Those that can take a circuit, in order of their ids. One in a region that is not waived ends no stage that could prove.
    pub landmarks: Rc<[&'a Node]>,
    pub deviations: Deviations,
    her_ways: Rc<OnceCell<Ways>>,
    own_delays: OwnDelays,
}

/// [`Setting::least_delays`] for the entry and for later hops, if some volunteers are of no use to her.
pub(super) type OwnDelays = Rc<[OnceCell<Vec<Ticks>>; 2]>;

/// The RTT from the client to each place. Clones share what follows from it, which is the same for every endpoint.
#[derive(Clone)]
pub(super) struct First {
    links: Rc<[Ticks]>,
    /// The least time to each place, by way of a volunteer as the entry.
    pub before_middle: Rc<OnceCell<Vec<Ticks>>>,
    pub to_anchors: Rc<RefCell<ToAnchors>>,
}

/// The least time to an anchor, by the volunteers before it and its place.
type ToAnchors = HashMap<(Outlook, usize, usize), Ticks>;

impl First {
    pub fn new(links: Vec<Ticks>) -> Self {
        Self { links: links.into(), before_middle: Rc::default(), to_anchors: Rc::default() }
    }
}

impl std::ops::Deref for First {
    type Target = [Ticks];

    fn deref(&self) -> &[Ticks] {
        &self.links
    }
}

impl<'a> Setting<'a> {
    pub fn new(
        planning: &'a Planning,
        traffic: Traffic,
        map: &'a Map,
        request: &'a Request,
        her: Whereabouts,
        endpoint: &'a Node,
    ) -> Result<Self, Cause> {
        let bounds = Bounds::new(&planning.geometry, &map.sites, &request.goal.policy, &request.waived, disc(endpoint))
            .map_err(Cause::BadPolicy)?;
        let usable = |node: &&Node| {
            node.entry.is_steady()
                && node.is_available(traffic)
                && !request.shunned.contains(&node.id())
                && (request.waived.is_empty() || !bounds.forbids_relay(node))
        };
        let landmarks = map.landmarks().filter(|_| planning.settings.landmarks).filter(usable).collect();
        let deviations = Deviations::new(map.links.spread.deviation_us, request.jitter_us);
        let (supply, (her_ways, own_delays)) = (map.supply(traffic), Default::default());
        Ok(Self { map, traffic, request, her, endpoint, bounds, supply, landmarks, deviations, her_ways, own_delays })
    }

    /// Shares her ways with another setting, in which she is in the same place.
    pub fn with_ways_of(self, other: &Setting) -> Self {
        Self { her_ways: other.her_ways.clone(), ..self }
    }

    /// Shares these with the settings for other waivers of the same policy.
    pub fn with_delays(self, own_delays: OwnDelays) -> Self {
        Self { own_delays, ..self }
    }

    /// The same for another endpoint.
    pub fn toward(&self, endpoint: &'a Node) -> Self {
        Self {
            endpoint,
            bounds: self.bounds.toward(disc(endpoint)),
            landmarks: self.landmarks.clone(),
            her_ways: self.her_ways.clone(),
            own_delays: self.own_delays.clone(),
            ..*self
        }
    }

    /// Why nothing could prove to this endpoint, from anywhere and by any relays.
    pub fn hopeless(&self) -> Option<Cause> {
        let (policy, endpoint) = (&self.request.goal.policy, disc(self.endpoint));
        if self.bounds.forbids(endpoint) {
            return Some(self.if_surveyed(Cause::EndpointInside(policy.countries_touched(endpoint))));
        }
        (!self.endpoint.entry.is_steady()).then_some(Cause::UnsteadyEndpoint)
    }

    /// Whether [`Self::hopeless`] would find nothing against another endpoint.
    pub fn is_open(&self, endpoint: &Node) -> bool {
        endpoint.entry.is_steady() && !self.bounds.forbids(disc(endpoint))
    }

    /// For a cause that says where the bureau is.
    pub fn if_surveyed(&self, cause: Cause) -> Cause {
        if self.endpoint.entry.root().is_none() { cause } else { Cause::UnsurveyedEndpoint }
    }

    pub fn is_twice(&self) -> bool {
        self.request.goal.policy.never_twice && !self.request.waived.never_twice
    }

    /// The classes that could meet the policy. A lone anchor's country is in both the first stage and the last, so
    /// never-twice takes two landmarks.
    pub fn classes(&self) -> &'static [Class] {
        match self.is_twice() {
            // Nothing limits the way between the two, so more relays there would gain nothing but choice.
            true if !self.request.goal.policy.never_once() && !self.map.is_sparse() => &Class::SEVERAL[..2],
            true => Class::SEVERAL,
            false => &Class::ALL,
        }
    }

    /// The classes that an estimate looks at. A landmark as the only exit is the costliest, and seldom the only way.
    pub fn likely_classes(&self) -> impl Iterator<Item = Class> {
        self.classes().iter().copied().filter(|&class| self.map.is_sparse() || class != Class::ONLY_EXIT)
    }

    /// The slack with which a circuit of one stage would be as safe, for this client.
    pub fn plain_slack(&self, weighed: i32) -> i32 {
        self.deviations.over(4, 1).needs(weighed)
    }

    /// Her first stage under this limit, before it is timed.
    pub fn first_stage(&self, volunteers: usize, to: &'a Node, limit: i32) -> Stage<'a> {
        let jitter = self.deviations.over(volunteers + 1, 1);
        Stage { to, volunteers, time: 0, limit: limit - if self.request.echo { jitter.echo_cost() } else { 0 }, jitter }
    }

    /// A first stage, and a last from this landmark, in each way that they could meet never-twice. Any one suffices.
    pub fn ways(&self, first: Stage<'a>, landmark: &Node, last: Stage<'a>) -> impl Iterator<Item = [Stage<'a>; 2]> {
        let ways = self.bounds.ways([first.to, landmark, last.to].map(disc)).unwrap_or_default();
        let within = |stage: Stage<'a>, most: i32| Stage { limit: stage.limit.min(most), ..stage };
        let cost = if self.request.echo { first.jitter.echo_cost() } else { 0 };
        (0..ways.len()).map(move |way| [within(first, ways[way][0] - cost), within(last, ways[way][1])])
    }

    pub fn delay(&self, node: &Node) -> i32 {
        node.delay(self.traffic).into()
    }

    /// Whether a relay may be in any circuit for this request.
    pub fn allows(&self, node: &Node) -> bool {
        node.is_available(self.traffic)
            && (node.entry.is_steady() || !node.entry.is_anchor())
            && !self.request.shunned.contains(&node.id())
            && !self.bounds.forbids_relay(node)
    }

    /// Whether the client can send to a relay herself.
    pub fn may_enter(&self, node: &Node) -> bool {
        node.entry.as_entry(self.request.ipv6_only).is_some()
    }

    /// The volunteers in a place that could take a hop, the quickest first.
    pub fn offers(&self, hop: usize, place: usize) -> impl Iterator<Item = &'a Offer> {
        self.supply.offers(place).iter().filter(move |offer| self.may_take(hop, offer))
    }

    /// Time alone keeps a search out of a region that must be proved. Nothing but this keeps it out of one that is waived.
    #[inline]
    fn passes_some_over(&self, hop: usize) -> bool {
        hop == 0 && self.request.ipv6_only || !self.request.waived.is_empty()
    }

    #[inline]
    pub fn may_take(&self, hop: usize, offer: &Offer) -> bool {
        let is_outside = |node| self.request.waived.is_empty() || !self.bounds.forbids_relay(node);
        !self.passes_some_over(hop)
            || self.map.node(offer.relay).is_some_and(|node| (hop > 0 || self.may_enter(node)) && is_outside(node))
    }

    /// The least delay among those in each place.
    pub fn least_delays(&self, hop: usize) -> &[Ticks] {
        let (all, least) =
            (&self.supply.least_delays, |place| self.offers(hop, place).next().map_or(NEVER, |it| it.delay));
        match self.passes_some_over(hop) {
            true => self.own_delays[hop.min(1)].get_or_init(|| (0..all.len()).map(least).collect()),
            false => all,
        }
    }

    /// The relays that the client pinged, each with the time of the link to it.
    pub fn pings_us(&self) -> impl Iterator<Item = (&'a Node, f32)> {
        self.request.pings.iter().filter_map(|ping| {
            let node = self.map.node(ping.relay)?;
            Some((node, ping.rtt_us as f32 - node.delay_us(self.traffic).min(BELIEVED_DELAY_US)))
        })
    }

    /// What the client's own connection adds to every link. The slower its pinged links are taken to be, the less.
    fn last_mile_us(&self, outlook: Outlook) -> f32 {
        if let Some(adds_us) = self.supposed_last_mile_us() {
            return adds_us - OWN_JITTER_UNSEEN * self.deviations.own_us;
        }
        let areas: HashSet<Area> = self.pings_us().map(|(node, _)| node.spot.area).collect();
        if outlook == Outlook::Lucky && areas.len() < TELLING_AREAS {
            return 0.0;
        }
        let pinged_links = if outlook == Outlook::Sure { Outlook::Lucky } else { Outlook::Sure };
        let excess = |(node, rtt_us): (&Node, f32)| rtt_us - self.her_ways().rtts_us[pinged_links as usize][node.place];
        self.pings_us().map(excess).reduce(f32::min).unwrap_or(0.0).max(0.0)
    }

    fn supposed_last_mile_us(&self) -> Option<f32> {
        let Purpose::Forecast(last_mile) = self.request.purpose else { return None };
        Some(last_mile.adds_us() as f32)
    }

    /// The kind of connection that her pings are most like.
    pub fn likely_last_mile(&self) -> LastMile {
        let adds_us = (self.last_mile_us(Outlook::Hopeful) + self.unseen_us()) as u32;
        LastMile::ALL.into_iter().min_by_key(|kind| kind.adds_us().abs_diff(adds_us)).expect("there are kinds")
    }

    /// What the ping to her nearest relay shows her own connection to add, even if that link is slower than most.
    pub fn evident_last_mile_us(&self) -> f32 {
        let link_us = |to: &Node| self.her_ways().rtts_us[Outlook::Sure as usize][to.place];
        let nearest = self.pings_us().map(|(node, _)| link_us(node)).fold(f32::MAX, f32::min);
        let near = self.pings_us().filter(|(node, _)| link_us(node) <= 2.0 * nearest);
        near.map(|(node, rtt_us)| rtt_us - link_us(node) + self.unseen_us())
            .reduce(f32::min)
            .or(self.supposed_last_mile_us())
            .unwrap_or(0.0)
    }

    /// Whether her pings are slower than any link plausibly is. If not, it may be her country's routes that are slow.
    pub fn has_slow_last_mile(&self) -> bool {
        let nearest = self.pings_us().min_by_key(|(node, _)| self.her.spot.nearness(&node.spot));
        self.supposed_last_mile_us().is_some()
            || nearest.is_some_and(|(node, rtt_us)| rtt_us > self.map.links.slowest_us(&self.her.spot, &node.spot))
    }

    /// The client's links, were her own connection to add nothing.
    pub fn wired_links(&self) -> First {
        let (pinged, adds) = (self.first_links(Outlook::Sure), ticks(self.evident_last_mile_us()));
        let links = pinged.iter().zip(self.unpinged_links(Outlook::Sure, 0.0));
        First::new(links.map(|(pinged, usual)| pinged.saturating_sub(adds).clamp(0, usual)).collect())
    }

    /// The RTT from the client to each place, if its own connection adds this much.
    fn unpinged_links(&self, outlook: Outlook, adds_us: f32) -> Vec<Ticks> {
        self.her_ways().rtts_us[outlook as usize].iter().map(|rtt_us| ticks(rtt_us + adds_us)).collect()
    }

    fn her_ways(&self) -> &Ways {
        self.her_ways.get_or_init(|| self.map.links_from(&self.her.spot))
    }

    /// The RTT of straight fibre from her to each place.
    pub fn floors_us(&self) -> &[f32] {
        &self.her_ways().floors_us
    }

    fn unseen_us(&self) -> f32 {
        PING_JITTER_US + OWN_JITTER_UNSEEN * self.deviations.own_us
    }

    /// The RTT from the client to each place, going by its own pings wherever it has any.
    pub fn first_links(&self, outlook: Outlook) -> First {
        self.with_pings(
            self.unpinged_links(outlook, self.last_mile_us(outlook) + OWN_JITTER_UNSEEN * self.deviations.own_us),
        )
    }

    /// The same, were every link that she has not pinged straight fibre.
    pub fn straight_links(&self) -> First {
        self.with_pings(self.floors_us().iter().map(|floor_us| ticks(LEAST_PACE * floor_us)).collect())
    }

    fn with_pings(&self, mut first: Vec<Ticks>) -> First {
        let places = &self.map.places;
        let usual_us = |place: usize| self.map.links.usual_over(self.floors_us()[place])[Outlook::Hopeful as usize];
        // A relay can only add delay, so the fastest ping into an area is written last.
        let mut pings: Vec<_> = self.pings_us().map(|(node, rtt_us)| (node, rtt_us - usual_us(node.place))).collect();
        pings.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        let unseen_us = self.unseen_us();
        for (node, unusual_us) in pings {
            for &place in places.in_area(node.spot.area) {
                first[place] = ticks((usual_us(place) + unusual_us).max(0.0) + unseen_us);
            }
        }
        First::new(first)
    }
}
