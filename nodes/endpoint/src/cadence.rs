//! When a thread talks to a framed service that many clients keep busy.
//!
//! A wake-up and a TCP segment each cost more than all that is done with a request. So such a service's replies do not
//! wake the thread. They are read, and its requests are written, in turns that cells bring anyway. The wait is part of the
//! endpoint's hold, and so of no timed stage. See `journal/a-cheaper-cooperative.md`.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::endpoint::Handle;

/// The least and the most time from one exchange to the next.
const GAP: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(5)];
/// A service is busy while close requests have lately outnumbered the others by this many.
const BUSY_AT: u8 = 8;

#[derive(Default)]
pub struct Cadence {
    last_request: Option<(Handle, Stamp)>,
    busyness: u8,
    exchanged: Stamp,
}

impl Cadence {
    /// One client's requests are never close, since her next may be waiting for this one's reply.
    pub fn see_request(&mut self, circuit: Handle, now: Stamp) {
        let last = self.last_request.replace((circuit, now));
        let is_close = last.is_some_and(|(other, at)| other != circuit && now < at + GAP[1]);
        self.busyness = if is_close { (self.busyness + 1).min(2 * BUSY_AT) } else { self.busyness.saturating_sub(1) };
    }

    pub fn see_exchange(&mut self, now: Stamp) {
        self.exchanged = now;
        // Or else one slow reply would be looked for all the time after a rush.
        if self.last_request.is_some_and(|(_, at)| at + GAP[1] * BUSY_AT.into() < now) {
            self.busyness = 0;
        }
    }

    /// The earliest and the latest time for the next exchange, if the service is busy.
    pub fn next(&self) -> Option<[Stamp; 2]> {
        (self.busyness >= BUSY_AT).then(|| GAP.map(|gap| self.exchanged + gap))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Stamp {
        Stamp::default() + Duration::from_millis(ms)
    }

    fn after(clients: u64, gap_ms: u64) -> Cadence {
        let mut cadence = Cadence::default();
        (0..100).for_each(|number| cadence.see_request(Handle(number % clients), at(number * gap_ms)));
        cadence.see_exchange(at(100 * gap_ms));
        cadence
    }

    #[test]
    fn only_a_crowd_waits_and_only_while_it_lasts() {
        assert_eq!([after(1, 0), after(1, 1), after(50, 6)].map(|cadence| cadence.next()), [None; 3]);
        let mut crowd = after(50, 1);
        assert_eq!(crowd.next(), Some([at(102), at(105)]));
        crowd.see_exchange(at(140));
        assert_eq!(crowd.next(), None);
    }
}
