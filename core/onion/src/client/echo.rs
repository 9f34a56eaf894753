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
use crate::timing::raw_us;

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
/// A cue's usual time on its way is a mean over about so many.
const USUAL_CUES: i64 = 16;
/// While no cell of a piece waits, questions are at least so many of its gaps apart.
const IDLE_GAPS: u32 = 3;
/// A train has so many questions after its first, or as many as the pace has cells in this time. Jitter would hide fewer.
const TRAIN: (u32, Duration) = (3, Duration::from_millis(60));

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
    /// How much longer than usual it took to come.
    late_us: i64,
    /// The request cells that may leave in the next transmission, whatever the pacer says.
    cells: usize,
}

/// While requests leave close together, she keeps cues coming. Cells then leave at their pace, on whichever cue is fresh.
#[derive(Debug, Clone, Copy)]
pub struct Cueing {
    /// How old a cue may be.
    pub oldest: Duration,
    /// The time between questions that ride on request cells, and the longest between any.
    pub riding: Duration,
    pub interval: Duration,
    /// About how far apart request cells leave.
    pub every: Duration,
    /// The cells that each request cell counts for in the pace, which are several where it fetches a long reply.
    pub weight: u32,
    /// Whether pieces go one at a time, since one cell of her link takes much of the slack.
    pub takes_turns: bool,
    /// Whether the piece waits for a train of questions, which times her link and has no proof to lose.
    pub has_train: bool,
    pub until: Stamp,
}

impl Cueing {
    /// Whether it is for an upload's pieces, whose questions nearly all ride.
    fn is_for_pieces(&self) -> bool {
        self.riding < self.interval
    }
}

pub struct Echo {
    pub wait: Duration,
    /// How old a cue may be for the cells that ordered it, if that is longer than `wait`.
    pub cue_life: Duration,
    /// How long a short reply's question may go unanswered.
    deferral: Duration,
    /// The first stage's smoothed RTT by her clock.
    pub usual_rtt: Duration,
    least_rtt: Duration,
    /// When a train of questions began, and their numbers. No cell leaves until the last is answered.
    train: Option<(Stamp, [u32; 2])>,
    /// The longest that her link can have taken for each cell of the latest train.
    pub cell_time: Option<Duration>,
    next_number: u32,
    open: VecDeque<Open>,
    /// The sum of the open questions' cells.
    ordered: usize,
    cue: Option<Cue>,
    /// How far her clock is usually past an answer's reading when that comes.
    usual_lag_us: Option<i64>,
    /// What bulk has asked for, and the same if its cells are close enough together to carry the questions.
    bulk: Option<Cueing>,
    cueing: Option<Cueing>,
    /// When the latest question left.
    asked: Stamp,
    /// When the next is to leave for the sake of its cue, unless one has ridden by then.
    asks_at: Option<Stamp>,
    /// Whether bulk has been held back while verdicts were awaited.
    is_hurried: bool,
    stale_cues: u8,
    /// When a question is to leave for the reply cells that have come.
    due: Option<Stamp>,
    /// From when a question is to want an answer, for the replies that are whole.
    answer_by: Option<Stamp>,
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
            cue_life: Duration::ZERO,
            deferral: Duration::ZERO,
            usual_rtt: expected_rtt,
            least_rtt: Duration::MAX,
            train: None,
            cell_time: None,
            next_number: 0,
            open: VecDeque::new(),
            ordered: 0,
            cue: None,
            usual_lag_us: None,
            bulk: None,
            cueing: None,
            asked: Stamp::default(),
            asks_at: None,
            is_hurried: false,
            stale_cues: 0,
            due: None,
            answer_by: None,
            unanswered: 0,
            silences: 0,
            counted: 0,
            is_measured: false,
        }
    }

    pub fn keep_cueing(&mut self, cueing: Cueing, now: Stamp) {
        if cueing.has_train && self.train.is_none() {
            // The last reply's question may still be on her link.
            let (began, first) = self.open.back().map_or((now, self.next_number), |open| (open.left, open.number));
            let more = TRAIN.0.max(TRAIN.1.div_duration_f64(cueing.every) as u32).min(MOST_UNANSWERED as u32);
            self.train = Some((began, [first, first.saturating_add(more)]));
        }
        self.bulk = Some(cueing);
        self.cueing = self.bulk.filter(|it| it.every < it.interval || it.is_for_pieces());
    }

    /// Whether a question in a cell of its own takes the place of a piece's cell.
    pub fn cues_pieces(&self) -> bool {
        self.cueing.is_some_and(|it| it.is_for_pieces())
    }

    pub fn defer_answers(&mut self, wait: Duration) {
        if !std::mem::replace(&mut self.deferral, wait).is_zero() && wait.is_zero() && self.answer_by.is_some() {
            (self.due, self.answer_by) = (Some(Stamp::default()), Some(Stamp::default()));
        }
    }

    /// Takes word that payload is held while a verdict is awaited. If the circuit is near its count, each verdict that
    /// waited for the next request's cue would hold that request back.
    pub fn hurry(&mut self) {
        self.is_hurried |= self.bulk.is_some();
    }

    pub fn deferral(&self) -> Duration {
        if self.bulk.is_some() { Duration::ZERO } else { self.deferral }
    }

    /// How many gaps of the pace a request cell takes. Requests that left together would fetch their replies in one burst.
    pub fn weight(&self) -> u32 {
        self.cueing.map_or(1, |it| it.weight)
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
    /// That one comes with the time for which its question may go unanswered.
    pub fn follow(&mut self, now: Stamp, gap: Duration, reply_cells: usize, last: Option<Duration>) {
        let by = match self.cueing {
            // Among an upload's pieces it waits only for the next that a question rides on.
            Some(it) if it.takes_turns => Stamp::default(),
            Some(it) if it.is_for_pieces() => {
                (self.asked + it.interval.max(gap)).min(now + it.riding.max(it.every * 6 / 5))
            }
            Some(cueing) => self.asked + cueing.interval,
            None if last.is_some() || gap >= self.wait => Stamp::default(),
            None => now + self.wait,
        };
        self.due = Some(self.due.map_or(by, |due| due.min(by)));
        if let Some(deferral) = last {
            // An answer would take a cell's place in a download, and the next request's cue will list this arrival too.
            let download = self.bulk.filter(|it| it.weight > 1 && reply_cells > 1 && !self.is_hurried);
            let by = match download {
                Some(download) => now + download.every + self.wait,
                None if deferral.is_zero() => Stamp::default(),
                None => now + deferral,
            };
            self.answer_by = Some(self.answer_by.map_or(by, |earlier| earlier.min(by)));
        }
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
            self.least_rtt = self.least_rtt.min(rtt);
            // An answer that came too late must leave the wait to double, or every later one would be too late as well.
            (self.silences, self.counted, self.is_measured) = (0, self.next_number, true);
        }
        let has_come = |last| answer.arrivals.iter().any(|arrived| arrived.number >= last);
        if let Some((began, [first, last])) = self.train.take_if(|(_, [_, last])| has_come(*last)) {
            self.cell_time =
                now.at_most_since(began).checked_sub(self.least_rtt).and_then(|it| it.checked_div(last - first));
        }
        self.ordered -= cells;
        let lag_us = raw_us(now).wrapping_sub(answer.left_us).cast_signed();
        let usual_us = self.usual_lag_us.get_or_insert(lag_us);
        let late_us = lag_us.wrapping_sub(*usual_us);
        // The many cues that a stall held must not come to pass for usual.
        let most_us = self.wait.as_micros() as i64;
        *usual_us = usual_us.wrapping_add(late_us.min(most_us) / USUAL_CUES);
        let late_us = late_us.max(-most_us);
        let cue = self.cue.get_or_insert(Cue { left_us: answer.left_us, came: now, late_us, cells: 0 });
        cue.cells += cells;
        if answer.left_us > cue.left_us {
            (cue.left_us, cue.came, cue.late_us) = (answer.left_us, now, late_us);
        }
    }

    /// Begins a transmission, by dropping a cue that is too old.
    pub fn freshen(&mut self, now: Stamp) {
        if self.bulk.is_none_or(|bulk| bulk.until <= now) {
            (self.bulk, self.cueing, self.usual_lag_us, self.train) = (None, None, None, None);
        }
        let Some(cue) = &mut self.cue else { return };
        if self.cueing.is_some() {
            cue.cells = 0;
        }
        // A cue is timed from its leaving, so one that came late has aged already. A download's are late by its own queue.
        let late_us = if self.bulk.is_some_and(|it| it.weight == 1) { cue.late_us } else { 0 };
        let age =
            Duration::from_micros((now.at_most_since(cue.came).as_micros() as u64).saturating_add_signed(late_us));
        let life = if cue.cells > 0 && self.bulk.is_none() { self.wait.max(self.cue_life) } else { self.wait };
        match (age <= self.cueing.map_or(life, |it| it.oldest), cue.cells > 0) {
            (true, true) => self.stale_cues = 0,
            (true, false) => {}
            (false, true) if self.stale_cues == MOST_STALE => {}
            (false, is_awaited) => (self.cue, self.stale_cues) = (None, self.stale_cues + u8::from(is_awaited)),
        }
    }

    /// If a request cell may leave now: when a backward cell that has already come left the anchor.
    pub fn take_cue(&mut self, now: Stamp, pacer: &mut Pacer) -> Option<u64> {
        let (weight, cue) = (self.weight(), self.cue.as_mut().filter(|_| self.train.is_none())?);
        match cue.cells.checked_sub(1) {
            Some(fewer) => cue.cells = fewer,
            // Among cells that the pacer counted a whole cue ago, one more would come too close.
            None => ((self.ordered == 0 || self.cueing.is_some()) && pacer.take_several(now, weight)).then_some(())?,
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
        // A question in a cell of its own loads her link as much as a message does. Bulk's rate is measured with them.
        if cells > 0 && !rides && self.bulk.is_none() {
            pacer.owe(now, pacer.gap);
        }
        if needed.is_none() {
            (self.due, self.answer_by) = (None, None);
        }
        self.asks_at = self.next_question(now, pacer, unsent);
        let is_cue_due = match rides {
            true => self.cueing.is_some_and(|it| self.asked + it.riding <= now + it.every),
            false => self.asks_at.is_some_and(|at| at <= now),
        };
        if cells == 0 && !is_cue_due && self.due.is_none_or(|due| due > now) {
            return None;
        }
        let number = self.next_number;
        let wants_answer = rides
            || cells > 0
            || self.cueing.is_some()
            || self.answer_by.is_some_and(|by| by <= now)
            || self.unanswered == MOST_UNANSWERED;
        if wants_answer {
            self.open.push_back(Open { number, left: now, cells });
        }
        self.unanswered = if wants_answer { 0 } else { self.unanswered + 1 };
        (self.next_number, self.ordered) = (number.checked_add(1)?, self.ordered + cells);
        self.answer_by.take_if(|_| wants_answer);
        (self.due, self.asked) = (self.answer_by, now);
        self.asks_at = self.next_question(now, pacer, unsent);
        let floor = needed.into_iter().chain(self.open.front().map(|open| open.number)).fold(number, u32::min);
        Some(Question { number, floor, wants_answer })
    }

    /// When a question is to take a cell of its own, so that cues keep coming.
    ///
    /// Among pieces it takes the place of one of their cells. Where they take turns, each cell must leave as its cue comes,
    /// so no question may be on her link then.
    fn next_question(&self, now: Stamp, pacer: &Pacer, unsent: usize) -> Option<Stamp> {
        let cueing = self.cueing?;
        if let Some((_, [_, last])) = self.train {
            return (self.next_number <= last).then_some(now);
        }
        let due = self.asked + cueing.interval;
        if !cueing.is_for_pieces() {
            return Some(due);
        }
        let soonest = due.max(pacer.ready_at()).max(now);
        if !cueing.takes_turns {
            // The pace counts them, so while no cell waits they must leave most of it to the next piece.
            return Some(if unsent > 0 { soonest } else { soonest.max(self.asked + cueing.every * IDLE_GAPS) });
        }
        let stale = self.open.iter().map(|open| open.left + self.usual_rtt + cueing.oldest);
        (unsent > 0).then(|| stale.fold(soonest, |at, stale| if stale < at + pacer.gap { at.max(stale) } else { at }))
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
            (self.ordered, self.due, self.answer_by) = (self.ordered - open.cells, Some(now), Some(now));
            self.train = None;
            if open.number >= self.counted {
                (self.silences, self.counted) = (self.silences + 1, self.next_number);
            }
        }
        self.silences > before.max(1)
    }

    pub fn deadline(&self, pacer: &Pacer, unsent: usize, lateness: Duration) -> Option<Stamp> {
        let cued = self.cue.as_ref().filter(|cue| cue.cells > 0).map(|_| Stamp::default());
        let is_paced = if self.cueing.is_some() {
            unsent > 0 && self.cue.is_some() && self.train.is_none()
        } else {
            unsent > self.ordered
        };
        [cued, is_paced.then(|| pacer.ready_at()), self.asks_at, self.due, self.overdue_at(lateness)]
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
