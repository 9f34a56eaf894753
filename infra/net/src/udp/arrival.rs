//! When a packet reached this machine, which may be well before its thread got a CPU and read it.
//!
//! The kernel stamps each packet, but on the wall clock, which can be stepped and slewed. A proof needs a moment that is
//! never *before* the true arrival: a later one lengthens an RTT and shortens a hold. So the kernel's stamp only gives
//! a least time for which the packet has waited, and that is taken off a reading of the proper clocks.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use alibi_base::Stamp;
use nix::time::ClockId;
use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use super::Datagram;
use crate::clock;

/// Linux lets a time daemon speed the wall clock up by 10% through its tick, 12.5% through its phase-locked loop and
/// 0.1% in other ways. So a wait on that clock is cut by one part in this many, which allows for 25%.
const SLEW_PART: u64 = 5;
/// Two clocks cannot be read at once, and a thread may be stopped in between. The best of this many tries is kept.
const TRIES: usize = 3;

/// Watches the wall clock for steps, on behalf of one thread.
pub struct Arrivals {
    /// Never due, but cancelled by every step and every wake from a suspend.
    steps: OwnedFd,
    steady: Steady,
}

/// A stretch of time, up to now, in which no step has been reported.
#[derive(Debug, Clone, Copy)]
struct Steady {
    since: Stamp,
    /// At most the wall clock's lead over the monotonic clock as it began. Both slew alike, so only a step changes it.
    lead_ns: i64,
}

/// A reading of the clocks, after a batch of packets was received.
#[derive(Debug, Clone, Copy)]
pub struct Reading {
    pub now: Stamp,
    /// The wall clock no later than `now`, less any step forward.
    wall_ns: i64,
    steady_since: Stamp,
}

impl Arrivals {
    pub fn new() -> io::Result<Self> {
        let steps = timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        let never = Itimerspec { it_interval: Timespec::default(), it_value: Timespec::default() };
        timerfd_settime(&steps, TimerfdTimerFlags::ABSTIME | TimerfdTimerFlags::CANCEL_ON_SET, &never)?;
        Ok(Self { steps, steady: Steady::begin() })
    }

    /// Call it after receiving. A step is reported a moment after it is made, so the latest one may show only in the
    /// lead. Two that cancel out would not show there, but the first of them has been reported by then.
    pub fn read(&mut self) -> Reading {
        let (monotonic_ns, wall_ns, now) =
            (read(ClockId::CLOCK_MONOTONIC), read(ClockId::CLOCK_REALTIME), clock::now());
        if rustix::io::read(&self.steps, &mut [0; 8]) != Err(Errno::AGAIN) {
            self.steady = Steady::begin();
        }
        self.steady.reading(monotonic_ns, wall_ns, now)
    }
}

impl Steady {
    fn begin() -> Self {
        let lead_ns =
            (0..TRIES).map(|_| read(ClockId::CLOCK_REALTIME) - read(ClockId::CLOCK_MONOTONIC)).fold(i64::MIN, i64::max);
        Self { since: clock::now(), lead_ns }
    }

    fn reading(self, monotonic_ns: i64, wall_ns: i64, now: Stamp) -> Reading {
        Reading {
            now: now.max(self.since),
            wall_ns: wall_ns.min(monotonic_ns + self.lead_ns),
            steady_since: self.since,
        }
    }
}

impl Reading {
    /// A moment no earlier than the packet's arrival.
    pub fn arrival(&self, datagram: &Datagram<'_>) -> Stamp {
        datagram.stamped.map_or(self.now, |stamped| self.moment(stamped))
    }

    /// A stamp from before a step means nothing, but then its packet had arrived when the steady time began.
    fn moment(&self, stamped: Duration) -> Stamp {
        let wall_wait_ns = u64::try_from(i128::from(self.wall_ns) - stamped.as_nanos() as i128).unwrap_or(0);
        let wait_ns = (wall_wait_ns - wall_wait_ns.div_ceil(SLEW_PART))
            .min(self.now.at_least_since(self.steady_since).as_nanos() as u64);
        Stamp { raw_ns: self.now.raw_ns - wait_ns, boot_ns: self.now.boot_ns - wait_ns, ..self.now }
    }
}

fn read(clock: ClockId) -> i64 {
    crate::system::read(clock) as i64
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// True time runs from 0, where the steady time begins. The wall clock is slewed, and stepped once unreported.
    #[test]
    fn no_step_or_slew_puts_an_arrival_too_early() {
        const WALL_NS: i64 = 1 << 60;
        let mut random = StdRng::seed_from_u64(1);
        let at = |ns: i64| Stamp { raw_ns: ns as u64, boot_ns: ns as u64, asleep_ns: 0 };
        for _ in 0..100_000 {
            let (arrived_ns, slew_percent) = (random.random_range(0..9_000_000), random.random_range(-25..=25));
            let read_ns = arrived_ns + random.random_range(0..5_000_000);
            let stepped_ns = random.random_range(0..=read_ns);
            let step_ns = *[0, 1_000, -1_000, 3_000_000, -3_000_000, 1 << 40].choose(&mut random).unwrap();
            let monotonic = |ns: i64| ns + ns * slew_percent / 100;
            let wall = |ns| WALL_NS + monotonic(ns) + if ns >= stepped_ns { step_ns } else { 0 };
            let reading =
                Steady { since: at(0), lead_ns: WALL_NS }.reading(monotonic(read_ns), wall(read_ns), at(read_ns));
            let moment_ns = reading.moment(Duration::from_nanos(wall(arrived_ns) as u64)).raw_ns as i64;
            assert!((arrived_ns..=read_ns).contains(&moment_ns));
            assert!(step_ns != 0 || moment_ns - arrived_ns <= (read_ns - arrived_ns) / 2 + 2);
        }
    }

    #[test]
    fn a_packet_from_before_a_reported_step_arrives_no_earlier_than_the_report() {
        let at = |ns| Stamp { raw_ns: ns, boot_ns: ns, asleep_ns: 0 };
        let reading = Steady { since: at(700), lead_ns: 1 << 50 }.reading(900, (1 << 50) + 900, at(900));
        assert_eq!(reading.moment(Duration::from_nanos(5)), at(700));
    }
}
