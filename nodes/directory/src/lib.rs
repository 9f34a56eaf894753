//! The directory: a Raft group that keeps the members, takes registrations and publishes signed snapshots.
//!
//! [`run`] is a replica. Other nodes keep up through a [`Follower`], and the operator makes changes through
//! an [`Admin`]. Timing the relays is left to the surveyors, who report only what should be dropped.

mod admin;
mod admissions;
mod bookmark;
mod bureaus;
pub mod calls;
mod checkup;
pub mod clocks;
mod date;
pub mod desk;
mod follower;
mod gauges;
mod head;
mod history;
mod inheriting;
mod joinings;
pub mod key_changes;
mod ledger;
mod listed_keys;
mod listing;
pub mod marks;
mod node;
mod reads;
mod registry;
mod reporters;
mod restoring;
pub mod retention;
pub mod running;
mod second_address;
mod sites;
mod state;
mod succession;
pub mod surveys;
mod trail;
mod view;
pub mod vouching;

pub use admin::{Admin, disowned, log_shards};
pub use admissions::Admissions;
pub use alibi_replica::GroupError as Error;
pub use bookmark::Bookmark;
pub use bureaus::{Deposit, Former, Limit};
pub use checkup::{Checkup, Examine, StoresFound};
pub use follower::{Follower, Read, Update};
pub use head::Legacy;
pub use ledger::{Ledger, Order};
pub use listed_keys::{ListedKeys, Successions};
pub use listing::{Application, Fault, Finding, Listing};
pub use marks::Marker;
pub use node::signing::GetHostKey;
pub use node::{Config, FOLLOW_WAIT, PUBLISH_INTERVAL, VOLUNTEERS_INTERVAL, create, run};
pub use reporters::{Book, Headcount, Page, Table};
pub use restoring::{Restoring, Seen, ledger_in, view_in};
pub use sites::same_site;
pub use view::{Event, View};
