//! Linux and macOS.

use nix::time::ClockId;

/// Far less than any machine takes to sleep and wake.
pub const SHORTEST_SUSPEND_NS: u64 = 100_000;

/// The raw clock, and two that slew alike: the first stops in a suspend, and the second does not.
#[cfg(target_os = "linux")]
const CLOCKS: [ClockId; 3] = [ClockId::CLOCK_MONOTONIC_RAW, ClockId::CLOCK_MONOTONIC, ClockId::CLOCK_BOOTTIME];
#[cfg(target_os = "macos")]
const CLOCKS: [ClockId; 3] = {
    let awake = ClockId::from_raw(nix::libc::CLOCK_UPTIME_RAW);
    [awake, awake, ClockId::from_raw(nix::libc::CLOCK_MONOTONIC_RAW)]
};

pub fn raw_ns() -> u64 {
    read(CLOCKS[0])
}

/// The boot-time clock, and at least its lead over one that stops in a suspend.
pub fn boot_and_lead_ns() -> (u64, i64) {
    let (awake_ns, boot_ns) = (read(CLOCKS[1]), read(CLOCKS[2]));
    (boot_ns, boot_ns as i64 - awake_ns as i64)
}

pub fn thread_cpu_ns() -> u64 {
    read(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

/// Timers are fine already.
#[cfg(not(target_os = "linux"))]
pub fn sharpen_timers() {}

/// It asks the C library, as `std` does, so that whatever stands in for that library sets all of the clocks.
pub fn read(clock: ClockId) -> u64 {
    let time = clock.now().expect("the system has each of these clocks");
    time.tv_sec() as u64 * 1_000_000_000 + time.tv_nsec() as u64
}
