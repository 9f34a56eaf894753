//! How long the way between two spots takes: as measured, or else as links of that length usually do.

use std::cmp::Ordering;

use alibi_proof::Point;
use alibi_records::snapshot::Entry;

use super::pairs::Pairs;
use super::recent::Recent;
use super::spread::Spread;
use super::tick::{Ticks, ticks};

/// There and back over one Earth radius, at 2/3 c.
const RADIAN_US: f32 = 63_755.0;
/// What even the shortest link takes. Adding it keeps a short link's pace from being mostly noise.
const OVERHEAD_US: f32 = 500.0;
/// How far a link's mean time usually lies above the low sample that stands for it.
const JITTER_US: f32 = 125.0;
/// No prediction is under this share of the floor, since no fibre is that much faster than 2/3 c.
pub(crate) const LEAST_PACE: f32 = 0.97;
/// Links are grouped by length, each band twice as long as the last.
const BANDS: usize = 9;
const FEWEST_TO_FIT: usize = 8;
/// For each [`Outlook`], the share of measured links that are faster than it assumes, and its pace before any are.
const QUANTILES: [f32; 3] = [0.03, 0.2, 0.85];
const FIRST_PACES: [f32; 3] = [1.0, 1.05, 1.3];
/// A link may be slower than most by this many times the spread among links of its length.
const SPREADS: f32 = 2.0;
/// A new fit that differs by less than this share, or this time, is not worth rewriting the tables for.
const SAME_FIT: f32 = 0.01;
const SAME_FIT_US: f32 = 100.0;
/// Samples of a link rewrite the tables once a second at most, unless they move its time by this much.
const NOTABLE_US: f32 = 500.0;
/// Links are forgotten in lots, since each time the tables are rewritten.
const FORGET_AFTER_S: u32 = 1800;
const FORGET_EVERY_S: u32 = 120;

/// An anchor whose proved disc is wider than this may be in another town than the disc's centre.
const ADRIFT_M: u32 = 150_000;

/// A cell of one degree each way. Its hosts are assumed to share their routes to another area.
///
/// The centre of a proved disc is where another anchor was surveyed. So an anchor with a wide one is *adrift*: it has an
/// area to itself, and its times say nothing of anyone else's. See `journal/moved-anchors.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Area {
    lat: i8,
    lon: i16,
    /// Tells apart the anchors that are adrift from there. It is zero for all else.
    adrift: u8,
}

impl From<Point> for Area {
    fn from(point: Point) -> Self {
        Self { lat: point.lat().floor() as i8, lon: point.lon().floor() as i16, adrift: 0 }
    }
}

impl Area {
    pub(crate) fn middle(self) -> Point {
        let middle = |degrees: i16, most: f64| (f64::from(degrees) + 0.5).min(most);
        Point::from_degrees(middle(self.lat.into(), 90.0), middle(self.lon, 180.0)).expect("it is on the map")
    }

    pub(crate) fn is_adrift(self) -> bool {
        self.adrift > 0
    }
}

/// What sets a node's area apart, if it is adrift. Otherwise it is zero.
pub(crate) fn adrift(entry: &Entry) -> u8 {
    let is_adrift = entry.root().and(entry.surveyed()).is_some_and(|disc| disc.radius_m > ADRIFT_M);
    if is_adrift { entry.key.0[0].max(1) } else { 0 }
}

/// A point, made ready for measuring many distances.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Spot {
    pub area: Area,
    direction: [f32; 3],
}

impl From<Point> for Spot {
    fn from(point: Point) -> Self {
        Self { area: point.into(), direction: point.unit_vector().map(|part| part as f32) }
    }
}

impl Spot {
    /// The same spot, in the area that [`adrift`] gives it.
    pub fn set_apart(self, adrift: u8) -> Self {
        Self { area: Area { adrift, ..self.area }, ..self }
    }

    /// The RTT of a straight fibre to another spot.
    pub fn floor_us(&self, other: &Self) -> f32 {
        floor_us(self.chord_squared(other))
    }

    /// No link to another spot is faster than this.
    pub fn least_ticks(&self, other: &Self) -> Ticks {
        ticks(LEAST_PACE * self.floor_us(other))
    }

    /// [`Self::floor_us`] to many. The second pass is made with vector instructions.
    pub fn floors_us<'a>(&self, others: impl Iterator<Item = &'a Self>) -> Vec<f32> {
        let mut floors_us: Vec<f32> = others.map(|other| self.chord_squared(other)).collect();
        floors_us.iter_mut().for_each(|it| *it = floor_us(*it));
        floors_us
    }

    /// The [`Self::nearness`] of a spot to which a straight fibre takes this long.
    pub fn nearness_at(floor_us: f32) -> u32 {
        let half_angle = floor_us / RADIAN_US / 2.0;
        if half_angle < std::f32::consts::FRAC_PI_2 { (2.0 * half_angle.sin()).powi(2).to_bits() } else { u32::MAX }
    }

    /// A cheap key that sorts other spots by their distance.
    #[inline]
    pub fn nearness(&self, other: &Self) -> u32 {
        self.chord_squared(other).to_bits()
    }

    #[inline]
    fn chord_squared(&self, other: &Self) -> f32 {
        let ([a, b, c], [x, y, z]) = (self.direction, other.direction);
        (a - x) * (a - x) + (b - y) * (b - y) + (c - z) * (c - z)
    }
}

/// The library's arcsine branches, so this halves the angle until a few terms of the series do.
#[inline]
fn floor_us(chord_squared: f32) -> f32 {
    let halved = |sine_squared: f32| sine_squared / (2.0 + 2.0 * (1.0 - sine_squared).abs().sqrt());
    let eighth = halved(halved(chord_squared / 4.0));
    let terms = [63.0 / 2816.0, 35.0 / 1152.0, 5.0 / 112.0, 3.0 / 40.0, 1.0 / 6.0, 1.0];
    8.0 * RADIAN_US * eighth.sqrt() * terms.into_iter().fold(0.0, |sum, term| sum * eighth + term)
}

/// What to assume of a link that nobody has measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Outlook {
    /// As fast as the best of a few dozen: worth a ping.
    Lucky,
    /// Faster than most: worth a circuit, if nothing surer proves.
    Hopeful,
    /// Slower than most.
    Sure,
}

/// The most trusted first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    /// A surveyor's time from or to an anchor that is adrift, which may be far from what the distance suggests.
    Adrift,
    /// A surveyor's time to another anchor.
    Anchors,
    /// Its time to a volunteer.
    Surveyor,
    /// Clients' pings along their circuits, which a hostile relay on the way can distort.
    Clients,
}

/// A *pace* is an RTT over that of a straight fibre, overhead included.
#[derive(Debug, Clone)]
pub(crate) struct Links {
    measured: Pairs<Measured>,
    usual_paces: [[f32; 3]; BANDS],
    pub spread: Spread,
}

#[derive(Debug, Clone)]
struct Measured {
    paces: Recent,
    band: u8,
    source: Source,
    at_s: u32,
    /// When the tables last took it, and its steady pace then.
    written: Option<(u32, f32)>,
}

/// What has been measured of the way between two areas.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Link {
    /// The least, and the steady one.
    paces: [f32; 2],
    jitter_us: f32,
    source: Source,
}

impl Link {
    fn new(Measured { paces, source, .. }: &Measured) -> Self {
        Self { paces: [paces.least(), paces.steady()], jitter_us: paces.unseen_jitter_us(), source: *source }
    }

    /// For two spots with this floor, whose link would otherwise be taken for a usual one.
    #[inline]
    pub fn rtts_us(self, floor_us: f32, usual_us @ [lucky_us, hopeful_us, slow_us]: [f32; 3]) -> [f32; 3] {
        let [least_us, steady_us] = self.paces.map(|pace| pace * (floor_us + OVERHEAD_US) + self.jitter_us);
        // The volunteer that answered may only claim to be there, and must not close the area to everyone else.
        let doubted = |from_us: f32| self.source > Source::Anchors && least_us > from_us;
        [
            if doubted(slow_us) { lucky_us } else { least_us },
            if doubted(slowest(usual_us)) { hopeful_us } else { least_us },
            steady_us,
        ]
    }
}

impl Default for Links {
    fn default() -> Self {
        Self { measured: Pairs::default(), usual_paces: [FIRST_PACES; BANDS], spread: Spread::default() }
    }
}

impl Links {
    /// The predicted mean RTT under each outlook.
    pub fn rtts_us(&self, from: &Spot, to: &Spot) -> [f32; 3] {
        self.between(from.area, to.area)(from.floor_us(to))
    }

    /// The same for many pairs of spots in two areas, each by its floor.
    pub fn between(&self, one: Area, other: Area) -> impl Fn(f32) -> [f32; 3] {
        let link = self.measured.get(one, other).map(Link::new);
        move |floor_us| {
            let usual_us = self.usual_over(floor_us);
            link.map_or(usual_us, |link| link.rtts_us(floor_us, usual_us))
        }
    }

    /// The same, going by length alone.
    pub fn usual_us(&self, from: &Spot, to: &Spot) -> [f32; 3] {
        self.usual_over(from.floor_us(to))
    }

    /// The most that a link of this length plausibly takes.
    pub fn slowest_us(&self, from: &Spot, to: &Spot) -> f32 {
        slowest(self.usual_us(from, to))
    }

    #[inline]
    pub fn usual_over(&self, floor_us: f32) -> [f32; 3] {
        let span_us = floor_us + OVERHEAD_US;
        let [lucky, hopeful, sure] = self.usual_paces[band(span_us)];
        [lucky * span_us + JITTER_US, hopeful * span_us + JITTER_US, sure * span_us + JITTER_US]
    }

    /// The areas to which an area's link has been measured.
    pub fn measured_from(&self, area: Area) -> impl Iterator<Item = (Area, Link)> {
        self.measured.partners(area).filter_map(move |to| Some((to, Link::new(self.measured.get(area, to)?))))
    }

    /// Notes a sample, unless it is faster than light in fibre or a better source has measured the link.
    ///
    /// Returns whether the tables should take it. A link between two crowded areas has thousands of entries there, and
    /// gets a sample from each of their relays.
    pub fn measure(&mut self, from: &Spot, to: &Spot, rtt_us: f32, source: Source, at_s: u32) -> bool {
        let span_us = from.floor_us(to) + OVERHEAD_US;
        let is_adrift = from.area.is_adrift() || to.area.is_adrift();
        let least_us = if is_adrift { 0.0 } else { LEAST_PACE * span_us };
        let source = if is_adrift && source != Source::Clients { Source::Adrift } else { source };
        if rtt_us < least_us - 2.0 * OVERHEAD_US {
            return false;
        }
        let unmeasured =
            || Measured { paces: Recent::default(), band: band(span_us) as u8, source, at_s, written: None };
        let link = self.measured.get_or_insert_with(from.area, to.area, unmeasured);
        match source.cmp(&link.source) {
            Ordering::Greater => return false,
            Ordering::Less => *link = unmeasured(),
            Ordering::Equal => link.at_s = at_s,
        }
        if source == Source::Anchors && !link.paces.is_empty() {
            self.spread.step(rtt_us - link.paces.least_of(1) * span_us);
        }
        link.paces.push(rtt_us.max(least_us - LEAST_PACE * OVERHEAD_US).max(0.0) / span_us);
        let pace = link.paces.steady();
        let is_due =
            link.written.is_none_or(|(then_s, then)| then_s < at_s || (pace - then).abs() * span_us > NOTABLE_US);
        link.written = if is_due { Some((at_s, pace)) } else { link.written };
        is_due
    }

    /// Forgets old links and fits the usual paces again. Returns whether any prediction changed.
    pub fn refit(&mut self, now_s: u32) -> bool {
        let forgot = self.measured.remove_if(|link| link.at_s + FORGET_AFTER_S <= now_s - now_s % FORGET_EVERY_S);
        let mut by_band: [Vec<f32>; BANDS] = Default::default();
        // Clients measure only links that looked promising, which would bias the fit.
        for link in self.measured.values().filter(|link| matches!(link.source, Source::Anchors | Source::Surveyor)) {
            by_band[usize::from(link.band)].push(link.paces.steady());
        }
        let fits = by_band.map(|mut paces| (paces.len() >= FEWEST_TO_FIT).then(|| quantiles(&mut paces)));
        let fitted: [[f32; 3]; BANDS] = std::array::from_fn(|band| {
            let nearest = (0..BANDS).filter(|&other| fits[other].is_some()).min_by_key(|other| other.abs_diff(band));
            nearest.and_then(|other| fits[other]).unwrap_or(FIRST_PACES)
        });
        let has_moved = |band: usize| {
            let least = SAME_FIT_US / (OVERHEAD_US * (1 << band) as f32);
            fitted[band]
                .iter()
                .zip(self.usual_paces[band])
                .any(|(new, old)| (new - old).abs() > least.max(SAME_FIT * old))
        };
        let changed = (0..BANDS).any(has_moved) || forgot;
        if changed {
            self.usual_paces = fitted;
        }
        changed
    }
}

fn slowest([fast_us, _, slow_us]: [f32; 3]) -> f32 {
    slow_us + SPREADS * (slow_us - fast_us)
}

fn quantiles(paces: &mut [f32]) -> [f32; 3] {
    QUANTILES.map(|share| *paces.select_nth_unstable_by((paces.len() as f32 * share) as usize, f32::total_cmp).1)
}

fn band(span_us: f32) -> usize {
    let doublings = ((span_us * (1.0 / OVERHEAD_US)).to_bits() >> (f32::MANTISSA_DIGITS - 1)).saturating_sub(127);
    (doublings as usize).min(BANDS - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_floor_is_right_to_within_a_tick_from_next_door_to_near_the_antipodes() {
        let on_the_equator = |lon: f64| Spot::from(Point::from_degrees(0.0, lon).unwrap());
        for lon in (0..1790).map(|tenths| f64::from(tenths) / 10.0) {
            let floor_us = f64::from(on_the_equator(0.0).floor_us(&on_the_equator(lon)));
            assert!((floor_us - lon.to_radians() * f64::from(RADIAN_US)).abs() < 5.0, "{lon} {floor_us}");
        }
        assert!((on_the_equator(-90.0).floor_us(&on_the_equator(90.0)) - 200_292.0).abs() < 100.0);
    }
}
