//! One machine's clocks, as they read at a true time.

use alibi_base::Stamp;

#[derive(Default)]
pub struct Clock {
    /// How much faster than true time the raw clock runs.
    pub drift_ppm: f64,
    /// The true time in which both clocks stood still.
    pub frozen_ns: u64,
    slew_ppm: f64,
    /// When that slew began, and what earlier ones had added by then.
    slewed: (u64, i64),
}

impl Clock {
    pub fn read(&self, true_ns: u64) -> Stamp {
        let running_ns = true_ns - self.frozen_ns;
        let raw_ns = running_ns.saturating_add_signed((running_ns as f64 * self.drift_ppm / 1e6) as i64);
        let awake_ns = raw_ns.saturating_add_signed(self.slewed_ns(raw_ns));
        Stamp { raw_ns, boot_ns: awake_ns, ..Stamp::default() }
    }

    /// A true time, just after the raw clock reaches a deadline.
    pub fn when(&self, due: Stamp) -> u64 {
        let gained_ns = due.raw_ns as f64 * self.drift_ppm / (1e6 + self.drift_ppm);
        due.raw_ns.saturating_add_signed(2 - gained_ns as i64).saturating_add(self.frozen_ns)
    }

    /// Slews the boot-time clock from now on, as a time daemon can.
    pub fn slew(&mut self, true_ns: u64, ppm: f64) {
        let raw_ns = self.read(true_ns).raw_ns;
        (self.slewed, self.slew_ppm) = ((raw_ns, self.slewed_ns(raw_ns)), ppm);
    }

    fn slewed_ns(&self, raw_ns: u64) -> i64 {
        let (since_ns, earlier_ns) = self.slewed;
        earlier_ns + (raw_ns.saturating_sub(since_ns) as f64 * self.slew_ppm / 1e6) as i64
    }
}
