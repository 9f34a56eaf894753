//! Landmarks and endpoints time the relays and each other.
//!
//! Each node is *watched* by its nearest surveyors, which learn whether it is alive, loaded or slow. Every surveyor
//! also *sweeps* the world, one relay in each area at a time, which shows the fast links and the lies about place.
//! Timings go to the planners, which decide who has fallen silent. A contradicted place goes straight to the directory.

mod driver;
mod places;
mod schedule;
mod surveyor;
mod targets;
mod vetting;

pub use driver::{run, start};
pub use surveyor::Surveyor;

#[cfg(test)]
mod tests;
