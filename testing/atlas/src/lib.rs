//! The lab's own geography: WGS84 geodesics, bare country outlines and cities.
//!
//! It shares no code and no data with the proof, so that it can judge it. Its outlines are Natural Earth's, without
//! margins, disputed land or missing islands, and its detours are real paths through their vertices. Both err long,
//! so a sound bound never exceeds one from here.

mod country;
mod data;
mod outline;
mod place;
mod sphere;

pub use country::{Countries, Country, UnknownCountry};
pub use data::{City, cities};
pub use outline::{Outline, countries_at, countries_crossed};
pub use place::Place;
pub use sphere::Vector;
