//! When each round trip may leave at the path's [`Rate`], how large her streams make them, and how many may be in flight.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::ClientCircuit;
use alibi_onion::client::{Cueing, Passage};

use super::pacer::{Pacer, Spacing, Ticket};
use super::path::{Path, SLOW_LINK};
use super::rate::Rate;
use super::size::Size;
use super::slack::REACH;
use crate::Flow;
use crate::attempt::Attempt;
use crate::turn::Turn;

/// How many short messages may run ahead of their mean rate.
const MESSAGE_BURST: f64 = 12.0;
/// A policer shows only in what it drops. So the window starts at this, and grows only by what has come through.
const FIRST_WINDOW_CELLS: u32 = 16;
/// It drops a whole window once its bucket is empty. So an upload's has at most so many cells, and this share of what came through.
/// Much fewer would lose too little to measure it by.
const PIECES_WINDOW: (f64, f64) = (64.0, 0.4);
/// Pieces take a second circuit from this share of what the first one's relays allow, and leave it below that.
const SECOND_SHARES: [f64; 2] = [0.99, 0.8];
/// She spares her circuits once only so many are left, if her round trips have at least so many cells.
const SPARING: (usize, u32) = (4, 8);
/// What a rest leaves of the rate on a link that her questions crowd, and of her count of pieces.
const AFTER_REST: (f64, f64) = (0.6, 0.8);
/// The answers for which the first such rest keeps the rate from rising. Each further one doubles that.
const FIRST_RESTRAINT: u32 = 8;
/// The share of so many round trips that jitter may spoil, above so many cells a second. Below that it spoils no fewer.
const LATE: (f64, f64, f64) = (0.05, 64.0, 250.0);
const PIECES_REMEMBERED: f64 = 1_000.0;

#[derive(Debug, Default)]
pub struct Pace {
    path: Path,
    rate: Rate,
    pacer: Pacer,
    size: Size,
    /// When her short messages would all have left at their mean rate.
    messages_due_s: f64,
    answered_cells: u32,
    /// Her recent pieces that were in time, and that were not.
    pieces: [f64; 2],
    /// For how many answers those last kept the rate from rising, and how many of them are still to come.
    restraint: (u32, u32),
    /// Of her recent round trips, by jitter.
    late_share: f64,
    /// Whether bulk has ever waited for its turn.
    has_had_bulk: bool,
    /// Whether a round trip of bulk was ever later than jitter explains.
    has_stalled: bool,
    is_short_of_circuits: bool,
    /// Whether an upload has left a circuit for want of slack. Any other such is kept as the standby.
    pub has_left_tight: bool,
    /// The pace of her pieces on the standby, while a relay and not her link limits this one.
    second: Option<Box<Pace>>,
}

impl Pace {
    /// Takes the latest word of the circuit in use.
    pub fn follow(&mut self, path: Path) {
        let (is_new, has_pieces) = (path.link != self.path.link, self.size.are_pieces);
        // Her own queue must not pass for a loss of slack.
        let slack_s = if is_new { path.slack_s } else { path.slack_s.max(self.path.slack_s) };
        let first_slack_s = if has_pieces { path.first_slack_s.max(slack_s) } else { slack_s };
        self.path = Path { slack_s, first_slack_s, has_pieces, piece_cells: self.size.cells(), ..path };
        path.link.filter(|_| is_new).into_iter().for_each(|link| self.rate.change_to(link, &self.path));
    }

    /// Whether pieces should also go by the standby.
    pub fn wants_second(&mut self) -> bool {
        let share = SECOND_SHARES[usize::from(self.second.is_some())];
        if !self.size.are_pieces || self.rate.cells_per_s < share * self.path.greatest_rate(self.size.cells()) {
            self.second = None;
        } else if self.second.is_none() {
            let (rate, answered_cells) = (Rate::starting_at(self.rate.cells_per_s / 8.0, 0), self.answered_cells);
            self.second = Some(Self { size: self.size, rate, answered_cells, ..Self::default() }.into());
        }
        self.second.is_some()
    }

    /// This pace, or the standby's.
    pub fn lane(&mut self, is_second: bool) -> Option<&mut Self> {
        if is_second { self.second.as_deref_mut() } else { Some(self) }
    }

    /// Takes word that she may be on another link. What is still in flight says nothing of that one.
    pub fn forget(&mut self) {
        let rate = Rate::starting_at(0.0, self.pacer.place());
        *self = Self { rate, pacer: std::mem::take(&mut self.pacer), ..Self::default() };
    }

    /// Takes how many circuits she has stopped, and how many others she knows of. Until two are stopped, no count fades, so
    /// no care would make a circuit last.
    pub fn take_stock(&mut self, (stopped, left): (usize, usize)) {
        self.is_short_of_circuits = stopped >= 2 && left <= SPARING.0;
    }

    /// How much her own queue makes her times vary. Plans then leave room for that, as they do for her link's jitter.
    pub fn deviation_us(&self) -> Option<u32> {
        self.has_had_bulk.then_some((self.path.deviation_s() * 1e6) as u32)
    }

    /// Whether an upload has had to wait for it.
    pub fn holds_pieces(&self) -> bool {
        self.has_had_bulk && self.size.are_pieces
    }

    /// Whether bulk fills a link on which one more cell takes all of the slack, as another circuit's handshakes would.
    pub fn is_too_narrow_to_share(&self) -> bool {
        let is_narrow = self.rate.cells_per_s < (1.5 * SLOW_LINK).min(1.0 / self.path.slack_s);
        is_narrow && self.has_had_bulk && self.answered_cells > 2 * FIRST_WINDOW_CELLS
    }

    /// The time between two cells.
    pub fn gap(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.rate.cells_per_s.max(SLOW_LINK))
    }

    fn spacing(&self, has_trains: bool) -> Spacing {
        let lead = if has_trains { self.path.lead_s(self.rate.search.is_on()) } else { 0.0 };
        Spacing {
            gap: 1.0 / self.rate.cells_per_s,
            lead,
            least_gap: 1.0 / self.path.filling_rate(self.path.piece_cells),
        }
    }

    /// A small relay's share is an average, and messages come at random. Held to it one by one, they would wait for seconds.
    fn message_spacing(&mut self, now_s: f64) -> Option<Spacing> {
        let [gap, mean_gap] = self.path.message_rates().map(f64::recip);
        let lead_s = (self.messages_due_s - now_s).max(0.0) + mean_gap;
        self.messages_due_s = now_s + lead_s.min(MESSAGE_BURST * mean_gap);
        let is_in_burst = lead_s < MESSAGE_BURST * mean_gap && self.rate.cells_per_s < 1.0 / gap && !self.has_had_bulk;
        is_in_burst.then_some(Spacing { gap, lead: 0.0, least_gap: gap })
    }

    /// Whether a round trip of so many cells may start. If not, there will be a turn when it may.
    pub fn allows(&mut self, cells: u32, wire: &mut ClientCircuit, turn: &mut Turn) -> bool {
        let (now_s, rate) = (seconds(turn.now), self.rate.cells_per_s);
        let trip_s = f64::from(cells) / rate;
        if self.pacer.is_holding() {
            self.rate.search.try_if_due(self.path.look_s().max(trip_s), 1.25 * self.path.rtt_s, rate, now_s);
        }
        let has_trains = self.rate.has_trains(&self.path, now_s);
        // Cells that have gathered for want of a cue must not all leave at a train's speed, so the next train waits for them.
        if wire.is_behind(Duration::from_secs_f64(self.path.queue_s())) {
            wire.set_pace(Duration::from_secs_f64(1.0 / rate));
            self.pacer.hold(now_s + if has_trains { trip_s + 1.0 / rate } else { 0.0 });
            return false;
        }
        let wait_s = self.pacer.wait_s(cells, &self.spacing(has_trains), now_s);
        turn.reached(turn.now + Duration::from_micros((wait_s * 1e6) as u64))
    }

    /// Counts a round trip that starts, and spaces its cells.
    pub fn take(&mut self, cells: u32, attempt: &Attempt, wire: &mut ClientCircuit, now: Stamp) -> Ticket {
        let (is_bulk, now_s) = (attempt.is_bulk(), seconds(now));
        let in_burst = (cells == 1 && !is_bulk).then(|| self.message_spacing(now_s)).flatten();
        let spacing = in_burst.unwrap_or_else(|| self.spacing(self.rate.has_trains(&self.path, now_s)));
        // Cells go a little faster than round trips start, so that none gather at either end.
        wire.set_pace(Duration::from_secs_f64(spacing.within(cells).min(0.98 * spacing.gap)));
        let ticket = self.pacer.take(cells, &spacing, now_s);
        self.has_had_bulk |= is_bulk && ticket.was_held;
        self.size.are_pieces |= attempt.offer.is_piece && cells > 1;
        Ticket { link: self.path.link, rate: self.rate.cells_per_s, is_bulk, ..ticket }
    }

    /// Under `echo`, the cues for more round trips like this one, of which so many cells are the request's.
    pub fn cueing(&self, ticket: &Ticket, request_cells: u32, now: Stamp) -> Cueing {
        let trip_s = f64::from(ticket.cells) / self.rate.cells_per_s;
        let [every, lasts] = [trip_s / f64::from(request_cells), trip_s + self.path.rtt_s].map(Duration::from_secs_f64);
        let noise_s = self.rate.gauge(self.path.link).map_or(0.0, |gauge| gauge.noise_s);
        let [oldest, riding, interval] = self.path.cueing_s(noise_s).map(Duration::from_secs_f64);
        Cueing { oldest, riding, interval, every, weight: ticket.cells / request_cells, until: now + lasts }
    }

    /// Counts cells that took her link unasked, and returns how long the cells under way should wait for them. A train
    /// that waited would measure nothing, so then only the next one does.
    pub fn yield_to(&mut self, cells: u32, now: Stamp) -> Duration {
        let time = self.gap() * cells;
        self.pacer.pause(time.as_secs_f64(), seconds(now));
        if self.rate.has_trains(&self.path, seconds(now)) { Duration::ZERO } else { time }
    }

    pub fn flow(&self) -> Flow {
        let (Path { rtt_s, cell_bytes, has_pieces, is_echoed, .. }, rate) = (self.path, self.rate.cells_per_s);
        let in_time = match self.rate.search.is_on() {
            true => self.spacing(true).train_cells(),
            false => (rate * self.path.piece_s()) as u32,
        };
        let piece_cells = self.size.cells().min(in_time.max(2));
        // A stall or a dead relay spoils all that is in flight, so the window has little to spare. Under `echo` it also
        // stops the cues, and so pieces can have room for those that wait to be resent.
        let flight_s = if has_pieces && is_echoed { 2.0 } else { 1.25 } * rtt_s + self.path.room_s();
        let window_cells = (rate * flight_s) as u32 + 3 * piece_cells;
        let window_cells = window_cells.min(self.answered_cells.saturating_add(FIRST_WINDOW_CELLS));
        let for_pieces = (PIECES_WINDOW.0 + PIECES_WINDOW.1 * f64::from(self.answered_cells)) as u32;
        let window_cells = if has_pieces { window_cells.min(for_pieces) } else { window_cells };
        // Four round trips in one stall stop a circuit for good, so her last circuits carry one at a time.
        let is_sparing = self.is_short_of_circuits && self.has_stalled && piece_cells >= SPARING.1;
        let window_cells = if is_sparing && !has_pieces { 1 } else { window_cells };
        let flow = Flow { piece_cells, window_cells, cells_per_s: rate.ceil() as u32, cell_bytes };
        let Some(more) = self.second.as_ref().filter(|it| it.path.link.is_some()).map(|it| it.flow()) else {
            return flow;
        };
        Flow {
            // Shorter pieces hasten the second's search, but their replies load the first's relays.
            piece_cells: piece_cells.min(more.piece_cells.max(8)),
            window_cells: window_cells + more.window_cells,
            cells_per_s: flow.cells_per_s + more.cells_per_s,
            cell_bytes: cell_bytes.min(more.cell_bytes),
        }
    }

    /// Takes a round trip whose every cell was timed, and what it had to spare.
    pub fn answered(&mut self, mut ticket: Ticket, passage: Passage, spare_us: i32, now: Stamp) {
        self.size.learn(ticket.cells + 1, false);
        self.size.is_policed = self.rate.is_policed(&ticket);
        self.count_piece(spare_us < 0);
        self.answered_cells = self.answered_cells.saturating_add(ticket.cells);
        let is_stall = f64::from(spare_us) / 1e6 < -f64::from(REACH) * self.path.jitter_s;
        if is_stall {
            self.has_stalled |= ticket.is_bulk;
        } else if spare_us < 0 {
            self.size.was_late();
        }
        self.late_share += (f64::from(spare_us < 0 && !is_stall) - self.late_share) / LATE.1;
        // The rate then rises no more.
        ticket.was_held &= !(ticket.is_bulk && self.uses_up_circuits() || self.restraint.1 > 0 && self.is_crowded());
        self.restraint.1 = self.restraint.1.saturating_sub(1);
        self.rate.answered(&ticket, &passage, &self.path, &mut self.pacer, seconds(now));
    }

    /// Takes a round trip that lost a cell.
    pub fn lost(&mut self, ticket: Ticket, passage: Passage, now: Stamp) {
        if self.path.link.is_none() || self.rate.has_answered(&ticket) {
            return;
        }
        self.size.learn(ticket.cells + 1, true);
        self.count_piece(true);
        self.rate.lost(ticket, passage.arrived(), &self.path, &mut self.pacer, seconds(now));
        self.size.is_policed = self.rate.is_policed(&ticket);
    }

    /// Whether a connection is late so often that its count cannot fade. Jitter spoils more the fuller a link is.
    fn uses_up_circuits(&self) -> bool {
        !self.path.has_pieces && self.late_share > LATE.0 && self.rate.cells_per_s > LATE.2
    }

    fn count_piece(&mut self, is_spoiled: bool) {
        self.pieces = self.pieces.map(|count| count * (1.0 - 1.0 / PIECES_REMEMBERED));
        self.pieces[usize::from(is_spoiled)] += f64::from(self.path.has_pieces);
    }

    /// Whether over a fifth of her pieces are spoiled on a link so slow that a question takes most of the slack. Those
    /// meet her cells by chance, so no queue stands. A fast link with much jitter looks the same until her rate has risen.
    fn is_crowded(&self) -> bool {
        let [in_time, spoiled] = self.pieces;
        self.path.is_echoed && self.rate.cells_per_s * self.path.first_slack_s < 1.5 && 4.0 * spoiled > in_time + 4.0
    }

    /// Takes word that her pieces have rested a circuit.
    pub fn rested(&mut self) {
        // The search may have met a policer, which would drop the standby's window too.
        if self.rate.search.is_on() {
            self.answered_cells = 0;
        }
        if self.is_crowded() {
            self.rate.slow_down(AFTER_REST.0, &self.path, &self.pacer);
            let answers = self.restraint.0.saturating_mul(2).max(FIRST_RESTRAINT);
            self.restraint = (answers, answers);
        }
        self.pieces = self.pieces.map(|count| count * AFTER_REST.1);
    }

    /// Takes the kernels' word on a round trip by TCP.
    pub fn settled(&mut self, cells: u32, was_resent: bool) {
        if self.path.is_tcp {
            self.rate.settled(cells, was_resent, &self.path);
        }
    }
}

fn seconds(at: Stamp) -> f64 {
    at.raw_ns as f64 / 1e9
}

#[cfg(test)]
mod tests {
    use alibi_onion::LinkId;

    use super::*;

    /// Answers so many pieces of two cells, on a fast link that makes one in three late at any rate.
    fn answer(pace: &mut Pace, pieces: u64) {
        for _ in 0..pieces {
            let (rate, spacing) = (pace.rate.cells_per_s, pace.spacing(true));
            let ticket = pace.pacer.take(2, &spacing, 0.0);
            let (left_us, mut passage) = ((ticket.at_s * 1e6) as u64, Passage::default());
            for (way, cells) in passage.ways.iter_mut().zip([2, 1]) {
                (way.arrived, way.left_us, way.least_us) = (cells, left_us, 35_000);
                way.came_us = left_us + 35_000 + u64::from(cells - 1) * (spacing.within(2) * 1e6) as u64;
            }
            let spare_us = if ticket.place.is_multiple_of(3) { -1_000 } else { 5_000 };
            let ticket = Ticket { link: pace.path.link, rate, was_held: true, is_bulk: true, ..ticket };
            pace.answered(ticket, passage, spare_us, Stamp::default() + Duration::from_micros(left_us + 130_000));
        }
    }

    #[test]
    fn a_jittery_link_that_an_early_rest_made_look_slow_is_soon_filled() {
        let mut pace = Pace::default();
        pace.size.are_pieces = true;
        pace.follow(Path {
            link: Some(LinkId(1)),
            least_rtt_s: 0.07,
            rtt_s: 0.13,
            nearest_s: 0.035,
            slack_s: 0.018,
            first_slack_s: 0.018,
            jitter_s: 0.004,
            cells_per_s: 10_000,
            is_echoed: true,
            ..Path::default()
        });
        (0..4).for_each(|_| pace.count_piece(true));
        pace.rested();
        assert!(pace.rate.cells_per_s < SLOW_LINK);
        answer(&mut pace, 60);
        assert!(pace.rate.cells_per_s > 3.0 * SLOW_LINK, "{}", pace.rate.cells_per_s);
    }
}
