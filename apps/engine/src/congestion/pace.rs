//! How many cells a second the path carries without a queue.
//!
//! A queue spoils proofs long before it drops a cell, and an answer tells of it only an RTT later. So no rate is
//! tried that could fill the circuit's slack within that time.
//!
//! - While *searching*, cells leave in short trains at over twice the rate. The rate then moves toward the speed at
//!   which the trains got through. So it doubles each RTT, and ends below the path's.
//! - Otherwise it rises by a *step* each RTT, which could queue for a small part of the slack.
//! - A queue's growth shows how much too high the rate is. The rate falls to just below the path's, and a pause lets
//!   the queue drain.
//! - The cells in flight at a cut left at the earlier rate. If they find the queue gone, it was not hers, and the cut is undone.
//!
//! `journal/congestion.md` and `journal/the-pace-of-pieces.md` have the designs that lost.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::ClientCircuit;
use alibi_onion::client::{Cueing, Passage};

use super::look::{Answer, Look, Trains};
use super::pacer::{Pacer, Spacing, TRAIN_SPEED, Ticket};
use super::path::{Path, SLOW_LINK};
use super::policer::{Policer, RANDOM_SHARE};
use super::resends::Resends;
use super::size::Size;
use super::slack::REACH;
use crate::Flow;
use crate::attempt::Attempt;
use crate::turn::Turn;

/// The least and the largest step, as shares of the rate.
const STEPS: [f64; 2] = [0.005, 0.03];
/// A cut takes two steps off the path's rate. So after this many that met no queue, the path has widened.
const CALM_STEPS: u32 = 8;
/// A delay that so many cuts in a row have not drained is not her own queue.
const VAIN_CUTS: u32 = 3;
/// No step is taken while round trips have less than this share of the slack left.
const LEAST_SPARE: f64 = 0.3;
/// How many short messages may run ahead of their mean rate.
const MESSAGE_BURST: f64 = 12.0;
/// What a rest leaves of the rate, if that is at least so near its peak.
const AFTER_REST: f64 = 0.9;
const NEAR_PEAK: f64 = 0.5;
/// Pieces take a second circuit from this share of what the first one's relays allow, and leave it below that.
const SECOND_SHARES: [f64; 2] = [0.99, 0.8];
/// She spares her circuits once only so many are left, if her round trips have at least so many cells.
const SPARING: (usize, u32) = (4, 8);

#[derive(Debug, Default)]
pub struct Pace {
    path: Path,
    /// Cells a second. A round trip counts for its longer direction.
    rate: f64,
    pacer: Pacer,
    /// When her short messages would all have left at their mean rate.
    messages_due_s: f64,
    /// The circuit's RTT with no queue.
    base_s: f64,
    look: Option<Look>,
    /// The pacer's place at the latest change of rate, and at the latest cut. Earlier answers show nothing of those.
    changed: u64,
    cut: u64,
    /// The steps to go before the next search.
    steps_left: u32,
    queued_rate: f64,
    /// The highest rate at which there was no queue, less a share for each rest since.
    peak_rate: f64,
    cuts_in_a_row: u32,
    uncut: Option<Uncut>,
    /// The cells that bulk counts for with each of its request cells.
    cells_apart: u32,
    size: Size,
    resends: Resends,
    policer: Policer,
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

/// How things stood before the latest cut for a queue, while answers to earlier cells may yet undo it.
#[derive(Debug, Clone, Copy)]
struct Uncut {
    rate: f64,
    changed: u64,
    cut: u64,
    steps_left: u32,
    queued_rate: f64,
    queue_s: f64,
    pause_s: f64,
}

impl Pace {
    /// Takes the latest word of the circuit in use. The rate carries over to a new one, since her own link usually sets it.
    pub fn follow(&mut self, path: Path) {
        if path.link != self.path.link {
            (self.path, self.base_s) = (path, path.least_rtt_s);
            if path.is_tcp {
                // A new connection's kernel starts slowly, and would queue the rest.
                (self.rate, self.steps_left) = (0.0, 0);
            } else {
                self.resends = Resends::default();
            }
            self.cut_to(if self.rate == 0.0 { path.first_rate() } else { self.rate });
        }
        // Her own queue must not pass for a loss of slack.
        let (slack_s, has_pieces) = (path.slack_s.max(self.path.slack_s), self.size.are_pieces);
        let first_slack_s = if has_pieces { path.first_slack_s.max(slack_s) } else { slack_s };
        self.path = Path { slack_s, first_slack_s, has_pieces, ..path };
    }

    /// Whether pieces should also go by the standby.
    pub fn wants_second(&mut self) -> bool {
        let share = SECOND_SHARES[usize::from(self.second.is_some())];
        let is_wanted = self.size.are_pieces && self.rate >= share * self.path.greatest_rate(self.size.cells());
        self.second = is_wanted.then(|| {
            self.second
                .take()
                .unwrap_or_else(|| Self { size: self.size, rate: self.rate / 8.0, ..Self::default() }.into())
        });
        is_wanted
    }

    /// This pace, or the standby's.
    pub fn lane(&mut self, is_second: bool) -> Option<&mut Self> {
        if is_second { self.second.as_deref_mut() } else { Some(self) }
    }

    /// Takes word that she may be on another link. What is still in flight says nothing of that one.
    pub fn forget(&mut self) {
        *self = Self { cut: self.pacer.place(), pacer: std::mem::take(&mut self.pacer), ..Self::default() };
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

    /// The time between two cells.
    pub fn gap(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.rate.max(SLOW_LINK))
    }

    fn is_searching(&self) -> bool {
        self.steps_left == 0
    }

    /// Whether cells are too far apart to keep cues coming.
    fn awaits_cues(&self, cells_apart: u32) -> bool {
        self.path.is_echoed && self.rate * self.path.cueing_s()[2] < 1.125 * f64::from(cells_apart)
    }

    fn spacing(&self) -> Spacing {
        let lead = if self.is_searching() { self.path.lead_s() } else { 0.0 };
        Spacing { gap: 1.0 / self.rate, lead, least_gap: 1.0 / self.path.filling_rate(self.size.cells()) }
    }

    /// A small relay's share is an average, and messages come at random. Held to it one by one, they would wait for seconds.
    fn message_spacing(&mut self, now_s: f64) -> Spacing {
        let [gap, mean_gap] = self.path.message_rates().map(f64::recip);
        let lead_s = (self.messages_due_s - now_s).max(0.0) + mean_gap;
        self.messages_due_s = now_s + lead_s.min(MESSAGE_BURST * mean_gap);
        let is_in_burst = lead_s < MESSAGE_BURST * mean_gap && self.rate < 1.0 / gap && !self.has_had_bulk;
        if is_in_burst { Spacing { gap, lead: 0.0, least_gap: gap } } else { self.spacing() }
    }

    /// Whether a round trip of so many cells may start. If not, there will be a turn when it may.
    pub fn allows(&mut self, cells: u32, wire: &mut ClientCircuit, turn: &mut Turn) -> bool {
        // Cells that have gathered for want of a cue must not all leave at a train's speed, so the next train waits for them.
        if wire.is_behind(Duration::from_secs_f64(self.path.queue_s())) {
            wire.set_pace(Duration::from_secs_f64(1.0 / self.rate));
            let latest_s = if self.is_searching() { f64::from(cells) / self.rate } else { 0.0 };
            self.pacer.hold(seconds(turn.now) + latest_s);
            return false;
        }
        let wait_s = self.pacer.wait_s(cells, &self.spacing(), seconds(turn.now));
        turn.reached(turn.now + Duration::from_micros((wait_s * 1e6) as u64))
    }

    /// Counts a round trip that starts, and spaces its cells.
    pub fn take(&mut self, cells: u32, attempt: &Attempt, wire: &mut ClientCircuit, now: Stamp) -> Ticket {
        let is_bulk = attempt.is_bulk();
        let spacing = if cells == 1 && !is_bulk { self.message_spacing(seconds(now)) } else { self.spacing() };
        // Cells go a little faster than round trips start, so that none gather at either end.
        wire.set_pace(Duration::from_secs_f64(spacing.within(cells).min(0.98 * spacing.gap)));
        let ticket = self.pacer.take(cells, is_bulk, &spacing, seconds(now));
        self.has_had_bulk |= is_bulk && ticket.was_held;
        if is_bulk && cells > 1 {
            self.size.are_pieces = attempt.offer.is_piece;
        }
        ticket
    }

    /// Under `echo`, the cues for more round trips like this one, of which so many cells are the request's.
    pub fn cueing(&mut self, ticket: &Ticket, request_cells: u32, now: Stamp) -> Cueing {
        self.cells_apart = ticket.cells / request_cells;
        let trip_s = f64::from(ticket.cells) / self.rate;
        let [every, lasts] = [trip_s / f64::from(request_cells), trip_s + self.path.rtt_s].map(Duration::from_secs_f64);
        let [oldest, riding, interval] = self.path.cueing_s().map(Duration::from_secs_f64);
        Cueing { oldest, riding, interval, every, weight: self.cells_apart, until: now + lasts }
    }

    /// Counts cells that took her link unasked, and returns how long the cells under way should wait for them. A train
    /// that waited would measure nothing, so then only the next one does.
    pub fn yield_to(&mut self, cells: u32, now: Stamp) -> Duration {
        let time_s = f64::from(cells) / self.rate.max(SLOW_LINK);
        self.pacer.pause(time_s, seconds(now));
        Duration::from_secs_f64(if self.is_searching() { 0.0 } else { time_s })
    }

    pub fn flow(&self) -> Flow {
        let (Path { least_rtt_s, rtt_s, cell_bytes, .. }, rate) = (self.path, self.rate);
        let in_time =
            if self.is_searching() { self.spacing().train_cells() } else { (rate * self.path.piece_s()) as u32 };
        let piece_cells = self.size.cells().min(in_time.max(2));
        // A stall or a dead relay spoils all that is in flight, so the window has little to spare.
        let mut flight_s = 1.25 * rtt_s;
        // A search overshoots a policer by a window. While cues keep coming, no reply waits for a cue or an echo.
        if self.is_searching() && !self.awaits_cues(self.cells_apart) {
            flight_s = flight_s.min(1.25 * least_rtt_s + 3.0 * self.path.cue_s());
        }
        let window_cells = (rate * (flight_s + self.path.room_s())) as u32 + 3 * piece_cells;
        // Four round trips in one stall stop a circuit for good, so her last circuits carry one at a time.
        let is_sparing = self.is_short_of_circuits && self.has_stalled && piece_cells >= SPARING.1;
        let window_cells = if is_sparing && !self.size.are_pieces { 1 } else { window_cells };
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
    pub fn answered(&mut self, ticket: Ticket, left: Stamp, passage: Passage, spare_us: i32, now: Stamp) {
        self.size.learn(ticket.cells + 1, false);
        let spare_s = f64::from(spare_us) / 1e6;
        if spare_s < -f64::from(REACH) * self.path.jitter_s {
            self.has_stalled |= ticket.is_bulk;
        } else if spare_s < 0.0 {
            self.size.was_late();
        }
        if !self.is_searching() && spare_s + 2.0 * self.path.jitter_s < LEAST_SPARE * self.path.slack_s {
            self.changed = self.pacer.place();
        }
        if ticket.place >= self.cut {
            self.uncut = None;
        } else if self.uncut.is_none_or(|uncut| ticket.place < uncut.cut) {
            return;
        }
        let answer = Answer { ticket, left_s: seconds(left), passage };
        self.look.take_if(|look| (look.first_place() + 1..=ticket.place).contains(&self.changed));
        match &mut self.look {
            Some(look) if ticket.place < self.changed && look.first_place() >= self.changed => return,
            Some(look) => look.add(&answer),
            None => self.look = Some(Look::new(&answer)),
        }
        if let Some(look) = self.look.take_if(|look| look.spans(self.path.look_s())) {
            self.heed(&look, seconds(now));
        }
    }

    fn heed(&mut self, look: &Look, now_s: f64) {
        self.base_s = self.base_s.min(look.least_rtt_s);
        let (queue_s, growth) = (look.least_rtt_s - self.base_s, look.growth_s() / look.span_s());
        let step = (1.3 * self.path.queue_s() / (self.path.rtt_s + look.span_s())).clamp(STEPS[0], STEPS[1]);
        let is_steep = look.steady_growth_s() > self.path.room_s();
        let least_queue_s = self.path.queue_s() + look.doubt() * self.path.jitter_s;
        let is_calm = !is_steep && queue_s <= least_queue_s;
        if let Some(uncut) = self.uncut {
            if !is_calm {
                // A queue that goes on growing is hers, although a gap in her own cells may then drain it.
                self.uncut.take_if(|_| queue_s > uncut.queue_s + least_queue_s);
                return;
            }
            // The gaps between long replies also drain a queue, so those vouch for no more than the rate at which they came.
            let through = look.gaps() / (look.span_s() + look.growth_s() - least_queue_s).max(0.0);
            let rate = if self.cells_apart > 1 { uncut.rate.min(through).max(self.rate) } else { uncut.rate };
            (self.rate, self.changed, self.cut) = (rate, uncut.changed, uncut.cut);
            (self.steps_left, self.queued_rate, self.uncut) = (uncut.steps_left, uncut.queued_rate, None);
            self.pacer.resume(uncut.pause_s, now_s);
        }
        if is_steep {
            self.back_off(look, queue_s, growth, step, now_s);
        } else if is_calm {
            self.cuts_in_a_row = 0;
            if look.first_place() >= self.changed && look.was_held && look.missing_share() < 1.5 * RANDOM_SHARE {
                self.rise(look, step, now_s);
            }
        } else if growth > -0.5 {
            // Otherwise they came all together, as cells do that a stall has held. Jitter can feign a little growth,
            // so no more is believed than would have made this queue within a look.
            self.back_off(look, queue_s, growth.clamp(0.0, 1.5 * queue_s / look.span_s()), step, now_s);
        }
    }

    fn rise(&mut self, look: &Look, step: f64, now_s: f64) {
        self.peak_rate = self.peak_rate.max(self.rate);
        let mut rate = self.rate * (1.0 + step);
        if !self.is_searching() {
            // Trains would only queue again near the rate at which she last met a queue.
            self.steps_left = (self.steps_left - 1).max((0.8..1.1).contains(&(rate / self.queued_rate)).into());
        } else if let Trains { gaps: gaps @ 1.0.., through_s, growth_s } = look.trains() {
            let within_s = self.spacing().within(self.flow().piece_cells);
            // The trains queued for a third of their lead, so the path's rate is near.
            if 3.0 * (growth_s - self.path.jitter_s) > gaps * (1.0 / self.rate - within_s) {
                self.steps_left = CALM_STEPS;
            }
            // Until cues keep coming, a question goes between each two cells of a request.
            let gaps = if self.cells_apart <= 1 && self.awaits_cues(1) { 2.0 * gaps } else { gaps };
            rate = rate.max(self.rate + (1.0 / within_s.max(through_s / gaps) - self.rate) / (TRAIN_SPEED - 1.0));
        }
        let limit = self.policer.limit(self.rate, now_s);
        self.set(rate.min(limit));
    }

    /// The queue grows by `growth` seconds in each.
    fn back_off(&mut self, look: &Look, queue_s: f64, growth: f64, step: f64, now_s: f64) {
        self.cuts_in_a_row += 1;
        if self.cuts_in_a_row > VAIN_CUTS {
            return (self.base_s, self.cuts_in_a_row) = (look.least_rtt_s, 0);
        }
        let Self { rate, changed, cut, steps_left, queued_rate, .. } = *self;
        let sent =
            if look.was_held { self.rate } else { (look.gaps() / look.span_s()).clamp(self.rate / 2.0, self.rate) };
        let carried = sent / (1.0 + growth);
        let pause_s = queue_s.min(self.path.rtt_s)
            + (growth * (self.path.rtt_s + look.span_s())).min(self.path.rtt_s + look.growth_s().abs());
        self.pacer.pause(pause_s, now_s);
        if carried < self.rate * (1.0 - f64::from(CALM_STEPS) * STEPS[1]) {
            // Steps would take long to undo a deep cut, and most of those come of a hiccup.
            self.steps_left = 1;
        } else {
            (self.steps_left, self.queued_rate) = (CALM_STEPS, self.rate);
        }
        // The queues that a few messages meet are others'.
        let least = if look.has_bulk { 0.0 } else { self.path.first_rate() };
        self.cut_to(least.max(carried * (1.0 - 2.0 * step)));
        self.uncut = look.has_bulk.then_some(Uncut { rate, changed, cut, steps_left, queued_rate, queue_s, pause_s });
    }

    /// Takes word that her pieces have rested a circuit. That drains any queue before it can be seen to grow, and jitter spoils
    /// more the fuller a link is.
    pub fn rested(&mut self) {
        // A rate that a stall has just cut deeply is no cause of rests, and must be free to search.
        if self.rate >= NEAR_PEAK * self.peak_rate {
            self.steps_left = CALM_STEPS;
            (self.rate, self.uncut) = ((self.rate * AFTER_REST).max(self.path.first_rate().min(self.rate)), None);
        }
        self.peak_rate *= AFTER_REST;
    }

    /// Takes a round trip that lost a cell.
    pub fn lost(&mut self, ticket: Ticket, passage: Passage, now: Stamp) {
        // What a full buffer dropped was answered as a queue.
        if self.path.link.is_none() || self.cuts_in_a_row > 0 && ticket.place < self.cut {
            return;
        }
        self.size.learn(ticket.cells + 1, true);
        let (cells, now_s) = (ticket.cells.saturating_sub(passage.arrived).max(1), seconds(now));
        let least_s = self.path.rtt_s / 2.0 + self.path.room_s();
        if let Some((rate, is_news)) = self.policer.lost(ticket, cells, least_s, self.pacer.place(), now_s) {
            // The rest of its losses are known by the end of this pause.
            self.pacer.pause(f64::from(is_news) * 2.0 * self.path.rtt_s, now_s);
            (self.steps_left, self.size) = (CALM_STEPS, self.size.afresh());
            self.cut_to(rate);
        }
    }

    /// Takes the kernels' word on a round trip by TCP.
    pub fn settled(&mut self, cells: u32, was_resent: bool) {
        if self.path.is_tcp {
            self.resends.learn(cells, was_resent, self.rate, self.path.first_rate());
            if was_resent {
                self.set(self.rate);
            }
        }
    }

    fn cut_to(&mut self, rate: f64) {
        (self.cut, self.look) = (self.pacer.place(), None);
        self.set(rate);
    }

    fn set(&mut self, rate: f64) {
        let greatest = self.path.greatest_rate(self.size.cells()).min(self.resends.greatest_rate.unwrap_or(f64::MAX));
        if rate >= greatest {
            self.steps_left = CALM_STEPS;
        }
        self.uncut = None;
        (self.rate, self.changed) = (rate.max(self.path.least_rate()).min(greatest), self.pacer.place());
        tracing::debug!(searching = self.is_searching(), "the pace is {:.0} cells a second", self.rate);
    }
}

fn seconds(at: Stamp) -> f64 {
    at.raw_ns as f64 / 1e9
}
