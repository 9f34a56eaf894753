//! What a client is offered, and what it tells of each offer.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_onion::CHUNK_BYTES;
use alibi_proof::{Speed, Timing, Timings, Verdict, Waiver};
use alibi_protocol::Findings;
use alibi_protocol::advice::Forecast;
use alibi_protocol::service::{Reply, Request};
use alibi_protocol::streams::{ENVELOPE_BYTES, PIECE_BYTES};
use alibi_records::receipts::{ClaimId, Link};
use alibi_records::word::KeyStart;
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// A round trip to make.
#[derive(Debug, Clone)]
pub struct Offer {
    /// Names it in events. In the lab it also marks the payload cells. It is below [`Self::TAGS`].
    pub tag: u64,
    pub request: Request,
    /// Whether all of its content is under a key that is destroyed unless it is Proved. If it is Unproved, it then may only
    /// rest its circuit, where any other counts toward stopping that.
    pub is_piece: bool,
}

impl Offer {
    /// Each later attempt at an offer has this much added to its tag.
    pub const TAGS: u64 = 1 << 44;

    pub fn message(tag: u64, service: &str, body: Vec<u8>) -> Self {
        Self { tag, request: Request::Message { service: service.to_owned(), body }, is_piece: false }
    }
}

/// An offer ends in `Refused`, or goes through `Sent`, `Ended` and `Saved`. So does each later attempt at it,
/// which is a round trip of its own. Only an Unproved attempt has a next, so an offer that was retried is not Proved.
#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    /// No payload left, and none will.
    Refused { tag: u64, cause: Refusal },
    /// The first payload cell is leaving. Its verdict will say nothing of what is `waived`.
    Sent {
        tag: u64,
        id: ClaimId,
        relays: Vec<PublicKey>,
        instance: PublicKey,
        snapshot: u64,
        shard: u16,
        waived: Waiver,
    },
    /// A reply never waits for its verdict.
    Replied { tag: u64, reply: Reply },
    /// It is Unproved, and has been counted against its circuit. This comes at most once.
    Counted { tag: u64 },
    /// No more of its payload will leave or arrive. The verdict is the client's own, until the log gives one.
    /// `cells` are those of its request and of the reply that came. `retry` is the tag of the next attempt, if there is one.
    Ended {
        tag: u64,
        id: ClaimId,
        verdict: Verdict,
        timings: Option<Timings>,
        last_payload: Stamp,
        cells: u32,
        retry: Option<u64>,
    },
    /// The log has the receipt on a majority's disks. `tag` is `None` for a claim from before a restart.
    /// A Proved one has a `speed`.
    Saved { tag: Option<u64>, id: ClaimId, verdict: Verdict, speed: Option<Speed> },
    /// Unproved pieces hold back the payload of the circuit through these relays.
    Rest { relays: Vec<PublicKey>, news: RestNews },
    /// An idle stream has something to fetch.
    Bell { stream: u64 },
    /// The answer to an inquiry, and the anchors that have timed this session's item in its Proved round trips.
    Findings(Box<Findings>, BTreeSet<KeyStart>),
    /// The log has saved her word that a bureau has every piece of her item.
    HandedOver,
    /// Her streams should size their round trips anew.
    Flow(Flow),
    /// The answer for a client whose purpose is a forecast.
    Forecast(Forecast),
    /// Payload can leave now.
    Ready(Outlook),
    /// Payload cannot leave, and a short wait will not help. The client keeps trying.
    Blocked(Refusal),
    /// The session's claims and its closing count are saved, and its circuits are gone.
    Closed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestNews {
    Began,
    ProbeLeft(u32),
    ProbeCame { probe: u32, in_time: bool },
}

/// What the probes showed of the circuit that carries payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    pub bureau: String,
    pub relays: Vec<PublicKey>,
    pub rtt: Duration,
    /// That RTT and what its tightest stage has to spare under never-once, if the policy asks for it.
    pub max_rtt: Option<Duration>,
    pub waived: Waiver,
    pub landmarks: usize,
    pub link: Link,
    pub timing: Timing,
    /// How long a request waits before it leaves, under [`Timing::Echo`].
    pub cue: Duration,
    /// The rate of bulk on a link of 0.5 Mbit/s, and the most that its relays allow her.
    pub bytes_per_s: [u64; 2],
}

/// How much her streams should have in flight, to keep the path busy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    /// The most that one round trip should move, each way.
    pub piece_cells: u32,
    pub window_cells: u32,
    pub cells_per_s: u32,
    /// What one cell holds on this circuit.
    pub cell_bytes: u32,
}

impl Default for Flow {
    fn default() -> Self {
        Self { piece_cells: 1, window_cells: 1, cells_per_s: 1, cell_bytes: CHUNK_BYTES as u32 }
    }
}

impl Flow {
    pub fn piece_bytes(&self) -> usize {
        PIECE_BYTES.min((self.piece_cells * self.cell_bytes) as usize - ENVELOPE_BYTES)
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.piece_bytes() as u64 * u64::from(self.cells_per_s) / u64::from(self.piece_cells)
    }
}
