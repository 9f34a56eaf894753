//! `alibi directory`, `alibi witness`, `alibi endpoint` and `alibi service`.

use std::path::PathBuf;
use std::process::ExitCode;

use super::service::own_home;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a replica of the directory
    Directory {
        /// The folder with this replica's keys, settings and data
        #[arg(long)]
        home: PathBuf,
        /// Only format this replica as a founder of a new directory, and exit
        #[arg(long)]
        create: bool,
    },
    /// Run a witness, which remembers how far the directory and each shard of the log have come
    Witness {
        /// The folder with this witness's key and data
        #[arg(long)]
        home: PathBuf,
    },
    /// Run an endpoint, which forwards requests to its listed services
    Endpoint {
        /// The folder with this endpoint's key and settings
        #[arg(long)]
        home: PathBuf,
    },
    /// Install systemd units for this host's nodes, and print their names
    Service(super::service::Service),
}

/// Enough for a batch of runs.
const ENDPOINT_REUSED_BYTES: i32 = 1 << 20;

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Directory { home, create: true } => alibi_directory::create(&own_home(home)?)?,
        Command::Directory { home, create: false } => {
            alibi_directory::run(&own_home(home)?, alibi_log::limit_bookmark)?
        }
        Command::Witness { home } => alibi_witness::run(&own_home(home)?)?,
        Command::Endpoint { home } => {
            alibi_net::memory::return_freed(ENDPOINT_REUSED_BYTES);
            alibi_endpoint::run(&own_home(home)?)?
        }
        Command::Service(asked) => return super::service::run(asked),
    }
    Ok(ExitCode::SUCCESS)
}
