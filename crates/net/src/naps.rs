//! Fewer wake-ups for a busy thread.
//!
//! Being woken costs a thread, and whoever wakes it, several times what a packet does. So a thread with much to do
//! sleeps out a short period without listening, and then takes all that has come. A quiet one never does.

use std::time::Duration;

use crate::clock;

/// The time from one pass of a busy thread to the next.
const PERIOD_NS: u64 = 200_000;
/// How long events are counted before the thread decides anew whether it is busy.
const WINDOW_NS: u64 = 250 * PERIOD_NS;

/// Use it only where packets are timed by their [arrival](crate::udp::Arrivals), so that a nap is in no proof.
#[derive(Debug, Default)]
pub struct Naps {
    busy: bool,
    woke_ns: u64,
    window_ns: u64,
    events: u64,
}

impl Naps {
    /// Takes the number of things in this pass that could each have woken the thread.
    pub fn count(&mut self, events: usize) {
        self.events += events as u64;
    }

    /// Call it before each wait.
    pub fn rest(&mut self) {
        let nap = self.nap(clock::raw_ns());
        if !nap.is_zero() {
            std::thread::sleep(nap);
        }
    }

    fn nap(&mut self, now_ns: u64) -> Duration {
        let counted_ns = now_ns - self.window_ns;
        if counted_ns >= WINDOW_NS {
            // A nap that gathers one event has only replaced that event's wake-up with its own.
            self.busy = std::mem::take(&mut self.events) * PERIOD_NS > counted_ns;
            self.window_ns = now_ns;
        }
        self.woke_ns = if self.busy { now_ns.max(self.woke_ns + PERIOD_NS) } else { now_ns };
        Duration::from_nanos(self.woke_ns - now_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wake-ups in one second of evenly spaced events, and the longest that an event waited.
    fn run(gap_ns: u64) -> (u64, u64) {
        let (mut naps, mut now_ns, mut taken, mut wakes, mut longest_ns) = (Naps::default(), 0, 0, 0, 0);
        while now_ns < 1_000_000_000 {
            let next_ns = (taken + 1) * gap_ns;
            now_ns = next_ns.max(now_ns + naps.nap(now_ns).as_nanos() as u64);
            naps.count((now_ns / gap_ns - taken) as usize);
            (taken, wakes, longest_ns) = (now_ns / gap_ns, wakes + 1, longest_ns.max(now_ns - next_ns));
        }
        (wakes, longest_ns)
    }

    #[test]
    fn only_a_busy_thread_naps_and_never_for_long() {
        assert_eq!(run(2 * PERIOD_NS), (1_000_000_000 / (2 * PERIOD_NS), 0));
        let (wakes, longest_ns) = run(PERIOD_NS / 10);
        assert!(wakes < 2_000_000_000 / PERIOD_NS && longest_ns < PERIOD_NS, "{wakes}, {longest_ns}");
    }
}
