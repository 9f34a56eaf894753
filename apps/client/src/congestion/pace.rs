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
//!
//! `journal/congestion.md` has the designs that lost.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::LinkId;
use alibi_onion::client::{Cueing, Passage};
use alibi_protocol::advice::queue::full_load;

use super::look::{Answer, Look, Trains};
use super::pacer::{Pacer, Spacing, TRAIN_SPEED, Ticket};
use super::policer::Spell;
use super::size::Size;
use crate::Flow;
use crate::turn::Turn;

/// Cells a second that a link of 0.5 Mbit/s carries.
const SLOW_LINK: f64 = 45.0;
/// The shares of the smallest relay's full load that she starts with, and may reach.
const RELAY_SHARES: [f64; 2] = [0.025, 0.9];
/// Whatever her own slack, queues are kept as if it lay between these. Others at a relay may have less than she.
const SLACKS_S: [f64; 2] = [0.004, 0.015];
/// One part in so many of the slack is a train's lead, and a queue worth a cut.
const LEAD_PARTS: f64 = 2.0;
const QUEUE_PARTS: f64 = 12.0;
/// The least and the largest step, as shares of the rate.
const STEPS: [f64; 2] = [0.005, 0.03];
/// A cut takes two steps off the path's rate. So after this many that met no queue, the path has widened.
const CALM_STEPS: u32 = 8;
/// A delay that so many cuts in a row have not drained is not her own queue.
const VAIN_CUTS: u32 = 3;
/// The longest that a round trip's cells should take to leave, since its answer waits for the last.
const PIECE_S: f64 = 0.025;
/// How long she stays below a policer's rate, at first and at most.
const POLICED_S: [f64; 2] = [8.0, 64.0];

pub fn knob(name: &'static str, usual: f64) -> f64 {
    thread_local!(static KNOBS: std::cell::RefCell<foldhash::HashMap<&'static str, Option<f64>>> = Default::default());
    KNOBS.with_borrow_mut(|it| *it.entry(name).or_insert_with(|| std::env::var(name).ok().map(|it| it.parse().unwrap()))).unwrap_or(usual)
}

/// What is known of the circuit that carries payload.
#[derive(Debug, Clone, Copy, Default)]
pub struct Path {
    pub link: Option<LinkId>,
    pub least_s: f64,
    /// From a round trip's start to its timings.
    pub rtt_s: f64,
    /// To the nearest hop that has been timed. Her link takes no longer than this to send a cell.
    pub nearest_s: f64,
    pub slack_s: f64,
    pub jitter_s: f64,
    /// What its smallest relay says that it can send.
    pub cells_per_s: u32,
    pub cell_bytes: u32,
    pub is_echoed: bool,
}

#[derive(Debug, Default)]
pub struct Pace {
    path: Path,
    /// Cells a second. A round trip counts for its longer direction.
    rate: f64,
    pacer: Pacer,
    /// The circuit's RTT with no queue.
    base_s: f64,
    look: Option<Look>,
    /// The pacer's place at the latest change of rate, and at the latest cut. Earlier answers show nothing of those.
    changed: u64,
    cut: u64,
    /// The steps to go before the next search.
    steps_left: u32,
    cuts_in_a_row: u32,
    size: Size,
    spell: Option<Spell>,
    policer: Option<Policer>,
}

#[derive(Debug, Clone, Copy)]
struct Policer {
    rate: f64,
    /// The pacer's place when it was last met.
    met: u64,
    heeded_s: f64,
    until_s: f64,
}

impl Path {
    fn relay_rate(&self) -> f64 {
        full_load(self.cells_per_s as f32).into()
    }

    pub fn first_rate(&self) -> f64 {
        (1.0 / self.nearest_s).min(RELAY_SHARES[0] * self.relay_rate()).max(SLOW_LINK).min(self.greatest_rate(1))
    }

    /// A relay also sends the one cell that goes the other way.
    pub fn greatest_rate(&self, piece_cells: u32) -> f64 {
        (RELAY_SHARES[1] * self.relay_rate() / (1.0 + 1.0 / f64::from(piece_cells))).max(1.0)
    }

    /// With one cell in flight at a time, no queue is hers.
    fn least_rate(&self) -> f64 {
        self.first_rate().min(0.5 / self.rtt_s)
    }

    /// How old a cue may be.
    fn cue_s(&self) -> f64 {
        if self.is_echoed { (self.slack_s / knob("CP", 2.5)).min(2.0 * SLACKS_S[1]) } else { 0.0 }
    }

    fn room_s(&self) -> f64 {
        (self.slack_s - knob("CR", 0.6) * self.cue_s()).clamp(SLACKS_S[0], SLACKS_S[1] + knob("RJ", 6.0) * self.jitter_s)
    }

    fn queue_s(&self) -> f64 {
        self.room_s() / knob("QP", QUEUE_PARTS) + knob("QJ", 0.5) * self.jitter_s
    }

    /// The time over which a look's cells leave.
    fn look_s(&self) -> f64 {
        (self.rtt_s / knob("LP", 8.0)).max(self.room_s() / LEAD_PARTS + knob("LJ", 4.0) * self.jitter_s)
    }
}

impl Pace {
    /// Takes the latest word of the circuit in use. The rate carries over to a new one, since her own link usually sets it.
    pub fn follow(&mut self, path: Path) {
        if path.link != self.path.link {
            (self.path, self.base_s) = (path, path.least_s);
            self.cut_to(if self.rate == 0.0 { path.first_rate() } else { self.rate });
        }
        self.path = Path { slack_s: path.slack_s.max(self.path.slack_s), ..path };
    }

    fn is_searching(&self) -> bool {
        self.steps_left == 0
    }

    fn spacing(&self) -> Spacing {
        let lead = if self.is_searching() && knob("DESIGN", 0.0) == 0.0 { self.path.room_s() / knob("LEAD", LEAD_PARTS) } else { 0.0 };
        let least_gap = RELAY_SHARES[1] / self.path.greatest_rate(self.size.cells());
        Spacing { gap: 1.0 / self.rate, lead, least_gap }
    }

    /// Whether a round trip of so many cells may start. If not, there will be a turn when it may.
    pub fn allows(&mut self, cells: u32, turn: &mut Turn) -> bool {
        let wait_s = self.pacer.wait_s(cells, &self.spacing(), seconds(turn.now));
        turn.reached(turn.now + Duration::from_micros((wait_s * 1e6) as u64))
    }

    /// Counts a round trip that starts. Also returns the time between its cells.
    pub fn take(&mut self, cells: u32, now: Stamp) -> (Ticket, Duration) {
        let spacing = self.spacing();
        // Cells go a little faster than round trips start, so that none gather at either end.
        let gap = spacing.within(cells).min(knob("WG", 0.98) * spacing.gap);
        (self.pacer.take(cells, &spacing, seconds(now)), Duration::from_secs_f64(gap))
    }

    /// The time between cells, on average, and how far behind that a circuit may fall before round trips wait for it.
    pub fn gap_and_lag(&self) -> [Duration; 2] {
        [1.0 / self.rate, self.path.queue_s() * knob("LAG", 1.0)].map(Duration::from_secs_f64)
    }

    /// Under `echo`, the cues for round trips like this one, of which so many cells are the request's.
    pub fn cueing(&self, ticket: &Ticket, request_cells: u32, now: Stamp) -> Cueing {
        let every_s = f64::from(ticket.cells) / f64::from(request_cells) / self.rate;
        let lasts_s = self.path.rtt_s + f64::from(ticket.cells) / self.rate;
        let [oldest, every, lasts] = [self.path.cue_s(), every_s, lasts_s].map(Duration::from_secs_f64);
        Cueing { oldest, every, until: now + lasts }
    }

    /// Counts cells that took her link unasked, and returns how long the cells under way should wait for them. A train
    /// that waited would measure nothing, so then only the next one does.
    pub fn yield_to(&mut self, cells: u32, now: Stamp) -> Duration {
        let time_s = f64::from(cells) / self.rate.max(SLOW_LINK);
        self.pacer.pause(time_s, seconds(now));
        Duration::from_secs_f64(if self.is_searching() { 0.0 } else { time_s })
    }

    pub fn flow(&self) -> Flow {
        let in_time = if self.is_searching() { self.spacing().train_cells() } else { (self.rate * PIECE_S * if self.path.is_echoed { knob("PS", 2.0) } else { 1.0 }) as u32 };
        let piece_cells = self.size.cells().min(in_time.max(2));
        let in_flight = self.rate * (1.25 * self.path.rtt_s + self.path.room_s());
        Flow { piece_cells, window_cells: in_flight as u32 + 3 * piece_cells, cells_per_s: self.rate.ceil() as u32, cell_bytes: self.path.cell_bytes }
    }

    /// Takes a round trip whose every cell was timed.
    pub fn answered(&mut self, ticket: Ticket, left: Stamp, passage: Passage, spare_us: i32, now: Stamp) {
        self.size.learn(ticket.cells + 1, false);
        if !self.is_searching() && f64::from(spare_us) / 1e6 < self.path.slack_s * knob("NEAR", 0.3) {
            (self.changed, self.steps_left) = (self.pacer.place(), CALM_STEPS);
        }
        if ticket.place < self.cut {
            return;
        }
        let answer = Answer { ticket, left_s: seconds(left), passage };
        self.look.take_if(|look| (look.first_place() + 1..=ticket.place).contains(&self.changed));
        match &mut self.look {
            Some(look) if ticket.place < self.changed && look.first_place() >= self.changed => return,
            Some(look) => look.add(&answer),
            None => self.look = Some(Look::new(&answer)),
        }
        let is_whole = |look: &mut Look| look.answers > 1 && look.gaps() >= knob("LG", 3.0) && look.span_s() >= self.path.look_s();
        if let Some(look) = self.look.take_if(is_whole) {
            self.heed(&look, seconds(now));
        }
    }

    fn heed(&mut self, look: &Look, now_s: f64) {
        self.base_s = self.base_s.min(look.least_rtt_s);
        let (queue_s, growth) = (look.least_rtt_s - self.base_s, look.growth_s() / look.span_s());
        let step = (knob("SK", 1.3) * self.path.queue_s() / (self.path.rtt_s + look.span_s())).clamp(STEPS[0], knob("SM", STEPS[1]));
        if knob("TRACE", 0.0) > 0.0 {
            eprintln!("{now_s:.3} rate {:.0} q {:.1} g {growth:.2} span {:.1} gaps {} tr {:.0} left {} held {} fresh {} {:?} room {:.1} j {:.1} rtt {:.1}", self.rate, queue_s * 1e3, look.span_s() * 1e3, look.gaps(), look.trains().gaps / look.trains().through_s, self.steps_left, look.was_held, look.first_place() >= self.changed, self.flow().piece_cells, self.path.room_s() * 1e3, self.path.jitter_s * 1e3, self.path.rtt_s * 1e3);
        }
        if queue_s > self.path.queue_s() {
            // Cells that a stall has held come all together.
            if growth > -0.5 {
                self.back_off(look, queue_s, growth.clamp(0.0, knob("GB", 1.5) * queue_s / look.span_s()), step, now_s);
            }
            return;
        }
        self.cuts_in_a_row = 0;
        let is_free = self.policer.is_none_or(|policer| policer.until_s <= now_s);
        if look.first_place() >= self.changed && look.was_held && is_free && look.answered_share() > knob("HOLES", 0.8) {
            self.rise(look, step);
        }
    }

    fn rise(&mut self, look: &Look, step: f64) {
        let mut rate = self.rate * (1.0 + step);
        if !self.is_searching() {
            self.steps_left -= 1;
        } else if knob("DESIGN", 0.0) > 0.0 {
            rate = rate.max(self.rate * knob("DESIGN", 0.0));
        } else if let Trains { gaps: gaps @ 1.0.., through_s, growth_s } = look.trains() {
            let within_s = self.spacing().within(self.flow().piece_cells);
            if growth_s > knob("END", 0.3) * gaps * (1.0 / self.rate - within_s) {
                self.steps_left = knob("CALM", CALM_STEPS.into()) as u32;
            }
            let gained = 1.0 / within_s.max(through_s / gaps) - self.rate;
            rate = rate.max(self.rate + gained / (TRAIN_SPEED - 1.0));
        }
        // Trains pass a policer, so near its rate only loss can tell.
        self.policer.take_if(|policer| self.rate > 4.0 * policer.rate);
        self.set(if self.policer.is_some() { rate.min(self.rate * (1.0 + 3.0 * STEPS[1])) } else { rate });
    }

    /// The queue grows by `growth` seconds in each.
    fn back_off(&mut self, look: &Look, queue_s: f64, growth: f64, step: f64, now_s: f64) {
        self.cuts_in_a_row += 1;
        if self.cuts_in_a_row > VAIN_CUTS {
            return (self.base_s, self.cuts_in_a_row) = (look.least_rtt_s, 0);
        }
        let sent = if look.was_held { self.rate } else { (look.gaps() / look.span_s()).clamp(self.rate / 2.0, self.rate) };
        let drain_s = queue_s + growth * (self.path.rtt_s + look.span_s());
        self.pacer.pause(drain_s.min(self.path.rtt_s), now_s);
        self.steps_left = knob("CALM", CALM_STEPS.into()) as u32;
        self.cut_to(sent / (1.0 + growth) * (1.0 - 2.0 * step));
    }

    /// Takes a round trip that lost a cell.
    pub fn lost(&mut self, ticket: Ticket, passage: Passage, now: Stamp) {
        self.size.learn(ticket.cells + 1, true);
        let met = self.policer.map_or(0, |policer| policer.met);
        let spell = self.spell.filter(|spell| (spell.first.place < met) == (ticket.place < met));
        let spell = self.spell.insert(Spell::after(spell, ticket, ticket.cells.saturating_sub(passage.arrived).max(1)));
        let Some(rate) = spell.policed_rate(self.path.rtt_s / 2.0 + SLACKS_S[1]) else { return };
        self.policer = Some(match self.policer {
            Some(policer) if ticket.place < met => Policer { rate, ..policer },
            earlier => {
                // The rest of the spell's losses are known by then.
                self.pacer.pause(2.0 * self.path.rtt_s, seconds(now));
                let heeded_s = earlier.map_or(POLICED_S[0], |it| (2.0 * it.heeded_s).min(POLICED_S[1]));
                Policer { rate, met: self.pacer.place(), heeded_s, until_s: seconds(now) + heeded_s }
            }
        });
        if knob("TRACE", 0.0) > 0.0 {
            eprintln!("{:.3} policed {:?}", seconds(now), self.policer);
        }
        self.steps_left = CALM_STEPS;
        self.size = Size::default();
        self.cut_to(rate * (1.0 - 2.0 * STEPS[1]));
    }

    fn cut_to(&mut self, rate: f64) {
        (self.cut, self.look) = (self.pacer.place(), None);
        self.set(rate);
    }

    fn set(&mut self, rate: f64) {
        let greatest = self.path.greatest_rate(self.size.cells());
        if rate >= greatest {
            self.steps_left = CALM_STEPS;
        }
        (self.rate, self.changed) = (rate.max(self.path.least_rate()).min(greatest), self.pacer.place());
    }
}

fn seconds(at: Stamp) -> f64 {
    at.raw_ns as f64 / 1e9
}
