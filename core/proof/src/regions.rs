//! The shortest ways that touch a set of regions, by best-first search down the grid.
//!
//! The queue always covers all the regions, and each entry's length is a lower bound for all that it covers. So the
//! least entry is a lower bound for the whole set at every step, and searching on only tightens it.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use crate::grid::Cell;
use crate::sphere::{Cap, Rim};
use crate::{AtLeast, Borders, Disc, Point};

/// How far a country's region reaches beyond its cells. It allows for errors in the maps and for territorial seas.
const SURROUND_M: f64 = 30_000.0;

/// A set of forbidden regions. With nothing in it, every way to it is [`AtLeast::ENDLESS`].
pub struct Regions<'a> {
    borders: &'a Borders,
    roots: Vec<u32>,
    areas: Vec<Rim>,
}

/// How much of a cell is forbidden.
#[derive(Clone, Copy)]
pub(crate) enum Extent {
    Full,
    /// What this mixed cell of the border set says.
    Mixed(u32),
    /// What lies in some of the policy's own areas: the one at `first` plus each bit's place. They share their cells, or
    /// a long edge that many of them follow would be searched once for each.
    Areas {
        first: u32,
        bits: u64,
    },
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
        Self { borders, roots, areas: areas.iter().map(cap).map(Rim::from).collect() }
    }

    /// The whole way from one point to another that touches any of the regions. It is never under
    /// [`Borders::distance`], and for a set it is exactly the least of its members'.
    pub fn detour(&self, from: Point, to: Point) -> AtLeast {
        self.rough_detour(from, to, usize::MAX)
    }

    /// The detour, or a lower bound on it if the search takes more than so many steps. For predictions only.
    pub fn rough_detour(&self, from: Point, to: Point, steps: usize) -> AtLeast {
        self.detour_within(from, to, u64::MAX, steps).unwrap_or(AtLeast::ENDLESS)
    }

    /// The detour, unless it is over `most_m`.
    pub(crate) fn detour_within(&self, from: Point, to: Point, most_m: u64, steps: usize) -> Option<AtLeast> {
        let globe = self.borders.grid.globe;
        let (from, to) = (globe.direction(from), globe.direction(to));
        let floor = globe.length(from.angle(to));
        self.least(floor, most_m, steps, |cap| cap.least_way_through(from, to))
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
        self.least(AtLeast::ZERO, most_m, usize::MAX, |cap| from.angle(cap.centre) - cap.radius)
    }

    /// The least length over the regions, given one that holds everywhere and a way to bound it in a cap. The search
    /// gives up once the answer is known to be over `most_m`, and settles for what it has after `steps`.
    fn least(&self, floor: AtLeast, most_m: u64, mut steps: usize, least_in: impl Fn(Cap) -> f64) -> Option<AtLeast> {
        let grid = &self.borders.grid;
        let tighten = |known: AtLeast, cap| known.max(grid.globe.length(least_in(cap)));
        let root = |length, extent| Entry { length, cell: Cell::ROOT, extent };
        let mut queue = BinaryHeap::with_capacity(128);
        queue.extend(self.roots.iter().map(|&index| root(floor, Extent::Mixed(index))));
        let to_areas: Vec<AtLeast> = self.areas.iter().map(|area| tighten(floor, area.cap)).collect();
        let groups = (0..).step_by(u64::BITS as usize).zip(to_areas.chunks(u64::BITS as usize));
        queue.extend(groups.filter_map(|(first, group)| {
            let all = u64::MAX >> (u64::BITS as usize - group.len());
            let (length, extent) = keep(first, all, &to_areas, |index| to_areas[index].metres() <= most_m)?;
            Some(root(length, extent))
        }));
        loop {
            let Entry { length, cell, extent } = queue.pop().filter(|least| least.length.metres() <= most_m)?;
            if cell.level == grid.depth || steps == 0 {
                return Some(length);
            }
            steps -= 1;
            for (quarter, cell) in cell.quarters().enumerate() {
                if let Some((least, extent, cap)) = self.narrow(extent, quarter, cell, &to_areas) {
                    queue.push(Entry { length: tighten(length.max(least), cap), cell, extent });
                }
            }
        }
    }

    /// What an extent has in one of its cell's quarters, if anything, with a length that holds for it and a cap around it.
    fn narrow(
        &self,
        extent: Extent,
        quarter: usize,
        cell: Cell,
        to_areas: &[AtLeast],
    ) -> Option<(AtLeast, Extent, Cap)> {
        let grid = &self.borders.grid;
        let extent = match extent {
            Extent::Full => extent,
            Extent::Mixed(index) => self.borders.quarter(index, quarter)?,
            Extent::Areas { first, bits } => {
                let rim = Rim::from(grid.cap(cell));
                let (least, extent) = keep(first, bits, to_areas, |index| rim.may_meet(&self.areas[index]))?;
                return Some((least, extent, rim.cap));
            }
        };
        let Cap { centre, radius } = grid.cap(cell);
        Some((AtLeast::ZERO, extent, Cap { centre, radius: radius + SURROUND_M / grid.globe.radius_m }))
    }
}

/// Those of some areas that pass a test, if any, and the least of their lengths.
fn keep(first: u32, mut some: u64, lengths: &[AtLeast], passes: impl Fn(usize) -> bool) -> Option<(AtLeast, Extent)> {
    let (mut bits, mut least) = (0, AtLeast::ENDLESS);
    while some != 0 {
        let (bit, index) = (1 << some.trailing_zeros(), (first + some.trailing_zeros()) as usize);
        some ^= bit;
        if passes(index) {
            (bits, least) = (bits | bit, least.min(lengths[index]));
        }
    }
    (bits != 0).then_some((least, Extent::Areas { first, bits }))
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

#[cfg(test)]
mod tests {
    use std::cell::Cell as Counter;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The least over every finest cell of one area, with no queue, no sharing and no shortcut by cosines.
    fn plainly(area: Cap, cell: Cell, known: AtLeast, best: &mut AtLeast, least_in: &impl Fn(Cap) -> f64) {
        let grid = &Borders::current().grid;
        if known >= *best || cell.level == grid.depth {
            *best = known.min(*best);
            return;
        }
        let meeting = cell.quarters().filter(|&cell| grid.cap(cell).may_meet(area));
        let mut quarters = Vec::from_iter(meeting.map(|it| (known.max(grid.globe.length(least_in(grid.cap(it)))), it)));
        quarters.sort_by_key(|(known, _)| *known);
        quarters.into_iter().for_each(|(known, cell)| plainly(area, cell, known, best, least_in));
    }

    #[test]
    fn areas_that_share_a_search_give_the_very_lengths_that_each_would_alone() {
        let (borders, mut random) = (Borders::current(), StdRng::seed_from_u64(1));
        for round in 0..300 {
            let (spread, globe) = ([1.0, 0.1, 0.001][round % 3], borders.grid.globe);
            let mut point = || {
                let [lat, lon] = [90.0, 180.0].map(|most: f64| spread * random.random_range(-most..most));
                Point::from_degrees(lat, lon).unwrap()
            };
            let (from, to) = (point(), point());
            let centres = Vec::from_iter((0..[1, 3, 64, 65, 130][round % 5]).map(|_| point()));
            let most_m = spread * [1e4, 1e5, 1e6, 3e7][round % 4];
            let disc = |centre| Disc::new(centre, (most_m * random.random::<f64>().powi(3)) as u32);
            let regions = Regions::new(borders, Vec::new(), &Vec::from_iter(centres.into_iter().map(disc)));
            let least = |floor: AtLeast, least_in: &dyn Fn(Cap) -> f64| {
                let mut best = AtLeast::ENDLESS;
                for area in regions.areas.iter().map(|area| area.cap) {
                    plainly(area, Cell::ROOT, floor.max(globe.length(least_in(area))), &mut best, &least_in);
                }
                best
            };
            let (one, other) = (globe.direction(from), globe.direction(to));
            let (detour, gap) = (regions.detour(from, to), regions.gap(from));
            assert_eq!(detour, least(globe.distance(from, to), &|cap| cap.least_way_through(one, other)), "{round}");
            assert_eq!(gap, least(AtLeast::ZERO, &|cap| one.angle(cap.centre) - cap.radius), "{round}");
            assert!(regions.rough_detour(from, to, 5) <= detour);
            assert_eq!(regions.gap_within(from, gap.metres()), Some(gap));
        }
    }

    #[test]
    fn an_edge_that_many_areas_follow_is_not_searched_once_for_each() {
        let (borders, [from, to, opposite]) =
            (Borders::current(), ["0,-4", "0,4", "0,180"].map(|it| it.parse().unwrap()));
        let [from, to] = [from, to].map(|end| borders.grid.globe.direction(end));
        let cells_for = |count: u32| {
            let areas = Vec::from_iter((0..count).map(|more_m| Disc::new(opposite, 10_000_000 + more_m)));
            let cells = Counter::new(0);
            Regions::new(borders, Vec::new(), &areas).least(AtLeast::ZERO, u64::MAX, usize::MAX, |cap| {
                cells.set(cells.get() + 1);
                cap.least_way_through(from, to)
            });
            cells.get()
        };
        assert!(cells_for(256) < 5 * cells_for(1), "{} for {}", cells_for(256), cells_for(1));
    }
}
