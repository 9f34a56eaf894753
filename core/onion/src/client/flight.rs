//! One round trip or probe, from the client's side: its cells, their timings, and what it still lacks.
//!
//! [`Timings`] are made in one place, when every cell has been counted in: each request cell was sent once and has a
//! hold, each reply cell was paired, and, if legs are timed, each has its ack or token and the trailer has come.
//! A flaw is never cleared, and is set before anything is sent or asked for a second time.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{StageTimes, Timings};

use super::dates::{Crossing, Crossings, Dates, Departure};
use super::{Event, Flaw, Trip};
use crate::frame::{Frame, Held};
use crate::message::{Assembly, Chunk, Chunks, chunk_count};
use crate::stamping::{STAMPERS, Stamps};
use crate::timing::{pair_rtt_us, stage_rtt_us};

/// How much later than usual an ack, a hold or a trailer may be. The reply has come, so nobody waits meanwhile.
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
    pub time_legs: bool,
    pub stamping: [bool; STAMPERS],
    pub payload_stopped: bool,
    pub payload_held: bool,
    pub queries_held: bool,
    /// Smoothed figures. They set timers only.
    pub usual_rtt: Duration,
    pub usual_jitter: Duration,
    /// It follows a longer hold at once.
    pub usual_hold: Option<Duration>,
    pub dates: Dates,
}

impl CircuitState {
    /// The hop whose landmark ends the first stage.
    pub fn first_stamper(&self) -> Option<usize> {
        self.stamping.iter().position(|stamps| *stamps)
    }

    pub fn grace(&self) -> Duration {
        self.usual_rtt + GRACE
    }

    /// How much later than usual a cell may be before it is asked after, or counts as lost.
    fn lateness(&self) -> Duration {
        4 * self.usual_jitter + self.usual_rtt / 8 + STALL
    }

    pub fn timeout(&self) -> Duration {
        self.usual_rtt + self.lateness()
    }

    fn patience(&self) -> Duration {
        self.timeout() + self.usual_hold.unwrap_or(FIRST_HOLD) * 5 / 4
    }

    /// How long after a later cell one may still come. On timed legs it may wait for its token.
    fn overtaking(&self) -> Duration {
        if self.time_legs { self.grace() } else { 2 * self.lateness() }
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

/// A cell from the endpoint, whose every layer has opened.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub now: Stamp,
    pub stamps: Stamps,
    /// The entry leg's RTT, if it came with a token.
    pub leg_us: Option<u32>,
    pub crossing: Crossing,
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
    /// Acks, holds or the trailer, after the whole reply; then it finishes without.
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
    /// When each request cell first left.
    sent: Vec<Departure>,
    crossings: Crossings,
    reply: Assembly,
    /// When the reply became whole.
    replied: Option<Stamp>,
    /// Whether the request's cells after the first have been paired.
    has_holds: bool,
    unacked: u32,
    rtt_us: u32,
    /// Each stage has its own worst pair.
    stage_rtt_us: [u32; STAMPERS + 1],
    entry_rtt_us: u32,
    exit_rtt_us: Option<u32>,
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
    pub fn new(trip: Trip, cargo: Cargo, expires: Stamp) -> Self {
        Self {
            trip,
            unsent: Chunks::all_of(cargo.request()),
            sent: Vec::new(),
            crossings: Crossings::default(),
            reply: Assembly::default(),
            replied: None,
            has_holds: chunk_count(cargo.request()) == 1,
            cargo,
            unacked: 0,
            rtt_us: 0,
            stage_rtt_us: [0; _],
            entry_rtt_us: 0,
            exit_rtt_us: None,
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

    pub fn untimed_since(&self) -> Option<Stamp> {
        self.replied.filter(|_| !self.is_probe())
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

    /// The next request cell's frame and tag. The caller sends it after `now`.
    pub fn next_cell(&mut self, now: Stamp, gap_us: u16, shared: &mut CircuitState) -> Option<(Frame<'_>, u64)> {
        let (trip, index) = (self.trip, self.unsent.pop_first()?);
        let resend = usize::from(index) < self.sent.len();
        if self.sent.is_empty() {
            self.crossings = shared.dates.begin(now);
        }
        if !resend {
            self.sent.push(shared.dates.depart(now));
        }
        assert!(!resend || self.flaw.is_some(), "a resend without a flaw");
        self.unacked += 1;
        if !self.has_unsent() && !self.is_probe() {
            self.wait(Awaiting::Reply, now + shared.patience());
        }
        let Cargo::Payload { request, tag } = &self.cargo else { return Some((Frame::Probe { trip }, 0)) };
        shared.events.push_back(Event::PayloadSent { trip, at: now, resend });
        Some((Frame::Request { trip, gap_us, chunk: Chunk::of(request, index) }, *tag))
    }

    pub fn next_ask(&mut self, shared: &CircuitState) -> Option<Frame<'static>> {
        self.may_ask(shared).then_some(())?;
        Some(match self.ask.take()? {
            Ask::Query => Frame::Query { trip: self.trip },
            Ask::Resend => Frame::Resend { trip: self.trip, wanted: Chunks::EVERY.without(self.reply.received()) },
        })
    }

    pub fn acked(&mut self, leg_us: u32, shared: &mut CircuitState) {
        self.unacked = self.unacked.saturating_sub(1);
        self.entry_rtt_us = self.entry_rtt_us.max(leg_us);
        self.settle(shared);
    }

    /// Takes a frame from the endpoint.
    pub fn receive(&mut self, cell: Arrival, frame: Frame<'_>, shared: &mut CircuitState) {
        match frame {
            Frame::Reply { held, chunk, .. } => self.reply_cell(cell, held, chunk, shared),
            Frame::Holds { held, .. } if self.is_sent() && held.len() + 1 == self.sent.len() => {
                for (later, held) in held.into_iter().enumerate() {
                    self.pair(cell, later + 1, held, shared);
                }
                self.has_holds = true;
            }
            Frame::Trailer { exit_rtt_us: None, .. } => self.spoil(Flaw::NoToken, shared),
            Frame::Trailer { exit_rtt_us, .. } => self.exit_rtt_us = self.exit_rtt_us.max(exit_rtt_us),
            Frame::Status { received, replied, .. } if self.awaiting == Awaiting::Status => {
                self.status(cell.now, received, replied, shared);
            }
            _ => {}
        }
        self.settle(shared);
    }

    fn reply_cell(&mut self, cell: Arrival, held: Held, chunk: Chunk<'_>, shared: &mut CircuitState) {
        let Arrival { now, leg_us, .. } = cell;
        if !self.is_sent() || !self.reply.add(chunk) {
            return;
        }
        // Any reply shows that the endpoint has the whole request.
        (self.unsent, self.ask) = (Chunks::default(), None);
        if let Some(rtt_us) = self.pair(cell, 0, held, shared).filter(|_| chunk.index == 0 && self.flaw.is_none()) {
            shared.learn(rtt_us, (!self.is_probe()).then_some(held.hold_us));
        }
        self.crossings.add_reply(cell.crossing);
        shared.dates.answered(self.sent[0].arrived(cell.crossing, held, shared.first_stamper()), cell.crossing);
        self.replied = self.reply.is_whole().then_some(now);
        match leg_us {
            Some(leg_us) => self.entry_rtt_us = self.entry_rtt_us.max(leg_us),
            None if shared.time_legs => self.spoil(Flaw::NoToken, shared),
            None => {}
        }
        match (self.reply.is_whole(), chunk.index + 1 == chunk.count) {
            (true, _) => self.wait(Awaiting::Timings, now + shared.grace()),
            (false, true) => self.wait(Awaiting::Stragglers, now + shared.overtaking()),
            (false, false) => self.wait(Awaiting::Reply, now + shared.timeout()),
        }
        if self.reply.is_whole() && !self.is_probe() {
            shared.events.push_back(Event::Replied { trip: self.trip, reply: self.reply.take() });
        }
    }

    /// Times a request cell against an endpoint's cell.
    fn pair(&mut self, cell: Arrival, request_cell: usize, held: Held, shared: &mut CircuitState) -> Option<u32> {
        self.crossings.add_request(self.sent[request_cell].arrived(cell.crossing, held, shared.first_stamper()));
        let (sent, stampers) = (self.sent[request_cell].at, (0..STAMPERS).filter(|&hop| shared.stamping[hop]));
        let between_us = stampers.map(|hop| cell.stamps[hop].wrapping_sub(held.stamps[hop]));
        let stages = stage_rtt_us(cell.now, sent, between_us, held.hold_us);
        let Some((rtt_us, stages)) = pair_rtt_us(cell.now, sent, held.hold_us).zip(stages) else {
            self.spoil(Flaw::Impossible, shared);
            return None;
        };
        let stages = super::planted::weaken(stages, &mut self.stage_rtt_us, rtt_us >= self.rtt_us, held.hold_us);
        self.rtt_us = self.rtt_us.max(rtt_us);
        self.stage_rtt_us = std::array::from_fn(|stage| self.stage_rtt_us[stage].max(stages[stage]));
        Some(rtt_us)
    }

    fn status(&mut self, now: Stamp, received: Chunks, replied: bool, shared: &mut CircuitState) {
        let missing = Chunks::all_of(self.cargo.request()).without(received);
        let overdue = std::mem::take(&mut self.overdue);
        // Queries that are answered in time meet loss, and no queue. Backing off would only use up the round trip's time.
        if !overdue && (replied || !missing.is_empty()) {
            self.doublings = 0;
        }
        if replied {
            // A status waits for no token, so it can overtake the reply.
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
            Awaiting::Timings => self.fail(self.lack(shared).unwrap_or(Flaw::TimedOut), shared),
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
        if shared.payload_stopped {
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

    pub fn fail(&mut self, flaw: Flaw, shared: &mut CircuitState) {
        self.finish(Err(self.flaw.unwrap_or(flaw)), shared);
    }

    fn spoil(&mut self, flaw: Flaw, shared: &mut CircuitState) {
        if self.flaw.is_none() && !self.is_probe() {
            shared.events.push_back(Event::Spoiled { trip: self.trip, flaw });
        }
        self.flaw.get_or_insert(flaw);
    }

    /// What is missing, beside reply cells, before every cell has its timing.
    fn lack(&self, shared: &CircuitState) -> Option<Flaw> {
        let legs = [(self.unacked > 0, Flaw::NoAck), (self.exit_rtt_us.is_none(), Flaw::NoTrailer)];
        let legs = legs.into_iter().find_map(|(lacks, flaw)| (shared.time_legs && lacks).then_some(flaw));
        (!self.has_holds).then_some(Flaw::Lost).or(legs)
    }

    fn settle(&mut self, shared: &mut CircuitState) {
        if !self.reply.is_whole() {
            return;
        }
        if let Some(flaw) = self.flaw {
            self.fail(flaw, shared);
        } else if self.lack(shared).is_none() {
            let leg = |us: Option<u32>| us.filter(|_| shared.time_legs);
            let (entry_rtt_us, exit_rtt_us) = (leg(Some(self.entry_rtt_us)), leg(self.exit_rtt_us));
            let stampers = shared.stamping.iter().filter(|stamps| **stamps).count();
            let stages = StageTimes::new(&self.stage_rtt_us[..=stampers]);
            self.finish(Ok(Timings { rtt_us: self.rtt_us, entry_rtt_us, exit_rtt_us, stages }), shared);
        }
    }

    fn finish(&mut self, outcome: Result<Timings, Flaw>, shared: &mut CircuitState) {
        let trip = self.trip;
        if !std::mem::replace(&mut self.finished, true) {
            let crossings = shared.dates.end(std::mem::take(&mut self.crossings));
            shared.events.push_back(match self.cargo {
                Cargo::Probe => Event::Probed { trip, outcome, crossings },
                Cargo::Payload { .. } => Event::Finished { trip, outcome, crossings },
            });
        }
    }

    fn is_sent(&self) -> bool {
        self.sent.len() == usize::from(chunk_count(self.cargo.request()))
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
