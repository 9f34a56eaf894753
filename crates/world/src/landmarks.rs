//! Where the cooperative's own machines stand.

use crate::{Place, Relay};

pub(crate) const COUNT: usize = SITES.len();
/// Packets a second: a gigabit and a half of full cells.
pub(crate) const CAPACITY: u32 = 150_000;
pub(crate) const OPERATOR: &str = "cooperative";

/// Hosting cities, ordered so that any first few are spread over the world.
const SITES: [(&str, f64, f64); 64] = [
    ("frankfurt", 50.11, 8.68),
    ("new-york", 40.71, -74.01),
    ("singapore", 1.35, 103.82),
    ("sao-paulo", -23.55, -46.63),
    ("madrid", 40.42, -3.70),
    ("johannesburg", -26.20, 28.05),
    ("tokyo", 35.68, 139.69),
    ("stockholm", 59.33, 18.07),
    ("milan", 45.46, 9.19),
    ("sydney", -33.87, 151.21),
    ("mumbai", 19.08, 72.88),
    ("los-angeles", 34.05, -118.24),
    ("nairobi", -1.29, 36.82),
    ("warsaw", 52.23, 21.01),
    ("paris", 48.86, 2.35),
    ("lagos", 6.52, 3.38),
    ("athens", 37.98, 23.73),
    ("bogota", 4.71, -74.07),
    ("london", 51.51, -0.13),
    ("dubai", 25.20, 55.27),
    ("amsterdam", 52.37, 4.90),
    ("lisbon", 38.72, -9.14),
    ("toronto", 43.65, -79.38),
    ("mexico-city", 19.43, -99.13),
    ("vienna", 48.21, 16.37),
    ("reykjavik", 64.15, -21.94),
    ("dakar", 14.72, -17.47),
    ("santiago", -33.45, -70.67),
    ("jakarta", -6.21, 106.85),
    ("cairo", 30.04, 31.24),
    ("bucharest", 44.43, 26.10),
    ("oslo", 59.91, 10.75),
    ("marseille", 43.30, 5.37),
    ("fortaleza", -3.73, -38.53),
    ("manila", 14.60, 120.98),
    ("chicago", 41.88, -87.63),
    ("perth", -31.95, 115.86),
    ("casablanca", 33.57, -7.59),
    ("helsinki", 60.17, 24.94),
    ("dublin", 53.35, -6.26),
    ("miami", 25.76, -80.19),
    ("seattle", 47.61, -122.33),
    ("seoul", 37.57, 126.98),
    ("bangkok", 13.76, 100.50),
    ("colombo", 6.93, 79.86),
    ("cape-town", -33.92, 18.42),
    ("buenos-aires", -34.60, -58.38),
    ("auckland", -36.85, 174.76),
    ("palermo", 38.12, 13.36),
    ("copenhagen", 55.68, 12.57),
    ("lima", -12.05, -77.04),
    ("panama", 8.98, -79.52),
    ("halifax", 44.65, -63.57),
    ("taipei", 25.03, 121.57),
    ("tbilisi", 41.72, 44.79),
    ("djibouti", 11.59, 43.15),
    ("accra", 5.60, -0.19),
    ("port-louis", -20.16, 57.50),
    ("dallas", 32.78, -96.80),
    ("honolulu", 21.31, -157.86),
    ("almaty", 43.24, 76.89),
    ("luanda", -8.84, 13.23),
    ("suva", -18.14, 178.44),
    ("belgrade", 44.79, 20.45),
];

/// Frankfurt, Amsterdam and Zurich; then Paris and Vienna for groups of five.
pub(crate) const DATA_CENTRES: [Place; 5] = [
    Place::new(50.11, 8.68),
    Place::new(52.37, 4.90),
    Place::new(47.38, 8.54),
    Place::new(48.86, 2.35),
    Place::new(48.21, 16.37),
];

/// The first `count` built-in landmarks.
pub(crate) fn built_in(count: usize) -> impl Iterator<Item = Relay> {
    SITES.into_iter().take(count).map(|(city, lat, lon)| Relay::landmark(format!("lm-{city}"), Place::new(lat, lon)))
}
