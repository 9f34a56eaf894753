//! How the process that holds a replica is set up.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// Machines and disks have threads of their own, so these only move bytes.
const ASYNC_THREADS: usize = 4;

/// The runtime for a process that serves a replica. Call it once: it also sets how the process frees memory.
///
/// A buffer of over `reused_bytes` goes back to the system as soon as it is freed.
#[cfg_attr(not(target_env = "gnu"), allow(unused_variables))]
pub fn runtime(reused_bytes: i32) -> io::Result<Runtime> {
    #[cfg(target_env = "gnu")]
    return_freed_memory(reused_bytes);
    Builder::new_multi_thread().worker_threads(ASYNC_THREADS).enable_all().build()
}

/// glibc keeps each thread's heap at the largest that it ever was, and allows more slack with each large buffer that it
/// sees freed. Batches pass through many threads, so left alone, a replica's memory creeps up for hours.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn return_freed_memory(reused_bytes: i32) {
    const TRIM_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);
    // What each heap may keep free at its top, where trimming does not reach. Any burst of work can add a heap.
    const SLACK_BYTES: i32 = 512 << 10;
    // SAFETY: these take no pointers, and lock the heaps that they work on.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, reused_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, SLACK_BYTES);
    }
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(TRIM_INTERVAL);
            // SAFETY: as above.
            unsafe { libc::malloc_trim(0) };
        }
    });
}
