//! What holds for one request, whatever is assumed of the links that nobody has measured.

use std::cell::OnceCell;
use std::sync::Arc;

use alibi_proof::{Borders, Disc, Regions};
use foldhash::HashSet;

use super::Planning;
use super::bounds::{Bounds, Leg};
use super::scene::First;
use super::score::{Class, Deviations, Jitter, Parts, Stages};
use crate::map::{Area, LEAST_PACE, Map, NEVER, Node, Offer, Outlook, Spot, Supply, TICK_US, Ticks, Traffic, ticks};
use alibi_protocol::advice::{Cause, Request};

/// A ping is the least of a few, and the mean is this much more.
const PING_JITTER_US: f32 = 125.0;
/// And this share of her own link's jitter more again.
const OWN_JITTER_UNSEEN: f32 = 0.75;
/// A relay that is later than this may be elsewhere, and nearer to the client. Taking all its delay off a ping would
/// then promise a fast link to its honest neighbours.
const BELIEVED_DELAY_US: f32 = 300.0;
/// Slow pings into fewer areas than this may only have met slow links, so others are still worth a ping.
const TELLING_AREAS: usize = 8;

/// The weighed slack that a leg needs before it is worth offering. Its time is the worst of several exchanges, so with
/// less, hardly more round trips would prove than not.
const LEG_RESERVE: i32 = 200 / TICK_US;

/// Times are in ticks, unless their names say otherwise.
pub(super) struct Setting<'a> {
    pub map: &'a Map,
    pub traffic: Traffic,
    pub request: &'a Request,
    pub endpoint: &'a Node,
    pub bounds: Arc<Bounds>,
    /// The limits on the outer legs for each way to meet never-twice, less [`LEG_RESERVE`].
    pub ways: Vec<[i32; 2]>,
    /// The client, then the endpoint.
    pub ends: [Spot; 2],
    pub supply: &'a Supply,
    /// Those that can take a circuit. One in a forbidden region has no leg that could prove.
    pub landmarks: Vec<&'a Node>,
    /// Whether outer legs are raised for a clock that may have stopped. Only a diagnosis asks what would do without that.
    pub raises_legs: bool,
    deviations: Deviations,
    discs: [Disc; 2],
    planning: &'a Planning,
    forbidden: Regions<'a>,
    client_links_us: OnceCell<Vec<[f32; 3]>>,
    least_ipv6_delays: OnceCell<Vec<Ticks>>,
}

impl<'a> Setting<'a> {
    /// An error is a refusal that no relay could change.
    pub fn new(
        planning: &'a Planning,
        traffic: Traffic,
        map: &'a Map,
        request: &'a Request,
        endpoint: &'a Node,
    ) -> Result<Self, Cause> {
        let goal = &request.goal;
        let discs = [*goal.client, disc(endpoint)];
        let bounds = planning.geometry.bounds(goal, discs[1]).map_err(Cause::BadPolicy)?;
        bounds.hopeless.clone().map_or(Ok(()), Err)?;
        let forbidden = Borders::current().regions(&goal.policy).map_err(Cause::BadPolicy)?;
        let (ends, supply) = (discs.map(|disc| disc.centre.into()), map.supply(traffic));
        let usable = |node: &&Node| node.is_available(traffic) && !request.shunned.contains(&node.id());
        let landmarks = map.landmarks().filter(|_| planning.settings.landmarks).filter(usable).collect();
        let (client_links_us, least_ipv6_delays) = Default::default();
        let deviations = Deviations::new(map.links.spread.deviation_us, request.jitter_us);
        let reserves = leg_jitters(deviations).map(|jitter| jitter.needs(LEG_RESERVE));
        let ways = bounds.ways.iter().map(|way| [0, 1].map(|end| way[end] - reserves[end])).collect();
        Ok(Self {
            map,
            traffic,
            request,
            endpoint,
            bounds,
            ways,
            ends,
            supply,
            raises_legs: goal.policy.never_twice,
            deviations,
            discs,
            planning,
            forbidden,
            landmarks,
            client_links_us,
            least_ipv6_delays,
        })
    }

    /// How many times a round trip crosses each outer leg. Never-twice adds a doorbell and its token.
    pub fn crossings(&self) -> Ticks {
        1 + Ticks::from(self.request.goal.policy.never_twice)
    }

    pub fn leg_jitters(&self) -> [Jitter; 2] {
        leg_jitters(self.deviations)
    }

    /// The slack with which a circuit of one stage would be as safe, for this client.
    pub fn plain_slack(&self, weighed: i32) -> i32 {
        self.deviations.over(4, 1).needs(weighed)
    }

    /// The limits on a circuit with this middle and this exit, where those are landmarks.
    pub fn stages(&self, landmarks: [Option<&Node>; 2]) -> Stages {
        let mut from = self.discs[0];
        let led_to =
            landmarks.map(|node| node.map(|it| (it, self.leg(std::mem::replace(&mut from, disc(it)), disc(it)))));
        let last = match landmarks {
            [None, None] => Leg { straight: 0.0, extra: self.bounds.direct as f32 },
            _ => self.leg(from, self.discs[1]),
        };
        Stages::new(led_to, last, self.crossings().into(), self.deviations)
    }

    /// What never-twice makes of the outer legs, which take so long in a circuit of these parts. Each is raised by what the
    /// way to the clock that bears it out takes beyond light's time: see `docs/proof.md`.
    pub fn raised_legs(&self, landmarks: [Option<&Node>; 2], parts: Parts, legs: [i32; 2]) -> [i32; 2] {
        if !self.raises_legs {
            return legs;
        }
        // The cells that do it wait for no token.
        let ways = [parts[0] - legs[0], parts[1], parts[2] - legs[1]];
        let (mut from, mut beyond, mut first_stage) = (self.discs[0], 0, None);
        for (way, waypoint) in ways.into_iter().zip(landmarks.into_iter().chain([Some(self.endpoint)])) {
            beyond +=
                way - waypoint.map_or(0, |to| self.bounds.straight(std::mem::replace(&mut from, disc(to)), disc(to)));
            first_stage = first_stage.or(waypoint.filter(|it| it.entry.is_steady()).map(|_| beyond));
        }
        let exit_beyond = if self.endpoint.entry.is_steady() { 0 } else { beyond - first_stage.unwrap_or(0) };
        [legs[0] + first_stage.unwrap_or(beyond).max(0), legs[1] + exit_beyond.max(0)]
    }

    /// Whether the leg between an end and a landmark could prove in this time.
    pub fn may_join(&self, end: usize, landmark: &Node, time: Ticks) -> bool {
        let within = |limit: i32| time < NEVER && i32::from(time) <= limit;
        within(self.most_limit(end, landmark)) && within(self.leg(self.discs[end], disc(landmark)).limit())
    }

    /// The limit on that leg is no more than this, which takes no geometry.
    pub fn most_limit(&self, end: usize, landmark: &Node) -> i32 {
        i32::from(floor(&self.ends[end], &landmark.spot)) + self.bounds.most_extras[end]
    }

    /// The classes that an estimate looks at. A landmark as the only exit is the costliest, and seldom the only way.
    pub fn likely_classes(&self) -> impl Iterator<Item = Class> {
        let all = self.map.is_sparse() || !self.request.goal.policy.never_once();
        Class::ALL.into_iter().filter(move |&class| all || class != Class::Exit)
    }

    pub fn between(&self, one: &Node, other: &Node) -> Leg {
        self.leg(disc(one), disc(other))
    }

    /// Whether straight fibre would prove on any way at all.
    pub fn has_a_way(&self) -> bool {
        let joining = |end: usize| {
            let joins = move |node: &&&Node| self.may_join(end, node, floor(&self.ends[end], &node.spot));
            self.landmarks.iter().filter(joins)
        };
        let joined = |one: &Node, other: &Node| {
            one.id() == other.id() || i32::from(floor(&one.spot, &other.spot)) < self.between(one, other).limit()
        };
        i32::from(floor(&self.ends[0], &self.ends[1])) < self.bounds.direct
            || joining(0).any(|middle| joining(1).any(|exit| joined(middle, exit)))
    }

    fn leg(&self, from: Disc, to: Disc) -> Leg {
        match self.request.goal.policy.never_once() {
            true => self.planning.geometry.leg(&self.bounds, &self.forbidden, from, to),
            false => Leg::NONE,
        }
    }

    /// Whether a relay may be in any circuit for this request.
    pub fn allows(&self, node: &Node) -> bool {
        node.is_available(self.traffic)
            && !self.request.shunned.contains(&node.id())
            && !self.forbidden.touches(node.entry.place().into())
    }

    /// Whether the client can send to a relay herself.
    pub fn may_enter(&self, node: &Node) -> bool {
        node.entry.as_entry(self.request.ipv6_only).is_some()
    }

    /// The volunteers in a place that could take a hop, the quickest first.
    pub fn offers(&self, hop: usize, place: usize) -> impl Iterator<Item = &'a Offer> {
        self.supply.offers(place).iter().filter(move |offer| self.may_take(hop, offer))
    }

    #[inline]
    pub fn may_take(&self, hop: usize, offer: &Offer) -> bool {
        hop > 0 || !self.request.ipv6_only || self.map.node(offer.relay).is_some_and(|node| self.may_enter(node))
    }

    /// The least delay among those in each place.
    pub fn least_delays(&self, hop: usize) -> &[Ticks] {
        let (all, least) =
            (&self.supply.least_delays, |place| self.offers(hop, place).next().map_or(NEVER, |it| it.delay));
        match hop {
            0 if self.request.ipv6_only => self.least_ipv6_delays.get_or_init(|| (0..all.len()).map(least).collect()),
            _ => all,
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
        let areas: HashSet<Area> = self.pings_us().map(|(node, _)| node.spot.area).collect();
        if outlook == Outlook::Lucky && areas.len() < TELLING_AREAS {
            return 0.0;
        }
        let pinged_links = if outlook == Outlook::Sure { Outlook::Lucky } else { Outlook::Sure };
        let link_us = |to: &Spot| self.map.links.rtts_us(&self.ends[0], to)[pinged_links as usize];
        let excess = |(node, rtt_us): (&Node, f32)| rtt_us - link_us(&node.spot);
        self.pings_us().map(excess).reduce(f32::min).unwrap_or(0.0).max(0.0)
    }

    /// What the ping to her nearest relay shows her own connection to add, even if that link is slower than most.
    pub fn evident_last_mile_us(&self) -> f32 {
        let link_us = |to: &Spot| self.map.links.rtts_us(&self.ends[0], to)[Outlook::Sure as usize];
        let nearest = self.pings_us().map(|(node, _)| link_us(&node.spot)).fold(f32::MAX, f32::min);
        let near = self.pings_us().filter(|(node, _)| link_us(&node.spot) <= 2.0 * nearest);
        near.map(|(node, rtt_us)| rtt_us - link_us(&node.spot) + self.unseen_us()).reduce(f32::min).unwrap_or(0.0)
    }

    /// Whether her pings are slower than any link plausibly is. If not, it may be her country's routes that are slow.
    pub fn has_slow_last_mile(&self) -> bool {
        let nearest = self.pings_us().min_by_key(|(node, _)| self.ends[0].nearness(&node.spot));
        nearest.is_some_and(|(node, rtt_us)| rtt_us > self.map.links.slowest_us(&self.ends[0], &node.spot))
    }

    /// The client's links, were her own connection to add nothing.
    pub fn wired_links(&self) -> First {
        let (pinged, adds) = (self.first_links(Outlook::Sure), ticks(self.evident_last_mile_us()));
        let links = pinged.iter().zip(self.unpinged_links(Outlook::Sure, 0.0));
        First::new(links.map(|(pinged, usual)| pinged.saturating_sub(adds).clamp(0, usual)).collect())
    }

    /// The RTT from the client to each place, if its own connection adds this much.
    fn unpinged_links(&self, outlook: Outlook, adds_us: f32) -> Vec<Ticks> {
        let links = self.client_links_us.get_or_init(|| self.map.places.links_from(&self.ends[0], &self.map.links));
        links.iter().map(|rtts_us| ticks(rtts_us[outlook as usize] + adds_us)).collect()
    }

    fn unseen_us(&self) -> f32 {
        PING_JITTER_US + OWN_JITTER_UNSEEN * self.deviations.own_us
    }

    /// The RTT from the client to each place, going by its own pings wherever it has any.
    pub fn first_links(&self, outlook: Outlook) -> First {
        let (places, mut first) = (
            &self.map.places,
            self.unpinged_links(outlook, self.last_mile_us(outlook) + OWN_JITTER_UNSEEN * self.deviations.own_us),
        );
        let usual_us = |to: &Spot| self.map.links.usual_us(&self.ends[0], to)[Outlook::Hopeful as usize];
        // A relay can only add delay, so the fastest ping into an area is written last.
        let mut pings: Vec<_> = self.pings_us().map(|(node, rtt_us)| (node, rtt_us - usual_us(&node.spot))).collect();
        pings.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        let unseen_us = self.unseen_us();
        for (node, unusual_us) in pings {
            for &place in places.in_area(node.spot.area) {
                first[place] = ticks((usual_us(&places.all()[place].spot) + unusual_us).max(0.0) + unseen_us);
            }
        }
        First::new(first)
    }
}

/// Of the entry leg and the exit leg, which never-twice limits.
fn leg_jitters(deviations: Deviations) -> [Jitter; 2] {
    [deviations.over(1, 1), deviations.over(1, 0)]
}

/// No link between two spots is faster than this.
fn floor(from: &Spot, to: &Spot) -> Ticks {
    ticks(LEAST_PACE * from.floor_us(to))
}

fn disc(anchor: &Node) -> Disc {
    anchor.entry.surveyed().expect("an anchor is surveyed")
}
