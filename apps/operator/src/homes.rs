//! The nodes' homes in the operator's folder.
//!
//! A new one is written under `pending/`, and moves to `hosts/` once its node is enrolled. When the node is removed it
//! moves to `retired/`. So wherever a command is cut short, no enrolled key is lost and `hosts/` has no half-made home.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use alibi_base::{BadInput, Home, Identity, PublicKey, codec, files};
use alibi_records::roster::{Member, Roster};
use anyhow::Context;
use serde::Serialize;

use crate::Folder;
use crate::lock::Locked;
use crate::unfinished::{make_private_folder, sync_folder};

/// In a draft, and written last: the members whose homes it has.
const MEMBERS: &str = "members";

/// The subcommand that runs a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Program {
    Directory,
    Log,
    Planner,
    Relay,
    Endpoint,
    Witness,
}

impl Program {
    pub fn name(self) -> &'static str {
        match self {
            Self::Directory => "directory",
            Self::Log => "log",
            Self::Planner => "planner",
            Self::Relay => "relay",
            Self::Endpoint => "endpoint",
            Self::Witness => "witness",
        }
    }
}

/// `hosts/`, or one command's draft under `pending/`. Each is laid out as `IP/ROLE-PORT/`.
pub(crate) struct Homes<'a> {
    folder: &'a Folder,
    root: PathBuf,
}

/// People keep files of their own beside them.
fn folders_in(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let listed: io::Result<Vec<_>> = path.read_dir().and_then(|all| all.map(|entry| Ok(entry?.path())).collect());
    match listed {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        other => Ok(other.with_context(|| path.display().to_string())?.into_iter().filter(|it| it.is_dir()).collect()),
    }
}

fn move_home(home: &Home, to: &Path) -> anyhow::Result<()> {
    let within = to.parent().context("a home lies in a folder")?;
    make_private_folder(within)?;
    fs::rename(home.path(), to)
        .with_context(|| format!("cannot move {} to {}", home.path().display(), to.display()))?;
    Ok(within.ancestors().take(2).try_for_each(sync_folder)?)
}

impl Homes<'_> {
    pub fn home(&self, program: Program, address: SocketAddr) -> Home {
        Home::new(self.root.join(format!("{}/{}-{}", address.ip(), program.name(), address.port())))
    }

    /// Whichever program has one at that address.
    pub fn at(&self, address: SocketAddr) -> Option<Home> {
        use Program::*;
        let homes = [Directory, Log, Planner, Relay, Endpoint, Witness].map(|program| self.home(program, address));
        homes.into_iter().find(|home| home.path().exists())
    }

    pub fn all(&self) -> anyhow::Result<Vec<Home>> {
        let mut homes = Vec::new();
        for host in folders_in(&self.root)? {
            homes.extend(folders_in(&host)?.into_iter().map(Home::new).filter(|home| home.identity_path().exists()));
        }
        Ok(homes)
    }

    /// The folder's present homes, even if these are a draft.
    pub fn enrolled(&self) -> anyhow::Result<Vec<Home>> {
        self.folder.hosts().all()
    }

    pub fn with_keys(&self) -> anyhow::Result<Vec<(PublicKey, Home)>> {
        Ok(self.all()?.into_iter().filter_map(|home| Some((home.identity().ok()?.public(), home))).collect())
    }

    /// Writes a node's home.
    pub fn add(
        &self,
        program: Program,
        address: SocketAddr,
        identity: &Identity,
        config: &impl Serialize,
    ) -> anyhow::Result<Home> {
        let home = self.home(program, address);
        make_private_folder(home.path())?;
        identity.write(&home.identity_path())?;
        files::write_toml(&home.config_path(), config)?;
        self.folder.furnish(&home)?;
        let above = home.path().ancestors().skip(1).take_while(|path| path.starts_with(self.folder.home().path()));
        above.into_iter().try_for_each(sync_folder)?;
        Ok(home)
    }

    /// Those of a draft that was written to its end. An order to enrol them may be on its way.
    pub fn drafted(&self) -> Option<Vec<Member>> {
        codec::decode(&fs::read(self.root.join(MEMBERS)).ok()?).ok()
    }

    /// The members to enrol: those of an earlier try if they still `fit`, or else those whose homes `write` writes.
    pub fn draft(
        &self,
        roster: &Roster,
        fit: impl FnOnce(&[Member]) -> bool,
        write: impl FnOnce(&Self) -> anyhow::Result<Vec<Member>>,
    ) -> anyhow::Result<Vec<Member>> {
        let waiting = BTreeSet::from_iter(self.with_keys()?.into_iter().map(|(key, _)| key));
        let waits = |member: &Member| waiting.contains(&member.key) && roster.get(&member.key).is_none();
        if let Some(members) = self.drafted().filter(|members| members.iter().all(waits) && fit(members)) {
            return Ok(members);
        }
        self.discard()?;
        let members = write(self)?;
        files::write_durably(&self.root.join(MEMBERS), &codec::encode(&members))?;
        Ok(members)
    }

    /// Deletes a draft.
    pub fn discard(&self) -> anyhow::Result<()> {
        for removed in [fs::remove_file(self.root.join(MEMBERS)), fs::remove_dir_all(&self.root)] {
            removed.or_else(|why| if why.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(why) })?;
        }
        Ok(())
    }
}

impl Folder {
    pub(crate) fn hosts(&self) -> Homes<'_> {
        Homes { folder: self, root: self.home().path().join("hosts") }
    }

    /// The homes of the nodes that have left.
    pub(crate) fn retired(&self) -> anyhow::Result<Vec<Home>> {
        Ok(folders_in(&self.home().path().join("retired"))?.into_iter().map(Home::new).collect())
    }

    /// The home that holds this key.
    pub(crate) fn find_home(&self, key: &PublicKey) -> anyhow::Result<Option<Home>> {
        Ok(self.hosts().with_keys()?.into_iter().find(|(own, _)| own == key).map(|(_, home)| home))
    }

    /// Refuses an address at which some node already has a home.
    pub(crate) fn check_free(&self, address: SocketAddr) -> Result<(), BadInput> {
        if let Some(replica) = self.network.directory.iter().find(|replica| replica.registry == address) {
            return Err(BadInput(format!("{address} is where the replica at {} takes registrations", replica.address)));
        }
        match self.hosts().at(address) {
            Some(home) => Err(BadInput(format!("{address} is already the address of {}", home.path().display()))),
            None => Ok(()),
        }
    }
}

impl Locked {
    /// The draft of a command, which has the same name at every try.
    pub fn pending(&self, name: &str) -> Homes<'_> {
        Homes { folder: self, root: self.home().path().join("pending").join(name) }
    }

    /// Moves every home to where it belongs, by `network.toml` and the roster as the folder last saw it.
    ///
    /// Those of a copy that was given another's new keys get them too.
    pub fn settle(&self) -> anyhow::Result<()> {
        let (orders, hosts) = (self.orders()?, self.hosts());
        let named = [&self.network.directory_peers(), self.witnesses()].concat().into_iter().map(|peer| peer.key);
        let enrolled: BTreeSet<_> = orders.directory.members.iter().map(|member| member.key).chain(named).collect();
        let drafts = folders_in(&self.home().path().join("pending"))?;
        for homes in [self.hosts()].into_iter().chain(drafts.into_iter().map(|root| Homes { folder: self, root })) {
            for (key, home) in homes.with_keys()? {
                let retired = self.home().path().join("retired").join(key.to_string());
                if !enrolled.contains(&key) && orders.gone.contains(&key) && !retired.exists() {
                    move_home(&home, &retired)?;
                } else if enrolled.contains(&key) && homes.root != hosts.root {
                    self.furnish(&home)?;
                    move_home(&home, &hosts.root.join(home.path().strip_prefix(&homes.root)?))?;
                } else if enrolled.contains(&key) && self.has_later_keys_than(&home) {
                    self.furnish(&home)?;
                }
            }
        }
        Ok(())
    }
}
