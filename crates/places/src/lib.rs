//! Places and policies as people type them: city and country names, groups such as `five-eyes`, and GeoJSON areas.
//!
//! A name is either understood in exactly one way or refused with the cause. Nothing here enters a verdict.

mod cities;

pub use cities::{City, cities};
