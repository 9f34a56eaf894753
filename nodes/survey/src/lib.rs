//! Landmarks and endpoints time the relays and each other.
//!
//! Each node is *watched* by its nearest surveyors, which learn whether it is alive, loaded or slow. Every surveyor
//! also *sweeps* the world, one relay in each area at a time, which shows the fast links and the lies about place.
//! Timings go to the planners, which decide who has fallen silent. A contradicted place goes straight to the directory.
//!
//! Each anchor must also keep confirming its own place, by its times to the anchors around it, and looks out for any
//! that answers too soon.

mod driver;
mod handover;
mod informer;
mod keeper;
mod lookout;
mod note;
mod place_check;
mod places;
mod schedule;
mod signs;
mod surveyor;
mod targets;
mod teller;
mod testifier;
mod timekeeping;
mod tracker;
mod vetting;
mod witness;

pub use driver::{REPORT_EVERY, next_turn, run, start};
pub use lookout::Lookout;
pub use places::Timed;
pub use surveyor::Surveyor;
pub use teller::Teller;

#[cfg(test)]
mod tests;
