//! The planner's command.

use std::path::PathBuf;
use std::process::ExitCode;

use super::service::own_home;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a planner, which tells clients the circuits that can prove their policies.
    Planner {
        /// The folder with its identity.key, network.toml and node.toml.
        #[arg(long)]
        home: PathBuf,
    },
}

pub fn run(Command::Planner { home }: Command) -> anyhow::Result<ExitCode> {
    alibi_planner::run(&own_home(home)?).map(|()| ExitCode::SUCCESS)
}
