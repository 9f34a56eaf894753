//! A group with a register, whose voters change, are barred or are restored, and any of whose disks may go back.
//!
//! An election, a commit and a survey are one step each, among any of the replicas. The model of the recovery rule has
//! their finer steps. A write to the register may reach less than a quorum, and is then seen by some readers only.

use std::collections::BTreeSet;

use itertools::Itertools;
use stateright::{Model, Property};

use super::{Searched, bits, subsets};

const NO_SILENT_LOSS: &str = "all that is confirmed extends what was witnessed before";
const NO_LESS: &str =
    "no entry is committed in place of a witnessed one, unless a disk of an abandoned fork takes part";
const KEEPS_COMMITTED: &str = "no committed entry is lost while a minority of disks is";
const COMES_BACK: &str = "unless most disks were lost, the group confirms again once the faults stop";
const GOES_ON: &str = "some run confirms after a fault, and after each change that it allows";

/// One bit for each voter of the present set, and of the next.
type Voters = [u8; 2];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// Tells apart two entries of one term and place, which only old disks can make.
    id: u8,
    voters: Voters,
}

type Log = Vec<Entry>;

#[derive(Clone, Copy)]
struct Group {
    hosts: usize,
    founders: u8,
    /// The voters that the operator may ask for.
    changes_to: Option<u8>,
    bars: bool,
    restores: bool,
    /// Whether a disk may go back to one of a fork that the group has since left.
    images: bool,
    /// The search's bounds. Only the first `candidates` hosts stand.
    candidates: usize,
    terms: u8,
    entries: u8,
    faults: u8,
    weakened: Option<Weakening>,
}

#[derive(Clone, Copy, PartialEq)]
enum Weakening {
    /// A survey's floor ignores the register.
    NoFloor,
    /// The log of a replica that cannot stand sets a floor too.
    AnyFloor,
    /// A survey asks only the voters that the disks name.
    OwnVoters,
    /// Voters change before the register names both sets.
    ChangesFirst,
    RegistersUncommitted,
    /// A leader confirms on an earlier round.
    StaleRound,
    /// A leader compares only the places of two values.
    NoAncestorCheck,
    /// One of three is barred unasked, and is not counted as a lost disk.
    BarsOneOfThree,
    /// A disk of an earlier epoch is taken for one of the present.
    MixesEpochs,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Disk {
    epoch: u8,
    term: u8,
    log: Log,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Replica {
    disk: Disk,
    /// Whether it has followed the recovery rule since its start.
    runs: bool,
    floor: (u8, usize),
    lead: Option<Lead>,
    refuses: u8,
    /// Known to the checker only. Set by an old disk, and cleared when the replica has caught up.
    lost: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Lead {
    committed: usize,
    /// The voters that it means to change to, and whether a quorum's register names them.
    intent: Option<(u8, bool)>,
    has_registered: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Value {
    log: Log,
    voters: u8,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: Vec<Replica>,
    epoch: u8,
    held: Value,
    /// A later value that less than a quorum holds.
    stray: Option<Value>,
    barred: u8,
    image: Option<(usize, Disk)>,
    entries: u8,
    faults: u8,
    /// What the checker knows, of the present epoch.
    restored_at: u8,
    committed: Log,
    confirmed: Log,
    most_lost: bool,
    /// Whether Raft has mistaken an entry of an abandoned fork for the leader's.
    has_forked: bool,
    broken: BTreeSet<&'static str>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Elect(usize, u8),
    /// A leader makes an entry, and these take its log.
    Write(usize, u8),
    /// The same for the entry that begins, or ends, a change of voters.
    Change(usize, u8),
    Intend(usize),
    Register {
        at: usize,
        by_quorum: bool,
    },
    /// These restart, and those of the second set have lost all but so many entries.
    Restart(u8, u8, usize),
    Image(usize),
    PutBack,
    Survey {
        at: usize,
        sees_stray: bool,
    },
    /// A leader has committed an entry without it, which is part of this step.
    Rejoin {
        at: usize,
        leader: usize,
    },
    Bar(usize),
    /// The operator moves to a new epoch, from the founders' first disk, and puts these replicas on that.
    Restore(u8),
}

fn last(log: &[Entry]) -> (u8, usize) {
    (log.last().map_or(0, |entry| entry.term), log.len())
}

fn is_majority(some: u8, voters: Voters) -> bool {
    voters.iter().all(|set| 2 * (some & set).count_ones() > set.count_ones())
}

impl Group {
    fn is(&self, weakening: Weakening) -> bool {
        self.weakened == Some(weakening)
    }

    fn all(&self) -> u8 {
        (1 << self.hosts) - 1
    }

    fn voters(&self, log: &[Entry]) -> Voters {
        log.last().map_or([self.founders; 2], |entry| entry.voters)
    }

    /// One that the last change removed may still be needed to commit that change.
    fn may_stand(&self, state: &State, at: usize) -> bool {
        let changes = state.replicas[at].disk.log.iter().map(|entry| entry.voters).rev().chain([[self.founders; 2]]);
        changes.dedup().take(2).flatten().any(|set| set >> at & 1 == 1)
    }

    /// Whether it takes the other's messages.
    fn hears(&self, state: &State, at: usize, from: usize) -> bool {
        let (own, other) = (&state.replicas[at], &state.replicas[from]);
        own.runs && own.disk.epoch == other.disk.epoch && own.refuses >> from & 1 == 0
    }

    /// `None` if the step cannot be taken.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Elect(at, by) => {
                let own = last(&state.replicas[at].disk.log);
                let voters = self.voters(&state.replicas[at].disk.log);
                let grants = |it: usize| {
                    let Replica { disk, floor, .. } = &state.replicas[it];
                    self.hears(state, it, at) && own >= last(&disk.log).max(*floor)
                };
                (by >> at & 1 == 1 && self.may_stand(state, at) && is_majority(by, voters) && bits(by).all(grants))
                    .then_some(())?;
                let term = bits(by).map(|it| state.replicas[it].disk.term).max()? + 1;
                bits(by).for_each(|it| (state.replicas[it].disk.term, state.replicas[it].lead) = (term, None));
                state.replicas[at].lead = Some(Lead::default());
            }
            Step::Write(at, to) => self.write(state, at, to, self.voters(&state.replicas[at].disk.log))?,
            Step::Change(at, to) => {
                let Replica { disk, lead, .. } = &mut state.replicas[at];
                let (lead, [present, next]) = (lead.as_mut()?, self.voters(&disk.log));
                (lead.committed == disk.log.len() && lead.committed > 0).then_some(())?;
                let voters = match lead.intent.take() {
                    _ if present != next => [next; 2],
                    Some((next, is_registered)) if is_registered || self.is(Weakening::ChangesFirst) => [present, next],
                    _ => return None,
                };
                self.write(state, at, to, voters)?;
            }
            Step::Intend(at) => {
                let (Replica { disk, lead, .. }, next) = (&mut state.replicas[at], self.changes_to?);
                (self.voters(&disk.log)[1] != next).then_some(())?;
                lead.as_mut()?.intent.get_or_insert((next, false));
            }
            Step::Register { at, by_quorum } => self.register(state, at, by_quorum)?,
            Step::Restart(some, old, kept) => {
                for at in bits(some) {
                    let Replica { mut disk, mut lost, .. } = state.replicas[at].clone();
                    if old >> at & 1 == 1 {
                        disk.log.truncate(kept);
                        (disk.term, lost) = (last(&disk.log).0, true);
                    }
                    state.replicas[at] = Replica { disk, lost, ..Replica::default() };
                }
                state.faults += 1;
            }
            Step::Image(at) => state.image = Some((at, state.replicas[at].disk.clone())),
            Step::PutBack => {
                let (at, disk) = state.image.take()?;
                state.replicas[at] = Replica { disk, lost: true, ..Replica::default() };
                state.faults += 1;
            }
            Step::Survey { at, sees_stray } => self.survey(state, at, sees_stray)?,
            Step::Rejoin { at, leader } => {
                let (own, led) = (&state.replicas[at], &state.replicas[leader]);
                (!own.runs && own.disk.epoch == led.disk.epoch && led.refuses >> at & 1 == 0).then_some(())?;
                let takes =
                    |it: &usize| self.hears(state, *it, leader) && state.replicas[*it].disk.term <= led.disk.term;
                let to = (0..self.hosts).filter(takes).map(|it| 1 << it).sum();
                self.take(state, Step::Write(leader, to))?;
                let Replica { disk, lead, refuses, .. } = state.replicas[leader].clone();
                (lead?.committed == disk.log.len()).then_some(())?;
                let own = &mut state.replicas[at];
                (own.runs, own.floor, own.refuses) = (true, last(&disk.log), own.refuses | refuses);
                own.disk.term = own.disk.term.max(disk.term);
            }
            Step::Bar(silent) => {
                let fewest = if self.is(Weakening::BarsOneOfThree) { 3 } else { 5 };
                (state.held.voters.count_ones() >= fewest && state.held.voters >> silent & 1 == 1).then_some(())?;
                state.barred = 1 << silent;
            }
            Step::Restore(put) => {
                let (epoch, held) = (state.epoch + 1, Value { log: Log::new(), voters: self.founders });
                let State { replicas, image, entries, faults, broken, .. } = std::mem::take(state);
                *state = State {
                    replicas,
                    epoch,
                    held,
                    image,
                    entries,
                    faults,
                    broken,
                    restored_at: entries,
                    ..State::default()
                };
                for (at, replica) in state.replicas.iter_mut().enumerate() {
                    if put >> at & 1 == 1 {
                        *replica = Replica { disk: Disk { epoch, ..Disk::default() }, ..Replica::default() };
                    }
                    replica.lost = put >> at & 1 == 0;
                }
            }
        }
        let barred = if self.is(Weakening::BarsOneOfThree) { 0 } else { state.barred };
        let lost = barred | (0..self.hosts).map(|at| u8::from(state.replicas[at].lost) << at).sum::<u8>();
        state.most_lost |= !is_majority(!lost, self.voters(&state.committed));
        Some(())
    }

    fn write(&self, state: &mut State, at: usize, to: u8, voters: Voters) -> Option<()> {
        let (own, id) = (&mut state.replicas[at], state.entries);
        own.lead?;
        own.disk.log.push(Entry { term: own.disk.term, id, voters });
        let (Disk { epoch, term, log }, to) = (own.disk.clone(), to | 1 << at);
        state.entries += 1;
        for it in bits(to) {
            (self.hears(state, it, at) && state.replicas[it].disk.term <= term).then_some(())?;
            let replica = &mut state.replicas[it];
            // Raft takes two logs with an entry of one term in one place to be the same up to there.
            let same = (0..log.len())
                .rfind(|&place| replica.disk.log.get(place).is_some_and(|own| own.term == log[place].term));
            replica.disk.log.truncate(same.map_or(0, |place| place + 1));
            replica.disk.log.extend(&log[replica.disk.log.len()..]);
            state.has_forked |= replica.disk.log != log;
            (replica.disk.term, replica.lead) = (term, replica.lead.filter(|_| it == at));
            if last(&log) >= replica.floor {
                (replica.floor, replica.lost) = ((0, 0), epoch != state.epoch);
            }
        }
        if is_majority(to, voters) {
            state.replicas[at].lead.as_mut()?.committed = log.len();
            if epoch == state.epoch {
                state.require(NO_LESS, log.starts_with(&state.confirmed) || self.images || state.has_forked);
                state.require(KEEPS_COMMITTED, log.starts_with(&state.committed) || state.most_lost);
                state.committed = log;
            }
        }
        Some(())
    }

    fn register(&self, state: &mut State, at: usize, by_quorum: bool) -> Option<()> {
        let Replica { disk, lead, .. } = state.replicas[at].clone();
        let lead = lead?;
        let log = &disk.log[..if self.is(Weakening::RegistersUncommitted) { disk.log.len() } else { lead.committed }];
        (last(log).0 == disk.term).then_some(())?;
        if !(self.is(Weakening::StaleRound) && lead.has_registered) {
            let intent = lead.intent.map_or(0, |(next, _)| next);
            let voters =
                [self.voters(log), self.voters(&disk.log)].as_flattened().iter().fold(intent, |all, set| all | set);
            let descends = |held: &Value| match self.is(Weakening::NoAncestorCheck) {
                true => last(log) >= last(&held.log),
                false => log.starts_with(&held.log),
            };
            (disk.epoch == state.epoch && state.barred >> at & 1 == 0 && descends(&state.held)).then_some(())?;
            let value = Value { log: log.into(), voters };
            if !by_quorum {
                state.stray = Some(value);
                return Some(());
            }
            state.stray.take_if(|stray| descends(stray));
            state.held = value;
        }
        let intent = lead.intent.map(|(next, _)| (next, true));
        state.replicas[at].lead = Some(Lead { intent, has_registered: self.is(Weakening::StaleRound), ..lead });
        state.require(NO_SILENT_LOSS, log.starts_with(&state.confirmed));
        // A restore is from the first disk, so it keeps no entry.
        state.require(
            NO_SILENT_LOSS,
            disk.epoch == state.epoch && log.iter().all(|entry| entry.id >= state.restored_at),
        );
        state.confirmed = log.into();
        Some(())
    }

    fn survey(&self, state: &mut State, at: usize, sees_stray: bool) -> Option<()> {
        let own = &state.replicas[at];
        (!own.runs || own.floor != (0, 0) || own.disk.epoch != state.epoch).then_some(())?;
        let stray = if sees_stray { Some(state.stray.as_ref()?) } else { None };
        let value = stray.filter(|stray| last(&stray.log) >= last(&state.held.log)).unwrap_or(&state.held);
        let disk = |it: usize| {
            Some(&state.replicas[it].disk).filter(|disk| disk.epoch == state.epoch || self.is(Weakening::MixesEpochs))
        };
        let named = |disk: &Disk| self.voters(&disk.log).iter().fold(0, |all, set| all | set);
        let mut needed = if self.is(Weakening::OwnVoters) { named(&own.disk) } else { value.voters };
        for _ in 0..2 {
            let later = bits(needed & !state.barred).filter_map(disk).filter(|disk| last(&disk.log) > last(&value.log));
            needed |= later.map(named).fold(0, |all, set| all | set);
        }
        let asked = bits((needed | 1 << at) & !state.barred);
        let term = asked.clone().filter_map(disk).map(|it| it.term).max()?;
        let standing = asked.clone().filter(|&it| self.may_stand(state, it) || self.is(Weakening::AnyFloor));
        let highest = standing.filter_map(disk).map(|it| last(&it.log)).max()?;
        (state.barred >> at & 1 == 0 && (highest >= last(&value.log) || self.is(Weakening::NoFloor))).then_some(())?;
        let is_kept = disk(at).is_some();
        asked.for_each(|it| state.replicas[it].refuses |= state.barred);
        let own = &mut state.replicas[at];
        if own.runs && own.disk.epoch == state.epoch {
            own.floor = own.floor.min(highest);
        } else {
            let log = if is_kept { own.disk.log.clone() } else { Log::new() };
            (own.disk, own.runs, own.floor, own.lead) = (Disk { epoch: state.epoch, term, log }, true, highest, None);
        }
        if last(&own.disk.log) >= own.floor {
            own.floor = (0, 0);
        }
        Some(())
    }

    /// Plays a schedule without faults: all ask, seeing all that the witnesses hold, and then one leads and registers.
    fn comes_back(&self, state: &State, candidate: usize) -> bool {
        let mut state = state.clone();
        for at in 0..self.hosts {
            let sees_stray = state.stray.is_some();
            self.take(&mut state, Step::Survey { at, sees_stray });
        }
        let heard =
            bits(self.all() & !state.barred).filter(|&it| self.hears(&state, it, candidate)).collect::<Vec<_>>();
        // Refusals would teach the candidate the highest term.
        state.replicas[candidate].disk.term = state.replicas.iter().map(|it| it.disk.term).max().unwrap();
        let own = last(&state.replicas[candidate].disk.log);
        let grants = |it: &&usize| own >= last(&state.replicas[**it].disk.log).max(state.replicas[**it].floor);
        let (by, to) = (heard.iter().filter(grants).map(|it| 1 << it).sum(), heard.iter().map(|it| 1 << it).sum());
        let steps =
            [Step::Elect(candidate, by), Step::Write(candidate, to), Step::Register { at: candidate, by_quorum: true }];
        steps.into_iter().all(|step| self.take(&mut state, step).is_some())
    }
}

impl State {
    fn require(&mut self, property: &'static str, holds: bool) {
        if !holds {
            self.broken.insert(property);
        }
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (replica, held) =
            (Replica { runs: true, ..Replica::default() }, Value { log: Log::new(), voters: self.founders });
        vec![State { replicas: vec![replica; self.hosts], held, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (all, may_write) = (self.all(), state.entries < self.entries);
        for (at, replica) in state.replicas.iter().enumerate() {
            if at < self.candidates && state.replicas.iter().all(|it| it.disk.term < self.terms) {
                // More votes than are needed only end more leads.
                let voters = self.voters(&replica.disk.log);
                let is_least = |by: &u8| bits(*by).all(|it| it == at || !is_majority(by & !(1 << it), voters));
                steps.extend(subsets(all).filter(is_least).map(|by| Step::Elect(at, by)));
            }
            if replica.lead.is_some() {
                let others = subsets(all & !(1 << at)).filter(|_| may_write);
                steps.extend(others.flat_map(|to| [Step::Write(at, to), Step::Change(at, to)]));
                steps.extend([true, false].map(|by_quorum| Step::Register { at, by_quorum }));
                steps.extend((0..self.hosts).filter(|_| may_write).map(|it| Step::Rejoin { at: it, leader: at }));
                steps.push(Step::Intend(at));
            }
            steps.extend([true, false].map(|sees_stray| Step::Survey { at, sees_stray }));
            steps.extend((self.images && state.image.is_none()).then_some(Step::Image(at)));
            steps.extend((self.bars && state.barred == 0 && at == 0).then_some(Step::Bar(at)));
        }
        if state.faults < self.faults {
            let longest = state.replicas.iter().map(|it| it.disk.log.len()).max().unwrap_or(0);
            for old in subsets(all) {
                steps.extend(
                    (0..longest.max(1)).flat_map(|kept| [Step::Restart(old, old, kept), Step::Restart(all, old, kept)]),
                );
            }
            steps.push(Step::PutBack);
        }
        steps.extend(
            subsets(all)
                .filter(|put| self.restores && state.epoch == 0 && is_majority(*put, [self.founders; 2]))
                .map(Step::Restore),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |_, state: &State| !state.broken.contains(NO_SILENT_LOSS)),
            Property::always(NO_LESS, |_, state: &State| !state.broken.contains(NO_LESS)),
            Property::always(KEEPS_COMMITTED, |_, state: &State| !state.broken.contains(KEEPS_COMMITTED)),
            Property::always(COMES_BACK, |group: &Self, state: &State| {
                state.most_lost || (0..group.hosts).any(|at| group.comes_back(state, at))
            }),
            Property::sometimes(GOES_ON, |group: &Self, state: &State| {
                let is_changed = group.changes_to.is_none_or(|next| group.voters(&state.confirmed)[1] == next);
                let is_allowed = group.bars == (state.barred != 0) && group.restores == (state.epoch > 0);
                state.faults > 0 && last(&state.confirmed).0 > u8::from(!group.restores) && is_changed && is_allowed
            }),
        ]
    }
}

impl Searched for Group {}

const THREE: Group = Group {
    hosts: 3,
    founders: 0b111,
    changes_to: None,
    bars: false,
    restores: false,
    images: false,
    candidates: 3,
    terms: 6,
    entries: 10,
    faults: 3,
    weakened: None,
};
const FORKING: Group = Group { images: true, ..THREE };
const GROWING: Group = Group { founders: 0b001, changes_to: Some(0b111), ..THREE };
const SHRINKING: Group = Group { changes_to: Some(0b110), ..THREE };
const MOVING: Group = Group { hosts: 5, changes_to: Some(0b11100), ..THREE };
const BARRING: Group = Group { hosts: 5, founders: 0b11111, bars: true, changes_to: Some(0b11110), ..THREE };
const RESTORING: Group = Group { restores: true, ..THREE };

impl Group {
    fn weakened(self, weakening: Weakening) -> Self {
        Self { weakened: Some(weakening), ..self }
    }

    /// Bounds within which every schedule can be searched.
    fn within(self, entries: u8, faults: u8) -> Self {
        Self { candidates: 2, terms: 2, entries, faults, ..self }
    }
}

#[test]
fn any_number_of_old_disks_loses_nothing_silently() {
    THREE.within(2, 2).assert_holds();
    THREE.assert_walks_hold(2000);
}

#[test]
fn a_disk_of_an_abandoned_fork_loses_nothing_silently() {
    FORKING.assert_walks_hold(2000);
}

#[test]
fn changes_of_voters_lose_nothing_and_wedge_nothing() {
    [GROWING, SHRINKING, MOVING].into_iter().for_each(|group| group.assert_walks_hold(2000));
}

#[test]
fn barring_one_of_five_loses_nothing() {
    BARRING.assert_walks_hold(2000);
}

#[test]
fn a_restore_fences_the_old_epoch() {
    RESTORING.within(2, 1).assert_holds();
    RESTORING.assert_walks_hold(2000);
}

#[test]
#[ignore = "takes minutes"]
fn deep_every_schedule() {
    for group in [
        THREE.within(3, 2),
        GROWING.within(4, 1),
        SHRINKING.within(3, 1),
        Group { changes_to: None, ..BARRING }.within(1, 1),
    ] {
        group.assert_holds();
    }
}

#[test]
#[ignore = "takes minutes"]
fn deep_walks() {
    [THREE, FORKING, GROWING, SHRINKING, MOVING, BARRING, RESTORING]
        .into_iter()
        .for_each(|it| it.assert_walks_hold(100_000));
}

#[test]
fn accepting_less_than_the_register_is_unsafe() {
    THREE.weakened(Weakening::NoFloor).assert_breaks(NO_LESS);
}

#[test]
fn comparing_only_the_places_of_two_values_is_unsafe() {
    FORKING.weakened(Weakening::NoAncestorCheck).assert_breaks(NO_SILENT_LOSS);
}

#[test]
fn confirming_on_an_earlier_round_is_unsafe() {
    THREE.weakened(Weakening::StaleRound).assert_breaks(NO_SILENT_LOSS);
}

#[test]
fn asking_only_the_voters_that_a_disk_names_is_unsafe() {
    use Step::*;
    let grows = [Elect(0, 1), Write(0, 0), Intend(0), Register { at: 0, by_quorum: true }, Change(0, 2), Change(0, 2)];
    let the_founder_goes_back = [Restart(1, 1, 1), Survey { at: 0, sees_stray: false }, Elect(0, 1), Write(0, 0)];
    let loses = |group: Group| {
        let next = |state: State, step: &Step| group.next_state(&state, *step).unwrap_or(state);
        grows
            .iter()
            .chain(&the_founder_goes_back)
            .fold(group.init_states().remove(0), next)
            .broken
            .contains(KEEPS_COMMITTED)
    };
    assert!(loses(GROWING.weakened(Weakening::OwnVoters)) && !loses(GROWING));
}

#[test]
fn changing_voters_before_the_register_names_them_is_unsafe() {
    GROWING.weakened(Weakening::ChangesFirst).assert_breaks(KEEPS_COMMITTED);
}

#[test]
fn a_floor_from_a_replica_that_has_no_vote_yet_can_wedge_the_group() {
    use Step::*;
    let joins = [Elect(0, 0b11), Write(0, 0b110), Intend(0), Register { at: 0, by_quorum: true }];
    let it_alone_keeps_an_entry = [Write(0, 0b1000), Restart(0b11111, 1, 1)];
    let comes_back = |group: Group| {
        let next = |state: State, step: &Step| group.next_state(&state, *step).unwrap();
        let state = joins.iter().chain(&it_alone_keeps_an_entry).fold(group.init_states().remove(0), next);
        (0..group.hosts).any(|at| group.comes_back(&state, at))
    };
    assert!(comes_back(MOVING) && !comes_back(MOVING.weakened(Weakening::AnyFloor)));
}

#[test]
fn registering_what_is_not_committed_can_wedge_the_group() {
    THREE.weakened(Weakening::RegistersUncommitted).assert_breaks(COMES_BACK);
}

#[test]
fn barring_one_of_three_is_unsafe() {
    Group { bars: true, ..THREE }.weakened(Weakening::BarsOneOfThree).assert_breaks(KEEPS_COMMITTED);
}

#[test]
fn taking_a_disk_of_an_earlier_epoch_is_unsafe() {
    RESTORING.weakened(Weakening::MixesEpochs).assert_breaks(NO_SILENT_LOSS);
}
