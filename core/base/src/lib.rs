//! What every other crate shares: keys, hashes, time stamps, encoding and a node's home folder.
//!
//! It knows nothing of geography, circuits or receipts, and opens no socket.

mod bytes;
pub mod checksummed;
pub mod codec;
mod delivery;
pub mod files;
mod hash;
mod home;
mod in_use;
mod keys;
pub mod planted;
pub mod plural;
mod prefetch;
mod private;
mod shares;
mod stamp;
pub mod stderr;
pub mod system;
pub mod version;
pub mod wire;

pub use delivery::{Delivery, Heard, Span};
pub use hash::Hash;
pub use home::Home;
pub use in_use::InUse;
pub use keys::{Identity, Peer, PublicKey, Signature};
pub use prefetch::prefetch;
pub use private::Private;
pub use shares::Shares;
pub use stamp::Stamp;

/// The user's mistake, as opposed to the network's or ours. The command line exits 2 on it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

impl BadInput {
    pub fn new(cause: impl std::fmt::Display) -> Self {
        Self(cause.to_string())
    }
}
