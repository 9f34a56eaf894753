//! Changing a group's replicas.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, files};
use alibi_replica::Admin;
use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::folder::Program;
use crate::layout::{check_address, registry_of};
use crate::nodes::{directory_replica, log_member};
use crate::{Folder, Session};

/// In a log replica's home: what a restore needs to know of it while the directory is down.
const SEAT: &str = "shard.toml";
pub(crate) const FORMAT: u32 = 1;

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
struct Seat {
    format: u32,
    shard: u16,
    replica: Peer,
}

pub(crate) fn check_format(path: &Path, format: u32) -> Result<(), BadInput> {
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
            Some(_) => self.remove(vec![old.key]).await?,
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
        if group.member_at(address).is_some() {
            return Ok(self.folder.node_home(group.program(), address));
        }
        self.check_room(&group, address)?;
        let identity = Identity::generate();
        let new = Peer { key: identity.public(), address };
        match group.shard {
            Some(shard) => {
                self.enrol(vec![log_member(shard, new)]).await?;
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

    /// Refuses a replacement that would fail only once the old replica was gone.
    pub async fn begin_replacement(&self, old: SocketAddr, new: SocketAddr) -> anyhow::Result<()> {
        let (group, _) = self.find_replica(old).await?;
        ensure!(group.members.len() > 1, BadInput(format!("{old} is the only replica of {group}: add another first")));
        if group.member_at(new).is_none() {
            self.check_room(&group, new)?;
        }
        Ok(())
    }

    /// Waits for a prepared replica to be started and filled, and gives it its vote.
    pub async fn admit_replica(&self, address: SocketAddr, patience: Duration) -> anyhow::Result<()> {
        let (group, new) = self.find_replica(address).await?;
        Ok(Admin::new(&self.node, &group.members).add(new, patience).await?)
    }
}

impl Folder {
    pub(crate) fn add_log_replica(&self, shard: u16, address: SocketAddr, identity: &Identity) -> anyhow::Result<Home> {
        let home = self.add_node(Program::Log, address, identity, &alibi_log::Config::default())?;
        let seat = Seat { format: FORMAT, shard, replica: Peer { key: identity.public(), address } };
        files::write_toml(&home.path().join(SEAT), &seat)?;
        Ok(home)
    }

    /// Every group whose replicas have homes here.
    pub(crate) fn groups(&self) -> anyhow::Result<Vec<Group>> {
        let mut groups = BTreeMap::from([(None, self.network.directory_peers())]);
        for path in self.node_homes()?.iter().map(|home| home.path().join(SEAT)).filter(|path| path.exists()) {
            let Seat { format, shard, replica } = files::read_toml(&path)?;
            check_format(&path, format)?;
            groups.entry(Some(shard)).or_default().push(replica);
        }
        Ok(groups.into_iter().map(|(shard, members)| Group { shard, members }).collect())
    }

    pub(crate) fn group(&self, shard: Option<u16>) -> anyhow::Result<Group> {
        Ok(self
            .groups()?
            .into_iter()
            .find(|group| group.shard == shard)
            .unwrap_or(Group { shard, members: Vec::new() }))
    }
}
