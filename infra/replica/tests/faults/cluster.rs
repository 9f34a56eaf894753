//! Replica processes and their witnesses, and what can be done to them.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use alibi_base::{Home, Identity, Peer, files};
use alibi_records::Network;
use alibi_records::witness::{Held, WitnessSet};
use alibi_replica::{Admin, Epoch, Group, Phase, Status, Tuning, Witnesses};
use alibi_rpc::Node;
use alibi_witness::Server;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

use crate::network::Links;
use crate::table::{self, Setup};

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct Cluster {
    pub node: Node,
    pub peers: Vec<Peer>,
    /// The members that a replica is told of when it starts.
    pub hints: Vec<Peer>,
    pub bar_after: Duration,
    /// Where each witness listens, and the server unless it is down.
    witnesses: Vec<(SocketAddr, Option<Server>)>,
    eager: bool,
    listens: Vec<SocketAddr>,
    processes: Vec<Option<Child>>,
    links: Links,
    folder: TempDir,
}

impl Cluster {
    /// A running group of `size`, with spare hosts. Its replicas save eagerly, and its links can be cut.
    pub async fn new(size: usize) -> Self {
        Self::with(size, true, Some(Duration::ZERO)).await
    }

    /// A group with the default tuning. Its links have this one-way delay, or else are direct.
    pub async fn plain(size: usize, delay: Option<Duration>) -> Self {
        Self::with(size, false, delay).await
    }

    async fn with(size: usize, eager: bool, delay: Option<Duration>) -> Self {
        let (links, mut peers, mut listens) = (Links::new(delay.unwrap_or_default()), Vec::new(), Vec::new());
        // Nobody takes a replica's port while it is down: the address is its group's own, and the kernel hands out
        // no port so low.
        let ip = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
        for host in 0..size as u8 + 3 {
            let listen = SocketAddr::from((ip, 7000 + u16::from(host)));
            let address = if delay.is_some() { links.forward(listen).await } else { listen };
            peers.push(Peer { key: Identity::from_seed([host; 32]).public(), address });
            listens.push(listen);
        }
        let mut cluster = Self {
            node: Node::caller(&table::operator(), listens[0]).unwrap(),
            hints: peers[..size].into(),
            processes: peers.iter().map(|_| None).collect(),
            folder: TempDir::new().unwrap(),
            bar_after: Tuning::default().bar_after,
            witnesses: Vec::new(),
            peers,
            eager,
            listens,
            links,
        };
        cluster.found_witnesses(delay.is_some()).await;
        for host in 0..size {
            alibi_replica::create(&cluster.data(host), &cluster.hints).unwrap();
            cluster.start(host);
        }
        cluster.settle(0..size).await;
        cluster
    }

    /// Starts four new witnesses, in place of any others, and hands out a `network.toml` that names them.
    pub async fn found_witnesses(&mut self, behind_links: bool) {
        let (first, mut members) = (self.witnesses.len(), Vec::new());
        (0..first).for_each(|witness| self.stop_witness(witness));
        for witness in first..first + 4 {
            let (identity, listen) =
                (Identity::generate(), SocketAddr::new(self.listens[0].ip(), 7100 + witness as u16));
            fs::create_dir(self.witness_home(witness).path()).unwrap();
            identity.write(&self.witness_home(witness).identity_path()).unwrap();
            let address = if behind_links { self.links.forward(listen).await } else { listen };
            members.push(Peer { key: identity.public(), address });
            self.witnesses.push((listen, None));
        }
        let operator = table::operator();
        let set = match first {
            0 => WitnessSet::first(&operator, members),
            _ => WitnessSet::found(&operator, members, first as u64),
        };
        let network = Network {
            format: Network::FORMAT,
            name: "table".into(),
            operator_keys: vec![operator.public()],
            snapshot_keys: Vec::new(),
            log_keys: vec![table::signer().public()],
            directory: Vec::new(),
            witnesses: Some(set),
            retired: Vec::new(),
        };
        for witness in first..first + 4 {
            files::write_toml(&self.witness_home(witness).network_path(), &network).unwrap();
            alibi_witness::create(&self.witness_home(witness)).unwrap();
            self.start_witness(witness).await;
        }
        files::write_toml(&self.path("network.toml"), &network).unwrap();
    }

    fn witness_home(&self, witness: usize) -> Home {
        Home::new(self.path(&format!("witness-{witness}")))
    }

    /// Waits for the port, which a closed node gives up a moment later.
    pub async fn start_witness(&mut self, witness: usize) {
        while self.witnesses[witness].1.is_none() {
            match Server::start_at(&self.witness_home(witness), self.witnesses[witness].0).await {
                Err(why) if why.to_string().contains("cannot listen") => {
                    tokio::time::sleep(Duration::from_millis(20)).await
                }
                started => self.witnesses[witness].1 = Some(started.unwrap()),
            }
        }
    }

    pub fn stop_witness(&mut self, witness: usize) {
        self.witnesses[witness].1 = None;
    }

    pub fn witness_image(&self, witness: usize) -> Vec<u8> {
        fs::read(self.witness_home(witness).data().join("registers")).unwrap()
    }

    pub async fn roll_back_witness(&mut self, witness: usize, image: &[u8]) {
        self.stop_witness(witness);
        files::write_durably(&self.witness_home(witness).data().join("registers"), image).unwrap();
        self.start_witness(witness).await;
    }

    pub fn witness_images(&self) -> [Vec<u8>; 4] {
        std::array::from_fn(|witness| self.witness_image(witness))
    }

    pub async fn roll_back_witnesses(&mut self, images: &[Vec<u8>; 4]) {
        for (witness, image) in images.iter().enumerate() {
            self.roll_back_witness(witness, image).await;
        }
    }

    pub fn cut_from_witnesses(&self, host: usize) {
        self.witnesses.iter().for_each(|(listen, _)| self.links.cut_link(self.listens[host], *listen));
    }

    pub fn put_witness_far_away(&self, witness: usize) {
        self.links.lengthen(self.witnesses[witness].0, Duration::from_millis(150));
    }

    /// Adds a delay to all that is sent to a replica.
    pub fn slow_down(&self, host: usize, by: Duration) {
        self.links.lengthen(self.listens[host], by);
    }

    fn witnesses(&self) -> Witnesses {
        Witnesses::new(&self.node, &Network::read(&self.path("network.toml")).unwrap()).unwrap()
    }

    pub async fn register(&self) -> Held {
        self.witnesses().read_all(PATIENCE).await.unwrap().groups().remove(&table::GROUP).unwrap_or_default()
    }

    /// Waits until one witness of the first set holds this.
    pub async fn await_at_witness(&self, witness: usize, holds: impl Fn(&Held) -> bool) -> Held {
        let (witnesses, start) = (self.witnesses(), Instant::now());
        loop {
            let answer = witnesses.each(Duration::from_secs(1)).await.remove(witness).1;
            match answer.ok().and_then(|answer| answer.held(table::GROUP).cloned()) {
                Some(held) if holds(&held) => return held,
                last => assert!(start.elapsed() < PATIENCE, "witness {witness} still holds {last:#?}"),
            }
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    }

    /// The first step of a restore.
    pub async fn move_on(&self, voters: &[Peer]) -> Epoch {
        let (witnesses, operator) = (self.witnesses(), table::operator());
        witnesses.move_on(&operator, table::GROUP, voters.into(), Epoch::default(), PATIENCE).await.unwrap().epoch
    }

    pub fn group(&self) -> Group {
        Group::new(&self.node, &self.hints)
    }

    pub fn admin(&self) -> Admin {
        Admin::new(&self.node, &self.hints)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn data(&self, host: usize) -> PathBuf {
        self.path(&format!("data-{host}"))
    }

    pub fn start(&mut self, host: usize) {
        let (listen, members) = (self.listens[host], self.hints.clone());
        let (data, home, bar_after) = (self.data(host), self.path(""), self.bar_after);
        let setup = Setup { seed: host as u8, listen, data, members, home, bar_after, eager: self.eager };
        let log = File::options().create(true).append(true).open(self.path(&format!("log-{host}"))).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["table::process", "--exact", "--ignored", "--nocapture"]);
        command.env(table::SETUP_VARIABLE, serde_json::to_string(&setup).unwrap());
        command.env("ALIBI_DISK_FAULTS", self.path(&format!("disk-{host}")));
        let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn().unwrap();
        assert!(self.processes[host].replace(child).is_none());
    }

    pub fn kill(&mut self, host: usize) {
        let mut child = self.processes[host].take().unwrap();
        assert_eq!(child.try_wait().unwrap(), None, "replica {host} ended by itself");
        child.kill().unwrap();
        child.wait().unwrap();
    }

    pub fn pid(&self, host: usize) -> Pid {
        Pid::from_child(self.processes[host].as_ref().unwrap())
    }

    /// A process's threads may run on for a moment after `STOP` is sent, so this waits until all have stopped.
    pub fn signal(&self, host: usize, signal: Signal) {
        kill_process(self.pid(host), signal).unwrap();
        if signal == Signal::STOP {
            let halted = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(self.pid(host)), halted).unwrap();
        }
    }

    pub fn cut(&self, host: usize, one_way: bool) {
        self.links.cut(self.listens[host], one_way);
    }

    /// Its address leads nowhere, but it still has a way out and back.
    pub fn unlist(&self, host: usize) {
        self.links.unlist(self.listens[host]);
    }

    pub fn cut_between(&self, one: usize, other: usize) {
        self.links.cut_link(self.listens[one], self.listens[other]);
        self.links.cut_link(self.listens[other], self.listens[one]);
    }

    /// Loses what the harness's own node sends to a replica, or else what it gets back.
    pub fn cut_caller(&self, host: usize, outward: bool) {
        let (caller, replica) = (self.node.peer().address, self.listens[host]);
        if outward { self.links.cut_link(caller, replica) } else { self.links.cut_link(replica, caller) }
    }

    pub fn heal(&self, host: usize) {
        self.links.heal(self.listens[host]);
    }

    pub fn disk_fault(&self, host: usize, fault: &str) {
        fs::write(self.path(&format!("disk-{host}")), fault).unwrap();
    }

    /// Restarts a replica on an empty folder.
    pub fn wipe(&mut self, host: usize) {
        self.kill(host);
        fs::remove_dir_all(self.data(host)).unwrap();
        self.start(host);
    }

    /// Copies a replica's folder as a crash would leave it.
    pub fn back_up(&self, host: usize) {
        self.back_up_as(host, "copy");
    }

    pub fn back_up_as(&self, host: usize, name: &str) {
        let copy = self.path(&format!("{name}-{host}"));
        let _ = fs::remove_dir_all(&copy);
        self.signal(host, Signal::STOP);
        copy_folder(&self.data(host), &copy);
        self.signal(host, Signal::CONT);
    }

    pub fn roll_back(&mut self, host: usize) {
        self.kill(host);
        self.start_on(host, "copy");
    }

    /// Kills a replica, and keeps a copy of its folder as it then is.
    pub fn kill_and_keep(&mut self, host: usize, name: &str) {
        let copy = self.path(&format!("{name}-{host}"));
        let _ = fs::remove_dir_all(&copy);
        self.kill(host);
        copy_folder(&self.data(host), &copy);
    }

    /// Starts a stopped replica on a copy of its folder.
    pub fn start_on(&mut self, host: usize, name: &str) {
        fs::remove_dir_all(self.data(host)).unwrap();
        copy_folder(&self.path(&format!("{name}-{host}")), &self.data(host));
        self.start(host);
    }

    /// The files in a folder of a replica's, in order.
    pub fn list(&self, host: usize, folder: &str) -> Vec<PathBuf> {
        let mut files: Vec<_> =
            self.data(host).join(folder).read_dir().unwrap().map(|file| file.unwrap().path()).collect();
        files.sort();
        files
    }

    pub async fn status(&self, host: usize) -> Option<Status> {
        alibi_replica::status(&self.node, self.peers[host], Duration::from_secs(1)).await.ok()
    }

    pub async fn wait_for(&self, host: usize, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let start = Instant::now();
        loop {
            match self.status(host).await {
                Some(status) if holds(&status) => return status,
                last => assert!(start.elapsed() < PATIENCE, "replica {host} is never {what}: {last:#?}"),
            }
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    }

    /// Waits until these replicas have caught up with a leader among them, and returns it.
    pub async fn settle(&self, hosts: impl IntoIterator<Item = usize>) -> usize {
        let hosts: Vec<_> = hosts.into_iter().collect();
        let place = |status: &Status| hosts.iter().copied().find(|&host| Some(self.peers[host]) == status.leader);
        let is_settled =
            |status: &Status| matches!(status.phase, Phase::Following | Phase::Leading) && status.has_quorum;
        let mut leader = None;
        for &host in &hosts {
            leader =
                place(&self.wait_for(host, "settled", |status| is_settled(status) && place(status).is_some()).await);
        }
        leader.unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for (host, process) in std::mem::take(&mut self.processes).into_iter().enumerate() {
            if let Some(mut child) = process {
                let _ = child.kill().and_then(|()| child.wait());
            }
            if std::thread::panicking()
                && let Ok(log) = fs::read_to_string(self.path(&format!("log-{host}")))
            {
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- replica {host}\n{}", lines[lines.len().saturating_sub(25)..].join("\n"));
            }
        }
    }
}

/// Flips a bit at some share of the way through a file, if it is there and not empty.
pub fn corrupt(path: &Path, share: f64) {
    let Ok(file) = File::options().read(true).write(true).open(path) else { return };
    let (place, mut byte) = ((file.metadata().unwrap().len() as f64 * share) as u64, [0]);
    if file.read_exact_at(&mut byte, place).is_ok() {
        file.write_all_at(&[byte[0] ^ 1], place).unwrap();
    }
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in from.read_dir().unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}
