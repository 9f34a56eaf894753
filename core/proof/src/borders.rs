//! The embedded border sets: for each country, a quadtree of the grid cells that hold any of its land.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use alibi_base::Hash;

use crate::globe::{GEOCENTRIC, MERIDIONAL};
use crate::grid::{Cell, Grid};
use crate::memo::Memo;
use crate::regions::Extent;
use crate::{AtLeast, Country, Disc, Point, Policy, Reason, Regions};

/// Every set ever released, newest first. Old receipts name theirs by hash, so none may be changed or dropped.
static RELEASED: [LazyLock<Borders>; 4] = [
    LazyLock::new(|| Borders::load(include_bytes!("../borders/4.bin"))),
    LazyLock::new(|| Borders::load(include_bytes!("../borders/3.bin"))),
    LazyLock::new(|| Borders::load(include_bytes!("../borders/2.bin"))),
    LazyLock::new(|| Borders::load(include_bytes!("../borders/1.bin"))),
];

/// Each memo stays within about 20 MB.
const MOST_GAP_TABLES: usize = 8_192;
const MOST_PAIRS_OF_ENDS: usize = 65_536;

/// A mixed cell of this level, under 10 km wide, is drawn whole.
const FINEST_DRAWN: u8 = 12;

/// Two bits for each quarter of a mixed cell. Zero is a quarter with no land.
const FULL: u8 = 0b01;
const MIXED: u8 = 0b10;
const ALL_MIXED: u8 = 0b10_10_10_10;

/// One region for every country: its territories, the land that it holds or claims, and 30 km around.
pub struct Borders {
    bytes: &'static [u8],
    hash: Hash,
    pub(crate) grid: Grid,
    countries: Vec<Country>,
    /// The mixed cells, breadth first. The first of them are the countries' roots.
    cells: &'static [u8],
    /// For each mixed cell, the index of its first mixed quarter.
    first_quarter: Vec<u32>,
    gaps: Memo<Point, AtLeast>,
    watchers: Memo<(Point, Point), (AtLeast, AtLeast)>,
    stage_watchers: Memo<[Point; 3], (AtLeast, AtLeast)>,
}

impl Borders {
    /// The newest border set. It is loaded on first use.
    pub fn current() -> &'static Self {
        &RELEASED[0]
    }

    /// A border set that some release has shipped.
    pub fn by_hash(hash: &Hash) -> Option<&'static Self> {
        RELEASED.iter().map(|borders| &**borders).find(|borders| borders.hash == *hash)
    }

    fn load(bytes: &'static [u8]) -> Self {
        let (grid, low, high, rest) = match bytes {
            [1, low, high, rest @ ..] => (Grid::new(GEOCENTRIC, 12), low, high, rest),
            [2, low, high, rest @ ..] => (Grid::new(MERIDIONAL, 13), low, high, rest),
            [3, low, high, rest @ ..] => (Grid::new(MERIDIONAL, 14), low, high, rest),
            _ => panic!("an embedded border set has an unknown format"),
        };
        let count = u16::from_le_bytes([*low, *high]);
        let (codes, cells) = rest.split_at(2 * usize::from(count));
        let countries = codes.as_chunks().0.iter().map(|&code| Country::from_letters(code).expect("a code")).collect();
        let mut next = u32::from(count);
        let mut first_quarter = Vec::with_capacity(cells.len());
        for cell in cells {
            first_quarter.push(next);
            next += (cell & ALL_MIXED).count_ones();
        }
        assert_eq!(next as usize, cells.len(), "an embedded border set is cut short");
        Self {
            bytes,
            hash: Hash::of_parts(&[bytes]),
            grid,
            countries,
            cells,
            first_quarter,
            gaps: Memo::new(MOST_GAP_TABLES),
            watchers: Memo::new(MOST_PAIRS_OF_ENDS),
            stage_watchers: Memo::new(MOST_PAIRS_OF_ENDS),
        }
    }

    /// The set's file, for bundles that must be whole.
    pub fn bytes(&self) -> &[u8] {
        self.bytes
    }

    /// The SHA-256 of the set's file.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// A lower bound on every real path between two points, on the globe that this set is drawn on.
    pub fn distance(&self, from: Point, to: Point) -> AtLeast {
        self.grid.globe.distance(from, to)
    }

    /// Every country with a region, in order of code.
    pub fn countries(&self) -> &[Country] {
        &self.countries
    }

    /// The countries whose regions hold a point. Regions overlap, and a territory is also part of its sovereign.
    pub fn countries_at(&self, point: Point) -> Vec<Country> {
        let regions = self.countries.iter().zip(self.each_region());
        regions.filter(|(_, region)| region.touches(Disc::from(point))).map(|(&country, _)| country).collect()
    }

    /// The way from a point to each of [`Self::countries`]. Recent places are remembered.
    pub fn gaps(&self, point: Point) -> Arc<[AtLeast]> {
        self.gaps.get(point, || self.each_region().map(|region| region.gap(point)).collect())
    }

    /// For each country that matters for never-twice, its gap from the first anchor and the last stage's detour through it.
    pub(crate) fn stage_watchers(&self, first: Point, [from, to]: [Point; 2]) -> Arc<[(AtLeast, AtLeast)]> {
        let detour = |region: &Regions, most_m| region.detour_within(from, to, most_m, usize::MAX);
        self.stage_watchers.get([first, from, to], || self.unbeaten(first, detour).into())
    }

    /// For each that mattered under the released rule, its gaps from the client and from the endpoint.
    pub(crate) fn watchers(&self, client: Point, endpoint: Point) -> Arc<[(AtLeast, AtLeast)]> {
        self.watchers.get((client, endpoint), || {
            let unbeaten = self.unbeaten(endpoint, |region, most_m| region.gap_within(client, most_m));
            unbeaten.into_iter().map(|(from_endpoint, from_client)| (from_client, from_endpoint)).collect()
        })
    }

    /// The gap from an anchor and a second length, for each country that no other beats in both. Anchors are few, so all
    /// their gaps are kept. The search for a second length gives up once that cannot be the least so far.
    fn unbeaten(&self, anchor: Point, within: impl Fn(&Regions, u64) -> Option<AtLeast>) -> Vec<(AtLeast, AtLeast)> {
        let mut regions: Vec<_> = self.gaps(anchor).iter().copied().zip(self.each_region()).collect();
        regions.sort_by_key(|&(gap, _)| gap);
        let mut least = AtLeast::ENDLESS;
        let nearer = regions.iter().filter_map(|(gap, region)| {
            least = within(region, least.metres().checked_sub(1)?)?;
            Some((*gap, least))
        });
        nearer.collect()
    }

    /// What a policy forbids outright: its countries and its own areas.
    pub fn regions(&self, policy: &Policy) -> Result<Regions<'_>, Reason> {
        self.union(&policy.never, &policy.areas)
    }

    pub(crate) fn union(&self, countries: &BTreeSet<Country>, areas: &[Disc]) -> Result<Regions<'_>, Reason> {
        let roots = countries.iter().map(|&country| self.root(country));
        Ok(Regions::new(self, roots.collect::<Result<_, _>>()?, areas))
    }

    /// A country's cells as west, south, east and north in degrees, for drawing. Its region is these and 30 km around.
    pub fn boxes(&self, country: Country) -> Result<Vec<[f64; 4]>, Reason> {
        let mut boxes = Vec::new();
        let mut mixed = vec![(self.root(country)?, Cell::ROOT)];
        while let Some((index, parent)) = mixed.pop() {
            for (quarter, cell) in parent.quarters().enumerate() {
                match self.quarter(index, quarter) {
                    Some(Extent::Mixed(index)) if cell.level < FINEST_DRAWN => mixed.push((index, cell)),
                    Some(_) => boxes.push(cell.bounds()),
                    None => {}
                }
            }
        }
        Ok(boxes)
    }

    fn each_region(&self) -> impl Iterator<Item = Regions<'_>> {
        (0..self.countries.len() as u32).map(|root| Regions::new(self, vec![root], &[]))
    }

    fn root(&self, country: Country) -> Result<u32, Reason> {
        self.countries.binary_search(&country).map(|index| index as u32).map_err(|_| Reason::UnknownCountry)
    }

    /// What is in one quarter of a mixed cell, if anything.
    pub(crate) fn quarter(&self, mixed: u32, quarter: usize) -> Option<Extent> {
        let cell = self.cells[mixed as usize];
        let mixed_before = (cell & ALL_MIXED & ((1 << (2 * quarter)) - 1)).count_ones();
        match (cell >> (2 * quarter)) & 0b11 {
            FULL => Some(Extent::Full),
            MIXED => Some(Extent::Mixed(self.first_quarter[mixed as usize] + mixed_before)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The smallest cells in a country's region of one set, but not in its region of a set that is no finer.
    fn added(new: &Borders, old: &Borders, root: u32) -> Vec<Cell> {
        let narrow = |borders: &Borders, extent, quarter| match extent {
            Some(Extent::Mixed(index)) => borders.quarter(index, quarter),
            whole => whole,
        };
        let mut added = Vec::new();
        let mut open = vec![(Cell::ROOT, Some(Extent::Mixed(root)), Some(Extent::Mixed(root)))];
        while let Some((cell, in_new, in_old)) = open.pop() {
            match (in_new, in_old) {
                (None, _) | (_, Some(Extent::Full)) => {}
                _ if cell.level == new.grid.depth => added.push(cell),
                _ => open.extend(
                    cell.quarters()
                        .enumerate()
                        .map(|(quarter, cell)| (cell, narrow(new, in_new, quarter), narrow(old, in_old, quarter))),
                ),
            }
        }
        added
    }

    #[test]
    fn the_fourth_set_has_all_of_the_third() {
        let [fourth, third] = [&RELEASED[RELEASED.len() - 4], &RELEASED[RELEASED.len() - 3]];
        assert_eq!(fourth.countries, third.countries);
        assert!((0..third.countries.len() as u32).all(|root| added(third, fourth, root).is_empty()));
    }

    #[test]
    fn the_third_set_adds_few_cells_to_the_second_and_none_far_from_home() {
        let [third, second] = [&RELEASED[RELEASED.len() - 3], &RELEASED[RELEASED.len() - 2]];
        assert_eq!(third.countries, second.countries);
        let mut count = 0;
        for ((root, country), before) in (0..).zip(&third.countries).zip(second.each_region()) {
            for [west, south, ..] in added(third, second, root).into_iter().map(Cell::bounds) {
                let corner = Point::from_degrees(south, west).unwrap();
                assert!(before.gap_within(corner, 250_000).is_some(), "{country} gained {corner:?}");
                count += 1;
            }
        }
        assert!((1..6_500).contains(&count), "{count} cells are new");
    }
}
