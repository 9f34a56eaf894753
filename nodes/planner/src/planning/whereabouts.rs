//! Where the client is, as far as her town and her pings tell. No proof rests on it. It only says which links to expect
//! and which relays to ping, so a wrong guess costs pings and time.

use std::f64::consts::TAU;

use alibi_proof::{Disc, Point};
use alibi_protocol::advice::Request;

use crate::map::{Area, LEAST_PACE, Map, Node, Outlook, Spot, Traffic};

/// A relay that is later than this may not be where it says.
const TRUSTED_DELAY_US: f32 = 1_500.0;
/// The fit takes the fastest ping into each of so many areas.
const FITTED_PINGS: usize = 24;
/// A ping may be this much off without meaning anything.
const NOISE_US: f32 = 1_000.0;
/// A slower ping could have come from too many places to bear out one.
const TELLING_US: f32 = 10_000.0;
/// Costs are logarithms of odds. No one ping counts for more than this, since its relay may lie.
const MOST_COST: f32 = 6.0;
/// Half of all last miles are shorter than this, and a few are a hundred times as long.
const USUAL_LAST_MILE_US: f32 = 8_000.0;
/// What another place must gain on her town: in all, and for each ping, since a country's routes are slow together.
const TOWN_BONUS: (f32, f32) = (5.0, 0.4);
/// Slow pings into fewer areas than this fit almost anywhere.
const FEWEST_AGAINST_TOWN: usize = 4;
/// Of straight fibre, there and back.
const M_PER_US: f64 = 100.0;
const LONGEST_STEP_M: f64 = 5e6;
const SHORTEST_STEP_M: f64 = 25e3;
const MOST_STEPS: usize = 40;
const BEARINGS: u8 = 8;
const EARTH_RADIUS_M: f64 = 6_371_009.0;

#[derive(Debug, Clone, Copy)]
pub(super) struct Whereabouts {
    pub point: Point,
    pub spot: Spot,
    pub basis: Basis,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Basis {
    /// Her town, which her pings bear out.
    Shown,
    /// Her town, though her pings are too few or too slow to tell a slow connection from a journey.
    Said,
    /// The place that explains her pings best. The faster her fastest ping, the less it can be off.
    Fitted { fastest_us: f32 },
    /// Nothing says where she is, so she is taken to be by her guard or her bureau.
    Nothing,
}

/// A ping to a relay that seems to be where it says.
#[derive(Clone, Copy)]
pub(super) struct Fix<'a> {
    pub relay: &'a Node,
    pub rtt_us: f32,
    /// The [`Spot::nearness`] to the relay of the farthest spot that it allows.
    farthest: u32,
}

impl<'a> Fix<'a> {
    fn new(relay: &'a Node, rtt_us: f32) -> Self {
        Self { relay, rtt_us, farthest: Spot::nearness_at((rtt_us + NOISE_US) / LEAST_PACE) }
    }

    /// Whether fibre could have been that quick from there.
    pub fn allows(&self, spot: &Spot) -> bool {
        spot.nearness(&self.relay.spot) <= self.farthest
    }
}

/// The fastest into each area, the fastest first.
pub(super) fn fixes<'a>(map: &'a Map, request: &Request) -> Vec<Fix<'a>> {
    let pings = request.pings.iter();
    let fixes = pings.filter_map(|ping| Some(Fix::new(map.node(ping.relay)?, ping.rtt_us as f32)));
    let mut fixes = Vec::from_iter(fixes.filter(|fix| fix.relay.delay_us(Traffic::Idle) <= TRUSTED_DELAY_US));
    fixes.sort_by(|a, b| a.rtt_us.total_cmp(&b.rtt_us));
    let mut areas: Vec<Area> = Vec::new();
    fixes.retain(|fix| !areas.contains(&fix.relay.spot.area) && (areas.push(fix.relay.spot.area), true).1);
    fixes
}

impl Whereabouts {
    pub fn new(map: &Map, request: &Request) -> Self {
        let (mut fixes, town) = (fixes(map, request), *request.goal.town);
        fixes.truncate(FITTED_PINGS);
        let at = |point: Point, basis| Self { point, spot: point.into(), basis };
        let Some(fastest) = fixes.first() else {
            let guards = request.guards.iter().filter_map(|&guard| map.node(guard));
            let known = guards.chain(map.find(&request.goal.endpoint)).chain(map.endpoints()).next();
            let nowhere = || Point::from_degrees(0.0, 0.0).expect("it is on the map");
            let guess = || at(known.map_or_else(nowhere, |node| node.entry.place()), Basis::Nothing);
            return town.map_or_else(guess, |town| at(town, Basis::Said));
        };
        let town = town.filter(|&town| fastest.allows(&town.into()));
        if let Some(town) = town.filter(|&town| bear_out(map, &fixes, &town.into())) {
            return at(town, Basis::Shown);
        }
        if let Some(town) = town.filter(|_| fixes.len() < FEWEST_AGAINST_TOWN) {
            return at(town, Basis::Said);
        }
        let fit = Fit { map, fixes: &fixes, noise_us: NOISE_US + request.jitter_us as f32 };
        let (cost, point) = fit.best(town);
        let bonus = TOWN_BONUS.0 + TOWN_BONUS.1 * fixes.len() as f32;
        match town {
            Some(town) if fit.cost(town) <= cost + bonus => at(town, Basis::Said),
            _ => at(point, Basis::Fitted { fastest_us: fastest.rtt_us }),
        }
    }

    pub fn is_her_town(&self) -> bool {
        matches!(self.basis, Basis::Shown | Basis::Said)
    }

    /// How much longer than expected a first link may take, because she is not quite there.
    pub fn doubt_us(&self) -> f32 {
        match self.basis {
            // What her town does not explain of her pings is added to every link.
            Basis::Shown | Basis::Said => 0.0,
            Basis::Fitted { fastest_us } => fastest_us,
            Basis::Nothing => f32::MAX,
        }
    }

    /// A disc about her, if a test holds all around wherever she may be.
    pub fn surely(&self, holds: impl Fn(Disc) -> bool) -> Option<Disc> {
        let disc = |point| Disc::new(point, Disc::COARSE_RADIUS_M);
        let all_around = match self.basis {
            Basis::Shown | Basis::Said => true,
            Basis::Fitted { fastest_us } => {
                around(self.point, M_PER_US * f64::from(fastest_us) / 2.0).all(|point| holds(disc(point)))
            }
            Basis::Nothing => false,
        };
        Some(disc(self.point)).filter(|&disc| all_around && holds(disc))
    }
}

/// Whether no ping is too fast for a spot, and that to its nearest relay leaves no time for a journey.
fn bear_out(map: &Map, fixes: &[Fix], spot: &Spot) -> bool {
    let is_usual =
        |fix: &Fix| fix.rtt_us <= map.links.usual_us(spot, &fix.relay.spot)[Outlook::Sure as usize] + 2.0 * NOISE_US;
    let nearest = fixes.iter().min_by_key(|fix| spot.nearness(&fix.relay.spot));
    fixes.iter().all(|fix| fix.allows(spot)) && nearest.is_some_and(|fix| fix.rtt_us <= TELLING_US && is_usual(fix))
}

struct Fit<'a> {
    map: &'a Map,
    fixes: &'a [Fix<'a>],
    noise_us: f32,
}

impl Fit<'_> {
    /// How unlikely the pings are from a point. Each is her last mile, a fast link of that length, and some more.
    fn cost(&self, point: Point) -> f32 {
        let floors_us = Spot::from(point).floors_us(self.fixes.iter().map(|fix| &fix.relay.spot));
        let mut excesses = [(0.0, 0.0); FITTED_PINGS];
        let excesses = &mut excesses[..self.fixes.len()];
        for ((excess, fix), floor_us) in excesses.iter_mut().zip(self.fixes).zip(floors_us) {
            let [fast_us, _, slow_us] = self.map.links.usual_over(floor_us);
            *excess = (fix.rtt_us - fast_us, (slow_us - fast_us) / 2.0 + self.noise_us);
        }
        let last_mile_us = excesses.iter().map(|it| it.0).fold(f32::MAX, f32::min).max(0.0);
        let cost = |&(excess_us, spread_us): &(f32, f32)| {
            let spreads = (excess_us - last_mile_us) / spread_us;
            // A link is far more often slow than fast.
            spreads.max(-4.0 * spreads).min(MOST_COST)
        };
        let widths = excesses.iter().map(|it| f64::from(it.1)).product::<f64>().ln() as f32;
        2.0 * (last_mile_us / USUAL_LAST_MILE_US).ln_1p() + widths + excesses.iter().map(cost).sum::<f32>()
    }

    /// Walks downhill in ever shorter steps, from the likeliest of her town and the relays' places.
    fn best(&self, town: Option<Point>) -> (f32, Point) {
        let least = |points: &mut dyn Iterator<Item = Point>| {
            points.map(|point| (self.cost(point), point)).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a ping")
        };
        let mut best = least(&mut self.fixes.iter().map(|fix| fix.relay.entry.place()).chain(town));
        let mut step_m = (M_PER_US * f64::from(self.fixes[0].rtt_us)).min(LONGEST_STEP_M);
        for _ in 0..MOST_STEPS {
            if step_m < SHORTEST_STEP_M {
                break;
            }
            match least(&mut around(best.1, step_m)) {
                next if next.0 < best.0 => best = next,
                _ => step_m /= 2.0,
            }
        }
        best
    }
}

/// The points at a distance, in each direction of the compass.
fn around(from: Point, distance_m: f64) -> impl Iterator<Item = Point> {
    let ((sin_lat, cos_lat), (sin_way, cos_way)) =
        (from.lat().to_radians().sin_cos(), (distance_m / EARTH_RADIUS_M).sin_cos());
    (0..BEARINGS).map(move |turn| {
        let (east, north) = (TAU * f64::from(turn) / f64::from(BEARINGS)).sin_cos();
        let sin_to = (sin_lat * cos_way + cos_lat * sin_way * north).clamp(-1.0, 1.0);
        let lon = from.lon() + (east * sin_way * cos_lat).atan2(cos_way - sin_lat * sin_to).to_degrees();
        Point::from_degrees(sin_to.asin().to_degrees(), (lon + 180.0).rem_euclid(360.0) - 180.0).unwrap_or(from)
    })
}
