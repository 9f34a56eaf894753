//! An endpoint's `node.toml`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;

use alibi_proof::Point;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where exit relays reach it, over UDP.
    pub listen: SocketAddr,
    /// Where it stands. It is listed only if that is inside the disc that the operator surveyed.
    pub position: Point,
    /// How many threads carry circuits; one for each core if unset.
    #[serde(default)]
    pub threads: Option<NonZeroUsize>,
    /// The only places that it forwards to.
    #[serde(default)]
    pub services: BTreeMap<String, Service>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    pub address: SocketAddr,
    #[serde(default)]
    pub protocol: Protocol,
}

/// How messages are told apart on a service's TCP connections.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    /// One connection for each message: it is written, the sending half is closed, and the reply is read to the end.
    #[default]
    Plain,
    /// Long-lived connections that carry `[u64 id][u32 length][bytes]` both ways, big-endian, replies in any order.
    Framed,
}
