//! How the process that holds a replica is set up.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// Machines and disks have threads of their own, so these only move bytes.
const ASYNC_THREADS: usize = 4;

/// The runtime for a process that serves a replica. Call it once: it also sets how the process frees memory.
///
/// A buffer of over `reused_bytes` goes back to the system as soon as it is freed.
pub fn runtime(reused_bytes: i32) -> io::Result<Runtime> {
    alibi_net::memory::return_freed(reused_bytes);
    Builder::new_multi_thread().worker_threads(ASYNC_THREADS).enable_all().build()
}
