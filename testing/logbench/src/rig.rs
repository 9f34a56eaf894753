//! Witnesses, a directory, and log shards of three replicas.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use alibi_base::{Home, Identity, Peer, Stamp, files};
use alibi_directory::surveys::{Boot, Dispatch, Progress};
use alibi_directory::{Admin, Follower};
use alibi_log::Submitter;
use alibi_onion::NodeKeys;
use alibi_onion::survey::Pass;
use alibi_proof::{Disc, Point};
use alibi_records::registration::{Descriptor, Endorsement, Registrar, Standing};
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::{CircuitKey, Entry};
use alibi_records::witness::WitnessSet;
use alibi_records::{DirectoryReplica, Network};
use alibi_replica::Phase;
use alibi_rpc::Node;
use anyhow::{Context, ensure};
use tempfile::TempDir;
use tokio::net::UdpSocket;

use crate::Process;

pub const REPLICAS: usize = 3;
pub const WITNESSES: usize = 4;
/// Below the ports that the kernel hands out. Each rig has a loopback address of its own.
const FIRST_PORT: u16 = 2100;
const FIRST_WITNESS_PORT: u16 = 2000;
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

pub struct Rig {
    pub network: Network,
    pub operator: Identity,
    pub directory: Follower,
    /// The running log replicas, by shard and number. Taking one out kills it.
    pub logs: BTreeMap<(u16, usize), Process>,
    /// The same for the directory's replicas.
    pub directories: BTreeMap<usize, Process>,
    /// And for the witnesses.
    pub witnesses: BTreeMap<usize, Process>,
    program: PathBuf,
    log_key: Identity,
    /// It calls with the operator's key.
    pub node: Node,
    folder: TempDir,
    /// The replicas of each shard.
    each: usize,
}

/// Tries until there is an answer.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> anyhow::Result<T> {
    let start = Instant::now();
    loop {
        if let Some(answer) = attempt().await {
            return Ok(answer);
        }
        ensure!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        tokio::time::sleep(POLL).await;
    }
}

pub(crate) fn loopback() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

fn write_home(
    folder: &Path,
    network: &Network,
    identity: &Identity,
    signing: Option<&Identity>,
) -> anyhow::Result<Home> {
    let home = Home::new(folder);
    std::fs::create_dir_all(folder)?;
    identity.write(&home.identity_path())?;
    signing.map(|key| key.write(&home.signing_key_path())).transpose()?;
    files::write_toml(&home.network_path(), network)?;
    std::fs::write(home.config_path(), "")?;
    Ok(home)
}

fn node_command(program: &Path, role: &str, home: &Home) -> Command {
    let mut command = Command::new(program);
    command.args([role, "--home"]).arg(home.path()).env("ALIBI_DISK_FAULTS", home.path().join("disk-fault"));
    command
}

impl Rig {
    /// Starts the directory and shard 0 from `program`, which is `alibi`, in a new folder under `within`.
    pub async fn start(program: &Path, within: &Path, directories: usize) -> anyhow::Result<Self> {
        Self::with_replicas(program, within, directories, REPLICAS, None).await
    }

    /// The same, with at most [`REPLICAS`] in each shard, and perhaps at an address that other machines can reach.
    pub async fn with_replicas(
        program: &Path,
        within: &Path,
        directories: usize,
        each: usize,
        ip: Option<Ipv4Addr>,
    ) -> anyhow::Result<Self> {
        let [operator, snapshot_key, log_key] = std::array::from_fn(|_| Identity::generate());
        let (ip, replicas) =
            (ip.unwrap_or_else(loopback), Vec::from_iter((0..directories).map(|_| Identity::generate())));
        let listed = |(replica, below): (&Identity, u16)| DirectoryReplica {
            key: replica.public(),
            address: (ip, FIRST_PORT - below).into(),
            registry: (ip, FIRST_PORT - below - 1).into(),
        };
        let witnesses = [(); WITNESSES].map(|()| Identity::generate());
        let peer = |(witness, port): (&Identity, u16)| Peer { key: witness.public(), address: (ip, port).into() };
        let set = WitnessSet::first(&operator, witnesses.iter().zip(FIRST_WITNESS_PORT..).map(peer).collect());
        let network = Network {
            format: Network::FORMAT,
            name: "rig".into(),
            operator_keys: vec![operator.public()],
            snapshot_keys: vec![snapshot_key.public()],
            log_keys: vec![log_key.public()],
            directory: replicas.iter().zip((1..).step_by(2)).map(listed).collect(),
            witnesses: Some(set),
            retired: Vec::new(),
        };
        let folder = TempDir::new_in(within)?;
        let node = Node::caller(&operator, network.directory[0].address)?;
        let (directory, logs, program) = (Follower::start(&node, &network), BTreeMap::new(), program.into());
        let (directories, running) = Default::default();
        let mut rig = Self {
            network,
            operator,
            directory,
            logs,
            directories,
            witnesses: running,
            program,
            log_key,
            node,
            folder,
            each,
        };
        for (number, witness) in witnesses.iter().enumerate() {
            alibi_witness::create(&write_home(rig.witness_home(number).path(), &rig.network, witness, None)?)?;
            rig.start_witness(number)?;
        }
        for (number, replica) in replicas.iter().enumerate() {
            let home = write_home(rig.directory_home(number).path(), &rig.network, replica, Some(&snapshot_key))?;
            alibi_directory::create(&home)?;
            rig.start_directory(number)?;
        }
        rig.add_shard(0).await?;
        Ok(rig)
    }

    /// The `alibi` program, to be run in the rig's folder.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.current_dir(self.path());
        command
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// Has the folder outlive the rig.
    pub fn keep(&mut self) -> &Path {
        self.folder.disable_cleanup(true);
        self.path()
    }

    /// One that has seen nothing yet.
    pub fn follower(&self) -> Follower {
        Follower::start(&self.node, &self.network)
    }

    pub fn admin(&self) -> Admin {
        Admin::new(&self.node, &self.network)
    }

    /// Writes a person's folder. It enrols nobody.
    pub fn home(&self, name: &str, identity: &Identity) -> anyhow::Result<Home> {
        write_home(&self.path().join(name), &self.network, identity, None)
    }

    pub async fn enrol(&self, name: &str, role: Role) -> anyhow::Result<Identity> {
        let identity = Identity::generate();
        self.admin().enrol(vec![Member { key: identity.public(), name: name.into(), role }]).await?;
        Ok(identity)
    }

    pub async fn add_shard(&mut self, shard: u16) -> anyhow::Result<()> {
        let members = (0..self.each).map(|number| self.write_log_home(shard, number, self.log_address(shard, number)));
        self.admin().enrol(members.collect::<Result<_, _>>()?).await?;
        self.create_shard(shard).await
    }

    /// Writes the home of a new log replica, and returns its line for the roster.
    pub fn write_log_home(&self, shard: u16, number: usize, address: SocketAddr) -> anyhow::Result<Member> {
        let identity = Identity::generate();
        write_home(self.log_home(shard, number).path(), &self.network, &identity, Some(&self.log_key))?;
        Ok(Member {
            key: identity.public(),
            name: "log".into(),
            role: Role::Log { shard, address, full: false, started: true },
        })
    }

    /// Formats and starts a shard's replicas, which must be enrolled, stopped and empty.
    pub async fn create_shard(&mut self, shard: u16) -> anyhow::Result<()> {
        for number in 0..self.each {
            let home = self.log_home(shard, number);
            let created = node_command(&self.program, "log", &home).arg("--create").output()?;
            ensure!(created.status.success(), "{}", String::from_utf8_lossy(&created.stderr));
            self.start_log(shard, number)?;
        }
        self.leader(shard).await.map(drop)
    }

    fn log_address(&self, shard: u16, number: usize) -> SocketAddr {
        SocketAddr::new(self.network.directory[0].address.ip(), FIRST_PORT + shard * REPLICAS as u16 + number as u16)
    }

    pub fn log_home(&self, shard: u16, number: usize) -> Home {
        Home::new(self.path().join(format!("log-{shard}-{number}")))
    }

    pub fn log_peer(&self, shard: u16, number: usize) -> anyhow::Result<Peer> {
        Ok(Peer { key: self.log_home(shard, number).identity()?.public(), address: self.log_address(shard, number) })
    }

    pub fn start_log(&mut self, shard: u16, number: usize) -> anyhow::Result<()> {
        self.logs.insert((shard, number), self.start_node("log", &self.log_home(shard, number))?);
        Ok(())
    }

    fn directory_home(&self, number: usize) -> Home {
        Home::new(self.path().join(format!("directory-{number}")))
    }

    pub fn start_directory(&mut self, number: usize) -> anyhow::Result<()> {
        self.directories.insert(number, self.start_node("directory", &self.directory_home(number))?);
        Ok(())
    }

    pub fn witness_home(&self, number: usize) -> Home {
        Home::new(self.path().join(format!("witness-{number}")))
    }

    pub fn start_witness(&mut self, number: usize) -> anyhow::Result<()> {
        self.witnesses.insert(number, self.start_node("witness", &self.witness_home(number))?);
        Ok(())
    }

    fn start_node(&self, role: &str, home: &Home) -> anyhow::Result<Process> {
        Process::start(&mut node_command(&self.program, role, home), &home.path().join("output"))
            .with_context(|| format!("cannot run {}", self.program.display()))
    }

    pub async fn status(&self, shard: u16, number: usize) -> Option<alibi_replica::Status> {
        alibi_replica::status(&self.node, self.log_peer(shard, number).ok()?, Duration::from_millis(500)).await.ok()
    }

    /// Waits until every running replica of a shard has caught up, and returns the leader's number.
    pub async fn leader(&self, shard: u16) -> anyhow::Result<usize> {
        let settled = async || {
            let mut leader = None;
            for &(_, number) in self.logs.keys().filter(|(of, _)| *of == shard) {
                match self.status(shard, number).await?.phase {
                    Phase::Leading => leader = Some(number),
                    Phase::Following => {}
                    _ => return None,
                }
            }
            leader
        };
        eventually("a log leader", settled).await
    }

    /// Enrols and registers endpoints, by name, and landmarks, which have none. Returns each one's key and entry.
    pub async fn add_anchors(&self, places: &[(Option<&str>, Point)]) -> anyhow::Result<Vec<(Identity, Entry)>> {
        let mut identities = Vec::new();
        for &(name, place) in places {
            let surveyed = Disc::new(place, 1000);
            let role = if name.is_some() {
                Role::Endpoint { surveyed, steady: true }
            } else {
                Role::Landmark { surveyed, steady: true }
            };
            let identity = self.enrol(name.unwrap_or("landmark"), role).await?;
            let is_enrolled = async || self.directory.view().roster.surveyed(&identity.public()).map(drop);
            eventually("the anchor's enrolment", is_enrolled).await?;
            self.register(&identity, place).await?;
            identities.push(identity);
        }
        let entry = |it: &Identity| Some((it.clone(), self.directory.view().anchors.get(&it.public())?.clone()));
        eventually("the anchors' snapshot", async || identities.iter().map(entry).collect()).await
    }

    /// Registers a node as if it had just started, so that a new snapshot follows.
    pub async fn register(&self, identity: &Identity, claimed: Point) -> anyhow::Result<()> {
        // The directory limits the nodes at one address.
        let socket = UdpSocket::bind((loopback(), 0)).await?;
        let keys = NodeKeys::new(identity, &mut rand::rng());
        let (port, circuit_key) = (socket.local_addr()?.port(), CircuitKey(keys.circuit_key()));
        let endorsement = Endorsement::new(&self.operator, &identity.public());
        let descriptor = Descriptor { port, ipv6: None, circuit_key, claimed, capacity: 1000, endorsement };
        let (mut registrar, mut answer) =
            (Registrar::new(&self.network, identity.clone(), descriptor, &mut rand::rng()), [0; 512]);
        // Only an anchor says that it checks its place. The directory lists no volunteer that does.
        if self.directory.view().roster.surveyed(&identity.public()).is_some() {
            registrar.hold();
        }
        let attempt = async || {
            let (registry, mut request) = registrar.poll(registrar.deadline()).pop()?;
            loop {
                socket.send_to(&request, registry).await.ok()?;
                let length = tokio::time::timeout(Duration::from_secs(1), socket.recv(&mut answer)).await.ok()?.ok()?;
                match registrar.handle(registry, &answer[..length], Stamp::default()) {
                    Some(next) => request = next,
                    None => return registrar.standing(),
                }
            }
        };
        let standing = eventually("a registration", attempt).await?;
        if standing == Standing::Unchecked {
            // Waiting for each step's snapshot makes their number the same in every run.
            let (follower, key) = (self.follower(), identity.public());
            let is_listed =
                async || follower.refresh().await.ok().map(|()| follower.view().anchors.get(&key).is_some());
            eventually("the old entry to go", async || is_listed().await.filter(|it| !it)).await?;
            self.declare(identity, &keys).await?;
            return eventually("the new entry", async || is_listed().await.filter(|it| *it)).await.map(drop);
        }
        ensure!(standing.is_listed(), "{standing}");
        Ok(())
    }

    /// Says for an anchor what its survey would: that it is in its first boot, and that no timing contradicts it.
    async fn declare(&self, identity: &Identity, keys: &NodeKeys) -> anyhow::Result<()> {
        let directory = Follower::start(&Node::caller(identity, self.network.directory[0].address)?, &self.network);
        let (key, boot) = (identity.public(), Boot::new("the rig's", Duration::ZERO));
        let (run, pass, progress) = (CircuitKey(keys.circuit_key()), Pass::of(keys), Progress::Tried);
        let declared = async || {
            let (number, (timings, conflicts)) =
                (self.admin().surveys().await.ok()?.get(&key)?.number, Default::default());
            let dispatch = Dispatch { run, boot, is_first_boot: true, pass, number, progress, timings, conflicts };
            directory.confer(keys, &dispatch).await.ok()
        };
        let place = eventually("a dispatch", declared).await?.place(&key);
        place.map(drop).map_err(|standing| anyhow::anyhow!("{standing}"))
    }

    /// What an endpoint with this key would write through.
    pub async fn submitter(&self, endpoint: &Identity) -> anyhow::Result<Submitter> {
        self.directory.refresh().await?;
        let node = Node::caller(endpoint, self.network.directory[0].address)?;
        Ok(Submitter::new(node.clone(), self.directory.clone(), alibi_log::Witnesses::new(&node, &self.network)?))
    }
}
