//! The rule that makes an old or empty disk safe. A replica cannot tell that it has one, so every start follows it.
//!
//! Before it takes part, a replica asks *all* the other voters for their term and last log id. Then:
//!
//! - It adopts the highest term with its vote spent. Whoever it voted for or followed still knows that term, so it
//!   cannot vote twice in it, help a deposed leader, or lead again in a term of its own.
//! - It votes for no log, its own included, that is behind the highest reported. Whoever counted its copy of an entry
//!   still holds that entry, so no leader can be elected without it.
//!
//! A majority of answers is not enough: the one peer that counted the forgotten vote or entry may be outside it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::raft::{self, LogId, Members};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// Asks a replica for its [`Report`]. It answers while it is recovering itself, or a whole group could never restart.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask;

impl Call for Ask {
    const NAME: &'static str = "replica.ask";
    type Reply = Report;
}

/// What a replica holds, durable or not: it may have been acted on either way.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: Option<LogId>,
    pub committed: Members,
    /// The newest membership in its log.
    pub newest: Members,
    /// Whether its machine has opened, on a disk that is not empty.
    pub is_sound: bool,
    pub takes_commands: bool,
}

/// What all the others reported: the highest term and log, and how many are sound.
#[derive(Default)]
pub(crate) struct Survey {
    pub term: u64,
    pub last: Option<LogId>,
    pub sound: usize,
}

/// Who the other replicas are, from this replica's disk and from what they report.
pub(crate) struct Roll {
    own: PublicKey,
    hints: Vec<Peer>,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    committed: Members,
    newest: Members,
    /// Peers that the operator has declared dead.
    excused: BTreeSet<PublicKey>,
    waiting_for: Vec<Peer>,
}

impl Roll {
    pub fn new(own: PublicKey, hints: Vec<Peer>) -> Self {
        Self { own, hints, known: RwLock::default() }
    }

    pub fn learn(&self, committed: &Members, newest: &Members) {
        let known = &mut *self.known.write();
        for (held, heard) in [(&mut known.committed, committed), (&mut known.newest, newest)] {
            if heard.log_id() > held.log_id() {
                *held = heard.clone();
            }
        }
    }

    /// The address of a member, or of a node that is joining.
    pub fn member(&self, key: &PublicKey) -> Option<Peer> {
        let known = self.known.read();
        let address = known.newest.get_node(key).or(known.committed.get_node(key))?;
        Some(Peer { key: *key, address: *address })
    }

    /// Whether a key may ask for a report: a member, or one named in the settings that this disk may be too old to know.
    pub fn may_ask(&self, key: &PublicKey) -> bool {
        self.member(key).is_some() || self.hints.iter().any(|hint| hint.key == *key)
    }

    /// The other members, as far as they are known.
    pub fn others(&self) -> Vec<Peer> {
        let known = self.known.read();
        let all: BTreeSet<_> = raft::nodes(&known.committed).chain(raft::nodes(&known.newest)).collect();
        all.into_iter().filter(|peer| peer.key != self.own).collect()
    }

    pub fn excuse(&self, dead: PublicKey) {
        self.known.write().excused.insert(dead);
    }

    /// The peers that the survey under way has not heard from.
    pub fn waiting_for(&self) -> Vec<Peer> {
        self.known.read().waiting_for.clone()
    }

    /// Asks until every other voter has answered. It keeps asking those that have, since they may drop a dead peer.
    pub async fn survey(&self, node: &Node) -> Survey {
        let mut reports = BTreeMap::<PublicKey, Report>::new();
        let mut asked = BTreeSet::new();
        let mut answers = FuturesUnordered::new();
        let ask = async |peer, pause| {
            tokio::time::sleep(pause).await;
            (peer, node.call(peer, &Ask, ASK_TIMEOUT).await)
        };
        while !self.is_answered(&reports) {
            let new = self.others().into_iter().chain(self.hints.iter().copied());
            answers.extend(
                new.filter(|peer| peer.key != self.own && asked.insert(*peer)).map(|peer| ask(peer, Duration::ZERO)),
            );
            let Some((peer, answer)) = answers.next().await else { return std::future::pending().await };
            if let Ok(report) = answer {
                self.learn(&report.committed, &report.newest);
                reports.insert(peer.key, report);
            }
            answers.push(ask(peer, ASK_AGAIN));
        }
        reports.retain(|key, _| self.member(key).is_some());
        Survey {
            term: reports.values().map(|report| report.term).max().unwrap_or(0),
            last: reports.values().filter_map(|report| report.last).max(),
            sound: reports.values().filter(|report| report.is_sound).count(),
        }
    }

    /// Whether the group is known, and every other voter of it, or of a change to it, has answered.
    fn is_answered(&self, reports: &BTreeMap<PublicKey, Report>) -> bool {
        let known = &mut *self.known.write();
        let changes = reports.values().map(|report| &report.newest).chain([&known.newest]);
        let groups = changes.filter(|change| change.log_id() > known.committed.log_id()).chain([&known.committed]);
        let is_missing = |key| key != self.own && !known.excused.contains(&key) && !reports.contains_key(&key);
        let missing: BTreeSet<_> = groups.flat_map(raft::voters).filter(|peer| is_missing(peer.key)).collect();
        known.waiting_for = missing.into_iter().collect();
        known.waiting_for.is_empty() && known.committed.log_id().is_some()
    }
}
