//! Points on the WGS84 ellipsoid, and the geodesics between them.

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use geographiclib_rs::{DirectGeodesic, Geodesic, InverseGeodesic};
use serde::{Deserialize, Serialize};

static WGS84: LazyLock<Geodesic> = LazyLock::new(Geodesic::wgs84);

/// A point in WGS84 degrees. Serialised as `[lat, lon]`, and equal only to the very same bits.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(from = "[f64; 2]", into = "[f64; 2]")]
pub struct Place {
    pub lat: f64,
    pub lon: f64,
}

impl Place {
    pub const fn new(lat: f64, lon: f64) -> Self {
        Self { lat, lon }
    }

    /// The length of the geodesic to `other`.
    pub fn distance_m(self, other: Self) -> f64 {
        WGS84.inverse(self.lat, self.lon, other.lat, other.lon)
    }

    /// Where a geodesic ends that leaves on a bearing in degrees from north.
    pub fn travel(self, bearing: f64, distance_m: f64) -> Self {
        let (lat, lon) = WGS84.direct(self.lat, self.lon, bearing, distance_m);
        Self { lat, lon }
    }

    /// The geodesic to `other` as points, both ends included, at most `step_m` apart.
    pub fn geodesic(self, other: Self, step_m: f64) -> impl Iterator<Item = Self> {
        let (length, bearing, _, _): (f64, f64, f64, f64) = WGS84.inverse(self.lat, self.lon, other.lat, other.lon);
        let steps = (length / step_m).ceil().max(1.0);
        let inner = (1..steps as u32).map(move |step| self.travel(bearing, length * f64::from(step) / steps));
        [self].into_iter().chain(inner).chain([other])
    }

    /// The 1° cell that holds this place, as whole degrees of its south-west corner.
    pub fn cell(self) -> (i16, i16) {
        (self.lat.floor() as i16, self.lon.floor() as i16)
    }

    /// Rounded to four decimals (11 m), as tables print it.
    pub fn rounded(self) -> Self {
        Self::new((self.lat * 1e4).round() / 1e4, (self.lon * 1e4).round() / 1e4)
    }

    fn bits(self) -> (u64, u64) {
        (self.lat.to_bits(), self.lon.to_bits())
    }
}

impl PartialEq for Place {
    fn eq(&self, other: &Self) -> bool {
        self.bits() == other.bits()
    }
}

impl Eq for Place {}

impl Hash for Place {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bits().hash(state);
    }
}

impl From<[f64; 2]> for Place {
    fn from([lat, lon]: [f64; 2]) -> Self {
        Self { lat, lon }
    }
}

impl From<Place> for [f64; 2] {
    fn from(place: Place) -> Self {
        [place.lat, place.lon]
    }
}
