//! The log files receipts by their day in UTC, and many tests name that day or count its segments.

use std::sync::Once;
use std::time::{Duration, SystemTime};

const DAY_S: u64 = 86_400;
/// Longer than a test that names a day takes on a busy machine.
const ROOM_S: u64 = 240;

/// Waits for the next day if this one is nearly over. Only a test's first network waits, or that one would see both days.
pub fn keep_clear() {
    static FIRST: Once = Once::new();
    FIRST.call_once(|| {
        while DAY_S - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % DAY_S <= ROOM_S {
            std::thread::sleep(Duration::from_secs(1));
        }
    });
}
