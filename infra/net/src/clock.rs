//! The clocks. Stamp before sending and after receiving.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use alibi_base::Stamp;
use parking_lot::{Mutex, RwLock};
use rustix::time::{ClockId, clock_gettime};

/// The moment, on the two clocks that verdicts use.
pub fn now() -> Stamp {
    let (raw_ns, (boot_ns, lead_ns)) = (raw_ns(), boot_and_lead_ns());
    Stamp {
        raw_ns,
        boot_ns: boot_ns.saturating_add_signed(skew().map_or(0, |skew| skew.slewed_ns(raw_ns))),
        asleep_ns: SUSPENDS.asleep_ns(lead_ns, || boot_and_lead_ns().1),
    }
}

/// The boot-time clock, and at least its lead over the monotonic clock. Both slew alike, so only a suspend adds to it.
fn boot_and_lead_ns() -> (u64, i64) {
    let (monotonic_ns, boot_ns) = (read(ClockId::Monotonic), read(ClockId::Boottime));
    (boot_ns, boot_ns as i64 - monotonic_ns as i64)
}

/// Turns readings of that lead, each too long by the time between two clocks' readings, into a total that stands still.
struct Suspends {
    lead_ns: AtomicI64,
    asleep_ns: AtomicU64,
    settling: Mutex<()>,
}

static SUSPENDS: Suspends = Suspends::new();

impl Suspends {
    /// Far less than any machine takes to sleep and wake.
    const SHORTEST_NS: u64 = 100_000;
    const TRIES: usize = 16;
    const UNREAD: i64 = i64::MIN;

    const fn new() -> Self {
        Self { lead_ns: AtomicI64::new(Self::UNREAD), asleep_ns: AtomicU64::new(0), settling: Mutex::new(()) }
    }

    fn asleep_ns(&self, lead_ns: i64, read_again: impl Fn() -> i64) -> u64 {
        if lead_ns.abs_diff(self.lead_ns.load(Ordering::Acquire)) > Self::SHORTEST_NS {
            // Usually the thread was only stopped between the two clocks, and the next reading agrees again.
            let _alone = self.settling.lock();
            let known_ns = self.lead_ns.load(Ordering::Acquire);
            let least_ns = (0..Self::TRIES).map(|_| read_again()).fold(i64::MAX, i64::min);
            if least_ns.abs_diff(known_ns) > Self::SHORTEST_NS {
                let slept_ns = if known_ns == Self::UNREAD { 0 } else { least_ns.abs_diff(known_ns) };
                self.asleep_ns.fetch_add(slept_ns, Ordering::Release);
                self.lead_ns.store(least_ns, Ordering::Release);
            }
        }
        self.asleep_ns.load(Ordering::Acquire)
    }
}

/// The raw clock alone. All processes of one machine share it, and nothing can adjust it.
pub fn raw_ns() -> u64 {
    read(ClockId::MonotonicRaw)
}

/// How long to wait for a deadline. Stamps are ordered by the raw clock, so a slewed clock has no say.
pub fn until(due: Stamp) -> Duration {
    Duration::from_nanos(due.raw_ns.saturating_sub(raw_ns()))
}

/// The wall clock, as time since 1970. It may jump either way, so it serves for labels and never for a verdict.
pub fn wall() -> Duration {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
    let error_ns = skew().map_or(0, |skew| skew.stepped_ns + skew.slewed_ns(raw_ns()));
    Duration::from_nanos(since_1970.saturating_add_signed(error_ns))
}

/// Does to this process what a time daemon can do to a machine: steps the wall clock, and from now on slews both
/// the wall clock and the boot-time clock. Only the lab calls it.
pub fn adjust(step_ms: i64, slew_ppm: i64) {
    let (mut skew, since_ns) = (SKEW.write(), raw_ns());
    let stepped_ns = skew.stepped_ns + step_ms * 1_000_000;
    *skew = Skew { stepped_ns, earlier_slew_ns: skew.slewed_ns(since_ns), since_ns, slew_ppm };
    SKEWED.store(true, Ordering::Release);
}

#[derive(Clone, Copy)]
struct Skew {
    stepped_ns: i64,
    earlier_slew_ns: i64,
    since_ns: u64,
    slew_ppm: i64,
}

static SKEWED: AtomicBool = AtomicBool::new(false);
static SKEW: RwLock<Skew> = RwLock::new(Skew { stepped_ns: 0, earlier_slew_ns: 0, since_ns: 0, slew_ppm: 0 });

impl Skew {
    fn slewed_ns(&self, raw_ns: u64) -> i64 {
        let elapsed_us = (raw_ns.saturating_sub(self.since_ns) / 1_000) as i64;
        self.earlier_slew_ns + elapsed_us * self.slew_ppm / 1_000
    }
}

fn skew() -> Option<Skew> {
    SKEWED.load(Ordering::Acquire).then(|| *SKEW.read())
}

pub(crate) fn read(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_millisecond_asleep_shows_and_a_stopped_thread_does_not() {
        let (suspends, lead_ns) = (Suspends::new(), 7_000_000_000);
        assert_eq!(suspends.asleep_ns(lead_ns + 30, || lead_ns + 20), 0);
        assert_eq!(suspends.asleep_ns(lead_ns + 50_000_000, || lead_ns + 25), 0);
        assert_eq!(suspends.asleep_ns(lead_ns + 1_000_030, || lead_ns + 1_000_020), 1_000_000);
        assert_eq!(suspends.asleep_ns(lead_ns + 1_000_040, || unreachable!()), 1_000_000);
    }

    #[test]
    fn a_running_machine_is_never_seen_to_sleep() {
        let start = now();
        assert!((0..500_000).all(|_| !now().slept_since(start)));
    }

    #[test]
    fn a_slew_builds_on_the_one_before() {
        let skew = Skew { stepped_ns: 0, earlier_slew_ns: 7, since_ns: 1_000_000_000, slew_ppm: -80_000 };
        assert_eq!(skew.slewed_ns(2_000_000_000), 7 - 80_000_000);
    }
}
