//! Searches from seeds for a run in which the directory, the log or the witnesses break a promise.
//!
//! A run has the real nodes, operator's commands and audit, on a [`kernel`] of virtual time. It draws its [`faults`],
//! and holds all that its [`users`] are told against the [`record`] of what was confirmed. Relays and proofs are left
//! to the lab.

mod faults;
mod hosts;
mod kernel;
mod operator;
mod record;
mod run;
mod users;

use std::collections::BTreeMap;
use std::process::{Command, ExitCode};
use std::thread;

use clap::Parser;
use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::unistd::Pid;
use parking_lot::Mutex;

/// A round that takes this much of a processor is spinning, and its run is ended.
const CPU_SECONDS_A_ROUND: u64 = 120;

#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run, one on each core at a time
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// How often each run has faults, and then mends them
    #[arg(long, default_value_t = 6)]
    rounds: u32,
    /// Give the log a second shard and an archive, and hold, prune and salvage its receipts
    #[arg(long)]
    keeping: bool,
    /// Print each fault, and what the nodes log
    #[arg(long)]
    trace: bool,
    /// Run the one seed in this process, and leave its disks in this empty folder
    #[arg(long, value_name = "FOLDER", conflicts_with = "runs")]
    within: Option<std::path::PathBuf>,
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { seed, runs, rounds, keeping, trace, within } = Arguments::parse();
    if let Some(folder) = within {
        // Threads hand over fastest on one core, and the nodes then count the same cores on every machine.
        keep_to(sched_getcpu()?)?;
        let ((_, files), seconds) = (getrlimit(Resource::RLIMIT_NOFILE)?, CPU_SECONDS_A_ROUND * u64::from(rounds + 1));
        // A killed process closes no file.
        setrlimit(Resource::RLIMIT_NOFILE, files, files)?;
        setrlimit(Resource::RLIMIT_CPU, seconds, seconds)?;
        std::env::set_current_dir(folder)?;
        run::run(seed, rounds, keeping, trace);
    }
    let (seeds, totals) = (Mutex::new(seed..seed + runs), Mutex::new(BTreeMap::<String, u64>::new()));
    let (program, allowed) = (std::env::current_exe()?, sched_getaffinity(Pid::from_raw(0))?);
    let work = |core| {
        if runs > 1 {
            keep_to(core)?;
        }
        while let Some(seed) = { seeds.lock().next() } {
            let (folder, mut command) = (tempfile::tempdir()?, Command::new(&program));
            command.args([format!("--seed={seed}"), format!("--rounds={rounds}")]).args(trace.then_some("--trace"));
            command.args(keeping.then_some("--keeping"));
            let output = command.arg("--within").arg(folder.path()).stderr(std::io::stderr()).output()?;
            let mut totals = totals.lock();
            for (count, what) in str::from_utf8(&output.stdout)?.lines().filter_map(|line| line.split_once(' ')) {
                *totals.entry(what.into()).or_default() += count.parse::<u64>()?;
            }
            if output.status.code().is_none() {
                eprintln!("seed {seed} FAILED: {}", output.status);
            }
            *totals.entry(if output.status.success() { "runs held" } else { "runs FAILED" }.into()).or_default() += 1;
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let cores = (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true));
        let workers = Vec::from_iter(cores.map(|core| scope.spawn(move || work(core))));
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker does not panic"))
    })?;
    let totals = totals.into_inner();
    totals.iter().for_each(|(what, count)| println!("{count:>10} {what}"));
    Ok(if totals.get("runs held") == Some(&runs) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn keep_to(core: usize) -> nix::Result<()> {
    let mut one = CpuSet::new();
    one.set(core)?;
    sched_setaffinity(Pid::from_raw(0), &one)
}
