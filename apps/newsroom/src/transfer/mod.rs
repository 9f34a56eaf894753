//! What a reporter does with many round trips: a SOCKS5 proxy, and sending files.
//!
//! Both run on a [`Line`], which keeps one client's round trips within its window and counts what became of them. Circuits, verdicts
//! and receipts are the client's.

mod account;
mod allowance;
pub(crate) mod carrying;
mod contents;
mod estimate;
mod headway;
mod line;
pub mod proxy;
mod record;
mod released;
mod tally;
pub mod upload;

pub use account::{Account, Earlier, Gap};
pub use allowance::Allowance;
pub(crate) use carrying::News;
pub use estimate::Estimate;
pub use line::Line;
pub use tally::{Count, Tally};
