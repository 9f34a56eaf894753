//! What the answers on one circuit show of its path.
//!
//! Jitter, stalls and others' traffic only ever add time. So cells that got through soon show that the path carries at
//! least so much, and only the least of many times shows a queue.

use std::collections::VecDeque;

use alibi_onion::client::Passage;

use super::pacer::Ticket;
use super::path::Path;

/// A direction's usual delay is the least over one or two such times. The two clocks drift little in that.
const USUAL_S: f64 = 0.5;
/// No two times are taken to be closer than this.
const GRAIN_S: f64 = 0.000_25;
/// No train is believed while over this share of about so many cells are missing.
const MOST_MISSING: f64 = 0.2;
const RECENT_CELLS: f64 = 32.0;
/// The most answers that are taken together for a train.
const TRAIN_ANSWERS: usize = 48;
/// A delay that so many cuts in a row have not drained is not her own queue.
const VAIN_CUTS: u32 = 3;

#[derive(Debug)]
pub struct Gauge {
    /// The circuit's RTT with no queue.
    base_s: f64,
    /// The least delays out and back: since `lows_at_s`, and before that.
    lows: [[f64; 2]; 2],
    lows_at_s: f64,
    /// What a round trip's quickest cells usually take beyond those.
    pub noise_s: f64,
    /// The latest answers, the newest first.
    recent: VecDeque<Passage>,
    /// The place after the latest answer's, and how many of the recent cells before that have had none.
    next_place: Option<u64>,
    missing: f64,
    look: Option<Look>,
    /// The look before, if all of it met a queue.
    queued: Option<Look>,
    looks: u32,
    cuts_in_a_row: u32,
}

/// A few answers in a row.
#[derive(Debug, Clone, Copy)]
struct Look {
    first: Ticket,
    /// Out and back: when its first cell left, when its last came, and the least delay.
    left_s: [f64; 2],
    came_s: [f64; 2],
    least_s: [f64; 2],
    answers: u32,
    cells: u32,
    was_held: bool,
    has_bulk: bool,
}

pub enum Finding {
    Calm,
    Queue(Queue),
}

/// A queue that has stood through two looks.
#[derive(Debug, Clone, Copy)]
pub struct Queue {
    pub length_s: f64,
    /// The seconds that it gains in each.
    pub growth: f64,
    /// The rate at which cells went into it.
    pub sent: f64,
    pub has_bulk: bool,
}

impl Gauge {
    pub fn new(path: &Path) -> Self {
        let (lows, recent) = ([[f64::MAX; 2]; 2], VecDeque::new());
        Self {
            base_s: path.least_rtt_s,
            lows,
            lows_at_s: 0.0,
            noise_s: path.jitter_s,
            recent,
            next_place: None,
            missing: 0.0,
            look: None,
            queued: None,
            looks: 0,
            cuts_in_a_row: 0,
        }
    }

    /// Whether many cells are missing. A policer passes each train that finds its bucket full.
    pub fn misses_many(&self) -> bool {
        self.missing > MOST_MISSING * RECENT_CELLS
    }

    /// How much longer than usual even the quickest cells of a round trip took.
    pub fn delay_s(&self, passage: &Passage) -> f64 {
        delays_s(passage).iter().sum::<f64>() - self.base_s
    }

    pub fn has_just_cut(&self) -> bool {
        self.cuts_in_a_row > 0
    }

    /// Takes an answer, and returns the cells a second that it and those just before it show the path to carry.
    ///
    /// The link cannot have begun on them before the first had left, so this is no more than the truth.
    pub fn carried(&mut self, ticket: &Ticket, passage: &Passage, path: &Path) -> f64 {
        if ticket.at_s > self.lows_at_s + USUAL_S.max(path.rtt_s) {
            (self.lows, self.lows_at_s) = ([[f64::MAX; 2], self.lows[0]], ticket.at_s);
        }
        let delays_s = delays_s(passage);
        self.lows[0] = least(self.lows[0], delays_s);
        let lows_s = least(self.lows[0], self.lows[1]);
        // A stall must not pass for a habit.
        let noise_s = (delays_s[0] - lows_s[0] + delays_s[1] - lows_s[1]).min(3.0 * self.noise_s + GRAIN_S);
        self.noise_s += (noise_s - self.noise_s) / RECENT_CELLS;

        let (cells, skipped) =
            (f64::from(ticket.cells), ticket.place as f64 - self.next_place.unwrap_or(ticket.place) as f64);
        self.missing = (self.missing + skipped.max(-cells)).max(0.0) * (-cells / RECENT_CELLS).exp();
        self.next_place = self.next_place.max(Some(ticket.place + u64::from(ticket.cells)));

        self.recent.truncate(if ticket.was_held || ticket.is_bulk { TRAIN_ANSWERS - 1 } else { 1 });
        self.recent.push_front(*passage);
        // Until it has had some looks, its least delays may lie well above the path's.
        let doubt_s = GRAIN_S + (0.15 + 2.0 / (1.0 + f64::from(self.looks))) * path.jitter_s;
        // Trains of two cells would then show nothing.
        let has_cues = path.is_echoed && ticket.is_bulk && ticket.rate * path.room_s() > 2.0;
        let longer = (0..2).filter(|&way| passage.ways[way].arrived == passage.arrived());
        longer.map(|way| self.fastest(way, lows_s[way], doubt_s, way == 1 && has_cues)).fold(f64::MAX, f64::min)
    }

    /// The highest rate that the latest few answers show, in one direction. Where cues come that way too, the fastest
    /// cells are those that had one cue fewer among them than is usual.
    fn fastest(&self, way: usize, low_s: f64, doubt_s: f64, has_cues: bool) -> f64 {
        let (mut left_us, mut came_us, mut cells) = (u64::MAX, 0, 0);
        let rates = self.recent.iter().map(|passage| passage.ways[way]).map(|it| {
            (left_us, came_us, cells) = (left_us.min(it.left_us), came_us.max(it.came_us), cells + it.arrived);
            let through_s = came_us.wrapping_sub(left_us).cast_signed() as f64 / 1e6 - low_s;
            let share = f64::from(cells) / f64::from(cells + u32::from(has_cues)).max(1.0);
            share * f64::from(cells.saturating_sub(1)) / (through_s.max(0.0) + doubt_s)
        });
        rates.fold(0.0, f64::max)
    }

    /// Takes an answer, and returns what a look that it ends has found. Cells from before the latest `cut` call for no other.
    pub fn look(&mut self, ticket: &Ticket, passage: &Passage, path: &Path, cut: u64) -> Option<Finding> {
        let (left_s, came_s) =
            (passage.ways.map(|way| seconds(way.left_us)), passage.ways.map(|way| seconds(way.came_us)));
        let (least_s, first) = (delays_s(passage), *ticket);
        let new = Look { first, left_s, came_s, least_s, answers: 0, cells: 0, was_held: false, has_bulk: false };
        let look = self.look.get_or_insert(new);
        (look.least_s, look.came_s) = (least(look.least_s, least_s), came_s);
        (look.answers, look.cells) = (look.answers + 1, look.cells + ticket.cells);
        (look.was_held, look.has_bulk) = (look.was_held || ticket.was_held, look.has_bulk || ticket.is_bulk);
        let span_s = left_s[0] - look.left_s[0] + f64::from(ticket.cells) / ticket.rate;
        let look = self.look.take_if(|look| look.cells >= 3 && span_s >= path.look_s())?;

        (self.base_s, self.looks) = (self.base_s.min(look.rtt_s()), self.looks.saturating_add(1));
        let length_s = look.rtt_s() - self.base_s;
        // The fewer its times, the further their least may lie above the path's by chance.
        if length_s <= path.queue_s() + 8.0 / f64::from(look.answers + look.cells) * path.jitter_s {
            (self.queued, self.cuts_in_a_row) = (None, 0);
            return Some(Finding::Calm);
        }
        (look.first.place >= cut).then_some(())?;
        let before = self.queued.replace(look).filter(|before| before.left_s[0] < look.left_s[0])?;
        let apart_s = look.left_s[0] - before.left_s[0];
        // A queue that grows also spreads the cells of this look. Those that a stall has held come all together.
        let spread = look.through_s() / (span_s - 1.0 / ticket.rate).max(GRAIN_S);
        let rise = (look.rtt_s() - before.rtt_s()) / apart_s;
        // Jitter can feign either. But a steep rise may have begun late in the look before, and then says too little.
        let growth = if rise > 1.0 { spread - 1.0 } else { rise.min(spread - 1.0) };
        (growth > -0.5).then_some(())?;
        (self.queued, self.cuts_in_a_row) = (None, self.cuts_in_a_row + 1);
        if self.cuts_in_a_row > VAIN_CUTS {
            (self.base_s, self.cuts_in_a_row) = (look.rtt_s(), 0);
            return None;
        }
        let (rate, cells) = (before.first.rate, look.first.place.saturating_sub(before.first.place) as f64);
        let sent = if before.was_held { rate } else { (cells / apart_s).clamp(rate / 2.0, rate) };
        Some(Finding::Queue(Queue { length_s, growth, sent, has_bulk: before.has_bulk || look.has_bulk }))
    }
}

impl Look {
    /// From the arrival of its first cell to that of its last.
    fn through_s(&self) -> f64 {
        let [out_s, back_s] = [0, 1].map(|way| self.came_s[way] - self.left_s[way] - self.least_s[way]);
        out_s.max(back_s)
    }

    fn rtt_s(&self) -> f64 {
        self.least_s[0] + self.least_s[1]
    }
}

/// Of its quickest cells, out and back.
fn delays_s(passage: &Passage) -> [f64; 2] {
    passage.ways.map(|way| way.least_us as f64 / 1e6)
}

fn least(one: [f64; 2], other: [f64; 2]) -> [f64; 2] {
    [one[0].min(other[0]), one[1].min(other[1])]
}

fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}
