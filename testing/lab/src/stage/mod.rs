//! One host's share of a running network: its Earth, its nodes' homes and their processes.

pub mod addresses;
pub mod cast;
mod cores;
pub mod echo;
pub mod homes;
mod lookout;
pub mod meters;
pub(crate) mod network;
mod opening;
pub mod physics;
pub mod processes;
pub mod scenery;
mod split;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use addresses::{Block, NODE_PORT};
use alibi_base::{BadInput, Hash, Home};
use alibi_directory::{Admin, Follower};
use alibi_earth::{Earth, NodeId};
use alibi_net::seam;
use alibi_proof::Point;
use alibi_protocol::Contacts;
use alibi_world::{Place, World};
use anyhow::{Context, ensure};
use cast::{Cast, Part};
use cores::Seating;
pub use cores::cores;
use physics::LinkModel;
use processes::Processes;
use scenery::{Scenery, earth_nodes};
pub use split::Split;

const ASK_REPLICA: Duration = Duration::from_millis(500);
/// The file in a home that names the boot, once an event has rebooted its machine.
const BOOT: &str = "boot";

/// Where a run keeps things.
#[derive(Debug, Clone)]
pub struct Folders {
    pub logs: PathBuf,
    /// For the nodes' homes.
    pub data: PathBuf,
    /// To be deleted when the run ends, however it ends.
    pub scratch: Option<PathBuf>,
}

pub struct Stage {
    /// First, so that the nodes are gone before the Earth and the addresses are.
    pub processes: Processes,
    scenery: Scenery,
    pub host: usize,
    pub admin: Admin,
    lookout: parking_lot::Mutex<lookout::Lookout>,
    operator: alibi_rpc::Node,
    pub runtime: tokio::runtime::Runtime,
    /// Plain services that endpoints list beside the lab's own, by their ports on 127.0.0.1.
    pub local_services: &'static [(&'static str, u16)],
    pub(crate) seating: Seating,
    logs: PathBuf,
    data: PathBuf,
    _block: Block,
}

impl std::ops::Deref for Stage {
    type Target = Scenery;

    fn deref(&self) -> &Scenery {
        &self.scenery
    }
}

impl Stage {
    /// Starts the Earth, and puts this process behind it, which can be done only once. No node runs yet.
    pub fn new(world: World, folders: &Folders, split: Option<&Split>) -> anyhow::Result<Self> {
        let processes = Processes::new(folders.scratch.as_deref())?;
        let (block, secret) = match split {
            Some(split) => (split.claim()?, split.secret(world.settings.seed)),
            None => (Block::claim_any()?, Hash(rand::random())),
        };
        let (host, hosts) = split.map_or((0, Vec::new()), |split| (split.host, split.hosts.clone()));
        let spread = split.map_or(Split::ALONE, Split::spread);
        let per_second = world.peak_rates().iter().sum::<f64>();
        let instances = world.endpoints.len() * world.settings.infrastructure.endpoint_instances;
        let loaded_hosts = spread.hosts - spread.replica_hosts;
        let seating = Seating::take(per_second / loaded_hosts as f64, instances / loaded_hosts)?;
        let cast = Cast::new(&world, secret, &block, spread)?;
        let links = Arc::new(LinkModel::new(&world, &cast).map_err(BadInput::new)?);
        let cores = seating.cores.clone();
        let settings = alibi_earth::Settings { address: block.earth(), cores, seed: world.settings.seed, hosts, host };
        let earth =
            Earth::start(settings, earth_nodes(&world, &cast), links.clone()).context("cannot start the Earth")?;
        ensure!(earth.seam(cast.runner(host)).enter(), "a process can run only one network");

        fs::create_dir_all(&folders.logs).map_err(|why| alibi_base::files::blame(&folders.logs, why))?;
        let logs = std::path::absolute(&folders.logs)?;
        let data = std::path::absolute(&folders.data)?;

        let scenery = Scenery::new(world, cast, earth, links);
        let Scenery { cast, network, .. } = &scenery;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let inside = runtime.enter();
        let operator = alibi_rpc::Node::caller(&cast.shared_key(network::OPERATOR_KEY), network.directory[0].address)?;
        let (admin, lookout) = (Admin::new(&operator, network), lookout::Lookout::start(&scenery)?.into());
        drop(inside);
        Ok(Self {
            processes,
            scenery,
            host,
            admin,
            lookout,
            operator,
            runtime,
            local_services: &[],
            seating,
            logs,
            data,
            _block: block,
        })
    }

    fn directory(&self) -> Follower {
        self.lookout.lock().directory.clone()
    }

    /// What the lab has seen would close a directory that has gone back, in the place of the world's nodes.
    pub fn forget_directory(&self) -> anyhow::Result<()> {
        let _inside = self.runtime.enter();
        *self.lookout.lock() = lookout::Lookout::start(self)?;
        Ok(())
    }

    pub fn home(&self, id: NodeId) -> Home {
        // A world's names are the user's text, and may hold anything.
        let name: String = self.cast.member(id).name.chars().filter(char::is_ascii_alphanumeric).take(32).collect();
        Home::new(self.data.join(format!("{id}-{name}")))
    }

    pub fn logs(&self) -> &Path {
        &self.logs
    }

    /// The file by which a replica's disk is made slow or full.
    pub fn disk_faults(&self, id: NodeId) -> PathBuf {
        self.home(id).path().join("disk-faults")
    }

    /// Makes a node's next start that of a new boot. It is on disk, so that it lasts when a host resumes.
    pub fn reboot(&self, id: NodeId) -> std::io::Result<()> {
        fs::write(self.home(id).path().join(BOOT), rand::random::<u64>().to_string())
    }

    pub fn is_here(&self, id: NodeId) -> bool {
        self.cast.member(id).host == self.host
    }

    /// This program as the given node: behind the Earth, and logging to its role's file.
    pub fn command(&self, id: NodeId) -> anyhow::Result<Command> {
        let member = self.cast.member(id);
        let log = if member.part.is_replica() { &member.name } else { member.part.role() };
        let mut command = self.processes.command();
        command.env(seam::VARIABLE, self.earth.seam(id).to_string());
        command.stderr(File::options().create(true).append(true).open(self.logs.join(format!("{log}.log")))?);
        Ok(command)
    }

    fn node_command(&self, id: NodeId) -> anyhow::Result<Command> {
        let (mut command, part) = (self.command(id)?, self.cast.member(id).part);
        match part {
            Part::Relay(index) if !self.world.relays[index].behaviours.is_empty() => {
                command.args(["lab", "hostile"]).args(self.plot(index).words())
            }
            _ if part.is_replica() => command.arg(part.role()).env("ALIBI_DISK_FAULTS", self.disk_faults(id)),
            _ => command.arg(part.role()),
        };
        if let Ok(boot) = fs::read_to_string(self.home(id).path().join(BOOT)) {
            command.env(alibi_survey::REBOOTS_VARIABLE, boot);
        }
        command.arg("--home").arg(self.home(id).path());
        Ok(command)
    }

    /// Starts a node other than a client, unless it is running.
    pub fn launch(&self, id: NodeId) -> anyhow::Result<()> {
        let member = self.cast.member(id);
        if !self.processes.is_running(id) {
            let mut command = self.node_command(id)?;
            let child = match member.part {
                Part::Relay(_) => self.seating.beside(|| command.spawn()).inspect(|relay| self.earth.seat(id, relay)),
                Part::Endpoint(_) => self.seating.ahead(|| command.spawn()),
                _ => self.seating.behind(|| command.spawn()),
            };
            let child = child.with_context(|| format!("cannot start {}", member.name))?;
            self.processes.adopt(id, member.part.role(), child);
        }
        Ok(())
    }

    pub fn adjust_clock(&self, id: NodeId, step_ms: i64, slew_ppm: i64, stop_ms: u16) -> std::io::Result<()> {
        let address = std::net::SocketAddrV4::new(self.cast.member(id).addresses[0], NODE_PORT);
        self.earth.adjust_clock(address, step_ms, slew_ppm, stop_ms)
    }

    /// Which of these replicas leads, if one of them answers that it does.
    pub fn leader(&self, replicas: &[NodeId]) -> Option<NodeId> {
        self.first_replica(replicas, |status| status.phase == alibi_replica::Phase::Leading && status.has_quorum)
    }

    /// The first of these replicas to answer with a status that passes the test.
    pub fn first_replica(&self, replicas: &[NodeId], test: impl Fn(&alibi_replica::Status) -> bool) -> Option<NodeId> {
        self.runtime.block_on(async {
            let mut asking = tokio::task::JoinSet::new();
            for &id in replicas {
                let (node, peer) = (self.operator.clone(), self.cast.member(id).peer());
                asking.spawn(async move { (id, alibi_replica::status(&node, peer, ASK_REPLICA).await) });
            }
            while let Some(Ok((id, status))) = asking.join_next().await {
                if status.is_ok_and(|status| test(&status)) {
                    return Some(id);
                }
            }
            None
        })
    }

    /// What an invitation would list now. `salt` picks the relays.
    pub fn contacts(&self, salt: u64) -> Contacts {
        Contacts::sample(self.directory().view().entries.values(), salt)
    }
}

pub fn point(place: Place) -> Point {
    Point::from_degrees(place.lat, place.lon).expect("a world's places are checked")
}
