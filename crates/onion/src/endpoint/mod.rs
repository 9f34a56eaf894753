//! Every circuit that ends on one socket.
use crate::client::Trip;
use crate::survey::Load;
use crate::{Binding, Incoming, NodeKeys, Outgoing, SendError};
use alibi_base::Stamp;
use std::net::SocketAddr;

/// Names a circuit in one table. It is never used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    pub circuits: usize,
    pub creates_per_s: u32,
    pub buffered_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        todo!()
    }
}

pub struct Hello<'a> {
    pub bytes: &'a [u8],
    pub binding: Binding,
    pub carries_payload: bool,
    pub exit: SocketAddr,
}

pub enum Decision<T> {
    Accept { data: T, welcome: Vec<u8> },
    Refuse { reason: Vec<u8> },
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

/// Drive it so: `receive` a batch; drain `next_event`; `transmit` (it runs the timers too); sleep until `deadline`.
pub struct Endpoint<T>(T);

impl<T> Endpoint<T> {
    pub fn new(keys: NodeKeys, limits: Limits, rng: &mut impl rand::CryptoRng) -> Self {
        todo!()
    }
    /// Returns whether the datagram was a surveyor's challenge, which is answered too.
    pub fn receive(&mut self, now: Stamp, packet: Incoming<'_>, decide: impl FnOnce(Hello<'_>) -> Decision<T>) -> bool {
        todo!()
    }
    pub fn next_event(&mut self) -> Option<Event<T>> {
        todo!()
    }
    pub fn reply(&mut self, circuit: Handle, trip: Trip, reply: Vec<u8>) -> Result<(), SendError> {
        todo!()
    }
    pub fn send_control(&mut self, circuit: Handle, message: Vec<u8>, deadline: Stamp) -> Result<(), SendError> {
        todo!()
    }
    /// Tells the client the reason, and gives `Closed`.
    pub fn close(&mut self, circuit: Handle, reason: Vec<u8>) {
        todo!()
    }
    pub fn data(&self, circuit: Handle) -> Option<&T> {
        todo!()
    }
    pub fn data_mut(&mut self, circuit: Handle) -> Option<&mut T> {
        todo!()
    }
    pub fn circuits(&self) -> impl Iterator<Item = (Handle, &T)> {
        std::iter::empty()
    }
    pub fn circuit_count(&self) -> usize {
        todo!()
    }
    /// What answers to challenges say.
    pub fn set_load(&mut self, load: Load) {
        todo!()
    }
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        todo!()
    }
    pub fn deadline(&self) -> Option<Stamp> {
        todo!()
    }
}
