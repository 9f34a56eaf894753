//! The editor's side: reading the log, believing none of it unchecked, and saying what it shows.
//!
//! An [`Editor`] fetches [`Batch`]es, each rechecked in full. A [`Tally`] of them gives a [`Report`]. Receipts leave
//! as JSON lines, plain or in a sealed bundle, and [`verify_file`] checks either with no network.

mod batch;
mod bundle;
mod editor;
mod memory;
mod offline;
mod pages;
mod report;
mod tally;
pub mod viewer;

pub use alibi_log::Filter;
pub use batch::{Batch, Entry};
pub use bundle::{Bundle, fingerprint};
pub use editor::{Editor, Item, write_line};
pub use offline::{Checked, Trust, verify_file};
pub use report::{Fault, Finding, NOT_SHOWN, Report};
pub use tally::Tally;
