//! Country codes and sets of them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::data;

/// An ISO 3166 country or territory, or Kosovo (`XK`).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Country(u8);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not an ISO 3166 alpha-2 country code")]
pub struct UnknownCountry(String);

impl Country {
    pub fn all() -> impl Iterator<Item = Self> {
        (0..data::countries().len()).map(|index| Self(index as u8))
    }

    pub fn code(self) -> &'static str {
        data::countries()[self.index()].code
    }

    /// Its position in [`Country::all`].
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl FromStr for Country {
    type Err = UnknownCountry;

    fn from_str(code: &str) -> Result<Self, Self::Err> {
        let found = data::countries().binary_search_by_key(&code.to_ascii_uppercase().as_str(), |entry| entry.code);
        found.map(|index| Self(index as u8)).map_err(|_| UnknownCountry(code.to_owned()))
    }
}

impl fmt::Display for Country {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.code())
    }
}

impl fmt::Debug for Country {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for Country {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.code())
    }
}

impl<'de> Deserialize<'de> for Country {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// A set of countries. Serialised as a list of codes; written and parsed as codes between spaces (or `+`).
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Country>", into = "Vec<Country>")]
pub struct Countries([u64; 4]);

impl Countries {
    pub fn insert(&mut self, country: Country) {
        self.0[country.index() / 64] |= 1 << (country.index() % 64);
    }

    pub fn contains(self, country: Country) -> bool {
        self.0[country.index() / 64] >> (country.index() % 64) & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == [0; 4]
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn meets(self, other: Self) -> bool {
        self.0.iter().zip(other.0).any(|(ours, theirs)| ours & theirs != 0)
    }

    pub fn covers(self, other: Self) -> bool {
        self.union(other) == self
    }

    pub fn iter(self) -> impl Iterator<Item = Country> + Clone {
        (0..4u8).flat_map(move |word| {
            let nonzero = |bits: u64| (bits != 0).then_some(bits);
            std::iter::successors(nonzero(self.0[usize::from(word)]), move |bits| nonzero(bits & (bits - 1)))
                .map(move |bits| Country(word * 64 + bits.trailing_zeros() as u8))
        })
    }
}

impl FromIterator<Country> for Countries {
    fn from_iter<I: IntoIterator<Item = Country>>(countries: I) -> Self {
        let mut set = Self::default();
        countries.into_iter().for_each(|country| set.insert(country));
        set
    }
}

impl From<Vec<Country>> for Countries {
    fn from(countries: Vec<Country>) -> Self {
        countries.into_iter().collect()
    }
}

impl From<Countries> for Vec<Country> {
    fn from(countries: Countries) -> Self {
        countries.iter().collect()
    }
}

impl FromStr for Countries {
    type Err = UnknownCountry;

    fn from_str(codes: &str) -> Result<Self, Self::Err> {
        codes.split(|c: char| c.is_whitespace() || c == '+').filter(|code| !code.is_empty()).map(str::parse).collect()
    }
}

impl fmt::Display for Countries {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.iter().map(Country::code).collect::<Vec<_>>().join(" "))
    }
}

impl fmt::Debug for Countries {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
