//! Noticing disk work that neither ends nor fails.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const HUNG_AFTER: Duration = Duration::from_secs(10);
pub const STALLED_AFTER: Duration = Duration::from_secs(1);
/// How long a disk counts as slow after a stall.
const SLOW_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Watchdog {
    /// When each piece of work that is under way began, the oldest first.
    under_way: Mutex<Vec<Instant>>,
    stall_ended: Mutex<Option<Instant>>,
}

impl Watchdog {
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.under_way.lock().push(began);
        let result = work();
        if began.elapsed() >= STALLED_AFTER {
            *self.stall_ended.lock() = Some(Instant::now());
        }
        let mut under_way = self.under_way.lock();
        under_way.iter().position(|it| *it == began).map(|place| under_way.remove(place));
        result
    }

    pub fn is_hung(&self) -> bool {
        self.longest() >= HUNG_AFTER
    }

    pub fn is_stalled(&self) -> bool {
        self.longest() >= STALLED_AFTER
    }

    /// Whether no work has stalled lately.
    pub fn is_prompt(&self) -> bool {
        !self.is_stalled() && self.stall_ended.lock().is_none_or(|at| at.elapsed() >= SLOW_FOR)
    }

    fn longest(&self) -> Duration {
        self.under_way.lock().first().map_or(Duration::ZERO, Instant::elapsed)
    }
}
