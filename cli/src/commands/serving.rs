//! The commands of those who run the network, and the lab. The program for reporters and editors has none of them.

use std::path::PathBuf;
use std::process::ExitCode;

use super::receipts::{block_on, retention};
use super::service::own_home;
use super::{inbox, lab, nodes, operator, planner, relay};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what the log keeps, hold receipts, or prune old ones
    #[command(subcommand)]
    Retention(retention::Command),
    /// Run one replica of a shard of the receipt log
    Log {
        /// The replica's folder
        #[arg(long)]
        home: PathBuf,
        /// Format a replica of a new shard, and exit
        #[arg(long)]
        create: bool,
    },
    #[command(flatten)]
    Relay(relay::Command),
    #[command(flatten)]
    Operator(operator::Command),
    #[command(flatten)]
    Nodes(nodes::Command),
    #[command(flatten)]
    Planner(planner::Command),
    #[command(flatten)]
    Inbox(inbox::Command),
    #[command(flatten)]
    Lab(lab::Command),
}

impl Command {
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Relay(_) | Self::Nodes(_) | Self::Planner(_) | Self::Inbox(_) | Self::Log { .. })
    }
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    if matches!(command, Command::Nodes(_) | Command::Inbox(_)) {
        super::raise_file_limit();
    }
    match command {
        Command::Retention(order) => block_on(order.run()).map(|()| ExitCode::SUCCESS),
        Command::Log { home, create: true } => alibi_log::create(&own_home(home)?).map(|()| ExitCode::SUCCESS),
        Command::Log { home, create: false } => alibi_log::run(&own_home(home)?).map(|()| ExitCode::SUCCESS),
        Command::Relay(command) => relay::run(command),
        Command::Operator(command) => operator::run(command),
        Command::Nodes(command) => nodes::run(command),
        Command::Planner(command) => planner::run(command),
        Command::Inbox(command) => inbox::run(command),
        Command::Lab(command) => lab::run(command),
    }
}
