//! Calls that people make: the operator's changes, and a reader's way to the log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::version::Release;
use alibi_base::{Hash, Peer, PublicKey};
use alibi_records::registration::Standing;
use alibi_records::roster::Member;
use alibi_records::snapshot::SignedHead;
use alibi_records::{Disowned, Network};
use alibi_replica::Group;
use alibi_rpc::Node;
use futures_util::future::join_all;

use crate::calls::{
    Confirm, Enter, Extract, FindReporters, GetDisowned, GetExtract, GetLedger, GetLogShards, GetOperators, GetPage,
    GetReleases, GetSnapshot, GetStandings, GetSurveys, IsClosed, Merge, Resurvey,
};
use crate::node::signing::TakeKey;
use crate::retention::Entry;
use crate::surveys::{Boot, Surveys};
use crate::{Error, Ledger, Order};

const TIMEOUT: Duration = Duration::from_secs(20);
/// For what a replica that is down may leave unsaid.
const SHORT_WAIT: Duration = Duration::from_secs(2);

/// The replicas of each log shard, for a client, an editor or the operator.
pub async fn log_shards(node: &Node, network: &Network) -> Result<Vec<Vec<Peer>>, Error> {
    Group::new(node, &network.directory_peers()).call_any(&GetLogShards, TIMEOUT).await.map(|(shards, _)| shards)
}

/// The anchors that the operator has disowned, for the same callers.
pub async fn disowned(directory: &Group) -> Result<Disowned, Error> {
    directory.call_any(&GetDisowned, TIMEOUT).await
}

/// Changes the roster. Its node must hold an operator key.
#[derive(Clone)]
pub struct Admin(Group);

impl Admin {
    /// So many fit in one order.
    pub const MEMBERS_AN_ORDER: usize = 10_000;

    pub fn new(node: &Node, network: &Network) -> Self {
        Self(Group::new(node, &network.directory_peers()))
    }

    /// Returns whether it was carried out. If not, the roster has changed since it was read, and it never will be.
    pub async fn order(&self, order: &Order) -> Result<bool, Error> {
        self.0.call(order, TIMEOUT).await
    }

    /// The same, for an order whose surveys name these boots.
    pub async fn resurvey(&self, order: Order, boots: Vec<(PublicKey, Boot)>) -> Result<bool, Error> {
        self.0.call(&Resurvey(order, boots), TIMEOUT).await
    }

    /// Adds an entry to the ledger, if the holds still have this mark. Returns whether the ledger has it.
    pub async fn enter(&self, entry: Arc<Entry>, holds: Hash) -> Result<bool, Error> {
        self.0.call(&Enter { entry, holds }, TIMEOUT).await
    }

    /// The same for entries that another copy has.
    pub async fn merge(&self, entries: Vec<Arc<Entry>>) -> Result<bool, Error> {
        self.0.call(&Merge(entries), TIMEOUT).await
    }

    /// Has the replicas sign with the key that the last succession names. It is sealed to their hosts.
    pub async fn hand_over(&self, sealed: Vec<u8>) -> Result<(), Error> {
        self.0.call_any(&TakeKey(sealed), TIMEOUT).await
    }

    /// Whether it may have lost an order, and so serves nobody else.
    pub async fn is_closed(&self) -> Result<bool, Error> {
        self.0.call_any(&IsClosed, TIMEOUT).await
    }

    /// Opens it again, unless it is past this [turn](Ledger::turn). Returns whether that was carried out.
    pub async fn confirm_members(&self, turn: u64) -> Result<bool, Error> {
        let order = Order { id: rand::random(), turn: Some(turn), enrolled: Vec::new(), removed: Vec::new() };
        self.0.call(&Confirm(order), TIMEOUT).await
    }

    pub async fn disowned(&self) -> Result<Disowned, Error> {
        disowned(&self.0).await
    }

    pub async fn surveys(&self) -> Result<Surveys, Error> {
        self.0.call_any(&GetSurveys, TIMEOUT).await
    }

    /// The orders that were carried out, and the position from which the last restore counted on.
    pub async fn ledger(&self) -> Result<(Ledger, u64), Error> {
        self.0.call_any(&GetLedger, TIMEOUT).await
    }

    /// The directory as of now, and whether it has these joinings.
    pub async fn extract(&self, joinings: BTreeSet<u64>) -> Result<Extract, Error> {
        self.0.call_any(&GetExtract { joinings }, TIMEOUT).await.map(|extract| *extract)
    }

    /// The bytes of a sealed page of reporters.
    pub async fn page(&self, hash: Hash) -> Result<Vec<u8>, Error> {
        self.0.call_any(&GetPage(hash), TIMEOUT).await
    }

    /// The reporters and invitations with this name, or whose keys start so.
    pub async fn find_reporters(&self, who: &str) -> Result<Vec<Member>, Error> {
        self.0.call_any(&FindReporters(who.into()), TIMEOUT).await
    }

    /// The head of the snapshot with this number, if there is one.
    pub async fn head(&self, number: u64) -> Result<Option<SignedHead>, Error> {
        Ok(self.0.call_soonest(&GetSnapshot(number), TIMEOUT).await?.map(|(head, _)| head))
    }

    /// Adds members or replaces them, whatever the roster has. It names no boot, so only a new anchor is surveyed by it.
    pub async fn enrol(&self, members: Vec<Member>) -> Result<(), Error> {
        for some in members.chunks(Self::MEMBERS_AN_ORDER) {
            self.order(&Order { id: rand::random(), turn: None, enrolled: some.to_vec(), removed: Vec::new() }).await?;
        }
        Ok(())
    }

    pub async fn remove(&self, keys: Vec<PublicKey>) -> Result<(), Error> {
        self.order(&Order { id: rand::random(), turn: None, enrolled: Vec::new(), removed: keys }).await.map(drop)
    }

    /// The operators of all relays that have registered, listed or not.
    pub async fn operators(&self) -> Result<BTreeSet<PublicKey>, Error> {
        self.0.call_any(&GetOperators, TIMEOUT).await
    }

    /// The release that each node last named to any replica that answers.
    pub async fn releases(&self, own: &Node) -> BTreeMap<PublicKey, Release> {
        let ask = async |replica| own.call(replica, &GetReleases, SHORT_WAIT).await.ok()?.ok();
        let answers = join_all(self.0.members().into_iter().map(ask)).await;
        let mut heard = Vec::from_iter(answers.into_iter().flatten().flatten());
        heard.sort_by_key(|heard| Reverse(heard.ago));
        let mut releases = BTreeMap::new();
        releases.extend(heard.into_iter().map(|heard| (heard.node, heard.release)));
        releases
    }

    /// Every node that has registered, listed or not.
    pub async fn standings(&self) -> Result<Vec<(PublicKey, Standing)>, Error> {
        self.0.call_any(&GetStandings, TIMEOUT).await
    }
}
