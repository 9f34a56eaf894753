//! What the network's operator does: founding it, enrolling people and nodes, and looking after the replicas.
//!
//! The operator's folder holds every key. Nothing here reaches into another host: it writes a home folder for each
//! node, for the operator to copy there, and makes calls under the operator's key.

mod archive;
mod backups;
mod custody;
mod editors;
mod folder;
mod history;
mod homes;
mod host_keys;
mod instances;
mod keys;
mod layout;
mod lock;
mod names;
mod nodes;
mod orders;
mod peers;
mod people;
mod placing;
mod replicas;
mod reporters;
mod restoring;
mod retention;
mod revoked;
mod session;
mod siting;
mod status;
mod strays;
mod succession;
mod surveys;
mod unfinished;
mod vouching;
mod witnesses;

pub use backups::Trust;
pub use custody::Shortfalls;
pub use folder::Folder;
pub use keys::Changed;
pub use layout::{Layout, resolve};
pub use names::names_in;
pub use nodes::init;
pub use orders::reads_as_orders;
pub use people::Revoked;
pub use restoring::Restore;
pub use retention::{Pruning, Retention};
pub use session::Session;
pub use status::Status;
pub use surveys::{Resurvey, Surveyed};
