//! The grid that regions are drawn on: squares of latitude and longitude, each cut into four, a dozen times or more.

use std::f64::consts::PI;

use crate::globe::Globe;
use crate::sphere::{Angle, Cap, Direction};

/// The cells of a globe, down to some level.
pub struct Grid {
    pub globe: Globe,
    /// The level of the smallest cells.
    pub depth: u8,
    /// At each step, of which every cell's edges and middle lie on one.
    latitudes: Vec<Angle>,
    longitudes: Vec<Angle>,
}

/// A square 360° / 2^level on a side. Rows count from the south pole, and columns from 180° W.
#[derive(Debug, Clone, Copy)]
pub struct Cell {
    pub level: u8,
    row: u16,
    column: u16,
}

impl Grid {
    pub fn new(globe: Globe, depth: u8) -> Self {
        let steps: usize = 2 << depth;
        let at = |step: usize, first: f64| Angle::from_degrees(first + step as f64 * (360.0 / steps as f64));
        let latitudes = (0..=steps / 2).map(|step| at(step, -90.0).scaled(globe.tangent_scale)).collect();
        Self { globe, depth, latitudes, longitudes: (0..steps).map(|step| at(step, -180.0)).collect() }
    }

    /// A cap that holds a cell, which must not be the root.
    ///
    /// Walk from the middle to any point, straight in the globe's latitude and in longitude. That goes north or south
    /// by at most half a side over the tangent's scale, and east or west by at most half of the widest parallel's
    /// length.
    pub fn cap(&self, cell: Cell) -> Cap {
        let (latitudes, steps, scale) = (&self.latitudes, self.longitudes.len(), self.globe.tangent_scale);
        let half_side = 1 << (self.depth - cell.level);
        let middle = |index: u16| (2 * usize::from(index) + 1) * half_side;
        let row = middle(cell.row);
        let widest = latitudes[(steps / 4).clamp(row - half_side, row + half_side)].cos;
        let diagonal = (1.0 / (scale * scale) + widest * widest).sqrt();
        Cap {
            centre: Direction::new(latitudes[row], self.longitudes[middle(cell.column)]),
            radius: half_side as f64 * (2.0 * PI / steps as f64) * diagonal,
        }
    }
}

impl Cell {
    /// Its southern half is the whole Earth, and its northern half is nothing.
    pub const ROOT: Self = Self { level: 0, row: 0, column: 0 };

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
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::globe::{GEOCENTRIC, MERIDIONAL};

    #[test]
    fn a_cap_holds_its_cell() {
        let grids = [Grid::new(GEOCENTRIC, 12), Grid::new(MERIDIONAL, 13), Grid::new(MERIDIONAL, 14)];
        for (grid, level) in grids.iter().flat_map(|grid| (1..=grid.depth).map(move |level| (grid, level))) {
            let side = 360.0 / f64::from(1u16 << level);
            for row in 0..1 << (level - 1) {
                let cap = grid.cap(Cell { level, row, column: 1 });
                for (north, east) in (0..25).map(|i| (f64::from(i / 5) / 4.0, f64::from(i % 5) / 4.0)) {
                    let (lat, lon) = ((f64::from(row) + north) * side - 90.0, (1.0 + east) * side - 180.0);
                    // Not a `Point`, whose rounding could put a corner outside its cell.
                    let inside = Direction::new(
                        Angle::from_degrees(lat).scaled(grid.globe.tangent_scale),
                        Angle::from_degrees(lon),
                    );
                    assert!(cap.centre.angle(inside) <= cap.radius);
                }
            }
        }
    }
}
