//! Polygons on the flat map of longitude and latitude, made from rings that may wrap around the Earth.

use std::collections::BTreeSet;

use alibi_base::BadInput;

use crate::enclosure::{Effort, Lies, Positions};
use crate::plane::{Edge, NOISE, Position, edges_of, extent, side, turn};

/// Maps that scroll sideways count on past 180°. Much more than this is metres.
const MOST_LONGITUDE: f64 = 900.0;
/// Each edge that spans the map is compared with all the others of its ring.
const MOST_SPANNING: usize = 64;

/// An outer ring, then its holes. Each is closed, and its edges are straight in longitude and latitude.
pub type Polygon = Vec<Vec<Position>>;

pub fn position(lon: f64, lat: f64) -> Result<Position, BadInput> {
    if lon.abs() > MOST_LONGITUDE || lat.abs() > 90.0 + NOISE {
        return Err(BadInput(format!(
            "[{lon}, {lat}] is off the map; GeoJSON is [longitude, latitude] in WGS84 degrees"
        )));
    }
    Ok([if lon.abs() < 180.0 + NOISE { lon.clamp(-180.0, 180.0) } else { lon }, lat.clamp(-90.0, 90.0)])
}

/// The same meridian, between 180° west and east.
pub fn wrap(lon: f64) -> f64 {
    if lon.abs() <= 180.0 { lon } else { (lon + 180.0).rem_euclid(360.0) - 180.0 }
}

/// The rings must not be empty.
pub fn polygon(rings: Vec<Vec<Position>>, effort: &Effort) -> Result<Polygon, BadInput> {
    let is_alone = rings.len() == 1;
    let mut polygon: Polygon = rings.into_iter().map(|ring| flatten(ring, is_alone)).collect::<Result<_, _>>()?;
    let west = wrap(extent(&polygon[0], 0)[0]);
    // Each ring goes to the first turn of the map that is east of the outer ring's western end.
    for ring in &mut polygon {
        let turns = ((west - NOISE - extent(ring, 0)[0]) / 360.0).ceil();
        ring.iter_mut().for_each(|[lon, _]| *lon += 360.0 * turns);
    }
    if !are_holes(&polygon[0], &polygon[1..], effort)? {
        return Err(BadInput::new(
            "has a further ring that is not a hole, since some of it is outside its polygon; write separate parts as a MultiPolygon",
        ));
    }
    Ok(polygon)
}

/// Whether each ring lies in the outer one, and in no other. Else she may have meant to forbid what it encloses.
fn are_holes(outer: &[Position], rings: &[Vec<Position>], effort: &Effort) -> Result<bool, BadInput> {
    // The middles of the edges show most of those that leave the polygon between two corners.
    let marks = |ring| edges_of(ring).flat_map(|[from, to]| [from, [0, 1].map(|axis| (from[axis] + to[axis]) / 2.0)]);
    let marks =
        Vec::from_iter(rings.iter().enumerate().flat_map(|(number, ring)| marks(ring).map(move |at| (at, number))));
    let (count, marks) = (marks.len(), Positions::new(marks));
    let enclosed = marks.within(outer, effort)?;
    let entered: BTreeSet<_> = enclosed.iter().filter(|(_, lies)| *lies == Lies::Inside).collect();
    if enclosed.len() < count || entered.len() < rings.len() {
        return Ok(false);
    }
    for (number, ring) in rings.iter().enumerate() {
        if marks.within(ring, effort)?.iter().any(|&(other, lies)| other != number && lies == Lies::Inside) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The first of the points that no polygon holds.
pub fn first_outside(points: &[Position], polygons: &[Polygon], effort: &Effort) -> Result<Option<Position>, BadInput> {
    let turns = |(number, &[lon, lat]): (usize, &Position)| [0.0, 360.0].map(|turn| ([wrap(lon) + turn, lat], number));
    let (positions, mut held) = (Positions::new(points.iter().enumerate().flat_map(turns)), BTreeSet::new());
    for polygon in polygons {
        let mut inside =
            BTreeSet::from_iter(positions.within(&polygon[0], effort)?.into_iter().map(|(number, _)| number));
        for hole in &polygon[1..] {
            for (number, _) in positions.within(hole, effort)?.iter().filter(|(_, lies)| *lies == Lies::Inside) {
                inside.remove(number);
            }
        }
        held.extend(inside);
    }
    Ok((0..points.len()).find(|number| !held.contains(number)).map(|number| points[number]))
}

/// The ring without jumps from one side of the map to the other. One that circles a pole is closed through it.
///
/// An edge of 360° has two readings: a line around the Earth, or a jump of no length. One is taken only if the ring would
/// run into itself under the other. Otherwise a cap is widened to hold both, and any other ring is refused. So is a cap
/// unless it `is_alone` in its polygon, since a wider hole, or room for one, would open forbidden land.
fn flatten(mut ring: Vec<Position>, is_alone: bool) -> Result<Vec<Position>, BadInput> {
    match &mut ring[..] {
        [first, _, _, .., last] if (0..2).all(|axis| (first[axis] - last[axis]).abs() < NOISE) => *last = *first,
        _ => return Err(BadInput::new("has a ring that does not have three corners and end where it starts")),
    }
    let edges: Vec<Edge> = edges_of(&ring).filter(|[from, to]| from != to).collect();
    let span = |index: usize| edges[index % edges.len()][1][0] - edges[index % edges.len()][0][0];
    let (mut flat, mut shift, mut spanning) = (vec![ring[0]], 0.0, Vec::new());
    for (index, &[from, to]) in edges.iter().enumerate() {
        let is_at_pole = from[1].abs() == 90.0 && from[1] == to[1];
        match span(index).abs() {
            length if length <= 180.0 || is_at_pole => {}
            length if (length - 360.0).abs() > NOISE || spanning.len() == MOST_SPANNING => return Err(too_long()),
            _ => {
                shift -= 360.0_f64.copysign(span(index));
                spanning.push(index);
            }
        }
        flat.push([to[0] + shift, to[1]]);
    }
    // As a jump, one between two meridians would lay them on each other.
    let is_no_jump = |&index: &usize| span(index + 1).abs() < NOISE && span(index + edges.len() - 1).abs() < NOISE;
    let is_no_line = |&index: &usize| (0..edges.len()).any(|other| other != index && cuts(edges[other], edges[index]));
    if spanning.iter().all(|index| is_no_jump(index) && !is_no_line(index)) {
        return Ok(ring);
    }
    if (spanning.len() > 1 || !is_alone) && !spanning.iter().all(|index| is_no_line(index) && !is_no_jump(index)) {
        return Err(BadInput::new(
            "has an edge of 360° that may go around the Earth or across the antimeridian; add corners along it, or cut \
             the polygon at the antimeridian",
        ));
    }
    if (0..edges.len()).any(|index| span(index).abs() == 180.0) {
        return Err(too_long());
    }
    if shift != 0.0 {
        let pole: f64 = match extent(&flat, 1) {
            [south, _] if south > 0.0 => 90.0,
            [_, north] if north < 0.0 => -90.0,
            _ => return Err(BadInput::new("has a ring around the Earth, with either pole inside; cut it into parts")),
        };
        let further = if pole > 0.0 { f64::min } else { f64::max };
        let rim = spanning.iter().flat_map(|&index| edges[index]).map(|[_, lat]| lat).fold(pole, further);
        flat.iter_mut().filter(|_| is_alone).for_each(|[_, lat]| *lat = further(*lat, rim));
        flat.extend([[flat[0][0] + shift, pole], [flat[0][0], pole], flat[0]]);
    }
    Ok(flat)
}

/// Whether an edge crosses one that spans the map, or runs along it, between that one's ends.
fn cuts(edge: Edge, spanning: Edge) -> bool {
    let ([west, east], [from, to]) = (extent(&spanning, 0), edge.map(|end| side(spanning, end)));
    let [least, most] = match from * to {
        _ if [from, to] == [0.0; 2] => extent(&edge, 0),
        ..0.0 => [edge[0][0] + (edge[1][0] - edge[0][0]) * from / (from - to); 2],
        _ => return false,
    };
    least < east - NOISE && most > west + NOISE
}

/// Tools disagree on which way round the Earth such an edge goes.
fn too_long() -> BadInput {
    BadInput::new("has an edge half way round the Earth or more; add corners, or cut the polygon at the antimeridian")
}

/// By winding number, so that a ring may run either way and cross itself.
pub fn holds(polygon: &Polygon, at: Position) -> bool {
    let mut encloses = polygon.iter().map(|ring| edges_of(ring).map(|edge| turn(edge, at)).sum::<i32>() != 0);
    encloses.next() == Some(true) && !encloses.any(|in_hole| in_hole)
}
