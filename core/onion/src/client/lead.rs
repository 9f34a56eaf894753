//! Seeing that all of the client's clocks were stopped, as a host can do to a virtual machine.
//!
//! Such a stop shortens a round trip in flight, and nothing in that round trip shows it. But from then on the
//! endpoint's clock leads by that much more, so cells seem to go out slower *and* come back faster. Delay alone does
//! only the first. The next cell to leave may be the claim, so that one carries a deadline on the endpoint's clock.

use std::time::Duration;

use alibi_base::Stamp;

use super::Event;
use crate::timing::{drift_apart_us, steady_us};

/// The least stop that is looked for. Any less, and busy relays would make many claims late.
const LEAST_STOP_US: i64 = 5_000;
/// A shift that delays could mimic counts as a stop once this many pairs in a row have agreed on it.
const SHIFTS_FOR_A_STOP: u32 = 3;

/// How far an endpoint's date is ahead of the client's steady clock, by one cell each way.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    least_us: i64,
    most_us: i64,
    /// How long the endpoint's cell waited for a token, which only some cells do. It may be the entry's word.
    wait_us: u32,
    /// When the client's cell left.
    pub sent: Stamp,
}

impl Lead {
    /// From the dates at which the endpoint received the one cell and sent the other.
    pub(super) fn new(sent: Stamp, reached_us: i64, left_us: i64, received: Stamp, wait_us: u32) -> Self {
        Self { least_us: left_us - steady_us(received), most_us: reached_us - steady_us(sent), wait_us, sent }
    }

    /// The least lead, as if there had been no wait. It is higher the quicker the way back.
    fn back_us(&self) -> i64 {
        self.most_us.min(self.least_us + i64::from(self.wait_us))
    }

    /// How much the way out or the way back differs from these pairs'.
    fn off_us(&self, out: &Self, back: &Self) -> i64 {
        (self.most_us - out.most_us).abs().max((self.back_us() - back.back_us()).abs())
    }

    /// This, unless the earlier one's way back was quicker by more than the clocks can have drifted.
    fn quicker_back(self, earlier: Self) -> Self {
        if self.back_us() + drift_apart_us(self.sent, earlier.sent) >= earlier.back_us() { self } else { earlier }
    }

    /// The most that the way out can seem to take at `now`, if it is no slower and no clock has stopped.
    fn most_us_at(&self, now: Stamp) -> i64 {
        self.most_us + drift_apart_us(now, self.sent)
    }

    /// At least the endpoint's date.
    pub fn date(&self, now: Stamp) -> Duration {
        Duration::from_micros((steady_us(now) + self.most_us_at(now)).try_into().unwrap_or(0))
    }

    /// At most the endpoint's date, just after the pair has ended.
    pub fn earliest_date(&self, now: Stamp) -> Duration {
        Duration::from_micros((steady_us(now) + self.least_us).try_into().unwrap_or(0))
    }

    /// How much the lead has certainly grown, whatever ways the cells took.
    pub fn gain_on(&self, earlier: &Self, now: Stamp) -> Duration {
        Duration::from_micros((self.least_us - earlier.most_us_at(now)).try_into().unwrap_or(0))
    }
}

/// A stop of all the client's clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stop {
    /// They were still running then.
    pub after: Stamp,
    /// No delay could mimic it.
    pub is_certain: bool,
}

/// What a circuit has seen of its endpoint's clock.
#[derive(Default)]
pub struct Leads {
    seen: Option<Seen>,
    /// Cells that left before the latest stop was seen may be from either side of it.
    from: Stamp,
}

struct Seen {
    pairs: u32,
    /// The latest of the shifted pairs that agree, its end, and their number.
    shifts: Option<(Lead, Stamp, u32)>,
    latest: Lead,
    /// The pairs whose ways out and back seemed quickest. A stop can make only the way back seem quicker.
    quickest_out: Lead,
    quickest_back: Lead,
    /// A payload's quicker way back, and its end. It counts once a later cell has shown that no stop made it so.
    unconfirmed: Option<(Lead, Stamp)>,
    /// The clocks had not stopped before this.
    running_until: Stamp,
    /// How far either way usually is from its quickest.
    jitter_us: i64,
}

impl Seen {
    fn new(lead: Lead) -> Self {
        let (running_until, quickest_out, quickest_back) = (Stamp::default(), lead, lead);
        Self {
            pairs: 1,
            shifts: None,
            latest: lead,
            quickest_out,
            quickest_back,
            unconfirmed: None,
            running_until,
            jitter_us: 0,
        }
    }

    fn tolerance_us(&self) -> i64 {
        LEAST_STOP_US + 4 * self.jitter_us
    }

    fn slower_out_us(&self, lead: &Lead, now: Stamp) -> i64 {
        lead.most_us - self.quickest_out.most_us_at(now)
    }

    /// Whether the way out seems slower, and the way back faster, than jitter explains.
    fn has_shifted(&self, lead: &Lead, now: Stamp) -> bool {
        let faster_back_us =
            lead.back_us() - self.quickest_back.back_us() - drift_apart_us(now, self.quickest_back.sent);
        self.slower_out_us(lead, now).min(faster_back_us) > self.tolerance_us()
    }

    /// Takes a pair, and returns the stop that it shows, if any.
    fn stop(&mut self, lead: Lead, is_payload: bool, now: Stamp) -> Option<Stop> {
        let after = self.running_until;
        if lead.gain_on(&self.quickest_out, now).as_micros() > LEAST_STOP_US as u128 {
            return Some(Stop { after, is_certain: true });
        }
        if !self.has_shifted(&lead, now) {
            self.learn(lead, is_payload, now);
            return None;
        }
        // A shift moves no deadline, so claims go on being refused until it is settled.
        let count = match self.shifts {
            // Cells that were under way together met the same queues.
            Some((_, ended, _)) if lead.sent < ended => return None,
            Some((last, _, count)) if lead.off_us(&last, &last) <= self.tolerance_us() => count + 1,
            // Queues come and go, and a stop stays as it is.
            Some((last, ..)) => {
                self.jitter_us += (lead.off_us(&last, &last) - self.jitter_us) / 4;
                1
            }
            None => 1,
        };
        self.shifts = Some((lead, now, count));
        (count >= SHIFTS_FOR_A_STOP).then_some(Stop { after, is_certain: false })
    }

    fn learn(&mut self, lead: Lead, is_payload: bool, now: Stamp) {
        if lead.sent >= self.latest.sent {
            (self.latest, self.shifts) = (lead, None);
        }
        let tolerance_us = self.tolerance_us();
        if self.slower_out_us(&lead, now) <= tolerance_us {
            self.running_until = self.running_until.max(lead.sent);
            let confirmed = self.unconfirmed.take_if(|(_, ended)| *ended <= lead.sent);
            self.quickest_back = confirmed.map_or(self.quickest_back, |(it, _)| it.quicker_back(self.quickest_back));
        }
        let off_us = lead.off_us(&self.quickest_out, &self.quickest_back);
        if is_payload {
            // One payload's detour or stop must not make room for itself.
            self.jitter_us += (off_us.min(tolerance_us) - self.jitter_us) / 16;
            if self.unconfirmed.is_none_or(|(other, _)| lead.back_us() > other.back_us()) {
                self.unconfirmed = Some((lead, now));
            }
        } else {
            self.jitter_us += (off_us - self.jitter_us) / i64::from(self.pairs.min(4));
            self.quickest_back = lead.quicker_back(self.quickest_back);
        }
        if lead.most_us <= self.quickest_out.most_us_at(lead.sent) {
            self.quickest_out = lead;
        }
        self.pairs = self.pairs.saturating_add(1);
    }
}

impl Leads {
    /// The date by which a cell that leaves now reaches the endpoint, unless it is late or the clocks have stopped.
    /// With nothing to go by it is 0, and the endpoint's refusal will give something.
    pub fn deadline_us(&self, now: Stamp) -> u64 {
        self.seen.as_ref().map_or(0, |seen| seen.latest.date(now).as_micros() as u64 + seen.tolerance_us() as u64)
    }

    pub fn forget(&mut self, now: Stamp) {
        *self = Self { seen: None, from: now };
    }

    /// Takes a pair of cells that ended at `now`. The first gives an event, and so does one that shows a stop.
    pub fn note(&mut self, lead: Lead, is_payload: bool, now: Stamp) -> Option<Event> {
        if lead.sent < self.from {
            return None;
        }
        let Some(seen) = &mut self.seen else {
            self.seen = Some(Seen::new(lead));
            return Some(Event::Lead { lead, stop: None });
        };
        let stop = Some(seen.stop(lead, is_payload, now)?);
        self.forget(now);
        Some(Event::Lead { lead, stop })
    }
}
