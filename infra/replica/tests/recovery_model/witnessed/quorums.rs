//! A set of witnesses, of which one may go back to any earlier disk and one is replaced, between rival writers.
//!
//! Two writers hold forks of one epoch, as after old disks, and the operator moves to the next epoch. Each of their
//! messages is a step of its own, and may never arrive.

use stateright::{Model, Property};

use super::{Searched, bits, subsets};

const NO_FORK: &str = "no two forks are both confirmed";
const SEEN: &str = "every quorum shows what was confirmed";
const FENCES: &str = "nothing is confirmed in an epoch that a reader has seen ended, unless the move's answers show it";
const SERVES: &str = "some run confirms through the new set, with a witness on an old disk";

#[derive(Clone, Copy)]
struct Set {
    size: usize,
    quorum: u32,
    replaces: bool,
    moves: bool,
    /// Whether a witness takes a value only in place of its ancestor.
    swaps: bool,
    /// Whether a member of the new set copies again once a quorum of the old is sealed.
    copies_after_sealing: bool,
    /// Whether a reader that sees a move writes it to a quorum.
    completes_moves: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// One bit for each writer whose value it holds.
    values: u8,
    is_moved: bool,
    is_sealed: bool,
    /// Whether it serves the new set.
    has_copied: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// The last is the new witness, which replaces the first.
    disks: Vec<Disk>,
    /// The one witness that goes back, and the disk that it goes back to.
    image: Option<(usize, Disk)>,
    has_gone_back: bool,
    /// For each writer and each set, who has taken its value.
    taken: [[u8; 2]; 2],
    confirmed: u8,
    /// Whether the new witness has made its first copy.
    has_begun: bool,
    /// What the reader that saw the move found of the old epoch.
    shown: Option<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Swap {
        writer: usize,
        at: usize,
    },
    Move(usize),
    /// A reader sees the move in this quorum.
    See(u8),
    Image(usize),
    GoBack,
    FirstCopy(u8),
    Seal(usize),
    Copy {
        at: usize,
        from: u8,
    },
}

impl Set {
    fn members(&self, set: usize) -> u8 {
        ((1 << self.size) - 1) << set
    }

    /// The set for which it takes writes.
    fn served(&self, state: &State, at: usize) -> Option<usize> {
        let disk = state.disks[at];
        let set = if disk.has_copied { 1 } else { (!disk.is_sealed).then_some(0)? };
        (self.members(set) >> at & 1 == 1).then_some(set)
    }

    fn quorums(&self, set: usize) -> impl Iterator<Item = u8> {
        subsets(self.members(set)).filter(|some| some.count_ones() == self.quorum)
    }

    fn serving_quorums(&self, state: &State) -> impl Iterator<Item = u8> {
        let serving =
            move |set| self.quorums(set).filter(move |some| bits(*some).all(|at| self.served(state, at) == Some(set)));
        (0..2).flat_map(serving)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Swap { writer, at } => {
                let (set, disk) = (self.served(state, at)?, &mut state.disks[at]);
                (!disk.is_moved && (disk.values & !(1 << writer) == 0 || !self.swaps)).then_some(())?;
                disk.values = 1 << writer;
                state.taken[writer][set] |= 1 << at;
                state.confirmed |= u8::from(state.taken[writer][set].count_ones() >= self.quorum) << writer;
            }
            Step::Move(at) => self.served(state, at).map(|_| state.disks[at].is_moved = true)?,
            Step::See(quorum) => {
                let seen = state.held(quorum);
                (seen.is_moved && state.shown.is_none()).then_some(())?;
                bits(quorum).for_each(|at| state.disks[at].is_moved |= self.completes_moves);
                state.shown = Some(seen.values);
            }
            Step::Image(at) => state.image = Some((at, state.disks[at])),
            Step::GoBack => {
                let (at, disk) = state.image?;
                (state.disks[at], state.has_gone_back) = (disk, true);
            }
            Step::FirstCopy(from) => {
                let (held, new) = (state.held(from), &mut state.disks[self.size]);
                (!state.has_begun).then(|| new.absorb(held))?;
                state.has_begun = true;
            }
            Step::Seal(at) => state.has_begun.then(|| state.disks[at].is_sealed = true)?,
            Step::Copy { at, from } => {
                let is_old =
                    self.quorums(0).any(|quorum| quorum == from) && bits(from).all(|it| state.disks[it].is_sealed);
                let is_new = bits(from).all(|it| state.disks[it].has_copied);
                let (held, disk) = (state.held(from), &mut state.disks[at]);
                ((is_old || is_new) && !disk.has_copied && (disk.is_sealed || at == self.size)).then_some(())?;
                if self.copies_after_sealing {
                    disk.absorb(held);
                }
                (disk.is_sealed, disk.has_copied) = (true, true);
            }
        }
        Some(())
    }
}

impl Disk {
    fn absorb(&mut self, other: Self) {
        (self.values, self.is_moved) = (self.values | other.values, self.is_moved || other.is_moved);
    }
}

impl State {
    fn held(&self, quorum: u8) -> Disk {
        let mut held = Disk::default();
        bits(quorum).for_each(|at| held.absorb(self.disks[at]));
        held
    }
}

impl Model for Set {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { disks: vec![Disk::default(); self.size + 1], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for at in 0..self.size + usize::from(self.replaces) {
            steps.extend((0..if self.moves { 1 } else { 2 }).map(|writer| Step::Swap { writer, at }));
            steps.extend(self.moves.then_some(Step::Move(at)));
            // The witnesses that both sets share are alike.
            steps.extend((state.image.is_none() && [0, 1, self.size].contains(&at)).then_some(Step::Image(at)));
            if self.replaces {
                steps.extend((at < self.size).then_some(Step::Seal(at)));
                let sources = self.quorums(0).chain(bits(self.members(1)).map(|member| 1 << member));
                steps.extend(sources.filter(|_| at > 0).map(|from| Step::Copy { at, from }));
            }
        }
        steps.push(Step::GoBack);
        steps.extend(self.serving_quorums(state).map(Step::See));
        steps.extend(self.quorums(0).filter(|_| self.replaces).map(Step::FirstCopy));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| state.confirmed != 0b11),
            Property::always(SEEN, |set: &Self, state: &State| {
                set.serving_quorums(state).all(|quorum| state.confirmed & !state.held(quorum).values == 0)
            }),
            Property::always(FENCES, |_, state: &State| state.shown.is_none_or(|shown| state.confirmed & !shown == 0)),
            Property::sometimes(SERVES, |set: &Self, state: &State| {
                state.has_gone_back && state.taken[0][usize::from(set.replaces)].count_ones() >= set.quorum
            }),
        ]
    }
}

impl Searched for Set {}

const FOUR: Set = Set {
    size: 4,
    quorum: 3,
    replaces: false,
    moves: false,
    swaps: true,
    copies_after_sealing: true,
    completes_moves: true,
};

#[test]
fn sets_of_four_and_of_six_act_as_one_register() {
    for set in [FOUR, Set { size: 6, quorum: 4, ..FOUR }] {
        set.assert_holds();
        Set { moves: true, ..set }.assert_holds();
    }
}

#[test]
fn a_set_acts_as_one_register_while_a_witness_is_replaced() {
    Set { replaces: true, ..FOUR }.assert_walks_hold(3000);
    Set { replaces: true, moves: true, ..FOUR }.assert_walks_hold(3000);
}

#[test]
#[ignore = "takes a minute"]
fn deep_a_witness_is_replaced() {
    Set { replaces: true, ..FOUR }.assert_holds();
    Set { replaces: true, moves: true, ..FOUR }.assert_holds();
}

#[test]
fn quorums_that_share_one_witness_are_unsafe() {
    Set { size: 3, quorum: 2, ..FOUR }.assert_breaks(NO_FORK);
    Set { size: 5, quorum: 3, ..FOUR }.assert_breaks(NO_FORK);
}

#[test]
fn overwriting_a_value_unchecked_is_unsafe() {
    Set { swaps: false, ..FOUR }.assert_breaks(NO_FORK);
}

#[test]
fn copying_only_before_the_old_set_is_sealed_is_unsafe() {
    Set { replaces: true, copies_after_sealing: false, ..FOUR }.assert_breaks(NO_FORK);
}

#[test]
fn a_move_that_its_reader_does_not_complete_is_unsafe() {
    Set { moves: true, completes_moves: false, ..FOUR }.assert_breaks(FENCES);
}
