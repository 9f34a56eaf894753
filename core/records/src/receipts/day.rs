//! The coarse date on a receipt.

use std::fmt;
use std::time::SystemTime;

use alibi_base::BadInput;
use jiff::civil::{Date, date};
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const EPOCH: Date = date(1970, 1, 1);
const SECONDS: i64 = 86_400;

/// A UTC day, counted from 1970. It labels a receipt for search and retention; no verdict depends on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Day(pub u16);

impl Day {
    pub fn of(time: SystemTime) -> Self {
        let days = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs() / SECONDS as u64;
        Self(days.try_into().unwrap_or(u16::MAX))
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        EPOCH.saturating_add(SignedDuration::from_secs(i64::from(self.0) * SECONDS)).fmt(f)
    }
}

impl std::str::FromStr for Day {
    type Err = BadInput;

    fn from_str(text: &str) -> Result<Self, BadInput> {
        // A moment stands for the UTC day that holds it.
        // Databases and git put a space before the zone.
        let joined = text.replace(" UTC", "Z").replace(" +", "+").replace(" -", "-");
        let moment = || joined.parse::<Timestamp>().ok().map(|moment| Offset::UTC.to_datetime(moment).date());
        let date = Date::strptime("%Y-%m-%d", text)
            .ok()
            .or_else(moment)
            .or_else(|| text.parse().ok().filter(|_| !text.contains('[')));
        let days = date.and_then(|date| u16::try_from(date.duration_since(EPOCH).as_secs() / SECONDS).ok());
        days.map(Self).ok_or_else(|| BadInput(format!("{text:?} is not a date from 1970 to 2148, such as 2027-01-31")))
    }
}

/// A date in JSON and TOML, and a number on the wire.
impl Serialize for Day {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Day {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
        } else {
            u16::deserialize(from).map(Self)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_stands_for_its_day_in_utc() {
        let days = ["2027-01-05", "2027-1-5", "2027-01-05T00:00:00Z", "2027-01-05 23:59", "2027-01-05T23:59:59.9Z"];
        let zoned = ["2027-01-06T01:00:00+02:00", "2027-01-04T22:00-05:00", "2027-01-04 22:00:00 -0500"];
        for text in days.into_iter().chain(zoned).chain(["2027-01-05 00:00:00 UTC"]) {
            assert_eq!(text.parse::<Day>().unwrap().to_string(), "2027-01-05", "{text}");
        }
        for text in [
            "2027-02-30",
            "2027-01-05T01:00[Asia/Tokyo]",
            "05/01/2027",
            "1969-12-31T23:59:59Z",
            "2027-01-05T25:00:00Z",
            "2200-01-01",
        ] {
            assert!(text.parse::<Day>().is_err(), "{text}");
        }
    }
}
