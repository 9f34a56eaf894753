//! Giving the shards what they lack from a backup or an old disk, and deleting the old disks in her own folder.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::plural::counted;
use alibi_base::{BadInput, Home, files};
use alibi_log::calls::Retain;
use alibi_log::set_aside::{ClearSetAside, HasSetAside};
use alibi_log::{Remains, Salvaged};
use alibi_records::witness::{GroupName, Held};
use alibi_replica::{Source, examine};
use anyhow::{Context, ensure};
use futures_util::future::join_all;

use super::disks::{OLD_DATA, disks_in};
use super::spent::delete_whole;
use super::{Copy, Restore};
use crate::backups::{ARCHIVE, contents_of, hold_still};
use crate::homes::Program;
use crate::{Folder, Retention, Trust};

const ANSWER_TIME: Duration = Duration::from_secs(2);
const CLEARING_TIME: Duration = Duration::from_secs(600);
/// An empty file in a `data.old-N` of which a prune could not read all.
const UNREADABLE: &str = "unreadable";

impl Retention<'_> {
    /// The arguments are as for a restore.
    pub async fn salvage(&self, source: &Path, trust: Trust, mut tell: impl FnMut(String)) -> anyhow::Result<()> {
        let (_still, folder) = (hold_still(source)?, &self.session.folder);
        self.session.gather_log_keys().await?;
        let disks = if contents_of(source, &folder.network)?.is_some() { Vec::new() } else { disks_in(source)? };
        // This refuses a source that has nothing.
        let disks = if disks.is_empty() { vec![source.into()] } else { disks };
        if let [only] = &disks[..] {
            folder.copies_in(&Restore { source: only.into(), ..Restore::default() }, &self.registers().await?)?;
        }
        folder.check_seal(source, trust)?.into_iter().for_each(&mut tell);
        let (mut receipts, mut faults) = (BTreeMap::<_, u64>::new(), Vec::new());
        for disk in &disks {
            match self.salvage_from(disk).await {
                Ok(found) => found.into_iter().for_each(|(shard, salvaged)| {
                    *receipts.entry(shard).or_default() += salvaged.receipts;
                    faults.extend(salvaged.shortfall(shard).map(|why| format!("{} {why}", disk.display())));
                }),
                Err(why) if disks.len() > 1 => faults.push(format!("{} is left out: {why:#}", disk.display())),
                Err(why) => return Err(why),
            }
        }
        receipts
            .iter()
            .for_each(|(shard, count)| tell(format!("log-{shard} took back {}.", counted(*count, "receipt"))));
        ensure!(faults.is_empty(), "{}", faults.join("; "));
        ensure!(!receipts.is_empty(), files::blame(source, "has no copy of a shard of the log"));
        Ok(())
    }

    async fn registers(&self) -> anyhow::Result<BTreeMap<GroupName, Held>> {
        Ok(self.session.registers().await?.groups())
    }

    /// What each shard got. The witnesses then hold all of that.
    async fn salvage_from(&self, source: &Path) -> anyhow::Result<Vec<(u16, Salvaged)>> {
        let (folder, mut found) = (&self.session.folder, Vec::new());
        let asked = Restore { source: source.into(), ..Restore::default() };
        let (copies, is_backup) = folder.copies_in(&asked, &self.registers().await?)?;
        let archive = is_backup.then(|| source.canonicalize()).transpose()?.map(|backup| backup.join(ARCHIVE));
        for Copy { group, held, .. } in copies {
            let (Some(number), Some((data, examined))) = (group.shard, held) else { continue };
            let unlisted = || BadInput(format!("{} has {group}, which the directory does not list", source.display()));
            let shard = self.shards.get(usize::from(number)).ok_or_else(unlisted)?.clone();
            let (copy, released) = (Source::open(&data, &folder.backup_keys()?)?, folder.orders()?.released);
            let remains = Remains::read(copy, archive.as_deref(), number, released).await?;
            // Its prunes must hide its receipts before anybody can read those, and its holds must keep them.
            folder.learn_ledger(remains.ledger())?;
            let salvaged = remains.salvage((number, shard), self.look().await?.1).await?;
            found.push((number, Salvaged { is_torn: examined.is_damaged, ..salvaged }));
            self.call(number.into(), &Retain::Look).await?;
        }
        Ok(found)
    }

    /// Has each replica that answers do the same with the disks that it has set aside. Any other does so when it is back.
    pub(crate) async fn clear_set_aside(&self) -> anyhow::Result<Vec<String>> {
        let (node, mut left) = (&self.session.node, Vec::new());
        let replicas = Vec::from_iter(self.session.log_groups().await?.into_iter().flat_map(|group| group.members));
        let answers = join_all(replicas.iter().map(|replica| node.call(*replica, &HasSetAside, ANSWER_TIME))).await;
        for (replica, _) in replicas.iter().zip(answers).filter(|(_, has)| matches!(has, Ok(true))) {
            let cleared = async { anyhow::Ok(node.call(*replica, &ClearSetAside, CLEARING_TIME).await??) }.await;
            let stay =
                cleared.unwrap_or_else(|why| vec![format!("a disk that was set aside is not cleared yet: {why}")]);
            left.extend(stay.iter().map(|why| format!("at {}, {why}", replica.address)));
        }
        Ok(left)
    }

    /// Each `data.old-N` has receipts in the clear. It is deleted once its shard has all of them that are not pruned.
    /// Returns why any stays.
    pub(crate) async fn salvage_old_data(&self, mut tell: impl FnMut(String)) -> anyhow::Result<Vec<String>> {
        let (folder, mut left) = (&self.session.folder, Vec::new());
        if folder.old_data()?.is_empty() {
            return Ok(left);
        }
        // Only a prune deletes one, so no restore can then give its name to another.
        let _turn = files::take_turn(&folder.home().path().join("salvage.lock"))?;
        for (home, data) in folder.old_data()? {
            let (mut receipts, mut is_whole) = (0, !is_damaged(&data));
            for disk in disks_in(&data)? {
                match self.salvage_from(&disk).await {
                    Ok(found) => found
                        .iter()
                        .for_each(|(_, it)| (receipts, is_whole) = (receipts + it.receipts, is_whole && it.is_whole())),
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
                left.push(format!("{} {}", data.display(), Folder::ADVICE_ON_OLD_DATA));
            }
        }
        Ok(left)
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
        let mut all = Vec::new();
        for home in homes.into_iter().filter(is_of_log) {
            all.extend(files::starting_with(home.path(), OLD_DATA)?.into_iter().map(|data| (home.clone(), data)));
        }
        Ok(all)
    }

    /// Those that no prune will delete.
    pub(crate) fn unreadable_old_data(&self) -> anyhow::Result<Vec<PathBuf>> {
        let all = self.old_data()?.into_iter().map(|(_, data)| data);
        Ok(all.filter(|data| data.join(UNREADABLE).exists() || is_damaged(data)).collect())
    }
}

fn is_damaged(data: &Path) -> bool {
    let is_sound = |disk: &PathBuf| examine(disk).is_ok_and(|it| !it.is_damaged);
    !disks_in(data).is_ok_and(|disks| disks.iter().all(is_sound))
}
