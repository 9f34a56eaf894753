//! The embedded border sets.

use std::sync::Arc;

use alibi_base::Hash;

use crate::{AtLeast, Country, Point, Policy, Reason, Regions};

/// One region for every country.
pub struct Borders {}

impl Borders {
    /// The newest border set. It is loaded on first use.
    pub fn current() -> &'static Self {
        todo!()
    }

    /// A border set that some release has shipped.
    pub fn by_hash(_hash: &Hash) -> Option<&'static Self> {
        todo!()
    }

    pub fn hash(&self) -> Hash {
        todo!()
    }

    /// Every country with a region, in order of code.
    pub fn countries(&self) -> &[Country] {
        todo!()
    }

    /// The countries whose regions hold a point.
    pub fn countries_at(&self, _point: Point) -> Vec<Country> {
        todo!()
    }

    /// The way from a point to each of [`Self::countries`]. Recent places are remembered.
    pub fn gaps(&self, _point: Point) -> Arc<[AtLeast]> {
        todo!()
    }

    /// What a policy forbids outright: its countries and its own areas.
    pub fn regions(&self, _policy: &Policy) -> Result<Regions<'_>, Reason> {
        todo!()
    }

    pub(crate) fn index_of(&self, country: Country) -> Result<usize, Reason> {
        self.countries().binary_search(&country).map_err(|_| Reason::UnknownCountry)
    }
}
