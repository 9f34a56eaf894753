//! The log files receipts by their day in UTC, and many tests name that day or count its segments.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, SystemTime};

const DAY_S: u64 = 86_400;
/// Longer than any test's network lives on a busy machine.
const ROOM_S: u64 = 240;

/// Waits for the next day if this one is nearly over. It does not wait while an earlier result is kept, or that network
/// would see both days.
pub fn keep_clear() -> Arc<()> {
    static KEPT: Mutex<Weak<()>> = Mutex::new(Weak::new());
    let mut kept = KEPT.lock().unwrap();
    kept.upgrade().unwrap_or_else(|| {
        while DAY_S - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % DAY_S <= ROOM_S {
            std::thread::sleep(Duration::from_secs(1));
        }
        let day = Arc::new(());
        *kept = Arc::downgrade(&day);
        day
    })
}
