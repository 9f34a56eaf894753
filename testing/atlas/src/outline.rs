//! A country's bare outline: what lies in it, what crosses it, and the shortest way to touch it.

use std::ops::Range;
use std::sync::{LazyLock, OnceLock};

use crate::sphere::{RADIUS_M, Vector};
use crate::{Countries, Country, Place, data};

/// A place this near an outline counts as touching it.
const GRAZE_M: f64 = 2_000.0;
/// Over this length a geodesic strays under 50 m from the great circle between its ends.
const PIECE_M: f64 = 500_000.0;
/// A search stops once nothing can beat its best by this much.
const SEARCH_SLACK_M: f64 = 200.0;
const EDGES_PER_LEAF: usize = 8;

/// A country with every territory under its sovereignty, without any margin.
pub struct Outline {
    rings: Vec<Ring>,
    edges: Vec<Edge>,
    /// A binary tree over `edges`, in depth-first order.
    caps: Vec<Cap>,
}

struct Ring {
    lats: Range<f64>,
    lons: Range<f64>,
    points: Vec<Place>,
}

struct Edge {
    start: Place,
    from: Vector,
    to: Vector,
}

/// A spherical cap that holds a run of edges. Its first child follows it, and a leaf has no `second`.
struct Cap {
    centre: Vector,
    radius: f64,
    chord: f64,
    edges: Range<usize>,
    second: Option<usize>,
}

impl Outline {
    pub fn of(country: Country) -> &'static Self {
        static ALL: LazyLock<Vec<OnceLock<Outline>>> =
            LazyLock::new(|| Country::all().map(|_| OnceLock::new()).collect());
        ALL[country.index()].get_or_init(|| Self::new(data::countries()[country.index()].rings()))
    }

    fn new(rings: Vec<Vec<Place>>) -> Self {
        let pairs = rings.iter().flat_map(|ring| ring.windows(2));
        let mut edges: Vec<_> =
            pairs.map(|pair| Edge { start: pair[0], from: pair[0].into(), to: pair[1].into() }).collect();
        let mut caps = Vec::new();
        build(&mut edges, 0, &mut caps);
        Self { rings: rings.into_iter().map(Ring::new).collect(), edges, caps }
    }

    /// The closed rings, outer and inner alike, for drawing.
    pub fn rings(&self) -> impl Iterator<Item = &[Place]> {
        self.rings.iter().map(|ring| &ring.points[..])
    }

    /// The points of the outline, at most 0.1° apart.
    pub fn vertices(&self) -> impl Iterator<Item = Place> {
        self.edges.iter().map(|edge| edge.start)
    }

    /// Whether a place is inside or grazes the outline.
    pub fn holds(&self, place: Place) -> bool {
        let (point, graze) = (Vector::from(place), GRAZE_M / RADIUS_M);
        self.rings.iter().filter(|ring| ring.surrounds(place)).count() % 2 == 1
            || self.any_near(0, point, graze, &|edge| point.gap_to_segment(edge.from, edge.to) <= graze)
    }

    /// The point of the outline to go through on the shortest way from `a` to `b` that touches the country,
    /// or none when the geodesic touches it already.
    pub fn via(&self, a: Place, b: Place) -> Option<Place> {
        let touched = self.holds(a) || self.holds(b) || self.is_crossed(&pieces(a, b));
        (!touched).then(|| self.best_vertex(a.into(), b.into(), SEARCH_SLACK_M).start)
    }

    /// The length of a real path from `a` to `b` that touches the country: very nearly the shortest.
    pub fn detour_m(&self, a: Place, b: Place) -> f64 {
        self.via(a, b).map_or_else(|| a.distance_m(b), |via| a.distance_m(via) + via.distance_m(b))
    }

    /// The distance to the country, which is zero inside it.
    pub fn gap_m(&self, place: Place) -> f64 {
        let nearest = || self.best_vertex(place.into(), place.into(), SEARCH_SLACK_M).start;
        if self.holds(place) { 0.0 } else { place.distance_m(nearest()) }
    }

    /// How much longer the way between two places outside the country gets by coming within `buffer_m` of it.
    /// An estimate on the sphere, good to 0.6% and `slack_m`, and several times quicker than [`Self::detour_m`].
    pub fn rough_extra_m(&self, a: Place, b: Place, buffer_m: f64, slack_m: f64) -> f64 {
        let (a, b) = (Vector::from(a), Vector::from(b));
        let vertex = self.best_vertex(a, b, slack_m).from;
        let toward = |end: Vector| (end - vertex * vertex.dot(end)).unit();
        // Moving the turning point along the bisector shortens the way by this much for each metre.
        let pull = (toward(a) + toward(b)).length();
        ((a.angle(vertex) + vertex.angle(b) - a.angle(b)) * RADIUS_M - pull * buffer_m).max(0.0)
    }

    fn is_crossed(&self, path: &[Vector]) -> bool {
        path.windows(2).any(|piece| {
            let (a, b) = (piece[0], piece[1]);
            let (middle, normal) = ((a + b).unit(), a.cross(b));
            // Arcs this short and this near cross when each has its ends on both sides of the other.
            self.any_near(0, middle, (a - middle).length(), &|edge| {
                let across = edge.from.cross(edge.to);
                normal.dot(edge.from) * normal.dot(edge.to) <= 0.0 && across.dot(a) * across.dot(b) < 0.0
            })
        })
    }

    /// Whether `test` holds for any edge in a leaf within the chord length `reach` of `point`.
    fn any_near(&self, index: usize, point: Vector, reach: f64, test: &impl Fn(&Edge) -> bool) -> bool {
        let cap = &self.caps[index];
        (cap.centre - point).length() <= cap.chord + reach
            && match cap.second {
                Some(second) => [index + 1, second].into_iter().any(|child| self.any_near(child, point, reach, test)),
                None => self.edges[cap.edges.clone()].iter().any(test),
            }
    }

    /// The edge whose start gives the shortest way from `a` to `b`, by branch and bound.
    fn best_vertex(&self, a: Vector, b: Vector, slack_m: f64) -> &Edge {
        let (direct, slack) = (a.angle(b), slack_m / RADIUS_M);
        let least = |index: usize| {
            let cap = &self.caps[index];
            ((a.angle(cap.centre) + cap.centre.angle(b) - 2.0 * cap.radius), index)
        };
        let mut best = (f64::INFINITY, &self.edges[0]);
        let mut open = Vec::with_capacity(32);
        open.push(least(0));
        while let Some((bound, index)) = open.pop() {
            let cap = &self.caps[index];
            if bound.max(direct) + slack >= best.0 {
                continue;
            }
            if let Some(second) = cap.second {
                let (first, second) = (least(index + 1), least(second));
                open.extend(if first.0 < second.0 { [second, first] } else { [first, second] });
                continue;
            }
            for edge in &self.edges[cap.edges.clone()] {
                let way = a.angle(edge.from) + edge.from.angle(b);
                if way < best.0 {
                    best = (way, edge);
                }
            }
        }
        best.1
    }
}

/// The countries that hold or graze a place.
pub fn countries_at(place: Place) -> Countries {
    Country::all().filter(|&country| Outline::of(country).holds(place)).collect()
}

/// The countries whose outline the geodesic from `a` to `b` crosses. With those at its ends, all that it touches.
pub fn countries_crossed(a: Place, b: Place) -> Countries {
    let path = pieces(a, b);
    Country::all().filter(|&country| Outline::of(country).is_crossed(&path)).collect()
}

fn pieces(a: Place, b: Place) -> Vec<Vector> {
    a.geodesic(b, PIECE_M).map(Vector::from).collect()
}

/// Appends the tree over `edges`, which start at `offset`, halving them along their widest axis.
fn build(edges: &mut [Edge], offset: usize, caps: &mut Vec<Cap>) {
    let (low, high) = edges.iter().fold(([1.0f64; 3], [-1.0f64; 3]), |(low, high), edge| {
        (std::array::from_fn(|i| low[i].min(edge.from.0[i])), std::array::from_fn(|i| high[i].max(edge.from.0[i])))
    });
    let centre = (Vector(low) + Vector(high)).unit();
    let farthest = edges.iter().map(|edge| centre.dot(edge.from).min(centre.dot(edge.to))).fold(1.0, f64::min);
    let radius = farthest.max(-1.0).acos();
    let index = caps.len();
    let chord = 2.0 * (radius / 2.0).sin();
    caps.push(Cap { centre, radius, chord, edges: offset..offset + edges.len(), second: None });
    if edges.len() > EDGES_PER_LEAF {
        let axis = (0..3).max_by(|&i, &j| (high[i] - low[i]).total_cmp(&(high[j] - low[j]))).unwrap_or(0);
        let half = edges.len() / 2;
        edges.select_nth_unstable_by(half, |x, y| x.from.0[axis].total_cmp(&y.from.0[axis]));
        let (first, second) = edges.split_at_mut(half);
        build(first, offset, caps);
        caps[index].second = Some(caps.len());
        build(second, offset + half, caps);
    }
}

impl Ring {
    fn new(points: Vec<Place>) -> Self {
        let span = |of: fn(&Place) -> f64| {
            points.iter().map(of).fold(f64::INFINITY, f64::min)..points.iter().map(of).fold(f64::NEG_INFINITY, f64::max)
        };
        Self { lats: span(|point| point.lat), lons: span(|point| point.lon), points }
    }

    /// The even-odd rule on a flat map, where the rings were drawn.
    fn surrounds(&self, place: Place) -> bool {
        let crosses = |pair: &&[Place]| {
            let (a, b) = (pair[0], pair[1]);
            (a.lat > place.lat) != (b.lat > place.lat)
                && place.lon < a.lon + (place.lat - a.lat) / (b.lat - a.lat) * (b.lon - a.lon)
        };
        self.lats.contains(&place.lat)
            && self.lons.contains(&place.lon)
            && self.points.windows(2).filter(crosses).count() % 2 == 1
    }
}
