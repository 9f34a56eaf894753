//! How the process that holds a replica is set up.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};

/// Machines and disks have threads of their own, so these only move bytes.
const ASYNC_THREADS: usize = 4;

/// The runtime for a process that serves a replica. Call it once: it also sets how the process frees memory.
///
/// A buffer of over `reused_bytes` goes back to the system as soon as it is freed.
pub fn runtime(reused_bytes: i32) -> io::Result<Runtime> {
    alibi_net::memory::return_freed(reused_bytes);
    // The disk's threads wake Raft through the global queue, which busy workers would otherwise starve.
    Builder::new_multi_thread().worker_threads(ASYNC_THREADS).global_queue_interval(2).enable_all().build()
}

/// How long this runtime's threads have been at work, or waiting for a core to do it.
pub(crate) fn busy_time() -> Duration {
    let metrics = Handle::current().metrics();
    (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum()
}
