//! A test machine may stall for longer than any country allows, and the round trip is then rightly Unproved.
//!
//! A long stall can rightly get a command refused too. But bugs can cause both, so a command is repeated only if a thread of
//! the test's own was held up as well. Later audits of that network pass over as many late receipts as that can have left.
//! On a machine that is not seen to stall, nothing here has any effect.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, Once};
use std::time::{Duration, Instant};
use std::{fs, thread};

use alibi_proof::Reason;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::Value;

use super::{Network, PATIENCE, Ran};

/// What a stall can cause.
const REASONS: [Reason; 4] = [Reason::TooSlow, Reason::LostCell, Reason::TimedOut, Reason::MissingLegTime];
/// A product that is late every time still fails.
const REPEATS: usize = 2;
/// One command's attempts at its message.
const RECEIPTS_EACH: usize = 3;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// For this long after a stall, nodes may act on the times that they measured in it.
const AFTERMATH: Duration = Duration::from_secs(15);

/// One round trip wakes a dozen threads or more, on any cores, so many such waits can add up to its slack.
static DELAYS: Watch = Watch::over(Duration::from_millis(4));
/// What can get a command refused.
static STALLS: Watch = Watch::over(Duration::from_millis(50));

/// When a sleeping thread last woke too late.
struct Watch {
    late: Duration,
    last: Mutex<Option<Instant>>,
}

impl Watch {
    const fn over(late: Duration) -> Self {
        Self { late, last: Mutex::new(None) }
    }

    fn keep(&self) {
        let mut before = Instant::now();
        loop {
            thread::sleep(LOOK_EVERY);
            let now = Instant::now();
            if now - before > LOOK_EVERY + self.late {
                *self.last.lock().unwrap() = Some(now);
            }
            before = now;
        }
    }

    fn has_seen_one_since(&self, then: Instant) -> bool {
        self.last.lock().unwrap().is_some_and(|at| at > then)
    }
}

/// Starts the threads that notice stalls.
pub(super) fn watch() {
    static WATCHING: Once = Once::new();
    WATCHING.call_once(|| {
        thread::spawn(|| STALLS.keep());
        let allowed = sched_getaffinity(None).unwrap();
        for core in (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)) {
            thread::spawn(move || {
                let mut only = CpuSet::new();
                only.set(core);
                sched_setaffinity(None, &only).unwrap();
                DELAYS.keep();
            });
        }
    });
}

/// Whether this machine has held a thread up since then, and so may have made a round trip late.
pub fn was_delayed_since(then: Instant) -> bool {
    DELAYS.has_seen_one_since(then)
}

/// On loopback a proof holds at any speed, unless a stall since it was `sent` has rightly left it to hold only in fibre.
#[track_caller]
pub fn assert_speed(sent: Instant, said: &str, at_any_speed: &str, in_fibre: &str) {
    assert!(said.contains(at_any_speed) || STALLS.has_seen_one_since(sent) && said.contains(in_fibre), "{said}");
}

/// Runs a reporter's command that must succeed, and again while it fails on a machine that is seen to stall. Returns the
/// last try, and how many of the others may have sent something.
pub fn outlast(mut run: impl FnMut() -> Ran) -> (Ran, usize) {
    let (first, mut sent) = (Instant::now(), 0);
    loop {
        let (began, ran) = (Instant::now(), run());
        let sent_nothing = !ran.err.contains("delivered") && !ran.err.contains("may have arrived");
        let has_stalled = STALLS.has_seen_one_since(began - AFTERMATH);
        let is_excused = ran.code == Some(1) && (sent_nothing || ran.was_late()) && has_stalled;
        if !is_excused || first.elapsed() > PATIENCE {
            return (ran, sent);
        }
        eprintln!("A command is run again, since this machine has stalled: {ran:?}");
        sent += usize::from(!sent_nothing);
    }
}

impl Ran {
    pub fn was_late(&self) -> bool {
        let says = |reason| self.err.contains(&format!("delivered, but Unproved: {reason}"));
        self.code == Some(1) && REASONS.into_iter().any(says)
    }
}

impl Network {
    /// Runs a command that sends a message, and again if that met a stall.
    pub fn past_stalls(&self, mut send: impl FnMut() -> Ran) -> Ran {
        let (mut began, mut ran, mut repeats) = (Instant::now(), send(), 0);
        while ran.was_late() && was_delayed_since(began) && repeats < REPEATS {
            eprintln!("A message is sent again after a stall: {ran:?}");
            (began, ran, repeats) = (Instant::now(), send(), repeats + 1);
        }
        if !ran.was_late() {
            self.repeats.fetch_add(repeats, Relaxed);
        }
        ran
    }

    /// Sends a message to `echo` that must be Proved and saved, and returns the reply.
    #[track_caller]
    pub fn prove(&self, reporter: &str, story: &str, message: &str) -> String {
        let (ran, unproved) = outlast(|| self.send(reporter, story, message));
        self.repeats.fetch_add(unproved * (REPEATS + 1), Relaxed);
        assert!(ran.err.contains("Proved and saved"), "{ran:?}");
        ran.ok()
    }

    /// How many messages were sent again.
    pub fn repeats(&self) -> usize {
        self.repeats.load(Relaxed)
    }

    /// The receipts in an export, without those of the tries that met a stall.
    pub fn exported(&self, file: &str) -> Vec<Value> {
        let (text, mut excused) = (fs::read_to_string(self.path(file)).unwrap(), 0..RECEIPTS_EACH * self.repeats());
        let receipts = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let is_late = |receipt: &Value| REASONS.iter().any(|reason| receipt["reason"] == reason.name());
        receipts.filter(|receipt| !is_late(receipt) || excused.next().is_none()).collect()
    }

    /// The option with which an audit passes over those receipts.
    pub(super) fn tolerance(&self) -> Option<String> {
        let most = RECEIPTS_EACH * self.repeats();
        (most > 0).then(|| format!("--tolerate=lost={most},narrow={most},long={most}"))
    }
}
