//! Which of many positions a ring encloses, in time that a large file can afford.

use std::cell::Cell;
use std::ops::Range;

use alibi_base::BadInput;

use crate::plane::{NOISE, Position, edges_of, extent, side, turn};

/// A second or two of comparing a position with a box or an edge.
const MOST_COMPARISONS: usize = 300_000_000;

/// What one file has left of that.
pub struct Effort(Cell<usize>);

/// Positions in order of latitude, so that an edge meets only those beside it. Each has a number of the caller's.
pub struct Positions(Vec<(Position, usize)>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lies {
    Inside,
    OnTheEdge,
}

impl Default for Effort {
    fn default() -> Self {
        Self(Cell::new(MOST_COMPARISONS))
    }
}

impl Effort {
    /// Spends enough to look at the positions between these latitudes, and gives their places.
    fn between(&self, sorted: &[(Position, usize)], [south, north]: [f64; 2]) -> Result<Range<usize>, BadInput> {
        let first = sorted.partition_point(|(at, _)| at[1] < south - NOISE);
        let end = sorted.partition_point(|(at, _)| at[1] <= north + NOISE);
        let left = self.0.get().checked_sub(end - first);
        self.0.set(left.ok_or_else(|| BadInput::new("has too many holes or points to check; simplify it"))?);
        Ok(first..end)
    }
}

impl Positions {
    pub fn new(numbered: impl IntoIterator<Item = (Position, usize)>) -> Self {
        let mut positions = Vec::from_iter(numbered);
        positions.sort_by(|a, b| a.0[1].total_cmp(&b.0[1]));
        Self(positions)
    }

    /// The number of each position that is not outside the ring.
    pub fn within(&self, ring: &[Position], effort: &Effort) -> Result<Vec<(usize, Lies)>, BadInput> {
        let [west, east] = extent(ring, 0);
        let beside = self.0[effort.between(&self.0, extent(ring, 1))?].iter().copied();
        let near = Vec::from_iter(beside.filter(|(at, _)| (west - NOISE..=east + NOISE).contains(&at[0])));
        let mut met = vec![(0, false); near.len()];
        for edge @ [from, to] in edges_of(ring) {
            for index in effort.between(&near, [from[1].min(to[1]), from[1].max(to[1])])? {
                let (at, (winding, touches)) = (near[index].0, &mut met[index]);
                *winding += turn(edge, at);
                *touches |= (from[0].min(to[0]) - NOISE..=from[0].max(to[0]) + NOISE).contains(&at[0])
                    && side(edge, at).abs() <= NOISE * ((to[0] - from[0]).abs() + (to[1] - from[1]).abs());
            }
        }
        let lies = |((_, number), (winding, touches)): ((Position, usize), (i32, bool))| {
            Some((number, if touches { Lies::OnTheEdge } else { (winding != 0).then_some(Lies::Inside)? }))
        };
        Ok(near.into_iter().zip(met).filter_map(lies).collect())
    }
}
