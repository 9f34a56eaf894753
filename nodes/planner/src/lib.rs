//! The planner process, and the handle by which endpoints and surveyors reach the planners.
//!
//! A planner keeps nothing on disk. It follows the directory, hears from the surveyors, and can answer any request;
//! callers split the goals among planners only so that each works out the geometry of its own share.

mod accounts;
mod admission;
mod calling;
mod calls;
mod desk;
mod hub;
mod intake;
mod map;
mod node;
mod planners;
mod planning;
#[cfg(test)]
mod tests;

pub use admission::Admission;
pub use calls::{GetAlarms, ReadsDirectory};
pub use desk::NEWS_EVERY;
pub use hub::sample_feedback;
pub use map::{Alarm, Area, Briefing, Map, Report, Way};
pub use node::run;
pub use planners::{Planners, own_and_others, ranked};
pub use planning::{Addition, Demand, Expected, Gains, Lot, Planning, Settings, Settings as Config, Siting};
