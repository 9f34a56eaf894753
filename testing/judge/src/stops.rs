//! P6: when each circuit of a session passed its count, from round trips that arrive in any order.

use alibi_world::World;
use foldhash::HashMap;

use crate::rests::PieceUse;
use crate::{Fault, Sent, Trip, TripId};

/// The count for a client who gave none.
const DEFAULT_COUNT: u32 = 3;
/// Counts fade while this many circuits have been stopped in this long.
const STOPS_TO_FADE: usize = 2;
const FADING_US: i64 = 600_000_000;
/// What an Unproved round trip adds to a count, and the most that a Proved one takes off.
const ONE: u64 = 1_000_000_000;
const CREDIT: u64 = ONE / 10;

/// What one session sent.
pub(crate) struct SessionUse {
    pub client: usize,
    /// The count that she gave.
    max_unproved: Option<u32>,
    never_twice: bool,
    pub circuits: HashMap<Vec<usize>, CircuitUse>,
    /// If she uploads: by each circuit's sorted relays.
    pieces: HashMap<Vec<usize>, PieceUse>,
}

/// What it sent through one set of relays.
pub(crate) struct CircuitUse {
    pub first_sent_us: i64,
    last_payload: (i64, TripId),
    endings: Vec<Ending>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ending {
    at_us: i64,
    unproved: bool,
    cells: u32,
    /// Whether it is an Unproved piece whose key she destroyed on her own verdict.
    is_spoiled_piece: bool,
}

#[derive(Default)]
struct Count {
    now: u64,
    /// The cells of its largest Unproved round trip.
    largest: u32,
}

fn is_her_verdict(sent: &Sent) -> bool {
    sent.judged_us.is_some_and(|judged_us| sent.saved_us.is_none_or(|saved_us| judged_us < saved_us))
}

impl SessionUse {
    pub fn new(client: usize, max_unproved: Option<u32>) -> Self {
        Self { client, max_unproved, never_twice: false, circuits: HashMap::default(), pieces: HashMap::default() }
    }

    fn may_fade(&self) -> bool {
        self.max_unproved.is_none() && !self.never_twice
    }

    /// From when she had to take a round trip for Unproved, whenever she counted it. That is from its reply if her own clock
    /// had timed it by then, or if her count is strict, and so allows no doubt. The log's verdict counts from when it came.
    fn unproved_from_us(&self, trip: &Trip, sent: &Sent, is_virtual: bool) -> Option<i64> {
        // Only her own count stops a circuit that is to prove nothing.
        let is_counted = self.max_unproved.is_some() || trip.waived().is_none() || trip.rest() != Default::default();
        let judged_us = sent.judged_us.filter(|_| is_counted)?;
        let is_strict = self.max_unproved.is_some() || trip.policy.never_twice;
        let was_timed = !is_virtual && trip.reason.as_deref() == Some("too_slow");
        let replied_us = sent.replied_us.filter(|_| is_her_verdict(sent) && (is_strict || was_timed));
        Some(judged_us.min(replied_us.unwrap_or(judged_us)))
    }

    pub fn note(&mut self, trip: &Trip, sent: &Sent, world: &World) {
        self.never_twice |= trip.policy.never_twice;
        let (client, is_piece) = (&world.clients[trip.client], trip.is_piece(world));
        let unproved_us = self.unproved_from_us(trip, sent, client.is_virtual);
        let is_spoiled_piece =
            is_piece && is_her_verdict(sent) && self.max_unproved.is_none() && !trip.policy.never_twice;
        if client.uploads {
            let mut relays = sent.relays.clone();
            relays.sort_unstable();
            let used = self.pieces.entry(relays).or_default();
            used.note(sent);
            if is_piece {
                used.note_piece(sent, unproved_us.filter(|_| is_spoiled_piece));
            }
        }
        let (last_payload, may_fade) = ((sent.last_payload_us, sent.id), self.may_fade());
        let unused = || CircuitUse { first_sent_us: sent.sent_us, last_payload, endings: Vec::new() };
        let circuit = self.circuits.entry(sent.relays.clone()).or_insert_with(unused);
        circuit.first_sent_us = circuit.first_sent_us.min(sent.sent_us);
        if last_payload.0 > circuit.last_payload.0 {
            circuit.last_payload = last_payload;
        }
        if let Some(at_us) = unproved_us.or(sent.replied_us.filter(|_| may_fade)) {
            circuit.endings.push(Ending {
                at_us,
                unproved: unproved_us.is_some(),
                cells: sent.least_cells(),
                is_spoiled_piece,
            });
        }
    }

    /// For each circuit on which payload left after the count was passed, one such round trip.
    pub fn overruns(&self) -> impl Iterator<Item = TripId> {
        self.stops().into_iter().filter_map(|(stopped_us, relays)| {
            let (last_us, id) = self.circuits[relays].last_payload;
            (stopped_us < last_us).then_some(id)
        })
    }

    /// The same for each circuit that did not rest, or stop, as its pieces called for. Under never-twice they count as any other.
    pub fn unrested(&mut self) -> impl Iterator<Item = (Fault, TripId)> {
        let may_rest = !self.never_twice;
        self.pieces.drain().filter(move |_| may_rest).flat_map(|(_, used)| used.faults())
    }

    /// When circuits passed the count, in order.
    fn stops(&self) -> Vec<(i64, &[usize])> {
        let each = self.circuits.iter().flat_map(|(relays, used)| used.endings.iter().map(|&end| (end, &relays[..])));
        let mut endings: Vec<_> = each.filter(|(ending, _)| !ending.is_spoiled_piece).collect();
        endings.sort_unstable();
        let allowed = u64::from(self.max_unproved.unwrap_or(DEFAULT_COUNT)) * ONE;
        let (mut counts, mut stops) = (HashMap::<_, Count>::default(), Vec::<(i64, &[usize])>::new());
        for (Ending { at_us, unproved, cells, .. }, relays) in endings {
            let count = counts.entry(relays).or_default();
            let is_lossy = || stops.iter().rev().nth(STOPS_TO_FADE - 1).is_some_and(|stop| at_us - stop.0 <= FADING_US);
            if unproved {
                (count.now, count.largest) = (count.now + ONE, count.largest.max(cells));
                if count.now > allowed && stops.iter().all(|stop| stop.1 != relays) {
                    stops.push((at_us, relays));
                }
            } else if count.now > 0 && self.may_fade() && is_lossy() {
                let credit = (CREDIT * u64::from(cells.min(count.largest))).div_ceil(count.largest.into());
                count.now = count.now.saturating_sub(credit);
            }
        }
        stops
    }
}
