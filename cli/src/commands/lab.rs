//! The lab and the demo.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use alibi_base::BadInput;
use alibi_world::World;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small network on this machine, show what it proves and what it refuses, and stop
    Demo {
        /// Leave it up, to try other commands on
        #[arg(long)]
        keep: bool,
    },
    /// Run whole networks on a simulated Earth, and judge the promises
    #[command(subcommand)]
    Lab(Lab),
}

#[derive(clap::Subcommand)]
pub enum Lab {
    /// Write a built-in world
    #[command(after_help = built_in_worlds())]
    World {
        /// One of those listed below
        name: String,
        /// The folder to write
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Multiplies its relays, clients and load
        #[arg(long, value_name = "F", default_value_t = 1.0)]
        scale: f64,
        /// Multiplies each client's rate and each relay's capacity, for more round trips from as few processes
        #[arg(long, value_name = "F", default_value_t = 1.0)]
        load: f64,
        /// The same seed gives the same world
        #[arg(long, value_name = "N", default_value_t = 7)]
        seed: u64,
        /// A version of a few seconds, for tests
        #[arg(long)]
        short: bool,
        /// The scored time, if not the world's own
        #[arg(long, value_name = "SECONDS")]
        duration_s: Option<f64>,
        /// A folder of measured pings to take delays from
        #[arg(long, value_name = "DIR")]
        pings: Option<PathBuf>,
        /// A table of real relays, with `lat`, `lon` and `bandwidth`, to draw the volunteers from
        #[arg(long, value_name = "FILE")]
        relays: Option<PathBuf>,
        /// Every client files to any bureau
        #[arg(long)]
        any_bureau: bool,
        /// Every client runs on a virtual machine, and so is timed by `echo`
        #[arg(long = "virtual")]
        all_virtual: bool,
        /// Every client's requests are pieces of an upload, under the default count
        #[arg(long)]
        uploads: bool,
        /// Every client waives the countries that she cannot prove
        #[arg(long)]
        anyway: bool,
        /// No landmark or endpoint is stated steady, so none may carry payload
        #[arg(long)]
        not_steady: bool,
    },
    /// Start every node of a world, drive it, judge the promises and stop. Exits 1 if a promise broke
    Run {
        #[command(flatten)]
        folders: Folders,
        /// Put the nodes' homes in this empty folder, and leave them there
        #[arg(long, value_name = "DIR")]
        data: Option<PathBuf>,
        #[command(flatten)]
        split: Split,
    },
    /// Run a world in one thread on virtual time, and judge the promises. Its seed replays exactly. Exits 1 if a
    /// promise broke
    Sim {
        #[command(flatten)]
        folders: Folders,
        #[command(flatten)]
        transit: alibi_sim::Transit,
    },
    /// Start a world's nodes with no load, and write a script that is `alibi` for each of its clients
    Serve {
        /// A folder that `lab world` wrote, or one like it
        #[arg(value_name = "WORLD_DIR")]
        world: PathBuf,
    },
    /// Simulate many hostile worlds, in search of a false proof. Exits 1 if a promise broke
    Search(alibi_sim::Search),
    /// Make one report from the run folders of a split run's hosts. Exits 1 if a promise broke
    Merge {
        /// The world that they ran
        #[arg(value_name = "WORLD_DIR")]
        world: PathBuf,
        /// Each host's output
        #[arg(value_name = "RUN_DIR", required = true)]
        runs: Vec<PathBuf>,
        /// The folder for the merged report
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    #[command(hide = true)]
    Crew,
    #[command(hide = true)]
    Hostile(alibi_lab::hostile::Arguments),
    #[command(hide = true)]
    Reap { group: Option<i32>, scratch: Option<PathBuf> },
}

#[derive(clap::Args)]
pub struct Folders {
    /// A folder that `lab world` wrote, or one like it
    #[arg(value_name = "WORLD_DIR")]
    world: PathBuf,
    /// The folder for the report, the history and the receipts
    #[arg(long, value_name = "RUN_DIR")]
    out: PathBuf,
    /// Write the history and receipts of only this share of the clients. The judge still sees them all
    #[arg(long, value_name = "SHARE", default_value_t = 1.0, value_parser = share)]
    keep_clients: f64,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A run split across hosts")]
pub struct Split {
    /// Every host's address, in the same order on all of them
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address, requires_all = ["host", "begin_at"])]
    hosts: Vec<SocketAddr>,
    /// Which of them this is, counting from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    host: Option<usize>,
    /// When the warm-up begins, in seconds since 1970: the same on all hosts, and late enough for all to be up
    #[arg(long, value_name = "TIME", requires = "hosts")]
    begin_at: Option<u64>,
    /// Put all replicas, and nothing else, on this many of the first hosts
    #[arg(long, value_name = "N", default_value_t = 0, requires = "hosts")]
    replica_hosts: usize,
    /// How long to keep this host's nodes up, after its own judging, for hosts that have not finished
    #[arg(long, value_name = "SECONDS", default_value_t = 120, requires = "hosts")]
    linger_s: u64,
    /// Start this host's nodes again on their disks, in a run that is under way
    #[arg(long, requires_all = ["hosts", "data"])]
    resume: bool,
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo { keep } => alibi_lab::demo(keep).map(|()| ExitCode::SUCCESS),
        Command::Lab(command) => lab(command),
    }
}

fn lab(command: Lab) -> anyhow::Result<ExitCode> {
    match command {
        Lab::World {
            name,
            out,
            scale,
            load,
            seed,
            short,
            duration_s,
            pings,
            relays,
            any_bureau,
            all_virtual,
            uploads,
            anyway,
            not_steady,
        } => {
            let pings = pings.map(std::path::absolute).transpose()?;
            let world = alibi_world::generate(
                &name,
                &alibi_world::Options {
                    scale,
                    load,
                    seed,
                    short,
                    duration_s,
                    pings,
                    relays,
                    any_bureau,
                    all_virtual,
                    uploads,
                    anyway,
                    not_steady,
                },
            );
            world.map_err(BadInput::new)?.write(&out).map_err(BadInput::new)?;
        }
        Lab::Run { folders: Folders { world, out, keep_clients }, data, split } => {
            let Split { hosts, host, begin_at, replica_hosts, linger_s, resume } = split;
            let linger = Duration::from_secs(linger_s);
            let split = host.zip(begin_at);
            let split =
                split.map(|(host, begin_at_s)| alibi_lab::Split { hosts, host, replica_hosts, begin_at_s, linger });
            return alibi_lab::run(read(&world)?, &alibi_lab::Options { out, keep_clients, data, split, resume })
                .map(verdict);
        }
        Lab::Sim { folders: Folders { world, out, keep_clients }, transit } => {
            return alibi_sim::run(&read(&world)?, &out, keep_clients, transit).map(verdict);
        }
        Lab::Serve { world } => alibi_lab::serve(read(&world)?)?,
        Lab::Search(search) => return search.run().map(verdict),
        Lab::Merge { world, runs, out } => return alibi_lab::merge(&read(&world)?, &runs, &out).map(verdict),
        Lab::Crew => alibi_lab::crew()?,
        Lab::Hostile(arguments) => alibi_lab::hostile::run(arguments)?,
        Lab::Reap { group, scratch } => alibi_lab::reap(group, scratch.as_deref())?,
    }
    Ok(ExitCode::SUCCESS)
}

fn read(folder: &Path) -> Result<World, BadInput> {
    World::read(folder).map_err(BadInput::new)
}

fn verdict(promises_held: bool) -> ExitCode {
    if promises_held { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn built_in_worlds() -> String {
    alibi_world::BUILT_IN
        .iter()
        .fold("Worlds:".into(), |text, world| format!("{text}\n  {:<22} {}", world.name, world.about))
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("it must be a number from 0 to 1")
}

fn address(text: &str) -> Result<SocketAddr, String> {
    text.to_socket_addrs()
        .map_err(|why| why.to_string())?
        .find(SocketAddr::is_ipv4)
        .ok_or("it has no IPv4 address".into())
}
