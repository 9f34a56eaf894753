//! How a program that carries a stream offers its steps again. The engine's own recoveries are tested against these.

use std::time::Duration;

/// How long an open stream waits for a circuit: an outage of two minutes, and then the longest wait between two tries.
pub const PATIENCE: Duration = Duration::from_secs(160);
/// The wait after a refusal.
pub const RETRY_WAIT: Duration = Duration::from_millis(500);
/// The first wait before a broken upload opens a new stream.
pub const FIRST_WAIT: Duration = Duration::from_millis(100);
