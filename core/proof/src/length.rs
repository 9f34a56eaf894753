//! Lengths that know which way they err, and the one place where a time becomes a length.

use std::iter::Sum;
use std::ops::{Add, Sub};

use crate::{LEAST_MARGIN_PPM, MOST_MARGIN_PPM, Reason, SPEED_M_PER_S};

/// Whole metres that a real length is never under.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AtLeast(u64);

/// Whole metres that a real length is never over.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AtMost(u64);

impl AtLeast {
    pub const ZERO: Self = Self(0);
    /// The way to a set with nothing in it: longer than any signal travels in a time that can be written down.
    pub const ENDLESS: Self = Self(1 << 48);

    /// A negative length becomes zero.
    pub(crate) fn rounded_down(metres: f64) -> Self {
        Self(metres as u64)
    }

    pub fn metres(self) -> u64 {
        self.0
    }
}

impl AtMost {
    pub fn new(metres: u32) -> Self {
        Self(metres.into())
    }

    pub fn metres(self) -> u64 {
        self.0
    }
}

impl Add for AtLeast {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sum for AtLeast {
    fn sum<I: Iterator<Item = Self>>(lengths: I) -> Self {
        lengths.fold(Self::ZERO, Add::add)
    }
}

/// Only an upper bound may be taken from a lower bound. No length is under zero.
impl Sub<AtMost> for AtLeast {
    type Output = Self;
    fn sub(self, other: AtMost) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

/// How much faster than [`SPEED_M_PER_S`] a signal is assumed able to travel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Margin {
    ppm: u32,
}

/// Microseconds in a second, times parts in a million.
const SCALE: u128 = 1_000_000 * 1_000_000;

impl Margin {
    pub const LEAST: Self = Self { ppm: LEAST_MARGIN_PPM };

    pub fn from_ppm(ppm: u32) -> Result<Self, Reason> {
        (LEAST_MARGIN_PPM..=MOST_MARGIN_PPM).contains(&ppm).then_some(Self { ppm }).ok_or(Reason::BadMargin)
    }

    /// The farthest that a signal travels in a time, rounded up.
    pub fn reach(self, time_us: u32) -> AtMost {
        AtMost((u128::from(time_us) * self.scaled_speed()).div_ceil(SCALE) as u64)
    }

    /// The longest time whose reach falls strictly short of a length, if any does. A tie proves nothing.
    pub fn longest_short_of(self, length: AtLeast) -> Option<u32> {
        let time_us = u128::from(length.0.checked_sub(1)?) * SCALE / self.scaled_speed();
        Some(u32::try_from(time_us).unwrap_or(u32::MAX))
    }

    fn scaled_speed(self) -> u128 {
        u128::from(SPEED_M_PER_S) * u128::from(1_000_000 + self.ppm)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_time_is_the_last_whose_reach_falls_short() {
        for margin in [Margin::LEAST, Margin { ppm: 450_000 }, Margin { ppm: MOST_MARGIN_PPM }] {
            assert_eq!(margin.longest_short_of(AtLeast::ZERO), None);
            assert_eq!(margin.longest_short_of(AtLeast::ENDLESS), Some(u32::MAX));
            for metres in (1..5_000).chain((5_000..80_000_000).step_by(9_973)) {
                let time_us = margin.longest_short_of(AtLeast(metres)).unwrap();
                assert!(margin.reach(time_us).0 < metres && margin.reach(time_us + 1).0 >= metres);
            }
        }
    }
}
