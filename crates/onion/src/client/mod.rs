//! The client's end of one circuit.
mod event;
mod route;

use crate::{Binding, LinkId, Outgoing, SendError};
use alibi_base::Stamp;
pub use event::{Cause, Ending, Event, Flaw, Timed, Trip};
pub use route::{Hop, Route};
use std::time::Duration;

/// Drive it so: after any call, drain `next_event`; then `transmit`; drain again; sleep until `deadline`, and `tick`.
/// Only `transmit` hands out packets.
pub struct ClientCircuit;

impl ClientCircuit {
    /// Fails only if the hello is too long, or an identity key is no key (`NotOpen`).
    pub fn new(
        now: Stamp,
        rng: &mut impl rand::CryptoRng,
        route: &Route,
        hello: impl FnOnce(&Binding) -> Vec<u8>,
    ) -> Result<Self, SendError> {
        todo!()
    }
    /// What `LinkId::of` gives for this circuit's datagrams.
    pub fn id(&self) -> LinkId {
        todo!()
    }
    pub fn is_open(&self) -> bool {
        todo!()
    }
    /// Starts a round trip. After `timeout` it finishes as `TimedOut`.
    pub fn send(&mut self, now: Stamp, request: Vec<u8>, tag: u64, timeout: Duration) -> Result<Trip, SendError> {
        todo!()
    }
    pub fn probe(&mut self, now: Stamp) -> Result<Trip, SendError> {
        todo!()
    }
    /// Pings relay 0, 1 or 2.
    pub fn ping(&mut self, hop: usize) {
        todo!()
    }
    /// May be called before `Ready`.
    pub fn send_control(&mut self, message: Vec<u8>, deadline: Stamp) -> Result<(), SendError> {
        todo!()
    }
    /// For good. Control and probes still flow, and replies to whole requests may still come.
    pub fn stop_payload(&mut self) {
        todo!()
    }
    /// The least time between payload cells, both ways, after a small burst.
    pub fn set_pace(&mut self, gap: Duration) {
        todo!()
    }
    /// Unfinished round trips and probes.
    pub fn in_flight(&self) -> usize {
        todo!()
    }
    /// A smoothed RTT, for timers.
    pub fn rtt(&self) -> Duration {
        todo!()
    }
    pub fn close(&mut self) {
        todo!()
    }
    pub fn receive(&mut self, now: Stamp, datagram: &mut [u8]) {
        todo!()
    }
    pub fn tick(&mut self, now: Stamp) {
        todo!()
    }
    pub fn next_event(&mut self) -> Option<Event> {
        todo!()
    }
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        todo!()
    }
    /// `None` once closed and flushed.
    pub fn deadline(&self) -> Option<Stamp> {
        todo!()
    }
}
