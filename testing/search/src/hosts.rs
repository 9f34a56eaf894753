//! The machines that run the nodes. Each has one node, and its own copy of that node's home.

use std::cell::{Cell, RefCell};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Home, Peer};
use rand::prelude::*;

use crate::kernel::{self, Disk, Image, Pid};
use crate::record::is_keeping;

pub const OPERATOR_FOLDER: &str = "operator";
const PORT: u16 = 7000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Directory = 1,
    Log,
    Witness,
    Endpoint,
    User,
    /// A replica of the second shard.
    SecondLog,
}

impl Role {
    pub fn groups() -> Vec<Self> {
        [Self::Directory, Self::Log].into_iter().chain(is_keeping().then_some(Self::SecondLog)).collect()
    }

    pub fn nodes() -> Vec<Self> {
        [Self::groups(), vec![Self::Witness]].concat()
    }

    pub fn is_log(self) -> bool {
        matches!(self, Self::Log | Self::SecondLog)
    }

    pub fn ip(self, number: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, 0, self as u8, number)
    }

    pub fn address(self, number: u8) -> SocketAddr {
        (self.ip(number), PORT).into()
    }

    /// Where the operator's commands write a node's home.
    pub fn issued(self, number: u8) -> Home {
        let program = if self.is_log() { Self::Log } else { self };
        Home::new(format!("{OPERATOR_FOLDER}/hosts/{}/{program:?}-{PORT}", self.ip(number)).to_lowercase())
    }
}

pub struct Host {
    pub role: Role,
    pub number: u8,
    pub ip: Ipv4Addr,
    pub peer: Peer,
    /// It never starts again.
    pub is_destroyed: Cell<bool>,
    /// What its disk has held, from before its first start on.
    pub images: RefCell<Vec<Image>>,
    /// The process holds the other reference until it exits.
    process: RefCell<Option<(Pid, Arc<()>)>>,
}

/// Every host that has ever had a node. One that the operator has removed runs on.
#[derive(Default)]
pub struct Hosts(RefCell<Vec<Rc<Host>>>);

impl Hosts {
    pub fn all(&self) -> Vec<Rc<Host>> {
        self.0.borrow().clone()
    }

    pub fn of(&self, role: Role) -> Vec<Rc<Host>> {
        self.all().into_iter().filter(|host| host.role == role).collect()
    }

    pub fn members(&self, role: Role) -> Vec<Rc<Host>> {
        self.of(role).into_iter().filter(|host| host.is_member()).collect()
    }

    /// Sets up a host for each new home in the operator's folder, and gives all hosts its `network.toml`.
    pub fn hand_out(&self) {
        for role in Role::nodes() {
            for number in (self.of(role).len() as u8 + 1..).take_while(|it| role.issued(*it).path().exists()) {
                self.0.borrow_mut().push(Host::set_up(role, number).into());
            }
        }
        let file = std::fs::read(Home::new(OPERATOR_FOLDER).network_path()).expect("the operator has the file");
        self.all().iter().for_each(|host| host.disk(|disk| disk.put("network.toml", &file)));
    }
}

impl Host {
    fn set_up(role: Role, number: u8) -> Self {
        let (ip, key) = (role.ip(number), role.issued(number).identity().expect("a home has a key").public());
        let (peer, (is_destroyed, images, process)) = (Peer { key, address: role.address(number) }, Default::default());
        let host = Self { role, number, ip, peer, is_destroyed, images, process };
        // No round trip is then over the 200 ms that the manual allows.
        let [delay, sync] = [[0, 1, 3, 10, 45], [1, 1, 5, 10, 60]].map(|all| all[rand::random_range(0..all.len())]);
        kernel::with(|kernel| {
            kernel.network.delays.insert(ip, Duration::from_millis(delay));
            kernel.disks.insert(ip, Disk::new(host.folder(), Duration::from_millis(sync)));
        });
        host.take_home();
        host.start();
        host
    }

    pub fn folder(&self) -> PathBuf {
        self.ip.to_string().into()
    }

    pub fn is_member(&self) -> bool {
        self.role.issued(self.number).path().exists()
    }

    /// Starts the node unless it runs, and ends any pause.
    pub fn start(&self) {
        if let Some((pid, _)) = self.process.borrow().as_ref().filter(|(_, alive)| Arc::strong_count(alive) > 1) {
            return kernel::with(|kernel| kernel.resume(*pid));
        }
        self.kill();
        let (home, role, alive) = (Home::new(self.folder()), self.role, Arc::new(()));
        let held = alive.clone();
        let program = move || {
            let ended = match role {
                Role::Directory => alibi_directory::run(&home, alibi_log::limit_bookmark),
                Role::Log | Role::SecondLog => alibi_log::run(&home),
                _ => alibi_witness::run(&home),
            };
            tracing::warn!(?ended, "the node has exited");
            drop(held);
        };
        if !self.is_destroyed.get() {
            self.process.replace(Some((kernel::spawn(self.ip, program), alive)));
        }
    }

    pub fn pause(&self) {
        self.process.borrow().iter().for_each(|(pid, _)| kernel::with(|kernel| kernel.pause(*pid)));
    }

    /// What it wrote and did not sync stays at risk.
    pub fn kill(&self) {
        self.process.take().into_iter().for_each(|(pid, _)| kernel::with(|kernel| kernel.kill(pid)));
    }

    pub fn lose_power(&self) {
        self.kill();
        let mut random = SmallRng::from_rng(&mut rand::rng());
        self.disk(|disk| disk.lose_power(&mut random));
    }

    /// As a snapshot of a running machine's disk would.
    pub fn image(&self) -> Image {
        Image::of(&self.folder()).expect("a disk can be read")
    }

    pub fn take_image(&self) {
        self.images.borrow_mut().push(self.image());
    }

    pub fn install(&self, image: &Image) {
        self.kill();
        self.disk(|disk| disk.install(image));
    }

    /// Replaces its disk by the home in the operator's folder.
    pub fn take_home(&self) {
        self.install(&Image::of(self.role.issued(self.number).path()).expect("a home can be read"));
        self.take_image();
    }

    /// Keeps its keys and settings.
    pub fn wipe(&self) {
        let Image::Folder(mut home) = self.image() else { panic!("a home is a folder") };
        home.retain(|name, _| name != "data");
        self.install(&Image::Folder(home));
    }

    fn disk(&self, work: impl FnOnce(&mut Disk) -> std::io::Result<()>) {
        let done = kernel::with(|kernel| kernel.disks.get_mut(&self.ip).map(work));
        done.expect("a host has a disk").expect("a disk can be written");
    }
}
