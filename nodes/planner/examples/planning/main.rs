//! Measures planning on a built-in world, in one process and on virtual time.
//!
//! `cargo run --release -p alibi-planner --example planning -- costs`

#[allow(dead_code)]
mod best;
mod costs;
mod siting;
#[allow(dead_code)]
mod stage;
#[allow(dead_code)]
mod uplink;

use std::path::PathBuf;

use alibi_planner::Settings;
use alibi_world::{Options, World};
use clap::{Parser, ValueEnum};

#[derive(Parser)]
struct Arguments {
    task: Task,
    /// For `sites`: the folders of the worlds to serve. The landmarks of the first are those that may move.
    folders: Vec<PathBuf>,
    /// For `sites`: how many of the first landmarks stay where they are.
    #[arg(long, default_value_t = 0)]
    keep: usize,
    /// For `sites`: the weight of a client whom only landmarks far from every volunteer could serve. Under 1, it favours
    /// the share of the ceiling over the number Proved, since those clients add to both.
    #[arg(long, default_value_t = 1.0)]
    remote_weight: f64,
    #[arg(long, default_value = "fenwater")]
    world: String,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Multiplies each client's rate and each relay's capacity.
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    #[arg(long, default_value_t = 7)]
    seed: u64,
    /// The scored time, in place of the world's own.
    #[arg(long)]
    duration_s: Option<f64>,
    /// How late a packet usually is, as on a busy machine. The ceiling does not allow for it.
    #[arg(long, default_value_t = 0.0)]
    late_us: f64,
    /// Keep only this many clients, and those of a breaking story. For `sites`, the busiest of each world.
    #[arg(long)]
    clients: Option<usize>,
    /// A folder of measured pings.
    #[arg(long)]
    pings: Option<PathBuf>,
    /// Keep landmarks out of circuits, but let them survey.
    #[arg(long)]
    no_landmarks: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Task {
    /// The CPU time of plans and of changes, and the throughput of several planners.
    Costs,
    /// Where the landmarks would let the most prove.
    Sites,
}

impl Arguments {
    fn world(&self) -> anyhow::Result<World> {
        let Self { scale, load, seed, duration_s, clients, .. } = *self;
        let options = Options { scale, load, seed, duration_s, pings: self.pings.clone(), ..Options::default() };
        let mut world = alibi_world::generate(&self.world, &options)?;
        for client in world.clients.iter_mut().skip(clients.unwrap_or(usize::MAX)).filter(|client| !client.story) {
            client.per_minute = 0.0;
        }
        Ok(world)
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let settings = Settings { landmarks: !arguments.no_landmarks, ..Settings::default() };
    match arguments.task {
        Task::Costs => costs::measure(&arguments.world()?, settings),
        Task::Sites => siting::choose(&arguments),
    }
}
