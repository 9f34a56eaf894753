//! An endpoint: where circuits end, at a surveyed place.
//!
//! It forwards requests to listed TCP services, and is a client's only way to the directory, the planners and the
//! log. Each thread owns a socket and the circuits that arrive on it, and shares nothing on a round trip's path.

mod ailments;
mod backend;
mod caller;
mod checkup;
mod config;
mod connecting;
mod control;
mod errands;
mod exit;
mod flood;
mod framed;
mod greeted;
mod inboxes;
mod leases;
mod newsroom;
mod node;
mod off_site;
mod once;
mod peers;
mod porch;
mod reach;
mod reception;
mod running;
mod saves;
mod services;
mod shares;
mod stored;
mod strangers;
mod summary;
mod tally;
mod worker;

pub use config::{Config, Protocol, Service};
pub use control::Question;
pub use leases::{Directory, lease, read_patience};
pub use node::run;
pub use once::Senders;
pub use reception::{Asker, Errand, Reception, Waiting};
pub use stored::{Lost, lost_items};
pub use summary::Summary;
