//! The operator, who uses only the real commands, and copies homes to hosts as the manual says.

use std::net::Ipv4Addr;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use alibi_base::Home;
use alibi_operator::{Folder, Layout, Restore, Session};
use alibi_replica::Phase;
use alibi_rpc::Node;
use futures_util::future::join_all;
use rand::prelude::*;
use rand::{random_range, rng};

use crate::hosts::{Host, Hosts, OPERATOR_FOLDER, Role};

pub const HOST: Ipv4Addr = Ipv4Addr::LOCALHOST;
/// The auditor's name and home.
pub const EDITOR: &str = "editor";
const ASK_TIME: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Operator {
    pub hosts: Hosts,
    node: Node,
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
    /// Founds a network with groups of three or five and four or six witnesses, and starts those.
    pub fn found() -> anyhow::Result<Self> {
        let list = |role: Role, least: u8| {
            Vec::from_iter((1..=least + 2 * random_range(0..2)).map(|number| role.address(number).to_string()))
        };
        let (directory, log, witnesses) = (list(Role::Directory, 3), list(Role::Log, 3), list(Role::Witness, 4));
        let [endpoint, planner] = [1, 2].map(|number| Role::Endpoint.address(number));
        let layout = format!(
            "name = 'search'
            directory = {directory:?}
            log_shards = [{log:?}]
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
        let (hosts, node) = (Hosts::default(), Node::caller(&Home::new(OPERATOR_FOLDER).identity()?, endpoint)?);
        hosts.hand_out();
        Ok(Self { hosts, node })
    }

    /// What each of a group's members says that it is doing, if it answers.
    pub async fn phases(&self, role: Role) -> Vec<(Rc<Host>, Option<Phase>)> {
        let ask = async |host: Rc<Host>| {
            let status = alibi_replica::status(&self.node, host.peer, ASK_TIME).await;
            (host, status.ok().map(|status| status.phase))
        };
        join_all(self.hosts.members(role).into_iter().map(ask)).await
    }

    /// One that leaves a group with three to five members.
    pub fn draw_change(&self) -> Change {
        let role = Role::NODES[random_range(0..Role::NODES.len())];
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
            Change::Remove { role, old } => session().remove_replica(role.address(old), false).await.map(drop),
            Change::Replace { role: role @ Role::Witness, old, new, .. } => {
                session().change_witnesses(Some(role.address(old)), &[role.address(new)]).await?;
                self.hosts.hand_out();
                session().await_witnesses(&[role.address(new)], PATIENCE).await
            }
            Change::Replace { role, old, new, force } => {
                let [old, new] = [old, new].map(|number| role.address(number));
                add(session().begin_replacement(old, new, force).await?, new).await
            }
        }
    }

    /// Restores a group's homes from some image of one member's disk, which is often its latest. No host gets its home yet.
    pub async fn restore(&self, role: Role) -> anyhow::Result<()> {
        let host = self.hosts.members(role).choose(&mut rng()).expect("a group has members").clone();
        host.take_image();
        let age = if rand::random() { 0 } else { random_range(0..host.images.borrow().len()) };
        tracing::info!(?role, %host.ip, age, "the operator restores");
        host.images.borrow().iter().nth_back(age).expect("it is that old").write(Path::new("copy"))?;
        let asked = Restore { source: "copy".into(), groups: Vec::new(), replace: Vec::new(), give_up_orders: true };
        session().restore(&asked, |told| tracing::info!(told)).await.map(drop)
    }
}

impl Change {
    pub fn role(self) -> Role {
        let (Self::Add { role, .. } | Self::Remove { role, .. } | Self::Replace { role, .. }) = self;
        role
    }
}
