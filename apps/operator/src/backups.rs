//! Backing groups up.

use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use alibi_base::{BadInput, PublicKey, codec, files};
use alibi_records::Network;
use alibi_replica::Admin;
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::Session;
use crate::orders::{seal, unseal};
use crate::replicas::{FORMAT, Group, check_format};

/// Names a backup's groups. It is written last, so a first backup that broke off has none.
const CONTENTS: &str = "backup.toml";
const LOCK: &str = "lock";
/// Where the last restore from it counted on from, which an older copy of the operator's folder does not know.
const RESTORED: &str = "restored";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    format: u32,
    /// Whose it is. Another network's replicas would take it, and lose their own data.
    operator: PublicKey,
    groups: Vec<Group>,
}

/// The groups of the backup in a folder, if there is one.
pub(crate) fn groups_in(folder: &Path, network: &Network) -> Result<Option<Vec<Group>>, BadInput> {
    if !folder.join(CONTENTS).exists() {
        return Ok(None);
    }
    let Contents { format, operator, groups } = files::read_toml(&folder.join(CONTENTS))?;
    check_format(folder, format)?;
    let is_own = network.operator_keys.contains(&operator);
    is_own.then_some(Some(groups)).ok_or_else(|| files::blame(folder, "is of another network"))
}

/// Keeps backups out of a folder while the result lives. It writes nothing there.
pub(crate) fn hold_still(folder: &Path) -> Result<Option<File>, BadInput> {
    let busy = |why| files::blame(folder, format!("a backup may be writing to it: {why}"));
    File::open(folder.join(LOCK)).ok().map(|lock| lock.try_lock_shared().map(|()| lock).map_err(busy)).transpose()
}

pub(crate) fn last_restore_from(backup: &Path) -> Option<u64> {
    codec::decode(unseal(&fs::read(backup.join(RESTORED)).ok()?)?).ok()
}

/// A backup that cannot be written to is restored all the same.
pub(crate) fn note_restore_from(backup: &Path, start: u64) {
    let _ = files::write_durably(&backup.join(RESTORED), &seal(&start));
}

impl Session {
    /// Copies every group into a folder, fetching only what an earlier backup there lacks.
    pub async fn backup(&self, out: &Path) -> anyhow::Result<Vec<Group>> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(out).map_err(|why| files::blame(out, why))?;
        let _turn = files::take_turn(&out.join(LOCK))?;
        // The directory goes last, so that it has every snapshot that a shard of an older release still lacks.
        let mut groups = self.log_groups().await?;
        groups.push(self.directory_group());
        for old in groups_in(out, &self.folder.network)?.unwrap_or_default() {
            let why = format!("holds {old}, which the network does not: back up into a new folder");
            ensure!(groups.iter().any(|group| group.shard == old.shard), "{} {why}", out.display());
        }
        for group in &groups {
            let copied = Admin::new(&self.node, &group.members).backup(&out.join(group.to_string())).await;
            copied.with_context(|| format!("cannot back up {group}"))?;
        }
        let operator = self.folder.home().identity()?.public();
        files::write_toml(&out.join(CONTENTS), &Contents { format: FORMAT, operator, groups: groups.clone() })?;
        // The folder thus learns of holds that an older release placed.
        self.retention().await?.look().await.map(|_| groups)
    }
}
