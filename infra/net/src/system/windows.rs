//! Windows. Its one fine clock runs on in a suspend, and the two that show a suspend move in steps of 16 ms.
#![expect(unsafe_code, reason = "no well-kept library offers these clocks safely")]

use std::sync::Once;

use windows_sys::Win32::Foundation::FILETIME;
use windows_sys::Win32::Media::timeBeginPeriod;
use windows_sys::Win32::System::Performance::{QueryPerformanceCounter, QueryPerformanceFrequency};
use windows_sys::Win32::System::SystemInformation::GetTickCount64;
use windows_sys::Win32::System::Threading::{
    GetCurrentProcess, GetCurrentThread, GetThreadTimes, PROCESS_POWER_THROTTLING_CURRENT_VERSION,
    PROCESS_POWER_THROTTLING_IGNORE_TIMER_RESOLUTION, PROCESS_POWER_THROTTLING_STATE, ProcessPowerThrottling,
    SetProcessInformation,
};
use windows_sys::Win32::System::WindowsProgramming::QueryUnbiasedInterruptTime;

/// Several of those steps.
pub const SHORTEST_SUSPEND_NS: u64 = 100_000_000;

pub fn raw_ns() -> u64 {
    let (mut count, mut per_second) = (0, 0);
    // SAFETY: each call writes one integer, and neither can fail.
    unsafe {
        QueryPerformanceFrequency(&mut per_second);
        QueryPerformanceCounter(&mut count);
    }
    (count as u128 * 1_000_000_000 / per_second as u128) as u64
}

/// The same clock, and about how long the machine has slept.
pub fn boot_and_lead_ns() -> (u64, i64) {
    let mut awake_100ns = 0;
    // SAFETY: the first call writes one integer.
    let since_boot_ms = unsafe {
        QueryUnbiasedInterruptTime(&mut awake_100ns);
        GetTickCount64()
    };
    (raw_ns(), since_boot_ms as i64 * 1_000_000 - awake_100ns as i64 * 100)
}

pub fn thread_cpu_ns() -> u64 {
    let [mut began, mut ended, mut kernel, mut user] = [FILETIME::default(); 4];
    // SAFETY: it writes only those four.
    unsafe { GetThreadTimes(GetCurrentThread(), &mut began, &mut ended, &mut kernel, &mut user) };
    [kernel, user].iter().map(|it| (u64::from(it.dwHighDateTime) << 32 | u64::from(it.dwLowDateTime)) * 100).sum()
}

/// Has this process's waits end within a millisecond, and not 16, even while its window is hidden.
pub fn sharpen_timers() {
    static ONCE: Once = Once::new();
    let heed = PROCESS_POWER_THROTTLING_STATE {
        Version: PROCESS_POWER_THROTTLING_CURRENT_VERSION,
        ControlMask: PROCESS_POWER_THROTTLING_IGNORE_TIMER_RESOLUTION,
        StateMask: 0,
    };
    // SAFETY: the second call reads only `heed`. It fails before Windows 11, which needs none.
    ONCE.call_once(|| unsafe {
        timeBeginPeriod(1);
        let (place, length) = ((&raw const heed).cast(), size_of_val(&heed) as u32);
        SetProcessInformation(GetCurrentProcess(), ProcessPowerThrottling, place, length);
    });
}
