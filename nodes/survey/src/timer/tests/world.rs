//! Anchors' machines on virtual time, with the directory's own surveys. Every step checks that each disc holds its machine.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::{Identity, PublicKey, Stamp};
use alibi_directory::surveys::{Boot, Place, Surveys};
use alibi_onion::NodeKeys;
use alibi_onion::survey::{Answer, Load, answer};
use alibi_proof::{Disc, Point};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::snapshot::CircuitKey;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Timer;

pub const PARIS: usize = 0;
pub const FRANKFURT: usize = 1;
pub const WARSAW: usize = 2;
pub const MADRID: usize = 3;
pub const STOCKHOLM: usize = 4;
const CITIES: [(f64, f64); 5] = [(48.9, 2.4), (50.1, 8.7), (52.2, 21.0), (40.4, -3.7), (59.3, 18.1)];
const STEP: Duration = Duration::from_millis(50);

pub fn city(number: usize) -> Point {
    Point::from_degrees(CITIES[number].0, CITIES[number].1).unwrap()
}

pub struct World {
    pub now: Stamp,
    pub surveys: Surveys,
    pub roster: Roster,
    /// The first are those of the anchors, in order. Any others are clones.
    pub machines: Vec<Machine>,
    /// The most that a queue adds to a time.
    pub jitter_us: u64,
    /// Signals go this far in a microsecond, there and back: 100 in straight fibre.
    pub metres_per_us: f64,
    /// Those that cannot reach the directory.
    pub cut_off: BTreeSet<usize>,
    /// Whether all that is trusted holds, so that every disc must.
    pub is_sound: bool,
    answers: BTreeMap<(Stamp, u64), (usize, Answer)>,
    random: StdRng,
}

pub struct Machine {
    pub anchor: usize,
    pub truth: Point,
    /// Its `position`.
    pub claimed: Point,
    /// What its uplink adds to each time.
    pub delay_us: u64,
    /// The share of its challenges for whose whole flight its clock stands.
    pub stutter: f64,
    /// What it says of itself.
    pub host: &'static str,
    boot: (u64, Duration),
    first_boot: Option<Boot>,
    pub running: Option<(NodeKeys, Timer)>,
}

fn identity(anchor: usize) -> Identity {
    Identity::from_seed([anchor as u8; 32])
}

pub fn key(anchor: usize) -> PublicKey {
    static KEYS: std::sync::LazyLock<Vec<PublicKey>> =
        std::sync::LazyLock::new(|| (0..32).map(|anchor| identity(anchor).public()).collect());
    KEYS[anchor]
}

impl World {
    /// Steady anchors in these cities, founded together and in service.
    pub fn of(cities: &[usize]) -> Self {
        let mut world = Self::founded(cities, 1);
        (0..cities.len()).for_each(|machine| world.start(machine));
        assert_eq!(world.run(2), [0; 0]);
        world
    }

    /// The same, before any has started.
    pub fn founded(cities: &[usize], seed: u64) -> Self {
        let (now, surveys, roster, machines, jitter_us, cut_off, answers) = Default::default();
        let (random, metres_per_us, is_sound) = (StdRng::seed_from_u64(seed), 100.0, true);
        let mut world =
            Self { now, surveys, roster, machines, jitter_us, metres_per_us, cut_off, is_sound, answers, random };
        world.enrol(cities.iter().map(|&at| (city(at), city(at))));
        world
    }

    /// Adds anchors by one order, each with its surveyed place and its true one.
    pub fn enrol(&mut self, places: impl IntoIterator<Item = (Point, Point)>) {
        let mut members = Vec::new();
        for (claimed, truth) in places {
            let (anchor, (delay_us, stutter, first_boot, running)) = (self.machines.len(), Default::default());
            let role = Role::Landmark { surveyed: Disc::new(claimed, 1000), steady: true };
            members.push(Member { key: key(anchor), name: String::new(), role });
            let (host, boot) = ("", (self.random.random(), Duration::ZERO));
            self.machines.push(Machine { anchor, truth, claimed, delay_us, stutter, host, boot, first_boot, running });
        }
        self.order(&members, &[]);
    }

    /// A second machine, with a disk that has never been started.
    pub fn clone_of(&mut self, anchor: usize, truth: Point) -> usize {
        let (delay_us, stutter, host, first_boot, running) = Default::default();
        let (claimed, boot) = (self.machines[anchor].claimed, (self.random.random(), Duration::ZERO));
        self.machines.push(Machine { anchor, truth, claimed, delay_us, stutter, host, boot, first_boot, running });
        self.machines.len() - 1
    }

    /// The operator's word that these are at their `position`s.
    pub fn resurvey(&mut self, machines: &[usize], steady: bool) {
        let (mut members, mut boots) = (Vec::new(), Vec::new());
        for machine in machines.iter().map(|&machine| &self.machines[machine]) {
            let role = Role::Landmark { surveyed: Disc::new(machine.claimed, 1000), steady };
            members.push(Member { key: key(machine.anchor), name: String::new(), role });
            boots.extend(machine.running.as_ref().map(|_| (key(machine.anchor), machine.boot())));
        }
        self.order(&members, &boots);
    }

    /// Her word on steadiness alone.
    pub fn call_steady(&mut self, anchor: usize, steady: bool) {
        let role = Role::Landmark { surveyed: self.roster.surveyed(&key(anchor)).unwrap(), steady };
        self.order(&[Member { key: key(anchor), name: String::new(), role }], &[]);
    }

    fn order(&mut self, members: &[Member], boots: &[(PublicKey, Boot)]) {
        self.surveys.order(members, boots, |_| true);
        members.iter().for_each(|member| self.roster.insert(member.clone()));
        self.surveys.follow(&self.roster);
    }

    pub fn revoke(&mut self, anchor: usize) {
        self.roster.remove(&key(anchor));
        self.surveys.follow(&self.roster);
    }

    /// Starts its process, in place of any that runs.
    pub fn start(&mut self, number: usize) {
        let machine = &mut self.machines[number];
        let (keys, boot) = (NodeKeys::new(&identity(machine.anchor), &mut self.random), machine.boot());
        let boot = (boot, machine.first_boot.get_or_insert(boot).is(boot));
        let left = machine.running.as_ref().map_or(Vec::new(), |(_, timer)| timer.conflicts().into());
        let timer = Timer::new(self.now, (key(machine.anchor), keys.clone()), boot, left, &mut self.random);
        machine.running = Some((keys, timer));
        self.register(number);
    }

    pub fn register(&mut self, number: usize) {
        let Machine { anchor, claimed, running: Some((keys, _)), .. } = &self.machines[number] else { return };
        if !self.cut_off.contains(&number) {
            let address = ([127, 0, 0, 1], number as u16).into();
            self.surveys.register(&key(*anchor), address, CircuitKey(keys.circuit_key()), *claimed);
        }
    }

    pub fn kill(&mut self, machine: usize) {
        self.machines[machine].running = None;
    }

    pub fn reboot(&mut self, machine: usize, at: Point) {
        (self.machines[machine].boot.0, self.machines[machine].truth) = (self.random.random(), at);
        self.start(machine);
    }

    pub fn wake(&mut self, machine: usize, at: Point) {
        self.machines[machine].boot.1 += Duration::from_millis(50);
        self.machines[machine].truth = at;
        self.start(machine);
    }

    pub fn place(&self, anchor: usize) -> Result<Place, Standing> {
        self.surveys.place(&key(anchor))
    }

    pub fn radius_km(&self, anchor: usize) -> u32 {
        self.place(anchor).unwrap().disc.radius_m / 1000
    }

    /// Runs for a while, and returns the enrolled anchors that have no place.
    pub fn run(&mut self, seconds: u32) -> Vec<usize> {
        for _ in 0..seconds * 20 {
            self.step();
        }
        let enrolled = (0..self.machines.len()).filter(|&anchor| self.roster.is_node(&key(anchor)));
        enrolled.filter(|&anchor| self.place(anchor).is_err()).collect()
    }

    pub fn step(&mut self) {
        self.now = self.now + STEP;
        while let Some(first) = self.answers.first_entry().filter(|first| first.key().0 <= self.now) {
            let ((arrival, _), (to, answer)) = first.remove_entry();
            self.machines[to].running.as_mut().and_then(|(_, timer)| timer.answered(arrival, &answer));
        }
        for from in 0..self.machines.len() {
            self.turn(from);
        }
        for Machine { anchor, truth, running, .. } in self.machines.iter().filter(|_| self.is_sound) {
            let listed = self.surveys.get(&key(*anchor)).and_then(|it| it.run).map(|run| run.circuit_key.0);
            if let (Ok(Place { disc, .. }), Some((keys, _))) = (self.place(*anchor), running) {
                let holds = disc.centre.approx_distance_m(*truth) <= disc.radius_m.into();
                assert!(holds || listed != Some(keys.circuit_key()), "anchor {anchor} at {truth} has {disc:?}");
            }
        }
    }

    fn turn(&mut self, from: usize) {
        let (own, is_placed) = (key(self.machines[from].anchor), self.place(self.machines[from].anchor).is_ok());
        let Some((_, timer)) = &mut self.machines[from].running else { return };
        if !self.cut_off.contains(&from) {
            self.surveys.hear(&own, &timer.dispatch(self.now, is_placed).0, is_placed);
            timer.follow(self.now, self.surveys.clone());
        }
        for (address, challenge) in timer.poll(self.now) {
            let (timer, target) = (&self.machines[from], &self.machines[usize::from(address.port())]);
            let Some(bytes) = target.running.as_ref().and_then(|(keys, _)| answer(keys, &challenge, Load::default))
            else {
                continue;
            };
            let way_us = (timer.truth.approx_distance_m(target.truth) / self.metres_per_us) as u64;
            let rtt_us = 200 + way_us + timer.delay_us + target.delay_us + self.random.random_range(0..=self.jitter_us);
            let arrival =
                self.now + Duration::from_micros(if self.random.random_bool(timer.stutter) { 1 } else { rtt_us });
            let answer = Answer::decode(&bytes).unwrap();
            self.answers.insert((arrival, answer.nonce), (from, answer));
        }
    }
}

impl Machine {
    fn boot(&self) -> Boot {
        Boot::new(&self.boot.0.to_string(), self.boot.1).on(self.host)
    }
}
