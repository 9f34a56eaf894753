//! A reporter's client: it builds circuits that can prove, sends round trips, and has their receipts saved.
//!
//! The `core` module decides everything for one client, with no I/O. A [`Driver`] runs any number of those on one
//! socket and one thread, and a [`Client`] runs one for async code.
//! Verdicts are left to `alibi-proof`, cells to `alibi-onion` and draws to [`chooser`].
//!
//! # Example
//!
//! ```no_run
#![doc = include_str!("../examples/send.rs")]
//! ```

pub mod chooser;
pub mod core;
mod driver;
mod event;
mod handle;
mod join;
mod keeping;
mod platform;
mod profile;
mod refusal;
mod reporter;
mod released;
mod store;
mod timers;
mod town;
pub mod transfer;
mod way_back;

pub use driver::{ClientId, Driver};
pub use event::{Event, Offer, Outlook};
pub use handle::{Client, NoReply, Status, Trip, Unfinished};
pub use join::{join, join_with};
pub use platform::steadiness::timing;
pub use profile::{Bureaus, DEFAULT_MAX_UNPROVED, Profile, bureau_names};
pub use refusal::Refusal;
pub use reporter::{Reporter, Settings};
pub use store::{Kept, Slot};
pub use town::Town;
pub use way_back::find_hosts;
