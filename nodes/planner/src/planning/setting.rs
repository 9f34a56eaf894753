//! What holds for one request, whatever is assumed of the links that nobody has measured.

use std::cell::OnceCell;
use std::sync::Arc;

use alibi_proof::{Borders, Disc, Regions};
use foldhash::HashSet;

use super::Settings;
use super::bounds::{Bounds, Geometry, Leg, UNLIMITED};
use crate::map::{Area, LEAST_PACE, Map, Node, Outlook, Spot, Supply, Ticks, Traffic, ticks};
use alibi_protocol::advice::{Cause, RelayId, Request};

/// A ping is the least of a few, and the mean is this much more.
const PING_JITTER_US: f32 = 125.0;
/// A relay that is later than this may be elsewhere, and nearer to the client. Taking all its delay off a ping would
/// then promise a fast link to its honest neighbours.
const BELIEVED_DELAY_US: f32 = 300.0;
/// Slow pings into fewer areas than this may only have met slow links, so others are still worth a ping.
const TELLING_AREAS: usize = 3;

/// Times are in ticks, unless their names say otherwise.
pub(super) struct Setting<'a> {
    pub map: &'a Map,
    pub settings: Settings,
    pub traffic: Traffic,
    pub request: &'a Request,
    pub bounds: Arc<Bounds>,
    /// The client, then the endpoint.
    pub ends: [Spot; 2],
    pub supply: &'a Supply,
    discs: [Disc; 2],
    geometry: &'a Geometry,
    forbidden: Regions<'a>,
    approaches: OnceCell<Vec<Approach>>,
    client_links_us: OnceCell<Vec<[f32; 3]>>,
}

/// A usable landmark, with its legs from the client and to the endpoint, where straight fibre could prove them.
pub(super) struct Approach {
    pub landmark: RelayId,
    pub legs: [Option<Leg>; 2],
}

impl<'a> Setting<'a> {
    /// An error is a refusal that no relay could change.
    pub fn new(
        geometry: &'a Geometry,
        settings: Settings,
        traffic: Traffic,
        map: &'a Map,
        request: &'a Request,
    ) -> Result<Self, Cause> {
        let goal = &request.goal;
        let endpoint = map.find(&goal.endpoint).filter(|node| node.entry.endpoint_name().is_some());
        let discs = [goal.client, endpoint.and_then(|node| node.entry.surveyed()).ok_or(Cause::UnknownEndpoint)?];
        let bounds = geometry.bounds(goal, discs[1]).map_err(Cause::BadPolicy)?;
        bounds.hopeless.clone().map_or(Ok(()), Err)?;
        let forbidden = Borders::current().regions(&goal.policy).map_err(Cause::BadPolicy)?;
        let (ends, supply) = (discs.map(|disc| disc.centre.into()), map.supply(traffic));
        let (approaches, client_links_us) = Default::default();
        Ok(Self {
            map,
            settings,
            traffic,
            request,
            bounds,
            ends,
            supply,
            discs,
            geometry,
            forbidden,
            approaches,
            client_links_us,
        })
    }

    /// The limit on the RTT of a circuit through these landmarks.
    pub fn limit_by(&self, landmarks: impl IntoIterator<Item = Disc>) -> i32 {
        let waypoints: Vec<Disc> = [self.discs[0]].into_iter().chain(landmarks).chain([self.discs[1]]).collect();
        match waypoints.len() {
            2 => self.bounds.direct,
            _ => waypoints.windows(2).map(|leg| self.leg(leg[0], leg[1])).reduce(Leg::then).map_or(0, Leg::limit),
        }
    }

    /// The limit with no landmark, unless even straight fibre would be over it.
    pub fn direct_limit(&self) -> Option<i32> {
        Some(self.bounds.direct).filter(|&limit| floor(&self.ends[0], &self.ends[1]) < limit)
    }

    pub fn approaches(&self) -> &[Approach] {
        let approach = |node: &Node| {
            let leg = |end: usize| {
                let leg = self.leg(self.discs[end], node.entry.surveyed()?);
                (floor(&self.ends[end], &node.spot) < leg.limit()).then_some(leg)
            };
            Approach { landmark: node.id(), legs: [0, 1].map(leg) }
        };
        let usable = self.map.landmarks().filter(|node| self.settings.landmarks && self.allows(node));
        self.approaches.get_or_init(|| usable.map(approach).collect())
    }

    fn leg(&self, from: Disc, to: Disc) -> Leg {
        match self.request.goal.policy.never_once() {
            true => self.geometry.leg(&self.bounds, &self.forbidden, from, to),
            false => Leg { straight: 0.0, extra: UNLIMITED as f32 },
        }
    }

    /// Whether a relay may be in any circuit for this request.
    pub fn allows(&self, node: &Node) -> bool {
        node.is_available(self.traffic)
            && !self.request.shunned.contains(&node.id())
            && !self.forbidden.touches(node.entry.place().into())
    }

    /// The relays that the client pinged, each with the time of the link to it.
    pub fn pings_us(&self) -> impl Iterator<Item = (&'a Node, f32)> {
        self.request.pings.iter().filter_map(|ping| {
            let node = self.map.node(ping.relay)?;
            Some((node, ping.rtt_us as f32 - node.delay_us(self.traffic).min(BELIEVED_DELAY_US)))
        })
    }

    /// What the client's own connection adds to every link. The slower its pinged links are taken to be, the less.
    pub fn last_mile_us(&self, outlook: Outlook) -> f32 {
        let areas: HashSet<Area> = self.pings_us().map(|(node, _)| node.spot.area).collect();
        if outlook == Outlook::Lucky && areas.len() < TELLING_AREAS {
            return 0.0;
        }
        let pinged_links = if outlook == Outlook::Sure { Outlook::Lucky } else { Outlook::Sure };
        let link_us = |to: &Spot| self.map.links.rtts_us(&self.ends[0], to)[pinged_links as usize];
        let excess = |(node, rtt_us): (&Node, f32)| rtt_us - link_us(&node.spot);
        self.pings_us().map(excess).reduce(f32::min).unwrap_or(0.0).max(0.0)
    }

    /// The RTT from the client to each place, if its own connection adds this much.
    pub fn unpinged_links(&self, outlook: Outlook, adds_us: f32) -> Vec<Ticks> {
        let links = self.client_links_us.get_or_init(|| self.map.links_from(&self.ends[0]));
        links.iter().map(|rtts_us| ticks(rtts_us[outlook as usize] + adds_us)).collect()
    }

    /// The RTT from the client to each place, going by its own pings wherever it has any.
    pub fn first_links(&self, outlook: Outlook) -> Vec<Ticks> {
        let (places, mut first) = (&self.map.places, self.unpinged_links(outlook, self.last_mile_us(outlook)));
        let usual_us = |to: &Spot| self.map.links.usual_us(&self.ends[0], to)[Outlook::Hopeful as usize];
        // A relay can only add delay, so the fastest ping into an area is written last.
        let mut pings: Vec<_> = self.pings_us().map(|(node, rtt_us)| (node, rtt_us - usual_us(&node.spot))).collect();
        pings.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        for (node, unusual_us) in pings {
            for &place in places.in_area(node.spot.area) {
                first[place] = ticks((usual_us(&places.all()[place].spot) + unusual_us).max(0.0) + PING_JITTER_US);
            }
        }
        first
    }
}

/// No link between two spots is faster than this.
pub(super) fn floor(from: &Spot, to: &Spot) -> i32 {
    ticks(LEAST_PACE * from.floor_us(to)).into()
}
