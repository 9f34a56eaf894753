//! One round trip or probe, from the client's side: its cells, their timings, and what it still lacks.
//!
//! It finishes with [`Timings`] in one place, when every cell has been counted in: each request cell was sent once and has a
//! hold, each reply cell was paired, and, under `echo`, a question that was made after it has reached the first anchor.
//! A flaw is never cleared, and is set before anything is sent or asked for a second time.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{LONGEST_PAIR_US, Timing, Timings};

use super::echo::Echo;
use super::pairs::{Arrival, Departure, Pairs};
use super::passage::{Crossing, Passage};
use super::{Event, Flaw, Trip};
use crate::frame::{Frame, Held};
use crate::message::{Assembly, Chunk, Chunks, chunk_count};
use crate::question::Answer;
use crate::shape::Shape;
use crate::timing::{Turn, own_stage_us, raw_us};

/// How much later than usual a list of holds or an echo may be. The reply has come, so nobody waits meanwhile.
const GRACE: Duration = Duration::from_millis(200);
/// What busy machines may add to an RTT that has never varied.
const STALL: Duration = Duration::from_millis(15);
/// How long a service is expected to take, until one has answered.
const FIRST_HOLD: Duration = Duration::from_millis(240);
/// Each query doubles the wait for the next, this many times, so that a late network gets no flood of them.
const MAX_DOUBLINGS: u32 = 5;
const LONGEST_USUAL_HOLD: Duration = Duration::from_secs(1);

/// What a circuit's flights share.
pub struct CircuitState {
    pub events: VecDeque<Event>,
    pub shape: Shape,
    /// No more payload leaves for the round trips below this.
    pub stopped_below: Trip,
    pub payload_held: bool,
    pub queries_held: bool,
    /// Smoothed figures. They set timers only.
    pub usual_rtt: Duration,
    pub usual_jitter: Duration,
    /// It follows a longer hold at once.
    pub usual_hold: Option<Duration>,
    /// `None` under `own`.
    pub echo: Option<Box<Echo>>,
}

impl CircuitState {
    pub fn grace(&self) -> Duration {
        self.usual_rtt + GRACE
    }

    /// How much later than usual a cell may be before it is asked after, or counts as lost.
    pub fn lateness(&self) -> Duration {
        4 * self.usual_jitter + self.usual_rtt / 8 + STALL
    }

    pub fn timeout(&self) -> Duration {
        self.usual_rtt + self.lateness()
    }

    fn patience(&self) -> Duration {
        self.timeout() + self.usual_hold.unwrap_or(FIRST_HOLD) * 5 / 4
    }

    /// How long after a later cell one may still come.
    fn overtaking(&self) -> Duration {
        2 * self.lateness()
    }

    fn learn(&mut self, rtt_us: u32, hold_us: Option<u32>) {
        let smooth = |usual: Duration, time: Duration| (usual * 3 + time) / 4;
        let rtt = Duration::from_micros(rtt_us.into());
        self.usual_jitter = smooth(self.usual_jitter, rtt.abs_diff(self.usual_rtt));
        self.usual_rtt = smooth(self.usual_rtt, rtt);
        if let Some(hold) = hold_us.map(|us| Duration::from_micros(us.into()).min(LONGEST_USUAL_HOLD)) {
            self.usual_hold = Some(smooth(self.usual_hold.unwrap_or(hold), hold).max(hold));
        }
    }
}

pub enum Cargo {
    Payload { request: Vec<u8>, tag: u64 },
    Probe,
}

/// What a flight is waiting for, and so what it does when it has waited too long.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaiting {
    /// Its request's turn to leave, or a probe's answer. Neither needs a timer.
    Turn,
    /// The reply; then it sends a query.
    Reply,
    /// The answer to a query; then it sends another.
    Status,
    /// Reply cells that the endpoint says have left; then they are lost.
    Stragglers,
    /// Holds or echoes, after the whole reply; then it finishes without.
    Timings,
}

/// A frame without payload that waits to be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ask {
    Query,
    Resend,
}

pub struct Flight {
    pub trip: Trip,
    pub cargo: Cargo,
    unsent: Chunks,
    cells: usize,
    pairs: Pairs,
    out: Crossing,
    back: Crossing,
    reply: Assembly,
    /// When the reply became whole.
    replied: Option<Stamp>,
    /// The endpoint's clock before the last of the reply's cells left.
    left_us: u64,
    /// The request's cells that have yet to be paired.
    unpaired: Chunks,
    flaw: Option<Flaw>,
    ask: Option<Ask>,
    doublings: u32,
    /// Whether a query has gone unanswered since the last status.
    overdue: bool,
    awaiting: Awaiting,
    due: Stamp,
    expires: Stamp,
    pub finished: bool,
}

impl Flight {
    pub fn new(trip: Trip, cargo: Cargo, expires: Stamp, shape: Shape) -> Self {
        Self {
            trip,
            unsent: Chunks::all_of(cargo.request(), shape),
            cells: chunk_count(cargo.request(), shape).into(),
            pairs: Pairs::default(),
            out: Crossing::default(),
            back: Crossing::default(),
            reply: Assembly::default(),
            replied: None,
            left_us: 0,
            unpaired: Chunks::all_of(cargo.request(), shape),
            cargo,
            flaw: None,
            ask: None,
            doublings: 0,
            overdue: false,
            awaiting: Awaiting::Turn,
            due: expires,
            expires,
            finished: false,
        }
    }

    pub fn is_probe(&self) -> bool {
        matches!(self.cargo, Cargo::Probe)
    }

    pub fn may_send(&self, shared: &CircuitState) -> bool {
        self.has_unsent() && (self.is_probe() || !shared.payload_held)
    }

    fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn unsent_cells(&self) -> usize {
        self.unsent.len()
    }

    pub fn needed_question(&self) -> Option<u32> {
        self.pairs.needed_question()
    }

    pub fn untimed_since(&self) -> Option<Stamp> {
        self.replied.filter(|_| !self.is_probe())
    }

    pub fn lacks_only_answers(&self) -> bool {
        self.replied.is_some() && self.unpaired.is_empty()
    }

    pub fn wants_resend(&self) -> bool {
        self.ask == Some(Ask::Resend)
    }

    pub fn has_query(&self) -> bool {
        self.ask == Some(Ask::Query)
    }

    fn may_ask(&self, shared: &CircuitState) -> bool {
        match self.ask {
            Some(Ask::Query) => !shared.queries_held,
            Some(Ask::Resend) => !shared.payload_held,
            None => false,
        }
    }

    pub fn deadline(&self, shared: &CircuitState) -> Stamp {
        if self.may_ask(shared) { Stamp::default() } else { self.due.min(self.expires) }
    }

    /// The next request cell's frame and tag. The caller makes the cell after its cue came, and sends it after `at`.
    pub fn next_cell(&mut self, cell: Departure, gap_us: u16, shared: &mut CircuitState) -> Option<(Frame<'_>, u64)> {
        let (now, trip, index) = (cell.at, self.trip, self.unsent.pop_first()?);
        let resend = usize::from(index) < self.pairs.sent.len();
        if !resend {
            self.pairs.sent.push(cell);
        }
        assert!(!resend || self.flaw.is_some(), "a resend without a flaw");
        if !self.has_unsent() && !self.is_probe() {
            self.wait(Awaiting::Reply, now + shared.patience());
        }
        let Cargo::Payload { request, tag } = &self.cargo else { return Some((Frame::Probe { trip }, 0)) };
        shared.events.push_back(Event::PayloadSent { trip, at: now, resend });
        Some((Frame::Request { trip, gap_us, chunk: Chunk::of(request, index, shared.shape) }, *tag))
    }

    pub fn next_ask(&mut self, shared: &CircuitState) -> Option<Frame<'static>> {
        self.may_ask(shared).then_some(())?;
        Some(match self.ask.take()? {
            Ask::Query => Frame::Query { trip: self.trip },
            Ask::Resend => Frame::Resend { trip: self.trip, wanted: Chunks::EVERY.without(self.reply.received()) },
        })
    }

    /// Takes an answer from the first anchor.
    pub fn answered(&mut self, answer: &Answer, shared: &mut CircuitState) {
        let before_us = self.pairs.sum_us();
        self.pairs.echo(answer).unwrap_or_else(|flaw| self.spoil(flaw, shared));
        self.settle(before_us, shared);
    }

    /// Takes a frame from the endpoint, whose payload cells are `gap` apart.
    pub fn receive(&mut self, cell: Arrival, frame: Frame<'_>, gap: Duration, shared: &mut CircuitState) {
        let before_us = self.pairs.sum_us();
        match frame {
            Frame::Reply { held, chunk, .. } if self.is_sent() && self.reply.add(chunk, shared.shape) => {
                self.reply_cell(cell, held, chunk, shared);
                self.await_echo(cell, gap, shared);
            }
            Frame::Holds { first, held, .. } if self.is_sent() && usize::from(first) + held.len() <= self.cells => {
                (first.into()..).zip(held).for_each(|(index, held)| self.pair(cell, index, held, shared));
                // It has no payload, but only an echo shows that its stamps have not wrapped.
                self.await_echo(cell, gap, shared);
            }
            Frame::Status { received, replied, .. } if self.awaiting == Awaiting::Status => {
                self.status(cell.now, received, replied, shared);
            }
            _ => {}
        }
        self.settle(before_us, shared);
    }

    fn reply_cell(&mut self, cell: Arrival, held: Held, chunk: Chunk<'_>, shared: &mut CircuitState) {
        let now = cell.now;
        if self.reply.received().len() == 1 && !self.is_probe() {
            shared.events.push_back(Event::ReplyBegan { trip: self.trip });
        }
        // Any reply shows that the endpoint has the whole request.
        (self.unsent, self.ask) = (Chunks::default(), None);
        self.pair(cell, 0, held, shared);
        self.back.note(cell.left_us, raw_us(now));
        if self.flaw.is_none() {
            (self.out.arrived, self.back.arrived) = (self.cells as u32, self.back.arrived + 1);
        }
        if chunk.index == 0
            && self.flaw.is_none()
            && let Some(rtt_us @ ..LONGEST_PAIR_US) = own_stage_us(now, self.pairs.sent[0].at, Turn::held(held.hold_us))
        {
            shared.learn(rtt_us, (!self.is_probe()).then_some(held.hold_us));
        }
        (self.replied, self.left_us) = (self.reply.is_whole().then_some(now), self.left_us.max(cell.left_us));
        match (self.reply.is_whole(), chunk.index + 1 == chunk.count) {
            (true, _) => self.wait(Awaiting::Timings, now + shared.grace() + self.deferral(shared)),
            (false, true) => self.wait(Awaiting::Stragglers, now + shared.overtaking()),
            (false, false) => self.wait(Awaiting::Reply, now + shared.timeout()),
        }
        if self.reply.is_whole() && !self.is_probe() {
            shared.events.push_back(Event::Replied { trip: self.trip, reply: self.reply.take() });
        }
    }

    /// Times a request cell against an endpoint's cell.
    fn pair(&mut self, cell: Arrival, request_cell: usize, held: Held, shared: &mut CircuitState) {
        self.unpaired.remove(request_cell);
        let came_us = cell.left_us.wrapping_sub(held.hold_us.into());
        self.out.note(raw_us(self.pairs.sent[request_cell].at), came_us);
        self.pairs.request(request_cell, cell, held).unwrap_or_else(|flaw| self.spoil(flaw, shared));
    }

    /// How long the question after its reply may go unanswered. Only payload with one cell each way waits so.
    fn deferral(&self, shared: &CircuitState) -> Duration {
        let is_short = !self.is_probe() && self.cells == 1 && self.reply.received().len() == 1;
        shared.echo.as_ref().filter(|_| is_short).map_or(Duration::ZERO, |echo| echo.deferral())
    }

    fn await_echo(&mut self, cell: Arrival, gap: Duration, shared: &mut CircuitState) {
        let deferral = self.deferral(shared);
        if let Some(echo) = shared.echo.as_mut().filter(|_| self.flaw.is_none()) {
            self.pairs.await_echo(cell, echo.next_number());
            echo.follow(cell.now, gap, self.reply.received().len(), self.reply.is_whole().then_some(deferral));
        }
    }

    fn status(&mut self, now: Stamp, received: Chunks, replied: bool, shared: &mut CircuitState) {
        let missing = Chunks::all_of(self.cargo.request(), shared.shape).without(received);
        let overdue = std::mem::take(&mut self.overdue);
        if self.flaw.is_none() {
            self.out.arrived = (self.cells - missing.len()) as u32;
        }
        // Queries that are answered in time meet loss, and no queue. Backing off would only use up the round trip's time.
        if !overdue && (replied || !missing.is_empty()) {
            self.doublings = 0;
        }
        if replied {
            // A status can overtake the reply.
            self.wait(Awaiting::Stragglers, now + shared.overtaking());
        } else if missing.is_empty() {
            self.wait(Awaiting::Reply, now + shared.patience() * (1 << self.doublings));
        } else if overdue {
            // The circuit has turned slow, and the request may yet come behind its query.
            self.wait(Awaiting::Reply, now + shared.timeout());
        } else if self.may_recover(shared) {
            self.unsent = missing;
            self.wait(Awaiting::Turn, self.expires);
        }
    }

    pub fn tick(&mut self, now: Stamp, shared: &mut CircuitState) {
        if now < self.due.min(self.expires) {
            return;
        }
        match self.awaiting {
            Awaiting::Timings => self.fail(self.lack().unwrap_or(Flaw::TimedOut), shared),
            _ if now >= self.expires => self.fail(Flaw::TimedOut, shared),
            Awaiting::Turn => {}
            Awaiting::Reply | Awaiting::Status => {
                self.overdue = self.awaiting == Awaiting::Status;
                shared.events.extend(self.overdue.then_some(Event::Unanswered));
                self.ask = Some(Ask::Query);
                self.wait(Awaiting::Status, now + shared.timeout() * (1 << self.doublings));
                self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
            }
            Awaiting::Stragglers => {
                self.ask = self.may_recover(shared).then_some(Ask::Resend);
                self.wait(Awaiting::Reply, now + shared.timeout());
            }
        }
    }

    /// Marks a loss, and ends the flight unless payload may be sent again.
    fn may_recover(&mut self, shared: &mut CircuitState) -> bool {
        self.spoil(Flaw::Lost, shared);
        if self.trip < shared.stopped_below {
            self.fail(Flaw::Lost, shared);
        }
        !self.finished
    }

    /// Ends a round trip that would need more payload to leave, from either end.
    pub fn stop_payload(&mut self, shared: &mut CircuitState) {
        if !self.is_probe() && (self.has_unsent() || self.ask == Some(Ask::Resend)) {
            self.fail(Flaw::Stopped, shared);
        }
    }

    pub fn awaits_reply(&self) -> bool {
        !self.is_probe() && self.replied.is_none()
    }

    /// Asks after its reply soon, however slow its service is.
    pub fn lose_patience(&mut self, now: Stamp, shared: &CircuitState) {
        if self.awaiting == Awaiting::Reply {
            self.due = self.due.min(now + shared.timeout());
        }
    }

    pub fn fail(&mut self, flaw: Flaw, shared: &mut CircuitState) {
        self.finish(Err(self.flaw.unwrap_or(flaw)), shared);
    }

    fn spoil(&mut self, flaw: Flaw, shared: &mut CircuitState) {
        if self.flaw.is_none() && !self.is_probe() {
            shared.events.push_back(Event::Spoiled { trip: self.trip, flaw });
        }
        self.flaw.get_or_insert(flaw);
        self.pairs.abandon();
    }

    /// What is missing, beside reply cells, before every cell has its timing.
    fn lack(&self) -> Option<Flaw> {
        (!self.unpaired.is_empty()).then_some(Flaw::Lost).or(self.needed_question().map(|_| Flaw::NoEcho))
    }

    /// `before_us` is the sum of its times before the latest news.
    fn settle(&mut self, before_us: u64, shared: &mut CircuitState) {
        let timing = if shared.echo.is_some() { Timing::Echo } else { Timing::Own };
        let timings = || self.pairs.timings(shared.shape, timing);
        match self.flaw {
            Some(flaw) if self.reply.is_whole() => self.fail(flaw, shared),
            None if self.reply.is_whole() && self.lack().is_none() => self.finish(Ok(timings()), shared),
            None if self.pairs.sum_us() != before_us && !self.is_probe() => {
                shared.events.push_back(Event::AtLeast {
                    trip: self.trip,
                    timings: timings(),
                    likely: self.pairs.likely(shared.shape),
                });
            }
            _ => {}
        }
    }

    fn finish(&mut self, outcome: Result<Timings, Flaw>, shared: &mut CircuitState) {
        let trip = self.trip;
        if !std::mem::replace(&mut self.finished, true) {
            shared.events.push_back(match self.cargo {
                Cargo::Probe => Event::Probed { trip, outcome },
                Cargo::Payload { .. } => Event::Finished {
                    trip,
                    outcome,
                    left_us: self.left_us,
                    passage: Passage { ways: [self.out, self.back] },
                },
            });
        }
    }

    pub fn has_begun(&self) -> bool {
        !self.pairs.sent.is_empty()
    }

    fn is_sent(&self) -> bool {
        self.pairs.sent.len() == self.cells
    }

    fn wait(&mut self, awaiting: Awaiting, due: Stamp) {
        (self.awaiting, self.due) = (awaiting, due);
    }
}

impl Cargo {
    fn request(&self) -> &[u8] {
        match self {
            Self::Payload { request, .. } => request,
            Self::Probe => &[],
        }
    }
}
