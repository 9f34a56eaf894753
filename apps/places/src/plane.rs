//! Positions and edges on the flat map of longitude and latitude.

/// Degrees that arithmetic may have added or lost: a decimetre.
pub const NOISE: f64 = 1e-6;
/// Longitude, then latitude, in degrees. Longitudes may run on past 180°.
pub type Position = [f64; 2];
pub type Edge = [Position; 2];

/// The ring's least and greatest longitude (axis 0) or latitude (axis 1).
pub fn extent(ring: &[Position], axis: usize) -> [f64; 2] {
    ring.iter().fold([f64::MAX, f64::MIN], |[least, most], at| [least.min(at[axis]), most.max(at[axis])])
}

pub fn edges_of(ring: &[Position]) -> impl Iterator<Item = Edge> {
    ring.windows(2).map(|pair| [pair[0], pair[1]])
}

/// Positive if the position is to the left of the edge.
pub fn side([from, to]: Edge, [x, y]: Position) -> f64 {
    (to[0] - from[0]) * (y - from[1]) - (to[1] - from[1]) * (x - from[0])
}

/// What the edge adds to a ring's winding number around the position.
pub fn turn(edge: Edge, at: Position) -> i32 {
    match (edge[0][1] <= at[1], edge[1][1] <= at[1]) {
        (true, false) => i32::from(side(edge, at) > 0.0),
        (false, true) => -i32::from(side(edge, at) < 0.0),
        _ => 0,
    }
}
