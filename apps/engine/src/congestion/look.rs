//! What a few answers in a row show of the path. Jitter and stalls only ever add time, so no one answer is believed.

use alibi_onion::client::Passage;

use super::pacer::Ticket;

#[derive(Debug, Clone, Copy)]
pub struct Answer {
    pub ticket: Ticket,
    /// When its first cell really left.
    pub left_s: f64,
    pub passage: Passage,
}

/// One cell of an answered round trip.
#[derive(Debug, Clone, Copy)]
struct Mark {
    place: u64,
    rtt_s: f64,
    /// When it was through, if the endpoint had taken no time.
    through_s: f64,
}

/// The first and the last of some cells, in the order in which they left.
#[derive(Debug, Clone, Copy)]
struct Ends(Mark, Mark);

#[derive(Debug)]
pub struct Look {
    ends: Ends,
    answers: u32,
    cells: u32,
    pub least_rtt_s: f64,
    /// The most that the time rose within one round trip, or from one to the next.
    jump_s: f64,
    pub was_held: bool,
    pub has_bulk: bool,
    train: (u64, Ends),
    earlier: Trains,
}

/// Sums over some trains, each from its first cell to its last.
#[derive(Debug, Clone, Copy, Default)]
pub struct Trains {
    pub gaps: f64,
    pub through_s: f64,
    pub growth_s: f64,
}

impl Ends {
    fn of(Answer { ticket, left_s, passage }: &Answer) -> Self {
        let [first_s, last_s, spread_s] = [passage.first_us, passage.last_us, passage.spread_us].map(seconds);
        let first = Mark { place: ticket.place, rtt_s: first_s, through_s: left_s + first_s };
        let place = ticket.place + u64::from(ticket.cells.min(passage.arrived).saturating_sub(1));
        Self(first, Mark { place, rtt_s: last_s, through_s: first.through_s + spread_s })
    }

    fn widen(&mut self, Self(first, last): Self) {
        self.0 = if first.place < self.0.place { first } else { self.0 };
        self.1 = if last.place > self.1.place { last } else { self.1 };
    }

    fn gaps(&self) -> f64 {
        (self.1.place - self.0.place) as f64
    }

    fn growth_s(&self) -> f64 {
        self.1.rtt_s - self.0.rtt_s
    }

    fn through_s(&self) -> f64 {
        self.1.through_s - self.0.through_s
    }
}

impl Look {
    pub fn new(answer: &Answer) -> Self {
        let (ends, Ticket { train, was_held, .. }) = (Ends::of(answer), answer.ticket);
        let least_rtt_s = seconds(answer.passage.least_us);
        Self {
            ends,
            answers: 1,
            cells: answer.ticket.cells,
            least_rtt_s,
            jump_s: ends.growth_s(),
            was_held,
            has_bulk: answer.ticket.is_bulk,
            train: (train, ends),
            earlier: Trains::default(),
        }
    }

    pub fn add(&mut self, answer: &Answer) {
        let (ends, Ticket { train, was_held, .. }) = (Ends::of(answer), answer.ticket);
        self.jump_s = self.jump_s.max(ends.growth_s()).max(ends.0.rtt_s - self.ends.1.rtt_s);
        self.ends.widen(ends);
        self.has_bulk |= answer.ticket.is_bulk;
        self.cells += answer.ticket.cells;
        (self.answers, self.was_held) = (self.answers + 1, self.was_held || was_held);
        self.least_rtt_s = self.least_rtt_s.min(seconds(answer.passage.least_us));
        if train == self.train.0 {
            self.train.1.widen(ends);
        } else if train > self.train.0 {
            (self.earlier, self.train) = (self.trains(), (train, ends));
        }
    }

    pub fn first_place(&self) -> u64 {
        self.ends.0.place
    }

    pub fn gaps(&self) -> f64 {
        self.ends.gaps()
    }

    /// Whether it has answers enough, of cells that left over so long.
    pub fn spans(&self, seconds: f64) -> bool {
        self.answers > 1 && self.gaps() >= 3.0 && self.span_s() >= seconds
    }

    /// How many jitters its least time may lie above the path's by chance. The fewer its times, the more.
    pub fn doubt(&self) -> f64 {
        8.0 / f64::from(self.answers + self.cells)
    }

    /// The share of the cells between its ends that are lost, or late.
    pub fn missing_share(&self) -> f64 {
        1.0 - f64::from(self.cells) / (self.gaps() + 1.0)
    }

    /// The time over which its cells left.
    pub fn span_s(&self) -> f64 {
        self.ends.through_s() - self.growth_s()
    }

    /// How much longer its last cell took than its first.
    pub fn growth_s(&self) -> f64 {
        self.ends.growth_s()
    }

    /// A stall's growth comes all at once, and this leaves it out.
    pub fn steady_growth_s(&self) -> f64 {
        self.growth_s() - self.jump_s
    }

    pub fn trains(&self) -> Trains {
        let (Trains { gaps, through_s, growth_s }, last) = (self.earlier, self.train.1);
        Trains {
            gaps: gaps + last.gaps(),
            through_s: through_s + last.through_s(),
            growth_s: growth_s + last.growth_s(),
        }
    }
}

fn seconds(micros: i64) -> f64 {
    micros as f64 / 1e6
}
