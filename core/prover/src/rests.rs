//! When an upload's Unproved pieces rest a circuit, and when its rests stop it for good (P6).
//!
//! Such a piece's key is destroyed, so it shows a forbidden country only that there was traffic, as a probe does.
//! Pieces are taken in the order in which they left, so nothing is gained by delaying some verdicts and not others.

use std::collections::VecDeque;

use alibi_base::planted::{Fault, planted};

use crate::counts::DEFAULT_MAX_UNPROVED;

const IN_A_ROW: usize = DEFAULT_MAX_UNPROVED as usize + 1;
/// A rest is also due once over a fifth of so many pieces in a row are Unproved.
const RECENT: usize = 100;
/// A rest is final unless, since the rest before last, so many more pieces were Proved than not.
const LEAST_LEAD: u64 = 16;
/// It is final too if over a fifth of the pieces were Unproved since so many rests before.
const LONG_RUN: usize = 10;
/// No verdict is awaited for a round trip that so many have followed.
const OLDEST_VERDICT: u64 = 2 * alibi_onion::WINDOW as u64;

/// Where a round trip stands among all of its circuit's, and a piece among the pieces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    trip: u64,
    piece: Option<u64>,
}

impl Place {
    pub fn is_piece(self) -> bool {
        self.piece.is_some()
    }
}

/// Of one set of relays, from its first piece on.
#[derive(Default)]
pub(crate) struct Rests {
    trips: u64,
    pieces: u64,
    /// In order: the Unproved among the recent round trips that left after the latest rest.
    unproved: Vec<Place>,
    /// How many of the round trips that left after it are Proved.
    served: u64,
    /// What followed each of the latest rests, the latest first.
    stints: VecDeque<Stint>,
    /// The cells in the longer direction of the largest Unproved piece, since the latest rest ended.
    longest: u32,
    state: State,
}

struct Stint {
    first_trip: u64,
    proved: u64,
    unproved: u64,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum State {
    #[default]
    Carrying,
    Due,
    Resting {
        /// The probes in a row that were in time.
        shown: u32,
    },
}

/// What came before a rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rest {
    AfterService,
    /// Most pieces since the last rest were Unproved.
    AfterFailure,
    /// So little was Proved that the circuit is stopped.
    Final,
}

/// Whether these Unproved round trips, which are in order, call for a rest.
fn is_due(unproved: &[Place]) -> bool {
    let crowd = |places: &[u64], count: usize, among: usize| {
        places.windows(count).any(|some| some[count - 1] - some[0] < among as u64)
    };
    if unproved.len() < IN_A_ROW {
        return false;
    }
    let trips = Vec::from_iter(unproved.iter().map(|place| place.trip));
    let pieces = Vec::from_iter(unproved.iter().filter_map(|place| place.piece));
    // Other round trips between the pieces neither break a row nor, if they are Unproved too, lengthen it.
    let is_row = !pieces.is_empty() && crowd(&trips, IN_A_ROW, IN_A_ROW) || crowd(&pieces, IN_A_ROW, IN_A_ROW);
    is_row && !planted(Fault::NoRestAfterRow)
        || crowd(&pieces, RECENT / 5 + 1, RECENT) && !planted(Fault::NoRestAfterFifth)
}

impl Rests {
    pub fn sent(&mut self, is_piece: bool) -> Place {
        let place = Place { trip: self.trips, piece: is_piece.then_some(self.pieces) };
        (self.trips, self.pieces) = (self.trips + 1, self.pieces + u64::from(is_piece));
        place
    }

    fn is_after_rest(&self, place: Place) -> bool {
        self.stints.front().is_none_or(|stint| stint.first_trip <= place.trip)
    }

    fn stint(&mut self, place: Place) -> Option<&mut Stint> {
        self.stints.iter_mut().find(|stint| stint.first_trip <= place.trip).filter(|_| place.piece.is_some())
    }

    pub fn proved(&mut self, place: Place) {
        self.stint(place).into_iter().for_each(|stint| stint.proved += 1);
        self.served += u64::from(self.is_after_rest(place));
    }

    /// Takes one of about so many cells, both ways.
    pub fn unproved(&mut self, place: Place, cells: u32) {
        self.stint(place).into_iter().for_each(|stint| stint.unproved += 1);
        if !self.is_after_rest(place) {
            return;
        }
        self.measured(place, cells);
        let is_old = |old: &&Place| {
            old.trip + OLDEST_VERDICT <= self.trips
                && old.piece.is_none_or(|piece| piece + OLDEST_VERDICT <= self.pieces)
        };
        self.unproved.drain(..self.unproved.iter().take_while(is_old).count());
        self.unproved.insert(self.unproved.partition_point(|earlier| *earlier < place), place);
        if is_due(self.since_before(place)) {
            self.state = State::Due;
        }
    }

    /// The Unproved from far enough before this place to have all that could call for a rest with it.
    fn since_before(&self, place: Place) -> &[Place] {
        let earlier = &self.unproved[..self.unproved.partition_point(|earlier| *earlier < place)];
        let mut pieces = earlier.iter().enumerate().rev().filter(|(_, it)| it.is_piece());
        &self.unproved[pieces.nth(RECENT / 5).map_or(0, |(at, _)| at)..]
    }

    /// Takes the cells of one that is Unproved.
    pub fn measured(&mut self, place: Place, cells: u32) {
        if place.piece.is_some() && (self.state != State::Carrying || self.is_after_rest(place)) {
            self.longest = self.longest.max(cells.saturating_sub(1));
        }
    }

    /// Whether payload could leave even if these round trips were Unproved.
    pub fn carries(&self, in_doubt: impl Iterator<Item = Place>) -> bool {
        let mut places = Vec::from_iter(in_doubt.filter(|place| self.is_after_rest(*place)));
        if let Some(&first) = places.iter().min().filter(|_| !planted(Fault::PiecesInDoubtIgnored)) {
            places.extend(self.since_before(first));
            places.sort_unstable();
            if is_due(&places) {
                return false;
            }
        }
        self.state == State::Carrying
    }

    pub fn is_due(&self) -> bool {
        self.state == State::Due
    }

    /// Begins the rest that is due.
    pub fn begin(&mut self) -> Rest {
        let tally = |stints: usize| {
            let latest = (self.stints.len() >= stints).then(|| self.stints.iter().take(stints))?;
            Some(latest.fold((0, 0), |(proved, unproved), it| (proved + it.proved, unproved + it.unproved)))
        };
        let is_third = tally(2).is_some_and(|(proved, unproved)| proved < unproved + LEAST_LEAD);
        let is_lasting = tally(LONG_RUN).is_some_and(|(proved, unproved)| proved < 4 * unproved);
        let unproved = self.unproved.len() as u64;
        let rest = if is_third && !planted(Fault::EndlessRests) || is_lasting && !planted(Fault::LastingDetour) {
            Rest::Final
        } else if self.served < unproved {
            Rest::AfterFailure
        } else {
            Rest::AfterService
        };
        self.stints.push_front(Stint { first_trip: self.trips, proved: 0, unproved: 0 });
        self.stints.truncate(LONG_RUN);
        (self.unproved, self.served) = Default::default();
        self.state = if planted(Fault::RestWithoutProbes) { State::Carrying } else { State::Resting { shown: 0 } };
        rest
    }

    /// How many more probes must be in time, if it rests.
    pub fn probes_wanted(&self) -> Option<u32> {
        let State::Resting { shown } = self.state else { return None };
        Some(if planted(Fault::ShortProbes) { 1 } else { self.longest.saturating_sub(shown).max(1) })
    }

    /// Takes a probe that left during this rest.
    pub fn probed(&mut self, is_in_time: bool) {
        let is_last = self.probes_wanted() == Some(1);
        let State::Resting { shown } = &mut self.state else { return };
        let is_in_time = is_in_time || planted(Fault::LateProbesPass);
        *shown = if is_in_time { *shown + 1 } else { 0 };
        if is_in_time && is_last {
            (self.state, self.longest) = (State::Carrying, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends pieces until the circuit is stopped, and lets every probe pass. Returns the rests and the Unproved pieces.
    fn send(pieces: u32, is_diverted: impl Fn(u32) -> bool) -> (Vec<Rest>, u32) {
        let (mut rests, mut begun, mut diverted) = (Rests::default(), Vec::new(), 0);
        for piece in 0..pieces {
            let place = rests.sent(true);
            if !is_diverted(piece) {
                rests.proved(place);
                continue;
            }
            diverted += 1;
            rests.unproved(place, 3);
            begun.extend(rests.is_due().then(|| rests.begin()));
            if begun.last() == Some(&Rest::Final) {
                break;
            }
            while rests.probes_wanted().is_some() {
                rests.probed(true);
            }
        }
        (begun, diverted)
    }

    #[test]
    fn a_detour_of_every_piece_gets_three_rests() {
        assert_eq!(send(1_000, |_| true), (vec![Rest::AfterFailure, Rest::AfterFailure, Rest::Final], 12));
    }

    #[test]
    fn a_detour_can_go_on_only_with_a_fifth_of_the_pieces_or_less() {
        for (burst, among) in [(1, 5), (3, 20), (4, 25), (1, 4), (1, 2), (4, 16), (30, 100)] {
            let (rests, diverted) = send(20_000, |piece| piece % among < burst);
            assert_eq!(rests.last() == Some(&Rest::Final), 5 * burst > among, "{burst} of {among}");
            assert!(5 * burst <= among || diverted <= 21 * 11, "{burst} of {among}: {diverted}");
        }
    }

    #[test]
    fn other_round_trips_do_not_break_a_row_and_fill_one_if_they_are_unproved() {
        for are_others_proved in [true, false] {
            let mut rests = Rests::default();
            let sent = (1..).find(|number| {
                let place = rests.sent(number % 2 == 1);
                if place.piece.is_some() || !are_others_proved {
                    rests.unproved(place, 2);
                }
                rests.is_due()
            });
            assert_eq!(sent, Some(if are_others_proved { 7 } else { 4 }));
        }
    }

    #[test]
    fn a_row_is_found_in_whatever_order_its_verdicts_come_and_doubts_fill_it() {
        let mut rests = Rests::default();
        let places = [(); 6].map(|()| rests.sent(true));
        [4, 1, 3].into_iter().for_each(|at| rests.unproved(places[at], 2));
        rests.proved(places[0]);
        assert!(rests.carries([places[5]].into_iter()) && !rests.carries([places[2]].into_iter()));
        rests.unproved(places[2], 2);
        assert!(rests.is_due());
    }

    #[test]
    fn a_rest_ends_after_as_many_timely_probes_in_a_row_as_the_largest_piece_had_cells() {
        let mut rests = Rests::default();
        let places = [(); 8].map(|()| rests.sent(true));
        places.iter().zip([3, 4, 3, 3]).for_each(|(place, cells)| rests.unproved(*place, cells));
        rests.begin();
        for is_in_time in [true, true, false, true, true, true] {
            assert!(!rests.carries([].into_iter()));
            rests.probed(is_in_time);
        }
        // The probes left after these.
        places[4..].iter().for_each(|place| rests.unproved(*place, 3));
        assert!(rests.carries([].into_iter()));
    }
}
