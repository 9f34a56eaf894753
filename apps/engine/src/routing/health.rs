//! Whether a circuit may carry payload now. One that may not is probed until it may, or is given up.
//!
//! A new circuit, one that was surprisingly late and one that has fallen silent all take this one way. A new circuit
//! costs the network several round trips, so trouble that others may share is sat out: a delay that keeps changing is a
//! queue, and silence on every circuit is the client's own connection. A detour's delay does not change.

use std::ops::Range;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_base::planted::{Fault, planted};
use alibi_onion::client::Trip;
use rand::Rng;

use crate::congestion::budget::Budget;
use crate::congestion::slack::Slack;
use crate::turn::Turn;

/// The probes in time, less the late ones, at which a circuit passes and fails. So one that is late more often than
/// not seldom passes, whatever its jitter.
const PASS: i8 = 2;
const FAIL: i8 = -3;
/// From this many on, a majority of one decides, unless it is sitting out a queue.
const MANY_PROBES: u32 = 5;
/// Two misses this far apart are a queue's, and no last mile's.
const QUEUED_US: u32 = 20_000;
/// The gaps between probes of a queue double from the first, and the circuit is left after a time from the range.
const FIRST_GAP: Duration = Duration::from_millis(200);
const LONGEST_GAP: Duration = Duration::from_secs(2);
const QUEUE_PATIENCE_S: Range<f32> = 4.0..9.0;
const SHARED_QUEUE_PATIENCE: Duration = Duration::from_secs(6);
/// While nothing is to leave by a late circuit, its first probe waits this long. One from each client would keep a queue standing.
const SETTLING: Duration = Duration::from_secs(1);
/// A silent circuit is dead once this many probes were lost while something else was heard, and this long has passed.
const WITNESSED: u8 = 2;
const LEAST_SILENCE: Duration = Duration::from_millis(300);
const SILENT_TIMEOUTS: u32 = 2;
/// An endpoint gets longer, since all its clients would come back at once if it was only slow.
const ENDPOINT_SILENCE: Duration = Duration::from_millis(800);
/// While nothing at all is heard, it is dead after this.
const LONGEST_SILENCE: Duration = Duration::from_secs(6);
const MOST_HAIL_DOUBLINGS: u32 = 2;
/// An exit could follow every probe's answer with a warning, and so hold her payload up for ever without blame.
const BETWEEN_WARNINGS: Duration = Duration::from_secs(5);

pub struct Health {
    pub slack: Slack,
    relays: usize,
    score: i8,
    /// Whether it has ever passed.
    passed: bool,
    /// Since when its round trips have all been later than jitter explains.
    surprised: Option<Stamp>,
    /// The slack of the latest time that was late.
    last_miss_us: Option<i32>,
    last_surprise: Trip,
    /// When it was last fit, and the probes since.
    doubted: Stamp,
    pub probes: u32,
    /// When the next probe leaves. If one is `awaited`, it is overdue then.
    probe_at: Stamp,
    awaited: bool,
    give_up_at: Stamp,
    silence: Option<Silence>,
    heeds_warnings_at: Stamp,
    /// When its entry may next be pinged.
    hail_at: Stamp,
    /// How often the wait between those has doubled, since a relay last answered.
    hails: u32,
    queried: Stamp,
    is_hailing: bool,
    /// Whether its entry has answered a ping since its endpoint last did.
    is_entry_heard: bool,
    pub last_heard: Stamp,
}

struct Silence {
    since: Stamp,
    lost: u32,
    witnessed: u8,
    warned: bool,
    /// How many relays, from the entry on, have been pinged, and how many of those pings are overdue.
    pinged: usize,
    overdue: usize,
    /// How many relays, from the entry on, are known to pass cells.
    answered: usize,
}

/// A circuit whose probes stay late.
pub struct TooLate {
    pub by_us: u32,
    pub far: bool,
    pub queued: bool,
}

impl Health {
    /// Only a circuit that is to carry payload is `on_trial`.
    pub fn new(slack: Slack, relays: usize, on_trial: bool, now: Stamp) -> Self {
        Self {
            slack,
            relays,
            score: if on_trial { 0 } else { PASS },
            passed: false,
            surprised: None,
            last_miss_us: None,
            last_surprise: 0,
            doubted: now,
            probes: 0,
            probe_at: now,
            awaited: false,
            give_up_at: now,
            silence: None,
            heeds_warnings_at: now,
            hail_at: now,
            hails: 0,
            queried: now,
            is_hailing: false,
            is_entry_heard: false,
            last_heard: now,
        }
    }

    pub fn is_fit(&self) -> bool {
        self.score >= PASS && self.silence.is_none()
    }

    pub fn is_silent(&self) -> bool {
        self.silence.is_some()
    }

    pub fn silent_since(&self) -> Option<Stamp> {
        self.silence.as_ref().map(|silence| silence.since)
    }

    /// Since when it has been unfit, if it is.
    pub fn doubted_since(&self) -> Option<Stamp> {
        (!self.is_fit()).then_some(self.doubted)
    }

    /// No payload leaves until a probe is in time.
    pub fn doubt(&mut self, turn: &mut Turn) {
        self.begin(turn);
        self.score = self.score.min(PASS - 1);
    }

    /// Takes word that something went unanswered. No payload leaves until the endpoint is heard again.
    pub fn unanswered(&mut self, turn: &mut Turn) {
        self.begin(turn);
        let silence = self.fall_silent(turn.now);
        silence.lost = silence.lost.max(1);
    }

    /// Takes the exit's word that the endpoint may be dead.
    pub fn warned(&mut self, turn: &mut Turn) {
        if self.heeds_warnings_at <= turn.now {
            self.heeds_warnings_at = turn.now + BETWEEN_WARNINGS;
            self.unanswered(turn);
            // The warning came through every relay, so none needs a ping, and her own link works.
            let relays = self.relays;
            let silence = self.fall_silent(turn.now);
            (silence.warned, silence.witnessed, silence.answered) = (true, WITNESSED, relays);
        }
    }

    /// Whether it is silent, and all of its endpoint's clients may have been told so.
    pub fn is_warned(&self) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.warned)
    }

    /// Takes word that it has opened through a queue. The time for which it may sit that out begins only now.
    pub fn opened_late(&mut self, now: Stamp) {
        self.doubted = now;
    }

    /// Ends its trials: from now on it only has to answer.
    pub fn excuse(&mut self) {
        self.score = PASS;
    }

    fn begin(&mut self, turn: &mut Turn) {
        if self.is_fit() {
            let patience = Duration::from_secs_f32(turn.shared.random.random_range(QUEUE_PATIENCE_S));
            (self.doubted, self.give_up_at, self.probe_at) =
                (turn.now, turn.now + patience, turn.after(Duration::ZERO));
            (self.probes, self.awaited, self.last_miss_us) = (0, false, None);
        }
    }

    fn fall_silent(&mut self, now: Stamp) -> &mut Silence {
        self.silence.get_or_insert(Silence {
            since: now,
            lost: 0,
            witnessed: 0,
            warned: false,
            pinged: 0,
            overdue: 0,
            answered: 0,
        })
    }

    pub fn heard_endpoint(&mut self, now: Stamp) {
        (self.last_heard, self.silence, self.is_entry_heard) = (now, None, false);
    }

    /// Whether it is unfit, although it has passed, or since a probe was late.
    pub fn is_late(&self) -> bool {
        !self.is_fit() && (self.passed || self.last_miss_us.is_some())
    }

    /// Whether it has only just turned late. If so, there will be a turn when that has had time to pass.
    pub fn is_settling(&self, turn: &mut Turn) -> bool {
        let is_first = self.passed && self.probes == 0 && self.last_miss_us.is_some();
        is_first && !self.is_fit() && !self.is_silent() && !turn.reached(self.doubted + SETTLING)
    }

    /// Whether to ping the entry now, in place of a probe or a query.
    pub fn hails(&mut self, timeout: Duration, turn: &mut Turn) -> bool {
        if self.is_silent() && self.is_due(turn) {
            self.probe(timeout, None, turn);
            self.is_hailing = true;
        }
        let hails = turn.reached(self.hail_at);
        if hails {
            (self.hail_at, self.hails) =
                (turn.after(timeout * (1 << self.hails)), MOST_HAIL_DOUBLINGS.min(self.hails + 1));
        }
        hails
    }

    pub fn heard_relay(&mut self, hop: usize, turn: &mut Turn) {
        (self.is_entry_heard, self.hails) = (true, 0);
        // The probe that the ping stood for may leave now.
        if std::mem::take(&mut self.is_hailing) && self.is_silent() {
            (self.awaited, self.probe_at) = (false, turn.after(Duration::ZERO));
        }
        self.silence.iter_mut().for_each(|silence| silence.answered = silence.answered.max(hop + 1));
    }

    /// The first relay that has left a ping unanswered.
    pub fn suspect(&self) -> Option<usize> {
        self.silence.as_ref().filter(|silence| silence.answered < silence.overdue).map(|silence| silence.answered)
    }

    /// Takes the time that a round trip had to spare, and returns whether it was late by more than jitter.
    pub fn timed(&mut self, slack_us: i32, turn: &mut Turn) -> bool {
        self.timed_in(None, slack_us, turn)
    }

    /// The same for one that may have left at some time into a queue that many share. That excuses it, unless she already
    /// knew of a late one then.
    pub fn timed_in(&mut self, queue: Option<Stamp>, slack_us: i32, turn: &mut Turn) -> bool {
        let surprise = self.slack.is_surprise(slack_us);
        self.surprised = self.surprised.or(Some(turn.now)).filter(|_| surprise);
        let is_excused = queue.zip(self.surprised).is_some_and(|(left, known)| left < known);
        if !surprise {
            self.slack.learn(slack_us);
        }
        // The planted bug sends on through a detour, which probes would stop as well as the count does.
        if surprise && !is_excused && !planted(Fault::PayloadAfterCount) {
            self.doubt(turn);
            self.last_miss_us = Some(slack_us);
        }
        surprise
    }

    /// Takes the time that an upload's piece had to spare. One that is in time does for a probe, if it left after every
    /// surprise. A detour of everything has none such.
    pub fn piece_timed(&mut self, trip: Trip, slack_us: i32) {
        if self.slack.is_surprise(slack_us) {
            self.last_surprise = self.last_surprise.max(trip);
        } else if self.passed && self.score == PASS - 1 && trip > self.last_surprise && slack_us >= 0 {
            self.score = PASS;
        }
    }

    /// Takes the time that a probe had to spare, or `None` if it came back without one.
    pub fn probed(&mut self, slack_us: Option<i32>, turn: &mut Turn) -> Result<(), TooLate> {
        (self.awaited, self.probe_at) = (false, turn.after(Duration::ZERO));
        if self.score >= PASS {
            return Ok(());
        }
        let far = slack_us.is_some_and(|slack_us| self.slack.is_surprise(slack_us));
        let queued =
            slack_us.zip(self.last_miss_us).is_some_and(|(us, before)| us < 0 && us.abs_diff(before) > QUEUED_US);
        // A queue that is draining will be gone before another circuit could be built.
        let is_draining = queued && slack_us.zip(self.last_miss_us).is_some_and(|(us, before)| us > before / 4 * 3);
        self.score += match slack_us {
            Some(slack_us) if self.slack.is_convincing(slack_us) && self.passed => PASS - self.score,
            Some(slack_us) if self.slack.is_convincing(slack_us) && self.score >= 0 => PASS,
            Some(0..) => 1,
            Some(slack_us) => {
                let before_us = self.last_miss_us.replace(slack_us);
                let steady = before_us.is_some_and(|us| self.slack.agree(us, slack_us));
                match (far, steady) {
                    // Three probes of a queue agree by chance now and then, so it takes four.
                    (true, true) if self.passed => -1,
                    (true, true) => -2,
                    (true, false) if self.passed => {
                        self.probe_at = turn.back_off(FIRST_GAP, self.probes.saturating_sub(1), LONGEST_GAP);
                        // Only agreement in a row shows a detour.
                        PASS - 1 - self.score
                    }
                    _ => -1,
                }
            }
            None => -1,
        };
        slack_us.filter(|_| !far || !self.passed).into_iter().for_each(|slack_us| self.slack.learn(slack_us));
        if !(self.passed && far) && self.probes >= MANY_PROBES && self.score != 0 {
            self.score = if self.score > 0 { PASS } else { FAIL };
        }
        self.passed |= self.score >= PASS;
        if self.score <= FAIL || if self.passed { far && !is_draining && self.give_up_at <= turn.now } else { queued } {
            return Err(TooLate { by_us: self.last_miss_us.map_or(0, i32::unsigned_abs), far, queued });
        }
        Ok(())
    }

    /// Whether bulk may ask after its overdue replies. While none comes, those that fall due within so long share a
    /// cell, or a burst of losses would use up the budget that a new circuit needs.
    pub fn queries(&mut self, gathering: Duration, budget: &mut Budget, turn: &mut Turn) -> bool {
        let asks = (self.queried < self.last_heard || turn.reached(self.queried + gathering)) && budget.take(turn);
        self.queried = if asks { turn.now } else { self.queried };
        asks
    }

    /// Takes a probe that was late in a queue which many share, and has another follow. Returns false if it has been
    /// unfit for too long for that.
    pub fn sits_out(&mut self, turn: &mut Turn) -> bool {
        let sits_out = turn.now < self.doubted + SHARED_QUEUE_PATIENCE;
        if sits_out {
            (self.awaited, self.probe_at) = (false, turn.back_off(FIRST_GAP, 0, LONGEST_GAP));
        }
        sits_out
    }

    pub fn is_due(&self, turn: &mut Turn) -> bool {
        !self.is_fit() && turn.reached(self.probe_at)
    }

    /// Counts a probe that is overdue, and names the first hop that does not answer once the circuit is taken for dead.
    /// Answers are overdue after `timeout`, and anything was last heard at `any_heard`.
    pub fn dead_hop(&mut self, timeout: Duration, any_heard: Option<Stamp>, turn: &mut Turn) -> Option<usize> {
        if self.awaited && self.is_due(turn) {
            self.awaited = false;
            let silence = self.fall_silent(turn.now);
            (silence.lost, silence.overdue) = (silence.lost + 1, silence.pinged);
            silence.witnessed = silence.witnessed.saturating_add(u8::from(any_heard > Some(silence.since)));
        }
        let silence = self.silence.as_ref().filter(|silence| silence.lost > WITNESSED.into())?;
        let is_traced = silence.warned || silence.overdue == self.relays;
        let longest = match silence.answered {
            // Its entry answers through a queue, which a new circuit would have to pass too.
            1.. if any_heard.is_none() => 2 * LONGEST_SILENCE,
            _ if silence.witnessed < WITNESSED || any_heard.is_none() || !is_traced => LONGEST_SILENCE,
            answered if answered == self.relays => ENDPOINT_SILENCE,
            _ => LEAST_SILENCE,
        };
        turn.reached(silence.since + longest.max(SILENT_TIMEOUTS * timeout)).then_some(silence.answered)
    }

    /// Takes word that a probe leaves, and returns the relays to ping beside it.
    pub fn probe(&mut self, timeout: Duration, any_heard: Option<Stamp>, turn: &mut Turn) -> Range<usize> {
        let lost = self.silence.as_ref().map_or(0, |silence| silence.lost);
        let unheard = self.silent_since().is_some_and(|since| any_heard <= Some(since));
        let doublings = lost.saturating_sub(WITNESSED.into());
        let wait = (timeout * (1 << doublings.min(8))).min(timeout.max(LONGEST_GAP / 4));
        (self.probes, self.awaited, self.probe_at) = (self.probes + 1, true, turn.after(wait));
        // Most silences come of one lost packet, or stall, and a probe or two end them. While nothing at all answers,
        // every other client may be asking too, and the entry is the first to show a queue.
        let pinged = match unheard {
            _ if self.is_warned() => 0,
            _ if self.is_entry_heard && self.is_silent() && any_heard.is_some() => self.relays,
            true => 1,
            false => self.relays * usize::from(lost > 1),
        };
        let Some(silence) = &mut self.silence else { return 0..pinged };
        // Those that have answered need not again, unless only her entry can show that her own link works.
        let first = if unheard { 0 } else { silence.answered };
        let end = if silence.pinged == self.relays { pinged.min(first + 1) } else { pinged };
        silence.pinged = silence.pinged.max(pinged);
        first..end
    }
}
