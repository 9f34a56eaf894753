//! Finding a store that is slow. A busy host slows all of them, so each is timed against the others.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use super::{Member, OWN, Stores, Wait};

/// A store lags if its trial write ends this long, and so many times their time, after those of half the stores.
const LAG: Duration = Duration::from_millis(250);
const LAG_TIMES: u32 = 3;
/// It is slow if it lags in so many races in a row.
const RACES: usize = 3;
/// Doubts start no timing sooner than this after the last.
const GAP: Duration = Duration::from_secs(1);
/// An older timing says nothing.
const TELLS_FOR: Duration = Duration::from_secs(15);

/// How a store did at the latest timing.
#[derive(Clone, Copy)]
pub struct Pace {
    timed: Instant,
    is_quick: bool,
    slow_since: Option<Instant>,
}

impl Member {
    fn recent_pace(&self) -> Option<Pace> {
        self.pace.lock().filter(|pace| pace.timed.elapsed() < TELLS_FOR)
    }

    /// For how long every timing has found it slow, if the latest has.
    pub fn slow_for(&self) -> Option<Duration> {
        self.recent_pace().and_then(|pace| Some(pace.timed - pace.slow_since?))
    }

    pub fn is_quick(&self) -> bool {
        self.recent_pace().is_some_and(|pace| pace.is_quick)
    }
}

impl Stores {
    /// Tries writing to every store. One that is slow gives `TimedOut`.
    pub(super) fn time_writing(&self) -> Vec<io::Result<()>> {
        let is_late = |trial: &io::Result<()>| trial.as_ref().is_err_and(|why| why.kind() == ErrorKind::TimedOut);
        let (began, mut trials) = (Instant::now(), self.race());
        for _ in 1..RACES {
            if trials.iter().any(is_late) {
                let both = trials.into_iter().zip(self.race());
                trials = both.map(|(earlier, next)| if is_late(&earlier) { next } else { earlier }).collect();
            }
        }
        for (member, trial) in self.0.iter().zip(&trials) {
            let earlier = member.recent_pace().and_then(|pace| pace.slow_since);
            if is_late(trial) && earlier.is_none() {
                tracing::warn!(store = member.label, "a store is slow");
            }
            let slow_since = is_late(trial).then_some(earlier.unwrap_or(began));
            *member.pace.lock() = Some(Pace { timed: Instant::now(), is_quick: trial.is_ok(), slow_since });
        }
        trials
    }

    fn race(&self) -> Vec<io::Result<()>> {
        let (began, mut ended) = (Instant::now(), Vec::new());
        let mut trials = self.start(self.all(), Wait::TRIFLE, |_, member| member.medium.try_writing());
        while let Some(trial) = trials.next() {
            ended.push(trial);
            if 2 * ended.iter().filter(|(_, trial)| trial.is_ok()).count() >= self.0.len() {
                trials.hurry(LAG + LAG_TIMES * began.elapsed());
            }
        }
        ended.sort_by_key(|(index, _)| *index);
        ended.into_iter().map(|(_, trial)| trial).collect()
    }

    /// Has the stores timed in the background, unless that is under way or has just been done.
    pub fn doubt_pace(&self) {
        if let Ok(turn) = self.0[OWN].timing.clone().try_acquire_owned() {
            let stores = self.clone();
            let time = move || {
                stores.time_writing();
                std::thread::sleep(GAP);
                drop(turn);
            };
            std::thread::Builder::new().spawn(time).ok();
        }
    }
}
