//! The editor's side: reading the log, and believing none of it unchecked.
//!
//! An [`Editor`] fetches [`Batch`]es, each rechecked in full. What they show, and the files that they leave in, are
//! left to `alibi-verify`.

mod batch;
mod editor;
mod loans;
mod memory;
mod output;
mod pages;
pub mod viewer;

pub use alibi_records::receipts::Filter;
pub use batch::{Batch, Entry};
pub use editor::{Editor, Item, Reading, write_line};
pub use loans::Loans;
pub use memory::Memory;
pub use output::Output;
