//! The client's end of one circuit.

mod build;
mod echo;
mod event;
mod flight;
mod handshake_times;
mod pairs;
mod passage;
mod planted;
mod riding;
mod route;
mod transmit;

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::{Stamp, prefetch};
use alibi_proof::{MOST_RELAYS, Timing, Timings};
use rand::prelude::*;

use self::build::{Builder, Welcomed};
pub use self::echo::Cueing;
use self::echo::Echo;
pub use self::event::{Ending, Event, Flaw, LinkLoss};
use self::flight::{Cargo, CircuitState, Flight};
use self::handshake_times::HandshakeTimes;
use self::pairs::Arrival;
pub use self::passage::Passage;
pub use self::route::Route;
use self::transmit::Onion;
use crate::crowd::{Advice, Tolerance};
pub use crate::frame::Trip;
use crate::frame::{Frame, Left, frames};
pub use crate::hop::{Cause, Hop};
use crate::layer::{CELL, Note};
use crate::link::Signal;
use crate::pace::Pacer;
use crate::packet::{Cell, Kind, get, parse_header};
use crate::question::Answer;
use crate::stamping::Stamps;
use crate::{Binding, IDLE_TIMEOUT, LinkId, MAX_MESSAGE_BYTES, SendError, WINDOW, control, create};

/// How long a new circuit's first cell waits for something to carry. The endpoint sends nothing before it.
const CONFIRM_DELAY: Duration = Duration::from_millis(20);
/// The client gives up an idle circuit this much sooner than the other hops do.
const IDLE_MARGIN: Duration = Duration::from_secs(30);
/// A probe's time-out, as a multiple of the time after which a cell is late.
const PROBE_GRACES: u32 = 5;
/// A ping that has been unanswered for this long may be forgotten.
const PING_LIFE: Duration = Duration::from_secs(3);
/// Requests tell the endpoint the gap in 16 bits of microseconds.
const LONGEST_GAP: Duration = Duration::from_micros(u16::MAX as u64);

/// One circuit, from its create to its end.
///
/// Drive it so: after any call, drain [`next_event`](Self::next_event); then [`transmit`](Self::transmit); drain
/// again; sleep until [`deadline`](Self::deadline), and [`tick`](Self::tick). Only `transmit` hands out packets,
/// so a client can always act on an event before the next cell leaves. Under `echo`, all the time from a cell's arrival
/// to the next `transmit` counts as time on the way.
pub struct ClientCircuit {
    state: State,
    onion: Onion,
    rng: StdRng,
    shared: CircuitState,
    /// In order of their numbers.
    flights: VecDeque<Flight>,
    next_trip: Trip,
    pacer: Pacer,
    pings: [Ping; MOST_RELAYS],
    outbound: control::Outbound,
    inbound: control::Inbound,
    /// When a cell must leave even if it is empty.
    confirm_by: Option<Stamp>,
    stop_due: Option<Stamp>,
    /// The endpoint is to stop the round trips below this.
    told_below: Trip,
    last_sent: Stamp,
    prompt: bool,
    /// The packets that have left or come beside round trips and their questions, since that was last asked.
    upkeep: u32,
    far_reading: Option<(u64, Stamp)>,
    /// The first anchor's clock in its latest answer, and when that came.
    answer_reading: Option<(u64, Stamp)>,
    /// The time that her clock has missed by that one, since the endpoint was last heard.
    missed_us: u64,
    handshake: Option<Box<HandshakeTimes>>,
    /// Her cells say how long after this they left, unless she has no tolerance for them.
    built: Stamp,
    tolerance: Option<Tolerance>,
    advice: Option<Advice>,
}

enum State {
    Building(Box<Builder>),
    Open,
    /// The destroy cell has yet to leave.
    Closing,
    Closed,
}

#[derive(Default)]
struct Ping {
    wanted: bool,
    /// The value of the first that is unanswered and of the latest, and when each left. Behind a long queue, the first
    /// is answered only after others have left.
    sent: [Option<(u32, Stamp)>; 2],
}

impl Ping {
    fn leave(&mut self, value: u32, now: Stamp) {
        let first = self.sent[0].filter(|(_, left)| now < *left + PING_LIFE).or(self.sent[1]);
        (self.wanted, self.sent) = (false, [first, Some((value, now))]);
    }

    /// When the ping with this value left. It is answered once, and those before it count as lost.
    fn answered(&mut self, value: u32) -> Option<Stamp> {
        let place = self.sent.iter().rposition(|sent| sent.is_some_and(|(ours, _)| ours == value))?;
        let (_, left) = self.sent[place]?;
        self.sent[..=place].fill(None);
        Some(left)
    }
}

impl ClientCircuit {
    /// Fails only if the route is bad, the hello is too long, or a hop's key is no key (`NotOpen`).
    pub fn new(
        now: Stamp,
        rng: &mut impl CryptoRng,
        route: &Route,
        hello: impl FnOnce(&Binding) -> Vec<u8>,
    ) -> Result<Self, SendError> {
        let (mut rng, shape) = (StdRng::from_rng(rng), route.shape().ok_or(SendError::BadRoute)?);
        let (builder, entry) = Builder::new(now, &mut rng, route, shape, hello)?;
        let shared = CircuitState {
            events: VecDeque::new(),
            shape,
            stopped_below: if route.carries_payload() { 0 } else { Trip::MAX },
            payload_held: false,
            queries_held: false,
            usual_rtt: route.expected_rtt,
            usual_jitter: Duration::ZERO,
            usual_hold: None,
            echo: (route.timing == Timing::Echo).then(|| Box::new(Echo::new(route.expected_rtt))),
        };
        Ok(Self {
            state: State::Building(Box::new(builder)),
            onion: Onion { entry, layers: Vec::with_capacity(route.hops.len()) },
            rng,
            shared,
            flights: VecDeque::new(),
            next_trip: 0,
            pacer: Pacer::for_cells(),
            pings: Default::default(),
            outbound: control::Outbound::new(),
            inbound: control::Inbound::default(),
            confirm_by: None,
            stop_due: None,
            told_below: 0,
            last_sent: now,
            prompt: false,
            upkeep: 0,
            far_reading: None,
            answer_reading: None,
            missed_us: 0,
            handshake: None,
            built: now,
            tolerance: None,
            advice: None,
        })
    }

    /// What [`LinkId::of`] gives for this circuit's datagrams.
    pub fn id(&self) -> LinkId {
        self.onion.entry.id
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open)
    }

    fn is_over(&self) -> bool {
        matches!(self.state, State::Closing | State::Closed)
    }

    /// The number of the next round trip or probe.
    pub fn next_trip(&self) -> Trip {
        self.next_trip
    }

    /// Unfinished round trips and probes.
    pub fn in_flight(&self) -> usize {
        self.flights.len()
    }

    /// Frees what its queues took in a burst.
    pub fn give_back_room(&mut self) {
        self.flights.shrink_to_fit();
        self.shared.events.shrink_to_fit();
    }

    /// A smoothed RTT, for timers.
    pub fn rtt(&self) -> Duration {
        self.shared.usual_rtt
    }

    /// How long an answer that the endpoint gives at once may take, before it is overdue.
    pub fn timeout(&self) -> Duration {
        self.shared.timeout()
    }

    /// About how long a request waits for its cue before it leaves. That is no time under `own`.
    pub fn cue_time(&self) -> Duration {
        self.shared.echo.as_ref().map_or(Duration::ZERO, |echo| echo.usual_rtt)
    }

    /// The latest reading of the endpoint's raw clock in microseconds, and when it came. If her own clock has stopped since,
    /// the reading includes what cues have shown of that. It is for timers alone.
    pub fn far_reading(&self) -> Option<(u64, Stamp)> {
        self.far_reading.map(|(far_us, came)| (far_us.saturating_add(self.missed_us), came))
    }

    /// Whether any hop has answered the create as soon as was expected, since this was last asked.
    pub fn take_prompt(&mut self) -> bool {
        std::mem::take(&mut self.prompt)
    }

    /// Has her cells [tell the endpoint of queues](crate::crowd). With `None` they tell nothing.
    pub fn set_tolerance(&mut self, tolerance: Option<Tolerance>) {
        self.tolerance = tolerance;
    }

    /// The endpoint's latest advice, if any has come since this was last asked.
    pub fn take_advice(&mut self) -> Option<Advice> {
        self.advice.take()
    }

    /// What the entry's numbering of its cells shows of the client's own link.
    pub fn link_loss(&self) -> LinkLoss {
        let (sent, opened) = self.onion.entry.link.as_ref().map_or((0, 0), |link| link.arrivals());
        LinkLoss { sent, lost: sent.saturating_sub(opened) }
    }

    /// Starts a round trip. After `timeout` it finishes as `TimedOut`.
    pub fn send(&mut self, now: Stamp, request: Vec<u8>, tag: u64, timeout: Duration) -> Result<Trip, SendError> {
        SendError::check_length(&request, MAX_MESSAGE_BYTES)?;
        if self.next_trip < self.shared.stopped_below {
            return Err(SendError::NoPayload);
        }
        self.launch(Cargo::Payload { request, tag }, now + timeout)
    }

    /// Starts a round trip of padding, which is timed like payload and never resent or asked after.
    pub fn probe(&mut self, now: Stamp) -> Result<Trip, SendError> {
        self.launch(Cargo::Probe, now + (self.shared.grace() + self.cue_time()) * PROBE_GRACES)
    }

    fn launch(&mut self, cargo: Cargo, expires: Stamp) -> Result<Trip, SendError> {
        let trip = self.next_trip;
        if !self.is_open() {
            return Err(SendError::NotOpen);
        }
        self.next_trip = trip.checked_add(1).filter(|_| trip - self.floor() < WINDOW).ok_or(SendError::Full)?;
        self.flights.push_back(Flight::new(trip, cargo, expires, self.shared.shape));
        Ok(trip)
    }

    /// Has the processor fetch the keys, and the oldest round trips.
    pub fn prefetch(&self) {
        prefetch(&self.onion.layers[..]);
        self.flights.iter().take(2).for_each(prefetch);
    }

    /// The oldest unfinished round trip.
    fn floor(&self) -> Trip {
        self.flights.front().map_or(self.next_trip, |flight| flight.trip)
    }

    /// Pings a relay, once the circuit is open. A lost ping gives no event.
    pub fn ping(&mut self, hop: usize) {
        self.pings[..self.shared.shape.relays()][hop].wanted = true;
    }

    /// Queues a message for the next cells, or for its deadline if none leaves sooner. It may precede `Ready`.
    pub fn send_control(&mut self, message: Vec<u8>, deadline: Stamp) -> Result<(), SendError> {
        if self.is_over() { Err(SendError::NotOpen) } else { self.outbound.push(message, deadline) }
    }

    /// Takes word, before a tick, that a queue would explain why its create is unanswered. A repeat would only add to that.
    pub fn expect_late_welcome(&mut self, now: Stamp) {
        if let State::Building(builder) = &mut self.state {
            builder.be_patient(now);
        }
    }

    /// Whether control messages could still follow its create at once.
    pub fn takes_early(&self) -> bool {
        matches!(&self.state, State::Building(builder) if builder.takes_early())
    }

    /// Has the queued messages follow the create, if they still can, and so many more cells of answers follow the welcome.
    pub fn send_early(&mut self, answer_cells: u8) {
        if let State::Building(builder) = &mut self.state
            && builder.takes_early()
        {
            builder.answer_cells = builder.answer_cells.saturating_add(answer_cells);
        }
    }

    /// The stages' times by the handshake, once. Under `echo` they come with the answer to her first question.
    pub fn take_handshake_times(&mut self) -> Option<Timings> {
        self.handshake.take_if(|it| it.timings().is_some())?.timings()
    }

    /// Drops the probes that have not left, with no event. A request may have their cue.
    pub fn take_back_probes(&mut self) {
        self.flights.retain(|flight| !flight.is_probe() || flight.has_begun());
    }

    /// Since when the round trips that have their replies have lacked some of their timings.
    pub fn untimed(&self) -> impl Iterator<Item = Stamp> {
        self.flights.iter().filter_map(Flight::untimed_since)
    }

    /// Stops payload for good, resends included. Control messages and probes still flow, and the replies to
    /// requests that have wholly left may still come.
    pub fn stop_payload(&mut self) {
        self.shared.stopped_below = Trip::MAX;
        self.each_flight(Flight::stop_payload);
    }

    /// The same, and tells the endpoint to send no more of those replies. What it has sent by then is still timed.
    pub fn stop_both_ways(&mut self, now: Stamp) {
        self.tell_stop(Trip::MAX, now);
        self.stop_payload();
    }

    /// The same for the round trips that have been started, and for no later one.
    pub fn stop_so_far(&mut self, now: Stamp) {
        self.tell_stop(self.next_trip, now);
        self.shared.stopped_below = self.shared.stopped_below.max(self.next_trip);
        self.each_flight(Flight::stop_payload);
    }

    fn tell_stop(&mut self, below: Trip, now: Stamp) {
        if below > self.told_below {
            (self.told_below, self.stop_due) = (below, Some(now));
        }
    }

    fn stop_frame(&self) -> Frame<'static> {
        if self.told_below == Trip::MAX { Frame::Stop } else { Frame::StopBelow(self.told_below) }
    }

    /// When to tell the endpoint so, for as long as it may owe a reply.
    fn stop_due(&self) -> Option<Stamp> {
        self.stop_due
            .filter(|_| self.flights.iter().take_while(|it| it.trip < self.told_below).any(Flight::awaits_reply))
    }

    /// Drops a round trip of which no cell has left, with no event. Returns whether it was one.
    pub fn take_back(&mut self, trip: Trip) -> bool {
        let place = self.flights.iter().position(|flight| flight.trip == trip && !flight.has_begun());
        place.and_then(|place| self.flights.remove(place)).is_some()
    }

    /// While payload is held none leaves, and none is asked for again.
    pub fn hold_payload(&mut self, held: bool) {
        self.shared.payload_held = held;
    }

    /// Whether it is about to ask after a reply that is overdue.
    pub fn has_query(&self) -> bool {
        self.flights.iter().any(Flight::has_query)
    }

    /// While queries are held they gather, and then leave in one cell.
    pub fn hold_queries(&mut self, held: bool) {
        self.shared.queries_held = held;
    }

    /// Sets the least time between payload cells, both ways, after a small burst. A question for a cue counts as one.
    pub fn set_pace(&mut self, gap: Duration) {
        self.pacer.gap = gap.min(LONGEST_GAP);
    }

    /// How many packets have left or come that the pace did not count, since this was last asked.
    pub fn take_upkeep(&mut self) -> u32 {
        std::mem::take(&mut self.upkeep)
    }

    /// Has the next payload cell wait so much longer.
    pub fn defer(&mut self, now: Stamp, time: Duration) {
        self.pacer.owe(now, time);
    }

    /// Under `echo`, sets how old a cue may be, and how long a cell in mid-reply may wait to share a question. A longer wait
    /// saves packets, and may add as much to the first stage.
    pub fn set_echo_wait(&mut self, wait: Duration) {
        self.shared.echo.iter_mut().for_each(|echo| echo.wait = wait);
    }

    /// Under `echo`, has cues come without each request's having to ask.
    pub fn keep_cueing(&mut self, cueing: Cueing, now: Stamp) {
        self.shared.echo.iter_mut().for_each(|echo| echo.keep_cueing(cueing, now));
    }

    /// The longest that her link can take for a cell, if a train of questions has shown that since this was last asked.
    pub fn take_cell_time(&mut self) -> Option<Duration> {
        self.shared.echo.as_mut()?.cell_time.take()
    }

    /// Whether the pace would take over this long to let out the cells that wait ahead of the latest request.
    pub fn is_behind(&self, time: Duration) -> bool {
        let earlier = self.flights.iter().rev().filter(|flight| !flight.is_probe()).skip(1);
        let cells: usize = earlier.map(Flight::unsent_cells).take_while(|&cells| cells > 0).sum();
        let (ordered, weight) = self.shared.echo.as_ref().map_or((0, 1), |echo| (echo.ordered(), echo.weight()));
        self.pacer.gap * weight * cells.saturating_sub(ordered) as u32 > time
    }

    pub fn close(&mut self) {
        self.end(Ending::Local);
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.shared.events.pop_front()
    }

    /// When to call `tick` and `transmit`; `None` once the circuit is closed and has nothing left to send.
    pub fn deadline(&self) -> Option<Stamp> {
        let at_once = Stamp::default();
        match &self.state {
            State::Building(builder) => Some(builder.deadline()),
            State::Closing => Some(at_once),
            State::Closed => None,
            State::Open if self.pings.iter().any(|ping| ping.wanted) => Some(at_once),
            State::Open => {
                let echo = self.shared.echo.as_ref();
                let flights = self.flights.iter().map(|flight| {
                    match (echo.is_none() && flight.may_send(&self.shared), flight.is_probe()) {
                        (true, true) => at_once,
                        (true, false) => flight.deadline(&self.shared).min(self.pacer.ready_at()),
                        (false, _) => flight.deadline(&self.shared),
                    }
                });
                let echo =
                    echo.and_then(|echo| echo.deadline(&self.pacer, self.unsent_cells(), self.shared.lateness()));
                let others = [self.outbound.deadline(), self.confirm_by, self.stop_due(), echo, Some(self.idle_at())];
                flights.chain(others.into_iter().flatten()).min()
            }
        }
    }

    /// The request cells that wait only for their turn.
    fn unsent_cells(&self) -> usize {
        self.flights.iter().filter(|flight| flight.may_send(&self.shared)).map(Flight::unsent_cells).sum()
    }

    fn idle_at(&self) -> Stamp {
        self.last_sent + (IDLE_TIMEOUT - IDLE_MARGIN)
    }

    pub fn tick(&mut self, now: Stamp) {
        if let State::Building(builder) = &mut self.state {
            builder.tick(now, &self.onion.layers).unwrap_or_else(|ending| self.end(ending));
        } else if now >= self.idle_at() {
            self.end(Ending::Idle);
        } else {
            self.each_flight(|flight, shared| flight.tick(now, shared));
            let lateness = self.shared.lateness();
            if self.shared.echo.as_mut().is_some_and(|echo| echo.tick(now, lateness)) && !self.flights.is_empty() {
                self.shared.events.push_back(Event::Unanswered);
            }
        }
    }

    /// Takes a datagram that was received before `now`. Anything that is not this circuit's is ignored.
    /// Returns false if it was junk, a copy or too late.
    pub fn receive(&mut self, now: Stamp, datagram: &mut [u8]) -> bool {
        let Some((kind, _)) = parse_header(datagram).filter(|(_, id)| *id == self.id()) else { return false };
        let taken = match (kind, <&mut Cell>::try_from(&mut *datagram)) {
            (Kind::Backward, Ok(cell)) => match &mut self.state {
                State::Open => self.cell(now, cell),
                State::Building(builder) => {
                    builder.overtakers.hold(cell);
                    None
                }
                _ => None,
            },
            (Kind::Created, Ok(cell)) => self.created(now, cell),
            (Kind::Reject, _) => create::parse_reject(datagram).map(|cause| self.end(Ending::Hop { hop: 0, cause })),
            _ => None,
        };
        taken.is_some()
    }

    fn created(&mut self, now: Stamp, cell: &mut Cell) -> Option<()> {
        let State::Building(builder) = &mut self.state else { return None };
        self.onion.entry.open_created(cell)?;
        let answer = builder.read(cell, self.shared.shape, &mut self.onion.layers);
        self.prompt |= builder.is_prompt(now, answer.is_none());
        match answer? {
            Ok(Welcomed { welcome, stamps: [outward, stamps] }) => {
                let timing = if self.shared.echo.is_some() { Timing::Echo } else { Timing::Own };
                let answer = Arrival { now, stamps, left_us: welcome.left.us() };
                let time = |sent| HandshakeTimes::new(sent, outward, answer, self.shared.shape, timing);
                self.handshake = builder.only_departure().and_then(time).map(Box::new);
                let (rtt, mut overtakers) = (builder.rtt(now), std::mem::take(&mut builder.overtakers));
                (self.shared.usual_rtt, self.far_reading) = (rtt, Some((welcome.left.us(), now)));
                self.shared.echo.iter_mut().for_each(|echo| echo.usual_rtt = rtt);
                (self.state, self.confirm_by, self.last_sent) = (State::Open, Some(now + CONFIRM_DELAY), now);
                self.shared.events.push_back(Event::Ready { welcome: welcome.words });
                while let Some(mut cell) = overtakers.take(self.id()) {
                    self.receive(now, &mut cell[..]);
                }
            }
            Err(ending) => self.end(ending),
        }
        Some(())
    }

    fn cell(&mut self, now: Stamp, cell: &mut Cell) -> Option<()> {
        if self.onion.entry.link.as_mut()?.open(cell)? != Signal::Layers {
            return Some(());
        }
        // The endpoint's layer opens only after each relay's, so no relay can have been left out.
        let (shape, mut stamps) = (self.shared.shape, Stamps::default());
        for depth in 0..shape.relays() {
            match CELL.unwrap(cell, depth, &mut self.onion.layers[depth])? {
                Note::Pass if !shape.stamps_at(depth) => {}
                Note::Stamped(reading) if shape.stamps_at(depth) => stamps.push(reading),
                Note::Answer if depth == shape.first_anchor() => {
                    let (_, answer): (Note, _) = get(CELL.plaintext(cell, depth))?;
                    return self.answered(now, &answer);
                }
                note => return self.note(now, depth, note),
            }
        }
        let text = self.onion.layers[shape.relays()].open(&[], CELL.span(cell, shape.relays()))?;
        let (left, text) = postcard::take_from_bytes::<Left>(text).ok()?;
        let (cell, gap) = (Arrival { now, stamps, left_us: left.us() }, self.pacer.gap);
        (self.far_reading, self.missed_us) = (self.far_reading.max(Some((cell.left_us, now))), 0);
        let mut is_paced = false;
        for frame in frames(text) {
            is_paced |= matches!(frame, Frame::Reply { .. } | Frame::Answer(_));
            match frame {
                Frame::Reply { trip, .. } | Frame::Holds { trip, .. } | Frame::Status { trip, .. } => {
                    self.with_flight(trip, |flight, shared| flight.receive(cell, frame, gap, shared));
                }
                Frame::Answer(answer) if stamps.is_empty() => _ = self.answered(now, &answer),
                Frame::Control(fragment) => self.shared.events.extend(self.inbound.add(fragment).map(Event::Control)),
                Frame::Advice(advice) => self.advice = Some(advice),
                Frame::Close { reason } => {
                    self.end(Ending::Endpoint { reason });
                    break;
                }
                _ => {}
            }
        }
        self.upkeep = self.upkeep.saturating_add((!is_paced).into());
        Some(())
    }

    /// Takes an answer that came in the first anchor's own layer.
    fn answered(&mut self, now: Stamp, answer: &Answer) -> Option<()> {
        self.shared.echo.as_mut()?.hear(now, answer);
        let took = self.cue_time();
        self.handshake.iter_mut().for_each(|times| _ = times.echo(answer, took));
        if let Some((earlier_us, came)) = self.answer_reading.replace((answer.left_us, now)) {
            let own_us = now.at_least_since(came).as_micros() as u64;
            self.missed_us =
                self.missed_us.saturating_add(answer.left_us.saturating_sub(earlier_us).saturating_sub(own_us));
        }
        self.each_flight(|flight, shared| flight.answered(answer, shared));
        Some(())
    }

    fn note(&mut self, now: Stamp, hop: usize, note: Note) -> Option<()> {
        if let Note::Ping(value) = note {
            let left = self.pings[hop].answered(value)?;
            self.shared.events.push_back(Event::Pong { hop, rtt: now.at_most_since(left) });
        }
        if note == Note::Crowded {
            self.shared.events.push_back(Event::Crowded { hop });
        }
        if note == Note::Warned && hop + 1 == self.shared.shape.relays() {
            self.shared.events.push_back(Event::Warned);
        }
        build::ending(hop, note).map(|ending| self.end(ending))
    }

    fn with_flight(&mut self, trip: Trip, step: impl FnOnce(&mut Flight, &mut CircuitState)) -> Option<()> {
        let at = self.flights.binary_search_by_key(&trip, |flight| flight.trip).ok()?;
        step(&mut self.flights[at], &mut self.shared);
        if self.flights[at].finished {
            self.flights.remove(at);
        }
        Some(())
    }

    fn each_flight(&mut self, mut step: impl FnMut(&mut Flight, &mut CircuitState)) {
        self.flights.retain_mut(|flight| {
            step(flight, &mut self.shared);
            !flight.finished
        });
    }

    fn end(&mut self, ending: Ending) {
        if !self.is_over() {
            self.each_flight(|flight, shared| flight.fail(Flaw::Closed, shared));
            // An entry that has dropped the circuit would only spend another packet on saying so.
            let dropped = matches!(ending, Ending::Hop { hop: 0, cause } if cause != Cause::Silent);
            self.shared.events.push_back(Event::Closed(ending));
            self.state = if dropped { State::Closed } else { State::Closing };
        }
    }
}
