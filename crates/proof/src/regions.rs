//! The shortest ways that touch a set of regions.

use crate::{AtLeast, Borders, Disc, Point};

/// A set of forbidden regions.
pub struct Regions<'a> {
    _borders: &'a Borders,
}

impl Regions<'_> {
    /// The whole way from one point to another that touches any of the regions.
    pub fn detour(&self, _from: Point, _to: Point) -> AtLeast {
        todo!()
    }

    /// The way from a point to the nearest of the regions: zero inside one.
    pub fn gap(&self, _point: Point) -> AtLeast {
        todo!()
    }

    /// Whether some of the disc may lie in one of the regions.
    pub fn touches(&self, _disc: Disc) -> bool {
        todo!()
    }
}
