//! Another anchor, as evidence of this one's place.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_onion::survey::Answer;
use alibi_records::snapshot::CircuitKey;

/// An answer is prompt if it takes at most the remembered time, this part of it, and this much more.
const SPARE_PART: u32 = 20;
const SPARE_US: u32 = 1_000;
/// A witness is silent once a challenge has gone unanswered for this long.
pub(crate) const SILENCE: Duration = Duration::from_secs(1);
/// After this long it is lost: dead or cut off, and not just delayed.
const LOSS: Duration = Duration::from_secs(4);
/// This many late answers in a row are not bad luck.
const STEADILY: u32 = 8;
/// A time is first remembered as the least of this many.
const FIRST_ANSWERS: u32 = 4;
/// It then falls, by steps of at least this much, for this long. Later a passing short cut cannot become the standard.
const STEP_US: u32 = 200;
const SETTLING: Duration = Duration::from_secs(600);
/// A steady anchor's time follows its route once the least answers of two such periods in a row agree that it changed.
const FOLLOWING: Duration = Duration::from_secs(30);
/// The most of a witness's lateness that is put down to its own routes.
const MOST_RISE_US: u32 = 5_000;

/// What this anchor may make of an answer.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Certainty {
    /// It is listed at its surveyed place.
    pub learns: bool,
    /// It has confirmed its place since it started.
    pub running: bool,
    /// It is steady too, and has not been suspended since, so it cannot have moved.
    pub settled: bool,
}

#[derive(Debug, Clone)]
pub(crate) struct Witness {
    pub peer: Peer,
    pub listed: Option<CircuitKey>,
    pub remembered_us: Option<u32>,
    pub asked: Option<Stamp>,
    /// When the challenge left that last got a prompt answer.
    pub prompt: Option<Stamp>,
    /// The run of it whose late answers count. A later run must first be listed, since it may be the one that moved.
    run: Option<CircuitKey>,
    unanswered_since: Option<Stamp>,
    late_in_a_row: u32,
    /// Its last two answers' times.
    latest_us: [Option<u32>; 2],
    lesson: Lesson,
}

/// What this anchor has measured, for the directory to remember.
#[derive(Debug, Clone, Default)]
struct Lesson {
    began: Option<Stamp>,
    answers: u32,
    /// With when it was measured.
    least_us: Option<(u32, Stamp)>,
    /// For a settled anchor: the least times of the last whole periods, and the start and least time of this one.
    periods_us: [Option<u32>; 2],
    period: Option<(Stamp, u32)>,
}

impl Witness {
    pub fn new(peer: Peer) -> Self {
        let (listed, remembered_us, asked, prompt, run, unanswered_since, late_in_a_row, latest_us, lesson) =
            Default::default();
        Self { peer, listed, remembered_us, asked, prompt, run, unanswered_since, late_in_a_row, latest_us, lesson }
    }

    pub fn ask(&mut self, now: Stamp) {
        self.asked = Some(now);
        self.unanswered_since.get_or_insert(now);
    }

    pub fn answered(&mut self, sent: Stamp, rtt_us: u32, answer: &Answer, own: Certainty) {
        let run = CircuitKey(answer.circuit_key);
        if own.learns && self.listed == Some(run) {
            self.lesson.take(sent, rtt_us);
            if own.settled {
                self.lesson.follow(sent, rtt_us);
            }
        }
        let usual_us = self.remembered_us.or(self.lesson.least_us.map(|(least_us, _)| least_us));
        // A start is where a move is likeliest, so it gets no allowance for the witness's own routes.
        let excused_us = if own.running { answer.load.rise_us.min(MOST_RISE_US) } else { 0 };
        let prompt = usual_us
            .is_some_and(|usual_us| rtt_us.saturating_sub(usual_us) <= usual_us / SPARE_PART + SPARE_US + excused_us);
        if prompt || self.listed == Some(run) || self.run.is_none_or(|known| known == run) {
            self.latest_us = [self.latest_us[1], Some(rtt_us)];
            (self.run, self.unanswered_since) = (Some(run), None);
            self.late_in_a_row = if prompt { 0 } else { self.late_in_a_row.saturating_add(1) };
            self.prompt = self.prompt.max(prompt.then_some(sent));
        }
    }

    pub fn is_silent(&self, now: Stamp) -> bool {
        self.unanswered_since.is_some_and(|since| since + SILENCE <= now)
    }

    pub fn is_lost(&self, now: Stamp) -> bool {
        self.unanswered_since.is_some_and(|since| since + LOSS <= now)
    }

    /// Whether its last word, however long ago, was that this anchor is farther away than it was.
    pub fn objects(&self) -> bool {
        self.late_in_a_row >= STEADILY
    }

    /// How much later than remembered it has been answering.
    pub fn rise_us(&self, now: Stamp) -> Option<u32> {
        let [before_us, last_us] = self.latest_us;
        Some(before_us?.min(last_us?).saturating_sub(self.remembered_us?)).filter(|_| !self.is_silent(now))
    }

    pub fn needs_timing(&self) -> bool {
        self.remembered_us.is_none() && self.listed.is_some() && self.lesson.answers < FIRST_ANSWERS
    }

    /// A time worth remembering, measured no later than the anchor's place was `confirmed`.
    pub fn learned_us(&self, confirmed: Stamp) -> Option<u32> {
        if let ([Some(one_us), Some(other_us)], Some(known_us)) = (self.lesson.periods_us, self.remembered_us) {
            let followed_us = known_us.clamp(one_us.min(other_us), one_us.max(other_us));
            return (followed_us.abs_diff(known_us) >= STEP_US).then_some(followed_us);
        }
        let (least_us, measured) = self.lesson.least_us?;
        let news = self.remembered_us.is_none_or(|known_us| least_us.saturating_add(STEP_US) <= known_us);
        (news && self.lesson.answers >= FIRST_ANSWERS && measured <= confirmed).then_some(least_us)
    }

    pub fn unlearn(&mut self) {
        self.lesson = Lesson::default();
    }
}

impl Lesson {
    fn follow(&mut self, sent: Stamp, rtt_us: u32) {
        if let Some((_, least_us)) = self.period.take_if(|(began, _)| *began + FOLLOWING <= sent) {
            self.periods_us = [self.periods_us[1], Some(least_us)];
        }
        let (_, least_us) = self.period.get_or_insert((sent, rtt_us));
        *least_us = rtt_us.min(*least_us);
    }

    fn take(&mut self, sent: Stamp, rtt_us: u32) {
        if sent < *self.began.get_or_insert(sent) + SETTLING {
            self.answers += 1;
            if self.least_us.is_none_or(|(least_us, _)| rtt_us < least_us) {
                self.least_us = Some((rtt_us, sent));
            }
        }
    }
}
