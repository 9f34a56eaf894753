//! Backing groups up, and restoring them.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use alibi_base::{BadInput, Home, PublicKey, files};
use alibi_replica::Admin;
use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::replicas::{FORMAT, Group, check_format};
use crate::{Folder, Session};

/// Names a backup's groups. It is written last, so a first backup that broke off has none.
const CONTENTS: &str = "backup.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    format: u32,
    /// Whose it is. Another network's replicas would take it, and lose their own data.
    operator: PublicKey,
    groups: Vec<Group>,
}

impl Session {
    /// Copies every group into a folder, fetching only what an earlier backup there lacks.
    pub async fn backup(&self, out: &Path) -> anyhow::Result<Vec<Group>> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(out).map_err(|why| files::blame(out, why))?;
        // The directory goes last, so that it has every snapshot that a shard of an older release still lacks.
        let mut groups = self.log_groups().await?;
        groups.push(self.directory_group());
        for group in &groups {
            let copied = Admin::new(&self.node, &group.members).backup(&out.join(group.to_string())).await;
            copied.with_context(|| format!("cannot back up {group}"))?;
        }
        let operator = self.folder.home().identity()?.public();
        files::write_toml(&out.join(CONTENTS), &Contents { format: FORMAT, operator, groups: groups.clone() })?;
        // The folder thus learns of holds that an older release placed.
        self.retention().await?.look().await.map(|_| groups)
    }

    /// Fills the homes of groups' present replicas, and returns those homes. Each group will carry out the operator's
    /// later orders again before it answers anyone.
    ///
    /// `source` is a backup, or the home or `data` folder of a stopped replica. A group is left alone, and `tell` hears
    /// why, while one of its replicas runs with more than the source has.
    pub async fn restore(&self, source: &Path, only: Option<&str>, tell: impl Fn(String)) -> anyhow::Result<Vec<Home>> {
        let folder = self.folder.lock()?;
        let mut copies = folder.copies_in(source)?;
        copies.retain(|(group, _)| only.is_none_or(|name| name == group.to_string()));
        ensure!(!copies.is_empty(), files::blame(source, "holds no such group"));
        let newer = try_join_all(copies.iter().map(|(group, copy)| self.newer_replica(group, copy))).await?;
        let mut wanted = Vec::new();
        for ((group, copy), newer) in copies.into_iter().zip(newer) {
            match newer {
                Some(at) => tell(format!("{group} is left alone: its replica at {at} is running, and has more.")),
                None => wanted.push((group, copy)),
            }
        }
        let advice = "if a group has lost its majority, stop its survivors, and restore from the folder of the newest";
        ensure!(!wanted.is_empty(), BadInput(format!("nothing was restored; {advice}")));
        if self.folder.orders()?.directory.members.is_empty() {
            tell("Only a release before 0.4 has used this folder: repeat any order given since the copy.".into());
        }
        if wanted.iter().any(|(group, _)| group.shard.is_none()) {
            tell("An anchor that was surveyed after the copy, was out of service or has lost its disk, waits for `resurvey`: see `alibi status`.".into());
        }
        folder.fill_homes(&wanted).await
    }

    async fn newer_replica(&self, group: &Group, copy: &Path) -> anyhow::Result<Option<SocketAddr>> {
        let entries = alibi_replica::examine(copy)?.entries;
        let answers = Admin::new(&self.node, &group.members).status().await;
        let newer = answers.into_iter().find(|(_, status)| status.as_ref().is_ok_and(|it| it.logged > entries));
        Ok(newer.map(|(peer, _)| peer.address))
    }
}

impl Folder {
    /// A `data` folder that was in a home is moved aside, not deleted.
    async fn fill_homes(&self, copies: &[(Group, PathBuf)]) -> anyhow::Result<Vec<Home>> {
        let (orders, start) = (self.orders()?, self.record(|orders| orders.leap(SystemTime::now()))?);
        let (mut homes, fresh) = (Vec::new(), |home: &Home| home.path().join("data.restoring"));
        for (group, copy) in copies {
            ensure!(!group.members.is_empty(), BadInput(format!("the operator's folder has no replica of {group}")));
            for peer in &group.members {
                let gone = || format!("the operator's folder has no home for the replica at {}", peer.address);
                let home = self.find_home(&peer.key)?.ok_or_else(|| BadInput(gone()))?;
                let data = fresh(&home);
                if data.exists() {
                    fs::remove_dir_all(&data)?;
                }
                match group.shard {
                    Some(shard) => alibi_log::restore(copy, &data, &group.members, shard, &orders.log, start).await?,
                    None => alibi_directory::restore(copy, &data, &group.members, &orders.directory, start).await?,
                }
                homes.push(home);
            }
        }
        // Nothing moves until all is copied, since the source may be one of these.
        for home in &homes {
            if home.data().exists() {
                let mut aside = (1..).map(|n| home.path().join(format!("data.old-{n}")));
                fs::rename(home.data(), aside.find(|path| !path.exists()).context("no free name")?)?;
            }
            fs::rename(fresh(home), home.data())?;
        }
        Ok(homes)
    }

    /// Each group that the source has a copy of, with its present replicas, and the folder of that copy.
    fn copies_in(&self, source: &Path) -> anyhow::Result<Vec<(Group, PathBuf)>> {
        if source.join(CONTENTS).exists() {
            let Contents { format, operator, groups } = files::read_toml(&source.join(CONTENTS))?;
            check_format(source, format)?;
            ensure!(self.network.operator_keys.contains(&operator), files::blame(source, "is of another network"));
            return groups.iter().map(|old| Ok((self.group(old.shard)?, source.join(old.to_string())))).collect();
        }
        let data = Some(Home::new(source).data()).filter(|data| data.exists()).unwrap_or(source.into());
        let members = alibi_replica::examine(&data).map_err(|why| BadInput(why.to_string()))?.members;
        let theirs = |group: &Group| group.members.iter().any(|peer| members.contains(peer));
        let group = self.groups()?.into_iter().find(theirs);
        Ok(vec![(group.ok_or_else(|| files::blame(source, "is of no group of this network"))?, data)])
    }
}
