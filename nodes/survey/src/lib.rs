//! Landmarks and endpoints time the relays and each other.
//!
//! Each node is *watched* by its nearest surveyors, which learn whether it is alive, loaded or slow. Every surveyor
//! also *sweeps* the world, one relay in each area at a time, which shows the fast links and the lies about place.
//! Timings go to the planners, which decide who has fallen silent. A contradicted place goes straight to the directory.
//!
//! Each anchor also has a [`Timer`], whose times prove discs for those that have rebooted, and show a wrong survey.

mod driver;
mod hardware;
mod host;
mod keeper;
mod note;
mod places;
mod repeats;
mod schedule;
mod signs;
mod sounding;
mod surveyor;
mod targets;
mod timekeeping;
mod timer;
mod watch;

pub use alibi_directory::clocks::REBOOTS_VARIABLE;
pub use driver::{REPORT_EVERY, next_turn, run, start};
pub use host::MACHINE_VARIABLE;
pub use surveyor::Surveyor;
pub use timer::Timer;

#[cfg(test)]
mod tests;
