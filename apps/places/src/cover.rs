//! Covers polygons with a bounded number of discs.
//!
//! The map is cut into boxes, and a box is dropped only if it holds none of any polygon. The box that may stick out
//! farthest is halved until the discs run out, and each box then becomes a disc that holds it.

use alibi_proof::{Disc, Point};

use crate::outline::{Polygon, holds, wrap};
use crate::plane::{Edge, Position, edges_of, side};

/// Over every radius of curvature of WGS84, so that angles times this are upper bounds.
const LARGEST_RADIUS_M: f64 = 6_400_000.0;
/// Sticking out by less than this is not worth another disc.
const CLOSE_ENOUGH_M: f64 = 500.0;
/// The share of its radius by which a disc bulges beyond a square inside it.
const BULGE: f64 = 0.3;

struct Piece {
    low: Position,
    high: Position,
    /// The edges that meet the box. With none, it lies wholly inside a polygon.
    edges: Vec<Edge>,
}

pub fn cover(polygons: &[Polygon], most_discs: usize) -> Vec<Disc> {
    let edges: Vec<Edge> = polygons.iter().flatten().flat_map(|ring| edges_of(ring)).collect();
    let extreme = |pick: fn(f64, f64) -> f64| {
        edges.iter().map(|edge| edge[0]).reduce(|a, b| [pick(a[0], b[0]), pick(a[1], b[1])])
    };
    let Some((low, high)) = extreme(f64::min).zip(extreme(f64::max)) else { return Vec::new() };
    let mut pieces = vec![Piece { low, high, edges }];
    while pieces.len() < most_discs {
        let overhangs = pieces.iter().map(Piece::overhang_m).enumerate();
        let Some((worst, CLOSE_ENOUGH_M..)) = overhangs.max_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        let needed = |half: &Piece| !half.edges.is_empty() || polygons.iter().any(|each| holds(each, half.middle()));
        let halves = pieces.swap_remove(worst).halves();
        pieces.extend(halves.into_iter().filter(needed));
    }
    let mut discs: Vec<Disc> = pieces.iter().map(Piece::disc).collect();
    discs.sort_unstable();
    discs
}

impl Piece {
    fn middle(&self) -> Position {
        [0, 1].map(|axis| (self.low[axis] + self.high[axis]) / 2.0)
    }

    /// At least half the box's greatest width, and half its height.
    fn half_sides_m(&self) -> [f64; 2] {
        let widest = point([0.0, 0.0_f64.clamp(self.low[1], self.high[1])]).unit_vector()[0];
        let half = |axis: usize| (self.high[axis] - self.low[axis]).to_radians() / 2.0 * LARGEST_RADIUS_M;
        [half(0) * widest, half(1)]
    }

    /// The way from the middle that is straight in longitude and latitude is no longer than this disc's radius.
    fn disc(&self) -> Disc {
        let [east, north] = self.half_sides_m();
        Disc::new(point(self.middle()), (east * east + north * north).sqrt() as u32 + 2)
    }

    fn overhang_m(&self) -> f64 {
        f64::from(self.disc().radius_m) * if self.edges.is_empty() { BULGE } else { 1.0 }
    }

    fn halves(self) -> [Self; 2] {
        let [east, north] = self.half_sides_m();
        let axis = usize::from(north > east);
        let (mut first_high, mut second_low) = (self.high, self.low);
        first_high[axis] = self.middle()[axis];
        second_low[axis] = self.middle()[axis];
        [(self.low, first_high), (second_low, self.high)].map(|(low, high)| Self {
            low,
            high,
            edges: self.edges.iter().copied().filter(|&edge| meets(edge, low, high)).collect(),
        })
    }
}

fn point([lon, lat]: Position) -> Point {
    Point::from_degrees(lat, wrap(lon)).expect("between positions that were checked")
}

/// An edge misses a box only if it lies beyond one of its sides, or has all four corners on one hand.
fn meets(edge: Edge, low: Position, high: Position) -> bool {
    let beyond =
        |axis: usize| edge.iter().all(|end| end[axis] < low[axis]) || edge.iter().all(|end| end[axis] > high[axis]);
    let sides = [low, [low[0], high[1]], high, [high[0], low[1]]].map(|corner| side(edge, corner));
    !(beyond(0) || beyond(1) || sides.iter().all(|&side| side > 0.0) || sides.iter().all(|&side| side < 0.0))
}
