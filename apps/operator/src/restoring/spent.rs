//! Deleting the receipts that a restore has left in the operator's folder, once their shard runs on its hosts.

use std::fs;
use std::path::Path;

use alibi_base::Home;
use alibi_replica::{Admin, Examined, Phase, Status, as_restored};
use anyhow::Context;

use super::clear;
use crate::lock::Locked;
use crate::unfinished::sync_folder;
use crate::{Folder, Session};

/// What a `data` folder is called while it is being deleted, so that no part of one is ever copied to a host.
const SPENT: &str = "data.spent";

impl Session {
    /// It takes the folder's `lock` only if there is something to delete.
    pub(crate) async fn delete_spent_copies(&self, lock: fn(&Folder) -> anyhow::Result<Locked>) -> anyhow::Result<()> {
        let homes = [self.folder.hosts().all()?, self.folder.retired()?].concat();
        let copies = Vec::from_iter(homes.iter().filter_map(|home| as_restored(&home.data())));
        for group in self.folder.groups()?.iter().filter(|group| group.shard.is_some()) {
            let is_its = |copy: &Examined| copy.members.iter().any(|peer| group.members.contains(peer));
            let mut replicas = Vec::new();
            if copies.iter().any(is_its) {
                replicas.extend(Admin::new(&self.node, &group.members).status().await.into_iter().flat_map(|it| it.1));
            }
            let is_passed = |copy| is_its(&copy) && replicas.iter().any(|replica| has_passed(replica, &copy));
            let is_spent = |home: &Home| !replicas.is_empty() && as_restored(&home.data()).is_some_and(is_passed);
            for home in homes.iter().filter(|home| is_spent(home) || home.path().join(SPENT).exists()) {
                let delete = || {
                    let _folder = lock(&self.folder)?;
                    clear(&home.path().join(SPENT))?;
                    // Another restore may have had the lock.
                    if is_spent(home) {
                        delete_whole(home, &home.data())?;
                    }
                    anyhow::Ok(())
                };
                let blame = || format!("cannot delete the receipts that a restore left in {}", home.path().display());
                delete().with_context(blame)?;
            }
        }
        Ok(())
    }
}

pub(super) fn delete_whole(home: &Home, data: &Path) -> anyhow::Result<()> {
    let spent = home.path().join(SPENT);
    clear(&spent)?;
    fs::rename(data, &spent)?;
    sync_folder(home.path())?;
    Ok(clear(&spent)?)
}

/// Whether the replica shows that a majority has all of the copy, on other disks. After another restore it may have less.
fn has_passed(replica: &Status, copy: &Examined) -> bool {
    matches!(replica.phase, Phase::Leading | Phase::Following)
        && replica.epoch == Some(copy.epoch)
        && replica.term > copy.term
        && replica.applied > copy.entries
}
