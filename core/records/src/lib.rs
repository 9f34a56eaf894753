//! The network's public records: its keys, who is in it, and the directory's signed snapshots.
//!
//! It opens no socket. [`receipts`] has what names these snapshots.

pub mod addresses;
pub mod anchor_file;
mod confirmation;
pub mod credential;
mod directory_keys;
mod disowned;
pub mod footing;
mod handed_out;
pub mod item;
pub mod keyholders;
pub mod masthead;
pub mod merkle;
mod network;
pub mod receipts;
pub mod registration;
pub mod roster;
mod scope;
pub mod snapshot;
mod stored;
pub mod succession;
pub mod verdict;
pub mod volunteers;
pub mod vouched;
pub mod witness;
pub mod word;

pub use confirmation::Confirmation;
pub use directory_keys::DirectoryKeys;
pub use disowned::Disowned;
pub use handed_out::HandedOut;
pub use network::{DirectoryReplica, Network, Retired, in_force};
pub use scope::Scope;
