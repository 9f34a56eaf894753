//! What the runner and a crew of clients say to each other, over the crew's standard input and output.

use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::path::PathBuf;

use alibi_base::{PublicKey, codec};
use alibi_client::RestNews;
use alibi_judge::Cargo;
use alibi_proof::{Point, Verdict};
use alibi_protocol::Contacts;
use alibi_records::Network;
use alibi_records::receipts::ClaimId;
use alibi_world::Policy;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first thing that a crew is told.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub network: Network,
    pub data: PathBuf,
    /// No other crew on any host has this number.
    pub number: u16,
    pub seed: u64,
    /// Whether an event may kill it, so that it must pass on all news at once.
    pub mortal: bool,
    /// The time between one client's start and the next one's.
    pub start_gap_ns: u64,
    pub contacts: Vec<Contacts>,
    pub reporters: Vec<Reporter>,
}

/// One client, as the events so far have left it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reporter {
    /// Its index among the world's clients.
    pub client: usize,
    pub key_seed: [u8; 32],
    /// The place that her settings name, where she may not be.
    pub town: Option<Point>,
    pub address: Ipv4Addr,
    pub is_virtual: bool,
    pub uploads: bool,
    pub anyway: bool,
    /// `None` for any bureau.
    pub endpoint: Option<String>,
    pub policy: Policy,
    pub max_unproved: Option<u32>,
    pub per_minute: f64,
    pub rate_factor: f64,
    pub request_bytes: u32,
    pub reply_bytes: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    /// Offer load between these readings of the raw clock, then close every session and exit.
    Load {
        from_ns: u64,
        until_ns: u64,
    },
    /// For one client, or for all.
    Change {
        client: Option<usize>,
        change: Change,
    },
    Clock {
        step_ms: i64,
        slew_ppm: i64,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Change {
    Rate(f64),
    Policy(Policy),
    Travel(Ipv4Addr),
    Confirm(Point),
}

impl Reporter {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Rate(factor) => self.rate_factor = factor,
            Change::Policy(policy) => self.policy = policy,
            Change::Travel(address) => self.address = address,
            Change::Confirm(town) => self.town = Some(town),
        }
    }
}

/// Something that a client did or was told, at a reading of the raw clock.
#[derive(Serialize, Deserialize)]
pub struct News {
    pub client: usize,
    pub at_ns: u64,
    pub what: What,
}

#[derive(Serialize, Deserialize)]
pub enum What {
    /// Its policy from now on.
    Asks(Policy),
    /// It can send payload, or knows that it cannot.
    Settled,
    Offered {
        tag: u64,
        cargo: Option<Cargo>,
    },
    Refused {
        tag: u64,
        cause: String,
    },
    Sent {
        tag: u64,
        id: ClaimId,
        relays: Vec<PublicKey>,
        instance: PublicKey,
        snapshot: u64,
        shard: u16,
        waived: Policy,
    },
    /// `intact` is false if the reply is not the service's, byte for byte.
    Replied {
        tag: u64,
        intact: bool,
    },
    /// The bureau replied that its service had not.
    Failed {
        tag: u64,
    },
    /// It counted the round trip as Unproved.
    Counted {
        tag: u64,
    },
    Ended {
        tag: u64,
        last_payload_ns: u64,
        verdict: Verdict,
        cells: u32,
        /// The tag of the next attempt at the same offer.
        retry: Option<u64>,
    },
    Rest {
        relays: Vec<PublicKey>,
        news: RestNews,
    },
    /// `restarted` if it was sent before the process last started.
    Saved {
        id: ClaimId,
        verdict: Verdict,
        restarted: bool,
    },
}

pub fn write<T: Serialize>(mut pipe: impl Write, message: &T) -> io::Result<()> {
    let bytes = codec::encode(message);
    pipe.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())
}

/// `None` once the other side is gone.
pub fn read<T: DeserializeOwned>(mut pipe: impl Read) -> Option<T> {
    let mut length = [0; 4];
    pipe.read_exact(&mut length).ok()?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    pipe.read_exact(&mut bytes).ok()?;
    Some(codec::decode(&bytes).expect("both sides are the same program"))
}
