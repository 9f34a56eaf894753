//! Measures planning on a built-in world, in one process and on virtual time.
//!
//! `cargo run --release -p alibi-planner --example planning -- costs`

mod best;
mod costs;
mod network;
mod shares;
mod siting;

use std::path::PathBuf;

use alibi_planner::Settings;
use alibi_world::{Options, Town, World};
use clap::{Parser, ValueEnum};

#[derive(Parser)]
struct Arguments {
    task: Task,
    /// A world's folder, in place of a built-in one. `sites` takes several, and moves the landmarks of the first.
    folders: Vec<PathBuf>,
    /// For `sites`: how many of the first landmarks stay where they are.
    #[arg(long, default_value_t = 0)]
    keep: usize,
    /// For `sites`: how many landmarks to add.
    #[arg(long, default_value_t = 0)]
    add: usize,
    #[arg(long, default_value = "fenwater")]
    world: String,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value_t = 7)]
    seed: u64,
    /// For `shares`: how long the surveyors have worked.
    #[arg(long, default_value_t = 30)]
    survey_s: u64,
    /// For `shares`: each client lets the planner pick her bureau.
    #[arg(long)]
    any_bureau: bool,
    /// For `shares`: leave out the best circuits and the forecasts, which take most of the time.
    #[arg(long)]
    quick: bool,
    /// What clients say of their towns, if not what the world has them say.
    #[arg(long)]
    towns: Option<Towns>,
    /// Keep only this many clients. For `sites`, the busiest of each world.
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
    /// The share that each client's first plan would prove, beside the most that any planner could.
    Shares,
    /// Where the landmarks would let the most prove.
    Sites,
}

#[derive(Clone, Copy, ValueEnum)]
enum Towns {
    None,
    /// Each names another client's.
    Wrong,
}

impl Arguments {
    fn world(&self) -> anyhow::Result<World> {
        let Self { scale, seed, clients, .. } = *self;
        let options = Options { scale, seed, pings: self.pings.clone(), ..Options::default() };
        let mut world = match self.folders.first() {
            Some(folder) => World::read(folder)?,
            None => alibi_world::generate(&self.world, &options)?,
        };
        world.clients.truncate(clients.unwrap_or(usize::MAX));
        let places = Vec::from_iter(world.clients.iter().map(|client| client.place));
        for (client, &other) in world.clients.iter_mut().zip(places.iter().rev()) {
            client.town = match self.towns {
                None => client.town,
                Some(Towns::None) => Town::Unset,
                Some(Towns::Wrong) => Town::Wrong(other),
            };
        }
        Ok(world)
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let settings = Settings { landmarks: !arguments.no_landmarks, ..Settings::default() };
    match arguments.task {
        Task::Costs => costs::measure(&arguments.world()?, settings),
        Task::Shares => shares::measure(&arguments.world()?, settings, &arguments),
        Task::Sites => siting::choose(&arguments),
    }
}
