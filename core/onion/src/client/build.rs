//! Building a circuit in one pass, and finding the hop at fault when that fails.

use std::time::Duration;

use alibi_base::Stamp;
use rand::prelude::*;

use super::{Cause, Ending, Route};
use crate::channel::{Channel, Secret};
use crate::create::{self, EndpointOrders, Greeting, ORDERS_BYTES, RelayOrders, STOP, Welcome};
use crate::layer::{CREATED, Note};
use crate::link::Onward;
use crate::noise::Initiator;
use crate::packet::{Cell, get, put};
use crate::{Binding, LinkId, MAX_HELLO_BYTES, Outgoing, Purpose, RELAYS, SendError, keys};

/// What each attempt allows, beside the way, for four handshakes on ever busier machines.
const SLACKS_MS: [u64; 3] = [60, 140, 300];

pub struct Builder {
    create: Cell,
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
}

impl Builder {
    pub fn new(
        now: Stamp,
        rng: &mut StdRng,
        route: &Route,
        hello: impl FnOnce(&Binding) -> Vec<u8>,
    ) -> Result<(Self, Onward), SendError> {
        let (ids, secrets, nonce): ([u64; RELAYS + 1], [Secret; RELAYS + 1], Secret) = rng.random();
        let hello = hello(&keys::binding(&route.hops[RELAYS].key, &nonce));
        SendError::check_length(&hello, MAX_HELLO_BYTES)?;
        let (carries_payload, &Route { time_legs, tolerant, .. }) = (route.carries_payload(), route);
        let stamp_keys = route.stamping.map(|stamps| stamps.then(|| rng.random()));

        let (mut create, mut initiators) = ([0; _], Vec::with_capacity(RELAYS + 1));
        for (depth, hop) in route.hops.iter().enumerate().rev() {
            let (mut payload, link_secret) = (create::payload(depth), secrets[depth]);
            if depth == RELAYS {
                let orders =
                    EndpointOrders { link_secret, nonce, carries_payload, time_legs, hello: &hello, stamp_keys };
                put(&mut payload, &orders);
            } else {
                let (next, next_secret) = (route.hops[depth + 1].address, secrets[depth + 1]);
                let stamp_key = depth.checked_sub(1).and_then(|index| stamp_keys[index]);
                put(
                    &mut payload,
                    &RelayOrders { link_secret, next_secret, next, carries_payload, tolerant, stamp_key },
                );
                payload[ORDERS_BYTES..].copy_from_slice(&create[..create::length(depth + 1)]);
            }
            let (cell, initiator) =
                create::seal(rng, hop, depth, LinkId(ids[depth]), &payload).ok_or(SendError::NotOpen)?;
            create = cell;
            initiators.push(initiator);
        }
        let patience = route.expected_rtt * 5 / 4;
        let slacks_ms = &SLACKS_MS[..SLACKS_MS.len() - usize::from(route.brisk)];
        let builder =
            Self { create, initiators, patience, slacks_ms, ready: true, due: now, started: now, last_left: now };
        Ok((builder, Onward::new(LinkId(ids[0]), route.hops[0].address, secrets[0])))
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

    pub fn deadline(&self) -> Stamp {
        self.due
    }

    /// Gives up after the last attempt, and names the first hop that never answered.
    pub fn tick(&mut self, now: Stamp, layers: &[Channel]) -> Result<(), Ending> {
        if now >= self.due && self.slacks_ms.is_empty() {
            return Err(Ending::Hop { hop: layers.len().min(RELAYS), cause: Cause::Silent });
        }
        self.ready |= now >= self.due;
        Ok(())
    }

    /// The last repeat also sends a copy that turns back at each relay that has not been heard from.
    pub fn transmit(&mut self, now: Stamp, entry: &Onward, layers: &[Channel], out: &mut impl FnMut(Outgoing<'_>)) {
        if !std::mem::take(&mut self.ready) {
            return;
        }
        let nearest = if self.slacks_ms.len() > 1 { RELAYS } else { layers.len().min(RELAYS) };
        for stop in (nearest..=RELAYS).rev() {
            self.create[STOP] = stop as u8;
            out(Outgoing::untagged(entry.peer, &self.create, Purpose::Setup));
        }
        self.due = now + self.patience + Duration::from_millis(self.slacks_ms[0]);
        (self.slacks_ms, self.last_left) = (&self.slacks_ms[1..], now);
    }

    /// Reads an answer, finishing each handshake in it. Returns the welcome or the ending, if it holds either.
    pub fn read(&mut self, cell: &mut Cell, layers: &mut Vec<Channel>) -> Option<Result<Welcome, Ending>> {
        for depth in 0..RELAYS {
            let layer = self.layer(cell, layers, depth)?;
            match CREATED.unwrap(cell, depth, layer)? {
                Note::Pass => {}
                note => return ending(depth, note).map(Err),
            }
        }
        let text = self.layer(cell, layers, RELAYS)?.open(&[], CREATED.span(cell, RELAYS))?;
        Some(get::<Greeting>(text)?.map_err(|reason| Ending::Endpoint { reason }))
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
        Note::Refused(cause) => Some(Ending::Hop { hop: depth, cause }),
        Note::Rejected(cause) => Some(Ending::Hop { hop: depth + 1, cause }),
        Note::Pass | Note::Ping(_) | Note::Reached | Note::Crowded | Note::Stamped(_) | Note::Warned => None,
    }
}
