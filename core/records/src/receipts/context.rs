//! What all the round trips on one circuit have in common.

use crate::receipts::{Day, Limits};
use crate::snapshot::{CircuitKey, Entry};
use alibi_base::{Hash, Private, PublicKey};
use alibi_proof::{Borders, Disc, LEAST_RELAYS, MOST_RELAYS, Policy, Reason, Terms, Timing, Waiver, released};
use serde::{Deserialize, Serialize};

/// The longest story label or endpoint name, in bytes.
pub const MAX_LABEL_BYTES: usize = 64;
/// The longest encoded context. Only a policy with many areas of its own comes near it.
pub const MAX_CONTEXT_BYTES: usize = 6 * 1024;

/// The details of one circuit in one session. Runs name it by its hash, and the log stores it once.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Context {
    pub session: Session,
    pub policy: Policy,
    /// The border set in which the policy's countries are looked up.
    pub borders: Hash,
    pub endpoint_name: String,
    pub endpoint: Anchor,
    /// The relays, from entry to exit.
    pub hops: Vec<Hop>,
    pub basis: Basis,
}

/// The rule by which a circuit's round trips are judged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Basis {
    /// Stage times alone.
    Stages { timing: Timing, link: Link },
    /// That of releases up to 0.6.0, which trusted this disc to hold the client. Such a circuit has three relays.
    Position(Private<Disc>),
}

/// What carried cells between the client and her entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Link {
    Udp,
    Tcp,
}

impl Link {
    /// How many RTTs a relay's first answer takes. TCP and TLS each begin with one.
    pub fn first_rtts(self) -> u32 {
        if self == Self::Tcp { 3 } else { 1 }
    }
}

/// A stretch of one client's work, whose claims are numbered from 0 with no gap. It may span many circuits.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Session {
    pub client: PublicKey,
    /// Drawn afresh for each session, so that a client on an old disk cannot repeat an id.
    pub nonce: [u8; 16],
    /// Where its runs are saved, unless that shard is down or full.
    pub shard: u16,
    pub story: Option<String>,
    /// The file or other item that it carries, if that may take several sessions.
    pub item: Option<ItemTag>,
    /// That item's, before which no attempt at it is saved. Only a session whose [keys wait](Self::keys_wait_for_log) gives one.
    pub first_day: Option<Day>,
    /// What its reporter's policy also asks, and its contexts' do not. So its opening shows that before any payload leaves.
    pub waived: Waiver,
}

alibi_base::byte_string!(
    /// Names an item, and tells nobody what it is. See [`Origin`](crate::item::Origin).
    ItemTag,
    16
);

/// A landmark or an endpoint, as the client found it in its snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Anchor {
    pub key: PublicKey,
    pub circuit_key: CircuitKey,
    pub disc: Disc,
}

/// One relay of a circuit. A volunteer has no position here, so none can enter an inequality.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Hop {
    Volunteer(PublicKey),
    /// One that is not stated steady, which only a released proof could pass through.
    Landmark(Anchor),
    /// A landmark that stamps cells, and so ends a stage.
    SteadyLandmark(Anchor),
}

alibi_base::byte_string!(
    /// A session's name. It is a hash over the client's key, so no client can take another's.
    SessionId,
    16
);

impl Context {
    pub fn hash(&self) -> Hash {
        Hash::of("alibi context 1", self)
    }

    /// The circuit's landmarks, from entry to exit.
    pub fn landmarks(&self) -> impl Iterator<Item = &Anchor> {
        self.hops.iter().filter(|hop| !super::planted::is_claim(hop)).filter_map(Hop::landmark)
    }

    /// Those, and then its endpoint.
    pub fn anchors(&self) -> impl Iterator<Item = &Anchor> {
        self.landmarks().chain([&self.endpoint])
    }

    /// The client's disc, if this context is from a release whose proofs trusted it.
    pub fn position(&self) -> Option<Disc> {
        match self.basis {
            Basis::Stages { .. } => None,
            Basis::Position(client) => Some(*client),
        }
    }

    /// The times that this circuit must meet under a policy, which need not be its own.
    pub fn terms(&self, borders: &Borders, policy: &Policy) -> Result<Limits, Reason> {
        let Some(client) = self.position() else {
            let anchors = super::planted::claimed_entry(&self.hops).into_iter().chain(self.anchors());
            let anchors = Vec::from_iter(anchors.map(|anchor| anchor.disc));
            return Terms::new(borders, policy, &anchors).map(Limits::Stages);
        };
        let landmark = |hop: &Hop| Some(released::Landmark { disc: hop.landmark()?.disc, steady: hop.is_steady() });
        let landmarks = Vec::from_iter(self.hops.iter().filter_map(landmark));
        released::Terms::staged(borders, policy, client, &landmarks, self.endpoint.disc).map(Limits::Released)
    }

    /// Whether it is within the limits on size, and asks to prove nothing that its session waives.
    pub fn fits(&self) -> bool {
        self.session.story.as_ref().is_none_or(|story| story.len() <= MAX_LABEL_BYTES)
            && self.session.waived.within(&self.policy).is_empty()
            && self.endpoint_name.len() <= MAX_LABEL_BYTES
            && (LEAST_RELAYS..=MOST_RELAYS).contains(&self.hops.len())
            && alibi_base::codec::encode(self).len() <= MAX_CONTEXT_BYTES
    }
}

impl Session {
    /// The first day of a session that [retires its tag](Self::retires_its_tag).
    pub const RETIRING_DAY: Day = Day(0);
    /// That of any other whose item may have had attempts on any day.
    pub const ANY_DAY: Day = Day(1);

    /// Starts a session, on the client's one of the shards that are `open` now.
    pub fn start(client: PublicKey, nonce: [u8; 16], open: &[u16], story: Option<String>) -> Self {
        let shard = open.get(Self::slot(&client, open.len())).copied().unwrap_or(0);
        Self { client, nonce, shard, story, item: None, first_day: None, waived: Waiver::default() }
    }

    /// Whether a piece's key leaves only once the log has saved its round trip as Proved. Then no round trip that lacks a
    /// receipt has carried anything readable. Up to release 0.8.0, the client's own verdict was enough.
    pub fn keys_wait_for_log(&self) -> bool {
        self.item.is_some() && self.first_day.is_some()
    }

    /// Whether it carries nothing of its item, and only tells the log that this goes on under another tag, with more waived.
    pub fn retires_its_tag(&self) -> bool {
        self.first_day == Some(Self::RETIRING_DAY) && !self.waived.is_empty()
    }

    /// Which of so many is this client's. Clients that share a slot for one count have neighbouring ones for any other.
    pub fn slot(client: &PublicKey, count: usize) -> usize {
        (usize::from(u16::from_le_bytes([client.0[0], client.0[1]])) * count) >> u16::BITS
    }

    pub fn id(&self) -> SessionId {
        SessionId(crate::receipts::short_hash("alibi session 1", self))
    }
}

impl Anchor {
    /// `None` for a volunteer.
    pub fn of(entry: &Entry) -> Option<Self> {
        Some(Self { key: entry.key, circuit_key: entry.circuit_key, disc: entry.surveyed()? })
    }
}

impl Hop {
    pub fn of(entry: &Entry) -> Self {
        let mut anchor = Anchor::of(entry);
        if alibi_base::planted::planted(alibi_base::planted::Fault::ClaimedPositions) {
            let disc = Disc { centre: entry.place(), radius_m: 0 };
            anchor = anchor.or(Some(Anchor { key: entry.key, circuit_key: entry.circuit_key, disc }));
        }
        anchor.map_or(Self::Volunteer(entry.key), if entry.is_steady() { Self::SteadyLandmark } else { Self::Landmark })
    }

    pub fn key(&self) -> PublicKey {
        match self {
            Self::Volunteer(key) => *key,
            Self::Landmark(anchor) | Self::SteadyLandmark(anchor) => anchor.key,
        }
    }

    pub fn landmark(&self) -> Option<&Anchor> {
        match self {
            Self::Volunteer(_) => None,
            Self::Landmark(anchor) | Self::SteadyLandmark(anchor) => Some(anchor),
        }
    }

    pub fn is_steady(&self) -> bool {
        matches!(self, Self::SteadyLandmark(_))
    }
}
