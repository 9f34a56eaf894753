//! Raft with restarts on old and empty disks, under a recovery rule.
//!
//! An exchange is one step, whose result the asker remembers and may act on much later: so a candidate can win with a
//! forgotten vote, and a leader can commit with a forgotten copy. Any exchange may never happen, which covers loss,
//! pauses and partitions. One message at a time may also be held back, and outlive its sender.

use stateright::{Model, Property};

mod symmetry;

pub const KEEPS_COMMITTED: &str = "no committed entry is lost";
pub const ONE_LEADER: &str = "no term has two leaders";
pub const COMES_BACK: &str = "once the faults stop, the group can commit again";
pub const COMMITS_AFTER_LOSS: &str = "some run commits under two leaders with a disk lost";

/// The term of each entry.
type Log = Vec<u8>;
/// The last entry's term and the length, which is the order in which Raft compares logs.
type LogId = (u8, usize);

#[derive(Clone, Copy)]
pub struct Group {
    pub size: usize,
    /// How many of the others a starting replica must hear from.
    pub asks: usize,
    /// Whether a replica with no leader asks everyone again, and lowers its floor.
    pub asks_again: bool,
    /// Whether all the answers must come from processes that ran before any of them was asked.
    pub asks_at_one_moment: bool,
    pub rejoining: Rejoining,
    /// Whether a replica has caught up only once its disk has.
    pub waits_for_sync: bool,
    /// The search's bounds. Only `candidates` different replicas ever stand.
    pub candidates: usize,
    pub terms: u8,
    pub entries: usize,
    pub restarts: u8,
    pub held_messages: u8,
    pub backups: bool,
    /// Whether a follower may hold entries that it has not synced.
    pub unsynced: bool,
    /// Whether a survey is one step, which leaves room to search more of the rest.
    pub instant_surveys: bool,
}

/// What lets a starting replica in without a survey.
#[derive(Clone, Copy, PartialEq)]
pub enum Rejoining {
    Never,
    /// The real rule: a leader makes an entry after the start, and commits it in the same term.
    NewEntry,
    /// A leader makes one.
    Uncommitted,
    /// A majority confirms a leader after the start, as for a read.
    ConfirmedRead,
}

/// The entry by which a starting replica may rejoin.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Mark {
    #[default]
    None,
    Made(LogId),
    Committed(LogId),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    voted: bool,
    log: Log,
    /// What a restart would leave of the log, while that is less.
    synced: Option<usize>,
    role: Role,
    floor: LogId,
    mark: Mark,
    /// Known to the checker only. Set by an old disk, and cleared when the replica has caught up.
    lost: bool,
    /// Known to the checker only.
    has_stood: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    /// One bit for each voter.
    Candidate(u8),
    /// How much each replica is believed to hold.
    Leader(Vec<usize>),
    Recovering(Survey),
    AskingAgain(Survey),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Survey {
    answered: u8,
    term: u8,
    last: LogId,
}

/// A vote request, or an append of a whole log.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Message {
    is_append: bool,
    term: u8,
    log: Log,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    held: Option<Message>,
    backup: Option<(usize, u8, Log)>,
    restarts: u8,
    held_messages: u8,
    committed: Log,
    led_terms: u32,
    any_lost: bool,
    lost_committed: bool,
    two_leaders: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Stand(usize),
    Send(usize, usize),
    /// A follower takes the entries, but has yet to sync them, and so to answer.
    Hear(usize, usize),
    Hold(usize),
    Deliver(usize),
    Win(usize),
    Propose(usize),
    Commit(usize),
    Restart(usize),
    /// Restarts with only so many entries, and no later term or vote.
    Lose(usize, usize),
    BackUp(usize),
    RollBack(usize),
    Ask(usize, usize),
    AskAll(usize),
    AskAgain(usize),
    /// A starting replica has a leader make an entry.
    Mark(usize, usize),
    /// It hears, however much later, that the entry is committed.
    Rejoin(usize),
}

fn last(log: &Log) -> LogId {
    (log.last().copied().unwrap_or(0), log.len())
}

impl Replica {
    fn message(&self) -> Option<Message> {
        let is_append = matches!(self.role, Role::Leader(_));
        (is_append || matches!(self.role, Role::Candidate(_))).then(|| Message {
            is_append,
            term: self.term,
            log: self.log.clone(),
        })
    }

    /// Returns whether it voted, or holds the entries.
    fn receive(&mut self, message: &Message) -> bool {
        let is_unworthy = !message.is_append && last(&message.log) < last(&self.log).max(self.floor);
        if matches!(self.role, Role::Recovering(_)) || message.term < self.term || is_unworthy {
            return false;
        }
        if !message.is_append && message.term == self.term && self.voted {
            return false;
        }
        (self.term, self.voted) = (message.term, true);
        if self.message().is_some() {
            self.role = Role::Follower;
        }
        if message.is_append && !self.log.starts_with(&message.log) {
            self.log = message.log.clone();
        }
        // Its answer follows a sync.
        self.synced = None;
        self.drop_reached_floor();
        true
    }

    /// Cutting a log back is synced at once.
    fn hear(&mut self, message: &Message, waits_for_sync: bool) -> Option<()> {
        let (was_lost, on_disk) = (self.lost, self.log[..self.synced.unwrap_or(self.log.len())].to_vec());
        (message.is_append && self.receive(message)).then_some(())?;
        let synced = on_disk.iter().zip(&self.log).take_while(|(old, new)| old == new).count();
        self.synced = Some(synced);
        self.lost |= was_lost && waits_for_sync;
        (synced < self.log.len()).then_some(())
    }

    fn follow(&mut self) {
        (self.role, self.mark) = (Role::Follower, Mark::None);
        self.drop_reached_floor();
    }

    fn drop_reached_floor(&mut self) {
        if last(&self.log) >= self.floor {
            (self.floor, self.lost) = ((0, 0), self.lost && self.synced.is_some());
        }
    }
}

impl Group {
    /// Whether a committed entry is lost after those of the steps that can be taken.
    pub fn loses_by(&self, steps: &[Step]) -> bool {
        let next = |state: State, step: &Step| self.next_state(&state, *step).unwrap_or(state);
        steps.iter().fold(self.init_states().remove(0), next).lost_committed
    }

    /// How many entries are committed after these steps, if every one can be taken.
    pub fn commits_by(&self, steps: &[Step]) -> Option<usize> {
        let end = steps.iter().try_fold(self.init_states().remove(0), |state, step| self.next_state(&state, *step))?;
        Some(end.committed.len())
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.size
    }

    /// `None` if the step cannot be taken.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Stand(at) => {
                let replica = &mut state.replicas[at];
                (matches!(replica.role, Role::Follower | Role::Candidate(_)) && replica.floor == (0, 0))
                    .then_some(())?;
                (replica.term, replica.voted, replica.role) = (replica.term + 1, true, Role::Candidate(1 << at));
                replica.synced = None;
                replica.drop_reached_floor();
                replica.has_stood |= self.candidates < self.size;
            }
            Step::Send(from, to) => {
                let message = state.replicas[from].message()?;
                state.replicas[to].receive(&message).then_some(())?;
                match &mut state.replicas[from].role {
                    Role::Candidate(votes) => *votes |= 1 << to,
                    Role::Leader(held) => held[to] = message.log.len(),
                    _ => unreachable!("only they send"),
                }
            }
            Step::Hear(from, to) => {
                let message = state.replicas[from].message()?;
                state.replicas[to].hear(&message, self.waits_for_sync)?;
            }
            Step::Hold(from) => {
                state.held = Some(state.replicas[from].message()?);
                state.held_messages += 1;
            }
            Step::Deliver(to) => state.replicas[to].receive(&state.held.take()?).then_some(())?,
            Step::Win(at) => {
                let replica = &mut state.replicas[at];
                matches!(replica.role, Role::Candidate(votes) if self.is_majority(votes.count_ones() as usize))
                    .then_some(())?;
                replica.role = Role::Leader(vec![0; self.size]);
                replica.log.push(replica.term);
                state.two_leaders |= state.led_terms & 1 << replica.term != 0;
                state.led_terms |= 1 << replica.term;
            }
            Step::Propose(at) => {
                let replica = &mut state.replicas[at];
                matches!(replica.role, Role::Leader(_)).then(|| replica.log.push(replica.term))?;
            }
            Step::Commit(at) => {
                let Replica { role: Role::Leader(held), log, term, .. } = &state.replicas[at] else { return None };
                let is_held = |&len: &usize| self.is_majority(1 + held.iter().filter(|&&held| held >= len).count());
                let agreed = &log[..(1..=log.len()).rfind(is_held).filter(|&len| log[len - 1] == *term)?];
                if !state.committed.starts_with(agreed) {
                    state.lost_committed |= !agreed.starts_with(&state.committed);
                    state.committed = agreed.into();
                }
                let newest = (*term, agreed.len());
                for other in &mut state.replicas {
                    if let Mark::Made(id) = other.mark
                        && id.0 == newest.0
                        && id <= newest
                    {
                        other.mark = Mark::Committed(id);
                    }
                }
            }
            Step::Restart(at) => {
                let replica = &mut state.replicas[at];
                (replica.role, replica.floor, replica.mark) = (Role::Recovering(Survey::default()), (0, 0), Mark::None);
                replica.log.truncate(replica.synced.take().unwrap_or(usize::MAX));
                state.restarts += 1;
                self.finish_survey(replica);
                for other in &mut state.replicas {
                    if let Role::Recovering(survey) | Role::AskingAgain(survey) = &mut other.role
                        && self.asks_at_one_moment
                        && survey.answered & 1 << at == 0
                    {
                        *survey = Survey::default();
                    }
                }
            }
            Step::Lose(at, kept) => {
                let log: Log = state.replicas[at].log.get(..kept)?.into();
                self.restart_on(state, at, last(&log).0, log)?;
            }
            Step::BackUp(at) => state.backup = Some((at, state.replicas[at].term, state.replicas[at].log.clone())),
            Step::RollBack(at) => {
                let (_, term, log) = state.backup.clone().filter(|backup| backup.0 == at)?;
                self.restart_on(state, at, term, log)?;
            }
            Step::AskAgain(at) => {
                let replica = &mut state.replicas[at];
                (self.asks_again && replica.role == Role::Follower && replica.floor != (0, 0)).then_some(())?;
                replica.role = Role::AskingAgain(Survey::default());
            }
            Step::Mark(at, leader) => {
                let (own, term) = (&state.replicas[at], state.replicas[leader].term);
                // Of several tries only one counts, and the others are proposals like any other.
                let is_asking = matches!(own.role, Role::Recovering(_)) && own.mark == Mark::None;
                (self.rejoining != Rejoining::Never && is_asking).then_some(())?;
                let Replica { role: Role::Leader(held), log, .. } = &mut state.replicas[leader] else { return None };
                if self.rejoining == Rejoining::ConfirmedRead {
                    held.fill(0)
                } else {
                    log.push(term)
                }
                let mark = if self.rejoining == Rejoining::Uncommitted { Mark::Committed } else { Mark::Made };
                state.replicas[at].mark = mark(last(log));
            }
            Step::Rejoin(at) => {
                let replica = &mut state.replicas[at];
                let Mark::Committed(id) = replica.mark else { return None };
                (replica.term, replica.voted, replica.floor) = (replica.term.max(id.0), true, id);
                replica.follow();
            }
            Step::AskAll(at) => {
                self.take(state, Step::AskAgain(at));
                (0..self.size)
                    .filter(|&other| other != at)
                    .try_for_each(|other| self.take(state, Step::Ask(at, other)))?;
            }
            Step::Ask(at, other) => {
                let (term, other_last) = (state.replicas[other].term, last(&state.replicas[other].log));
                let replica = &mut state.replicas[at];
                let (Role::Recovering(survey) | Role::AskingAgain(survey)) = &mut replica.role else { return None };
                (survey.answered & 1 << other == 0).then_some(())?;
                *survey = Survey {
                    answered: survey.answered | 1 << other,
                    term: survey.term.max(term),
                    last: survey.last.max(other_last),
                };
                self.finish_survey(replica);
            }
        }
        Some(())
    }

    /// Only a minority of disks may be lost at a time.
    fn restart_on(&self, state: &mut State, at: usize, term: u8, log: Log) -> Option<()> {
        let has_stood = state.replicas[at].has_stood;
        state.replicas[at] = Replica { term, log, lost: true, has_stood, ..Replica::default() };
        state.any_lost = true;
        (!self.is_majority(state.replicas.iter().filter(|replica| replica.lost).count())).then_some(())?;
        self.take(state, Step::Restart(at))
    }

    fn finish_survey(&self, replica: &mut Replica) {
        let is_complete = |survey: &Survey| survey.answered.count_ones() as usize >= self.asks;
        match &replica.role {
            Role::Recovering(survey) if is_complete(survey) => {
                (replica.term, replica.voted, replica.floor) = (replica.term.max(survey.term), true, survey.last);
            }
            Role::AskingAgain(survey) if is_complete(survey) => replica.floor = replica.floor.min(survey.last),
            _ => return,
        }
        replica.follow();
    }

    /// Plays a schedule without faults: everyone asks, twice, then one replica stands and replicates.
    fn comes_back(&self, state: &State, candidate: usize) -> bool {
        let (mut state, all) = (state.clone(), 0..self.size);
        let before = state.committed.len();
        let others = |at| all.clone().filter(move |&other| other != at);
        let survey = |at| others(at).map(move |other| Step::Ask(at, other));
        let asking = all.clone().flat_map(|at| survey(at).chain([Step::AskAgain(at)]).chain(survey(at)));
        asking.for_each(|step| _ = self.take(&mut state, step));
        // Refusals would teach the candidate the highest term, and end a lead of its own.
        let term = state.replicas.iter().map(|replica| replica.term).max().unwrap();
        (state.replicas[candidate].term, state.replicas[candidate].role) = (term, Role::Follower);
        let sends = || others(candidate).map(|other| Step::Send(candidate, other));
        let leading = [Step::Stand(candidate)].into_iter().chain(sends()).chain([Step::Win(candidate)]).chain(sends());
        leading.chain([Step::Commit(candidate)]).for_each(|step| _ = self.take(&mut state, step));
        state.committed.len() > before && !state.lost_committed
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { replicas: vec![Replica::default(); self.size], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let any_may_stand = state.replicas.iter().filter(|replica| replica.has_stood).count() < self.candidates;
        for (at, replica) in state.replicas.iter().enumerate() {
            let others = (0..self.size).filter(|&other| other != at);
            steps.extend(others.clone().flat_map(|other| [Step::Send(at, other), Step::Mark(at, other)]));
            steps.extend(others.clone().filter(|_| self.unsynced).map(|other| Step::Hear(at, other)));
            steps.extend([Step::Deliver(at), Step::Win(at), Step::Commit(at), Step::Rejoin(at)]);
            if self.instant_surveys {
                steps.push(Step::AskAll(at));
            } else {
                steps.extend(others.map(|other| Step::Ask(at, other)).chain([Step::AskAgain(at)]));
            }
            steps
                .extend(((any_may_stand || replica.has_stood) && replica.term < self.terms).then_some(Step::Stand(at)));
            steps.extend((replica.log.len() < self.entries).then_some(Step::Propose(at)));
            steps.extend((state.held_messages < self.held_messages).then_some(Step::Hold(at)));
            if state.restarts < self.restarts {
                steps.extend([Step::Restart(at), Step::RollBack(at)]);
                steps.extend((0..=replica.log.len()).map(|kept| Step::Lose(at, kept)));
                steps.extend((self.backups && state.backup.is_none()).then_some(Step::BackUp(at)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_COMMITTED, |_, state: &State| !state.lost_committed),
            Property::always(ONE_LEADER, |_, state: &State| !state.two_leaders),
            Property::always(COMES_BACK, |group: &Self, state| (0..group.size).any(|at| group.comes_back(state, at))),
            Property::sometimes(COMMITS_AFTER_LOSS, |_, state: &State| {
                state.any_lost && state.committed.first() != state.committed.last()
            }),
        ]
    }
}
