//! Timing a round trip by the far end's clock too, since a host can stop all of a virtual machine's own.
//!
//! A clock that stops only ever reads too little. So an interval that is *added* needs a clock that ran, and one that is
//! *subtracted* does not. The client's own timing adds her span and subtracts the endpoint's hold. Here the parts are
//! swapped: a cell that came to her and a later one from her are a pair whose span is the endpoint's, and whose hold is
//! hers. Every payload cell is put in a pair of each kind and the longer counts, so one running clock is enough.
//! `docs/proof.md` has the whole argument.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{Stage, StageTimes, Terms, Timings};

use super::Route;
use crate::create::Welcome;
use crate::frame::{Frame, Held, MOST_QUESTIONS, Unchecked};
use crate::timing::{drift_apart_us, far_rtt_us, pair_rtt_us, steady_us};

/// A quick cell is preferred to later ones for at most this long, since a stop of the far clock makes it seem quicker.
const PREFERRED: Duration = Duration::from_secs(10);
/// One way is taken to have become quicker, or a clock to have stopped, when it seems so by more than this.
const SHIFT_US: i64 = 1_000;
/// The later cell may meet a queue that the payload did not, so a round trip gets this many.
pub const LATER_CELLS: usize = 3;
/// A landmark's reading is compared only over a time in which it cannot have wrapped.
const UNWRAPPED_US: i64 = 1 << 31;

/// One cell's way between the ends, as each clock read it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Crossing {
    own: Stamp,
    /// The endpoint's date: no later than a backward cell left, and no earlier than a forward cell arrived.
    date_us: i64,
    /// The stamp of the first landmark that stamps, if any does.
    stamp_us: u32,
    /// How many of the endpoint's cells had come. It orders what a stopped clock cannot.
    heard: u64,
}

/// A cell of the client's that has left.
#[derive(Debug, Clone, Copy)]
pub struct Departure {
    pub at: Stamp,
    heard: u64,
}

impl Departure {
    /// Completes it from the `answer` that says how long it was held. The date and the hold were each cut to a microsecond.
    pub fn arrived(self, answer: Crossing, held: Held, stamper: Option<usize>) -> Crossing {
        let date_us = answer.date_us - i64::from(held.hold_us) + 1;
        Crossing { own: self.at, date_us, stamp_us: stamper.map_or(0, |hop| held.stamps[hop]), heard: self.heard }
    }
}

impl Crossing {
    /// The endpoint's date less her clock. It is higher for a quicker way back, and for a slower way out.
    fn lead_us(&self) -> i64 {
        self.date_us - steady_us(self.own)
    }

    /// Whether it is worth keeping in place of a `later` one, whose way was slower by this much.
    fn outdoes(&self, later: &Self, slower_us: i64) -> bool {
        !later.own.slept_since(self.own)
            && later.own.at_most_since(self.own) < PREFERRED
            && slower_us > drift_apart_us(later.own, self.own)
    }
}

/// At least the time that two cells took, by the endpoint's clock, and their time in the first stage by its landmark's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct FarTimes {
    rtt_us: u32,
    first_stage_us: u32,
}

impl FarTimes {
    /// Of a backward cell, and a forward cell that left after it had come.
    fn of(back: Crossing, out: Crossing) -> Self {
        let (span_us, stamped_us) = (out.date_us - back.date_us, out.stamp_us.wrapping_sub(back.stamp_us));
        let stage_span_us = if span_us < UNWRAPPED_US { i64::from(stamped_us) + 1 } else { span_us };
        let [rtt_us, first_stage_us] = [span_us, stage_span_us].map(|us| far_rtt_us(us, out.own, back.own));
        // If they took no time at all, the endpoint's clock has stopped, and bears nothing out.
        Self { rtt_us: if rtt_us == 0 { u32::MAX } else { rtt_us }, first_stage_us }
    }

    fn max(self, other: Self) -> Self {
        Self { rtt_us: self.rtt_us.max(other.rtt_us), first_stage_us: self.first_stage_us.max(other.first_stage_us) }
    }

    /// Later stages are timed by steady landmarks alone.
    fn raise(self, own: Timings) -> Timings {
        let mut stages = own.stages.to_vec();
        stages
            .iter_mut()
            .take(usize::from(!super::planted::weakens_first_stage()))
            .for_each(|first_us| *first_us = self.first_stage_us.max(*first_us));
        // Stages rest on no clock of the endpoint's, so one that has stopped neither bars nor lengthens them.
        let far_us = if self.rtt_us == u32::MAX && !stages.is_empty() { 0 } else { self.rtt_us };
        // They hold each payload cell's whole way, so that took no longer than they did.
        let far_us = far_us.min(stages.iter().copied().reduce(u32::saturating_add).unwrap_or(u32::MAX));
        Timings { rtt_us: own.rtt_us.max(far_us), stages: StageTimes::new(&stages), ..own }
    }
}

/// The client's timing of a forward cell, and a backward cell that left after it had arrived. `None` if her clock stopped.
fn own_rtt_us(out: Crossing, back: Crossing) -> Option<u32> {
    pair_rtt_us(back.own, out.own, (back.date_us - out.date_us).clamp(0, u32::MAX.into()) as u32)
}

/// The same pair's time beyond the first stage, by the clock of the landmark that ends it.
fn later_stages_us(out: Crossing, back: Crossing) -> u32 {
    let hold = date(back.date_us - out.date_us);
    far_rtt_us(i64::from(back.stamp_us.wrapping_sub(out.stamp_us)) + 1, Stamp::default() + hold, Stamp::default())
}

/// The crossings of one round trip, and those that it is paired with.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Crossings {
    /// The quickest cell each way, of those that were known shortly before the request left.
    back_before: Option<Crossing>,
    out_before: Option<Crossing>,
    /// The worst of the request's cells.
    request: FarTimes,
    reply: Vec<Crossing>,
    /// How many of the endpoint's cells had come by its end.
    heard: u64,
}

impl Crossings {
    pub(super) fn add_request(&mut self, out: Crossing) {
        self.request = self.back_before.map_or(self.request, |back| self.request.max(FarTimes::of(back, out)));
    }

    pub(super) fn add_reply(&mut self, back: Crossing) {
        self.reply.push(back);
    }

    /// Her `own` times, raised to what the far clock shows of the way out. `None` if no cell had come before it.
    pub fn way_out(&self, own: Timings) -> Option<Timings> {
        self.back_before.map(|_| self.request.raise(own))
    }
}

struct Question {
    number: u32,
    left: Departure,
    checked: bool,
}

/// What a circuit has seen of its endpoint's clock.
#[derive(Default)]
pub struct Dates {
    /// If legs are timed, only questions and their answers are fit to compare clocks by. Other cells may wait for tokens.
    time_legs: bool,
    /// Whether the endpoint's clock is known never to stop.
    is_steady: bool,
    heard: u64,
    date_lead_us: i64,
    opened_us: i64,
    /// The latest word of the date, which may be the welcome's.
    told: Option<Crossing>,
    /// The latest cell each way that is fit, and the quickest of late.
    back: Option<(Crossing, Crossing)>,
    out: Option<(Crossing, Crossing)>,
    /// The answer to the latest question.
    answer: Option<Crossing>,
    /// What the latest questions and their answers took, from each end to the clock that bears out its leg.
    latest_us: [Option<[u32; 2]>; LATER_CELLS],
    questions: VecDeque<Question>,
    asked: u32,
    /// When a question is to leave.
    pub(super) due: Option<Stamp>,
    pub(super) wants_check: bool,
    /// The date up to which third clocks have checked the endpoint's, and how far its latest cell was past that.
    checked_us: i64,
    unchecked: Duration,
    /// When a cell last came sooner than her clock can account for.
    stop_seen: Option<Stamp>,
}

impl Dates {
    pub(super) fn new(route: &Route) -> Self {
        Self { time_legs: route.time_legs, is_steady: route.steady_endpoint, ..Self::default() }
    }

    pub(super) fn welcomed(&mut self, now: Stamp, welcome: &Welcome) {
        self.told = Some(Crossing { own: now, date_us: welcome.date.us(), stamp_us: 0, heard: 0 });
        (self.date_lead_us, self.opened_us) = (welcome.date_lead_us, welcome.date.us());
    }

    /// Takes a cell from the endpoint.
    pub(super) fn came(&mut self, now: Stamp, date_us: i64, unchecked: Unchecked, stamp_us: u32) -> Crossing {
        self.heard += 1;
        // An arrival's date is rounded up, and this one down.
        let checked_us = unchecked.us().map_or(0, |us| date_us - i64::from(us) + i64::from(us == 0));
        self.checked_us = self.checked_us.max(checked_us);
        self.unchecked = unchecked.us().map_or(Unchecked::LONGEST, |us| Duration::from_micros(us.into()));
        let back = Crossing { own: now, date_us, stamp_us, heard: self.heard };
        self.note_stop(self.out.map(|(latest, _)| latest), back);
        self.told = Some(back);
        // A late notice must not stand in for a question, and so make the next round trip late.
        let is_late = |(_, best): (Crossing, Crossing)| {
            best.lead_us() - back.lead_us() > SHIFT_US + drift_apart_us(now, best.own)
        };
        if !self.time_legs && !self.back.is_some_and(is_late) {
            self.came_fit(back);
        }
        back
    }

    fn came_fit(&mut self, back: Crossing) {
        let kept = self.back.map(|(_, best)| best).filter(|best| best.outdoes(&back, best.lead_us() - back.lead_us()));
        self.back = Some((back, kept.unwrap_or(back)));
    }

    /// Takes the `answer` to the first cell of a request or probe.
    pub(super) fn answered(&mut self, out: Crossing, answer: Crossing) {
        self.note_stop(Some(out), answer);
        if !self.time_legs {
            self.went(out, answer);
            self.came_fit(answer);
        }
    }

    fn note_stop(&mut self, out: Option<Crossing>, back: Crossing) {
        if out.is_some_and(|out| own_rtt_us(out, back).is_none()) {
            self.stop_seen = Some(back.own);
        }
    }

    fn went(&mut self, out: Crossing, answer: Crossing) {
        // A stop makes one way seem quicker, and the other way's earlier cells with it. They must not hide the next stop.
        if self.out.is_some_and(|(_, best)| out.lead_us() + SHIFT_US < best.lead_us()) {
            self.back = Some((answer, answer));
        }
        if self.time_legs && self.back.is_some_and(|(_, best)| answer.lead_us() > best.lead_us() + SHIFT_US) {
            self.out = self.out.map(|(latest, _)| if latest.own > out.own { (latest, latest) } else { (out, out) });
        }
        if self.out.is_none_or(|(latest, _)| (latest.heard, latest.own) <= (out.heard, out.own)) {
            let kept = self.out.map(|(_, best)| best).filter(|best| best.outdoes(&out, out.lead_us() - best.lead_us()));
            self.out = Some((out, kept.unwrap_or(out)));
        }
    }

    pub(super) fn depart(&self, now: Stamp) -> Departure {
        Departure { at: now, heard: self.heard }
    }

    /// Begins the record of a round trip whose first cell is leaving. Its reply makes a question that can wait needless.
    pub(super) fn begin(&mut self, now: Stamp) -> Crossings {
        self.wants_check &= self.due.take_if(|due| !self.time_legs && *due > now).is_none();
        let best = |kept: Option<(Crossing, Crossing)>| kept.map(|(_, best)| best);
        Crossings { back_before: best(self.back), out_before: best(self.out), ..Crossings::default() }
    }

    pub(super) fn end(&self, crossings: Crossings) -> Box<Crossings> {
        Box::new(Crossings { heard: self.heard, ..crossings })
    }

    /// Makes the question that is leaving.
    pub(super) fn ask(&mut self, now: Stamp) -> Frame<'static> {
        let checked = std::mem::take(&mut self.wants_check) && !self.is_steady;
        (self.due, self.asked) = (None, self.asked.wrapping_add(1));
        self.questions.truncate(MOST_QUESTIONS - 1);
        self.questions.push_front(Question { number: self.asked, left: self.depart(now), checked });
        Frame::When { number: self.asked, checked }
    }

    pub(super) fn told_date(
        &mut self,
        number: u32,
        answer: Crossing,
        held: Held,
        stamper: Option<usize>,
    ) -> Option<()> {
        let index = self.questions.iter().position(|question| question.number == number)?;
        let Question { left, checked, .. } = self.questions.remove(index)?;
        let out = left.arrived(answer, held, stamper);
        if checked {
            self.checked_us = self.checked_us.max(out.date_us);
        }
        self.note_stop(Some(out), answer);
        self.went(out, answer);
        self.came_fit(answer);
        if self.out.is_some_and(|(latest, _)| latest == out) {
            self.answer = Some(answer);
        }
        let first_stage_us = pair_rtt_us(answer.own, out.own, answer.stamp_us.wrapping_sub(out.stamp_us));
        self.latest_us.rotate_right(1);
        self.latest_us[0] = match stamper {
            Some(_) => first_stage_us.map(|us| [us, later_stages_us(out, answer)]),
            None => own_rtt_us(out, answer).map(|us| [us; 2]),
        };
        Some(())
    }

    /// Since when the clocks may have drifted apart, for a round trip that leaves now. `None` if it could not be borne out.
    pub fn compared(&self) -> Option<Stamp> {
        let (back, _) = self.back?;
        if self.time_legs { self.out.map(|(out, _)| out.own.min(back.own)) } else { Some(back.own) }
    }

    /// Tells one forward cell whose arrival is known from the next.
    pub fn edition(&self) -> Option<Stamp> {
        self.out.map(|(latest, _)| latest.own)
    }

    /// The latest forward cell whose arrival is known.
    pub fn last_arrival(&self) -> Option<Crossing> {
        self.out.map(|(latest, _)| latest)
    }

    /// Whether the endpoint has said that third clocks show no stop of its own before a cell arrived, or that it reaches
    /// none. It ends its circuits when they do show one.
    pub fn is_checked(&self, arrival: Crossing) -> bool {
        self.is_steady || arrival.date_us <= self.checked_us
    }

    /// About how long an answer would now wait for that.
    pub fn check_time(&self) -> Duration {
        self.unchecked * u32::from(!self.is_steady)
    }

    /// Times that hold if either end's clock ran throughout, given the client's `own`. `None` until the arrival of a cell
    /// that left after the round trip's end is known. Each later cell gives times that hold as well.
    pub fn bear_out(&self, own: Timings, crossings: &Crossings, terms: &Terms) -> Option<Timings> {
        let (after, _) = self.out.filter(|(latest, _)| latest.heard >= crossings.heard)?;
        let way_back = crossings.reply.iter().map(|&back| FarTimes::of(back, after)).reduce(FarTimes::max)?;
        let timings = way_back.raise(crossings.way_out(own)?);
        if !self.time_legs {
            return Some(timings);
        }
        let (around_entry, out, answer) =
            (FarTimes::of(crossings.back_before?, after), crossings.out_before?, self.answer?);
        let around_us = match own.stages.is_empty() {
            true => [around_entry.rtt_us, own_rtt_us(out, answer).unwrap_or(0)],
            false => [around_entry.first_stage_us, later_stages_us(out, answer)],
        };
        self.raise_legs(timings, around_us, terms)
    }

    /// Only one clock times each leg. The first steady landmark's, or else the other end's, timed a pair of cells around that
    /// leg's exchanges, and saw it take longer by all that the first lost. So the first lost no more than that pair took
    /// beyond light's time. The circuit's quickest pair will not do in place of that, since relays can keep delay in reserve.
    fn raise_legs(&self, own: Timings, around_us: [u32; 2], terms: &Terms) -> Option<Timings> {
        // Each least time was rounded up.
        let light_us =
            |stages: &[Stage]| stages.iter().map(|stage| stage.least_rtt_us().saturating_sub(1)).sum::<u32>();
        let least_us = match own.stages.is_empty() {
            true => [terms.least_rtt_us().saturating_sub(1); 2],
            false => <[_; 2]>::from(terms.stages().split_at_checked(1)?).map(light_us),
        };
        let [entry_lost_us, exit_lost_us] = [0, 1].map(|end| around_us[end].saturating_sub(least_us[end]));
        Some(Timings {
            entry_rtt_us: Some(own.entry_rtt_us?.saturating_add(entry_lost_us)),
            exit_rtt_us: Some(own.exit_rtt_us?.saturating_add(if self.is_steady { 0 } else { exit_lost_us })),
            ..own
        })
    }

    /// What a round trip with these times of her own is likely to be raised to. It is advice, and never proof.
    pub fn forecast(&self, probe: Timings, terms: &Terms) -> Timings {
        // Until a question has been answered, the probe's own time will do, less its waits for tokens.
        let [entry_us, exit_us] = [probe.entry_rtt_us, probe.exit_rtt_us].map(|us| us.unwrap_or(0));
        let whole_us = probe.rtt_us.saturating_sub(entry_us).saturating_sub(exit_us);
        let first_us = probe.stages.first().map(|us| us.saturating_sub(entry_us));
        let own_us = first_us.map_or([whole_us; 2], |us| [us, whole_us.saturating_sub(us)]);
        self.raise_legs(probe, self.latest_us.into_iter().flatten().min().unwrap_or(own_us), terms).unwrap_or(probe)
    }

    /// Whether her clock has certainly stopped since about then. That only names a cause: no proof rests on it.
    pub fn stopped_since(&self, earlier: Stamp) -> bool {
        self.stop_seen.is_some_and(|seen| earlier <= seen)
    }

    /// The endpoint's steady clock as the circuit opened, and at this date.
    pub fn readings_ms(&self, date: Duration) -> [i64; 2] {
        [self.opened_us, date.as_micros() as i64].map(|us| us.saturating_sub(self.date_lead_us) / 1_000)
    }

    /// The date at which the endpoint's steady clock read so. Each circuit's dates start from its wall clock.
    pub fn at_reading(&self, steady: Duration) -> Duration {
        date(i64::try_from(steady.as_micros()).unwrap_or(0).saturating_add(self.date_lead_us))
    }

    /// The endpoint's date is no earlier than this at `now`, unless its own clock has stopped.
    pub fn earliest(&self, now: Stamp) -> Option<Duration> {
        let told = self.told?;
        Some(date(steady_us(now) + told.lead_us() - drift_apart_us(now, told.own)))
    }

    /// It was no later than this when the last forward cell whose arrival is known left, nor is it now, unless her clock
    /// has stopped since.
    pub fn latest(&self, now: Stamp) -> Option<Duration> {
        let (out, _) = self.out?;
        Some(date(steady_us(now) + out.lead_us() + drift_apart_us(now, out.own)))
    }
}

fn date(us: i64) -> Duration {
    Duration::from_micros(us.try_into().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_endpoint_bars_a_whole_rtt_and_leaves_a_staged_one_as_measured() {
        let at = |own_ms, date_us, stamp_us| Crossing {
            own: Stamp::default() + Duration::from_millis(own_ms),
            date_us,
            stamp_us,
            heard: 0,
        };
        let far = FarTimes::of(at(0, 0, 0), at(1_000, 754_000, 1_029_000));
        let whole = Timings { rtt_us: 54_000, entry_rtt_us: None, exit_rtt_us: None, stages: StageTimes::None };
        let staged = Timings { stages: StageTimes::new(&[29_000, 25_000]), ..whole };
        assert_eq!([whole, staged].map(|own| far.raise(own).rtt_us), [u32::MAX, 54_000]);
        // A slow cell with no payload is in the endpoint's time, and in no later stage's.
        let slow = FarTimes { rtt_us: 70_000, first_stage_us: 30_000 };
        assert_eq!([whole, staged].map(|own| slow.raise(own).rtt_us), [70_000, 55_000]);
    }
}
