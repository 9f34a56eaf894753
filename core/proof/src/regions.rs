//! The shortest ways that touch a set of regions, by best-first search down the grid.
//!
//! The queue always covers all the regions, and each entry's length is a lower bound for all that it covers. So the
//! least entry is a lower bound for the whole set at every step, and searching on only tightens it.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use crate::grid::Cell;
use crate::sphere::Cap;
use crate::{AtLeast, Borders, Disc, Point};

/// How far a country's region reaches beyond its cells. It allows for errors in the maps and for territorial seas.
const SURROUND_M: f64 = 30_000.0;

/// A set of forbidden regions. With nothing in it, every way to it is [`AtLeast::ENDLESS`].
pub struct Regions<'a> {
    borders: &'a Borders,
    roots: Vec<u32>,
    areas: Vec<Cap>,
}

/// How much of a cell is forbidden.
#[derive(Clone, Copy)]
pub(crate) enum Extent {
    Full,
    /// What this mixed cell of the border set says.
    Mixed(u32),
    /// What lies in this one of the policy's own areas.
    Area(u32),
}

struct Entry {
    length: AtLeast,
    cell: Cell,
    extent: Extent,
}

impl<'a> Regions<'a> {
    pub(crate) fn new(borders: &'a Borders, roots: Vec<u32>, areas: &[Disc]) -> Self {
        // The globe lengthens no way, so all of a disc falls within this cap.
        let globe = borders.grid.globe;
        let cap = |area: &Disc| Cap {
            centre: globe.direction(area.centre),
            radius: f64::from(area.radius_m) / globe.radius_m,
        };
        Self { borders, roots, areas: areas.iter().map(cap).collect() }
    }

    /// The whole way from one point to another that touches any of the regions. It is never under
    /// [`Borders::distance`], and for a set it is exactly the least of its members'.
    pub fn detour(&self, from: Point, to: Point) -> AtLeast {
        let globe = self.borders.grid.globe;
        let (from, to) = (globe.direction(from), globe.direction(to));
        let floor = globe.length(from.angle(to));
        self.least(floor, u64::MAX, |cap| cap.least_way_through(from, to)).unwrap_or(AtLeast::ENDLESS)
    }

    /// The way from a point to the nearest of the regions: zero inside one.
    pub fn gap(&self, point: Point) -> AtLeast {
        self.gap_within(point, u64::MAX).unwrap_or(AtLeast::ENDLESS)
    }

    /// Whether some of the disc may lie in one of the regions. Much quicker than [`Self::gap`].
    pub fn touches(&self, disc: Disc) -> bool {
        self.gap_within(disc.centre, disc.radius_m.into()).is_some()
    }

    /// The gap, unless it is over `most_m`.
    pub(crate) fn gap_within(&self, point: Point, most_m: u64) -> Option<AtLeast> {
        let from = self.borders.grid.globe.direction(point);
        self.least(AtLeast::ZERO, most_m, |cap| from.angle(cap.centre) - cap.radius)
    }

    /// The least length over the regions, given one that holds everywhere and a way to bound it in a cap. The search
    /// gives up once the answer is known to be over `most_m`.
    fn least(&self, floor: AtLeast, most_m: u64, least_in: impl Fn(Cap) -> f64) -> Option<AtLeast> {
        let grid = &self.borders.grid;
        let tighten = |known: AtLeast, cap| known.max(grid.globe.length(least_in(cap)));
        let root = |length, extent| Entry { length, cell: Cell::ROOT, extent };
        let mut queue = BinaryHeap::with_capacity(128);
        queue.extend(self.roots.iter().map(|&index| root(floor, Extent::Mixed(index))));
        queue.extend((0..).zip(&self.areas).map(|(index, &area)| root(tighten(floor, area), Extent::Area(index))));
        loop {
            let Entry { length, cell, extent } = queue.pop().filter(|least| least.length.metres() <= most_m)?;
            if cell.level == grid.depth {
                return Some(length);
            }
            for (quarter, cell) in cell.quarters().enumerate() {
                if let Some((extent, cap)) = self.narrow(extent, quarter, cell) {
                    queue.push(Entry { length: tighten(length, cap), cell, extent });
                }
            }
        }
    }

    /// What an extent has in one of its cell's quarters, if anything, and a cap around that.
    fn narrow(&self, extent: Extent, quarter: usize, cell: Cell) -> Option<(Extent, Cap)> {
        let grid = &self.borders.grid;
        let extent = match extent {
            Extent::Full => extent,
            Extent::Mixed(index) => self.borders.quarter(index, quarter)?,
            Extent::Area(index) => {
                let cap = grid.cap(cell);
                return cap.may_meet(self.areas[index as usize]).then_some((extent, cap));
            }
        };
        let Cap { centre, radius } = grid.cap(cell);
        Some((extent, Cap { centre, radius: radius + SURROUND_M / grid.globe.radius_m }))
    }
}

/// The shortest comes first and, among equals, the smallest cell, so that a search ends soon where lengths are flat.
impl Ord for Entry {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |entry: &Self| (Reverse(entry.length), entry.cell.level);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Entry {}
