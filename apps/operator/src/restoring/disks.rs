//! A source that is no backup: a replica's home, or its `data` folder.

use std::path::{Path, PathBuf};

use alibi_base::{Home, files};

use crate::Folder;
use crate::folder::in_use;

/// How the name of a `data` folder starts once a restore has moved it out of the way.
pub(super) const OLD_DATA: &str = "data.old-";

/// The one that its replica ran on last.
pub(super) fn main_disk(source: &Path) -> PathBuf {
    Some(Home::new(source).data()).filter(|data| data.exists()).unwrap_or(source.into())
}

/// Every disk in it that holds anything, with those that a replica or a restore has set aside.
pub(super) fn disks_in(source: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut disks = Vec::new();
    for data in [main_disk(source)].into_iter().chain(files::starting_with(source, OLD_DATA)?) {
        disks.extend(alibi_replica::disks_in(&data)?);
    }
    Ok(disks)
}

impl Folder {
    /// Whether a key in force vouches for the source, or it lies in this very folder.
    pub(crate) fn is_a_present_replicas(&self, source: &Path) -> anyhow::Result<bool> {
        let (data, network) = (main_disk(source).canonicalize()?, &self.network);
        // Any older copy of this folder has the retired keys, and each replica's own.
        if network.operator_keys.len() == 1 || data.starts_with(self.home().path().canonicalize()?) {
            return self.is_a_replicas(source);
        }
        let signers = [&network.log_keys, &network.snapshot_keys].into_iter().flat_map(|keys| in_use(keys));
        Ok(alibi_replica::is_vouched_for(&data, &Vec::from_iter(signers.copied()))?)
    }

    /// Whether it took a secret of this network's to make the source: a signing key's word, or a replica's own key beside it.
    pub(crate) fn is_a_replicas(&self, source: &Path) -> anyhow::Result<bool> {
        let (data, network) = (main_disk(source).canonicalize()?, &self.network);
        let signers = [&network.log_keys[..], &network.snapshot_keys].concat();
        let removed = self.orders()?.gone;
        let members = self.groups()?.into_iter().flat_map(|group| group.members).map(|peer| peer.key);
        let replicas = Vec::from_iter(members.chain(removed));
        // It may be the `data` of a home, or a disk that was set aside in that.
        let mut homes = data.ancestors().take(3).map(Home::new);
        Ok(homes.any(|home| home.identity().is_ok_and(|own| replicas.contains(&own.public())))
            || alibi_replica::is_vouched_for(&data, &signers)?)
    }
}
