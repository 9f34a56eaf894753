//! A run's time, which counts from the start of the scored time, and is read off the raw clock.

use std::time::Duration;

use alibi_net::clock;

#[derive(Debug, Clone, Copy)]
pub struct Timeline {
    /// It is negative if the machine has restarted since.
    zero_ns: i64,
}

impl Timeline {
    /// One on which it is now `now_s`.
    pub fn at(now_s: f64) -> Self {
        Self::through(clock::raw_ns(), now_s)
    }

    /// One on which this reading of the raw clock is `at_s`.
    pub fn through(raw_ns: u64, at_s: f64) -> Self {
        Self { zero_ns: raw_ns as i64 - (at_s * 1e9) as i64 }
    }

    pub fn now_s(self) -> f64 {
        self.micros(clock::raw_ns()) as f64 / 1e6
    }

    pub fn micros(self, raw_ns: u64) -> i64 {
        (raw_ns as i64 - self.zero_ns).div_euclid(1_000)
    }

    /// The last reading that [`Self::micros`] turns into this.
    pub fn end_of_micro(self, at_us: i64) -> u64 {
        (self.zero_ns + at_us * 1_000 + 999).max(0) as u64
    }

    pub fn raw_ns(self, at_s: f64) -> u64 {
        (self.zero_ns + (at_s * 1e9) as i64).max(0) as u64
    }

    pub fn sleep_until(self, at_s: f64) {
        std::thread::sleep(Duration::from_nanos(self.raw_ns(at_s).saturating_sub(clock::raw_ns())));
    }
}
