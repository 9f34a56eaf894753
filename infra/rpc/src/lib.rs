//! Typed calls among the cooperative's nodes, over QUIC with Ed25519 keys pinned both ways.
//!
//! A [`Node`] is one UDP port that both makes and serves calls. Each call is one QUIC stream, so a long poll or a large
//! reply delays no other. A call is tried once, and again only if it took a connection to an earlier run of its peer.
//! Other retries are left to the caller.

mod congestion;
mod dial;
mod frame;
mod gateway;
mod link;
mod node;
mod passing;
mod release;
mod serve;
mod timers;
mod tls;
mod transport;

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use gateway::Gateway;
pub use node::{Line, Node, Packets};
pub use release::GetRelease;
pub use timers::next_beat;

/// A request, with the reply that it gets.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Names the call on the wire, as in `"log.submit"`. A released call keeps its shape, and gains only [extras](alibi_base::wire).
    const NAME: &'static str;
    /// The most bytes that an encoded request may take, beside the room for extras. A longer one is refused unread.
    const MAX_REQUEST: usize = 64 << 10;
    /// The most bytes that an encoded reply may take.
    const MAX_REPLY: usize = 1 << 20;

    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// How long the peer may hold a long poll, during which its silence means nothing. If that is several seconds, its
    /// connection counts as idle, and its peer's death takes longer to show.
    fn held_for(&self) -> Duration {
        Duration::ZERO
    }
}

/// Why a call got no reply. After `TimedOut` or `Unreachable` it may or may not have been carried out.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("no reply in time")]
    TimedOut,
    #[error("unreachable: {0}")]
    Unreachable(String),
    #[error("the node at that address has another key")]
    WrongKey,
    #[error("the peer does not allow this key to do that")]
    Denied,
    #[error("the peer is not ready: it is starting, catching up, or cut off from the directory")]
    NotReady,
    #[error("the peer is cut off from the directory, so it cannot tell whether this key may still do that")]
    CutOff,
    #[error(
        "the peer does not serve this call: unless it is still starting, it runs another release; upgrade the older"
    )]
    UnknownCall,
    #[error("the message is over its size limit")]
    TooLarge,
    #[error("a message could not be read, so the peer may run another release; upgrade the older")]
    Malformed,
}
