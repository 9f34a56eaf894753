//! A reporter's client: it builds circuits that can prove, sends round trips, and has their receipts saved.
//!
//! What a proof rests on is left to `alibi-prover`. Each module here imports only those below it.
//!
//! | Module | Owns |
//! |---|---|
//! | `app` | A reporter's home, a [`Client`] for async code, files and the proxy |
//! | `driver` | A [`Driver`], which runs any number of clients on one socket and one thread |
//! | [`engine`] | One client's wiring, with no I/O |
//! | `routing` | Plans, choosing, dialling, leases' renewal, and each circuit's role and health |
//! | `congestion` | What a client has measured of its path, and how fast it lets cells out |
//! | `platform` | Clocks, addresses and storage: all that names an operating system |
//!
//! # Example
//!
//! ```no_run
#![doc = include_str!("../examples/send.rs")]
//! ```

mod app;
mod attempt;
mod congestion;
mod driver;
pub mod engine;
mod event;
mod platform;
mod profile;
mod refusal;
mod routing;
mod turn;

pub use alibi_prover::DEFAULT_MAX_UNPROVED;
pub use app::forecast::forecast_problem;
pub use app::handle::{Client, NoReply, Status, Trip, Unfinished};
pub use app::join::{OldRelays, join, join_anew, join_with};
pub use app::reporter::{Reporter, Settings};
pub use app::town::Town;
pub use app::transfer;
pub use app::way_back::find_hosts;
pub use app::{loan, mail, passphrase};
pub use driver::{ClientId, Driver};
pub use event::{Event, Flow, Offer, Outlook};
pub use platform::steadiness::timing;
pub use platform::store::{Kept, Slot};
pub use profile::{Bureaus, Hiding, Profile, bureau_names};
pub use refusal::Refusal;
pub use routing::chooser;
