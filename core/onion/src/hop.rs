//! One node of a circuit, and what can go wrong there.

use std::net::SocketAddr;

use alibi_base::{Peer, PublicKey};
use serde::{Deserialize, Serialize};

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

/// What went wrong at one hop.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    #[error("did not answer")]
    Silent,
    #[error("has a newer circuit key")]
    StaleKey,
    #[error("is too busy")]
    Busy,
    #[error("will not send to the next hop's address")]
    ForbiddenAddress,
    #[error("no longer knows the circuit")]
    Forgotten,
    #[error("reads only an older version of cells")]
    Older,
    #[error("reads only a newer version of cells")]
    Newer,
    #[error("is not stated to be a steady landmark")]
    Unsteady,
}
