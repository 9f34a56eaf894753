//! The clocks of a virtual machine, which its host can stop, and can then run fast until they have caught up.

use std::time::Duration;

use alibi_base::Stamp;

#[derive(Default)]
pub struct Clock {
    /// How far it was behind true time when it last went on, and when that was.
    lag_ns: u64,
    pub went_on: Stamp,
    /// How much faster than true time it runs while it is behind, in percent.
    pub catches_up: u64,
    /// The time for which the machine knows that it has slept.
    pub slept: Duration,
}

impl Clock {
    fn lag_ns(&self, now: Stamp) -> u64 {
        self.lag_ns.saturating_sub(now.raw_ns.saturating_sub(self.went_on.raw_ns) * self.catches_up / 100)
    }

    pub fn read(&self, now: Stamp) -> Stamp {
        let (now, slept_ns) = (now.max(self.went_on), self.slept.as_nanos() as u64);
        let lag_ns = self.lag_ns(now);
        Stamp {
            raw_ns: now.raw_ns - lag_ns,
            boot_ns: now.boot_ns - lag_ns + slept_ns,
            asleep_ns: now.asleep_ns + slept_ns,
        }
    }

    pub fn stop(&mut self, now: Stamp, time: Duration) {
        (self.lag_ns, self.went_on) = (self.lag_ns(now) + time.as_nanos() as u64, now + time);
    }

    /// The true time, in nanoseconds, by which it reads this.
    pub fn when_ns(&self, due: Stamp) -> u64 {
        let ahead_ns = (due.raw_ns + self.lag_ns).saturating_sub(self.went_on.raw_ns);
        let rounding_ns = u64::from(self.catches_up > 0 && ahead_ns > 0);
        due.raw_ns.max(self.went_on.raw_ns + (ahead_ns * 100).div_ceil(100 + self.catches_up) + rounding_ns)
    }
}
