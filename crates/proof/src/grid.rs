//! The grid that regions are drawn on: squares of latitude and longitude, each cut into four, twelve times over.

use std::f64::consts::PI;
use std::sync::LazyLock;

use crate::sphere::{AXES_SQUARED, Angle, Cap, Direction};

/// The level of the smallest cells, which are 0.088° (under 10 km) on a side.
const DEPTH: u8 = 12;
/// Steps in a full turn. Every cell's edges and middle lie on a step.
const STEPS: usize = 2 << DEPTH;

/// A square 360° / 2^level on a side. Rows count from the south pole, and columns from 180° W.
#[derive(Debug, Clone, Copy)]
pub struct Cell {
    pub level: u8,
    row: u16,
    column: u16,
}

struct Steps {
    latitudes: Vec<Angle>,
    longitudes: Vec<Angle>,
}

static ANGLES: LazyLock<Steps> = LazyLock::new(|| {
    let at = |step: usize, first: f64| Angle::from_degrees(first + step as f64 * (360.0 / STEPS as f64));
    Steps {
        latitudes: (0..=STEPS / 2).map(|step| at(step, -90.0).geocentric()).collect(),
        longitudes: (0..STEPS).map(|step| at(step, -180.0)).collect(),
    }
});

impl Cell {
    /// Its southern half is the whole Earth, and its northern half is nothing.
    pub const ROOT: Self = Self { level: 0, row: 0, column: 0 };

    pub fn is_smallest(self) -> bool {
        self.level == DEPTH
    }

    /// The quarters that are on the Earth: south-west, south-east, north-west, north-east.
    pub fn quarters(self) -> impl Iterator<Item = Self> {
        (0..if self.level == 0 { 2 } else { 4 }).map(move |quarter| Self {
            level: self.level + 1,
            row: 2 * self.row + quarter / 2,
            column: 2 * self.column + quarter % 2,
        })
    }

    /// West, south, east and north, in degrees.
    pub fn bounds(self) -> [f64; 4] {
        let side = 360.0 / f64::from(1_u16 << self.level);
        let (west, south) = (f64::from(self.column) * side - 180.0, f64::from(self.row) * side - 90.0);
        [west, south, west + side, south + side]
    }

    /// A cap that holds the cell, which must not be the root.
    ///
    /// Walk from the middle to any point, straight in geocentric latitude and in longitude. That goes north or south
    /// by at most half a side over `AXES_SQUARED`, and east or west by at most half of the widest parallel's length.
    pub fn cap(self) -> Cap {
        let Steps { latitudes, longitudes } = &*ANGLES;
        let half_side = 1 << (DEPTH - self.level);
        let middle = |index: u16| (2 * usize::from(index) + 1) * half_side;
        let row = middle(self.row);
        let widest = latitudes[(STEPS / 4).clamp(row - half_side, row + half_side)].cos;
        let diagonal = (1.0 / (AXES_SQUARED * AXES_SQUARED) + widest * widest).sqrt();
        Cap {
            centre: Direction::new(latitudes[row], longitudes[middle(self.column)]),
            radius: half_side as f64 * (2.0 * PI / STEPS as f64) * diagonal,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Point;

    #[test]
    fn a_cap_holds_its_cell() {
        for level in 1..=DEPTH {
            let side = 360.0 / f64::from(1u16 << level);
            for row in 0..1 << (level - 1) {
                let cap = Cell { level, row, column: 1 }.cap();
                for (north, east) in (0..25).map(|i| (f64::from(i / 5) / 4.0, f64::from(i % 5) / 4.0)) {
                    let (lat, lon) = ((f64::from(row) + north) * side - 90.0, (1.0 + east) * side - 180.0);
                    assert!(cap.centre.angle(Point::from_degrees(lat, lon).unwrap().direction()) <= cap.radius);
                }
            }
        }
    }
}
