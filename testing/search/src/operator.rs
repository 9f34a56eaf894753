//! The operator, who uses only the real commands, and copies homes to hosts as the manual says.

use std::cell::Cell;
use std::net::Ipv4Addr;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use alibi_base::Home;
use alibi_directory::calls::IsClosed;
use alibi_operator::{Folder, Layout, Restore, Session};
use alibi_replica::{Group, Phase, Status};
use alibi_rpc::Node;
use anyhow::Context;
use futures_util::future::join_all;
use rand::prelude::*;
use rand::{random_range, rng};

use crate::faults::any;
use crate::hosts::{Host, Hosts, OPERATOR_FOLDER, Role};
use crate::record::{count, is_keeping, promise};

pub const HOST: Ipv4Addr = Ipv4Addr::LOCALHOST;
/// The auditor's name and home.
pub const EDITOR: &str = "editor";
const ASK_TIME: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(20);
/// The folder that she restores from.
const COPY: &str = "copy";
const MOST_DRAWS: usize = 1000;

pub struct Operator {
    pub hosts: Hosts,
    node: Node,
    /// Whether the directory may be closed, since a restore may have given up an order.
    must_reopen: Cell<bool>,
    /// The group that her last change was refused for, with the advice to restore it.
    pub told_to_restore: Cell<Option<Role>>,
}

/// A change of members. Hosts go by their numbers.
#[derive(Debug, Clone, Copy)]
pub enum Change {
    Add { role: Role, new: u8 },
    Remove { role: Role, old: u8 },
    Replace { role: Role, old: u8, new: u8, force: bool },
}

/// As each command opens one.
pub fn session() -> Session {
    Session::open(Folder::open(Path::new(OPERATOR_FOLDER)).expect("the folder is whole")).expect("a port is free")
}

impl Operator {
    /// Founds a network with groups of three or five and four to six witnesses, and starts those.
    pub fn found() -> anyhow::Result<Self> {
        let list = |role: Role, sizes: &[u8]| {
            Vec::from_iter((1..=sizes[random_range(0..sizes.len())]).map(|number| role.address(number).to_string()))
        };
        let ([directory, log], witnesses) =
            ([Role::Directory, Role::Log].map(|role| list(role, &[3, 5])), list(Role::Witness, &[4, 5, 6]));
        let shards = Vec::from_iter([log].into_iter().chain(is_keeping().then(|| list(Role::SecondLog, &[3]))));
        let [endpoint, planner] = [1, 2].map(|number| Role::Endpoint.address(number));
        let layout = format!(
            "name = 'search'
            directory = {directory:?}
            log_shards = {shards:?}
            witnesses = {witnesses:?}
            planners = ['{planner}']
            [[endpoint]]
            name = 'bureau'
            address = '{endpoint}'
            place = '48.86,2.35'
            services.echo = {{ address = '127.0.0.1:7' }}"
        );
        std::fs::write("layout.toml", layout)?;
        alibi_operator::init(&Layout::read(Path::new("layout.toml"))?, Path::new(OPERATOR_FOLDER))?;
        if is_keeping() {
            // The replicas keep a few sessions' records.
            let stores = ["store-a", "store-b"].map(std::path::absolute).into_iter().collect::<Result<Vec<_>, _>>()?;
            std::fs::write("stores.toml", format!("folders = {stores:?}\ndisk_gb = 2e-5"))?;
            Folder::open(Path::new(OPERATOR_FOLDER))?.set_archive(Path::new("stores.toml"))?;
        }
        let (hosts, node) = (Hosts::default(), Node::caller(&Home::new(OPERATOR_FOLDER).identity()?, endpoint)?);
        hosts.hand_out();
        Ok(Self { hosts, node, must_reopen: false.into(), told_to_restore: None.into() })
    }

    /// What each of a group's members is doing. `None` for one that is silent, or leads or follows with no majority.
    pub async fn phases(&self, role: Role) -> Vec<(Rc<Host>, Option<Phase>)> {
        let ask = async |host: Rc<Host>| {
            let status = alibi_replica::status(&self.node, host.peer, ASK_TIME).await;
            let is_true = |it: &Status| it.has_quorum || !matches!(it.phase, Phase::Leading | Phase::Following);
            (host, status.ok().filter(is_true).map(|status| status.phase))
        };
        join_all(self.hosts.members(role).into_iter().map(ask)).await
    }

    /// One that leaves a group with three to five members.
    pub fn draw_change(&self) -> Change {
        let role = any(&Role::nodes());
        let members = self.hosts.members(role);
        let (old, new) = (members[random_range(0..members.len())].number, self.next_number(role));
        match (role, members.len(), random_range(0..3)) {
            (Role::Witness, ..) | (.., 0) => Change::Replace { role, old, new, force: false },
            (_, 3, _) | (_, 4, 1) => Change::Add { role, new },
            _ => Change::Remove { role, old },
        }
    }

    pub fn next_number(&self, role: Role) -> u8 {
        self.hosts.of(role).len() as u8 + 1
    }

    /// If it fails, it can be made again.
    pub async fn make(&self, change: Change) -> anyhow::Result<()> {
        tracing::info!(?change, "the operator begins");
        let add = async |beside, new| {
            session().prepare_replica(beside, new).await?;
            self.hosts.hand_out();
            session().admit_replica(new, PATIENCE, || ()).await
        };
        match change {
            Change::Add { role, new } => add(self.hosts.members(role)[0].peer.address, role.address(new)).await,
            Change::Remove { role, old } => session().remove_replica(role.address(old)).await.map(drop),
            Change::Replace { role: role @ Role::Witness, old, new, .. } => {
                let named = session().change_witnesses(Some(role.address(old)), &[role.address(new)], false).await?;
                self.hosts.hand_out();
                session().await_witnesses(&named, PATIENCE).await?;
                Ok(named.end()?)
            }
            Change::Replace { role, old, new, force } => {
                let [old, new] = [old, new].map(|number| role.address(number));
                add(session().begin_replacement(old, new, force).await?, new).await
            }
        }
    }

    /// Restores a group's homes from some image of one member's disk, which is often its latest. No host gets its home yet.
    pub async fn restore(&self, role: Role) -> anyhow::Result<()> {
        let (ip, age) = (0..MOST_DRAWS).find_map(|_| self.draw_copy(role)).context("every disk is empty")?;
        tracing::info!(?role, %ip, age, "the operator restores");
        let unread = alibi_replica::examine(&Home::new(COPY).data()).err();
        promise!(unread.is_none(), "the disk of {ip}, {age} images ago, cannot be restored from: {unread:?}");
        let without_archive = is_keeping() && rand::random_bool(0.3);
        let asked = Restore { source: COPY.into(), give_up_orders: true, without_archive, ..Restore::default() };
        self.must_reopen.update(|must| must || role == Role::Directory);
        session().restore(&asked, |told| tracing::info!(told)).await.map(drop)
    }

    /// Gives a shard what it lacks of some image of one member's disk. That may be torn, and the shard may be down.
    pub async fn salvage(&self, role: Role) -> anyhow::Result<()> {
        let (ip, age) = (0..MOST_DRAWS).find_map(|_| self.draw_copy(role)).context("every disk is empty")?;
        tracing::info!(?role, %ip, age, "the operator salvages");
        let tell =
            |told: String| count(if told.contains(" 0 ") { "salvages of nothing" } else { "salvages of receipts" });
        session().retention().await?.salvage(Path::new(COPY), Default::default(), tell).await
    }

    /// Writes an image to [`COPY`], and returns its host and age. `None` if that disk has no save.
    fn draw_copy(&self, role: Role) -> Option<(Ipv4Addr, usize)> {
        let host = self.hosts.members(role).choose(&mut rng()).expect("a group has members").clone();
        let age = if rand::random() { 0 } else { random_range(0..=host.images.borrow().len()) };
        host.take_image();
        let written = host.images.borrow().iter().nth_back(age).expect("it is that old").write(Path::new(COPY));
        written.expect("a disk can be written");
        (!alibi_replica::is_blank(&Home::new(COPY).data())).then_some((host.ip, age))
    }

    /// A directory that lost most of its disks closes by itself, if a witness saw more.
    pub async fn reopen(&self, may_have_gone_back: bool) -> anyhow::Result<()> {
        if may_have_gone_back && !self.must_reopen.get() {
            let replicas = Vec::from_iter(self.hosts.members(Role::Directory).iter().map(|host| host.peer));
            self.must_reopen.set(Group::new(&self.node, &replicas).call(&IsClosed, PATIENCE).await?);
        }
        if self.must_reopen.get() {
            session().confirm_members().await?;
            session().set_stories(EDITOR, None).await?;
            self.must_reopen.set(false);
        }
        Ok(())
    }
}

impl Change {
    pub fn role(self) -> Role {
        let (Self::Add { role, .. } | Self::Remove { role, .. } | Self::Replace { role, .. }) = self;
        role
    }
}
