//! A relay's rule for taking on circuits: only as much load as it can send without queueing.

use alibi_base::Stamp;

use crate::Herding;

/// A relay admits circuits until a packet waits this long on average. Six such waits leave most proofs standing.
const ADMIT_WAIT_US: f32 = 600.0;
/// At this wait, circuits already admitted have sped up, and some must go for the rest to prove.
const SHED_WAIT_US: f32 = 1_200.0;
/// The least and most shares of its capacity at which a relay stops admitting, and starts shedding.
const ADMIT_SHARES: (f32, f32) = (0.6, 0.85);
const SHED_SHARES: (f32, f32) = (0.7, 0.93);
/// The time constant of the measured rate.
const RATE_SECONDS: f32 = 0.5;
/// The time constant of a reservation, which covers a new circuit until its traffic shows in the measured rate.
const RESERVE_SECONDS: f32 = 1.0;
/// The least packets a second reserved for a new circuit.
const LEAST_RESERVE: f32 = 4.0;

/// The mean wait of packets that come at random to a link that sends `capacity` a second (the M/D/1 queue).
pub(crate) fn wait_us(load: f32, capacity: f32) -> f32 {
    let load = load.min(SHED_SHARES.1 * capacity);
    1e6 * load / (2.0 * capacity * (capacity - load))
}

/// The packets a second at which a relay stops admitting circuits.
pub(crate) fn full_load(capacity: f32) -> f32 {
    load_for(ADMIT_WAIT_US, capacity, ADMIT_SHARES)
}

/// The inverse of [`wait_us`], within limits.
fn load_for(wait_us: f32, capacity: f32, (least, most): (f32, f32)) -> f32 {
    let busy_over_idle = 2.0 * capacity * wait_us / 1e6;
    capacity * (busy_over_idle / (1.0 + busy_over_idle)).clamp(least, most)
}

/// Meters one relay's packets. It needs no timer: every call brings it up to date.
#[derive(Debug, Clone)]
pub struct Admission {
    full_load: f32,
    shedding_load: f32,
    enforced: bool,
    updated: Stamp,
    /// Packets a second, as an exponential average.
    rate: f32,
    /// Packets a second expected from circuits just admitted, less those expected to end with circuits just shed.
    reserved: f32,
}

impl Admission {
    /// `capacity` is in packets a second.
    pub fn new(capacity: u32, herding: Herding) -> Self {
        let capacity = capacity.max(1) as f32;
        Self {
            full_load: full_load(capacity),
            shedding_load: load_for(SHED_WAIT_US, capacity, SHED_SHARES),
            enforced: herding.counts_load(),
            updated: Stamp::default(),
            rate: 0.0,
            reserved: 0.0,
        }
    }

    /// Counts packets that the relay sent.
    pub fn sent(&mut self, now: Stamp, packets: usize) {
        self.age(now);
        self.rate += packets as f32 / RATE_SECONDS;
    }

    /// Whether to take a new circuit beside the `open` ones.
    pub fn admit(&mut self, now: Stamp, open: usize) -> bool {
        self.age(now);
        let share = self.share_of_one(open);
        let admitted = !self.enforced || open == 0 || self.rate + self.reserved + share <= self.full_load;
        if admitted {
            self.reserved += share;
        }
        admitted
    }

    /// Whether to close one of the `open` circuits now. It is best to close the one that the next cell belongs to,
    /// which picks circuits in proportion to their load.
    pub fn shed(&mut self, now: Stamp, open: usize) -> bool {
        self.age(now);
        let shed = self.enforced && open > 1 && self.rate + self.reserved.min(0.0) > self.shedding_load;
        if shed {
            self.reserved = self.reserved.min(0.0) - self.share_of_one(open);
        }
        shed
    }

    /// The packets a second that the relay is sending, which it reports when challenged.
    pub fn load(&mut self, now: Stamp) -> u32 {
        self.age(now);
        self.rate as u32
    }

    fn share_of_one(&self, open: usize) -> f32 {
        (self.rate / open.max(1) as f32).max(LEAST_RESERVE)
    }

    fn age(&mut self, now: Stamp) {
        let seconds = now.at_least_since(self.updated).as_secs_f32();
        self.updated = self.updated.max(now);
        self.rate *= (-seconds / RATE_SECONDS).exp();
        self.reserved *= (-seconds / RESERVE_SECONDS).exp();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Offers a circuit every 10 ms to a relay of 1,000 packets a second, which is full at 600. Returns the highest and
    /// last loads.
    fn crowd(herding: Herding, per_circuit: impl Fn(u64) -> f32) -> (f32, f32) {
        let mut admission = Admission::new(1000, herding);
        let (mut open, mut owed, mut peak, mut load) = (0, 0.0, 0.0_f32, 0.0);
        for ms in 0..30_000 {
            let now = Stamp::default() + Duration::from_millis(ms);
            open += usize::from(ms % 10 == 0 && admission.admit(now, open));
            open -= usize::from(admission.shed(now, open));
            load = open as f32 * per_circuit(ms);
            owed += load / 1000.0;
            admission.sent(now, owed as usize);
            owed = owed.fract();
            peak = peak.max(load);
        }
        (peak, load)
    }

    #[test]
    fn a_crowd_fills_a_relay_without_overloading_it() {
        let (peak, last) = crowd(Herding::Spare, |_| 8.0);
        assert!(peak < 800.0 && last > 550.0, "{peak} {last}");
        assert!(crowd(Herding::Fastest, |_| 8.0).1 > 10_000.0);
    }

    #[test]
    fn circuits_that_speed_up_are_shed_until_the_rest_fit() {
        let (_, last) = crowd(Herding::Spare, |ms| if ms < 20_000 { 4.0 } else { 16.0 });
        assert!((550.0..720.0).contains(&last), "{last}");
    }
}
