//! openraft's types and timers, as this crate uses them.

use std::any::Any;
use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;

use alibi_base::{Peer, PublicKey};
use alibi_records::witness::EntryId;
use bytes::Bytes;
use openraft::impls::leader_id_std::LeaderId;
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{Config, EntryPayload, SnapshotPolicy, alias};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Outcome,
        NodeId = PublicKey,
        Node = SocketAddr,
        LeaderId = LeaderId<u64, PublicKey>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = openraft::LogId<CommittedLeaderId<u64>>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Members = alias::StoredMembershipOf<Types>;

/// A restored group's term and entries start at least this far on, which is more than a group's elections ever add.
pub(crate) const LEAP: u64 = 1 << 20;
/// What an entry costs beyond its command's bytes, so that limits in bytes also bound counts.
const ENTRY_OVERHEAD: u64 = 256;
/// No replica has this key.
const NOBODY: PublicKey = PublicKey([0; 32]);

/// An encoded [`crate::Machine::Command`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command(pub Bytes);

/// A [`crate::Machine::Outcome`], or nothing for Raft's own entries.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outcome {
    #[serde(skip)]
    pub value: Option<Box<dyn Any + Send + Sync>>,
}

/// Commands hold reporters' claims, so traces show only their size.
impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

pub(crate) fn config() -> Config {
    let config = Config {
        // Replicas may be 200 ms apart. A candidate gives up a round after a drawn timeout, so the shortest covers two
        // round trips: a handshake, and the call. A follower stands after the leader's lease (the longest timeout) plus a
        // drawn timeout: 1.15 to 1.4 s of silence.
        heartbeat_interval: 100,
        // An answer to entries says all that one to a heartbeat would.
        heartbeat_min_interval: Some(60),
        election_timeout_min: 450,
        election_timeout_max: 700,
        // A replica that comes back, or was merely slow, cannot depose a leader that the others still hear.
        enable_pre_vote: Some(true),
        // A leader that the others hear but that cannot hear them falls silent, so that they can replace it.
        quorum_loss_probe_interval: Some(1500),
        // The recovery rule switches elections on, and is also what makes a shortened log safe to refill.
        enable_elect: false,
        allow_log_reversion: Some(true),
        // Saves and purges go by bytes, which openraft does not count.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        backoff: Some("50ms".into()),
        ..Config::default()
    };
    config.validate().expect("these settings are fixed, and every test starts with them")
}

pub(crate) fn log_id(term: u64, index: u64) -> LogId {
    LogId::new(term.into(), index)
}

pub(crate) fn log_id_of(entry: EntryId) -> LogId {
    log_id(entry.term, entry.index)
}

pub(crate) fn entry_id(id: LogId) -> EntryId {
    EntryId { term: term_of(id), index: id.index }
}

pub(crate) fn term_of(id: LogId) -> u64 {
    id.leader_id.term
}

/// A vote in `term` that yields to that term's elected leader, and to none of its candidates.
pub(crate) fn spent_vote(term: u64) -> Vote {
    Vote::new(term, NOBODY)
}

pub(crate) fn weight(entry: &Entry) -> u64 {
    match &entry.payload {
        EntryPayload::Normal(Command(bytes)) => ENTRY_OVERHEAD + bytes.len() as u64,
        _ => ENTRY_OVERHEAD,
    }
}

/// The membership that an entry sets, if it sets one.
pub(crate) fn members_of(entry: &Entry) -> Option<Members> {
    let EntryPayload::Membership(membership) = &entry.payload else { return None };
    Some(Members::new(Some(entry.log_id), membership.clone()))
}

pub(crate) fn note_departures(departed: &mut BTreeSet<PublicKey>, before: &Members, after: &Members) {
    departed.extend(nodes(before).map(|peer| peer.key));
    departed.retain(|key| after.get_node(key).is_none());
}

/// Voters and learners.
pub(crate) fn nodes(members: &Members) -> impl Iterator<Item = Peer> {
    members.nodes().map(|(&key, &address)| Peer { key, address })
}

pub(crate) fn voters(members: &Members) -> impl Iterator<Item = Peer> {
    nodes(members).filter(|peer| members.voter_ids().any(|voter| voter == peer.key))
}

/// The voters, and during a change the next voters too.
pub(crate) fn sets(members: &Members) -> Vec<Vec<Peer>> {
    let peers = |set: &BTreeSet<PublicKey>| nodes(members).filter(|peer| set.contains(&peer.key)).collect();
    members.membership().get_joint_config().iter().map(peers).collect()
}
