//! What a client chooses before it builds a circuit.

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};

use crate::RELAYS;
use crate::stamping::STAMPERS;

/// One node of a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hop {
    pub key: PublicKey,
    pub address: SocketAddr,
    /// The key that the node made when it last started. `None` uses its identity key, and a circuit with any
    /// such hop carries no payload.
    pub circuit_key: Option<[u8; 32]>,
}

impl From<Peer> for Hop {
    fn from(Peer { key, address }: Peer) -> Self {
        Self { key, address, circuit_key: None }
    }
}

/// A circuit's nodes, and how it will be used.
#[derive(Debug, Clone)]
pub struct Route {
    /// Entry, middle, exit and endpoint. Events name a hop by its index here.
    pub hops: [Hop; RELAYS + 1],
    /// Whether each end times its own leg, for never-twice.
    pub time_legs: bool,
    /// Whether the middle and the exit are steady landmarks, which then stamp the cells.
    pub stamping: [bool; STAMPERS],
    /// Whether the endpoint is steady, so that its timing of the exit leg needs no bearing out.
    pub steady_endpoint: bool,
    /// Whether to tell the relays that longer queues than usual will do.
    pub tolerant: bool,
    /// A guess of the RTT, until it is measured. It sets only how soon a create is repeated.
    pub expected_rtt: Duration,
    /// Whether the network is known to be quick, so that silence means a dead hop and the create is repeated only once.
    pub brisk: bool,
}

impl Route {
    /// A route with no leg timing, and an RTT as long as any on Earth.
    pub fn new(hops: [Hop; RELAYS + 1]) -> Self {
        Self {
            hops,
            time_legs: false,
            stamping: [false; _],
            steady_endpoint: false,
            tolerant: false,
            expected_rtt: Duration::from_millis(500),
            brisk: false,
        }
    }

    pub fn carries_payload(&self) -> bool {
        self.hops.iter().all(|hop| hop.circuit_key.is_some())
    }
}
