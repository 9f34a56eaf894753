//! The lab's judge. It checks promises P1 to P6 against what clients sent and were told, the routes that packets
//! truly took, and the log's receipts; works out how many round trips could have proved; and writes the report.
//!
//! It shares no code or data with the product: distances come from GeographicLib, and borders from `alibi-atlas`.
//! It leaves signatures and log inclusion to the product's own audit.

mod blows;
mod ceiling;
mod comparison;
mod exposure;
mod faults;
mod freshness;
mod inequality;
mod judge;
mod measures;
mod offer;
mod records;
mod report;
mod rests;
mod routes;
mod sent_trips;
mod snapshots;
mod stops;
mod summary;
mod timeline;
mod whole_run;

pub use exposure::Cargo;
pub use faults::Fault;
pub use judge::Judge;
pub use records::{Disc, Outcome, Receipt, Route, Sent, Terms, Timing, Trip, TripId};
pub use report::{Costs, Report};
pub use rests::{Probe, Rests};
pub use summary::{Reasons, Summary};
pub use whole_run::WholeRun;
