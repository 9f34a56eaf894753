//! The client's end of one circuit.

mod build;
mod dates;
mod event;
mod flight;
mod planted;
mod route;
mod transmit;

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::{Stamp, prefetch};
use rand::prelude::*;

use self::build::Builder;
pub use self::dates::{Crossing, Crossings, Dates, LATER_CELLS};
pub use self::event::{Cause, Ending, Event, Flaw, LinkLoss, Trip};
use self::flight::{Arrival, Cargo, CircuitState, Flight};
pub use self::route::{Hop, Route};
use self::transmit::Onion;
use crate::frame::{Frame, frames};
use crate::layer::{CELL, Note};
use crate::leg::{Heard, Leg};
use crate::pace::Pacer;
use crate::packet::{Cell, Kind, parse_header};
use crate::stamping::Stamps;
use crate::{Binding, IDLE_TIMEOUT, LinkId, MAX_MESSAGE_BYTES, RELAYS, SendError, WINDOW, control, create};

/// How long a new circuit's first cell waits for something to carry. The endpoint sends nothing before it.
const CONFIRM_DELAY: Duration = Duration::from_millis(20);
/// The client gives up an idle circuit this much sooner than the other hops do.
const IDLE_MARGIN: Duration = Duration::from_secs(30);
/// A probe's time-out, as a multiple of the time after which a cell is late.
const PROBE_GRACES: u32 = 5;
/// Requests tell the endpoint the gap in 16 bits of microseconds.
const LONGEST_GAP: Duration = Duration::from_micros(u16::MAX as u64);

/// One circuit, from its create to its end.
///
/// Drive it so: after any call, drain [`next_event`](Self::next_event); then [`transmit`](Self::transmit); drain
/// again; sleep until [`deadline`](Self::deadline), and [`tick`](Self::tick). Only `transmit` hands out packets,
/// so a client can always act on an event before the next cell leaves.
pub struct ClientCircuit {
    state: State,
    onion: Onion,
    rng: StdRng,
    shared: CircuitState,
    /// In order of their numbers.
    flights: VecDeque<Flight>,
    next_trip: Trip,
    leg: Leg,
    pacer: Pacer,
    pings: [Ping; RELAYS],
    outbound: control::Outbound,
    inbound: control::Inbound,
    /// When a cell must leave even if it is empty.
    confirm_by: Option<Stamp>,
    last_sent: Stamp,
    prompt: bool,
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
    /// The latest one's value, and when it left.
    sent: Option<(u32, Stamp)>,
}

impl ClientCircuit {
    /// Fails only if the hello is too long, or a hop's key is no key (`NotOpen`).
    pub fn new(
        now: Stamp,
        rng: &mut impl CryptoRng,
        route: &Route,
        hello: impl FnOnce(&Binding) -> Vec<u8>,
    ) -> Result<Self, SendError> {
        let mut rng = StdRng::from_rng(rng);
        let (builder, entry) = Builder::new(now, &mut rng, route, hello)?;
        let shared = CircuitState {
            events: VecDeque::new(),
            time_legs: route.time_legs,
            stamping: route.stamping,
            payload_stopped: !route.carries_payload(),
            payload_held: false,
            queries_held: false,
            usual_rtt: route.expected_rtt,
            usual_jitter: Duration::ZERO,
            usual_hold: None,
            dates: Dates::new(route),
        };
        Ok(Self {
            state: State::Building(Box::new(builder)),
            onion: Onion { entry, layers: Vec::with_capacity(RELAYS + 1) },
            rng,
            shared,
            flights: VecDeque::new(),
            next_trip: 0,
            leg: Leg::default(),
            pacer: Pacer::for_cells(),
            pings: Default::default(),
            outbound: control::Outbound::new(),
            inbound: control::Inbound::default(),
            confirm_by: None,
            last_sent: now,
            prompt: false,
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

    /// Whether any hop has answered the create as soon as was expected, since this was last asked.
    pub fn take_prompt(&mut self) -> bool {
        std::mem::take(&mut self.prompt)
    }

    /// What the entry's numbering of its cells shows of the client's own link.
    pub fn link_loss(&self) -> LinkLoss {
        let (sent, opened) = self.onion.entry.link.as_ref().map_or((0, 0), |link| link.arrivals());
        LinkLoss { sent, lost: sent.saturating_sub(opened) }
    }

    /// Starts a round trip. After `timeout` it finishes as `TimedOut`.
    pub fn send(&mut self, now: Stamp, request: Vec<u8>, tag: u64, timeout: Duration) -> Result<Trip, SendError> {
        SendError::check_length(&request, MAX_MESSAGE_BYTES)?;
        if self.shared.payload_stopped {
            return Err(SendError::NoPayload);
        }
        self.launch(Cargo::Payload { request, tag }, now + timeout)
    }

    /// Starts a round trip of padding, which is timed like payload and never resent or asked after.
    pub fn probe(&mut self, now: Stamp) -> Result<Trip, SendError> {
        if self.shared.time_legs {
            self.compare_clocks(now);
        }
        self.launch(Cargo::Probe, now + self.shared.grace() * PROBE_GRACES)
    }

    fn launch(&mut self, cargo: Cargo, expires: Stamp) -> Result<Trip, SendError> {
        let trip = self.next_trip;
        if !self.is_open() {
            return Err(SendError::NotOpen);
        }
        self.next_trip = trip.checked_add(1).filter(|_| trip - self.floor() < WINDOW).ok_or(SendError::Full)?;
        self.flights.push_back(Flight::new(trip, cargo, expires));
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

    /// Pings relay 0, 1 or 2, once the circuit is open. A lost ping gives no event.
    pub fn ping(&mut self, hop: usize) {
        self.pings[hop].wanted = true;
    }

    /// Queues a message for the next cells, or for its deadline if none leaves sooner. It may precede `Ready`.
    pub fn send_control(&mut self, message: Vec<u8>, deadline: Stamp) -> Result<(), SendError> {
        if self.is_over() { Err(SendError::NotOpen) } else { self.outbound.push(message, deadline) }
    }

    pub fn dates(&self) -> &Dates {
        &self.shared.dates
    }

    /// Has a cell leave by then whose arrival the endpoint will date. A request that leaves sooner may serve.
    pub fn compare_clocks(&mut self, by: Stamp) {
        let due = &mut self.shared.dates.due;
        *due = Some(due.map_or(by, |due| due.min(by)));
    }

    /// The same, and its answer waits until third clocks have [checked](Dates::is_checked) the endpoint's.
    pub fn check_clocks(&mut self, by: Stamp) {
        self.compare_clocks(by);
        self.shared.dates.wants_check = true;
    }

    /// Since when the round trips that have their replies have lacked some of their timings.
    pub fn untimed(&self) -> impl Iterator<Item = Stamp> {
        self.flights.iter().filter_map(Flight::untimed_since)
    }

    /// Stops payload for good, resends included. Control messages and probes still flow, and the replies to
    /// requests that have wholly left may still come.
    pub fn stop_payload(&mut self) {
        self.shared.payload_stopped = true;
        self.each_flight(Flight::stop_payload);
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

    /// Sets the least time between payload cells, both ways, after a small burst.
    pub fn set_pace(&mut self, gap: Duration) {
        self.pacer.gap = gap.min(LONGEST_GAP);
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
            State::Open if self.leg.is_rung() || self.pings.iter().any(|ping| ping.wanted) => Some(at_once),
            State::Open => {
                let flights =
                    self.flights.iter().map(|flight| match (flight.may_send(&self.shared), flight.is_probe()) {
                        (true, true) => at_once,
                        (true, false) => flight.deadline(&self.shared).min(self.pacer.ready_at()),
                        (false, _) => flight.deadline(&self.shared),
                    });
                let others = [self.outbound.deadline(), self.confirm_by, self.shared.dates.due, Some(self.idle_at())];
                flights.chain(others.into_iter().flatten()).min()
            }
        }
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
        }
    }

    /// Takes a datagram that was received before `now`. Anything that is not this circuit's is ignored.
    /// Returns false if it was junk, a copy or too late.
    pub fn receive(&mut self, now: Stamp, datagram: &mut [u8]) -> bool {
        let Some((kind, _)) = parse_header(datagram).filter(|(_, id)| *id == self.id()) else { return false };
        let taken = match (kind, <&mut Cell>::try_from(&mut *datagram)) {
            (Kind::Backward, Ok(cell)) if self.is_open() => self.cell(now, cell),
            (Kind::Created, Ok(cell)) => self.created(now, cell),
            (Kind::Reject, _) => create::parse_reject(datagram).map(|cause| self.end(Ending::Hop { hop: 0, cause })),
            _ => None,
        };
        taken.is_some()
    }

    fn created(&mut self, now: Stamp, cell: &mut Cell) -> Option<()> {
        let State::Building(builder) = &mut self.state else { return None };
        self.onion.entry.open_created(cell)?;
        let answer = builder.read(cell, &mut self.onion.layers);
        self.prompt |= builder.is_prompt(now, answer.is_none());
        match answer? {
            Ok(welcome) => {
                self.shared.dates.welcomed(now, &welcome);
                // Waiting for tokens crosses each outer leg twice more.
                self.shared.usual_rtt = builder.rtt(now) * (1 + u32::from(self.shared.time_legs));
                (self.state, self.confirm_by, self.last_sent) = (State::Open, Some(now + CONFIRM_DELAY), now);
                self.shared.events.push_back(Event::Ready { welcome: welcome.words });
            }
            Err(ending) => self.end(ending),
        }
        Some(())
    }

    fn cell(&mut self, now: Stamp, cell: &mut Cell) -> Option<()> {
        let leg_us = match self.leg.hear(now, self.onion.entry.link.as_mut()?.open(cell)?) {
            Heard::Layers { leg_us } => leg_us,
            Heard::Ack { trip, leg_us } => {
                return self.with_flight(trip, |flight, shared| flight.acked(leg_us, shared));
            }
            Heard::Destroy | Heard::Nothing => return Some(()),
        };
        // The endpoint's layer opens only after each relay's, so no relay can have been left out.
        let mut stamps = Stamps::default();
        for depth in 0..RELAYS {
            let stamper = depth.checked_sub(1).filter(|&index| self.shared.stamping[index]);
            match CELL.unwrap(cell, depth, &mut self.onion.layers[depth])? {
                Note::Pass if stamper.is_none() => {}
                Note::Stamped(reading) => stamps[stamper?] = u32::from_be_bytes(reading),
                note => return self.note(now, depth, note),
            }
        }
        let (mut back, stamper) = (None, self.shared.first_stamper());
        for frame in frames(self.onion.layers[RELAYS].open(&[], CELL.span(cell, RELAYS))?) {
            match frame {
                Frame::Reply { trip, .. }
                | Frame::Holds { trip, .. }
                | Frame::Trailer { trip, .. }
                | Frame::Status { trip, .. } => {
                    let cell = Arrival { now, stamps, leg_us, crossing: back? };
                    self.with_flight(trip, |flight, shared| flight.receive(cell, frame, shared));
                }
                Frame::Control(fragment) => self.shared.events.extend(self.inbound.add(fragment).map(Event::Control)),
                Frame::Close { reason } => {
                    self.end(Ending::Endpoint { reason });
                    break;
                }
                Frame::Date(left, unchecked) => {
                    let stamp_us = stamper.map_or(0, |hop| stamps[hop]);
                    back = Some(self.shared.dates.came(now, left.us(), unchecked, stamp_us));
                }
                Frame::Then { number, held } => _ = self.shared.dates.told_date(number, back?, held, stamper),
                _ => {}
            }
        }
        Some(())
    }

    fn note(&mut self, now: Stamp, hop: usize, note: Note) -> Option<()> {
        if let Note::Ping(value) = note {
            let (_, sent) = self.pings[hop].sent.take_if(|(ours, _)| *ours == value)?;
            self.shared.events.push_back(Event::Pong { hop, rtt: now.at_most_since(sent) });
        }
        if note == Note::Crowded {
            self.shared.events.push_back(Event::Crowded { hop });
        }
        if note == Note::Warned && hop == RELAYS - 1 {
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
