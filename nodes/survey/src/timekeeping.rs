//! Whether an anchor's clock has run without a stop since its survey. It has no I/O.
//!
//! Linux counts a suspend only if a hardware clock ran meanwhile. A machine that hibernates with a dead clock battery wakes
//! with no trace of it in its clocks, perhaps in another town. So an anchor declares a *stretch* of its boot, under a name that is drawn
//! at random, and keeps that name only while other machines' clocks vouch for the whole stretch. Silence, a new clock and
//! a lost file vouch for nothing, and no date is used. The machine's [counter](alibi_net::counter) can overrule them all.

mod evidence;

use alibi_base::PublicKey;
use alibi_directory::clocks::{ClockId, Logbook, ReadClock, Reading, Round};
use alibi_directory::surveys::{Boot, Dispatch};
use alibi_net::counter::Count;
use rand::Rng;

use self::evidence::{Evidence, Verdict};

/// For so many rounds it waits for the silent, who might yet vouch.
const PATIENCE: u8 = 20;
/// Clocks that have ended stay for a while, since an anchor that was away may know no others.
const MOST_TIES: usize = 32;
const LONGEST_READING_MS: u64 = 2_000;

pub(crate) struct Timekeeping {
    key: PublicKey,
    clock: ClockId,
    boot: Boot,
    start: Start,
    logbook: Option<Logbook>,
    phase: Phase,
    /// No stop came before this reading of its clock. `None` while that is in doubt.
    vouched_ms: Option<u64>,
    doubts: u8,
    /// Whether the last round of most replicas was vouched for, but for a clock that may have jumped.
    is_outrun: bool,
    /// Whether its logbook was made up from what an earlier release left.
    is_inherited: bool,
}

/// The anchor's clock and its machine's counter when this process began.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub ms: u64,
    pub count: Option<Count>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Phase {
    /// A replica may have a newer logbook than its disk had.
    Recalling,
    Unnamed,
    Named,
    /// The stretch that this run may have declared is over. The logbook is for the next run.
    Ended,
}

/// Why a stretch has ended.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum End {
    StoodStill,
    Unvouched,
}

/// What an earlier process left on the anchor's disk.
#[derive(Clone)]
pub enum Left {
    Nothing,
    Own(Logbook),
    /// Its ties are with the uptimes of replicas' processes.
    Released(Logbook),
}

impl Timekeeping {
    pub fn new(key: PublicKey, clock: ClockId, boot: Boot, start: Start, left: Left) -> Self {
        let (logbook, is_inherited) = match left {
            Left::Nothing => (None, false),
            Left::Own(logbook) => (Some(logbook), false),
            Left::Released(mut logbook) => {
                // That release dated a question from its first try, however long the directory then took to come back.
                // A later date can only make a clock accuse sooner.
                for tie in &mut logbook.ties {
                    tie.asked_ms = tie.asked_ms.max(tie.heard_ms.saturating_sub(LONGEST_READING_MS));
                }
                (Some(logbook), true)
            }
        };
        let logbook = logbook.filter(|logbook| logbook.boot.is(boot));
        Self {
            key,
            clock,
            boot,
            start,
            logbook,
            phase: Phase::Recalling,
            vouched_ms: None,
            doubts: 0,
            is_outrun: false,
            is_inherited,
        }
    }

    /// What to ask the replicas in the next round.
    pub fn question(&self) -> ReadClock {
        let logbook = self.logbook.clone().filter(|_| self.phase != Phase::Recalling);
        ReadClock { logbook, wants_logbooks: self.vouched_ms.is_none() || self.has_news() }
    }

    /// Whether the next round should come soon, since it may settle something that the last one could not.
    pub fn is_eager(&self) -> bool {
        self.phase == Phase::Recalling || self.doubts <= 2 && (self.vouched_ms.is_none() || self.has_news())
    }

    /// Takes the replicas' answers to that question. `anchors` are all that are enrolled.
    pub fn hear(&mut self, round: &Round, anchors: &[PublicKey], random: &mut impl Rng) -> Option<End> {
        let (readings, has_asked_all) = (round.readings.iter().map(|it| it.0), self.question().wants_logbooks);
        let readings = Vec::from_iter(readings);
        match self.phase {
            Phase::Ended => return None,
            Phase::Recalling if round.has_majority() => self.recall(round),
            _ => {}
        }
        let others = Vec::from_iter(anchors.iter().copied().filter(|key| *key != self.key));
        let verdict = self.logbook.as_mut().map(|own| {
            // The counter can only accuse, since a hypervisor stops it together with the clock.
            let shows_a_sleep = |now: Count| match own.count {
                Some(earlier) => !now.is_in_step_with(earlier),
                // An earlier release noted no count, and could miss a sleep at any time since the boot.
                None => self.is_inherited && now.has_started_anew(),
            };
            if self.start.count.is_some_and(shows_a_sleep) {
                return Verdict::Over { is_accused: true };
            }
            let (others, is_inherited) = (&others, self.is_inherited);
            if is_inherited {
                own.ties.extend(evidence::ties_by_uptime(own, round));
                let evidence = Evidence { own, round, others, has_asked_all, is_inherited };
                // A call says nothing of a sleep before it, so only the counter can rule that out.
                for tie in self.start.count.map(|_| evidence.ties_by_last_calls(self.start.ms)).unwrap_or_default() {
                    replace(&mut own.ties, tie);
                }
            }
            if self.is_outrun {
                for jump in (Evidence { own, round, others, has_asked_all, is_inherited }).jumps() {
                    replace(&mut own.jumps, jump);
                    replace(&mut own.ties, jump);
                }
            }
            Evidence { own, round, others, has_asked_all, is_inherited }.verdict()
        });
        if !round.has_majority() {
            self.vouched_ms.take_if(|_| verdict.is_some_and(|it| it.is_accused()));
            return None;
        }
        self.is_outrun = verdict == Some(Verdict::Outrun);
        let end = match (verdict, &mut self.logbook) {
            (Some(Verdict::Kept), Some(own)) => {
                if self.is_inherited && evidence::is_on_one_machine(round, own.clock) {
                    own.ties.retain(|tie| tie.clock == own.clock);
                }
                // A reading lies within the stretch only if a later round is vouched for.
                for reading in std::mem::replace(&mut own.latest, readings) {
                    replace(&mut own.ties, reading);
                }
                // A replica that has joined counts once it has a tie.
                if round.replicas() < own.replicas || !has_untied(own) {
                    let may_be_one = round.silent == 0 || own.is_one_machine && own.replicas == round.replicas();
                    (own.replicas, own.is_one_machine) = (round.replicas(), may_be_one && has_one_clock(round));
                }
                own.count = self.start.count;
                // With ties of its own to most replicas, it needs the earlier release's weaker rule no longer.
                self.is_inherited &= has_untied(own);
                (self.phase, self.vouched_ms, self.doubts) = (Phase::Named, Some(round.asked_ms), 0);
                return None;
            }
            (Some(Verdict::Open { .. } | Verdict::Outrun), Some(own)) if self.doubts < PATIENCE => {
                (own.latest, self.vouched_ms, self.doubts) = (readings, None, self.doubts + 1);
                return None;
            }
            (verdict, _) => verdict.map(|it| if it.is_accused() { End::StoodStill } else { End::Unvouched }),
        };
        self.begin_stretch(round, readings, random);
        end
    }

    /// No stop came before this reading of its clock. `None` while that is in doubt.
    pub fn vouched_ms(&self) -> Option<u64> {
        self.vouched_ms
    }

    /// Whether this run must make way for another.
    pub fn has_ended(&self) -> bool {
        self.phase == Phase::Ended
    }

    /// What to keep for the next process.
    pub fn logbook(&self) -> Option<&Logbook> {
        self.logbook.as_ref().filter(|_| matches!(self.phase, Phase::Named | Phase::Ended))
    }

    /// A dispatch in the stretch's name, if the stretch is known to have lasted until `made_ms`.
    pub fn endorse(&self, dispatch: &Dispatch, made_ms: u64) -> Option<Dispatch> {
        let own = self.logbook.as_ref().filter(|_| self.vouched_ms >= Some(made_ms))?;
        Some(Dispatch { boot: own.name, is_first_boot: dispatch.is_first_boot && own.is_first, ..dispatch.clone() })
    }

    /// Takes the name under which the directory has recorded this run, which is a new one if its own had ended there.
    pub fn adopt(&mut self, name: Boot) {
        if let Some(own) = self.logbook.as_mut().filter(|_| self.phase == Phase::Named) {
            own.name = name;
        }
    }

    /// Whether the last round read a clock with which it has no tie.
    fn has_news(&self) -> bool {
        self.logbook.as_ref().is_some_and(has_untied)
    }

    fn recall(&mut self, round: &Round) {
        let left = round.logbooks.iter().filter(|(key, it)| *key == self.key && it.boot.is(self.boot));
        let last_heard = |logbook: &&Logbook| logbook.latest.iter().map(|reading| reading.heard_ms).max();
        let newest = left.map(|(_, logbook)| logbook).chain(&self.logbook).max_by_key(last_heard).cloned();
        self.is_inherited &= newest == self.logbook;
        (self.logbook, self.phase) = (newest, Phase::Unnamed);
    }

    /// Nothing names it until after these readings, so they may stand for its start.
    fn begin_stretch(&mut self, round: &Round, readings: Vec<Reading>, random: &mut impl Rng) {
        let is_first = self.logbook.as_ref().is_none_or(|old| old.is_first && old.ties.is_empty());
        let name = self.boot.renamed(random.random());
        let (clock, boot, ties) = (self.clock, self.boot, readings.clone());
        let is_one_machine = round.silent == 0 && has_one_clock(round);
        let (replicas, jumps, count) = (round.replicas(), Vec::new(), self.start.count);
        self.logbook = Some(Logbook {
            clock,
            boot,
            name,
            is_first,
            ties,
            latest: readings,
            replicas,
            is_one_machine,
            jumps,
            count,
        });
        (self.doubts, self.is_inherited) = (0, false);
        (self.phase, self.vouched_ms) =
            if self.phase == Phase::Named { (Phase::Ended, None) } else { (Phase::Named, Some(round.asked_ms)) };
    }
}

fn has_one_clock(round: &Round) -> bool {
    round.readings.windows(2).all(|pair| pair[0].0.clock == pair[1].0.clock)
}

fn has_untied(own: &Logbook) -> bool {
    own.latest.iter().any(|reading| own.ties.iter().all(|tie| tie.clock != reading.clock))
}

/// Puts a reading in the place of its clock's earlier one.
fn replace(readings: &mut Vec<Reading>, reading: Reading) {
    readings.retain(|it| it.clock != reading.clock);
    readings.push(reading);
    readings.drain(..readings.len().saturating_sub(MOST_TIES));
}

#[cfg(test)]
mod tests;
