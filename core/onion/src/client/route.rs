//! What a client chooses before it builds a circuit.

use std::time::Duration;

use alibi_proof::{MOST_RELAYS, Timing};

use crate::hop::Hop;
use crate::shape::Shape;
use crate::{CHUNK_BYTES, MAX_HELLO_BYTES, create};

/// A circuit's nodes, and how it will be used.
#[derive(Debug, Clone)]
pub struct Route {
    /// Three to six relays, and then the endpoint. Events name a hop by its index here.
    pub hops: Vec<Hop>,
    /// Whether each relay is a landmark, which then stamps the cells. The entry is none.
    pub stamping: [bool; MOST_RELAYS],
    pub timing: Timing,
    /// Whether to tell the relays that longer queues than usual will do.
    pub tolerant: bool,
    /// A guess of the RTT, until it is measured. It sets only how soon a create is repeated.
    pub expected_rtt: Duration,
    /// Whether the network is known to be quick, so that silence means a dead hop and the create is repeated only once.
    pub brisk: bool,
}

impl Route {
    /// A route with no landmark and an RTT as long as any on Earth, whose times rest on no clock of the client's.
    pub fn new(hops: impl Into<Vec<Hop>>) -> Self {
        Self {
            hops: hops.into(),
            stamping: [false; _],
            timing: Timing::Echo,
            tolerant: false,
            expected_rtt: Duration::from_millis(500),
            brisk: false,
        }
    }

    /// That is also the endpoint's index.
    pub fn relays(&self) -> usize {
        self.hops.len().saturating_sub(1)
    }

    pub fn endpoint(&self) -> &Hop {
        &self.hops[self.relays()]
    }

    pub(crate) fn shape(&self) -> Option<Shape> {
        Shape::new(self.relays(), self.stamping.iter().rev().fold(0, |bits, &stamps| bits << 1 | u8::from(stamps)))
    }

    /// The payload that one cell carries. It is [`CHUNK_BYTES`] with three relays, or four of which two are landmarks.
    pub fn chunk_bytes(&self) -> usize {
        self.shape().map_or(CHUNK_BYTES, Shape::chunk_bytes)
    }

    /// The longest hello.
    pub fn hello_room(&self) -> usize {
        self.shape().map_or(MAX_HELLO_BYTES, |shape| create::hello_room(shape.relays()))
    }

    pub fn carries_payload(&self) -> bool {
        self.hops.iter().all(|hop| hop.circuit_key.is_some())
    }
}
