//! Another anchor, as evidence of this one's place.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_onion::survey::Answer;
use alibi_records::snapshot::CircuitKey;

/// An answer is prompt if it takes at most the remembered time, this part of it, and this much more.
const SPARE_PART: u32 = 20;
const SPARE_US: u32 = 1_000;
/// It is unchanged if it is this near to the remembered time, on either side.
const UNCHANGED_US: u32 = 500;
/// It is from nearer if it is sooner than prompt answers are late, and by this much more.
const NEARER_US: u32 = 2_000;
/// An answer that came sooner than either outweighs later ones for this long, since a queue can only add to a time.
const SOONER_FOR: Duration = Duration::from_secs(8);
/// A witness is silent once a challenge has gone unanswered for this long.
pub(crate) const SILENCE: Duration = Duration::from_secs(1);
/// It is overdue sooner, once a few challenges have.
const OVERDUE: Duration = Duration::from_millis(300);
/// After this long it is lost: dead or cut off, and not just delayed.
const LOSS: Duration = Duration::from_secs(4);
/// This many late answers in a row are not bad luck.
const STEADILY: u32 = 8;
/// A time is first remembered as the least of this many.
const FIRST_ANSWERS: u32 = 4;
/// It then falls, by steps of at least this much, for this long.
const STEP_US: u32 = 200;
const SETTLING: Duration = Duration::from_secs(600);
/// Later it falls only to a time from nearer that keeps being seen for this long, with no longer break than a spell.
const LASTING: Duration = Duration::from_secs(30);
pub(crate) const SPELL: Duration = Duration::from_secs(10);
/// The most of a witness's lateness that is put down to its own routes.
const MOST_RISE_US: u32 = 5_000;

#[derive(Debug, Clone)]
pub(crate) struct Witness {
    pub peer: Peer,
    pub listed: Option<CircuitKey>,
    pub remembered_us: Option<u32>,
    /// Whether it was surveyed since, so that it is timed afresh.
    pub outdated: bool,
    /// An answer within this time shows that one of the two is misplaced, and is no standard for later ones.
    pub too_soon_us: Option<u32>,
    /// Whether it has been in a firm dispute with this anchor, and has not answered in its remembered time since.
    pub came_near: bool,
    /// Whether this anchor came to be beyond doubt without its word.
    pub missed: bool,
    /// The time that an earlier run handed over, and the least since this one last did so.
    pub handed_us: Option<u32>,
    pub lately_us: Option<u32>,
    pub asked: Option<Stamp>,
    pub heard: Heard,
    /// The run of it whose late answers count. A later run must first be listed, since it may be the one that moved.
    run: Option<CircuitKey>,
    unanswered_since: Option<Stamp>,
    late_in_a_row: u32,
    /// Its last two answers' times.
    latest_us: [Option<u32>; 2],
    lesson: Lesson,
}

/// When the challenge left that last got an answer of each kind.
#[derive(Debug, Clone, Default)]
pub(crate) struct Heard {
    pub prompt: Option<Stamp>,
    /// Late, but by no more than the witness's own routes have added.
    pub risen: Option<Stamp>,
    /// As near to the time that was handed over as a prompt one is to the remembered, on either side.
    pub as_handed: Option<Stamp>,
    /// Whether the remembered time was itself measured in this run. No later answer can stand for that, since delay can
    /// make up any time.
    pub gave_the_standard: bool,
    unchanged: Option<Stamp>,
    sooner: Option<Stamp>,
    nearer: Option<Stamp>,
    /// The most that it has said they added. A witness stops saying so once it is surveyed again.
    owned_us: u32,
}

/// What this anchor has measured, for the directory to remember.
#[derive(Debug, Clone, Default)]
struct Lesson {
    began: Option<Stamp>,
    answers: u32,
    /// With when it was measured.
    least_us: Option<(u32, Stamp)>,
    /// Once it has settled: the first and the last of an unbroken series of times from nearer.
    nearer: Option<(Stamp, Stamp)>,
}

impl Witness {
    /// `objects` says whether it did so to an earlier run.
    pub fn new(peer: Peer, objects: bool) -> Self {
        let (listed, remembered_us, too_soon_us, asked, heard) = Default::default();
        let (run, unanswered_since, outdated, latest_us, lesson) = Default::default();
        Self {
            peer,
            listed,
            remembered_us,
            outdated,
            too_soon_us,
            came_near: false,
            missed: false,
            handed_us: None,
            lately_us: None,
            asked,
            heard,
            run,
            unanswered_since,
            late_in_a_row: if objects { STEADILY } else { 0 },
            latest_us,
            lesson,
        }
    }

    pub fn ask(&mut self, now: Stamp) {
        self.asked = Some(now);
        self.unanswered_since.get_or_insert(now);
    }

    /// This anchor `learns` while it is listed at its surveyed place.
    pub fn answered(&mut self, sent: Stamp, rtt_us: u32, answer: &Answer, learns: bool) {
        let run = CircuitKey(answer.circuit_key);
        if learns && self.listed == Some(run) && self.too_soon_us < Some(rtt_us) {
            self.lesson.take(sent, rtt_us, self.remembered_us.filter(|_| !self.outdated));
            self.heard.gave_the_standard |= self.remembered_us.is_none();
        }
        let usual_us = self.remembered_us.or(self.lesson.least_us.map(|(least_us, _)| least_us));
        let prompt = usual_us.is_some_and(|usual_us| rtt_us <= longest_prompt_us(usual_us));
        if prompt || self.listed == Some(run) || self.run.is_none_or(|known| known == run) {
            self.latest_us = [self.latest_us[1], Some(rtt_us)];
            self.lately_us = Some(self.lately_us.map_or(rtt_us, |least_us| least_us.min(rtt_us)));
            let is_alike = |handed_us: u32| rtt_us.max(handed_us) <= longest_prompt_us(rtt_us.min(handed_us));
            self.heard.as_handed = self.handed_us.is_some_and(is_alike).then_some(sent).max(self.heard.as_handed);
            (self.run, self.unanswered_since) = (Some(run), None);
            self.late_in_a_row = if prompt { 0 } else { self.late_in_a_row.saturating_add(1) };
            if let Some(usual_us) = usual_us {
                self.heard.take(sent, rtt_us, usual_us, answer.load.rise_us);
                self.came_near &= !prompt || is_nearer(rtt_us, usual_us) || Some(rtt_us) <= self.too_soon_us;
            }
        }
    }

    pub fn is_silent(&self, now: Stamp) -> bool {
        self.unanswered_since.is_some_and(|since| since + SILENCE <= now)
    }

    pub fn is_overdue(&self, now: Stamp) -> bool {
        let usual = Duration::from_micros(self.remembered_us.unwrap_or(0).into());
        self.unanswered_since.is_some_and(|since| since + usual + OVERDUE <= now) && !self.objects()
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
        (self.remembered_us.is_none() || self.outdated) && self.listed.is_some() && self.lesson.answers < FIRST_ANSWERS
    }

    /// A time worth remembering, measured no later than the anchor's place was `confirmed`.
    pub fn learned_us(&self, confirmed: Stamp) -> Option<u32> {
        let (least_us, measured) = self.lesson.least_us?;
        let news =
            self.outdated || self.remembered_us.is_none_or(|known_us| least_us.saturating_add(STEP_US) <= known_us);
        // A time from nearer may be the evidence of a move, which a dispute would come to need.
        let is_nearer = !self.outdated && self.remembered_us.is_some_and(|known_us| is_nearer(least_us, known_us));
        let ripe = measured + if is_nearer { SOONER_FOR } else { Duration::ZERO };
        (news && self.lesson.answers >= FIRST_ANSWERS && ripe <= confirmed).then_some(least_us)
    }

    /// Forgets what it measured, but not for how long it has been settling.
    pub fn unlearn(&mut self) {
        self.lesson = Lesson { began: self.lesson.began, ..Lesson::default() };
    }
}

fn longest_prompt_us(usual_us: u32) -> u32 {
    usual_us.saturating_add(usual_us / SPARE_PART + SPARE_US)
}

fn is_nearer(rtt_us: u32, usual_us: u32) -> bool {
    longest_prompt_us(rtt_us).saturating_add(NEARER_US) < usual_us
}

impl Heard {
    fn take(&mut self, sent: Stamp, rtt_us: u32, usual_us: u32, said_us: u32) {
        let late_us = rtt_us.saturating_sub(longest_prompt_us(usual_us));
        self.owned_us = if late_us == 0 { 0 } else { self.owned_us.max(said_us.min(MOST_RISE_US)) };
        for (last, is_so) in [
            (&mut self.prompt, late_us == 0),
            (&mut self.risen, (1..=self.owned_us).contains(&late_us)),
            (&mut self.unchanged, rtt_us.abs_diff(usual_us) <= UNCHANGED_US),
            (&mut self.sooner, usual_us.saturating_sub(rtt_us) > UNCHANGED_US),
            (&mut self.nearer, is_nearer(rtt_us, usual_us)),
        ] {
            *last = is_so.then_some(sent).max(*last);
        }
    }

    pub fn unchanged(&self) -> Option<Stamp> {
        self.unchanged.filter(|&unchanged| self.sooner.is_none_or(|sooner| sooner + SOONER_FOR <= unchanged))
    }

    /// Prompt, and not from nearer.
    pub fn as_before(&self) -> Option<Stamp> {
        self.prompt.filter(|&prompt| self.nearer.is_none_or(|nearer| nearer + SOONER_FOR <= prompt))
    }
}

impl Lesson {
    /// A witness with no time `known_us` since its survey settles afresh.
    fn take(&mut self, sent: Stamp, rtt_us: u32, known_us: Option<u32>) {
        let standard_us = self.least_us.map(|(least_us, _)| least_us).or(known_us);
        if standard_us.is_none() {
            self.began = None;
        }
        if sent < *self.began.get_or_insert(sent) + SETTLING {
            self.answers += 1;
            if self.least_us.is_none_or(|(least_us, _)| rtt_us < least_us) {
                self.least_us = Some((rtt_us, sent));
            }
            return;
        }
        if !standard_us.is_some_and(|standard_us| is_nearer(rtt_us, standard_us)) {
            self.nearer.take_if(|(_, last)| *last + SPELL <= sent);
            return;
        }
        let first = self.nearer.map_or(sent, |(first, _)| first);
        self.nearer = Some((first, sent));
        if first + LASTING <= sent {
            // Its old times were delayed, so it settles afresh.
            *self = Self { least_us: Some((rtt_us, sent)), answers: FIRST_ANSWERS, ..Self::default() };
        }
    }
}
