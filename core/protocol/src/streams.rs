//! The limits of a stream that both its halves and a client's engine go by.

use std::time::Duration;

/// The most that a request or a reply adds to its bytes.
pub const ENVELOPE_BYTES: usize = 48;
/// The most that one exchange ever carries each way.
pub const PIECE_BYTES: usize = 32_000;
/// The far half forgets a stream of which it has heard nothing for this long.
pub const EXPIRY: Duration = Duration::from_secs(600);
