//! Every circuit that passes through one relay.
//!
//! A cell costs three AES-GCM calls (the link in, the layer, the link out) and no allocation. A relay never
//! resends, and a packet from someone who knows no circuit's ids makes it send at most one, and none longer.

mod circuit;
mod lot;
mod shares;

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Stamp, prefetch};
use alibi_proof::MOST_RELAYS;
use foldhash::HashMap;
use rand::CryptoRng;

use self::circuit::{Circuit, Context, Fate};
pub use self::lot::Lot;
use self::shares::Shares;
pub use self::shares::Source;
use crate::client::Cause;
use crate::create::{self, Create, Gate, ORDERS_BYTES, RelayOrders};
use crate::early::Overtakers;
use crate::layer::Note;
use crate::packet::{Cell, Kind, get, parse_header};
use crate::survey::{self, Load};
use crate::{CELL_BYTES, Direction, Incoming, LinkId, NodeKeys, Outgoing, Purpose, watch};

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// The process around a relay: its socket and its policy.
pub trait Host {
    fn send(&mut self, packet: Outgoing<'_>);

    /// Whether it cannot say yet if a circuit may go on to this address. It may hand the create in again later.
    fn must_wait(&mut self, _now: Stamp, _next: SocketAddr) -> bool {
        false
    }

    fn admit(&mut self, now: Stamp, application: &Application) -> Result<(), Cause>;

    /// What to tell a surveyor. The relay fills in the count of circuits.
    fn load(&mut self, now: Stamp) -> Load;

    /// Whether to drop the client's cell that is in hand, and shed its circuit, which is one of this many.
    fn sheds(&mut self, _now: Stamp, _circuits: usize, _tolerant: bool) -> bool {
        false
    }

    /// Shows a cell that is being relayed, and says whether it goes on. With [`Relay::inject`], this gives a
    /// test all the power of someone who holds the relay's keys.
    fn passing(&mut self, _cell: Passing<'_>) -> bool {
        true
    }
}

/// A circuit that asks to pass.
#[derive(Debug, Clone, Copy)]
pub struct Application {
    pub next: SocketAddr,
    pub carries_payload: bool,
    /// Whether its client takes this relay for a landmark, and would rest proofs on its clock.
    pub stamps: bool,
    /// Whether its client can afford longer queues than most.
    pub tolerant: bool,
    /// How many circuits the relay has already.
    pub beside: usize,
}

/// A cell between a relay's two links, without the relay's own layer.
#[derive(Debug)]
pub struct Passing<'a> {
    /// The circuit's id on the link toward the client.
    pub circuit: LinkId,
    /// 0 for the entry.
    pub depth: usize,
    pub direction: Direction,
    pub tag: u64,
    /// The other hops' layers, and in a forward cell the landmarks' stamps after them.
    pub layers: &'a mut [u8],
}

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    pub circuits: usize,
    pub creates_per_s: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { circuits: 20_000, creates_per_s: 2000 }
    }
}

pub struct Relay {
    gate: Gate,
    limits: Limits,
    /// By their ids toward the client.
    circuits: HashMap<LinkId, Box<Circuit>>,
    /// From ids toward the endpoint to those toward the client.
    onward: HashMap<LinkId, LinkId>,
    /// From the aliases by which warnings name its links to endpoints, to their ids.
    aliases: HashMap<LinkId, LinkId>,
    shares: Shares,
    overtakers: Overtakers,
    next_sweep: Stamp,
}

impl Relay {
    pub fn new(keys: NodeKeys, limits: Limits, rng: &mut impl CryptoRng) -> Self {
        Self {
            gate: Gate::new(keys, limits.creates_per_s, rng),
            limits,
            circuits: HashMap::default(),
            onward: HashMap::default(),
            aliases: HashMap::default(),
            shares: Shares::new(limits.circuits),
            overtakers: Overtakers::default(),
            next_sweep: Stamp::default(),
        }
    }

    pub fn circuit_count(&self) -> usize {
        self.circuits.len()
    }

    /// Has the processor fetch the circuit that a datagram will need. A busy relay's keys do not fit in its caches.
    pub fn prefetch(&self, datagram: &[u8]) {
        if let Some(circuit) = self.addressee(datagram).and_then(|(id, _)| self.circuits.get(&id)) {
            prefetch::<Circuit>(circuit);
        }
    }

    /// The circuit that a cell names, by its id toward the client, and the cell's direction.
    fn addressee(&self, datagram: &[u8]) -> Option<(LinkId, Direction)> {
        match parse_header(datagram)? {
            (Kind::Forward, id) => Some((id, Direction::Forward)),
            (Kind::Backward, id) => Some((*self.onward.get(&id)?, Direction::Backward)),
            _ => None,
        }
    }

    /// Handles a datagram. Returns whether it was a surveyor's challenge.
    pub fn receive(&mut self, now: Stamp, Incoming { from, bytes, tag }: Incoming<'_>, host: &mut impl Host) -> bool {
        let Some((kind, id)) = parse_header(bytes) else {
            self.gate.reject_foreign(now, from, bytes, &mut |packet| host.send(packet));
            return false;
        };
        match (kind, <&mut Cell>::try_from(&mut *bytes)) {
            (Kind::Forward, Ok(cell)) => {
                let known = self.visit(now, id, host, |circuit, cx| circuit.receive(cx, Direction::Forward, cell, tag));
                if !known {
                    self.gate.reject(now, from, id, Cause::Forgotten, &mut |packet| host.send(packet));
                }
            }
            (Kind::Backward, Ok(cell)) => {
                let mut is_too_soon = false;
                self.visit_onward(now, id, host, |circuit, cx| {
                    is_too_soon = circuit.awaits_created();
                    circuit.receive(cx, Direction::Backward, cell, tag)
                });
                if is_too_soon {
                    self.overtakers.hold(cell);
                }
            }
            (Kind::Create, Ok(cell)) => {
                if let Some(create) = self.gate.check(from, id, cell, 0..MOST_RELAYS) {
                    self.create(now, &create, tag, host);
                }
            }
            (Kind::Early, Ok(cell)) => {
                let known = self.visit(now, id, host, |circuit, cx| circuit.early(cx.host, cell));
                if !known {
                    self.overtakers.hold(cell);
                }
            }
            (Kind::Created, Ok(cell)) => {
                self.visit_onward(now, id, host, |circuit, cx| circuit.created(cx, cell, tag));
                while let Some(mut cell) = self.overtakers.take(id) {
                    self.visit_onward(now, id, host, |circuit, cx| {
                        circuit.receive(cx, Direction::Backward, &mut cell, 0)
                    });
                }
            }
            (Kind::Reject, Err(_)) => {
                let cause = create::parse_reject(bytes);
                self.visit_onward(now, id, host, |circuit, cx| circuit.rejected(cx, from, cause?));
            }
            (Kind::Warning, Err(_)) => {
                for alias in watch::warned(bytes) {
                    if let Some(&id) = self.aliases.get(&alias) {
                        self.visit_onward(now, id, host, |circuit, cx| circuit.warned(cx.host));
                    }
                }
            }
            (Kind::Challenge, Ok(cell)) => {
                let answer = survey::answer_in_full(&self.gate.keys, cell).then_some(cell);
                answer.into_iter().for_each(|answer| host.send(Outgoing::untagged(from, answer, Purpose::Survey)));
            }
            (Kind::Challenge, Err(_)) => {
                let load = || Load { circuits: self.circuits.len() as u32, ..host.load(now) };
                let answer = survey::answer(&self.gate.keys, bytes, load);
                return answer.map(|answer| host.send(Outgoing::untagged(from, &answer, Purpose::Survey))).is_some();
            }
            _ => {}
        }
        false
    }

    /// Sends a cell as though it had just passed [`Host::passing`]. Layers of the wrong length are cut or padded.
    pub fn inject(&mut self, now: Stamp, passing: Passing<'_>, host: &mut impl Host) {
        self.visit(now, passing.circuit, host, |circuit, cx| {
            let mut cell = [0; CELL_BYTES];
            circuit
                .layers(&mut cell, passing.direction)
                .iter_mut()
                .zip(&*passing.layers)
                .for_each(|(byte, given)| *byte = *given);
            circuit.pass(cx, passing.direction, &mut cell, passing.tag)
        });
    }

    /// Ends a circuit that came from this address, by a connection which has ended.
    pub fn hang_up(&mut self, now: Stamp, from: SocketAddr, id: LinkId, host: &mut impl Host) {
        self.visit(now, id, host, |circuit, cx| circuit.hang_up(cx.host, from));
    }

    /// Forgets every circuit. Their clients learn of it when they next send.
    pub fn clear(&mut self) {
        self.circuits.clear();
        self.onward.clear();
        self.aliases.clear();
        self.shares = Shares::new(self.limits.circuits);
    }

    /// When to call [`Self::tick`]. A relay with no circuits needs no timer.
    pub fn deadline(&self) -> Option<Stamp> {
        (!self.circuits.is_empty()).then_some(self.next_sweep)
    }

    pub fn tick(&mut self, now: Stamp) {
        if now >= self.next_sweep {
            self.sweep(now);
        }
    }

    #[cold]
    fn sweep(&mut self, now: Stamp) {
        self.next_sweep = now + SWEEP_INTERVAL;
        for (_, circuit) in self.circuits.extract_if(|_, circuit| circuit.expires() <= now) {
            self.onward.remove(&circuit.onward_id());
            self.shares.ended(circuit.tenant());
        }
        if self.circuits.len() < self.limits.circuits / 2 {
            self.shares = Shares::new(self.limits.circuits);
        }
        self.aliases.retain(|_, id| self.onward.contains_key(id));
    }

    fn create(&mut self, now: Stamp, create: &Create<'_>, tag: u64, host: &mut impl Host) {
        if !self.circuits.contains_key(&create.id) {
            self.admit(now, create, host);
        }
        self.visit(now, create.id, host, |circuit, cx| circuit.create(cx, create, tag));
        while self.circuits.contains_key(&create.id)
            && let Some(mut cell) = self.overtakers.take(create.id)
        {
            self.visit(now, create.id, host, |circuit, cx| circuit.early(cx.host, &mut cell));
        }
    }

    fn admit(&mut self, now: Stamp, create: &Create<'_>, host: &mut impl Host) -> Option<()> {
        let is_full = self.circuits.len() >= self.limits.circuits;
        let yielding = if is_full { self.yielding(now, create.from) } else { None };
        let opened = self.gate.open(now, create, !is_full || yielding.is_some());
        let opened = opened
            .map_err(|cause| self.gate.reject(now, create.from, create.id, cause, &mut |packet| host.send(packet)))
            .ok()?;
        let orders: RelayOrders = get(&opened.payload[..ORDERS_BYTES])?;
        let RelayOrders { next, is_exit, carries_payload, tolerant, stamp_key, .. } = orders;
        if host.must_wait(now, next) {
            return None;
        }
        let stamps = stamp_key.is_some();
        let application = Application { next, carries_payload, stamps, tolerant, beside: self.circuits.len() };
        let mut circuit = Circuit::new(now, create, self.gate.link(create, &orders.link_secret), &orders, opened)?;
        let taken = self.onward.contains_key(&circuit.onward_id());
        if let Err(cause) = if taken { Err(Cause::Busy) } else { host.admit(now, &application) } {
            return circuit.refuse(host, Note::Refused(cause));
        }
        // In silence, since one packet causes at most one. Its client learns of it when she next sends.
        yielding.into_iter().for_each(|id| self.remove(id));
        if carries_payload && is_exit {
            self.aliases.insert(watch::alias(circuit.onward_id()), circuit.onward_id());
        }
        self.onward.insert(circuit.onward_id(), create.id);
        self.circuits.insert(create.id, Box::new(circuit));
        Some(())
    }

    #[cold]
    fn yielding(&mut self, now: Stamp, newcomer: SocketAddr) -> Option<LinkId> {
        self.shares.count(now, self.circuits.values().map(|circuit| circuit.tenant()));
        self.shares.yielding(now, newcomer.into(), |id| self.circuits.get(&id).map(|circuit| circuit.tenant()))
    }

    #[cold]
    fn remove(&mut self, id: LinkId) {
        if let Some(circuit) = self.circuits.remove(&id) {
            self.onward.remove(&circuit.onward_id());
            self.shares.ended(circuit.tenant());
        }
    }

    /// Runs a step on a circuit, and returns whether there is one. A step that gives `None` dropped its packet.
    fn visit<H: Host>(
        &mut self,
        now: Stamp,
        id: LinkId,
        host: &mut H,
        step: impl FnOnce(&mut Circuit, &mut Context<'_, H>) -> Option<Fate>,
    ) -> bool {
        let circuits = self.circuits.len();
        let Some(circuit) = self.circuits.get_mut(&id) else { return false };
        let mut cx = Context { now, circuits, host };
        if step(circuit, &mut cx) == Some(Fate::Ends) {
            self.remove(id);
        }
        true
    }

    fn visit_onward<H: Host>(
        &mut self,
        now: Stamp,
        id: LinkId,
        host: &mut H,
        step: impl FnOnce(&mut Circuit, &mut Context<'_, H>) -> Option<Fate>,
    ) {
        if let Some(&id) = self.onward.get(&id) {
            self.visit(now, id, host, step);
        }
    }
}
