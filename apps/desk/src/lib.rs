//! An editor's desk: fetching her stories' items from every bureau, and replying to their senders.
//!
//! No proof covers her way to a bureau, so all that takes it is sealed. The desk prints nothing: a sender's words are
//! only text, and whoever shows them must keep them so.

mod bureau;
mod certify;
mod desk;
mod fetch;
mod memory;
mod missing;
mod remote;
mod reply;
mod take;

pub use bureau::Unreached;
pub use certify::Facts;
pub use desk::{Desk, Item};
pub use fetch::{Fetched, Report, Unfetched};
pub use missing::{Absence, Absent};
pub use reply::Replied;
