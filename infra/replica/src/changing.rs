//! Changing a group's members, as its leader.
//!
//! The intent is committed first: an entry that the next voters are seen to hold, after the one that names a new node.
//! The register then names both sets, and only then is the change made. So no voter counts that a survey would not ask.

use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_rpc::Call;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{ChangeMembers, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::Unavailable;
use crate::member::Member;
use crate::raft::{self, LogId};
use crate::recovery::ASK_TIMEOUT;
use crate::report::{Ask, Report};

const FILLING_POLL: Duration = Duration::from_millis(50);
/// How long the leader watches a joining node before it says that the node is not full yet.
const FILLING_WAIT: Duration = Duration::from_secs(2);
/// How long the replicas that are to carry the group have to show that they can write.
const WRITING_WAIT: Duration = Duration::from_secs(5);

/// Each is idempotent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Edit {
    Add(Peer),
    Remove(PublicKey),
}

/// The operator's call to the leader, which [`crate::Admin`] makes.
#[derive(Serialize, Deserialize)]
pub struct Change {
    pub edit: Edit,
    /// The entry that set the members. A late copy of this call names an old one, and so undoes no later change.
    pub expected: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub enum Changed {
    /// So many now vote.
    Done(usize),
    StillFilling,
    Refused(String),
    /// Nothing was done, since this entry set the members.
    Unexpected(Option<LogId>),
}

impl Call for Change {
    const NAME: &'static str = "replica.change.2";
    type Reply = Result<Changed, Unavailable>;
}

impl Member {
    pub async fn change(&self, Change { edit, expected }: Change) -> Result<Changed, Unavailable> {
        let (raft, _turn) = (self.raft()?, self.changing.lock().await);
        self.read_index().await?;
        let members = raft.metrics().borrow_watched().membership_config.clone();
        if *members.log_id() != expected {
            return Ok(Changed::Unexpected(*members.log_id()));
        }
        let voters: Vec<_> = raft::voters(&members).map(|voter| voter.key).collect();
        let (change, next) = match edit {
            Edit::Remove(old) if voters == [old] => {
                return Ok(Changed::Refused("a group's last replica cannot be removed".into()));
            }
            Edit::Remove(old) if voters.contains(&old) => {
                // A change to a group in which no majority can write could be neither finished nor undone.
                let remaining: Vec<_> = voters.into_iter().filter(|voter| *voter != old).collect();
                let entries = self.commit_blank().await?.index + 1;
                if !self.is_held_by_most(&remaining, entries, WRITING_WAIT).await {
                    let why = "too few of the remaining replicas are up and can write: mend or remove those first";
                    return Ok(Changed::Refused(why.into()));
                }
                (ChangeMembers::RemoveVoters([old].into()), Some(remaining))
            }
            Edit::Remove(old) => (ChangeMembers::RemoveNodes([old].into()), None),
            Edit::Add(new) if self.roll.epoch().is_some_and(|epoch| self.roll.is_barred(epoch, &new.key)) => {
                return Ok(Changed::Refused("the group has gone on without that replica: add a new one".into()));
            }
            Edit::Add(new) => {
                if let Some(other) =
                    raft::nodes(&members).find(|peer| (peer.key == new.key) != (peer.address == new.address))
                {
                    let why =
                        format!("the member at {} has that key or address already: remove it first", other.address);
                    return Ok(Changed::Refused(why));
                }
                if members.get_node(&new.key).is_none() {
                    raft.add_learner(new.key, new.address, false).await.map_err(|_| self.redirect())?;
                }
                // Only a new entry shows that it runs, and still has what it once acknowledged.
                let entries = self.commit_blank().await?.index + 1;
                if !self.is_held_by_most(&[new.key], entries, FILLING_WAIT).await {
                    return Ok(Changed::StillFilling);
                }
                (ChangeMembers::AddVoterIds([new.key].into()), Some([voters, vec![new.key]].concat()))
            }
        };
        let (term, nodes) = (self.own_term()?, raft.metrics().borrow_watched().membership_config.clone());
        let peers = |keys: Vec<PublicKey>| raft::nodes(&nodes).filter(|peer| keys.contains(&peer.key)).collect();
        self.rounds.intend(next.map(|keys| (term, peers(keys))));
        let made = async {
            self.witnessed().await?;
            // Only this term's rounds name the intent.
            (self.own_term()? == term).then_some(()).ok_or(Unavailable::NoQuorum)?;
            raft.change_membership(change, false).await.map_err(|_| self.redirect())
        };
        let entry = made.await;
        self.rounds.intend(None);
        let entry = entry?.log_id;
        // Until it is witnessed, a restarted group would wait for a removed replica. A leader that has removed itself
        // may be too late for that, and its successor then answers the caller's next try.
        self.witnessed().await?;
        // A stopped replica's folder names the members of its last save. A slow disk does not undo the change.
        let _ = timeout(WRITING_WAIT, self.saved_by_most(entry)).await;
        let members = raft.metrics().borrow_watched().membership_config.clone();
        let others = raft::voters(&members).filter(|voter| !matches!(edit, Edit::Remove(old) if old == voter.key));
        Ok(Changed::Done(others.count()))
    }

    async fn saved_by_most(&self, entry: LogId) {
        loop {
            let (voters, mut saved) = (Vec::from_iter(raft::voters(&self.state.members())), 0);
            let mut reports: FuturesUnordered<_> = voters.iter().map(|voter| self.report_of(*voter)).collect();
            while let Some(report) = reports.next().await {
                saved += usize::from(report.is_some_and(|report| report.saved >= Some(entry)));
                if 2 * saved > voters.len() {
                    return;
                }
            }
            tokio::time::sleep(FILLING_POLL).await;
        }
    }

    async fn report_of(&self, peer: Peer) -> Option<Report> {
        if peer.key == self.node.peer().key {
            Some(self.report())
        } else {
            self.node.call(peer, &Ask, ASK_TIMEOUT).await.ok()
        }
    }

    /// Whether most of these nodes soon have so many entries on disk.
    async fn is_held_by_most(&self, nodes: &[PublicKey], entries: u64, patience: Duration) -> bool {
        let deadline = Instant::now() + patience;
        while let (Ok(raft), true) = (self.raft(), Instant::now() < deadline) {
            let matched = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
            let holds = |key: &&PublicKey| matched.get(key).is_some_and(|id| id.next_index() >= entries);
            if 2 * nodes.iter().filter(holds).count() > nodes.len() {
                return true;
            }
            tokio::time::sleep(FILLING_POLL).await;
        }
        false
    }
}
