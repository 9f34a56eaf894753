//! The operator's calls, both ends: status, changes of members, forcing a group up, and backups.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Node};
use futures_util::future::join_all;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{ChangeMembers, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::member::Member;
use crate::raft;
use crate::store::disk::Disk;
use crate::store::manifest::{MAX_MANIFEST, Manifest};
use crate::transfer::Copy;
use crate::{Group, GroupError, Status, Unavailable, blocking};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const FILLING_POLL: Duration = Duration::from_millis(200);
/// How long the leader watches a joining node before it says that the node is not full yet.
const FILLING_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error(transparent)]
    Group(#[from] GroupError),
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Serialize, Deserialize)]
struct GetStatus;

impl Call for GetStatus {
    const NAME: &'static str = "replica.state";
    type Reply = Status;
}

/// Each is idempotent.
#[derive(Serialize, Deserialize)]
enum Change {
    Add(Peer),
    Remove(PublicKey),
}

#[derive(Serialize, Deserialize)]
enum Changed {
    Done,
    StillFilling,
    Refused(String),
}

impl Call for Change {
    const NAME: &'static str = "replica.change";
    type Reply = Result<Changed, Unavailable>;
}

/// Stops a replica waiting for a peer's report, until its next start.
#[derive(Serialize, Deserialize)]
struct Excuse(PublicKey);

impl Call for Excuse {
    const NAME: &'static str = "replica.excuse";
    type Reply = ();
}

/// Saves everything that was confirmed before this call, and says which replica has the files.
#[derive(Serialize, Deserialize)]
struct SaveNow;

impl Call for SaveNow {
    const NAME: &'static str = "replica.save";
    const MAX_REPLY: usize = MAX_MANIFEST;
    type Reply = Result<(Peer, Arc<Manifest>), Unavailable>;
}

/// Asks one replica. The node must have the operator's key.
pub async fn status(node: &Node, replica: Peer, timeout: Duration) -> Result<Status, alibi_rpc::Error> {
    node.call(replica, &GetStatus, timeout).await
}

/// The operator's handle on one group. The node must have the operator's key.
pub struct Admin {
    node: Node,
    group: Group,
    first: Vec<Peer>,
}

impl Admin {
    pub fn new(node: &Node, members: &[Peer]) -> Self {
        Self { node: node.clone(), group: Group::new(node, members), first: members.into() }
    }

    /// Asks the replicas that this handle was given, and any others that they name.
    pub async fn status(&self) -> Vec<(Peer, Result<Status, alibi_rpc::Error>)> {
        let ask = async |peer| (peer, status(&self.node, peer, ANSWER_TIMEOUT).await);
        let mut answers = join_all(self.first.iter().copied().map(ask)).await;
        let known = answers.iter().filter_map(|(_, status)| status.as_ref().ok());
        let named = known.flat_map(|status| status.voters.iter().chain(&status.joining).copied());
        let others: BTreeSet<_> = named.filter(|peer| !self.first.contains(peer)).collect();
        answers.extend(join_all(others.into_iter().map(ask)).await);
        answers
    }

    /// Fills a node that runs on an empty folder, then gives it a vote. It can be called again after a timeout.
    pub async fn add(&self, new: Peer, timeout: Duration) -> Result<(), AdminError> {
        let deadline = Instant::now() + timeout;
        while !self.change(Change::Add(new)).await? {
            if Instant::now() > deadline {
                let why = "has not caught up yet, and has no vote: is it running?";
                return Err(AdminError::Refused(format!("{} {why}", new.address)));
            }
        }
        Ok(())
    }

    /// Takes a replica out of the group. It gets no entries or files from then on.
    pub async fn remove(&self, old: PublicKey) -> Result<(), AdminError> {
        self.change(Change::Remove(old)).await.map(drop)
    }

    pub async fn replace(&self, dead: PublicKey, new: Peer, timeout: Duration) -> Result<(), AdminError> {
        self.remove(dead).await?;
        self.add(new, timeout).await
    }

    /// Brings up a group whose replicas are waiting for a peer that is gone for good, and removes that peer.
    ///
    /// The peer's disk counts as lost. If another disk is old as well, what only those two held is lost with them.
    pub async fn force_without(&self, dead: &[PublicKey]) -> Result<(), AdminError> {
        let live: Vec<_> = self.status().await.into_iter().filter(|(_, status)| status.is_ok()).collect();
        if let Some((alive, _)) = live.iter().find(|(peer, _)| dead.contains(&peer.key)) {
            return Err(AdminError::Refused(format!("{} is not dead: it answers", alive.address)));
        }
        for (peer, _) in live {
            for &key in dead {
                self.node.call(peer, &Excuse(key), ANSWER_TIMEOUT).await.map_err(GroupError::from)?;
            }
        }
        for &key in dead {
            self.remove(key).await?;
        }
        Ok(())
    }

    /// Copies all that was confirmed before this call into a folder, and returns how many entries that covers.
    ///
    /// If the folder holds an earlier backup, its blocks are checked, and only what is new or damaged is fetched.
    pub async fn backup(&self, folder: &Path) -> Result<u64, AdminError> {
        let disk = Arc::new(Disk::open(folder)?);
        if disk.wal().read_dir()?.next().is_some() {
            return Err(AdminError::Refused(format!("{} is a replica's own folder", folder.display())));
        }
        let (from, save) = self.group.call_any(&SaveNow, CHANGE_TIMEOUT).await?;
        let copy = Copy { node: &self.node, from, disk: &disk };
        if !copy.extends(&Manifest::read(&disk.manifest())?.unwrap_or_default(), &save).await? {
            let why = "holds what the group does not, and may be its only copy: back up into a new folder";
            return Err(AdminError::Refused(format!("{} {why}", folder.display())));
        }
        copy.files(&Manifest::default(), &save).await?;
        let entries = save.applied.next_index();
        blocking(move || save.write(&disk).and_then(|()| save.sweep(&disk))).await?;
        Ok(entries)
    }

    /// Returns whether the change is complete.
    async fn change(&self, change: Change) -> Result<bool, AdminError> {
        match self.group.call(&change, CHANGE_TIMEOUT).await? {
            Changed::Done => Ok(true),
            Changed::StillFilling => Ok(false),
            Changed::Refused(why) => Err(AdminError::Refused(why)),
        }
    }
}

impl Member {
    pub fn serve_operator(self: &Arc<Self>) {
        let operator = |member: &Self, key: &PublicKey| *key == member.operator;
        self.serve(operator, async |member, _, GetStatus| member.status());
        self.serve(operator, async |member, _, Excuse(dead)| member.roll.excuse(dead));
        self.serve(operator, async |member, _, SaveNow| member.save_now().await);
        self.serve(operator, async |member, _, change| member.change(change).await);
    }

    async fn save_now(&self) -> <SaveNow as Call>::Reply {
        self.barrier().await?;
        let (state, needed) = (self.state.clone(), *self.state.applied().borrow());
        let save = blocking(move || state.save()).await.map_err(|_| Unavailable::DiskFull)?;
        let own = self.roll.member(&self.node.peer().key).filter(|_| save.applied.next_index() >= needed);
        Ok((own.ok_or(Unavailable::CatchingUp)?, save))
    }

    async fn change(&self, change: Change) -> Result<Changed, Unavailable> {
        let raft = self.raft()?;
        let confirmed = self.read_index().await?;
        let members = raft.metrics().borrow_watched().membership_config.clone();
        let voters: Vec<_> = raft::voters(&members).collect();
        let edit = match change {
            Change::Remove(old) if voters.iter().all(|voter| voter.key == old) => {
                return Ok(Changed::Refused("a group's last replica cannot be removed".into()));
            }
            Change::Remove(old) if voters.iter().any(|voter| voter.key == old) => {
                if !self.is_majority_up(voters.iter().filter(|voter| voter.key != old)).await {
                    return Ok(Changed::Refused(
                        "too few of the remaining replicas are up: remove a dead one first".into(),
                    ));
                }
                ChangeMembers::RemoveVoters([old].into())
            }
            Change::Remove(old) => ChangeMembers::RemoveNodes([old].into()),
            Change::Add(new) => {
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
                if !self.is_filled(new.key, confirmed).await {
                    return Ok(Changed::StillFilling);
                }
                ChangeMembers::AddVoterIds([new.key].into())
            }
        };
        raft.change_membership(edit, false).await.map_err(|_| self.redirect())?;
        Ok(Changed::Done)
    }

    /// A change to a group that has no live majority could be neither finished nor undone.
    async fn is_majority_up(&self, voters: impl Iterator<Item = &Peer>) -> bool {
        let is_up = async |peer: &Peer| {
            peer.key == self.node.peer().key
                || self.node.call(*peer, &crate::recovery::Ask, ANSWER_TIMEOUT).await.is_ok()
        };
        let answers = join_all(voters.map(is_up)).await;
        2 * answers.iter().filter(|&&up| up).count() > answers.len()
    }

    async fn is_filled(&self, key: PublicKey, entries: u64) -> bool {
        let deadline = Instant::now() + FILLING_WAIT;
        while let (Ok(raft), true) = (self.raft(), Instant::now() < deadline) {
            let matched = raft.metrics().borrow_watched().replication.as_ref().and_then(|all| *all.get(&key)?);
            if matched.next_index() >= entries {
                return true;
            }
            tokio::time::sleep(FILLING_POLL).await;
        }
        false
    }
}
