//! When a client under `echo` asks her first anchor a question, and when her request cells may leave.
//!
//! A request cell leaves on the arrival of an answer, its *cue*, and a question leaves on the arrival of a reply cell.
//! All her waiting in between counts as time on the way, so this keeps it short. It only schedules: whatever her clock
//! does here can lengthen a time, and never shorten one.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;

use crate::pace::Pacer;
use crate::question::{Answer, MOST_ARRIVALS, Question};

/// How old a cue may be, and how long a cell in mid-reply may wait to share a question, unless the client says otherwise.
const USUAL_WAIT: Duration = Duration::from_millis(1);
/// After so many cues in a row were too old to use, the machine is too busy to do better, and the next will do.
const MOST_STALE: u8 = 2;
/// The anchor answers at least this often, long before it would have to forget an arrival.
const MOST_UNANSWERED: usize = MOST_ARRIVALS / 3;
/// How many gaps ahead of the pace a question may leave if it rides on a request cell.
const RIDING_LEAD: u32 = 6;
/// Each silence doubles the wait for an answer, this many times.
const MAX_DOUBLINGS: u32 = 5;

/// A question whose answer is awaited.
struct Open {
    number: u32,
    left: Stamp,
    /// The request cells that its answer will release. The pacer has counted them.
    cells: usize,
}

/// The latest answer.
struct Cue {
    left_us: u64,
    came: Stamp,
    /// The request cells that may leave in the next transmission, whatever the pacer says.
    cells: usize,
}

/// While requests leave close together, she keeps cues coming. Cells then leave at their pace, on whichever cue is fresh.
#[derive(Debug, Clone, Copy)]
pub struct Cueing {
    /// How old a cue may be.
    pub oldest: Duration,
    /// About how far apart request cells leave.
    pub every: Duration,
    pub until: Stamp,
}

impl Cueing {
    /// The longest time between questions. The rest of a cue's life is for jitter.
    fn interval(&self) -> Duration {
        self.oldest * 3 / 4
    }
}

pub struct Echo {
    pub wait: Duration,
    /// The first stage's smoothed RTT by her clock.
    pub usual_rtt: Duration,
    next_number: u32,
    open: VecDeque<Open>,
    /// The sum of the open questions' cells.
    ordered: usize,
    cue: Option<Cue>,
    cueing: Option<Cueing>,
    /// When the latest question left.
    asked: Stamp,
    stale_cues: u8,
    /// When a question is to leave for the reply cells that have come.
    due: Option<Stamp>,
    wants_answer: bool,
    /// The questions that have left since one wanted an answer.
    unanswered: usize,
    /// How often the wait for an answer has run out, since one last came in time.
    silences: u32,
    /// The questions before this one were asked before the last timely answer or silence.
    counted: u32,
    is_measured: bool,
}

impl Echo {
    pub fn new(expected_rtt: Duration) -> Self {
        Self {
            wait: USUAL_WAIT,
            usual_rtt: expected_rtt,
            next_number: 0,
            open: VecDeque::new(),
            ordered: 0,
            cue: None,
            cueing: None,
            asked: Stamp::default(),
            stale_cues: 0,
            due: None,
            wants_answer: false,
            unanswered: 0,
            silences: 0,
            counted: 0,
            is_measured: false,
        }
    }

    /// It has no effect if cells are too far apart to carry the questions.
    pub fn keep_cueing(&mut self, cueing: Cueing) {
        self.cueing = Some(cueing).filter(|it| it.every < it.interval());
    }

    /// The request cells that the pacer has counted, and that wait only for their cues.
    pub fn ordered(&self) -> usize {
        if self.cueing.is_some() { 0 } else { self.ordered }
    }

    /// The number of the first question that has yet to be made.
    pub fn next_number(&self) -> u32 {
        self.next_number
    }

    /// Has a question follow a backward cell that has just come. Cells that are `gap` apart may share one, but for the last.
    pub fn follow(&mut self, now: Stamp, gap: Duration, is_last: bool) {
        let by = match self.cueing {
            Some(cueing) => self.asked + cueing.interval(),
            None if is_last || gap >= self.wait => Stamp::default(),
            None => now + self.wait,
        };
        self.due = Some(self.due.map_or(by, |due| due.min(by)));
        self.wants_answer |= is_last;
    }

    pub fn hear(&mut self, now: Stamp, answer: &Answer) {
        let (mut cells, mut newest) = (0, None);
        self.open.retain(|open| {
            let is_answered = answer.arrivals.iter().any(|arrived| arrived.number == open.number);
            if is_answered {
                (cells, newest) = (cells + open.cells, Some(open.left));
            }
            !is_answered
        });
        if let Some(rtt) = newest.map(|left| now.at_most_since(left)) {
            self.usual_rtt = if self.is_measured { (self.usual_rtt * 3 + rtt) / 4 } else { rtt };
            // An answer that came too late must leave the wait to double, or every later one would be too late as well.
            (self.silences, self.counted, self.is_measured) = (0, self.next_number, true);
        }
        self.ordered -= cells;
        let cue = self.cue.get_or_insert(Cue { left_us: answer.left_us, came: now, cells: 0 });
        cue.cells += cells;
        if answer.left_us > cue.left_us {
            (cue.left_us, cue.came) = (answer.left_us, now);
        }
    }

    /// Begins a transmission, by dropping a cue that is too old.
    pub fn freshen(&mut self, now: Stamp) {
        self.cueing.take_if(|cueing| cueing.until <= now);
        let Some(cue) = &mut self.cue else { return };
        if self.cueing.is_some() {
            cue.cells = 0;
        }
        match (now.at_most_since(cue.came) <= self.cueing.map_or(self.wait, |it| it.oldest), cue.cells > 0) {
            (true, true) => self.stale_cues = 0,
            (true, false) => {}
            (false, true) if self.stale_cues == MOST_STALE => {}
            (false, is_awaited) => (self.cue, self.stale_cues) = (None, self.stale_cues + u8::from(is_awaited)),
        }
    }

    /// If a request cell may leave now: when a backward cell that has already come left the anchor.
    pub fn take_cue(&mut self, now: Stamp, pacer: &mut Pacer) -> Option<u64> {
        let cue = self.cue.as_mut()?;
        match cue.cells.checked_sub(1) {
            Some(fewer) => cue.cells = fewer,
            // Among cells that the pacer counted a whole cue ago, one more would come too close.
            None => ((self.ordered == 0 || self.cueing.is_some()) && pacer.take(now)).then_some(())?,
        }
        Some(cue.left_us)
    }

    /// Ends a transmission with the question that is due, if one is. So many request cells are still `unsent`, and `needed`
    /// is the first question whose arrival a reply cell waits for. One that `rides` on a request cell costs no packet, so it
    /// may leave a little ahead of the pace. In a long upload each cue then brings the next.
    pub fn ask(
        &mut self,
        now: Stamp,
        pacer: &mut Pacer,
        unsent: usize,
        needed: Option<u32>,
        rides: bool,
    ) -> Option<Question> {
        self.cue.iter_mut().for_each(|cue| cue.cells = 0);
        let mut cells = 0;
        while self.cueing.is_none() && self.ordered + cells < unsent {
            let burst = pacer.burst().min(unsent - self.ordered - cells);
            let by = now + pacer.gap * RIDING_LEAD.max(burst as u32) * u32::from(rides && cells == 0);
            if !pacer.take_several(pacer.ready_at().clamp(now, by), burst as u32) {
                break;
            }
            cells += burst;
        }
        // A question in a cell of its own loads her link as much as payload does, so the pace counts it.
        if cells > 0 && !rides {
            pacer.owe(now, pacer.gap);
        }
        if needed.is_none() {
            (self.due, self.wants_answer) = (None, false);
        }
        let is_cue_due = self.cueing.is_some_and(|it| self.asked + it.interval() <= now + it.every * u32::from(rides));
        if cells == 0 && !is_cue_due && self.due.is_none_or(|due| due > now) {
            return None;
        }
        let number = self.next_number;
        let wants_answer =
            rides || cells > 0 || self.cueing.is_some() || self.wants_answer || self.unanswered == MOST_UNANSWERED;
        if wants_answer {
            self.open.push_back(Open { number, left: now, cells });
        }
        self.unanswered = if wants_answer { 0 } else { self.unanswered + 1 };
        (self.next_number, self.ordered) = (number.checked_add(1)?, self.ordered + cells);
        (self.due, self.wants_answer, self.asked) = (None, false, now);
        let floor = needed.into_iter().chain(self.open.front().map(|open| open.number)).fold(number, u32::min);
        Some(Question { number, floor, wants_answer })
    }

    fn overdue_at(&self, lateness: Duration) -> Option<Stamp> {
        let patience = (self.usual_rtt + lateness) * (1 << self.silences.min(MAX_DOUBLINGS));
        self.open.front().map(|open| open.left + patience)
    }

    /// Gives up on overdue answers, so that they are asked for again. Returns whether the anchor stayed silent once more.
    pub fn tick(&mut self, now: Stamp, lateness: Duration) -> bool {
        let before = self.silences;
        while self.overdue_at(lateness).is_some_and(|overdue| overdue <= now)
            && let Some(open) = self.open.pop_front()
        {
            (self.ordered, self.due, self.wants_answer) = (self.ordered - open.cells, Some(now), true);
            if open.number >= self.counted {
                (self.silences, self.counted) = (self.silences + 1, self.next_number);
            }
        }
        self.silences > before.max(1)
    }

    pub fn deadline(&self, pacer: &Pacer, unsent: usize, lateness: Duration) -> Option<Stamp> {
        let cued = self.cue.as_ref().filter(|cue| cue.cells > 0).map(|_| Stamp::default());
        let is_paced = if self.cueing.is_some() { unsent > 0 && self.cue.is_some() } else { unsent > self.ordered };
        let cueing = self.cueing.map(|cueing| self.asked + cueing.interval());
        [cued, is_paced.then(|| pacer.ready_at()), cueing, self.due, self.overdue_at(lateness)]
            .into_iter()
            .flatten()
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::question::Arrived;

    #[test]
    fn cells_go_on_leaving_once_every_answer_takes_longer_than_she_waits() {
        let ms = Duration::from_millis;
        let (mut echo, mut pacer, mut answers) = (Echo::new(ms(20)), Pacer::for_cells(), VecDeque::new());
        let mut unsent = 0;
        for time in 1..2_000 {
            let now = Stamp::default() + ms(time);
            unsent += usize::from(time < 300 && time % 10 == 0);
            while let Some((_, number)) = answers.pop_front_if(|(due, _)| *due <= time) {
                echo.hear(now, &Answer { left_us: time, arrivals: vec![Arrived { number, at_us: 0 }] });
            }
            echo.tick(now, ms(15));
            echo.freshen(now);
            while unsent > 0 && echo.take_cue(now, &mut pacer).is_some() {
                unsent -= 1;
            }
            let due = time + if time < 200 { 20 } else { 40 };
            answers.extend(echo.ask(now, &mut pacer, unsent, None, false).map(|question| (due, question.number)));
        }
        assert!(unsent == 0 && answers.is_empty(), "{unsent} cells still wait");
    }
}
