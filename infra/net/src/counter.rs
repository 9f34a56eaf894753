//! The processor's own counter, which shows a sleep that the kernel's clocks have missed.
//!
//! Linux counts a sleep only if a hardware clock ran meanwhile. Otherwise it carries on the raw clock from where that
//! stood. But the counter beneath that clock starts anew when the power returns, so the two are no longer in step.

use std::sync::OnceLock;
use std::time::Duration;
use std::{fs, io, thread};

use serde::{Deserialize, Serialize};

use crate::{machine, system};

const SOURCE: &str = "/sys/devices/system/clocksource/clocksource0/current_clocksource";
/// With any other source, the counter may stop or differ between cores while the machine runs.
const OWN_SOURCE: &str = if cfg!(target_arch = "aarch64") { "arch_sys_counter" } else { "tsc" };
const TOLERANCE_NS: f64 = 5e9;
const RATE_TAKEN_OVER: Duration = Duration::from_millis(20);
/// The rate is right to much less than this. A new start loses all that the counter had counted.
const RATE_ERROR: f64 = 1e-3;
const TRIES: usize = 32;

static START: OnceLock<Count> = OnceLock::new();

/// The counter and the raw clock at one moment.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Count {
    pub ticks: u64,
    pub raw_ns: u64,
    pub ns_per_tick: f64,
}

impl Count {
    /// Whether the two have moved alike between this and another of the same boot.
    pub fn is_in_step_with(self, other: Self) -> bool {
        let passed_ns = other.raw_ns.wrapping_sub(self.raw_ns) as i64 as f64;
        let counted_ns = other.ticks.wrapping_sub(self.ticks) as i64 as f64 * self.ns_per_tick;
        (counted_ns - passed_ns).abs() <= TOLERANCE_NS + passed_ns.abs() * RATE_ERROR
    }

    /// Whether the counter began after the clock did, which takes a sleep in this boot.
    pub fn has_started_anew(self) -> bool {
        self.ticks as f64 * self.ns_per_tick + TOLERANCE_NS < self.raw_ns as f64 * (1.0 - RATE_ERROR)
    }
}

/// From now on, this process's stamps show a sleep once the two are out of step. `None` if the raw clock has another source.
pub fn watch() -> io::Result<Option<Count>> {
    let source = machine::if_there(SOURCE.as_ref(), fs::read_to_string(SOURCE))?;
    if source.is_none_or(|source| source.trim() != OWN_SOURCE) || ticks() == 0 {
        return Ok(None);
    }
    Ok(Some(*START.get_or_init(|| {
        let first = read_closely();
        thread::sleep(RATE_TAKEN_OVER);
        let (ticks, raw_ns) = read_closely();
        Count { ticks, raw_ns, ns_per_tick: (raw_ns - first.1) as f64 / ticks.wrapping_sub(first.0) as f64 }
    })))
}

/// `raw_ns` has just been read.
pub(crate) fn shows_a_sleep(raw_ns: u64) -> bool {
    START.get().is_some_and(|&start| {
        let is_in_step = |(ticks, raw_ns)| start.is_in_step_with(Count { ticks, raw_ns, ..start });
        // The process may only have been stopped between the two.
        !is_in_step((ticks(), raw_ns)) && !is_in_step(read_closely())
    })
}

/// The counter and the raw clock, from the try that took the least time.
fn read_closely() -> (u64, u64) {
    let tries = [(); TRIES].map(|()| (ticks(), system::raw_ns(), ticks()));
    let closest = tries.into_iter().min_by_key(|(before, _, after)| after.wrapping_sub(*before));
    closest.map(|(_, raw_ns, after)| (after, raw_ns)).expect("there is a try")
}

/// Zero on a processor whose counter it cannot read.
#[allow(unsafe_code, reason = "the libraries that read it put a slewed clock in its place, unseen, on some machines")]
fn ticks() -> u64 {
    // SAFETY: each only reads a register, as the kernel's own `clock_gettime` does in every process with that source.
    #[cfg(target_arch = "x86_64")]
    let ticks = unsafe { std::arch::x86_64::_rdtsc() };
    #[cfg(target_arch = "aarch64")]
    let ticks = unsafe {
        let ticks: u64;
        std::arch::asm!("mrs {}, cntvct_el0", out(reg) ticks);
        ticks
    };
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let ticks = 0;
    ticks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_that_has_started_anew_or_run_on_is_out_of_step_and_an_inexact_rate_is_not() {
        let at = |counted_s: u64, raw_s: u64| Count {
            ticks: counted_s * 3_000_000_000,
            raw_ns: raw_s * 1_000_000_000,
            ns_per_tick: 1.0005 / 3.0,
        };
        let year_s = 365 * 86_400;
        let later = [at(120, 100), at(120 + year_s, 100 + year_s), at(30, 110), at(30, year_s), at(137, 110)];
        assert_eq!(later.map(|it| at(120, 100).is_in_step_with(it)), [true, true, false, false, false]);
        assert_eq!(later.map(Count::has_started_anew), [false, false, true, true, false]);
    }

    #[test]
    fn the_rate_is_taken_well_within_its_allowance() {
        let Some(start) = watch().unwrap() else { return };
        thread::sleep(10 * RATE_TAKEN_OVER);
        let (ticks, raw_ns) = read_closely();
        let ns_per_tick = (raw_ns - start.raw_ns) as f64 / (ticks - start.ticks) as f64;
        assert!((start.ns_per_tick / ns_per_tick - 1.0).abs() < RATE_ERROR / 2.0);
        // So it is for a thread that was stopped just after it read the raw clock.
        assert!(!shows_a_sleep(raw_ns) && !shows_a_sleep(raw_ns.wrapping_sub(60_000_000_000)));
    }
}
