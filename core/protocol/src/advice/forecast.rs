//! What a reporter could prove from a place where she has pinged nothing.

use alibi_proof::{Country, Waiver};
use serde::{Deserialize, Serialize};

use super::Cause;

/// A kind of connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastMile {
    Wired,
    Wifi,
    Mobile,
}

impl LastMile {
    pub const ALL: [Self; 3] = [Self::Wired, Self::Wifi, Self::Mobile];

    /// What it is assumed to add to the mean RTT.
    pub fn adds_us(self) -> u32 {
        [2_000, 8_000, 26_000][self as usize]
    }

    /// The standard deviation of that.
    pub fn jitter_us(self) -> u32 {
        [0, 1_400, 4_200][self as usize]
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// Those with the most to spare come first, and then the nearest misses.
    pub bureaus: Vec<Chance>,
    /// If no bureau is provable, some forbidden countries without which one would be. Each of them has to go.
    pub in_the_way: Vec<Country>,
    /// And the least that she could waive instead, with no relay or bureau in any of her regions.
    pub waiver: Option<Waiver>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chance {
    pub bureau: String,
    /// How far the best circuit's tightest stage should be under its limit, or why there is no circuit.
    pub spare_us: Result<u32, Cause>,
}

impl Forecast {
    /// So many fit one message, however long their names.
    pub const MOST_BUREAUS: usize = 256;
}
