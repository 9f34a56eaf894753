//! A relay's rule for taking on circuits: only as much load as it can send without queueing.

use alibi_base::Stamp;

use alibi_protocol::advice::queue::{ADMIT_SHARES, ADMIT_WAIT_US, SHED_SHARES, load_for};

/// The same for a *tolerant* circuit, whose client says that it has ample slack.
const TOLERANT_WAIT_US: f32 = 1_600.0;
/// At this many times the wait, circuits already admitted have sped up, and some must go for the rest to prove.
const SHED_FACTOR: f32 = 2.0;
/// The time constant of the measured rate, and of the count of circuits that is behind it.
const RATE_SECONDS: f32 = 0.5;
/// The least packets a second expected of a new circuit.
const LEAST_SHARE: f32 = 4.0;
/// A relay sheds once it is this far ahead of its shedding load, in packets or in seconds if that is more. Chance
/// alone seldom gets there, and a surge does so before the queue has spoiled every circuit.
const EXCESS_PACKETS: f32 = 20.0;
const EXCESS_SECONDS: f32 = 0.01;
/// The excess that shedding one circuit is taken to cure, so that shedding stops as soon as the load fits.
const RELIEF_PACKETS: f32 = 3.0;

/// Meters one relay's packets. It needs no timer: every call brings it up to date.
#[derive(Debug, Clone)]
pub struct Admission {
    /// For ordinary circuits, and for tolerant ones.
    limits: [Limit; 2],
    updated: Stamp,
    /// Packets a second, as an exponential average.
    rate: f32,
    /// The circuits that were open, averaged in the same way.
    circuits: f32,
    /// The circuits that were open at the last call.
    open: f32,
}

/// The loads that one kind of circuit can bear.
#[derive(Debug, Clone)]
struct Limit {
    full_load: f32,
    shedding_load: f32,
    /// The packets that would be waiting if the uplink sent only the shedding load.
    excess: f32,
}

impl Limit {
    fn new(wait_us: f32, capacity: f32) -> Self {
        let full_load = load_for(wait_us, capacity, ADMIT_SHARES);
        Self { full_load, shedding_load: load_for(SHED_FACTOR * wait_us, capacity, SHED_SHARES), excess: 0.0 }
    }

    /// Whether the excess is past a share of its most. One burst at an otherwise quiet relay does not count.
    fn is_over(&self, share: f32, rate: f32) -> bool {
        self.excess > share * self.most_excess() && rate > self.full_load / 3.0
    }

    fn most_excess(&self) -> f32 {
        EXCESS_PACKETS.max(EXCESS_SECONDS * self.shedding_load)
    }

    fn add(&mut self, packets: f32) {
        self.excess = (self.excess + packets).clamp(0.0, 2.0 * self.most_excess());
    }
}

impl Admission {
    /// `capacity` is in packets a second.
    pub fn new(capacity: u32) -> Self {
        let limits = [ADMIT_WAIT_US, TOLERANT_WAIT_US].map(|wait_us| Limit::new(wait_us, capacity.max(1) as f32));
        let (updated, rate, circuits, open) = Default::default();
        Self { limits, updated, rate, circuits, open }
    }

    /// Counts packets that the relay sent.
    pub fn sent(&mut self, now: Stamp, packets: usize) {
        self.age(now);
        self.rate += packets as f32 / RATE_SECONDS;
        self.limits.iter_mut().for_each(|limit| limit.add(packets as f32));
    }

    /// Whether to take a new circuit beside the `open` ones.
    pub fn admit(&mut self, now: Stamp, open: usize, tolerant: bool) -> bool {
        self.age(now);
        // Circuits too new to show in the rate count as average ones. Those that have already gone hold no room.
        let unseen = 1.0 + (open as f32 - self.circuits).max(0.0);
        let expected =
            self.rate + unseen * (self.rate / self.circuits.max(open as f32 / 2.0).max(1.0)).max(LEAST_SHARE);
        let limit = &self.limits[usize::from(tolerant)];
        let admitted = open == 0 || expected <= limit.full_load && !limit.is_over(0.75, self.rate);
        self.open = (open + usize::from(admitted)) as f32;
        admitted
    }

    /// Whether to drop the cell in hand and shed its circuit, which is one of the `open` ones. That holds the uplink to
    /// its shedding load at once, and picks circuits in proportion to their load.
    pub fn shed(&mut self, now: Stamp, open: usize, tolerant: bool) -> bool {
        self.age(now);
        let shed = open > 1 && self.limits[usize::from(tolerant)].is_over(1.0, self.rate);
        if shed {
            self.limits.iter_mut().for_each(|limit| limit.add(-RELIEF_PACKETS));
        }
        self.open = open as f32;
        shed
    }

    /// Whether it would shed no circuit of either kind.
    pub(crate) fn is_calm(&mut self, open: usize) -> bool {
        self.open = open as f32;
        !self.limits.iter().any(|limit| limit.is_over(1.0, self.rate))
    }

    /// The packets a second that the relay is sending, which it reports when challenged.
    pub fn load(&mut self, now: Stamp) -> u32 {
        self.age(now);
        self.rate as u32
    }

    fn age(&mut self, now: Stamp) {
        let seconds = now.at_least_since(self.updated).as_secs_f32();
        let kept = (-seconds / RATE_SECONDS).exp();
        self.updated = self.updated.max(now);
        self.rate *= kept;
        self.circuits = self.open + (self.circuits - self.open) * kept;
        self.limits.iter_mut().for_each(|limit| limit.add(-seconds * limit.shedding_load));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Offers a circuit every 10 ms to a relay of 1,000 packets a second, which is full at 524. Returns the highest and
    /// last loads.
    fn crowd(tolerant: bool, per_circuit: impl Fn(u64) -> f32) -> (f32, f32) {
        let mut admission = Admission::new(1000);
        let (mut open, mut owed, mut peak, mut load) = (0, 0.0, 0.0_f32, 0.0);
        for ms in 0..30_000 {
            let now = Stamp::default() + Duration::from_millis(ms);
            open += usize::from(ms % 10 == 0 && admission.admit(now, open, tolerant));
            open -= usize::from(admission.shed(now, open, tolerant));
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
        let (peak, last) = crowd(false, |_| 8.0);
        assert!(peak < 800.0 && last > 500.0, "{peak} {last}");
    }

    #[test]
    fn a_tolerant_crowd_fills_it_further() {
        let (peak, last) = crowd(true, |_| 8.0);
        assert!(peak < 1000.0 && last > 730.0, "{peak} {last}");
    }

    #[test]
    fn circuits_that_speed_up_are_shed_until_the_rest_fit() {
        let (_, last) = crowd(false, |ms| if ms < 20_000 { 4.0 } else { 16.0 });
        assert!((500.0..720.0).contains(&last), "{last}");
    }
}
