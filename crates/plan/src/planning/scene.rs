//! One request's view of the map: the client's and endpoint's own links, and the forecast for any three relays.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use alibi_proof::{Borders, Disc, Regions};

use super::bounds::Bounds;
use super::{Planning, Settings};
use crate::map::{LEAST_PACE, Map, Node, Outlook, Spot, Ticks, ticks};
use crate::trial::LEG_WORTH;
use crate::{Cause, RelayId, Request};

pub(super) type Hops<'a> = [&'a Node; 3];

/// What holds for a request under every outlook.
pub(super) struct Setting<'a> {
    pub map: &'a Map,
    pub settings: Settings,
    pub request: &'a Request,
    pub client: Spot,
    endpoint: &'a Node,
    endpoint_disc: Disc,
    pub bounds: Arc<Bounds>,
    forbidden: Regions<'a>,
    /// Set when a relay was passed over only for being full.
    pub met_full: Cell<bool>,
    landmarks: OnceCell<Vec<(RelayId, i32)>>,
    least_delays: OnceCell<Vec<Option<i32>>>,
    outer_links: OnceCell<[Vec<OuterLink>; 2]>,
}

struct OuterLink {
    floor_us: f32,
    /// Under each outlook.
    rtts_us: [f32; 3],
}

/// Times are in ticks.
pub(super) struct Scene<'a> {
    pub setting: &'a Setting<'a>,
    pub outlook: Outlook,
    /// The RTT from the client to each place.
    pub first: Vec<Ticks>,
    /// The RTT from each place to the endpoint.
    pub last: Vec<Ticks>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Forecast<'a> {
    pub hops: Hops<'a>,
    pub rtt: i32,
    pub slack: i32,
}

impl<'a> Setting<'a> {
    /// An error is a refusal that no relay could change.
    pub fn new(planning: &Planning, settings: Settings, map: &'a Map, request: &'a Request) -> Result<Self, Cause> {
        let endpoint = map.find(&request.goal.endpoint).filter(|node| node.entry.endpoint_name().is_some());
        let (endpoint, endpoint_disc) =
            endpoint.and_then(|node| Some((node, node.entry.surveyed()?))).ok_or(Cause::UnknownEndpoint)?;
        let bounds = planning.bounds(&request.goal, endpoint_disc).map_err(Cause::BadPolicy)?;
        bounds.hopeless.clone().map_or(Ok(()), Err)?;
        let forbidden = Borders::current().regions(&request.goal.policy).map_err(Cause::BadPolicy)?;
        let (client, (met_full, landmarks, least_delays, outer_links)) =
            (request.goal.client.centre.into(), Default::default());
        Ok(Self {
            map,
            settings,
            request,
            client,
            endpoint,
            endpoint_disc,
            bounds,
            forbidden,
            met_full,
            landmarks,
            least_delays,
            outer_links,
        })
    }

    /// The usable landmarks through which fibre could be fast enough, each with its limit.
    pub fn landmarks(&self) -> impl Iterator<Item = (&'a Node, i32)> {
        let limits = self.landmarks.get_or_init(|| {
            let landmarks = self.map.landmarks().filter(|node| self.settings.landmarks && self.allows(node));
            landmarks.filter_map(|node| Some((node.id(), self.limit_by(Some(node))?))).collect()
        });
        limits.iter().filter_map(|&(id, limit)| Some((self.map.node(id)?, limit)))
    }

    /// The limit on circuits through this landmark or none, unless even straight fibre would be over it.
    pub fn limit_by(&self, landmark: Option<&Node>) -> Option<i32> {
        let goal = &self.request.goal;
        let (limit, turn) = match landmark {
            Some(node) => {
                (self.bounds.through(node.entry.surveyed()?, &goal.policy, goal.client, self.endpoint_disc), node.spot)
            }
            None => (self.bounds.direct, self.client),
        };
        limit.filter(|&limit| floor_ticks(self.client.floor_us(&turn) + turn.floor_us(&self.endpoint.spot)) < limit)
    }

    /// Whether a relay may be in any circuit for this request.
    pub fn allows(&self, node: &Node) -> bool {
        self.is_available(node) && !self.forbidden.touches(node.entry.place().into())
    }

    fn is_available(&self, node: &Node) -> bool {
        let full = node.room(self.settings.herding) <= 0.0;
        self.met_full.set(self.met_full.get() || full);
        !full && node.missed_by.is_empty() && !self.request.shunned.contains(&node.id())
    }

    /// For each place, the least delay of a volunteer that is available there.
    pub fn least_delays(&self) -> &[Option<i32>] {
        let least_at = |place| {
            let mut least = None;
            for node in self.map.volunteers(place).filter(|node| self.is_available(node)) {
                least = Some(self.delay(node).min(least.unwrap_or(i32::MAX)));
                if least == Some(0) {
                    break;
                }
            }
            least
        };
        self.least_delays.get_or_init(|| (0..self.map.places.all().len()).map(least_at).collect())
    }

    /// How many times a round trip crosses each outer leg. Never-twice adds a doorbell and its token.
    pub fn crossings(&self) -> i32 {
        1 + i32::from(self.request.goal.policy.never_twice)
    }

    pub fn delay(&self, node: &Node) -> i32 {
        ticks(node.delay_us(self.settings.herding)).into()
    }

    /// What a relay adds to a round trip: its delay, for each packet that it sends.
    pub fn toll(&self, delay: i32, hop: usize) -> i32 {
        delay * if hop == 1 { 2 } else { 1 + self.crossings() }
    }

    /// The relays that the client pinged, each with the time of the link to it.
    pub fn pings_us(&self) -> impl Iterator<Item = (&'a Node, f32)> {
        self.request.pings.iter().filter_map(|ping| {
            let node = self.map.node(ping.relay)?;
            Some((node, ping.rtt_us as f32 - node.delay_us(self.settings.herding)))
        })
    }

    /// What the client's own connection seems to add to every link.
    pub fn last_mile_us(&self) -> f32 {
        let client = self.client;
        let excess = |(node, rtt_us): (&Node, f32)| rtt_us - self.map.links.rtts_us(&client, &node.spot)[2];
        self.pings_us().map(excess).reduce(f32::min).unwrap_or(0.0).max(0.0)
    }

    /// The predictions from the client to each place, and then from the endpoint.
    fn outer_links(&self) -> &[Vec<OuterLink>; 2] {
        let from = |end: Spot| {
            let link = |to: &Spot| {
                let floor_us = end.floor_us(to);
                OuterLink { floor_us, rtts_us: self.map.links.rtts_over_us(&end, to, floor_us) }
            };
            self.map.places.all().iter().map(|place| link(&place.spot)).collect()
        };
        self.outer_links.get_or_init(|| [self.client, self.endpoint.spot].map(from))
    }

    /// No circuit through this place is faster than this.
    pub fn floor_through(&self, place: usize) -> i32 {
        let [first, last] = self.outer_links();
        floor_ticks(first[place].floor_us + last[place].floor_us)
    }

    /// The RTT from the client to each place, for a connection that adds this much.
    pub fn unpinged_links(&self, outlook: Outlook, adds_us: f32) -> Vec<Ticks> {
        self.outer_links()[0].iter().map(|link| ticks(link.rtts_us[outlook as usize] + adds_us)).collect()
    }

    /// The RTT from the client to each place, going by its own pings wherever it has any.
    pub fn first_links(&self, outlook: Outlook) -> Vec<Ticks> {
        /// A ping is the least of a few, and the mean is this much more.
        const JITTER_US: f32 = 125.0;
        let (client, places) = (self.client, &self.map.places);
        let mut first = self.unpinged_links(outlook, self.last_mile_us());
        let usual_us = |to: &Spot| self.map.links.usual_us(&client, to, Outlook::Hopeful);
        // A relay can only add delay, so the fastest ping into an area is written last.
        let mut pings: Vec<_> = self.pings_us().map(|(node, rtt_us)| (node, rtt_us - usual_us(&node.spot))).collect();
        pings.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        for (node, unusual_us) in pings {
            for &place in places.in_area(node.spot.area) {
                first[place] = ticks((usual_us(&places.all()[place].spot) + unusual_us).max(0.0) + JITTER_US);
            }
        }
        first
    }
}

impl<'a> Scene<'a> {
    pub fn new(setting: &'a Setting<'a>, outlook: Outlook) -> Self {
        let last = setting.outer_links()[1].iter().map(|link| ticks(link.rtts_us[outlook as usize])).collect();
        Self { setting, outlook, first: setting.first_links(outlook), last }
    }

    pub fn row(&self, place: usize) -> &'a [Ticks] {
        self.setting.map.places.row(place, self.outlook)
    }

    /// The one rule for which circuits are worth offering. Searching and drawing only find them quickly.
    pub fn forecast(&self, hops: Hops<'a>) -> Option<Forecast<'a>> {
        let (setting, [entry, middle, exit]) = (self.setting, hops);
        if !apart(entry, middle) || !apart(middle, exit) || !apart(exit, entry) {
            return None;
        }
        let limit = setting.limit_by(hops.into_iter().find(|node| node.entry.is_anchor()))?;
        let (first, last) = (i32::from(self.first[entry.place]), i32::from(self.last[exit.place]));
        let inner: i32 = [entry, exit].iter().map(|end| i32::from(self.row(middle.place)[end.place])).sum();
        let tolls: i32 = hops.iter().enumerate().map(|(hop, node)| setting.toll(setting.delay(node), hop)).sum();
        let rtt = setting.crossings() * (first + last) + inner + tolls;
        let legs = [first + setting.delay(entry), last + setting.delay(exit)];
        let leg_slack = setting.bounds.ways.iter().map(|way| (way[0] - legs[0]).min(way[1] - legs[1])).max()?;
        Some(Forecast { hops, rtt, slack: (limit - rtt).min(LEG_WORTH * leg_slack) })
    }
}

/// Whether two relays may share a circuit. Every landmark is the cooperative's, whatever key endorsed it.
pub(super) fn apart(one: &Node, other: &Node) -> bool {
    one.entry.operator != other.entry.operator && !(one.entry.is_anchor() && other.entry.is_anchor())
}

impl Forecast<'_> {
    pub fn ids(&self) -> [RelayId; 3] {
        self.hops.map(Node::id)
    }
}

fn floor_ticks(floor_us: f32) -> i32 {
    ticks(LEAST_PACE * floor_us).into()
}
