//! Which of many positions a ring encloses, in time that a large file can afford.

use std::cell::Cell;
use std::collections::BTreeMap;

use alibi_base::BadInput;

use crate::outline::{NOISE, Position, edges_of, extent, side, turn};

/// About a second's worth of comparing a position with an edge.
const MOST_COMPARISONS: usize = 20_000_000;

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

impl Positions {
    pub fn new(numbered: impl IntoIterator<Item = (Position, usize)>) -> Self {
        let mut positions = Vec::from_iter(numbered);
        positions.sort_by(|a, b| a.0[1].total_cmp(&b.0[1]));
        Self(positions)
    }

    /// The number of each position that is not outside the ring.
    pub fn within(&self, ring: &[Position], effort: &Effort) -> Result<Vec<(usize, Lies)>, BadInput> {
        let [west, east] = extent(ring, 0);
        let mut met: BTreeMap<usize, (i32, bool)> = BTreeMap::new();
        for edge @ [from, to] in edges_of(ring) {
            let first = self.0.partition_point(|(at, _)| at[1] < from[1].min(to[1]) - NOISE);
            let end = self.0.partition_point(|(at, _)| at[1] <= from[1].max(to[1]) + NOISE);
            let left = effort.0.get().checked_sub(end - first);
            effort.0.set(left.ok_or_else(|| BadInput::new("has too many holes or points to check; simplify it"))?);
            for index in (first..end).filter(|&index| (west - NOISE..=east + NOISE).contains(&self.0[index].0[0])) {
                let at = self.0[index].0;
                let is_on_edge = (from[0].min(to[0]) - NOISE..=from[0].max(to[0]) + NOISE).contains(&at[0])
                    && side(edge, at).abs() <= NOISE * ((to[0] - from[0]).abs() + (to[1] - from[1]).abs());
                let (winding, touches) = met.entry(index).or_default();
                *winding += turn(edge, at);
                *touches |= is_on_edge;
            }
        }
        let lies = |(index, (winding, touches)): (usize, (i32, bool))| {
            let lies = if touches { Some(Lies::OnTheEdge) } else { (winding != 0).then_some(Lies::Inside) };
            Some((self.0[index].1, lies?))
        };
        Ok(met.into_iter().filter_map(lies).collect())
    }
}
