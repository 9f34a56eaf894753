//! Giving the shards what they lack from a backup or an old disk, and deleting the old disks in her own folder.

use std::fs;
use std::path::{Path, PathBuf};

use alibi_base::plural::counted;
use alibi_base::{BadInput, Home, files};
use alibi_log::calls::Retain;
use alibi_log::{Remains, Salvaged};
use alibi_replica::{Source, examine};
use anyhow::{Context, ensure};

use super::spent::delete_whole;
use super::{Copy, Restore};
use crate::backups::{ARCHIVE, hold_still};
use crate::homes::Program;
use crate::{Folder, Retention};

/// An empty file in a `data.old-N` of which a prune could not read all.
const UNREADABLE: &str = "unreadable";

impl Retention<'_> {
    /// The arguments are as for a restore.
    pub async fn salvage(
        &self,
        source: &Path,
        trust_retired: bool,
        mut tell: impl FnMut(String),
    ) -> anyhow::Result<()> {
        let _still = hold_still(source)?;
        self.session.gather_log_keys().await?;
        self.session.folder.check_seal(source, trust_retired)?.into_iter().for_each(&mut tell);
        let (found, mut unread) = (self.salvage_from(source).await?, Vec::new());
        ensure!(!found.is_empty(), files::blame(source, "has no copy of a shard of the log"));
        for (shard, salvaged) in found {
            tell(format!("log-{shard} took back {}.", counted(salvaged.receipts, "receipt")));
            unread.extend(salvaged.unread.iter().map(|day| format!("{day} in log-{shard}")));
        }
        ensure!(unread.is_empty(), "{} is damaged, and may have more of {}", source.display(), unread.join(", "));
        Ok(())
    }

    /// What each shard got. The witnesses then hold all of that.
    async fn salvage_from(&self, source: &Path) -> anyhow::Result<Vec<(u16, Salvaged)>> {
        let (folder, mut found) = (&self.session.folder, Vec::new());
        let asked = Restore { source: source.into(), ..Restore::default() };
        let (copies, is_backup) = folder.copies_in(&asked, &self.session.registers().await?.groups())?;
        let archive = is_backup.then(|| source.canonicalize()).transpose()?.map(|backup| backup.join(ARCHIVE));
        for Copy { group, held, .. } in copies {
            let (Some(number), Some((data, _))) = (group.shard, held) else { continue };
            let unlisted = || BadInput(format!("{} has {group}, which the directory does not list", source.display()));
            let shard = self.shards.get(usize::from(number)).ok_or_else(unlisted)?.clone();
            let (copy, released) = (Source::open(&data, &folder.backup_keys()?)?, folder.orders()?.released);
            let remains = Remains::read(copy, archive.as_deref(), number, released).await?;
            // Its prunes must hide its receipts before anybody can read those, and its holds must keep them.
            folder.learn_ledger(remains.ledger())?;
            found.push((number, remains.salvage((number, shard), self.look().await?.1).await?));
            self.call(number.into(), &Retain::Look).await?;
        }
        Ok(found)
    }

    /// Each `data.old-N` has receipts in the clear. It is deleted once its shard has all of them that are not pruned.
    pub(crate) async fn salvage_old_data(&self, mut tell: impl FnMut(String)) -> anyhow::Result<()> {
        let folder = &self.session.folder;
        if folder.old_data()?.is_empty() {
            return Ok(());
        }
        // Only a prune deletes one, so no restore can then give its name to another.
        let _turn = files::take_turn(&folder.home().path().join("salvage.lock"))?;
        for (home, data) in folder.old_data()? {
            let (mut receipts, mut is_whole) = (0, !is_damaged(&data));
            for disk in disks_in(&data) {
                match self.salvage_from(&disk).await {
                    Ok(found) => found.iter().for_each(|(_, it)| {
                        (receipts, is_whole) = (receipts + it.receipts, is_whole && it.unread.is_empty())
                    }),
                    Err(why) if why.is::<BadInput>() || why.is::<std::io::Error>() => is_whole = false,
                    Err(why) => return Err(why.context(format!("the prune is done, but {} stays", data.display()))),
                }
            }
            if receipts > 0 {
                tell(format!("The log took back {} from {}.", counted(receipts, "receipt"), data.display()));
            }
            if is_whole {
                let _folder = folder.lock()?;
                delete_whole(&home, &data).with_context(|| format!("cannot delete {}", data.display()))?;
            } else {
                fs::write(data.join(UNREADABLE), "").with_context(|| format!("cannot write in {}", data.display()))?;
                tell(format!("{} {}.", data.display(), Folder::ADVICE_ON_OLD_DATA));
            }
        }
        Ok(())
    }
}

impl Folder {
    pub(crate) const ADVICE_ON_OLD_DATA: &str = "cannot be read to its end, and has receipts in the clear, pruned ones too: move it somewhere safe, or delete it";

    /// Each that a restore has set aside in a log replica's home, with that home.
    fn old_data(&self) -> anyhow::Result<Vec<(Home, PathBuf)>> {
        let homes = [self.hosts().all()?, self.retired()?].concat();
        let is_of_log = |home: &Home| {
            home.path().file_name().is_some_and(|it| it.to_string_lossy().starts_with(Program::Log.name()))
        };
        let with_data = |home: Home| entries(home.path(), "data.old-").map(move |data| (home.clone(), data));
        Ok(homes.into_iter().filter(is_of_log).flat_map(with_data).collect())
    }

    /// Those that no prune will delete.
    pub(crate) fn unreadable_old_data(&self) -> anyhow::Result<Vec<PathBuf>> {
        let all = self.old_data()?.into_iter().map(|(_, data)| data);
        Ok(all.filter(|data| data.join(UNREADABLE).exists() || is_damaged(data)).collect())
    }
}

/// A replica may have set older disks aside in its own. One that never held anything is none.
fn disks_in(data: &Path) -> Vec<PathBuf> {
    entries(data, "aside").chain([data.into()]).filter(|disk| !Source::is_nothing(disk)).collect()
}

fn is_damaged(data: &Path) -> bool {
    disks_in(data).iter().any(|disk| examine(disk).ok().is_none_or(|it| it.is_damaged))
}

fn entries(folder: &Path, prefix: &'static str) -> impl Iterator<Item = PathBuf> + use<> {
    let all = fs::read_dir(folder).into_iter().flatten().flatten();
    all.filter(move |it| it.file_name().to_string_lossy().starts_with(prefix)).map(|it| it.path())
}
