//! The clock that the hosts of a split run have in common, on which packets carry their deadlines.
//!
//! No host knows another's time exactly, so one hop may be early or late by their disagreement. But all that a node can
//! time begins and ends on its own host, and around such a cycle the errors cancel. That needs only two things of a
//! host's reading: it never runs slower than the host's raw clock, and never more than [`SLEW_PPM`] faster. With every
//! delay [stretched](stretch) by as much, no cycle is short, however poorly the hosts agree.
//!
//! Agreeing well only keeps short hops from being late. Each host catches up with the latest time that it hears, so all
//! follow the fastest, and none is needed.

use serde::{Deserialize, Serialize};

/// How far two hosts' raw clocks may drift apart, which is also what a client allows for in an endpoint's hold.
const SLEW_PPM: u64 = 400;

/// A delay on any raw clock, as one that is no shorter on any other host's.
pub(crate) fn stretch(delay_ns: u64) -> u64 {
    delay_ns + (delay_ns * SLEW_PPM).div_ceil(1_000_000)
}

/// What a host tells another of its clock.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// The time at which the first of the hosts that it follows began.
    founded_ns: u64,
    pub now_ns: u64,
    /// A host that is not yet set carries no packets, and asks for the others' readings.
    pub is_set: bool,
}

/// One host's view. Its offsets are the common time less the raw clock's.
#[derive(Debug)]
pub(crate) struct CommonClock {
    founded_ns: u64,
    is_set: bool,
    offset_ns: i64,
    /// The raw time at which `offset_ns` held. It has been slewing toward `wanted_ns` since.
    as_of_ns: u64,
    wanted_ns: i64,
}

impl CommonClock {
    /// It starts from the wall clock, so hosts that cannot hear each other as they start are not far apart.
    pub fn new(raw_ns: u64, wall_ns: u64) -> Self {
        let offset_ns = wall_ns.wrapping_sub(raw_ns) as i64;
        Self { founded_ns: wall_ns, is_set: false, offset_ns, as_of_ns: raw_ns, wanted_ns: offset_ns }
    }

    /// From now on it never steps.
    pub fn set(&mut self) {
        self.is_set = true;
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    pub fn offset_ns(&self, raw_ns: u64) -> i64 {
        let slewed_ns = raw_ns.saturating_sub(self.as_of_ns) * SLEW_PPM / 1_000_000;
        self.offset_ns.saturating_add_unsigned(slewed_ns).min(self.wanted_ns)
    }

    pub fn read(&self, raw_ns: u64) -> Reading {
        let now_ns = raw_ns.saturating_add_signed(self.offset_ns(raw_ns));
        Reading { founded_ns: self.founded_ns, now_ns, is_set: self.is_set }
    }

    /// Until it is set, it steps to the oldest clock that it hears of.
    pub fn hear(&mut self, theirs: Reading, raw_ns: u64) {
        let heard_ns = theirs.now_ns.wrapping_sub(raw_ns) as i64;
        let is_ahead = heard_ns > self.wanted_ns;
        if self.is_set {
            if theirs.is_set && is_ahead {
                (self.offset_ns, self.as_of_ns, self.wanted_ns) = (self.offset_ns(raw_ns), raw_ns, heard_ns);
            }
        } else if theirs.founded_ns < self.founded_ns || (theirs.founded_ns == self.founded_ns && is_ahead) {
            (self.founded_ns, self.offset_ns, self.wanted_ns) = (theirs.founded_ns, heard_ns, heard_ns);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const MS: u64 = 1_000_000;
    const WALL_NS: u64 = 1_800_000_000_000 * MS;
    const LEAST_TRANSIT_NS: u64 = MS / 4;

    struct Host {
        booted_ns: u64,
        drift_ppm: i64,
        clock: CommonClock,
    }

    /// Hosts that pass one packet around, on true time.
    struct Hosts {
        hosts: Vec<Host>,
        now_ns: u64,
        random: StdRng,
    }

    impl Hosts {
        /// Their wall clocks are up to 0.1 s apart.
        fn start(seed: u64, drift_ppm: i64, hear_each_other: bool) -> Self {
            let mut random = StdRng::seed_from_u64(seed);
            let host = |_| {
                let booted_ns = random.random_range(0..1_000_000 * MS);
                let clock = CommonClock::new(booted_ns, WALL_NS + random.random_range(0..100 * MS));
                Host { booted_ns, drift_ppm: random.random_range(-drift_ppm..=drift_ppm), clock }
            };
            let mut all = Self { hosts: (0..6).map(host).collect(), now_ns: 0, random };
            if hear_each_other {
                (0..36).for_each(|pair| all.tell(pair / 6, pair % 6, LEAST_TRANSIT_NS));
            }
            all.hosts.iter_mut().for_each(|host| host.clock.set());
            all
        }

        fn raw_ns(&self, host: usize) -> u64 {
            let Host { booted_ns, drift_ppm, .. } = self.hosts[host];
            (booted_ns + self.now_ns).saturating_add_signed(self.now_ns as i64 * drift_ppm / 1_000_000)
        }

        fn offset_ns(&self, host: usize) -> i64 {
            self.hosts[host].clock.offset_ns(self.raw_ns(host))
        }

        fn tell(&mut self, from: usize, to: usize, transit_ns: u64) {
            let reading = self.hosts[from].clock.read(self.raw_ns(from));
            self.now_ns += transit_ns;
            let raw_ns = self.raw_ns(to);
            self.hosts[to].clock.hear(reading, raw_ns);
        }

        fn wait(&mut self, host: usize, until_ns: u64) {
            while self.raw_ns(host) < until_ns {
                self.now_ns += (until_ns - self.raw_ns(host)).div_ceil(2);
            }
        }

        fn hop(&mut self, from: usize, to: usize, delay_ns: u64) {
            let mut due_ns = self.raw_ns(from) + stretch(delay_ns);
            if from != to {
                let transit_ns = LEAST_TRANSIT_NS + self.random.random_range(0..MS);
                let common_ns = due_ns.saturating_add_signed(self.offset_ns(from));
                self.tell(from, to, transit_ns);
                due_ns = common_ns.saturating_add_signed(-self.offset_ns(to));
            }
            self.wait(to, due_ns);
        }

        /// How much longer than its delays a cycle with a hold at its far end seems to the host that times it.
        fn excess_ns(&mut self, least_delay_ns: u64, hold_ns: u64) -> i64 {
            let stops = self.random.random_range(2..=8);
            let path: Vec<_> = (0..stops).map(|_| self.random.random_range(0..self.hosts.len())).collect();
            let (began_ns, mut delays_ns) = (self.raw_ns(path[0]), 0);
            for (stop, &from) in path.iter().enumerate() {
                if stop == stops / 2 {
                    self.wait(from, self.raw_ns(from) + hold_ns);
                }
                let delay_ns = self.random.random_range(least_delay_ns..50 * MS);
                self.hop(from, path[(stop + 1) % stops], delay_ns);
                delays_ns += delay_ns;
            }
            let credited_ns = hold_ns * 1_000_000 / (1_000_000 + SLEW_PPM);
            (self.raw_ns(path[0]) - began_ns) as i64 - (delays_ns + credited_ns) as i64
        }
    }

    #[test]
    fn no_drift_or_disagreement_makes_a_cycle_short() {
        for seed in 0..60 {
            let mut hosts = Hosts::start(seed, [0, 200, 1_000][seed as usize % 3], seed % 2 == 0);
            for cycle in 0..500 {
                assert!(hosts.excess_ns(0, if cycle % 8 == 0 { 2_000 * MS } else { 0 }) >= 0, "seed {seed}");
            }
        }
    }

    #[test]
    fn transit_adds_nothing_to_a_cycle_of_long_hops_even_when_hosts_are_lost() {
        for seed in 0..20 {
            let mut hosts = Hosts::start(seed, 100, true);
            while hosts.hosts.len() > 1 {
                assert!((0..500).all(|_| hosts.excess_ns(3 * MS, 0) < 300_000), "seed {seed}");
                hosts.hosts.sort_by_key(|host| host.drift_ppm);
                hosts.hosts.pop();
            }
        }
    }

    #[test]
    fn a_host_that_starts_again_takes_the_others_time_and_does_not_move_it() {
        for wall_error_ns in [-90_000_000, 90_000_000] {
            let mut hosts = Hosts::start(1, 0, true);
            hosts.now_ns += 5_000 * MS;
            let (before_ns, wall_ns) = (hosts.offset_ns(1), hosts.hosts[1].clock.read(hosts.raw_ns(1)).now_ns);
            hosts.hosts[0].clock = CommonClock::new(hosts.raw_ns(0), wall_ns.saturating_add_signed(wall_error_ns));
            hosts.tell(0, 1, LEAST_TRANSIT_NS);
            hosts.tell(1, 0, LEAST_TRANSIT_NS);
            hosts.now_ns += 5_000 * MS;
            let time_ns = |host: usize| hosts.hosts[host].clock.read(hosts.raw_ns(host)).now_ns;
            assert_eq!((hosts.offset_ns(1), time_ns(1) - time_ns(0)), (before_ns, LEAST_TRANSIT_NS));
        }
    }
}
