//! The log's node.

use std::path::PathBuf;
use std::process::ExitCode;

use alibi_base::Home;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one replica of a shard of the receipt log
    Log {
        /// The replica's folder
        #[arg(long)]
        home: PathBuf,
        /// Format a replica of a new shard, and exit
        #[arg(long)]
        create: bool,
    },
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Log { home, create: true } => alibi_log::create(&Home::new(home))?,
        Command::Log { home, create: false } => alibi_log::run(&Home::new(home))?,
    }
    Ok(ExitCode::SUCCESS)
}
