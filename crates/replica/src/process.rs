//! How the process that holds a replica is set up.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// Machines and disks have threads of their own, so these only move bytes.
const ASYNC_THREADS: usize = 4;

/// The runtime for a process that serves a replica. Call it once: it also sets how the process frees memory.
pub fn runtime() -> io::Result<Runtime> {
    #[cfg(target_env = "gnu")]
    return_freed_memory();
    Builder::new_multi_thread().worker_threads(ASYNC_THREADS).enable_all().build()
}

/// glibc keeps each thread's heap at the largest that it ever was, and allows more slack with each large buffer that it
/// sees freed. Batches pass through many threads, so left alone, a replica's memory creeps up for hours.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn return_freed_memory() {
    /// A larger buffer goes back to the system as soon as it is freed.
    const LARGEST_ON_A_HEAP: i32 = 4 << 20;
    const SLACK_A_HEAP: i32 = 8 << 20;
    const TRIM_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);
    // SAFETY: these take no pointers, and lock the heaps that they work on.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGEST_ON_A_HEAP);
        libc::mallopt(libc::M_TRIM_THRESHOLD, SLACK_A_HEAP);
    }
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(TRIM_INTERVAL);
            // SAFETY: as above.
            unsafe { libc::malloc_trim(0) };
        }
    });
}
