//! The operator's calls, both ends: status, changes of members, forcing a group up, and backups.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Node};
use futures_util::future::join_all;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::barring::Bar;
use crate::changing::{Change, Changed, Edit};
use crate::member::Member;
use crate::store::cipher::{Cipher, Holders, Seal, released};
use crate::store::disk::Disk;
use crate::store::manifest::{MAX_MANIFEST, Manifest};
use crate::transfer::Copy;
use crate::{Examined, Group, GroupError, Phase, Status, Unavailable, blocking};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const WRITING_POLL: Duration = Duration::from_millis(100);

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
    const NAME: &'static str = "replica.state.3";
    type Reply = Status;
}

/// Asks a replica for the name of a file that is damaged, and that no other replica can repair.
#[derive(Serialize, Deserialize)]
pub struct GetDamage;

impl Call for GetDamage {
    const NAME: &'static str = "replica.damage";
    type Reply = Option<String>;
}

/// Saves everything that was confirmed before this call, and says which replica has the files.
#[derive(Serialize, Deserialize)]
struct SaveNow;

impl Call for SaveNow {
    const NAME: &'static str = "replica.save.2";
    const MAX_REPLY: usize = MAX_MANIFEST;
    type Reply = Result<(Peer, Arc<Manifest>), Unavailable>;
}

/// Asks one replica. The node must have the operator's key.
pub async fn status(node: &Node, replica: Peer, timeout: Duration) -> Result<Status, alibi_rpc::Error> {
    node.call(replica, &GetStatus, timeout).await
}

/// Tells the operator what a disk holds, until its replica starts on this node.
pub fn answer_while_waiting(node: &Node, disk: Examined, operator: PublicKey) {
    node.serve(move |key| *key == operator, move |_, GetStatus| std::future::ready(Status::waiting(&disk)));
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
        while self.change(Edit::Add(new)).await?.is_none() {
            if Instant::now() > deadline {
                let why = "has not caught up yet, and has no vote: is it running?";
                return Err(AdminError::Refused(format!("{} {why}", new.address)));
            }
        }
        Ok(())
    }

    /// Takes a replica out of the group. It gets no entries or files from then on.
    ///
    /// Returns how many voters are left.
    pub async fn remove(&self, old: PublicKey) -> Result<usize, AdminError> {
        self.change(Edit::Remove(old)).await.map(Option::unwrap_or_default)
    }

    pub async fn replace(&self, dead: PublicKey, new: Peer, timeout: Duration) -> Result<(), AdminError> {
        self.remove(dead).await?;
        self.add(new, timeout).await
    }

    /// Brings up a group whose replicas are waiting for a peer that is gone for good, and removes that peer.
    ///
    /// The peer's disk counts as lost. If another disk is old as well, what only those two held is lost with them, and
    /// the group stays down if the witnesses hold any of that. Otherwise it records that it may have lost some.
    pub async fn force_without(&self, dead: &[PublicKey]) -> Result<(), AdminError> {
        self.stop_waiting_for(dead).await?;
        for &key in dead {
            self.remove(key).await?;
        }
        Ok(())
    }

    /// The first half of that. The group removes them by itself, once it has a leader.
    pub async fn stop_waiting_for(&self, dead: &[PublicKey]) -> Result<(), AdminError> {
        let mut live: Vec<_> = self.status().await.into_iter().filter(|(_, status)| status.is_ok()).collect();
        // Only a leader can tell that nothing is lost by this.
        live.sort_by_key(|(_, status)| !status.as_ref().is_ok_and(|it| it.phase == Phase::Leading));
        if let Some((alive, _)) = live.iter().find(|(peer, _)| dead.contains(&peer.key)) {
            return Err(AdminError::Refused(format!("{} is not dead: it answers", alive.address)));
        }
        let mut barred = Err("no replica answers".to_owned());
        for &(peer, _) in &live {
            if barred.is_err() {
                let answer = self.node.call(peer, &Bar(dead.into()), 2 * ANSWER_TIMEOUT).await;
                barred = answer.unwrap_or_else(|why| Err(why.to_string()));
            }
        }
        let barred = barred.map_err(AdminError::Refused)?;
        let waiting = live.iter().filter_map(|(_, status)| match &status.as_ref().ok()?.phase {
            Phase::Recovering { waiting_for } => Some(waiting_for),
            _ => None,
        });
        let is_silent = |peer: &&Peer| !barred.contains(&peer.key) && live.iter().all(|(other, _)| other != *peer);
        let is_led = live.iter().any(|(_, status)| status.as_ref().is_ok_and(|it| it.has_quorum));
        if let Some(Peer { address, .. }) = waiting.flatten().find(is_silent).filter(|_| !is_led) {
            return Err(AdminError::Refused(format!(
                "the replicas have stopped waiting for that one, but also wait for {address}: start it, or if it is \
                 gone for good too, remove it by force, and then run this again"
            )));
        }
        Ok(())
    }

    /// Copies all that was confirmed before this call into a folder, and returns how many entries that covers.
    ///
    /// If the folder holds an earlier backup, its blocks are checked, and only what is new or damaged is fetched. Nobody
    /// else may use the folder meanwhile.
    pub async fn backup(&self, folder: &Path) -> Result<u64, AdminError> {
        self.backup_with(folder, &Holders::default(), |_, _| Ok(Vec::new())).await
    }

    /// The same for a machine that moves files elsewhere. `take_over` is given its saved state and the files of the
    /// earlier backup, and may block. It backs up what was moved, and names those of the files that this has made needless.
    ///
    /// One that was not sealed to just the current `holders` is fetched anew under a new key, and stays whole until that is done.
    pub async fn backup_with(
        &self,
        folder: &Path,
        holders: &Holders,
        take_over: impl Fn(&[u8], &crate::Files) -> std::io::Result<Vec<String>> + Clone + Send + 'static,
    ) -> Result<u64, AdminError> {
        let disk = Disk::open(folder)?;
        if disk.wal().read_dir()?.next().is_some() {
            return Err(AdminError::Refused(format!("{} is a replica's own folder", folder.display())));
        }
        let refused = |why| Err(AdminError::Refused(format!("{} {why}: back up into a new folder", folder.display())));
        let held = Manifest::read(&disk.manifest())?;
        if held.is_none() && disk.manifest().try_exists()? {
            return refused("has a damaged manifest, so it may hold what the group does not");
        }
        let (mut held, mut tries, mut removed) = (held.unwrap_or_default(), self.first.len().max(2), None);
        let (first_key, old_cipher) = (folder.join("first-key"), Cipher::unseal(&mut held, &holders.all)?);
        let (seal, reused) = match old_cipher.and_then(|cipher| cipher.for_holders(&holders.current)) {
            None if !holders.current.is_empty() => {
                (Some(Seal::kept_in(&first_key, &holders.current)?), Manifest::default())
            }
            seal => (seal, held.clone()),
        };
        let old_disk = Arc::new(disk.under(old_cipher));
        let disk = Arc::new(Disk::as_it_is(folder).under(seal.map(Cipher::Age)));
        disk.make_folders()?;
        let mut save = loop {
            let (from, save) = match self.group.call_any(&SaveNow, CHANGE_TIMEOUT).await {
                // Its disk is slow, and the next call goes to another.
                Err(crate::GroupError::Rpc(alibi_rpc::Error::TimedOut)) if tries > 1 => {
                    tries -= 1;
                    continue;
                }
                saved => saved?,
            };
            let (take_over, blob, files) =
                (take_over.clone(), save.blob.clone(), crate::backup::files_of(old_disk.clone(), &held));
            let moved = blocking(move || blob.map_or(Ok(Vec::new()), |blob| take_over(&blob, &files))).await;
            let (moved, mut needed) = (moved.map_err(|why| AdminError::Refused(why.to_string()))?, held.clone());
            needed.files.retain(|name, _| !moved.contains(name));
            // A file that was removed under the last copy is no replica's failure.
            tries += usize::from(removed.replace(save.removed.len()).is_some_and(|last| last < save.removed.len()));
            let copy = Copy { node: &self.node, from, disk: &disk, save: &save };
            let copied = match copy.extends(&needed).await {
                Ok(false) => return refused("holds what the group does not, and may be its only copy"),
                Ok(true) => copy.all_files(&reused).await,
                Err(error) => Err(error),
            };
            match copied {
                Ok(()) => break Arc::unwrap_or_clone(save),
                // A replica that has died, or whose disk fails, gives no save again.
                Err(_) if tries > 1 => tries -= 1,
                Err(error) => return Err(AdminError::Refused(format!("copying from {}: {error}", from.address))),
            }
        };
        let entries = save.applied.next_index();
        seal.map(|seal| seal.close(&mut save, &holders.current)).transpose()?;
        blocking(move || save.write(&disk).and_then(|()| save.sweep(&disk))).await?;
        if let Some(apart) = Some(folder.join(released::APART)).filter(|it| it.exists()) {
            blocking(move || std::fs::remove_dir_all(apart)).await?;
        }
        // The manifest has the key now, for today's holders.
        if first_key.try_exists()? {
            std::fs::remove_file(first_key)?;
            crate::store::disk::sync(folder)?;
        }
        Ok(entries)
    }

    /// Returns whether the change is complete.
    async fn change(&self, edit: Edit) -> Result<Option<usize>, AdminError> {
        let mut expected = None;
        loop {
            match self.group.call(&Change { edit, expected }, CHANGE_TIMEOUT).await? {
                Changed::Done(voters) => return Ok(Some(voters)),
                Changed::StillFilling => return Ok(None),
                Changed::Refused(why) => return Err(AdminError::Refused(why)),
                Changed::Unexpected(members) => expected = members,
            }
        }
    }
}

impl Member {
    pub fn serve_operator(self: &Arc<Self>) {
        let operator = |member: &Self, key: &PublicKey| *key == *member.operator.lock();
        self.serve(operator, async |member, _, GetStatus| member.status());
        self.serve(operator, async |member, _, GetDamage| blocking(move || Ok(member.files.unmended())).await.ok()?);
        self.serve(operator, async |member, _, bar| member.bar(bar).await);
        self.serve(operator, async |member, _, SaveNow| member.save_now().await);
        self.serve(operator, async |member, _, change| member.change(change).await);
    }

    /// A failed write is repeated without end, so the caller is sent on to another replica as soon as one fails.
    async fn save_now(&self) -> <SaveNow as Call>::Reply {
        self.disk.is_reading().then_some(()).ok_or(Unavailable::DiskFull)?;
        self.barrier().await?;
        let (state, needed) = (self.state.clone(), *self.state.applied().borrow());
        let stops_writing = async {
            while self.disk.is_writing() {
                tokio::time::sleep(WRITING_POLL).await;
            }
        };
        let mut save = self.state.saved();
        if save.applied.next_index() < needed {
            save = tokio::select! {
                biased;
                () = stops_writing => return Err(Unavailable::DiskFull),
                save = blocking(move || state.save()) => save.map_err(|_| Unavailable::DiskFull)?,
            };
        }
        let own = self.roll.member(&self.node.peer().key).filter(|_| save.applied.next_index() >= needed);
        Ok((own.ok_or(Unavailable::CatchingUp)?, save))
    }
}
