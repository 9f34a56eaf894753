//! A reporter's client: the host that gives `alibi-engine` its clocks, sockets, files and keys.
//!
//! Each module here imports only those below it.
//!
//! | Module | Owns |
//! |---|---|
//! | `app` | A reporter's home, and a [`Client`] for async code |
//! | `driver` | A [`Driver`], which runs any number of clients on one socket and one thread |
//! | `platform` | Clocks, addresses and storage: all that names an operating system |
//!
//! A program needs only [`Reporter::open`], [`Client::open`], [`Client::send`] and [`Client::close`], and their [`Error`].
//!
//! # Example
//!
//! ```no_run
#![doc = include_str!("../examples/send.rs")]
//! ```

mod app;
mod driver;
mod platform;

pub use alibi_base::{BadInput, Home};
pub use alibi_engine::{
    Bureaus, Consent, Event, Flow, Hiding, Offer, Outlook, Profile, Refusal, RestNews, bureau_names, retrying,
};
pub use alibi_prover::DEFAULT_MAX_UNPROVED;
pub use app::forecast::forecast_problem;
pub use app::handle::{Client, Found, NoReply, Status, Trip, Unfinished};
pub use app::join::{OldRelays, join, join_anew, join_with};
pub use app::message::{Error, Message, Receipt};
pub use app::passphrase;
pub use app::regions::forbid_also;
pub use app::reporter::{Reporter, Settings, read as read_home_file, write as write_home_file};
pub use app::town::Town;
pub use app::way_back::{find_hosts, find_invited_hosts};
pub use driver::{ClientId, Driver};
pub use platform::connections::use_http_proxy;
pub use platform::standing_counts::StandingCounts;
pub use platform::steadiness::timing;
