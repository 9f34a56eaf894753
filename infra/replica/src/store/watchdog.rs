//! Noticing disk work that neither ends nor fails.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const HUNG_AFTER: Duration = Duration::from_secs(10);

/// When each piece of work that is under way began, the oldest first.
#[derive(Default)]
pub struct Watchdog(Mutex<Vec<Instant>>);

impl Watchdog {
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.0.lock().push(began);
        let result = work();
        let mut under_way = self.0.lock();
        under_way.iter().position(|it| *it == began).map(|place| under_way.remove(place));
        result
    }

    pub fn is_hung(&self) -> bool {
        self.0.lock().first().is_some_and(|began| began.elapsed() >= HUNG_AFTER)
    }
}
