//! Building a circuit in one pass, and finding the hop at fault when that fails.

use std::time::Duration;

use alibi_base::Stamp;
use rand::prelude::*;

use super::{Cause, Ending, Route};
use crate::channel::{Channel, Seed};
use crate::create::{self, EndpointOrders, Greeting, NO_STOP, ORDERS_BYTES, RelayOrders, STOP, Welcome};
use crate::frame::{Draft, Frame};
use crate::layer::{CREATED, Note};
use crate::link::Onward;
use crate::noise::Initiator;
use crate::packet::{Cell, get, put};
use crate::shape::Shape;
use crate::stamping::Stamps;
use crate::{Binding, Outgoing, Purpose, SendError, control, early, keys, stamping};

/// What each attempt allows, beside the way, for the handshakes on ever busier machines.
const SLACKS_MS: [u64; 3] = [60, 140, 300];
/// A circuit that a queue holds up for longer is of no use.
const LONGEST_PATIENCE: Duration = Duration::from_millis(4_500);

/// A welcome, and when the create and its answer passed each landmark.
pub struct Welcomed {
    pub welcome: Welcome,
    pub stamps: [Stamps; 2],
}

pub struct Builder {
    create: Cell,
    relays: usize,
    /// The handshakes that are not finished, the nearest hop's last.
    initiators: Vec<Initiator>,
    patience: Duration,
    /// Those of the attempts that have yet to leave.
    slacks_ms: &'static [u64],
    /// Whether an attempt waits to be sent.
    ready: bool,
    due: Stamp,
    started: Stamp,
    last_left: Stamp,
    attempts: u8,
    /// `None` if it carries no payload, or it is too late for early cells.
    early: Option<early::Sender>,
    /// The backward cells that the next early cells are to make room for.
    pub answer_cells: u8,
    pub overtakers: early::Overtakers,
}

impl Builder {
    pub fn new(
        now: Stamp,
        rng: &mut StdRng,
        route: &Route,
        shape: Shape,
        hello: impl FnOnce(&Binding) -> Vec<u8>,
    ) -> Result<(Self, Onward), SendError> {
        let (relays, nonce): (_, Seed) = (shape.relays(), rng.random());
        let secrets: Vec<Seed> = route.hops.iter().map(|_| rng.random()).collect();
        let early_secrets = Vec::from_iter((0..relays).map(|_| rng.random()).chain([nonce]));
        let hello = hello(&keys::binding(&route.endpoint().key, &nonce));
        SendError::check_length(&hello, route.hello_room())?;
        let carries_payload = route.carries_payload();

        let (mut create, mut initiators) = ([0; _], Vec::with_capacity(relays + 1));
        for (depth, hop) in route.hops.iter().enumerate().rev() {
            let (mut payload, link_secret) = (create::payload(depth), secrets[depth]);
            if let Some(next) = route.hops.get(depth + 1) {
                let orders = RelayOrders {
                    link_secret,
                    next_secret: secrets[depth + 1],
                    early_secret: early_secrets[depth],
                    next: next.address,
                    next_by_identity: next.circuit_key.is_none(),
                    is_exit: depth + 1 == relays,
                    carries_payload,
                    tolerant: route.tolerant,
                    stamp_key: shape.stamps_at(depth).then(|| stamping::key(&nonce, depth)),
                };
                put(&mut payload, &orders);
                payload[ORDERS_BYTES..].copy_from_slice(create::nested(&create, depth + 1));
            } else {
                let stamping = shape.stamping();
                put(&mut payload, &EndpointOrders { link_secret, nonce, carries_payload, stamping, hello: &hello });
            }
            let id = Onward::new(hop.address, link_secret).id;
            let (cell, initiator) = create::seal(rng, hop, depth, id, &payload).ok_or(SendError::NotOpen)?;
            create = cell;
            initiators.push(initiator);
        }
        let patience = route.expected_rtt * 5 / 4;
        let slacks_ms = &SLACKS_MS[..SLACKS_MS.len() - usize::from(route.brisk)];
        let builder = Self {
            create,
            relays,
            initiators,
            patience,
            slacks_ms,
            ready: true,
            due: now,
            started: now,
            last_left: now,
            attempts: 0,
            early: carries_payload.then(|| early::Sender::new(early_secrets)),
            answer_cells: 0,
            overtakers: early::Overtakers::default(),
        };
        Ok((builder, Onward::new(route.hops[0].address, secrets[0])))
    }

    /// Puts off the next repeat, or the giving up, for a little while. One that has waited too long is not repeated again.
    pub fn be_patient(&mut self, now: Stamp) {
        if self.attempts > 0 && self.due <= now {
            self.due = (now + self.patience / 2).min(self.started + LONGEST_PATIENCE);
            self.slacks_ms = if self.due <= now { &[] } else { self.slacks_ms };
        }
    }

    /// The RTT that an answer at this time suggests. It may be to any attempt.
    pub fn rtt(&self, now: Stamp) -> Duration {
        now.at_most_since(self.started).min(now.at_most_since(self.last_left).max(self.patience))
    }

    /// Whether an answer at this time is to the first attempt and took no longer than expected, or is as quick an answer
    /// to the last.
    pub fn is_prompt(&self, now: Stamp, turned_back: bool) -> bool {
        now <= if turned_back { self.last_left } else { self.started } + self.patience
    }

    /// When the create left, unless it has been repeated.
    pub fn only_departure(&self) -> Option<Stamp> {
        (self.attempts == 1).then_some(self.last_left)
    }

    pub fn takes_early(&self) -> bool {
        self.attempts <= 1 && self.early.as_ref().is_some_and(|early| early.room() > self.answer_cells)
    }

    /// Sends the messages that wait. Empty cells go first, so that a message is the least likely to overtake the create.
    pub fn transmit_early(
        &mut self,
        shape: Shape,
        outbound: &mut control::Outbound,
        entry: &Onward,
        out: &mut impl FnMut(Outgoing<'_>),
    ) {
        let Some(early) = &mut self.early else { return };
        for after in (0..std::mem::take(&mut self.answer_cells).min(early.room())).rev() {
            let mut draft = Draft::new(shape, &Frame::Floor(0));
            if outbound.cells(draft.room()) > after.into() {
                outbound.fill(&mut draft);
            }
            early.send(&mut draft.cell, entry, out);
        }
    }

    pub fn deadline(&self) -> Stamp {
        self.due
    }

    /// Gives up after the last attempt, and names the first hop that never answered.
    pub fn tick(&mut self, now: Stamp, layers: &[Channel]) -> Result<(), Ending> {
        if now >= self.due && self.slacks_ms.is_empty() {
            return Err(Ending::Hop { hop: layers.len().min(self.relays), cause: Cause::Silent });
        }
        self.ready |= now >= self.due;
        // A hop takes none after her first ordinary cell, which would overtake one that left just before the answer came.
        let is_late = self.attempts > 0 && self.last_left + self.patience / 3 < now;
        self.early.take_if(|_| is_late && self.answer_cells == 0);
        Ok(())
    }

    /// The last repeat also sends a copy that turns back at each relay that has not been heard from.
    pub fn transmit(&mut self, now: Stamp, entry: &Onward, layers: &[Channel], out: &mut impl FnMut(Outgoing<'_>)) {
        if !std::mem::take(&mut self.ready) {
            return;
        }
        let nearest = if self.slacks_ms.len() > 1 { self.relays } else { layers.len().min(self.relays) };
        for stop in [NO_STOP].into_iter().chain((nearest..self.relays).rev().map(|depth| depth as u8)) {
            self.create[STOP] = stop;
            out(Outgoing::untagged(entry.peer, &self.create, Purpose::Setup));
        }
        self.due = now + self.patience + Duration::from_millis(self.slacks_ms[0]);
        (self.slacks_ms, self.last_left, self.attempts) = (&self.slacks_ms[1..], now, self.attempts + 1);
    }

    /// Reads an answer, finishing each handshake in it. Returns the welcome or the ending, if it holds either.
    pub fn read(
        &mut self,
        cell: &mut Cell,
        shape: Shape,
        layers: &mut Vec<Channel>,
    ) -> Option<Result<Welcomed, Ending>> {
        let mut stamps = [Stamps::default(); 2];
        for depth in 0..self.relays {
            let layer = self.layer(cell, layers, depth)?;
            match CREATED.unwrap(cell, depth, layer)? {
                Note::Pass => {}
                Note::Turned(turn) if shape.stamps_at(depth) => {
                    stamps.iter_mut().zip(turn).for_each(|(stamps, reading)| stamps.push(reading))
                }
                note => return ending(depth, note).map(Err),
            }
        }
        let text = self.layer(cell, layers, self.relays)?.open(&[], CREATED.span(cell, self.relays))?;
        Some(
            get::<Greeting>(text)?
                .map(|welcome| Welcomed { welcome, stamps })
                .map_err(|reason| Ending::Endpoint { reason }),
        )
    }

    fn layer<'a>(&mut self, cell: &mut Cell, layers: &'a mut Vec<Channel>, depth: usize) -> Option<&'a mut Channel> {
        if layers.len() == depth {
            layers.push(self.initiators.last_mut()?.finish(CREATED.prefix(cell, depth))?);
            self.initiators.pop();
        }
        layers.get_mut(depth)
    }
}

/// The end of the circuit that a relay's note announces, if any.
pub fn ending(depth: usize, note: Note) -> Option<Ending> {
    match note {
        // The directory no longer lists a node there. A relay that lies so could as well have dropped the create.
        Note::Refused(Cause::ForbiddenAddress) => Some(Ending::Hop { hop: depth + 1, cause: Cause::Silent }),
        Note::Refused(cause) => Some(Ending::Hop { hop: depth, cause }),
        Note::Rejected(cause) => Some(Ending::Hop { hop: depth + 1, cause }),
        _ => None,
    }
}
