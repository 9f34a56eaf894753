//! The clocks. Stamp before sending and after receiving.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use alibi_base::Stamp;
use parking_lot::{Mutex, RwLock};

use crate::counter;
use crate::system::{self, boot_and_lead_ns};

/// Whether a proof may rest on these clocks. It may only where they have been tested on real machines that sleep.
pub const MAY_TIME_PROOFS: bool = cfg!(target_os = "linux");

/// The moment, on the two clocks that verdicts use.
pub fn now() -> Stamp {
    let (true_ns, (boot_ns, lead_ns)) = (true_ns(), boot_and_lead_ns());
    let (slewed_ns, stopped_ns) = skew().map_or((0, 0), |skew| (skew.slewed_ns(true_ns), skew.stopped_ns(true_ns)));
    // Nobody knows the length of such a sleep.
    let missed_ns = if counter::shows_a_sleep(true_ns) { 1_000_000_000 } else { 0 };
    Stamp {
        raw_ns: true_ns - stopped_ns,
        boot_ns: (boot_ns - stopped_ns).saturating_add_signed(slewed_ns),
        asleep_ns: SUSPENDS.asleep_ns(lead_ns, || boot_and_lead_ns().1) + missed_ns,
    }
}

/// Turns readings of the boot-time clock's lead, each too long by the time between two clocks' readings, into a total that stands still.
struct Suspends {
    lead_ns: AtomicI64,
    asleep_ns: AtomicU64,
    settling: Mutex<()>,
}

static SUSPENDS: Suspends = Suspends::new();

impl Suspends {
    const SHORTEST_NS: u64 = system::SHORTEST_SUSPEND_NS;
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

/// How long the machine has been suspended since its boot, which every process reads alike to within a millisecond.
pub fn asleep_since_boot() -> Duration {
    now();
    Duration::from_nanos(SUSPENDS.lead_ns.load(Ordering::Acquire).try_into().unwrap_or(0))
}

/// New at each boot of the machine, when its raw clock starts anew.
pub fn boot_id() -> std::io::Result<String> {
    const PATH: &str = "/proc/sys/kernel/random/boot_id";
    let named = |why| std::io::Error::other(format!("cannot read {PATH}, which `ProcSubset=pid` hides: {why}"));
    Ok(std::fs::read_to_string(PATH).map_err(named)?.trim().to_owned())
}

/// The raw clock alone. All processes of one machine share it, and no time daemon can adjust it.
pub fn raw_ns() -> u64 {
    let true_ns = true_ns();
    true_ns - skew().map_or(0, |skew| skew.stopped_ns(true_ns))
}

/// The raw clock, whether or not the lab has stopped it.
pub(crate) fn true_ns() -> u64 {
    system::raw_ns()
}

/// The CPU time that this thread has used.
pub fn thread_cpu() -> Duration {
    Duration::from_nanos(system::thread_cpu_ns())
}

/// Does some work on this thread, and says how much CPU time it took.
pub fn cost_of<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let before = thread_cpu();
    (work(), thread_cpu() - before)
}

/// How long to wait for a deadline. Stamps are ordered by the raw clock, so a slewed clock has no say.
pub fn until(due: Stamp) -> Duration {
    Duration::from_nanos(due.raw_ns.saturating_sub(raw_ns()))
}

/// The wall clock, as time since 1970. It may jump either way, so it serves for labels and never for a verdict.
pub fn wall() -> Duration {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
    let error_ns = skew().map_or(0, |skew| skew.stepped_ns + skew.slewed_ns(true_ns()));
    Duration::from_nanos(since_1970.saturating_add_signed(error_ns))
}

/// Does to this process what a time daemon can do to a machine: steps the wall clock, and from now on slews both
/// the wall clock and the boot-time clock. Only the lab calls it.
pub fn adjust(step_ms: i64, slew_ppm: i64) {
    let (mut skew, since_ns) = (SKEW.write(), true_ns());
    let stepped_ns = skew.stepped_ns + step_ms * 1_000_000;
    *skew = Skew { stepped_ns, earlier_slew_ns: skew.slewed_ns(since_ns), since_ns, slew_ppm, ..*skew };
    SKEWED.store(true, Ordering::Release);
}

/// Stops this process's raw and boot-time clocks for a while, as pausing a virtual machine can. Only the lab calls it.
pub(crate) fn stop(for_ms: u16) {
    let (mut skew, from_ns) = (SKEW.write(), true_ns());
    (skew.earlier_stops_ns, skew.stop_ns) = (skew.stopped_ns(from_ns), (from_ns, u64::from(for_ms) * 1_000_000));
    SKEWED.store(true, Ordering::Release);
}

/// Has this process's stamps show a suspend that its clocks have not counted.
pub fn note_suspend(asleep_ns: u64) {
    SUSPENDS.asleep_ns.fetch_add(asleep_ns, Ordering::Release);
}

#[derive(Clone, Copy)]
struct Skew {
    stepped_ns: i64,
    earlier_slew_ns: i64,
    since_ns: u64,
    slew_ppm: i64,
    earlier_stops_ns: u64,
    /// When the latest stop began, and its length.
    stop_ns: (u64, u64),
}

static SKEWED: AtomicBool = AtomicBool::new(false);
static SKEW: RwLock<Skew> = RwLock::new(Skew::NONE);

impl Skew {
    const NONE: Self =
        Self { stepped_ns: 0, earlier_slew_ns: 0, since_ns: 0, slew_ppm: 0, earlier_stops_ns: 0, stop_ns: (0, 0) };

    fn stopped_ns(&self, true_ns: u64) -> u64 {
        self.earlier_stops_ns + true_ns.saturating_sub(self.stop_ns.0).min(self.stop_ns.1)
    }

    fn slewed_ns(&self, raw_ns: u64) -> i64 {
        let elapsed_us = (raw_ns.saturating_sub(self.since_ns) / 1_000) as i64;
        self.earlier_slew_ns + elapsed_us * self.slew_ppm / 1_000
    }
}

fn skew() -> Option<Skew> {
    SKEWED.load(Ordering::Acquire).then(|| *SKEW.read())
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
    fn a_stopped_clock_stands_still_and_never_catches_up() {
        let skew = Skew { earlier_stops_ns: 5, stop_ns: (100, 20), ..Skew::NONE };
        assert_eq!([100, 110, 120, 130].map(|true_ns| true_ns - skew.stopped_ns(true_ns)), [95, 95, 95, 105]);
    }

    #[test]
    fn a_slew_builds_on_the_one_before() {
        let skew = Skew { earlier_slew_ns: 7, since_ns: 1_000_000_000, slew_ppm: -80_000, ..Skew::NONE };
        assert_eq!(skew.slewed_ns(2_000_000_000), 7 - 80_000_000);
    }
}
