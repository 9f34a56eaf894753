//! Giving freed memory back to the system.

/// Call it once. A buffer of over `reused_bytes` goes back as soon as it is freed, and the rest within seconds.
///
/// glibc keeps each thread's heap at the largest that it ever was, and allows more slack with each large buffer that it
/// sees freed. Left alone, a node's memory would rise with each burst of work, and never fall.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
pub fn return_freed(reused_bytes: i32) {
    use nix::libc;

    // A fixed time would keep step with a node's own rounds for many minutes, and trim only when least is free.
    const TRIM_AFTER_MS: std::ops::Range<u64> = 5_000..15_000;
    // What each heap may keep free at its top, where trimming does not reach. Any burst of work can add a heap.
    const SLACK_BYTES: i32 = 512 << 10;
    // SAFETY: these take no pointers, and lock the heaps that they work on.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, reused_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, SLACK_BYTES);
    }
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(std::time::Duration::from_millis(rand::random_range(TRIM_AFTER_MS)));
            // SAFETY: as above.
            unsafe { libc::malloc_trim(0) };
        }
    });
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn return_freed(_: i32) {}
