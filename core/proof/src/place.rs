//! Points on WGS84, and discs that surely hold a node.

use std::fmt;
use std::str::FromStr;

use alibi_base::BadInput;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::globe::GEOCENTRIC;
use crate::sphere::Angle;
use crate::{AtLeast, AtMost};

const UNITS_PER_DEGREE: f64 = 1e7;
const MEAN_RADIUS_M: f64 = 6_371_009.0;

/// A valid WGS84 position, in units of 1e-7 degree. In JSON and TOML it is `lat` and `lon`, in degrees.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Point {
    lat_e7: i32,
    lon_e7: i32,
}

/// Everything within a distance of a point. In JSON and TOML it is `lat`, `lon` and `radius_m`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disc {
    pub centre: Point,
    pub radius_m: u32,
}

impl Point {
    pub fn from_degrees(lat: f64, lon: f64) -> Result<Self, BadInput> {
        for (name, value, limit) in [("latitude", lat, 90.0), ("longitude", lon, 180.0)] {
            if !(-limit..=limit).contains(&value) {
                return Err(BadInput(format!("{name} {value} is not between -{limit} and {limit}")));
            }
        }
        Ok(Self { lat_e7: (lat * UNITS_PER_DEGREE).round() as i32, lon_e7: (lon * UNITS_PER_DEGREE).round() as i32 })
    }

    pub fn lat(self) -> f64 {
        f64::from(self.lat_e7) / UNITS_PER_DEGREE
    }

    pub fn lon(self) -> f64 {
        f64::from(self.lon_e7) / UNITS_PER_DEGREE
    }

    /// A lower bound on every real path to the other point, within 0.6% of the WGS84 geodesic. Proofs use
    /// [`crate::Borders::distance`].
    pub fn distance(self, other: Self) -> AtLeast {
        GEOCENTRIC.distance(self, other)
    }

    /// The geodesic's length to within 0.25% either way. For predictions, never for proofs.
    pub fn approx_distance_m(self, other: Self) -> f64 {
        GEOCENTRIC.direction(self).angle(GEOCENTRIC.direction(other)) * MEAN_RADIUS_M
    }

    /// The unit vector from the Earth's centre, for callers that compare very many pairs by dot product.
    pub fn unit_vector(self) -> [f64; 3] {
        GEOCENTRIC.direction(self).0
    }
}

impl Disc {
    /// The radius of a client's disc.
    pub const COARSE_RADIUS_M: u32 = 15_000;

    pub fn new(centre: Point, radius_m: u32) -> Self {
        Self { centre, radius_m }
    }

    /// The grid disc that stands for a client's exact place in receipts.
    ///
    /// Rows are 0.125° (14 km) high and their cells no wider, so the place is within 10 km of the centre, and the
    /// disc also holds everything within 5 km of it.
    pub fn coarse(place: Point) -> Self {
        const ROWS: f64 = 1440.0;
        let middle = |value: f64, span: f64, cells: f64| {
            (((value / span + 0.5) * cells).floor().min(cells - 1.0) + 0.5) / cells * span - span / 2.0
        };
        let lat = middle(place.lat(), 180.0, ROWS);
        let widest = Angle::from_degrees(lat.abs() - 90.0 / ROWS).cos;
        let lon = middle(place.lon(), 360.0, (2.0 * ROWS * widest).ceil());
        Self::new(Point::from_degrees(lat, lon).expect("a cell's middle is on the map"), Self::COARSE_RADIUS_M)
    }

    pub fn radius(self) -> AtMost {
        AtMost::new(self.radius_m)
    }

    /// A lower bound on every real path from anywhere in this disc to anywhere in the other.
    pub fn distance(self, other: Self) -> AtLeast {
        self.centre.distance(other.centre) - self.radius() - other.radius()
    }
}

impl From<Point> for Disc {
    fn from(centre: Point) -> Self {
        Self::new(centre, 0)
    }
}

impl fmt::Display for Point {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{},{}", self.lat(), self.lon())
    }
}

/// Reads `LAT,LON` in degrees.
impl FromStr for Point {
    type Err = BadInput;
    fn from_str(text: &str) -> Result<Self, BadInput> {
        let degrees = text.split_once(',').and_then(|(lat, lon)| lat.trim().parse().ok().zip(lon.trim().parse().ok()));
        let (lat, lon) = degrees.ok_or_else(|| BadInput(format!("{text:?} is not LAT,LON, such as 52.52,13.40")))?;
        Self::from_degrees(lat, lon)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PointText {
    lat: f64,
    lon: f64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DiscText {
    lat: f64,
    lon: f64,
    radius_m: u32,
}

impl Serialize for Point {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            PointText { lat: self.lat(), lon: self.lon() }.serialize(to)
        } else {
            (self.lat_e7.to_le_bytes(), self.lon_e7.to_le_bytes()).serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Point {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let PointText { lat, lon } = if from.is_human_readable() {
            PointText::deserialize(from)?
        } else {
            let (lat, lon) = Deserialize::deserialize(from)?;
            let unchecked = Self { lat_e7: i32::from_le_bytes(lat), lon_e7: i32::from_le_bytes(lon) };
            PointText { lat: unchecked.lat(), lon: unchecked.lon() }
        };
        Self::from_degrees(lat, lon).map_err(D::Error::custom)
    }
}

impl Serialize for Disc {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            DiscText { lat: self.centre.lat(), lon: self.centre.lon(), radius_m: self.radius_m }.serialize(to)
        } else {
            (self.centre, self.radius_m).serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Disc {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            let DiscText { lat, lon, radius_m } = DiscText::deserialize(from)?;
            Ok(Self::new(Point::from_degrees(lat, lon).map_err(D::Error::custom)?, radius_m))
        } else {
            Deserialize::deserialize(from).map(|(centre, radius_m)| Self::new(centre, radius_m))
        }
    }
}
