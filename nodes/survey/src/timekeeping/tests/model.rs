//! Three anchors and three replicas on virtual time, with the directory's own surveys. An anchor moves whenever it sleeps.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::{Identity, PublicKey};
use alibi_directory::clocks::{ClockId, Logbook, Reading, Round, UNREAD_FOR_MS};
use alibi_directory::surveys::{Boot, Dispatch, Progress, Surveys};
use alibi_net::counter::Count;
use alibi_onion::NodeKeys;
use alibi_onion::survey::Pass;
use alibi_proof::{Disc, Point};
use alibi_records::registration::Uptime;
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::CircuitKey;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::timekeeping::{self, Left, Timekeeping};

pub const ANCHORS: usize = 3;
pub const REPLICAS: usize = 3;
const ROUND_MS: u64 = 1_000;
const WAY_MS: u64 = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// Each anchor that runs asks the replicas so many times.
    Rounds(u8),
    /// So many seconds pass before the next round.
    Wait(u32),
    /// The same, but this anchor's clock stands still.
    Sleep(usize, u32),
    /// It has slept through that much of the time that has passed.
    Lose(usize, u32),
    /// These anchors and these replicas, one bit for each, fall asleep together, and so many seconds pass.
    Doze(u8, u8, u32),
    /// All that doze wake together.
    Wake,
    /// An anchor's machine boots anew, and starts it.
    PowerCycle(usize),
    /// These befall an anchor's process, or its disk.
    Stop(usize),
    Start(usize),
    Damage(usize),
    Wipe(usize),
    Copy(usize),
    PutBack(usize),
    Resurvey(usize),
    /// These befall a replica. The first four leave it in reach.
    Restart(usize),
    Reboot(usize),
    Replace(usize),
    Mend(usize),
    Cut(usize),
    Jump(usize, i32),
    /// The anchors of release 0.9 that run call this replica, without reading its clock.
    Follow(usize),
}

/// One release's rules, as a process of an anchor follows them.
pub trait Rules: Sized {
    type File: Clone;
    const DIRECTORY_REMEMBERS: bool;

    fn start(machine: &Machine<Self::File>) -> Self;
    /// Asks the replicas. Returns whether the process must start afresh.
    fn ask(&mut self, machine: &mut Machine<Self::File>, replicas: &mut [Replica], random: &mut StdRng) -> bool;
    /// Its dispatch, if it has no doubt of its clock.
    fn endorse(&self, dispatch: &Dispatch) -> Option<Dispatch>;
    fn adopt(&mut self, name: Boot);
}

pub struct Machine<F> {
    pub key: PublicKey,
    pub clock: ClockId,
    pub boot: Boot,
    pub now_ms: u64,
    /// Of a counter that starts anew at each waking, if it has one.
    ticks: Option<u64>,
    /// One that is damaged is read as none.
    pub file: Option<F>,
    copy: Option<F>,
    is_dozing: bool,
    has_moved: bool,
    /// Whether it has yet to hear from most replicas since it slept.
    is_drowsy: bool,
    /// Whether the directory has listed it otherwise since it moved.
    was_unlisted: bool,
}

pub struct Replica {
    pub address: u16,
    is_cut: bool,
    is_dozing: bool,
    clock: ClockId,
    now_ms: u64,
    run: u64,
    started_ms: u64,
    logbooks: BTreeMap<PublicKey, Logbook>,
    released_calls: BTreeMap<PublicKey, u64>,
}

/// An anchor works under its survey, although it has moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    Unnoticed,
    /// The survey had ended, and is back.
    Revived,
}

pub struct Model<R: Rules> {
    machines: Vec<Machine<R::File>>,
    processes: Vec<Option<(CircuitKey, R)>>,
    replicas: Vec<Replica>,
    surveys: Surveys,
    random: StdRng,
}

pub struct Present(Timekeeping);

fn member(key: PublicKey) -> Member {
    Member { key, name: String::new(), role: Role::Landmark { surveyed: Disc::new(place(), 1000), steady: true } }
}

fn place() -> Point {
    Point::from_degrees(0.0, 0.0).unwrap()
}

fn key(anchor: usize) -> PublicKey {
    PublicKey([anchor as u8; 32])
}

fn dispatch(run: CircuitKey, boot: Boot, number: u64) -> Dispatch {
    static PASS: std::sync::LazyLock<Pass> = std::sync::LazyLock::new(|| {
        Pass::of(&NodeKeys::new(&Identity::from_seed([0; 32]), &mut StdRng::seed_from_u64(0)))
    });
    let (progress, timings, conflicts) = (Progress::Tried, Vec::new(), Vec::new());
    Dispatch { run, boot, is_first_boot: true, pass: *PASS, number, progress, timings, conflicts }
}

impl Replica {
    pub fn is_silent(&self) -> bool {
        self.is_cut || self.is_dozing
    }

    pub fn uptime(&self) -> Uptime {
        Uptime { run: self.run, ms: self.now_ms.saturating_sub(self.started_ms) }
    }

    fn booted(address: u16, random: &mut StdRng) -> Self {
        let (clock, now_ms, logbooks) =
            (ClockId(random.random()), random.random_range(1 << 23..1 << 24), BTreeMap::new());
        Self {
            address,
            is_cut: false,
            is_dozing: false,
            clock,
            now_ms,
            run: random.random(),
            started_ms: now_ms,
            logbooks,
            released_calls: BTreeMap::new(),
        }
    }
}

impl Rules for Present {
    type File = Left;
    const DIRECTORY_REMEMBERS: bool = true;

    fn start(machine: &Machine<Left>) -> Self {
        let left = machine.file.clone().unwrap_or(Left::Nothing);
        let count = machine.ticks.map(|ticks| Count { ticks, raw_ns: machine.now_ms * 1_000_000, ns_per_tick: 1e6 });
        let start = timekeeping::Start { ms: machine.now_ms, count };
        Self(Timekeeping::new(machine.key, machine.clock, machine.boot, start, left))
    }

    fn ask(&mut self, machine: &mut Machine<Left>, replicas: &mut [Replica], random: &mut StdRng) -> bool {
        let (question, asked_ms) = (self.0.question(), machine.now_ms);
        let mut round =
            Round { asked_ms, silent: replicas.iter().filter(|it| it.is_silent()).count(), ..Round::default() };
        for replica in replicas.iter_mut().filter(|replica| !replica.is_silent()) {
            replica.logbooks.extend(question.logbook.clone().map(|logbook| (machine.key, logbook)));
            round.logbooks.extend(replica.logbooks.clone().into_iter().filter(|_| question.wants_logbooks));
            let reading = Reading { clock: replica.clock, ms: replica.now_ms, asked_ms, heard_ms: asked_ms + WAY_MS };
            round.readings.push((reading, replica.uptime()));
            round.released_calls.extend(replica.released_calls.get(&machine.key).map(|ms| (replica.clock, *ms)));
        }
        self.0.hear(&round, &Vec::from_iter((0..ANCHORS).map(key)), random);
        machine.file = self.0.logbook().cloned().map(Left::Own).or(machine.file.take());
        self.0.has_ended()
    }

    fn endorse(&self, dispatch: &Dispatch) -> Option<Dispatch> {
        self.0.endorse(dispatch, 0)
    }

    fn adopt(&mut self, name: Boot) {
        self.0.adopt(name);
    }
}

impl<R: Rules> Model<R> {
    /// Every anchor works under its first survey.
    pub fn new(seed: u64) -> Self {
        Self::founded(seed, |_| {})
    }

    pub fn with_a_replica_on_the_first_anchors_machine(seed: u64) -> Self {
        Self::founded(seed, |model| model.replicas[0].clock = model.machines[0].clock)
    }

    pub fn with_counters(seed: u64) -> Self {
        Self::founded(seed, Self::fit_counters)
    }

    pub fn fit_counters(&mut self) {
        self.machines.iter_mut().for_each(|it| it.ticks = Some(it.now_ms));
    }

    fn founded(seed: u64, change: impl FnOnce(&mut Self)) -> Self {
        let (mut random, mut surveys) = (StdRng::seed_from_u64(seed), Surveys::default());
        surveys.order(&Vec::from_iter((0..ANCHORS).map(key).map(member)), &[], |_| true);
        let machines = Vec::from_iter((0..ANCHORS).map(|anchor| Machine {
            key: key(anchor),
            clock: ClockId(random.random()),
            boot: Boot::new(&anchor.to_string(), Duration::ZERO).on("metal"),
            now_ms: random.random_range(1 << 23..1 << 24),
            ticks: None,
            file: None,
            copy: None,
            is_dozing: false,
            has_moved: false,
            is_drowsy: false,
            was_unlisted: false,
        }));
        let replicas = (0..REPLICAS).map(|address| Replica::booted(address as u16, &mut random)).collect();
        let mut model = Self { machines, processes: (0..ANCHORS).map(|_| None).collect(), replicas, surveys, random };
        change(&mut model);
        (0..ANCHORS).map(Event::Start).chain([Event::Rounds(2)]).for_each(|event| _ = model.undergo(event));
        assert!((0..ANCHORS).all(|anchor| model.works_as_surveyed(anchor)));
        model
    }

    /// The same machines with no process running, and with what another release makes of their files.
    pub fn with_files<N: Rules>(self, read: impl Fn(&Machine<R::File>) -> N::File) -> Model<N> {
        let Self { machines, replicas, surveys, random, .. } = self;
        let machines = Vec::from_iter(machines.into_iter().map(|machine| {
            let Machine { key, clock, boot, now_ms, ticks, is_dozing, has_moved, is_drowsy, was_unlisted, .. } =
                machine;
            let file = Some(read(&machine));
            Machine { key, clock, boot, now_ms, ticks, file, copy: None, is_dozing, has_moved, is_drowsy, was_unlisted }
        }));
        Model { processes: machines.iter().map(|_| None).collect(), machines, replicas, surveys, random }
    }

    pub fn works_as_surveyed(&self, anchor: usize) -> bool {
        let (key, listed) = (key(anchor), self.surveys.get(&key(anchor)).unwrap().run);
        let works = |(run, process): &(CircuitKey, R)| {
            let has_no_doubt = process.endorse(&dispatch(*run, self.machines[anchor].boot, 0)).is_some();
            has_no_doubt && listed.is_some_and(|listed| listed.circuit_key == *run)
        };
        self.processes[anchor].as_ref().is_some_and(works) && self.surveys.place(&key).is_ok()
    }

    pub fn undergo(&mut self, event: Event) -> Option<Breach> {
        match event {
            Event::Rounds(count) => return (0..count).find_map(|_| self.round()),
            Event::Wait(seconds) => self.pass(1_000 * u64::from(seconds)),
            Event::Sleep(anchor, seconds) => {
                self.pass(1_000 * u64::from(seconds));
                self.undergo(Event::Lose(anchor, seconds));
            }
            Event::Lose(anchor, seconds) => {
                let machine = &mut self.machines[anchor];
                machine.now_ms -= 1_000 * u64::from(seconds);
                (machine.has_moved, machine.is_drowsy) = (true, true);
                self.power_up(anchor);
            }
            Event::Doze(anchors, replicas, seconds) => {
                self.undergo(Event::Wake);
                for (_, machine) in self.machines.iter_mut().enumerate().filter(|(bit, _)| anchors >> bit & 1 == 1) {
                    (machine.is_dozing, machine.has_moved, machine.is_drowsy) = (true, true, true);
                }
                self.replicas.iter_mut().enumerate().for_each(|(bit, it)| it.is_dozing = replicas >> bit & 1 == 1);
                self.pass(1_000 * u64::from(seconds));
            }
            Event::Wake => {
                for anchor in 0..ANCHORS {
                    std::mem::take(&mut self.machines[anchor].is_dozing).then(|| self.power_up(anchor));
                }
                self.replicas.iter_mut().for_each(|replica| replica.is_dozing = false);
            }
            Event::Start(anchor) | Event::Resurvey(anchor) if self.machines[anchor].is_dozing => {}
            Event::PowerCycle(anchor) => {
                let (machine, id) = (&mut self.machines[anchor], self.random.random());
                (machine.clock, machine.is_dozing) = (ClockId(id), false);
                machine.boot = Boot::new(&id.to_string(), Duration::ZERO).on("metal");
                self.undergo(Event::Start(anchor));
            }
            Event::Stop(anchor) => self.processes[anchor] = None,
            Event::Start(anchor) => {
                self.processes[anchor] = Some((CircuitKey(self.random.random()), R::start(&self.machines[anchor])));
                self.machines[anchor].is_drowsy = false;
            }
            Event::Damage(anchor) | Event::Wipe(anchor) => self.machines[anchor].file = None,
            Event::Copy(anchor) => self.machines[anchor].copy = self.machines[anchor].file.clone(),
            Event::PutBack(anchor) => self.machines[anchor].file = self.machines[anchor].copy.clone(),
            Event::Resurvey(anchor) => self.resurvey(anchor),
            Event::Restart(replica) => {
                let replica = &mut self.replicas[replica];
                (replica.run, replica.started_ms, replica.is_cut) = (self.random.random(), replica.now_ms, false);
                replica.logbooks.clear();
                replica.released_calls.clear();
            }
            Event::Follow(replica) => {
                let replica = &mut self.replicas[replica];
                let running =
                    self.machines.iter().zip(&self.processes).filter(|(it, run)| !it.is_dozing && run.is_some());
                if !replica.is_silent() && replica.uptime().ms <= UNREAD_FOR_MS {
                    replica.released_calls.extend(running.map(|(machine, _)| (machine.key, replica.now_ms)));
                }
            }
            Event::Reboot(replica) => {
                self.replicas[replica] = Replica::booted(self.replicas[replica].address, &mut self.random);
            }
            Event::Replace(replica) => self.replicas[replica] = Replica::booted(self.random.random(), &mut self.random),
            Event::Mend(replica) => self.replicas[replica].is_cut = false,
            Event::Cut(replica) => self.replicas[replica].is_cut = true,
            Event::Jump(replica, seconds) => {
                let now_ms = &mut self.replicas[replica].now_ms;
                *now_ms = now_ms.checked_add_signed(1_000 * i64::from(seconds)).unwrap();
            }
        }
        None
    }

    /// A process that sees its counter start anew makes way for another.
    fn power_up(&mut self, anchor: usize) {
        if let Some(ticks) = &mut self.machines[anchor].ticks {
            *ticks = 0;
            self.processes[anchor].is_some().then(|| self.undergo(Event::Start(anchor)));
        }
    }

    fn pass(&mut self, ms: u64) {
        for machine in self.machines.iter_mut().filter(|it| !it.is_dozing) {
            (machine.now_ms, machine.ticks) = (machine.now_ms + ms, machine.ticks.map(|ticks| ticks + ms));
        }
        self.replicas.iter_mut().filter(|it| !it.is_dozing).for_each(|replica| replica.now_ms += ms);
    }

    /// The operator finds it running, and states where it now is.
    fn resurvey(&mut self, anchor: usize) {
        let (key, run) = (key(anchor), self.processes[anchor].as_ref().map(|(run, _)| *run));
        let listed = self.surveys.get(&key).unwrap().run.filter(|listed| Some(listed.circuit_key) == run);
        if let Some((boot, _)) = listed.and_then(|listed| listed.declared) {
            self.surveys.order(&[member(key)], &[(key, boot)], |_| false);
            (self.machines[anchor].has_moved, self.machines[anchor].was_unlisted) = (false, false);
        }
    }

    fn round(&mut self) -> Option<Breach> {
        self.pass(ROUND_MS);
        let has_quorum = 2 * self.replicas.iter().filter(|replica| replica.is_silent()).count() < REPLICAS;
        for anchor in 0..ANCHORS {
            let (machine, Some((run, process))) = (&mut self.machines[anchor], &mut self.processes[anchor]) else {
                continue;
            };
            if machine.is_dozing {
                continue;
            }
            machine.is_drowsy &= !has_quorum;
            if process.ask(machine, &mut self.replicas, &mut self.random) {
                self.undergo(Event::Start(anchor));
                continue;
            }
            let number = self.surveys.get(&machine.key).unwrap().number;
            let Some(mut dispatch) = process.endorse(&dispatch(*run, machine.boot, number)).filter(|_| has_quorum)
            else {
                continue;
            };
            self.surveys.register(&machine.key, ([192, 0, 2, anchor as u8], 7300).into(), *run, place());
            if R::DIRECTORY_REMEMBERS && self.surveys.has_ended(&machine.key, dispatch.boot) {
                dispatch.boot = dispatch.boot.renamed(self.random.random());
            }
            self.surveys.hear(&machine.key, &dispatch, true);
            process.adopt(self.surveys.get(&machine.key).unwrap().boot().unwrap());
            machine.was_unlisted |= self.surveys.place(&machine.key).is_err();
        }
        (0..ANCHORS).filter(|&anchor| self.works_as_surveyed(anchor)).find_map(|anchor| match self.machines[anchor] {
            Machine { was_unlisted: true, .. } => Some(Breach::Revived),
            Machine { has_moved: true, is_drowsy: false, .. } => Some(Breach::Unnoticed),
            _ => None,
        })
    }
}
