//! Changing a group's replicas, and backing groups up.

use std::fmt;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, PublicKey, files};
use alibi_replica::Admin;
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::folder::Program;
use crate::layout::{check_address, registry_of};
use crate::nodes::{directory_replica, log_member};
use crate::{Folder, Session};

/// Names a backup's groups. It is written last, so a first backup that broke off has none.
const CONTENTS: &str = "backup.toml";
/// In a log replica's home: what a restore needs to know of it while the directory is down.
const SEAT: &str = "shard.toml";
const FORMAT: u32 = 1;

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
    /// Whose it is. Another network's replicas would take it, and lose their own data.
    operator: PublicKey,
    groups: Vec<Group>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Seat {
    format: u32,
    shard: u16,
    replica: Peer,
}

fn check_format(path: &Path, format: u32) -> Result<(), BadInput> {
    if format == FORMAT { Ok(()) } else { Err(files::blame(path, format!("is in format {format}, not {FORMAT}"))) }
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
        let (group, _) = self.find_replica(beside).await?;
        if self.recall(&group, address).await? {
            return Ok(self.folder.node_home(group.program(), address));
        }
        self.check_room(&group, address)?;
        let identity = Identity::generate();
        let new = Peer { key: identity.public(), address };
        match group.shard {
            Some(shard) => {
                self.directory.enrol(vec![log_member(shard, new)]).await?;
                self.folder.add_log_replica(shard, address, &identity)
            }
            None => {
                self.folder.network.directory.push(directory_replica(new));
                self.folder.publish()?;
                self.folder.add_node(Program::Directory, address, &identity, &alibi_directory::Config::default())
            }
        }
    }

    /// Refuses an address that a replica of this group could not have.
    fn check_room(&self, group: &Group, address: SocketAddr) -> Result<(), BadInput> {
        check_address(address)?;
        self.folder.check_free(address)?;
        if group.shard.is_none() { self.folder.check_free(registry_of(address)) } else { Ok(()) }
    }

    /// Whether the group already has a replica at this address. One that a restored directory forgot is enrolled again.
    async fn recall(&self, group: &Group, address: SocketAddr) -> anyhow::Result<bool> {
        let enrolled = group.member_at(address).is_some();
        if let Some(shard) = group.shard.filter(|_| !enrolled)
            && let Some(known) = self.folder.log_replicas(shard)?.into_iter().find(|peer| peer.address == address)
        {
            self.directory.enrol(vec![log_member(shard, known)]).await?;
            return Ok(true);
        }
        Ok(enrolled)
    }

    /// Refuses a replacement that would fail only once the old replica was gone.
    pub async fn begin_replacement(&self, old: SocketAddr, new: SocketAddr) -> anyhow::Result<()> {
        let (group, _) = self.find_replica(old).await?;
        ensure!(group.members.len() > 1, BadInput(format!("{old} is the only replica of {group}: add another first")));
        if !self.recall(&group, new).await? {
            self.check_room(&group, new)?;
        }
        Ok(())
    }

    /// Waits for a prepared replica to be started and filled, and gives it its vote.
    pub async fn admit_replica(&self, address: SocketAddr, patience: Duration) -> anyhow::Result<()> {
        let (group, new) = self.find_replica(address).await?;
        Ok(Admin::new(&self.node, &group.members).add(new, patience).await?)
    }

    /// Copies every group into a folder, fetching only what an earlier backup there lacks.
    pub async fn backup(&self, out: &Path) -> anyhow::Result<Vec<Group>> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(out).map_err(|why| files::blame(out, why))?;
        // The directory goes last, so that it holds every snapshot that the copied receipts name.
        let mut groups = self.log_groups().await?;
        groups.push(self.directory_group());
        for group in &groups {
            let copied = Admin::new(&self.node, &group.members).backup(&out.join(group.to_string())).await;
            copied.with_context(|| format!("cannot back up {group}"))?;
        }
        let operator = self.folder.home().identity()?.public();
        files::write_toml(&out.join(CONTENTS), &Contents { format: FORMAT, operator, groups: groups.clone() })?;
        Ok(groups)
    }
}

impl Folder {
    pub(crate) fn add_log_replica(&self, shard: u16, address: SocketAddr, identity: &Identity) -> anyhow::Result<Home> {
        let home = self.add_node(Program::Log, address, identity, &alibi_log::Config::default())?;
        let seat = Seat { format: FORMAT, shard, replica: Peer { key: identity.public(), address } };
        files::write_toml(&home.path().join(SEAT), &seat)?;
        Ok(home)
    }

    /// The replicas of a shard that have homes here.
    fn log_replicas(&self, of_shard: u16) -> anyhow::Result<Vec<Peer>> {
        let mut replicas = Vec::new();
        for path in self.node_homes()?.iter().map(|home| home.path().join(SEAT)).filter(|path| path.exists()) {
            let Seat { format, shard, replica } = files::read_toml(&path)?;
            check_format(&path, format)?;
            replicas.extend((shard == of_shard).then_some(replica));
        }
        Ok(replicas)
    }

    /// Fills the homes of a group's present replicas, or of every group's, from a backup. Returns those homes.
    ///
    /// A `data` folder that was there is moved aside, not deleted.
    pub async fn restore(&self, backup: &Path, only: Option<&str>) -> anyhow::Result<Vec<Home>> {
        let Contents { format, operator, mut groups } = files::read_toml(&backup.join(CONTENTS))?;
        check_format(backup, format)?;
        ensure!(self.network.operator_keys.contains(&operator), files::blame(backup, "is of another network"));
        groups.retain(|group| only.is_none_or(|name| name == group.to_string()));
        ensure!(!groups.is_empty(), files::blame(backup, "holds no such group"));
        for group in &mut groups {
            group.members = match group.shard {
                Some(shard) => self.log_replicas(shard)?,
                None => self.network.directory_peers(),
            };
            ensure!(!group.members.is_empty(), BadInput(format!("the operator's folder has no replica of {group}")));
        }
        let mut restores = Vec::new();
        for group in &groups {
            for peer in &group.members {
                let gone =
                    || BadInput(format!("the operator's folder has no home for the replica at {}", peer.address));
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
