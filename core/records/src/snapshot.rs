//! Snapshots: numbered, hash-chained, signed lists of the relays and endpoints in service.
//!
//! A head has two Merkle roots. A proof rests only on *anchors* (landmarks and endpoints), whose places were
//! surveyed and which seldom change, so a client can follow the volunteers' churn without fetching new paths.

mod stored;

use std::net::{Ipv6Addr, SocketAddr};

use alibi_base::{Hash, Identity, Peer, PublicKey, Signature, codec};
use alibi_proof::{Disc, Point};
use serde::{Deserialize, Serialize};

use crate::merkle;
use crate::receipts::tree::TreeHead;

const HEAD_PURPOSE: &str = "alibi snapshot head 1";

alibi_base::byte_string!(
    /// The X25519 key that a node made at its latest start, and keeps in memory only.
    CircuitKey,
    32
);

/// One relay or endpoint in service.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub key: PublicKey,
    pub address: SocketAddr,
    pub circuit_key: CircuitKey,
    pub operator: PublicKey,
    /// The packets a second that it says it can send.
    pub capacity: u32,
    pub kind: Kind,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "stored::Kind", into = "stored::Kind")]
pub enum Kind {
    /// `claimed` is only the volunteer's word: it may guide a plan, and never enters an inequality.
    Volunteer {
        claimed: Point,
        /// Where it also takes cells, on the same port. Only reporters who have no IPv4 use it.
        ipv6: Option<Ipv6Addr>,
    },
    /// `steady` is the operator's statement that the host is one physical machine, which nothing pauses or migrates.
    /// With a `root`, the disc is a proved one: that survey's, widened by timings.
    Landmark {
        surveyed: Disc,
        steady: bool,
        root: Option<Box<Root>>,
    },
    Endpoint {
        name: String,
        surveyed: Disc,
        steady: bool,
        root: Option<Box<Root>>,
    },
}

/// What a proved disc rests on.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Root {
    /// The anchor that was surveyed at the disc's centre, and the number of that survey.
    pub anchor: PublicKey,
    pub survey: u64,
    /// How the keys begin of the other anchors whose timings lead from there.
    pub timers: Vec<[u8; 8]>,
}

impl Root {
    /// It bounds the length of an entry.
    pub const MOST_TIMERS: usize = 8;

    pub fn rests_on(&self, anchor: &PublicKey) -> bool {
        self.anchor == *anchor || self.timers.iter().any(|start| anchor.0.starts_with(start))
    }

    /// The root of a disc that this one's holder proves. `None` if that would rest on too many.
    pub fn through(&self, timer: &PublicKey) -> Option<Self> {
        let new = timer.0.first_chunk().filter(|_| !self.rests_on(timer));
        let timers = Vec::from_iter(self.timers.iter().chain(new).copied());
        (timers.len() <= Self::MOST_TIMERS).then_some(Self { timers, ..*self })
    }
}

impl Entry {
    pub fn peer(&self) -> Peer {
        Peer { key: self.key, address: self.address }
    }

    /// How a client reaches it as her entry, if she can.
    pub fn as_entry(&self, ipv6_only: bool) -> Option<Peer> {
        match self.kind {
            Kind::Volunteer { .. } if !ipv6_only || self.address.is_ipv6() => Some(self.peer()),
            Kind::Volunteer { ipv6, .. } => Some(Peer { key: self.key, address: (ipv6?, self.address.port()).into() }),
            _ => None,
        }
    }

    /// The disc that a proof may rely on. A volunteer has none.
    pub fn surveyed(&self) -> Option<Disc> {
        match self.kind {
            Kind::Volunteer { .. } => None,
            Kind::Landmark { surveyed, .. } | Kind::Endpoint { surveyed, .. } => Some(surveyed),
        }
    }

    /// `None` unless its disc is a proved one.
    pub fn root(&self) -> Option<&Root> {
        match &self.kind {
            Kind::Volunteer { .. } => None,
            Kind::Landmark { root, .. } | Kind::Endpoint { root, .. } => root.as_deref(),
        }
    }

    /// Where it is said to be: for planning only.
    pub fn place(&self) -> Point {
        match self.kind {
            Kind::Volunteer { claimed, .. } => claimed,
            Kind::Landmark { surveyed, .. } | Kind::Endpoint { surveyed, .. } => surveyed.centre,
        }
    }

    /// All the places at which it may be: an anchor's present disc, or a volunteer's claim.
    pub fn disc(&self) -> Disc {
        self.surveyed().unwrap_or_else(|| self.place().into())
    }

    pub fn is_anchor(&self) -> bool {
        self.surveyed().is_some()
    }

    /// Only a steady landmark may end a stage.
    pub fn is_steady(&self) -> bool {
        matches!(self.kind, Kind::Landmark { steady: true, .. } | Kind::Endpoint { steady: true, .. })
            || alibi_base::planted::planted(alibi_base::planted::Fault::UnsteadyCarries) && self.surveyed().is_some()
    }

    pub fn endpoint_name(&self) -> Option<&str> {
        match &self.kind {
            Kind::Endpoint { name, .. } => Some(name),
            _ => None,
        }
    }

    pub fn leaf(&self) -> Hash {
        merkle::leaf_hash(&codec::encode(self))
    }
}

/// What the directory signs. Both trees hold their entries in key order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Head {
    /// Counts from 1, and leaps when the directory is restored.
    pub number: u64,
    pub previous: Hash,
    pub anchors_root: Hash,
    pub anchor_count: u32,
    pub relays_root: Hash,
}

impl Head {
    pub fn hash(&self) -> Hash {
        Hash::of(HEAD_PURPOSE, self)
    }

    pub fn id(&self) -> SnapshotId {
        SnapshotId { number: self.number, hash: self.hash().0.first_chunk().copied() }
    }

    pub fn sign(self, key: &Identity) -> SignedHead {
        SignedHead { head: self, signature: key.sign(HEAD_PURPOSE, &codec::encode(&self)) }
    }
}

/// How a claim names a snapshot. A number is not enough, since a directory that is put on old disks uses it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId {
    pub number: u64,
    /// The start of its head's hash, which need only tell apart signed heads of one number. Claims of releases
    /// before 0.4 have none.
    pub hash: Option<[u8; 8]>,
}

impl SnapshotId {
    pub fn names(&self, head: &Head) -> bool {
        self.number == head.number && (self.hash.is_none() || *self == head.id())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedHead {
    pub head: Head,
    pub signature: Signature,
}

/// A head whose signature was checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedHead(SignedHead);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("snapshot {0} is not signed by one of this network's snapshot keys")]
    Signature(u64),
    #[error("an anchor is not in snapshot {0}")]
    NotListed(u64),
}

impl SignedHead {
    pub fn verify(&self, snapshot_keys: &[PublicKey]) -> Result<VerifiedHead, SnapshotError> {
        let bytes = codec::encode(&self.head);
        let signed = snapshot_keys.iter().rev().any(|key| key.verifies(HEAD_PURPOSE, &bytes, &self.signature));
        signed.then_some(VerifiedHead(*self)).ok_or(SnapshotError::Signature(self.head.number))
    }
}

impl VerifiedHead {
    pub fn signed(&self) -> &SignedHead {
        &self.0
    }

    /// Returns the entry if this snapshot lists it as an anchor.
    pub fn check<'a>(&self, anchor: &'a ProvenAnchor) -> Result<&'a Entry, SnapshotError> {
        let ProvenAnchor { entry, index, path } = anchor;
        let tree = TreeHead { size: self.anchor_count.into(), root: self.anchors_root };
        tree.includes(&[(u64::from(*index), entry.leaf())], path)
            .then_some(entry)
            .ok_or(SnapshotError::NotListed(self.number))
    }
}

impl std::ops::Deref for VerifiedHead {
    type Target = Head;

    fn deref(&self) -> &Head {
        &self.0.head
    }
}

/// An anchor's entry, with its path to an anchors root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvenAnchor {
    pub entry: Entry,
    pub index: u32,
    pub path: Vec<Hash>,
}

/// All the anchors of a snapshot, each with its path.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Entry>", into = "Vec<Entry>")]
pub struct Anchors {
    proven: Vec<ProvenAnchor>,
    /// Each key's place in `proven`. Every claim that is judged looks some up.
    places: foldhash::HashMap<PublicKey, usize>,
    root: Hash,
}

impl Anchors {
    pub fn root(&self) -> Hash {
        self.root
    }

    pub fn count(&self) -> u32 {
        self.proven.len() as u32
    }

    pub fn prove(&self, key: &PublicKey) -> Option<&ProvenAnchor> {
        self.places.get(key).map(|&place| &self.proven[place])
    }

    pub fn get(&self, key: &PublicKey) -> Option<&Entry> {
        self.prove(key).map(|anchor| &anchor.entry)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.proven.iter().map(|anchor| &anchor.entry)
    }
}

impl Default for Anchors {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl From<Vec<Entry>> for Anchors {
    fn from(mut entries: Vec<Entry>) -> Self {
        entries.sort_by_key(|entry| entry.key);
        let leaves: Vec<Hash> = entries.iter().map(Entry::leaf).collect();
        let root = merkle::root(&leaves);
        let (tree, leaves) = (TreeHead { size: leaves.len() as u64, root }, Vec::from_iter((0..).zip(leaves)));
        let paths = tree.paths(&leaves, &[]).unwrap_or_default();
        let places = entries.iter().map(|entry| entry.key).zip(0..).collect();
        let prove = |((entry, path), index)| ProvenAnchor { entry, index, path };
        Self { proven: entries.into_iter().zip(paths).zip(0..).map(prove).collect(), places, root }
    }
}

impl From<Anchors> for Vec<Entry> {
    fn from(anchors: Anchors) -> Self {
        anchors.proven.into_iter().map(|anchor| anchor.entry).collect()
    }
}

/// The difference between a snapshot and the one before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub head: SignedHead,
    /// New entries, and those that changed.
    pub listed: Vec<Entry>,
    pub dropped: Vec<PublicKey>,
}
