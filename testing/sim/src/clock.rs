//! One machine's clocks, as they read at a true time.

use alibi_base::Stamp;

#[derive(Default)]
pub struct Clock {
    /// How much faster than true time the raw clock runs.
    drift_ppm: f64,
    stops: Vec<Stop>,
    slew_ppm: f64,
    /// When that slew began, and what earlier ones had added by then.
    slewed: (u64, i64),
}

#[derive(Clone, Copy, Default)]
struct Stop {
    since_ns: u64,
    for_ns: u64,
    /// The length of all before it.
    earlier_ns: u64,
}

impl Clock {
    pub fn new(drift_ppm: f64) -> Self {
        Self { drift_ppm, ..Self::default() }
    }

    pub fn read(&self, true_ns: u64) -> Stamp {
        let running_ns = true_ns - self.stopped_ns(true_ns);
        let raw_ns = running_ns.saturating_add_signed((running_ns as f64 * self.drift_ppm / 1e6) as i64);
        Stamp { raw_ns, boot_ns: raw_ns.saturating_add_signed(self.slewed_ns(raw_ns)), asleep_ns: 0 }
    }

    /// A true time, just after the raw clock reaches a deadline.
    pub fn when(&self, due: Stamp) -> u64 {
        let gained_ns = due.raw_ns as f64 * self.drift_ppm / (1e6 + self.drift_ppm);
        due.raw_ns.saturating_add_signed(2 - gained_ns as i64).saturating_add(self.stopped_ns(u64::MAX))
    }

    /// Slews the boot-time clock from now on, as a time daemon can.
    pub fn slew(&mut self, true_ns: u64, ppm: f64) {
        let raw_ns = self.read(true_ns).raw_ns;
        (self.slewed, self.slew_ppm) = ((raw_ns, self.slewed_ns(raw_ns)), ppm);
    }

    /// Has both clocks stand still for a while, and never catch up.
    pub fn stop(&mut self, true_ns: u64, for_ns: u64) {
        self.stops.push(Stop { since_ns: true_ns, for_ns, earlier_ns: self.stopped_ns(true_ns) });
    }

    /// The first true time at which a raw clock without drift gave this reading.
    pub fn first_read_at(&self, raw_ns: u64) -> u64 {
        let next = self.stops.iter().find(|stop| raw_ns <= stop.since_ns - stop.earlier_ns);
        raw_ns + next.map_or_else(|| self.stopped_ns(u64::MAX), |stop| stop.earlier_ns)
    }

    fn stopped_ns(&self, true_ns: u64) -> u64 {
        let Stop { since_ns, for_ns, earlier_ns } = self.stops.last().copied().unwrap_or_default();
        earlier_ns + (true_ns - since_ns).min(for_ns)
    }

    fn slewed_ns(&self, raw_ns: u64) -> i64 {
        let (since_ns, earlier_ns) = self.slewed;
        earlier_ns + (raw_ns.saturating_sub(since_ns) as f64 * self.slew_ppm / 1e6) as i64
    }
}
