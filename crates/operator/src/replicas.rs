//! Changing a group's replicas, and backing groups up.

use std::fmt;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, files};
use alibi_replica::Admin;
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::folder::Program;
use crate::layout::check_address;
use crate::nodes::{directory_replica, log_member};
use crate::{Folder, Session};

/// Names a backup's groups. It is written last, so a first backup that broke off has none.
const CONTENTS: &str = "backup.toml";
const BACKUP_FORMAT: u32 = 1;

/// The directory or a log shard.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// `None` is the directory.
    pub shard: Option<u16>,
    pub members: Vec<Peer>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    format: u32,
    groups: Vec<Group>,
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.shard {
            None => f.write_str("directory"),
            Some(shard) => write!(f, "log-{shard}"),
        }
    }
}

impl Group {
    fn program(&self) -> Program {
        self.shard.map_or(Program::Directory, |_| Program::Log)
    }

    fn member_at(&self, address: SocketAddr) -> Option<Peer> {
        self.members.iter().copied().find(|peer| peer.address == address)
    }
}

impl Session {
    pub(crate) fn directory_group(&self) -> Group {
        Group { shard: None, members: self.folder.network.directory_peers() }
    }

    pub(crate) async fn log_groups(&self) -> anyhow::Result<Vec<Group>> {
        let roster = self.view().await?.roster;
        Ok((0..roster.log_shards())
            .map(|shard| Group { shard: Some(shard), members: roster.log_replicas(shard) })
            .collect())
    }

    /// A replica of the directory is found without asking the directory, which may be what is down.
    async fn find_replica(&self, address: SocketAddr) -> anyhow::Result<(Group, Peer)> {
        let directory = self.directory_group();
        let groups = if directory.member_at(address).is_some() { vec![directory] } else { self.log_groups().await? };
        let found = groups.into_iter().find_map(|group| group.member_at(address).map(|peer| (group, peer)));
        Ok(found.ok_or(BadInput(format!("no replica has the address {address}; `alibi status` lists them")))?)
    }

    /// Takes a replica out of its group. `force` is for a group whose other replicas restarted and wait for it.
    ///
    /// Returns the group, less that replica.
    pub async fn remove_replica(&mut self, address: SocketAddr, force: bool) -> anyhow::Result<Group> {
        let (mut group, old) = self.find_replica(address).await?;
        let admin = Admin::new(&self.node, &group.members);
        if force {
            admin.force_without(&[old.key]).await?
        } else {
            admin.remove(old.key).await?
        }
        self.folder.retire(&old.key)?;
        group.members.retain(|peer| *peer != old);
        match group.shard {
            Some(_) => self.directory.remove(vec![old.key]).await?,
            None => {
                self.folder.network.directory.retain(|replica| replica.key != old.key);
                self.folder.publish()?;
            }
        }
        Ok(group)
    }

    /// Writes the home of a new replica for the group of the one at `beside`, unless an earlier try did.
    pub async fn prepare_replica(&mut self, beside: SocketAddr, address: SocketAddr) -> anyhow::Result<Home> {
        check_address(address)?;
        let (group, _) = self.find_replica(beside).await?;
        if group.member_at(address).is_some() {
            return Ok(self.folder.node_home(group.program(), address));
        }
        self.folder.check_free(address)?;
        let identity = Identity::generate();
        let new = Peer { key: identity.public(), address };
        match group.shard {
            Some(shard) => {
                self.directory.enrol(vec![log_member(shard, new)]).await?;
                self.folder.add_node(Program::Log, address, &identity, &alibi_log::Config::default())
            }
            None => {
                self.folder.network.directory.push(directory_replica(new));
                self.folder.publish()?;
                self.folder.add_node(Program::Directory, address, &identity, &alibi_directory::Config::default())
            }
        }
    }

    /// Waits for a prepared replica to be started and filled, and gives it its vote.
    pub async fn admit_replica(&self, address: SocketAddr, patience: Duration) -> anyhow::Result<()> {
        let (group, new) = self.find_replica(address).await?;
        Ok(Admin::new(&self.node, &group.members).add(new, patience).await?)
    }

    /// Copies every group into a folder, fetching only what an earlier backup there lacks.
    pub async fn backup(&self, out: &Path) -> anyhow::Result<Vec<Group>> {
        // The directory goes last, so that it holds every snapshot that the copied receipts name.
        let mut groups = self.log_groups().await?;
        groups.push(self.directory_group());
        for group in &groups {
            let copied = Admin::new(&self.node, &group.members).backup(&out.join(group.to_string())).await;
            copied.with_context(|| format!("cannot back up {group}"))?;
        }
        files::write_toml(&out.join(CONTENTS), &Contents { format: BACKUP_FORMAT, groups: groups.clone() })?;
        Ok(groups)
    }
}

impl Folder {
    /// Fills the homes of a group's replicas, or of every group's, from a backup. Returns those homes.
    ///
    /// A `data` folder that was there is moved aside, not deleted.
    pub async fn restore(&self, backup: &Path, only: Option<&str>) -> anyhow::Result<Vec<Home>> {
        let Contents { format, mut groups } = files::read_toml(&backup.join(CONTENTS))?;
        ensure!(format == BACKUP_FORMAT, files::blame(backup, format!("is in format {format}, not {BACKUP_FORMAT}")));
        groups.retain(|group| only.is_none_or(|name| name == group.to_string()));
        ensure!(!groups.is_empty(), files::blame(backup, "holds no such group"));
        let mut restores = Vec::new();
        for group in &groups {
            for peer in &group.members {
                let gone = || BadInput(format!("the replica at {} was removed after this backup", peer.address));
                restores.push((group, self.find_home(&peer.key)?.ok_or_else(gone)?));
            }
        }
        for (group, home) in &restores {
            let fresh = home.path().join("data.restoring");
            if fresh.exists() {
                fs::remove_dir_all(&fresh)?;
            }
            alibi_replica::restore(&backup.join(group.to_string()), &fresh, &group.members).await?;
            if home.data().exists() {
                let mut aside = (1..).map(|n| home.path().join(format!("data.old-{n}")));
                fs::rename(home.data(), aside.find(|path| !path.exists()).context("no free name")?)?;
            }
            fs::rename(fresh, home.data())?;
        }
        Ok(restores.into_iter().map(|(_, home)| home).collect())
    }
}
