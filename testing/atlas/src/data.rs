//! The embedded tables, as `tools/outlines` writes them.

use std::sync::LazyLock;

use crate::{Country, Place};

const OUTLINES: &[u8] = include_bytes!("../data/outlines.bin");
const CITIES: &str = include_str!("../data/cities.csv");
const FORMAT_VERSION: usize = 1;
const UNITS_PER_DEGREE: f64 = 1000.0;

/// One country's rings, still encoded.
pub struct Entry {
    pub code: &'static str,
    rings: &'static [u8],
}

impl Entry {
    /// Closed rings, outer and inner alike.
    pub fn rings(&self) -> Vec<Vec<Place>> {
        let mut bytes = self.rings;
        let (mut lat, mut lon) = (0, 0);
        let mut rings = Vec::new();
        while !bytes.is_empty() {
            let points = (0..number(&mut bytes)).map(|_| {
                lat += signed(&mut bytes);
                lon += signed(&mut bytes);
                Place::new(lat as f64 / UNITS_PER_DEGREE, lon as f64 / UNITS_PER_DEGREE)
            });
            rings.push(points.collect());
        }
        rings
    }
}

/// Every country, sorted by code.
pub fn countries() -> &'static [Entry] {
    static ENTRIES: LazyLock<Vec<Entry>> = LazyLock::new(|| {
        let mut bytes = OUTLINES;
        assert_eq!(number(&mut bytes), FORMAT_VERSION, "unknown format of the embedded outlines");
        let mut entries = Vec::new();
        while let Some(code) = bytes.split_off(..2) {
            let length = number(&mut bytes);
            let rings = bytes.split_off(..length).expect("embedded outlines are whole");
            entries.push(Entry { code: str::from_utf8(code).expect("codes are ASCII"), rings });
        }
        entries
    });
    &ENTRIES
}

/// An unsigned LEB128 number.
fn number(bytes: &mut &[u8]) -> usize {
    let last = bytes.iter().position(|byte| byte & 0x80 == 0).expect("embedded outlines are whole");
    let (digits, rest) = bytes.split_at(last + 1);
    *bytes = rest;
    digits.iter().rev().fold(0, |value, digit| value << 7 | usize::from(digit & 0x7f))
}

/// A zigzag-coded number.
fn signed(bytes: &mut &[u8]) -> i64 {
    let value = number(bytes) as i64;
    (value >> 1) ^ -(value & 1)
}

#[derive(Debug)]
pub struct City {
    pub name: &'static str,
    pub country: Country,
    pub place: Place,
    pub population: u32,
}

/// Each country's largest cities, the most populous first.
pub fn cities() -> &'static [City] {
    static LIST: LazyLock<Vec<City>> = LazyLock::new(|| {
        let city = |line: &'static str| {
            let mut cells = line.split(',');
            Some(City {
                name: cells.next()?,
                country: cells.next()?.parse().ok()?,
                place: Place::new(cells.next()?.parse().ok()?, cells.next()?.parse().ok()?),
                population: cells.next()?.parse().ok()?,
            })
        };
        CITIES.lines().skip(1).map(|line| city(line).expect("embedded cities are well formed")).collect()
    });
    &LIST
}
