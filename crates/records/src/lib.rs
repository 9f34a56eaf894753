//! The network's public records: its keys, who is in it, and the directory's signed snapshots.
//!
//! It opens no socket. Receipts, which name these snapshots, have a crate of their own.

mod footing;
pub mod merkle;
mod network;
pub mod registration;
pub mod roster;
pub mod snapshot;

pub use footing::Footing;
pub use network::{DirectoryReplica, Network};
