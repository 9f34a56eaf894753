//! Cells and circuits: onion encryption over UDP in which every payload cell is timed.
//!
//! A *circuit* runs from a [`ClientCircuit`] through three to six [`Relay`]s to an [`Endpoint`]. It carries timed round
//! trips, probes, and unreliable control messages. `docs/internals/wire.md` has the timing argument.
//!
//! Nothing here does I/O or reads a clock, and nothing here judges a timing. Callers owe it one rule:
//! **the `now` given with a packet is read after that packet was received, and packets that a call hands out
//! are sent after its `now` was read.** Any further delay then only lengthens a measured time.

mod channel;
pub mod client;
mod control;
mod create;
pub mod crowd;
mod early;
pub mod endpoint;
mod frame;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzz;
mod hop;
mod keys;
mod layer;
mod link;
mod message;
mod noise;
mod pace;
mod packet;
mod question;
pub mod relay;
mod shape;
mod stamping;
pub mod survey;
mod timing;
pub mod watch;

use std::time::Duration;

pub use client::ClientCircuit;
pub use endpoint::Endpoint;
pub use keys::{Binding, NodeKeys};
pub use pace::Pacer;
pub use packet::{CELL_BYTES, Direction, Incoming, LinkId, Outgoing, Purpose};
pub use relay::Relay;
pub use timing::has_slept;

/// The room for each stamp after the layers of a forward cell.
pub const STAMP_BYTES: usize = channel::TAG_BYTES;
/// The longest request or reply.
pub const MAX_MESSAGE_BYTES: usize = 64 * CHUNK_BYTES;
/// The most payload that one cell carries. Long circuits carry [a little less](client::Route::chunk_bytes).
pub const CHUNK_BYTES: usize = 1024;
/// The longest control message.
pub const MAX_CONTROL_BYTES: usize = 32 * 1024;
/// The longest hello that fits every circuit. Short ones have [more room](client::Route::hello_room).
pub const MAX_HELLO_BYTES: usize = 170;
/// The longest welcome or reason for a refusal.
pub const MAX_GREETING_BYTES: usize = 512;
/// A round trip or probe may start only while the oldest unfinished one is fewer than this many before it.
pub const WINDOW: u32 = 8192;
/// Relays and endpoints forget a circuit on which the client has sent nothing for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(180);

/// Why a message was not queued. Nothing of it leaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the circuit is not open")]
    NotOpen,
    #[error("the circuit carries no payload")]
    NoPayload,
    #[error("{bytes} bytes are more than the limit of {limit}")]
    TooLong { bytes: usize, limit: usize },
    #[error("too much is already waiting on the circuit")]
    Full,
    #[error("a circuit has three to six relays, and its entry does not stamp")]
    BadRoute,
}

impl SendError {
    fn check_length(message: &[u8], limit: usize) -> Result<(), Self> {
        if message.len() > limit { Err(Self::TooLong { bytes: message.len(), limit }) } else { Ok(()) }
    }
}
