//! P6 for an upload's pieces: when a circuit had to rest, and whether it did.
//!
//! That a rest began, and how its probes fared, is the client's word. When one was due is not.

use serde::{Deserialize, Serialize};

use crate::{Fault, Sent, TripId};

/// A rest is due once so many of so many pieces in a row are Unproved.
const DUE: [(usize, usize); 2] = [(4, 4), (21, 100)];
/// A rest is final unless, since the rest before last, so many more pieces were Proved than not.
const LEAST_LEAD: usize = 16;
/// It is final too if, since so many rests before, over one piece in so many was Unproved.
const LONG_RUN: (usize, usize) = (10, 5);

/// What a client told of a circuit's rests, since the round trip before on those relays.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Rests {
    pub began_us: Vec<i64>,
    pub probes: Vec<Probe>,
}

/// One that came back.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    pub left_us: i64,
    pub came_us: i64,
    pub in_time: bool,
}

/// What one session sent through one set of relays, in any order.
#[derive(Default)]
pub(crate) struct PieceUse {
    pieces: Vec<Piece>,
    /// When each round trip's first and last payload cells left.
    payload: Vec<(i64, TripId)>,
    rests: Rests,
}

#[derive(Clone, Copy)]
struct Piece {
    seq: u64,
    sent_us: i64,
    cells: u32,
    /// From when she had to take it for Unproved, and when she said that she did.
    unproved_us: Option<(i64, i64)>,
}

impl Piece {
    /// A probe has a cell each way, and all but one of a piece's cells go the same way.
    fn probes(&self) -> u32 {
        (self.cells - 1).max(1)
    }
}

impl PieceUse {
    pub fn note(&mut self, sent: &Sent) {
        self.payload.extend([sent.sent_us, sent.last_payload_us].map(|at_us| (at_us, sent.id)));
        self.rests.began_us.extend(&sent.rests.began_us);
        self.rests.probes.extend(&sent.rests.probes);
    }

    pub fn note_piece(&mut self, sent: &Sent, unproved_us: Option<i64>) {
        let (seq, unproved_us) = (sent.id.seq, unproved_us.zip(sent.judged_us));
        self.pieces.push(Piece { seq, sent_us: sent.sent_us, cells: sent.least_cells(), unproved_us });
    }

    pub fn faults(mut self) -> impl Iterator<Item = (Fault, TripId)> {
        self.pieces.sort_unstable_by_key(|piece| piece.seq);
        self.payload.sort_unstable_by_key(|(at_us, _)| *at_us);
        self.rests.began_us.sort_unstable();
        self.rests.probes.sort_by_key(|probe| probe.came_us);
        let after_stop = self.stop_us().and_then(|stop_us| self.payload_between(stop_us, i64::MAX));
        let found = [(Fault::PayloadInRest, self.payload_in_rest()), (Fault::PayloadAfterLastRest, after_stop)];
        found.into_iter().filter_map(|(fault, id)| Some((fault, id?)))
    }

    fn payload_between(&self, from_us: i64, to_us: i64) -> Option<TripId> {
        let next = self.payload.get(self.payload.partition_point(|(at_us, _)| *at_us <= from_us));
        next.filter(|(at_us, _)| *at_us < to_us).map(|(_, id)| *id)
    }

    /// Once some pieces have made a rest due, payload needs probes that left after the first of them did.
    fn payload_in_rest(&self) -> Option<TripId> {
        let unproved = Vec::from_iter(self.pieces.iter().enumerate().filter(|(_, piece)| piece.unproved_us.is_some()));
        let groups = DUE.iter().flat_map(|&(count, among)| {
            unproved.windows(count).filter(move |group| group[count - 1].0 - group[0].0 < among)
        });
        let wanted = self.probes_wanted();
        groups.into_iter().find_map(|group| {
            let due_us = group.iter().filter_map(|(_, piece)| Some(piece.unproved_us?.0)).max()?;
            let least = group.iter().map(|(_, piece)| piece.probes()).min()?;
            let probes = least.max(wanted[self.rests_before(group[0].1)]);
            self.payload_between(due_us, self.passed_us(group[0].1.sent_us, probes as usize).unwrap_or(i64::MAX))
        })
    }

    fn rests_before(&self, piece: &Piece) -> usize {
        self.rests.began_us.partition_point(|&began_us| began_us < piece.sent_us)
    }

    /// For each rest, and for one more that may be due: those of the largest piece that was Unproved when it began.
    fn probes_wanted(&self) -> Vec<u32> {
        let mut wanted = vec![0; self.rests.began_us.len() + 1];
        for piece in &self.pieces {
            let rest = self.rests_before(piece);
            let began_us = self.rests.began_us.get(rest).copied().unwrap_or(i64::MAX);
            if piece.unproved_us.is_some_and(|(_, said_us)| said_us <= began_us) {
                wanted[rest] = wanted[rest].max(piece.probes());
            }
        }
        wanted
    }

    /// When so many probes in a row had first come back in time, of those that left from then on.
    fn passed_us(&self, from_us: i64, count: usize) -> Option<i64> {
        let later = &self.rests.probes[self.rests.probes.partition_point(|probe| probe.came_us < from_us)..];
        let mut in_a_row = 0;
        later.iter().filter(|probe| probe.left_us >= from_us).find_map(|probe| {
            in_a_row = if probe.in_time { in_a_row + 1 } else { 0 };
            (in_a_row == count).then_some(probe.came_us)
        })
    }

    /// The first rest that was final. A piece with no verdict by then is given the benefit of the doubt.
    fn stop_us(&self) -> Option<i64> {
        let began_us = &self.rests.began_us;
        let tally = |rest: usize, back: usize| {
            let [from, to] = [rest.checked_sub(back)?, rest]
                .map(|rest| self.pieces.partition_point(|piece| piece.sent_us < began_us[rest]));
            let is_known = |piece: &&Piece| piece.unproved_us.is_some_and(|(_, said_us)| said_us < began_us[rest]);
            Some((to - from, self.pieces[from..to].iter().filter(is_known).count()))
        };
        let is_final = |&rest: &usize| {
            tally(rest, 2).is_some_and(|(all, unproved)| all < 2 * unproved + LEAST_LEAD)
                || tally(rest, LONG_RUN.0).is_some_and(|(all, unproved)| all < LONG_RUN.1 * unproved)
        };
        (0..began_us.len()).find(is_final).map(|rest| began_us[rest])
    }
}
