//! Every circuit that ends on one socket.

mod circuit;
mod job;
mod jobs;
mod notices;
mod timers;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_proof::{LEAST_RELAYS, MOST_RELAYS};
use foldhash::HashMap;
use rand::CryptoRng;

use self::circuit::{Arrival, Circuit, Mode};
use self::timers::Timers;
use crate::client::{Cause, Trip};
use crate::create::{Create, EndpointOrders, Gate, Welcome};
use crate::crowd::{Crowd, Voter};
use crate::early::Overtakers;
use crate::frame::Left;
use crate::packet::{Cell, Kind, get, parse_header};
use crate::shape::Shape;
use crate::stamping::Checker;
use crate::survey::{self, Load};
use crate::timing::{has_slept, raw_us};
use crate::watch::LastLink;
use crate::{
    Binding, Incoming, LinkId, MAX_GREETING_BYTES, MAX_MESSAGE_BYTES, NodeKeys, Outgoing, Purpose, SendError, keys,
};

/// How often a circuit that waits for the endpoint's place to be confirmed is looked at.
const HELD_LOOK: Duration = Duration::from_millis(200);
/// A timer this near is moved once its message has ridden on another cell, since it would wake the thread for nothing.
const NEAR: Duration = Duration::from_secs(2);

/// Names a circuit in one table. It is never used again, so a late reply cannot reach another client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    pub circuits: usize,
    pub creates_per_s: u32,
    /// While more than this is buffered, requests are dropped and replies and control messages are refused.
    pub buffered_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { circuits: 200_000, creates_per_s: 5000, buffered_bytes: 512 << 20 }
    }
}

/// A client's first words. A refused one may be shown again, if its create is repeated.
pub struct Hello<'a> {
    pub bytes: &'a [u8],
    /// What the client was given to make the hello from.
    pub binding: Binding,
    pub carries_payload: bool,
    pub link: LastLink,
}

/// A welcome or a reason is at most [`MAX_GREETING_BYTES`] long.
pub enum Decision<T> {
    Accept {
        data: T,
        welcome: Vec<u8>,
    },
    Refuse {
        reason: Vec<u8>,
    },
    /// Nothing is answered or kept, so the caller may pass the same create in again later.
    Defer,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event<T> {
    /// Comes at most once for each round trip.
    Request {
        circuit: Handle,
        trip: Trip,
        request: Vec<u8>,
    },
    Control {
        circuit: Handle,
        message: Vec<u8>,
    },
    Closed {
        circuit: Handle,
        data: T,
    },
}

/// Counts of creates that came to no hello.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Rejected {
    /// For lack of room or time.
    pub busy: u64,
    /// Their handshake failed.
    pub stale_key: u64,
}

/// A table of circuits, each with the caller's own `T`. It answers probes and challenges by itself.
///
/// Drive it so: [`receive`](Self::receive) a batch; drain [`next_event`](Self::next_event);
/// [`transmit`](Self::transmit), which runs the timers too; sleep until [`deadline`](Self::deadline).
pub struct Endpoint<T> {
    gate: Gate,
    limits: Limits,
    entries: HashMap<Handle, Box<Entry<T>>>,
    handles: HashMap<LinkId, Handle>,
    next_handle: u64,
    buffered_bytes: usize,
    /// One for each circuit. A distant one may be early, so that a busy circuit seldom has to move its timer.
    timers: Timers,
    /// The circuits that may have something to send.
    touched: Vec<Handle>,
    /// Datagrams that no circuit will be there to send. Each answers one that came.
    loose: Loose,
    overtakers: Overtakers,
    events: VecDeque<Event<T>>,
    crowd: Crowd,
    reporter: fn(&T) -> Option<PublicKey>,
    rejected: Rejected,
    in_place: bool,
    /// The first time that it was given.
    started: Option<Stamp>,
    has_slept: bool,
}

struct Entry<T> {
    id: LinkId,
    circuit: Circuit,
    data: T,
    timer: Stamp,
    touched: bool,
}

#[derive(Default)]
struct Loose(Vec<(SocketAddr, Vec<u8>, Purpose)>);

impl Loose {
    fn sink(&mut self) -> impl FnMut(Outgoing<'_>) {
        |packet| self.0.push((packet.to, packet.bytes.to_vec(), packet.purpose))
    }
}

impl<T> Endpoint<T> {
    pub fn new(keys: NodeKeys, limits: Limits, rng: &mut impl CryptoRng) -> Self {
        Self {
            gate: Gate::new(keys, limits.creates_per_s, rng),
            limits,
            entries: HashMap::default(),
            handles: HashMap::default(),
            next_handle: 0,
            buffered_bytes: 0,
            timers: Timers::default(),
            touched: Vec::new(),
            loose: Loose::default(),
            overtakers: Overtakers::default(),
            events: VecDeque::new(),
            crowd: Crowd::default(),
            reporter: |_| None,
            rejected: Rejected::default(),
            in_place: true,
            started: None,
            has_slept: false,
        }
    }

    /// Has it watch for [a crowd](crate::crowd), in which all circuits of one `reporter` share a vote.
    pub fn with_votes(self, reporter: fn(&T) -> Option<PublicKey>) -> Self {
        Self { reporter, ..self }
    }

    /// Says whether the endpoint's place is confirmed. While it is not, it neither
    /// hears nor sends on any circuit that could carry payload, and the others carry on.
    pub fn stand(&mut self, in_place: bool) {
        self.in_place = in_place;
    }

    /// If the machine [has slept](has_slept) since the first call, it forgets every circuit and serves no more. Only a new
    /// table, with a new circuit key, can go on.
    pub fn see_time(&mut self, now: Stamp) {
        if has_slept(now, *self.started.get_or_insert(now)) && !std::mem::replace(&mut self.has_slept, true) {
            let mut handles = Vec::from_iter(self.entries.keys().copied());
            handles.sort_unstable();
            self.events.retain(|event| matches!(event, Event::Closed { .. }));
            handles.into_iter().for_each(|handle| drop(self.remove(handle)));
            self.loose.0.clear();
        }
    }

    pub fn has_slept(&self) -> bool {
        self.has_slept
    }

    /// Takes a datagram that was received before `now`. Returns whether it was a surveyor's challenge, or a cell that
    /// was neither junk, a copy nor too late.
    pub fn receive(&mut self, now: Stamp, packet: Incoming<'_>, decide: impl FnOnce(Hello<'_>) -> Decision<T>) -> bool {
        let Incoming { from, bytes, tag } = packet;
        self.see_time(now);
        let Some((kind, id)) = parse_header(bytes).filter(|_| !self.has_slept) else { return false };
        match (kind, <&mut Cell>::try_from(&mut *bytes)) {
            (Kind::Forward | Kind::Early, Ok(cell)) => match self.handles.get(&id) {
                Some(&handle) => return self.cell(now, handle, kind, cell, tag),
                None if kind == Kind::Early => self.overtakers.hold(cell),
                None => self.gate.reject(now, from, id, Cause::Forgotten, &mut self.loose.sink()),
            },
            (Kind::Create, Ok(cell)) => {
                if let Some(create) = self.gate.check(from, id, cell, LEAST_RELAYS..MOST_RELAYS + 1) {
                    self.create(now, &create, decide);
                }
            }
            (Kind::Challenge, Err(_)) => {
                let answer = survey::answer(&self.gate.keys, bytes, Load::default);
                return answer.map(|answer| self.loose.0.push((from, answer.to_vec(), Purpose::Survey))).is_some();
            }
            _ => {}
        }
        false
    }

    fn cell(&mut self, now: Stamp, handle: Handle, kind: Kind, cell: &mut Cell, tag: u64) -> bool {
        if !self.in_place && self.entries.get(&handle).is_some_and(|entry| entry.circuit.carries_payload()) {
            return false;
        }
        let (has_room, mut taken) = (self.has_room(), false);
        let destroyed = self.change(handle, |circuit, events, crowd| {
            let receive = if kind == Kind::Early { Circuit::receive_early } else { Circuit::receive };
            taken = receive(circuit, cell, &mut Arrival { now, handle, tag, has_room, events, crowd }).is_some();
            Ok(circuit.destroyed)
        });
        if destroyed == Ok(true) {
            self.remove(handle);
        }
        taken
    }

    fn create(&mut self, now: Stamp, create: &Create<'_>, decide: impl FnOnce(Hello<'_>) -> Decision<T>) -> Option<()> {
        (self.in_place || create.by_identity).then_some(())?;
        if let Some(handle) = self.handles.get(&create.id) {
            return self.entries.get_mut(handle)?.circuit.greet(create.check, &mut self.loose.sink());
        }
        let mut opened = (self.gate.open(now, create, self.entries.len() < self.limits.circuits))
            .map_err(|cause| self.reject(now, create.from, create.id, cause))
            .ok()?;
        let payload = std::mem::take(&mut opened.payload);
        let orders: EndpointOrders<'_> = get(&payload)?;
        let shape = Shape::new(create.depth, orders.stamping)?;
        let carries_payload = orders.carries_payload && !create.by_identity;
        let binding = keys::binding(&self.gate.keys.identity, &orders.nonce);
        let link = LastLink { exit: create.from, id: create.id };
        let (data, greeting) = match decide(Hello { bytes: orders.hello, binding, carries_payload, link }) {
            Decision::Accept { data, welcome } => (Some(data), Ok(checked(welcome))),
            Decision::Refuse { reason } => (None, Err(checked(reason))),
            Decision::Defer => return None,
        };
        let link = self.gate.link(create, &orders.link_secret);
        let mode = Mode { carries_payload, shape, stamps: Checker::new(shape, &orders.nonce) };
        let greeting = greeting.map(|words| Welcome { words, left: Left::from_us(raw_us(now)) });
        let mut circuit = Circuit::new(now, link, create.check, opened, mode, greeting, orders.nonce);
        circuit.greet(create.check, &mut self.loose.sink());
        circuit.voter = Voter::new(data.as_ref().and_then(self.reporter));

        let (handle, timer) = (Handle(self.next_handle), circuit.expires());
        self.entries.insert(handle, Box::new(Entry { id: create.id, circuit, data: data?, timer, touched: false }));
        self.handles.insert(create.id, handle);
        self.timers.insert(timer, handle);
        self.next_handle += 1;
        while let Some(mut cell) = self.overtakers.take(create.id) {
            self.cell(now, handle, Kind::Early, &mut cell, 0);
        }
        Some(())
    }

    /// Answers a create for which the caller has no time, unless it repeats that of a circuit which is here.
    pub fn turn_away(&mut self, now: Stamp, from: SocketAddr, id: LinkId) {
        if !self.handles.contains_key(&id) && !self.has_slept {
            self.reject(now, from, id, Cause::Busy);
        }
    }

    fn reject(&mut self, now: Stamp, from: SocketAddr, id: LinkId, cause: Cause) {
        *(if cause == Cause::Busy { &mut self.rejected.busy } else { &mut self.rejected.stale_key }) += 1;
        self.gate.reject(now, from, id, cause, &mut self.loose.sink());
    }

    /// Those since the last call.
    pub fn take_rejected(&mut self) -> Rejected {
        std::mem::take(&mut self.rejected)
    }

    pub fn next_event(&mut self) -> Option<Event<T>> {
        self.events.pop_front()
    }

    /// Queues the one reply to a request. `NotOpen` means that the client has gone or given up on it.
    pub fn reply(&mut self, circuit: Handle, trip: Trip, reply: Vec<u8>) -> Result<(), SendError> {
        SendError::check_length(&reply, MAX_MESSAGE_BYTES)?;
        self.has_room().then_some(()).ok_or(SendError::Full)?;
        self.change(circuit, |circuit, _, _| circuit.reply(trip, reply))
    }

    /// Queues a message for the circuit's next cells, or for its deadline if none leaves sooner.
    pub fn send_control(&mut self, circuit: Handle, message: Vec<u8>, deadline: Stamp) -> Result<(), SendError> {
        self.has_room().then_some(()).ok_or(SendError::Full)?;
        self.change(circuit, |circuit, _, _| circuit.outbound.push(message, deadline))
    }

    /// Tells the client the reason, and gives `Closed`.
    pub fn close(&mut self, circuit: Handle, reason: Vec<u8>) {
        if let Some(mut circuit) = self.remove(circuit) {
            circuit.say_goodbye(checked(reason), &mut self.loose.sink());
        }
    }

    pub fn data(&self, circuit: Handle) -> Option<&T> {
        self.entries.get(&circuit).map(|entry| &entry.data)
    }

    pub fn data_mut(&mut self, circuit: Handle) -> Option<&mut T> {
        self.entries.get_mut(&circuit).map(|entry| &mut entry.data)
    }

    pub fn circuits(&self) -> impl Iterator<Item = (Handle, &T)> {
        self.entries.iter().map(|(handle, entry)| (*handle, &entry.data))
    }

    pub fn circuit_count(&self) -> usize {
        self.entries.len()
    }

    /// The bytes of requests, replies and control messages that the circuits hold.
    pub fn buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// The same for each circuit.
    pub fn buffers(&self) -> impl Iterator<Item = (&T, usize)> {
        self.entries.values().map(|entry| (&entry.data, entry.circuit.buffered_bytes()))
    }

    /// Hands out every packet that is due, which the caller sends after `now`, and closes idle circuits.
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        self.see_time(now);
        for (to, bytes, purpose) in self.loose.0.drain(..) {
            out(Outgoing::untagged(to, &bytes, purpose));
        }
        let mut due = std::mem::take(&mut self.touched);
        due.extend(self.timers.due(now));
        for handle in due.drain(..) {
            self.serve(now, handle, out);
        }
        self.touched = due;
    }

    /// When to call `transmit` again.
    pub fn deadline(&self) -> Option<Stamp> {
        let at_once = !(self.touched.is_empty() && self.loose.0.is_empty());
        if at_once { Some(Stamp::default()) } else { self.timers.soonest() }
    }

    fn serve(&mut self, now: Stamp, handle: Handle, out: &mut impl FnMut(Outgoing<'_>)) {
        let Some(entry) = self.entries.get_mut(&handle) else { return };
        if entry.circuit.expires() <= now {
            self.remove(handle);
            return;
        }
        self.buffered_bytes -= entry.circuit.buffered_bytes();
        let is_held = !self.in_place && entry.circuit.carries_payload();
        if !is_held {
            entry.circuit.transmit(now, self.crowd.advice(), out);
        }
        self.buffered_bytes += entry.circuit.buffered_bytes();
        entry.touched = false;
        let deadline = if is_held { now + HELD_LOOK } else { entry.circuit.deadline() };
        if deadline < entry.timer || deadline > entry.timer && entry.timer <= now + NEAR {
            self.timers.remove(std::mem::replace(&mut entry.timer, deadline), handle);
            self.timers.insert(deadline, handle);
        }
    }

    fn has_room(&self) -> bool {
        self.buffered_bytes <= self.limits.buffered_bytes
    }

    fn change<R>(
        &mut self,
        handle: Handle,
        step: impl FnOnce(&mut Circuit, &mut VecDeque<Event<T>>, &mut Crowd) -> Result<R, SendError>,
    ) -> Result<R, SendError> {
        let entry = self.entries.get_mut(&handle).ok_or(SendError::NotOpen)?;
        if !std::mem::replace(&mut entry.touched, true) {
            self.touched.push(handle);
        }
        self.buffered_bytes -= entry.circuit.buffered_bytes();
        let result = step(&mut entry.circuit, &mut self.events, &mut self.crowd);
        self.buffered_bytes += entry.circuit.buffered_bytes();
        result
    }

    fn remove(&mut self, handle: Handle) -> Option<Circuit> {
        let Entry { id, circuit, data, timer, .. } = *self.entries.remove(&handle)?;
        self.handles.remove(&id);
        self.timers.remove(timer, handle);
        self.buffered_bytes -= circuit.buffered_bytes();
        self.events.push_back(Event::Closed { circuit: handle, data });
        Some(circuit)
    }
}

fn checked(greeting: Vec<u8>) -> Vec<u8> {
    assert!(greeting.len() <= MAX_GREETING_BYTES, "a welcome or reason of {} bytes", greeting.len());
    greeting
}
