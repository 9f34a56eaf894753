//! What the judge is told. Times are microseconds from the start of the scored time, negative in the warm-up.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::ops::Range;

use alibi_world::{Countries, Node, Place, Policy, World};
use serde::{Deserialize, Serialize};

use crate::{Cargo, Rests};

/// What ties a round trip to its receipt.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TripId {
    pub session: u128,
    pub seq: u64,
}

impl Display for TripId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}-{}", self.session, self.seq)
    }
}

/// What the client was last told.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Proved,
    Unproved,
    /// No payload left.
    Refused,
    /// Sent, and no verdict came.
    Unknown,
}

/// Places joined by geodesics.
pub type Route = Vec<Place>;

/// One attempt at an offer, or its refusal, once nothing more will happen to it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Trip {
    /// An index into the world's clients.
    pub client: usize,
    /// What the client asked for, waived or not.
    pub policy: Policy,
    pub outcome: Outcome,
    /// A short name for why it was refused or Unproved. The report counts them.
    pub reason: Option<String>,
    pub offered_us: i64,
    pub refused_us: Option<i64>,
    pub sent: Option<Sent>,
    /// `None` unless its request is part of an upload.
    pub cargo: Option<Cargo>,
}

/// What became of a round trip whose payload left.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    pub id: TripId,
    /// The first attempt at the same offer, if this is a later one.
    pub retry_of: Option<TripId>,
    /// What she was told is left unproved of her policy.
    pub waived: Policy,
    /// The log shard that keeps this client's receipts.
    pub shard: usize,
    /// Indices into the world's relays, entry first.
    pub relays: Vec<usize>,
    /// An index into the world's endpoints. `None` if any would have done, and no cell reached one.
    pub endpoint: Option<usize>,
    /// Which of that bureau's instances its cells went to, if any got so far.
    pub instance: Option<usize>,
    /// The bureau and instance that the client says it left for.
    pub meant_for: Option<(usize, usize)>,
    /// Its payload cells, in both directions. It is 0 until the client has ended it: see [`Sent::least_cells`].
    pub cells: u32,
    /// Whether one of them never arrived.
    pub lost_cell: bool,
    /// The one in use at `sent_us`.
    pub snapshot: u64,
    pub sent_us: i64,
    /// When the client sent its last payload cell, resends included.
    pub last_payload_us: i64,
    pub replied_us: Option<i64>,
    /// When the client first counted it as Unproved or timed out.
    pub judged_us: Option<i64>,
    /// When the client was told that its receipt was saved.
    pub saved_us: Option<i64>,
    /// The delay that the lab put between offer and reply, service time included.
    pub injected_us: i64,
    /// A reply came, and its bytes were not what the service sent.
    pub reply_wrong: bool,
    /// The reply was the bureau's word that the service gave none.
    pub service_failed: bool,
    pub rests: Rests,
    /// For each leg, entry leg first, every distinct route that its payload cells took in either direction.
    /// All point away from the client.
    pub legs: Vec<Vec<Route>>,
}

impl Sent {
    /// One that never ended was sent, so it had a cell.
    pub(crate) fn least_cells(&self) -> u32 {
        self.cells.max(1)
    }

    /// Whether it went to this bureau, or to this instance of one.
    pub(crate) fn went_to(&self, node: Node) -> bool {
        match node {
            Node::Endpoint(endpoint) => self.endpoint == Some(endpoint),
            Node::Instance(endpoint, instance) => (self.endpoint, self.instance) == (Some(endpoint), Some(instance)),
            _ => false,
        }
    }
}

impl Trip {
    /// An offer, which counts as refused until it is sent.
    pub fn offered(client: usize, policy: Policy, offered_us: i64) -> Self {
        Self {
            client,
            policy,
            outcome: Outcome::Refused,
            reason: None,
            offered_us,
            refused_us: None,
            sent: None,
            cargo: None,
        }
    }

    /// What she was told is to be proved.
    pub(crate) fn rest(&self) -> Policy {
        let Some(waived) = self.waived() else { return self.policy };
        let never = self.policy.never.iter().filter(|&country| !waived.never.contains(country)).collect();
        Policy { never, never_twice: self.policy.never_twice && !waived.never_twice }
    }

    pub(crate) fn waived(&self) -> Option<Policy> {
        self.sent.as_ref().map(|sent| sent.waived).filter(|waived| *waived != Policy::default())
    }

    /// Whether the client was told that it is a piece of an upload, and all of its content is under a key.
    pub(crate) fn is_piece(&self, world: &World) -> bool {
        world.clients[self.client].uploads && self.cargo.as_ref().is_some_and(|cargo| cargo.piece.is_some())
    }

    /// Writes this round trip's line of `history.jsonl`. `spell` gives an id and its session as in exported receipts.
    pub fn write_history(
        &self,
        world: &World,
        spell: impl Fn(TripId) -> (String, String),
        out: &mut impl Write,
    ) -> io::Result<()> {
        let sent = self.sent.as_ref();
        let line = Line {
            client: &world.clients[self.client].name,
            never: self.rest().never,
            never_twice: self.rest().never_twice,
            waived: self.waived(),
            outcome: self.outcome,
            reason: self.reason.as_deref(),
            id: sent.map(|sent| spell(sent.id).0),
            session: sent.map(|sent| spell(sent.id).1),
            retry_of: sent.and_then(|sent| sent.retry_of).map(|first| spell(first).0),
            cells: sent.map(Sent::least_cells),
            piece: self.is_piece(world),
            rests: sent.map(|sent| &sent.rests).filter(|rests| **rests != Rests::default()),
            relays: sent.map(|sent| sent.relays.iter().map(|&relay| &*world.relays[relay].name).collect()),
            snapshot: sent.map(|sent| sent.snapshot),
            offered_us: self.offered_us,
            sent_us: sent.map(|sent| sent.sent_us),
            last_payload_us: sent.map(|sent| sent.last_payload_us),
            replied_us: sent.and_then(|sent| sent.replied_us),
            judged_us: sent.and_then(|sent| sent.judged_us),
            saved_us: sent.and_then(|sent| sent.saved_us),
            legs: sent.map(|sent| &sent.legs),
        };
        serde_json::to_writer(&mut *out, &line)?;
        out.write_all(b"\n")
    }
}

#[derive(Serialize)]
struct Line<'a> {
    client: &'a str,
    never: Countries,
    never_twice: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    waived: Option<Policy>,
    outcome: Outcome,
    reason: Option<&'a str>,
    id: Option<String>,
    session: Option<String>,
    retry_of: Option<String>,
    cells: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    piece: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    rests: Option<&'a Rests>,
    relays: Option<Vec<&'a str>>,
    snapshot: Option<u64>,
    offered_us: i64,
    sent_us: Option<i64>,
    last_payload_us: Option<i64>,
    replied_us: Option<i64>,
    judged_us: Option<i64>,
    saved_us: Option<i64>,
    legs: Option<&'a Vec<Vec<Route>>>,
}

/// A receipt as the log holds it.
#[derive(Debug, Clone, Copy)]
pub struct Receipt<'a> {
    pub id: TripId,
    pub proved: bool,
    pub terms: &'a Terms,
    pub snapshot: u64,
    pub age_ms: u32,
    pub timing: Timing,
    pub rtt_us: Option<u32>,
    /// One for each anchor, in order from the client.
    pub stage_rtt_us: &'a [u32],
}

/// Whose clock timed the first stage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Timing {
    /// The client's, less the first anchor's hold.
    Own,
    /// The first anchor's alone.
    Echo,
}

/// The fields that all of a circuit's receipts share.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Terms {
    /// For each relay, its disc if the receipt names it as a landmark.
    pub landmarks: Vec<Option<Disc>>,
    pub endpoint: Disc,
    pub policy: Policy,
    pub waived: Policy,
    pub alliances: Vec<Countries>,
    pub margin_ppm: u32,
    pub speed_m_per_s: u32,
}

/// The part of a circuit from the client or an anchor to the next anchor.
#[derive(Debug, Clone)]
pub(crate) struct Stage {
    /// `None` for the client, who may be anywhere.
    pub near: Option<Disc>,
    pub far: Disc,
    /// Counted from the entry leg.
    pub legs: Range<usize>,
}

impl Terms {
    pub(crate) fn stages(&self) -> impl Iterator<Item = Stage> {
        let nodes = (1..).zip(self.landmarks.iter().copied().chain([Some(self.endpoint)]));
        nodes.filter_map(|(end, disc)| Some((end, disc?))).scan((0, None), |last, (end, far)| {
            let (start, near) = std::mem::replace(last, (end, Some(far)));
            Some(Stage { near, far, legs: start..end })
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Disc {
    pub centre: Place,
    pub radius_m: u32,
}
