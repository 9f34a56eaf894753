//! One machine's clocks, as they read at a true time.

use alibi_base::Stamp;

pub struct Clock {
    /// How much faster than true time the raw clock runs.
    drift_ppm: f64,
    /// In order. The clock runs evenly from each to the next, and at the true rate after the last.
    bends: Vec<Bend>,
    slew_ppm: f64,
    /// When that slew began, and what earlier ones had added by then.
    slewed: (u64, i64),
    asleep_ns: u64,
}

/// A moment at which the clock's rate changes.
#[derive(Clone, Copy, Default)]
struct Bend {
    true_ns: u64,
    /// The reading, but for drift.
    run_ns: u64,
}

impl Clock {
    pub fn new(drift_ppm: f64) -> Self {
        Self { drift_ppm, bends: vec![Bend::default()], slew_ppm: 0.0, slewed: (0, 0), asleep_ns: 0 }
    }

    pub fn read(&self, true_ns: u64) -> Stamp {
        let run_ns = self.run_ns(true_ns);
        let raw_ns = run_ns.saturating_add_signed((run_ns as f64 * self.drift_ppm / 1e6) as i64);
        let awake_ns = raw_ns.saturating_add_signed(self.slewed_ns(raw_ns));
        Stamp { raw_ns, boot_ns: awake_ns + self.asleep_ns, asleep_ns: self.asleep_ns }
    }

    /// A true time, just after the raw clock reaches a deadline.
    pub fn when(&self, due: Stamp) -> u64 {
        let gained_ns = due.raw_ns as f64 * self.drift_ppm / (1e6 + self.drift_ppm);
        self.first_read_at(due.raw_ns.saturating_add_signed(2 - gained_ns as i64))
    }

    /// Slews the boot-time clock from now on, as a time daemon can.
    pub fn slew(&mut self, true_ns: u64, ppm: f64) {
        let raw_ns = self.read(true_ns).raw_ns;
        (self.slewed, self.slew_ppm) = ((raw_ns, self.slewed_ns(raw_ns)), ppm);
    }

    /// Has both clocks count `counted_ns` while `for_ns` truly pass: none for a stop, and more to catch up or leap.
    /// That ends any such spell which is under way.
    pub fn bend(&mut self, true_ns: u64, for_ns: u64, counted_ns: u64) {
        let run_ns = self.run_ns(true_ns);
        self.bends.truncate(self.bends.partition_point(|bend| bend.true_ns <= true_ns));
        self.bends.extend([Bend { true_ns, run_ns }, Bend { true_ns: true_ns + for_ns, run_ns: run_ns + counted_ns }]);
    }

    /// A suspend, in which only the boot-time clock counts. Nothing may read the clocks until it ends.
    pub fn sleep(&mut self, true_ns: u64, for_ns: u64) {
        self.bend(true_ns, for_ns, 0);
        self.asleep_ns += for_ns;
    }

    /// The first true time at which a raw clock without drift gave this reading, or a later one.
    pub fn first_read_at(&self, run_ns: u64) -> u64 {
        let next = self.bends.partition_point(|bend| bend.run_ns < run_ns).max(1);
        let (last, rate) = self.stretch(next);
        let after_ns = rate.map_or(run_ns - last.run_ns, |(for_ns, counted_ns)| {
            (u128::from(run_ns - last.run_ns) * for_ns).div_ceil(counted_ns.max(1)) as u64
        });
        last.true_ns.saturating_add(after_ns)
    }

    fn run_ns(&self, true_ns: u64) -> u64 {
        let (last, rate) = self.stretch(self.bends.partition_point(|bend| bend.true_ns <= true_ns));
        let after_ns = true_ns - last.true_ns;
        last.run_ns + rate.map_or(after_ns, |(for_ns, counted_ns)| (u128::from(after_ns) * counted_ns / for_ns) as u64)
    }

    /// The bend before this one, and the true and the counted time between the two.
    fn stretch(&self, next: usize) -> (Bend, Option<(u128, u128)>) {
        let last = self.bends[next - 1];
        let between = |next: &Bend| ((next.true_ns - last.true_ns).into(), (next.run_ns - last.run_ns).into());
        (last, self.bends.get(next).map(between))
    }

    fn slewed_ns(&self, raw_ns: u64) -> i64 {
        let (since_ns, earlier_ns) = self.slewed;
        earlier_ns + (raw_ns.saturating_sub(since_ns) as f64 * self.slew_ppm / 1e6) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_stops_catches_up_and_leaps() {
        let mut clock = Clock::new(0.0);
        clock.bend(100, 50, 0);
        clock.bend(150, 100, 150);
        clock.bend(300, 0, 40);
        let true_ns = [90, 120, 150, 200, 250, 299, 300, 310];
        assert_eq!(true_ns.map(|at| clock.read(at).raw_ns), [90, 100, 100, 175, 250, 299, 340, 350]);
        assert_eq!([90, 100, 175, 320, 350].map(|reading| clock.first_read_at(reading)), [90, 100, 200, 300, 310]);
    }
}
