//! Measures planning on a built-in world, in one process and on virtual time.
//!
//! `cargo run --release -p alibi-planner --example planning -- costs`

mod best;
mod costs;
mod rehearsal;
mod stage;
mod tally;
mod uplink;

use std::path::PathBuf;

use alibi_plan::{Herding, Settings};
use alibi_world::Options;
use clap::{Parser, ValueEnum};
use serde::Deserialize;
use serde::de::value::{self, StrDeserializer};

#[derive(Parser)]
struct Arguments {
    task: Task,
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
    /// Keep only this many clients, and those of a breaking story.
    #[arg(long)]
    clients: Option<usize>,
    /// A folder of measured pings.
    #[arg(long)]
    pings: Option<PathBuf>,
    /// fastest, spare, queues or combined.
    #[arg(long, default_value = "combined")]
    herding: String,
    /// Keep landmarks out of circuits, but let them survey.
    #[arg(long)]
    no_landmarks: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Task {
    /// The CPU time of plans and of changes, and the throughput of several planners.
    Costs,
    /// The share that would prove if no link were hijacked, and the most that any planner could prove.
    Rehearse,
}

fn main() -> anyhow::Result<()> {
    let Arguments { task, world, scale, load, seed, duration_s, late_us, clients, pings, herding, no_landmarks } =
        Arguments::parse();
    let mut world = alibi_world::generate(&world, &Options { scale, load, seed, duration_s, pings, short: false })?;
    for client in world.clients.iter_mut().skip(clients.unwrap_or(usize::MAX)).filter(|client| !client.story) {
        client.per_minute = 0.0;
    }
    let herding = Herding::deserialize(StrDeserializer::<value::Error>::new(&herding))?;
    let settings = Settings { herding, landmarks: !no_landmarks };
    match task {
        Task::Costs => costs::measure(&world, settings),
        Task::Rehearse => rehearsal::run(&world, settings, late_us),
    }
}
