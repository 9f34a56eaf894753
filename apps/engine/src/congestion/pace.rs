//! When each round trip may leave at the path's [`Rate`], how large her streams make them, and how many may be in flight.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::ClientCircuit;
use alibi_onion::client::{Cueing, Flaw, Passage};

use super::jam::End;
use super::pacer::{Pacer, Spacing, Ticket};
use super::path::{Path, SLOW_LINK};
use super::rate::Rate;
use super::size::{MOST_CELLS, Size};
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
/// Pieces take turns where her link carries fewer cells than this within the slack. Each turn leaves the link idle for an
/// RTT, so they are then twice as long, up to this time.
const TURNS_BELOW: f64 = 1.5;
const TURN_S: f64 = 0.5;
/// The share of so many round trips that jitter may spoil, above so many cells a second. Below that it spoils no fewer.
const LATE: (f64, f64, f64) = (0.05, 64.0, 250.0);

#[derive(Debug, Default)]
pub struct Pace {
    path: Path,
    rate: Rate,
    pacer: Pacer,
    size: Size,
    /// When her short messages would all have left at their mean rate.
    messages_due_s: f64,
    answered_cells: u32,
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
        let is_narrow = self.rate.cells_per_s < (1.5 * SLOW_LINK).min(1.0 / self.path.slack_s) || self.takes_turns();
        is_narrow && self.has_had_bulk && self.answered_cells > 2 * FIRST_WINDOW_CELLS
    }

    /// Whether her pieces go one at a time. Under `echo` a question must follow each reply, and behind a cell of the next
    /// piece it would be late.
    fn takes_turns(&self) -> bool {
        self.path.is_echoed && self.path.has_pieces && self.rate.cells_per_s * self.path.first_slack_s < TURNS_BELOW
    }

    /// The time between two cells.
    pub fn gap(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.rate.cells_per_s.max(SLOW_LINK))
    }

    /// The time between a rest's probes.
    pub fn probe_gap(&self) -> Duration {
        self.gap().max(Duration::from_secs_f64(if self.takes_turns() { self.path.rtt_s } else { 0.0 }))
    }

    fn spacing(&self, has_trains: bool) -> Spacing {
        let lead = if has_trains && !self.takes_turns() { self.path.lead_s(self.rate.search.is_on()) } else { 0.0 };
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
        if let Some(cell_time) = wire.take_cell_time() {
            self.rate.gauged(1.0 / (cell_time.as_secs_f64() + self.path.jitter_s / 4.0), &self.path, seconds(turn.now));
        }
        let (now_s, rate) = (seconds(turn.now), self.rate.cells_per_s);
        let trip_s = f64::from(cells) / rate;
        if cells > 1 && self.takes_turns() {
            // It has waited for the last one's reply.
            self.pacer.hold(now_s);
        }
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
        let (weight, takes_turns) = (ticket.cells / request_cells, self.takes_turns());
        // Cells that each wait for their own cue may take twice as long.
        let lasts_s = (trip_s + self.path.rtt_s) * if takes_turns { 2.0 } else { 1.0 };
        let [every, lasts] = [trip_s / f64::from(request_cells), lasts_s].map(Duration::from_secs_f64);
        let noise_s = self.rate.gauge(self.path.link).map_or(0.0, |gauge| gauge.noise_s);
        let [oldest, riding, interval] = self.path.cueing_s(noise_s).map(Duration::from_secs_f64);
        let has_train = takes_turns && self.rate.has_trains(&self.path, seconds(now));
        Cueing { oldest, riding, interval, every, weight, takes_turns, has_train, until: now + lasts }
    }

    /// Counts cells that took her link unasked, and returns how long the cells under way should wait for them. A train
    /// that waited would measure nothing, so then only the next one does, unless a rest's probes are many among them.
    pub fn yield_to(&mut self, cells: u32, has_rests: bool, now: Stamp) -> Duration {
        let time = self.gap() * cells;
        self.pacer.pause(time.as_secs_f64(), seconds(now));
        let is_train = self.rate.has_trains(&self.path, seconds(now)) && !self.takes_turns();
        if is_train && !has_rests { Duration::ZERO } else { time }
    }

    pub fn flow(&self) -> Flow {
        let (Path { rtt_s, cell_bytes, has_pieces, is_echoed, .. }, rate) = (self.path, self.rate.cells_per_s);
        let piece_cells = match self.rate.search.is_on() {
            true => self.size.cells().min(self.spacing(true).train_cells()),
            false if self.takes_turns() => (2 * self.size.cells()).min((rate * TURN_S) as u32).clamp(2, MOST_CELLS),
            false => self.size.cells().min(((rate * self.path.piece_s()) as u32).max(2)),
        };
        // A stall or a dead relay spoils all that is in flight, so the window has little to spare. Under `echo` it also
        // stops the cues, and so pieces can have room for those that wait to be resent.
        let flight_s = if has_pieces && is_echoed { 2.0 } else { 1.25 } * rtt_s + self.path.room_s();
        let window_cells = (rate * flight_s) as u32 + 3 * piece_cells;
        let window_cells = window_cells.min(self.answered_cells.saturating_add(FIRST_WINDOW_CELLS));
        let for_pieces = (PIECES_WINDOW.0 + PIECES_WINDOW.1 * f64::from(self.answered_cells)) as u32;
        let window_cells = if has_pieces { window_cells.min(for_pieces) } else { window_cells };
        // Four round trips in one stall stop a circuit for good, so her last circuits carry one at a time.
        let is_sparing = self.is_short_of_circuits && self.has_stalled && piece_cells >= SPARING.1;
        let window_cells = if is_sparing && !has_pieces || self.takes_turns() { 1 } else { window_cells };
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
        self.answered_cells = self.answered_cells.saturating_add(ticket.cells);
        let is_stall = f64::from(spare_us) / 1e6 < -f64::from(REACH) * self.path.jitter_s;
        if is_stall {
            self.has_stalled |= ticket.is_bulk;
        } else if spare_us < 0 {
            self.size.was_late();
        }
        self.late_share += (f64::from(spare_us < 0 && !is_stall) - self.late_share) / LATE.1;
        // The rate then rises no more.
        ticket.was_held &= !(ticket.is_bulk && self.uses_up_circuits());
        self.rate.answered(&ticket, &passage, &self.path, &mut self.pacer, seconds(now));
        self.ended(
            &ticket,
            if is_stall { End::Held(self.path.slack_s - f64::from(spare_us) / 1e6) } else { End::Prompt },
        );
    }

    /// Takes the first word of a flaw. Resends may put off its round trip's end for seconds.
    pub fn spoiled(&mut self, ticket: &Ticket, flaw: Flaw) {
        match flaw {
            Flaw::Lost => self.ended(ticket, End::Lost),
            Flaw::NoEcho => self.ended(ticket, End::Unechoed),
            _ => {}
        }
    }

    fn ended(&mut self, ticket: &Ticket, end: End) {
        if ticket.is_bulk && self.path.link.is_some() {
            self.rate.ended(ticket, end, &self.path, &self.pacer);
        }
    }

    /// Takes a round trip that lost a cell.
    pub fn lost(&mut self, ticket: Ticket, passage: Passage, now: Stamp) {
        if self.path.link.is_none() || self.rate.has_answered(&ticket) {
            return;
        }
        self.size.learn(ticket.cells + 1, true);
        self.rate.lost(ticket, passage.arrived(), &self.path, &mut self.pacer, seconds(now));
        self.size.is_policed = self.rate.is_policed(&ticket);
    }

    /// Whether a connection is late so often that its count cannot fade. Jitter spoils more the fuller a link is.
    fn uses_up_circuits(&self) -> bool {
        !self.path.has_pieces && self.late_share > LATE.0 && self.rate.cells_per_s > LATE.2
    }

    /// Takes word that her pieces have rested a circuit.
    pub fn rested(&mut self) {
        // The search may have met a policer, which would drop the standby's window too.
        if self.rate.search.is_on() {
            self.answered_cells = 0;
        }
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
