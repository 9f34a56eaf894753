//! What holds for one request, whatever is assumed of the links that nobody has measured.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use alibi_proof::{Borders, Disc, Regions};

use super::Settings;
use super::bounds::{Bounds, Geometry, Leg, UNLIMITED};
use crate::map::{LEAST_PACE, Map, Node, Outlook, Spot, Ticks, ticks};
use crate::{Cause, RelayId, Request};

/// A ping is the least of a few, and the mean is this much more.
const PING_JITTER_US: f32 = 125.0;

/// Times are in ticks, unless their names say otherwise.
pub(super) struct Setting<'a> {
    pub map: &'a Map,
    pub settings: Settings,
    pub request: &'a Request,
    pub bounds: Arc<Bounds>,
    /// The client, then the endpoint.
    pub ends: [Spot; 2],
    /// Set when a relay was passed over for being full.
    pub met_full: Cell<bool>,
    discs: [Disc; 2],
    geometry: &'a Geometry,
    forbidden: Regions<'a>,
    worked_out: WorkedOut,
}

#[derive(Default)]
struct WorkedOut {
    approaches: OnceCell<Vec<Approach>>,
    least_delays: OnceCell<Vec<Option<i32>>>,
    outer_links: OnceCell<[Vec<OuterLink>; 2]>,
}

/// A usable landmark, with its legs from the client and to the endpoint, where straight fibre could prove them.
pub(super) struct Approach {
    pub landmark: RelayId,
    pub legs: [Option<Leg>; 2],
}

struct OuterLink {
    floor_us: f32,
    /// Under each outlook.
    rtts_us: [f32; 3],
}

impl<'a> Setting<'a> {
    /// An error is a refusal that no relay could change.
    pub fn new(geometry: &'a Geometry, settings: Settings, map: &'a Map, request: &'a Request) -> Result<Self, Cause> {
        let goal = &request.goal;
        let endpoint = map.find(&goal.endpoint).filter(|node| node.entry.endpoint_name().is_some());
        let discs = [goal.client, endpoint.and_then(|node| node.entry.surveyed()).ok_or(Cause::UnknownEndpoint)?];
        let bounds = geometry.bounds(goal, discs[1]).map_err(Cause::BadPolicy)?;
        bounds.hopeless.clone().map_or(Ok(()), Err)?;
        let forbidden = Borders::current().regions(&goal.policy).map_err(Cause::BadPolicy)?;
        let (ends, (met_full, worked_out)) = (discs.map(|disc| disc.centre.into()), Default::default());
        Ok(Self { map, settings, request, bounds, ends, met_full, discs, geometry, forbidden, worked_out })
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
        self.worked_out.approaches.get_or_init(|| usable.map(approach).collect())
    }

    fn leg(&self, from: Disc, to: Disc) -> Leg {
        match self.request.goal.policy.never_once() {
            true => self.geometry.leg(&self.bounds, &self.forbidden, from, to),
            false => Leg { straight: 0.0, extra: UNLIMITED as f32 },
        }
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
        self.worked_out.least_delays.get_or_init(|| (0..self.map.places.all().len()).map(least_at).collect())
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
        let excess = |(node, rtt_us): (&Node, f32)| rtt_us - self.map.links.rtts_us(&self.ends[0], &node.spot)[2];
        self.pings_us().map(excess).reduce(f32::min).unwrap_or(0.0).max(0.0)
    }

    fn outer_links(&self) -> &[Vec<OuterLink>; 2] {
        let from = |end: Spot| {
            let link = |to: &Spot| {
                let floor_us = end.floor_us(to);
                OuterLink { floor_us, rtts_us: self.map.links.rtts_over_us(&end, to, floor_us) }
            };
            self.map.places.all().iter().map(|place| link(&place.spot)).collect()
        };
        self.worked_out.outer_links.get_or_init(|| self.ends.map(from))
    }

    /// No circuit through this place is faster than this.
    pub fn floor_through(&self, place: usize) -> i32 {
        let [first, last] = self.outer_links();
        ticks(LEAST_PACE * (first[place].floor_us + last[place].floor_us)).into()
    }

    /// The RTT from one of the ends to each place, if its own connection adds this much.
    pub fn links_from(&self, end: usize, outlook: Outlook, adds_us: f32) -> Vec<Ticks> {
        self.outer_links()[end].iter().map(|link| ticks(link.rtts_us[outlook as usize] + adds_us)).collect()
    }

    /// The RTT from the client to each place, going by its own pings wherever it has any.
    pub fn first_links(&self, outlook: Outlook) -> Vec<Ticks> {
        let (places, mut first) = (&self.map.places, self.links_from(0, outlook, self.last_mile_us()));
        let usual_us = |to: &Spot| self.map.links.usual_us(&self.ends[0], to, Outlook::Hopeful);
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
