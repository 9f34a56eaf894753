//! Ordered, reliable byte streams made only of round trips.
//!
//! The *near* half runs at the client, beside a program's connection. The *far* half runs at the endpoint, beside a
//! service's. Bytes move only in an exchange that the near half starts, so each belongs to a timed, receipted round
//! trip. A lost exchange is sent again unchanged, by whatever circuit there is by then. It names the connection that
//! the stream was opened on, and no other takes it.
//!
//! An idle stream has no exchange in flight. When the far half has news, it rings a *bell*, which carries no payload.
//! The size of pieces, pacing, retries and verdicts are left to the [`Carrier`].
#![cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only an endpoint has the far half"))]

#[cfg(target_os = "linux")]
mod far;
#[cfg(feature = "fuzzing")]
pub mod fuzz;
pub mod keyed;
mod near;
mod owner;
mod queue;
mod reassembly;

pub use alibi_protocol::streams::{ENVELOPE_BYTES, EXPIRY, PIECE_BYTES};
#[cfg(target_os = "linux")]
pub use far::{Bell, Streams};
pub use near::{Amend, Carrier, Program, Proof, Stream, StreamError};
pub use owner::{FarEnd, Guests, Stranger};

/// The bytes that the far half holds for each direction of a stream, at first and at most. It grows with what is in flight.
const WINDOW_BYTES: u64 = 64 * PIECE_BYTES as u64;
const WIDEST_WINDOW_BYTES: u64 = 16 * WINDOW_BYTES;
/// The window while the endpoint is short of memory, and so all that the near half may assume.
const LEAST_WINDOW_BYTES: u64 = 2 * PIECE_BYTES as u64;
/// An exchange's number is less than this far above its floor.
const MAX_EXCHANGES: u64 = 8192;

/// Makes the peer see a reset when the connection is dropped, so that it cannot take a cut stream for a whole one.
fn reset_on_drop(connection: &tokio::net::TcpStream) {
    // This fails only if the connection is already gone.
    connection.set_zero_linger().ok();
}

/// Tells the peer that it has been sent everything. From here on a close no longer discards what is still queued.
///
/// Connections start with zero linger, so that the death of this process resets them too.
pub async fn end_cleanly(writer: &mut tokio::net::tcp::WriteHalf<'_>) -> std::io::Result<()> {
    rustix::net::sockopt::set_socket_linger(writer.as_ref(), None)?;
    tokio::io::AsyncWriteExt::shutdown(writer).await
}
