//! How many cells a second the path carries without a queue.
//!
//! A queue spoils proofs long before it drops a cell, and an answer tells of it only an RTT later. So no rate is
//! tried that could fill the circuit's slack within that time.
//!
//! - The rate rises only to what the path has been [seen to carry](Gauge::carried), by short trains at over twice the rate.
//!   So it doubles each RTT, and ends just below the path's.
//! - It falls only for a queue that [stands and grows](Gauge::queue), or for a policer's losses. A pause lets the queue drain.
//! - A shaper passes trains, and so do the gaps in others' traffic. So where a rise has led to a queue, it goes by small steps.
//!
//! `journal/congestion.md` and `journal/the-pace-of-pieces.md` have the designs that lost.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::{ClientCircuit, LinkId};
use alibi_onion::client::{Cueing, Passage};

use super::gauge::{Finding, Gauge, Queue};
use super::pacer::{Pacer, Spacing, TRAIN_SPEED, Ticket};
use super::path::{Path, SLOW_LINK};
use super::policer::{Policer};
use super::resends::Resends;
use super::search::Search;
use super::size::Size;
use super::slack::REACH;
use crate::Flow;
use crate::attempt::Attempt;
use crate::turn::Turn;

/// The share that she takes of what the path carries.
const SHARE: f64 = 0.985;
const PIECES_REMEMBERED: f64 = 1_000.0;
/// The least and the largest step, as shares of the rate.
const STEPS: [f64; 2] = [0.02, 0.08];
/// The rate goes by steps from the first share of the one at which a rise met a queue, to the second.
const STEPPING: [f64; 2] = [0.9, 1.25];
/// A train that shows so many times its own rate calls for another at once.
const GOOD_RISE: f64 = 1.08;
/// How many short messages may run ahead of their mean rate.
const MESSAGE_BURST: f64 = 12.0;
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
    /// Of the circuit in use, and the one before it.
    gauges: Vec<(LinkId, Gauge)>,
    search: Search,
    /// The pacer's place at the latest cut. Earlier answers show nothing of the rate since.
    cut: u64,
    /// What the path carried when a rise last met a queue.
    ceiling: f64,
    rose_s: f64,
    /// The cells since the rate was last confirmed, and the largest share of it that they have shown.
    seen: (u32, f64),
    answered_cells: u32,
    /// Her recent pieces that were in time, and that were not.
    pieces: [f64; 2],
    /// The rate and the ceiling before the latest cut, if that was for a queue.
    uncut: Option<(f64, f64)>,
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

pub fn knob(name: &'static str, default: f64) -> f64 {
    static KNOBS: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| {
        std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("K_")?.to_owned(), v.parse().ok()?))).collect()
    });
    KNOBS.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}

impl Pace {
    /// Takes the latest word of the circuit in use. The rate carries over to a new one, since her own link usually sets it.
    pub fn follow(&mut self, path: Path) {
        if let Some(link) = path.link.filter(|_| path.link != self.path.link) {
            self.path = path;
            if self.gauges.iter().all(|(known, _)| *known != link) {
                self.gauges.insert(0, (link, Gauge::new(&path)));
                self.gauges.truncate(3);
            }
            if path.is_tcp {
                // A new connection's kernel starts slowly, and would queue the rest.
                (self.rate, self.search) = (0.0, Search::default());
            } else {
                self.resends = Resends::default();
            }
            self.set(if self.rate == 0.0 { path.first_rate() } else { self.rate });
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
                .unwrap_or_else(|| Self { size: self.size, answered_cells: self.answered_cells, rate: self.rate / 8.0, ..Self::default() }.into())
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

    /// Whether one unannounced cell would spoil bulk, as another circuit's handshakes would.
    pub fn is_too_narrow_to_share(&self) -> bool {
        self.has_had_bulk && !self.search.is_on() && self.rate * self.path.slack_s < knob("NARROW", 1.0) && self.rate < 1.5 * SLOW_LINK
    }

    /// The time between two cells.
    pub fn gap(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.rate.max(SLOW_LINK))
    }

    fn has_trains(&self, now_s: f64) -> bool {
        self.search.has_trains(now_s) && 1.01 * self.rate < self.greatest_rate().min(self.policer.limit(now_s))
    }

    fn cueing_s(&self) -> [f64; 3] {
        let gauge = self.gauges.iter().find(|(link, _)| Some(*link) == self.path.link);
        self.path.cueing_s(gauge.map_or(0.0, |(_, gauge)| gauge.noise_s))
    }

    /// Whether cells are too far apart to keep cues coming.
    fn awaits_cues(&self, cells_apart: u32) -> bool {
        self.path.is_echoed && self.rate * self.cueing_s()[2] < 1.125 * f64::from(cells_apart)
    }

    fn spacing(&self, has_trains: bool) -> Spacing {
        let lead = if has_trains { self.path.lead_s(self.search.is_on()) } else { 0.0 };
        Spacing { gap: 1.0 / self.rate, lead, least_gap: 1.0 / self.path.filling_rate(self.size.cells()) }
    }

    /// A small relay's share is an average, and messages come at random. Held to it one by one, they would wait for seconds.
    fn message_spacing(&mut self, now_s: f64) -> Spacing {
        let [gap, mean_gap] = self.path.message_rates().map(f64::recip);
        let lead_s = (self.messages_due_s - now_s).max(0.0) + mean_gap;
        self.messages_due_s = now_s + lead_s.min(MESSAGE_BURST * mean_gap);
        let is_in_burst = lead_s < MESSAGE_BURST * mean_gap && self.rate < 1.0 / gap && !self.has_had_bulk;
        if is_in_burst { Spacing { gap, lead: 0.0, least_gap: gap } } else { self.spacing(self.has_trains(now_s)) }
    }

    /// Whether a round trip of so many cells may start. If not, there will be a turn when it may.
    pub fn allows(&mut self, cells: u32, wire: &mut ClientCircuit, turn: &mut Turn) -> bool {
        let now_s = seconds(turn.now);
        let lasts_s = self.path.look_s().max(f64::from(cells) / self.rate);
        if self.pacer.is_holding() {
            self.search.try_if_due(lasts_s, 1.25 * self.path.rtt_s, self.rate, now_s);
        }
        let has_trains = self.has_trains(now_s);
        // Cells that have gathered for want of a cue must not all leave at a train's speed, so the next train waits for them.
        if wire.is_behind(Duration::from_secs_f64(self.path.queue_s())) {
            wire.set_pace(Duration::from_secs_f64(1.0 / self.rate));
            let latest_s = if has_trains { f64::from(cells) / self.rate } else { 0.0 };
            self.pacer.hold(now_s + latest_s);
            return false;
        }
        let wait_s = self.pacer.wait_s(cells, &self.spacing(has_trains), now_s);
        turn.reached(turn.now + Duration::from_micros((wait_s * 1e6) as u64))
    }

    /// Counts a round trip that starts, and spaces its cells.
    pub fn take(&mut self, cells: u32, attempt: &Attempt, wire: &mut ClientCircuit, now: Stamp) -> Ticket {
        let is_bulk = attempt.is_bulk();
        let spacing = if cells == 1 && !is_bulk { self.message_spacing(seconds(now)) } else { self.spacing(self.has_trains(seconds(now))) };
        // Cells go a little faster than round trips start, so that none gather at either end.
        wire.set_pace(Duration::from_secs_f64(spacing.within(cells).min(0.98 * spacing.gap)));
        let ticket = Ticket { link: self.path.link, rate: self.rate, is_bulk, ..self.pacer.take(cells, &spacing, seconds(now)) };
        self.has_had_bulk |= is_bulk && ticket.was_held;
        self.size.are_pieces |= attempt.offer.is_piece && cells > 1;
        ticket
    }

    /// Under `echo`, the cues for more round trips like this one, of which so many cells are the request's.
    pub fn cueing(&mut self, ticket: &Ticket, request_cells: u32, now: Stamp) -> Cueing {
        self.cells_apart = ticket.cells / request_cells;
        let trip_s = f64::from(ticket.cells) / self.rate;
        let [every, lasts] = [trip_s / f64::from(request_cells), trip_s + self.path.rtt_s].map(Duration::from_secs_f64);
        let [oldest, riding, interval] = self.cueing_s().map(Duration::from_secs_f64);
        Cueing { oldest, riding, interval, every, weight: self.cells_apart, until: now + lasts }
    }

    pub fn standing_by(&self, now: Stamp) -> Option<Cueing> {
        let [oldest, riding, interval] = self.cueing_s().map(Duration::from_secs_f64);
        let until = now + Duration::from_secs_f64(self.path.least_rtt_s);
        (self.path.has_pieces && knob("WARM", 1.0) > 0.0).then_some(Cueing { oldest, riding, interval, every: self.gap(), weight: 1, until })
    }

    /// Counts cells that took her link unasked, and returns how long the cells under way should wait for them. A train
    /// that waited would measure nothing, so then only the next one does.
    pub fn yield_to(&mut self, cells: u32, now: Stamp) -> Duration {
        let time_s = f64::from(cells) / self.rate.max(SLOW_LINK);
        self.pacer.pause(time_s, seconds(now));
        Duration::from_secs_f64(if self.has_trains(seconds(now)) { 0.0 } else { time_s })
    }

    pub fn flow(&self) -> Flow {
        let (Path { least_rtt_s, rtt_s, cell_bytes, .. }, rate) = (self.path, self.rate);
        let in_time =
            if self.search.is_on() { self.spacing(true).train_cells() } else { (rate * self.path.piece_s()) as u32 };
        let piece_cells = self.size.cells().min(in_time.max(2));
        // A stall or a dead relay spoils all that is in flight, so the window has little to spare.
        let mut flight_s = if self.path.has_pieces && self.path.is_echoed { knob("WIN", 2.0) } else { 1.25 } * rtt_s;
        // A search overshoots a policer by a window. While cues keep coming, no reply waits for a cue or an echo.
        if self.search.is_on() && !self.awaits_cues(self.cells_apart) {
            flight_s = flight_s.min(1.25 * least_rtt_s + 3.0 * self.path.cue_s());
        }
        let window_cells = (rate * (flight_s + self.path.room_s())) as u32 + 3 * piece_cells;
        // A policer shows only in what it drops, so at first the window grows only by what has come through.
        let window_cells = window_cells.min(self.answered_cells.saturating_add(knob("IW", 16.0) as u32));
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
    pub fn answered(&mut self, ticket: Ticket, passage: Passage, spare_us: i32, now: Stamp) {
        self.size.learn(ticket.cells + 1, false);
        self.count(spare_us < 0);
        self.answered_cells = self.answered_cells.saturating_add(ticket.cells);
        self.policer.arrived(&ticket, passage.arrived());
        if knob("LOG", 0.0) > 3.0 { eprintln!("{:.3} ans {:.3} cells {} spare {spare_us} rate {:.0} train {} second {} slack {:.4} {:.4} life {:.4}", seconds(now), ticket.at_s, ticket.cells, ticket.rate, 0, ticket.is_second, self.path.slack_s, self.path.first_slack_s, self.cueing_s()[0]); }
        let spare_s = f64::from(spare_us) / 1e6;
        if spare_s < -f64::from(REACH) * self.path.jitter_s {
            self.has_stalled |= ticket.is_bulk;
        } else if spare_s < 0.0 {
            self.size.was_late();
        }
        let Some((_, gauge)) = self.gauges.iter_mut().find(|(link, _)| Some(*link) == ticket.link) else { return };
        let carried = gauge.carried(&ticket, &passage, &self.path);
                let (finding, may_rise) = (gauge.look(&ticket, &passage, &self.path, self.cut), !gauge.misses_many());
        self.confirm(&ticket, carried);
        match finding {
            Some(Finding::Queue(queue)) => self.back_off(queue, seconds(now)),
            // These left at the earlier rate, so that was not what made the queue.
            Some(Finding::Calm) if ticket.place < self.cut => {
                if let Some((rate, ceiling)) = self.uncut.take().filter(|_| knob("UNDO", 1.0) > 0.0) {
                    if knob("LOG", 0.0) > 0.0 { eprintln!("undo"); }
                    (self.rate, self.ceiling) = (rate, ceiling);
                }
            }
            _ if may_rise && ticket.was_held && ticket.place >= self.cut && !(self.ceiling > 0.0 && self.is_crowded()) => self.rise(&ticket, carried, seconds(now)),
            _ => {}
        }
    }

    /// Holds the rate to what has lately been seen. Rests and waits for cues drain a queue before it can be seen to stand.
    fn confirm(&mut self, ticket: &Ticket, carried: f64) {
        let (cells, best) = &mut self.seen;
        (*cells, *best) = (*cells + ticket.cells * u32::from(ticket.was_held && ticket.is_bulk), best.max(carried / ticket.rate));
        if f64::from(*cells) > knob("CONF", 150.0).max(self.rate * knob("CONFS", 0.25)) {
            let share = std::mem::take(&mut self.seen).1 * knob("CONFX", 1.4);
            if share < 1.0 {
                if knob("LOG", 0.0) > 0.0 { eprintln!("{:.3} UNSEEN {share:.2} {:.0}", ticket.at_s, ticket.rate); }
                self.uncut = None;
                self.set(self.rate.min(ticket.rate * share.max(0.5)));
            }
        }
    }

    fn rise(&mut self, ticket: &Ticket, carried: f64, now_s: f64) {
        // Until cues keep coming, a question goes between each two cells of a request.
        let carried = if knob("HACK", 0.0) > 0.0 && self.cells_apart <= 1 && self.awaits_cues(1) { 2.0 * carried } else { carried };
        let step = (knob("STEP", 0.3) * self.path.room_s() / (self.path.rtt_s + 2.0 * self.path.look_s())).clamp(STEPS[0], STEPS[1]);
        let step = if self.path.has_pieces { step.max(knob("PSTEP", STEPS[1])) } else { step };
        let [from, to] = STEPPING.map(|share| share * self.ceiling);
        let most = if ticket.rate < to { from.max(ticket.rate * (1.0 + step)) } else { f64::MAX };
        let most = most.min(TRAIN_SPEED * ticket.rate).min(self.policer.limit(now_s));
        let (shown, before) = (knob("SHARE", SHARE) * carried, self.rate);
        if shown.min(most).min(self.greatest_rate()) > before {
            self.set(shown.min(most));
            self.rose_s = now_s;
            if knob("LOG", 0.0) > 0.0 { eprintln!("{now_s:.3} rise {:.0} shown {shown:.0} from {:.0} cells {}", self.rate, ticket.rate, ticket.cells); }
            if shown > GOOD_RISE * ticket.rate && self.rate > (1.0 + STEPS[0] / 2.0) * before {
                self.search.rose();
            }
        }
    }

    fn back_off(&mut self, Queue { length_s, growth, sent, has_bulk }: Queue, now_s: f64) {
        let Path { rtt_s, .. } = self.path;
        let pause_s = (length_s + growth * rtt_s).clamp(0.0, 2.0 * rtt_s);
        self.pacer.pause(pause_s, now_s);
        let carried = sent / (1.0 + growth.max(0.0));
        if knob("LOG", 0.0) > 0.0 { eprintln!("{now_s:.3} QUEUE {length_s:.4} {growth:.3} {sent:.0} j {:.4}", self.path.jitter_s); }
        let uncut = (self.rate, self.ceiling);
        if now_s < self.rose_s + 3.0 * rtt_s {
            self.ceiling = carried;
        }
        // The queues that a few messages meet are others'.
        let least = if has_bulk { 0.0 } else { self.path.first_rate() };
        self.cut_to(self.rate.min(carried * (1.0 - growth.clamp(0.0, 0.03))).max(least), now_s + pause_s);
        self.uncut = Some(uncut);
    }

    /// Whether her questions crowd a link that is so slow that one packet takes much of the slack.
    fn is_crowded(&self) -> bool {
        let [in_time, spoiled] = self.pieces;
        self.path.is_echoed && self.rate * self.path.first_slack_s < 1.5 && 4.0 * spoiled > in_time + 4.0
    }

    fn count(&mut self, is_spoiled: bool) {
        self.pieces = self.pieces.map(|count| count * (1.0 - 1.0 / PIECES_REMEMBERED));
        self.pieces[usize::from(is_spoiled)] += f64::from(self.path.has_pieces);
    }

    /// Takes word that her pieces have rested a circuit. A full link spoils more by its jitter, and by her own questions.
    pub fn rested(&mut self) {
        if knob("LOG", 0.0) > 3.0 { eprintln!("REST"); }
        if self.is_crowded() {
            self.cut_to(self.rate * 0.6, 0.0);
            self.ceiling = self.rate;
        }
        self.pieces = self.pieces.map(|count| count * knob("KEEP", 0.8));
    }

    /// Takes a round trip that lost a cell.
    pub fn lost(&mut self, ticket: Ticket, passage: Passage, now: Stamp) {
        // What a full buffer dropped was answered as a queue.
        if self.path.link.is_none() || self.gauges.iter().any(|(_, it)| it.has_just_cut()) && ticket.place < self.cut {
            return;
        }
        self.size.learn(ticket.cells + 1, true);
        self.count(true);
        self.policer.arrived(&ticket, passage.arrived());
        if knob("LOG", 0.0) > 3.0 { eprintln!("{:.3} lost {:.3} cells {}", seconds(now), ticket.at_s, ticket.cells); }
        let (cells, now_s) = (ticket.cells.saturating_sub(passage.arrived()).max(1), seconds(now));
        let least_s = self.path.rtt_s / 2.0 + self.path.room_s();
        if let Some((rate, is_news)) = self.policer.lost(ticket, cells, least_s, self.pacer.place(), now_s) {
            // The rest of its losses are known by the end of this pause.
            self.pacer.pause(f64::from(is_news) * 2.0 * self.path.rtt_s, now_s);
            if knob("LOG", 0.0) > 0.0 { eprintln!("{now_s:.3} POLICER {rate:.0}"); }
            self.size = self.size.afresh();
            self.cut_to(rate, now_s);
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

    fn cut_to(&mut self, rate: f64, drained_s: f64) {
        (self.cut, self.uncut) = (self.pacer.place(), None);
        self.search.put_off(drained_s + self.path.rtt_s);
        self.set(rate);
    }

    fn greatest_rate(&self) -> f64 {
        self.path.greatest_rate(self.size.cells()).min(self.resends.greatest_rate.unwrap_or(f64::MAX))
    }

    fn set(&mut self, rate: f64) {
        self.rate = rate.max(self.path.least_rate()).min(self.greatest_rate());
        tracing::debug!(searching = self.search.is_on(), "the pace is {:.0} cells a second", self.rate);
    }
}

fn seconds(at: Stamp) -> f64 {
    at.raw_ns as f64 / 1e9
}
