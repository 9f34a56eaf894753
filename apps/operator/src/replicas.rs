//! Changing a group's replicas.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use alibi_base::{BadInput, Home, Identity, Peer, PublicKey, files};
use alibi_directory::Order;
use alibi_records::roster::{Role, Roster};
use alibi_records::witness::Held;
use alibi_replica::{Admin, GroupName};
use anyhow::{bail, ensure};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::homes::{Homes, Program};
use crate::layout::{check_address, registry_of};
use crate::peers::{directory_replica, log_member};
use crate::session::Change;
use crate::{Folder, Session};

/// In a log replica's home: what a restore needs to know of it while the directory is down.
const SEAT: &str = "shard.toml";
pub(crate) const FORMAT: u32 = 1;
/// How often a command that waits for a new replica looks whether another has removed it.
const REMOVAL_POLL: Duration = Duration::from_secs(1);
const ASK_TIME: Duration = Duration::from_secs(3);
pub(crate) const OLD_LIST: &str = "the directory has a replica that this folder's network.toml lacks: copy the present file here, from that replica's host";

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
    pub(crate) fn name(&self) -> GroupName {
        self.shard.map_or(GroupName::Directory, GroupName::Shard)
    }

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
        Ok(log_groups(&self.view().await?.roster))
    }

    /// As it is now, which another command may have changed.
    async fn group(&self, shard: Option<u16>) -> anyhow::Result<Group> {
        let members = match shard {
            None => Folder::open(self.folder.home().path())?.network.directory_peers(),
            Some(shard) => self.view().await?.roster.log_replicas(shard),
        };
        Ok(Group { shard, members })
    }

    /// Refuses a folder that has missed a change of the directory's replicas. Silence says nothing.
    pub(crate) async fn check_directory_list(&self) -> anyhow::Result<()> {
        let Ok(reading) = self.witnesses()?.read(GroupName::Directory, ASK_TIME).await else { return Ok(()) };
        match self.folder.unknown_voter(&self.group(None).await?, &reading.groups()) {
            Some(voter) => bail!(BadInput(format!("{}: {OLD_LIST}", voter.address))),
            None => Ok(()),
        }
    }

    /// A replica of the directory is found without asking the directory, which may be what is down.
    async fn look_for_replica(&self, address: SocketAddr) -> anyhow::Result<Option<(Group, Peer)>> {
        let directory = self.group(None).await?;
        let groups = if directory.member_at(address).is_some() { vec![directory] } else { self.log_groups().await? };
        Ok(groups.into_iter().find_map(|group| group.member_at(address).map(|peer| (group, peer))))
    }

    async fn find_replica(&self, address: SocketAddr) -> anyhow::Result<(Group, Peer)> {
        Ok(self.look_for_replica(address).await?.ok_or_else(|| no_replica(address))?)
    }

    /// Whom the other members have at an address. That one is often dead, and is not waited for.
    async fn ask_others_for(&self, members: &[Peer], address: SocketAddr) -> Option<Peer> {
        let others = members.iter().filter(|peer| peer.address != address);
        let answers = join_all(others.map(|peer| alibi_replica::status(&self.node, *peer, ASK_TIME))).await;
        let newest = answers.into_iter().flatten().max_by_key(|status| status.applied)?;
        newest.voters.into_iter().chain(newest.joining).find(|peer| peer.address == address)
    }

    /// A shard can have a replica that the roster lacks, once the directory and this folder have both gone back.
    async fn ask_shards_for_replica(&self, address: SocketAddr) -> anyhow::Result<Option<(Group, Peer)>> {
        let ask = async |group: Group| self.ask_others_for(&group.members, address).await.map(|peer| (group, peer));
        Ok(join_all(self.log_groups().await?.into_iter().map(ask)).await.into_iter().flatten().next())
    }

    /// As [`Self::find_replica`], but only its shard may know of it, or an earlier try may have removed it.
    async fn find_old_replica(&self, address: SocketAddr) -> anyhow::Result<(Group, Peer)> {
        self.check_directory_list().await?;
        if let Some(found) = self.look_for_replica(address).await? {
            return Ok(found);
        }
        if let Some(found) = self.ask_shards_for_replica(address).await? {
            return Ok(found);
        }
        let (shard, key) = *self.folder.orders()?.removed.get(&address).ok_or_else(|| no_replica(address))?;
        Ok((self.group(shard).await?, Peer { key, address }))
    }

    /// Takes a replica out of its group.
    ///
    /// Returns the group, and how many now vote in it. A restored directory may list others.
    pub async fn remove_replica(&self, address: SocketAddr) -> anyhow::Result<(Group, usize)> {
        let (group, old) = self.find_old_replica(address).await?;
        let (shard, admin, keys) =
            (group.shard, Admin::new(&self.node, &group.members), self.keys_at(&group, old).await);
        if shard.is_none() {
            self.check_keys().await?;
        }
        for key in keys {
            admin.remove(key).await?;
        }
        self.unlist_replica(shard, old).await?;
        // An `add-replica` that waited for it may have put it back before it was unlisted.
        let voters = admin.remove(old.key).await?;
        Ok((self.group(shard).await?, voters))
    }

    /// For a group whose other replicas restarted and wait for these. It can remove none while it waits for another.
    pub async fn stop_waiting_for(&self, addresses: &[SocketAddr]) -> anyhow::Result<()> {
        let (mut first, mut keys) = (None::<Group>, Vec::new());
        for &address in addresses {
            let (group, old) = self.find_old_replica(address).await?;
            keys.extend(self.keys_at(&group, old).await);
            let shard = group.shard;
            ensure!(
                first.get_or_insert(group).shard == shard,
                BadInput::new("name the replicas of one group at a time")
            );
        }
        let Some(Group { shard, members }) = first else { return Ok(()) };
        // A bar is for good, and a directory that needs it answers only afterwards.
        if shard.is_none() {
            self.check_keys_by(None, &members).await?;
        }
        Ok(Admin::new(&self.node, &members).stop_waiting_for(&keys).await?)
    }

    /// A roster that has gone back lists an earlier key for a replica that was rebuilt in place since.
    async fn keys_at(&self, group: &Group, old: Peer) -> Vec<PublicKey> {
        let voter = if group.shard.is_some() { self.ask_others_for(&group.members, old.address).await } else { None };
        voter.filter(|peer| *peer != old).into_iter().chain([old]).map(|peer| peer.key).collect()
    }

    /// Takes a replica off the roster or out of `network.toml`, and retires its home.
    pub(crate) async fn unlist_replica(&self, shard: Option<u16>, old: Peer) -> anyhow::Result<()> {
        self.folder.record(|orders| {
            orders.gone.insert(old.key);
            orders.moving.remove(&old.key);
            orders.removed.insert(old.address, (shard, old.key));
            orders.rebuilding.retain(|address, key| *address != old.address || *key == old.key);
        })?;
        if shard.is_some() {
            self.order(|view| Ok((Change::remove(Vec::from_iter(view.roster.get(&old.key).map(|it| it.key))), ())))
                .await?;
        } else {
            self.folder.lock()?.publish(|network| network.directory.retain(|replica| replica.key != old.key))?;
        }
        self.folder.lock()?;
        Ok(())
    }

    /// Writes the home of a new replica for the group of the one at `beside`, unless an earlier try did.
    pub async fn prepare_replica(&self, beside: SocketAddr, address: SocketAddr) -> anyhow::Result<Home> {
        self.check_directory_list().await?;
        let mut directory = self.group(None).await?.members;
        // The directory may be waiting for the replica of an earlier try.
        if directory.extract_if(.., |replica| replica.address == address).count() > 0 {
            self.check_keys_by(None, &directory).await?;
        } else {
            self.present_keys().await?;
        }
        self.write_replica(beside, address).await
    }

    /// The same, with whichever keys the folder has. For a replica of the directory, this asks no node.
    pub(crate) async fn write_replica(&self, beside: SocketAddr, address: SocketAddr) -> anyhow::Result<Home> {
        let mut folder = self.folder.lock()?;
        let (group, _) = self.find_replica(beside).await?;
        let (name, identity) = (format!("{group}-{address}"), Identity::generate());
        let new = Peer { key: identity.public(), address };
        if let Some(shard) = group.shard {
            self.order(|view| {
                folder.settle()?;
                let others = view.roster.log_replicas(shard);
                ensure!(!others.is_empty(), no_replica(beside));
                if others.iter().any(|peer| peer.address == address) {
                    return Ok((Change::default(), ()));
                }
                folder.check_room(&view.roster, &group, address)?;
                let is_full = |peer: &Peer| matches!(view.roster.role(&peer.key), Some(Role::Log { full: true, .. }));
                let write = |homes: &Homes| {
                    let home = homes.add_log_replica(shard, address, &identity)?;
                    if let Some(settings) = folder.find_home(&others[0].key)?.map(|other| other.config()) {
                        files::write_toml::<alibi_log::Config>(&home.config_path(), &settings?)?;
                    }
                    Ok(vec![log_member(shard, new, others.iter().any(is_full), view.roster.has_started(shard))])
                };
                Ok((Change::enrol(folder.pending(&name).draft(&view.roster, |_| true, write)?), ()))
            })
            .await?;
        } else if group.member_at(address).is_none() {
            folder.check_room(&Roster::default(), &group, address)?;
            folder.pending(&name).discard()?;
            folder.pending(&name).add(Program::Directory, address, &identity, &alibi_directory::Config::default())?;
            folder.publish(|network| network.directory.push(directory_replica(new)))?;
        }
        folder.settle()?;
        folder.pending(&name).discard()?;
        let home = folder.hosts().home(group.program(), address);
        let advice = "use the folder that has it, or `remove-replica` it and add it again";
        ensure!(
            home.identity_path().exists(),
            BadInput(format!("{address} is in {group}, but has no home here: {advice}"))
        );
        Ok(home)
    }

    /// Takes out the old replica, unless an earlier try did, and returns the address of one that stays.
    ///
    /// It refuses a replacement that would fail only once the old replica was gone.
    pub async fn begin_replacement(&self, old: SocketAddr, new: SocketAddr, force: bool) -> anyhow::Result<SocketAddr> {
        let (group, found) = self.find_old_replica(old).await?;
        // An earlier try lists the new one only once the old one is gone.
        let is_taken = new != old && group.member_at(old).and(group.member_at(new)).is_some();
        ensure!(!is_taken, BadInput(format!("{new} is already a replica of {group}: give a new address")));
        let other = group.members.iter().map(|peer| peer.address).find(|address| *address != old);
        let other = other.ok_or(BadInput(format!("{old} is the only replica of {group}: add another first")))?;
        if group.member_at(new).is_none() {
            // A directory that needs force answers only once the removal has begun, which then checks the keys.
            let is_down = force && group.shard.is_none();
            let roster = if is_down { Default::default() } else { self.present_keys().await?.1.roster };
            self.folder.lock()?.check_room(&roster, &group, new)?;
        }
        if new == old && self.is_past_rebuilding(&group, found).await? {
            self.folder.record(|orders| orders.rebuilding.insert(old, found.key))?;
        }
        // Any other key at that address is then the new replica's.
        if new != old || self.folder.record(|orders| *orders.rebuilding.entry(old).or_insert(found.key))? == found.key {
            if force {
                self.stop_waiting_for(&[old]).await?;
            }
            self.remove_replica(old).await?;
        }
        Ok(other)
    }

    /// Whether an earlier try cannot go on with this replica: another folder made it, or it has had its vote and is lost.
    async fn is_past_rebuilding(&self, group: &Group, replica: Peer) -> anyhow::Result<bool> {
        let held = self.registers().await?.groups().remove(&group.name()).unwrap_or_default();
        let is_new = self.folder.orders()?.rebuilding.get(&replica.address).is_some_and(|old| *old != replica.key);
        let has_home = self.folder.lock()?.find_home(&replica.key)?.is_some();
        Ok(is_new
            && (!has_home
                || held.barred.contains(&replica.key)
                || held.voters().contains(&replica)
                    && alibi_replica::status(&self.node, replica, ASK_TIME).await.is_err()))
    }

    /// Waits for a prepared replica to be started and filled, gives it its vote, and `tell`s of that.
    pub async fn admit_replica(
        &self,
        address: SocketAddr,
        patience: Duration,
        tell: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let (group, new) = self.find_replica(address).await?;
        let admin = Admin::new(&self.node, &group.members);
        let is_listed = async || anyhow::Ok(self.group(group.shard).await?.members.contains(&new));
        let unlisted = async {
            while is_listed().await.unwrap_or(true) {
                tokio::time::sleep(REMOVAL_POLL).await;
            }
        };
        let added = tokio::select! {
            added = admin.add(new, patience) => added,
            () = unlisted => Ok(()),
        };
        if !is_listed().await? {
            admin.remove(new.key).await?;
            bail!("another command has removed {address}");
        }
        added?;
        if group.shard.is_none() {
            // A disk from before it grew then lacks an order, by which the folder and the nodes know it for an old one.
            self.give(Order { id: rand::random(), turn: None, enrolled: Vec::new(), removed: Vec::new() }).await?;
        }
        tell();
        self.folder.record(|orders| _ = orders.rebuilding.remove(&address))
    }
}

fn no_replica(address: SocketAddr) -> BadInput {
    BadInput(format!("no replica has the address {address}; `alibi status` lists them"))
}

pub(crate) fn log_groups(roster: &Roster) -> Vec<Group> {
    (0..roster.log_shards()).map(|shard| Group { shard: Some(shard), members: roster.log_replicas(shard) }).collect()
}

impl Homes<'_> {
    /// It has every cosigner that another replica of the log has, since a reader requires one of all shards alike.
    pub fn add_log_replica(&self, shard: u16, address: SocketAddr, identity: &Identity) -> anyhow::Result<Home> {
        let mut config = alibi_log::Config::default();
        for other in self.enrolled()?.iter().filter(|home| home.path().join(SEAT).exists()) {
            let mut theirs = other.config::<alibi_log::Config>()?.cosigners;
            theirs.retain(|new| config.cosigners.iter().all(|known| known.key != new.key));
            config.cosigners.extend(theirs);
        }
        let home = self.add(Program::Log, address, identity, &config)?;
        let seat = Seat { format: FORMAT, shard, replica: Peer { key: identity.public(), address } };
        files::write_toml(&home.path().join(SEAT), &seat)?;
        Ok(home)
    }
}

impl Folder {
    /// Refuses an address that a replica of this group could not have.
    fn check_room(&self, roster: &Roster, group: &Group, address: SocketAddr) -> Result<(), BadInput> {
        check_address(address)?;
        self.check_new_address(roster, address)?;
        if group.shard.is_none() { self.check_free(registry_of(address)) } else { Ok(()) }
    }

    /// One that a group's register names, and of which this folder knows nothing. The folder is then an old copy.
    pub(crate) fn unknown_voter(&self, group: &Group, registers: &BTreeMap<GroupName, Held>) -> Option<Peer> {
        let gone = self.orders().ok()?.gone;
        registers
            .get(&group.name())?
            .voters()
            .into_iter()
            .find(|it| !group.members.contains(it) && !gone.contains(&it.key))
    }

    /// Every group, with no word from the directory: by the roster that the folder last saw, or else by its homes.
    pub(crate) fn groups(&self) -> anyhow::Result<Vec<Group>> {
        let mut groups = BTreeMap::from([(None, self.network.directory_peers())]);
        for member in self.orders()?.directory.members {
            if let Role::Log { shard, address, .. } = member.role {
                groups.entry(Some(shard)).or_default().push(Peer { key: member.key, address });
            }
        }
        if groups.len() == 1 {
            for path in self.hosts().all()?.iter().map(|home| home.path().join(SEAT)).filter(|path| path.exists()) {
                let Seat { format, shard, replica } = files::read_toml(&path)?;
                check_format(&path, format)?;
                groups.entry(Some(shard)).or_default().push(replica);
            }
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
