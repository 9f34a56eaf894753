//! Measures planning on a built-in world, in one process and on virtual time.
//!
//! `cargo run --release -p alibi-planner --example planning -- costs`

mod costs;
mod rehearsal;
mod stage;

use std::path::PathBuf;

use alibi_plan::Settings;
use alibi_world::Options;
use clap::{Parser, ValueEnum};

#[derive(Parser)]
struct Arguments {
    task: Task,
    #[arg(long, default_value = "fenwater")]
    world: String,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value_t = 7)]
    seed: u64,
    /// Keep only this many of the clients.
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
    /// The share that would prove if no relay queued and no process ran late.
    Rehearse,
}

fn main() -> anyhow::Result<()> {
    let Arguments { task, world, scale, seed, clients, pings, no_landmarks } = Arguments::parse();
    let mut world = alibi_world::generate(&world, &Options { scale, seed, pings, ..Options::default() })?;
    world.clients.truncate(clients.unwrap_or(usize::MAX));
    let settings = Settings { landmarks: !no_landmarks, ..Settings::default() };
    match task {
        Task::Costs => costs::measure(&world, settings),
        Task::Rehearse => rehearsal::run(&world, settings),
    }
}
