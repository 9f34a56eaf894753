//! The `alibi` command line.

#[macro_use]
mod output;

mod commands;
#[cfg(feature = "nodes")]
mod scrapes;
mod signals;

use std::backtrace::Backtrace;
use std::process::ExitCode;

use alibi_base::{BadInput, stderr};
use anyhow::Context;
use clap::Parser;
#[cfg(feature = "nodes")]
use commands::serving;
use commands::{desk, explain, receipts, reporter};

const FOR_THE_NEWSROOM: &str = "\
Where to start:
  A reporter      alibi app, or alibi join INVITATION --at CITY --never COUNTRIES, then alibi post --story LABEL FILE
  An editor       alibi desk fetch --home FOLDER --out DIR, or alibi audit --home FOLDER --story LABEL --never COUNTRIES
";
const FOR_THE_NETWORK: &str = "  A volunteer     alibi relay --home FOLDER --network network.toml --place CITY
  The operator    alibi init layout.toml, then alibi status
  To see it work  alibi demo
";
const EXIT_CODES: &str = "Exit codes: 0 for success, 2 for bad input, and 1 for any other failure.";

fn where_to_start() -> String {
    format!("{FOR_THE_NEWSROOM}{}\n{EXIT_CODES}", if cfg!(feature = "nodes") { FOR_THE_NETWORK } else { "" })
}

/// An onion relay network whose round trips prove which countries they avoided.
#[derive(Parser)]
#[command(name = "alibi", version, after_help = where_to_start())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// How much to log: error, warn, info or debug
    #[arg(long, global = true, env = "ALIBI_LOG", default_value = "info", value_name = "LEVEL", display_order = 900)]
    log_level: tracing::Level,
    /// Serve Prometheus metrics at this address
    #[cfg(feature = "nodes")]
    #[arg(long, global = true, value_name = "IP:PORT", display_order = 901)]
    metrics: Option<std::net::SocketAddr>,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Reporter(reporter::Command),
    #[command(flatten)]
    Explain(explain::Command),
    #[command(flatten)]
    Desk(desk::Command),
    #[command(flatten)]
    Receipts(receipts::Command),
    #[cfg(feature = "nodes")]
    #[command(flatten)]
    Serving(serving::Command),
}

fn main() -> ExitCode {
    let cli = Cli::try_parse().unwrap_or_else(|why| {
        receipts::tell_of_bad_option(&why);
        if why.use_stderr() {
            output::object_for_failure(
                why.to_string().lines().next().unwrap_or_default().trim_start_matches("error: "),
            );
        }
        why.exit()
    });
    start_logging(cli.log_level);
    abort_on_panic();
    // A command's reader may be slow, but a node that has failed must end, so that it is started again.
    let is_node = match &cli.command {
        #[cfg(feature = "nodes")]
        Command::Serving(command) => command.is_node(),
        _ => false,
    };
    let printed = |code| output::outcome().map(|()| code).context("cannot write to standard output");
    let code = run(cli, is_node).and_then(printed).unwrap_or_else(|error| {
        output::object_for_failure(&format!("{error:#}"));
        eprintln!("alibi: {error:#}");
        ExitCode::from(if error.chain().any(|cause| cause.is::<BadInput>()) { 2 } else { 1 })
    });
    if is_node {
        stderr::flush_unless_stalled()
    } else {
        stderr::flush()
    }
    code
}

fn run(cli: Cli, is_node: bool) -> anyhow::Result<ExitCode> {
    signals::prepare(is_node)?;
    #[cfg(feature = "nodes")]
    if let Some(address) = cli.metrics {
        scrapes::serve(address).with_context(|| format!("cannot serve metrics at {address}"))?;
    }
    match cli.command {
        Command::Reporter(command) => reporter::run(command),
        Command::Explain(command) => explain::run(command),
        Command::Desk(command) => desk::run(command),
        Command::Receipts(command) => receipts::run(command),
        #[cfg(feature = "nodes")]
        Command::Serving(command) => serving::run(command),
    }
}

/// A broken invariant stops the whole process, rather than one of its threads or tasks.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        eprintln!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or("<unnamed>"));
        std::process::abort();
    }));
}

/// Logs our own crates only: a library's messages may hold a peer's address.
fn start_logging(level: tracing::Level) {
    use tracing_subscriber::prelude::*;
    let ours = tracing_subscriber::filter::Targets::new().with_target("alibi", level);
    let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(|| stderr::Lines);
    tracing_subscriber::registry().with(lines).with(ours).init();
}

#[cfg(test)]
mod tests {
    /// clap checks a subcommand's definition only when it is used, and only in a debug build.
    #[test]
    fn every_command_is_well_defined() {
        <super::Cli as clap::CommandFactory>::command().debug_assert();
    }

    #[test]
    fn every_argument_has_help() {
        fn bare(command: &clap::Command) -> Vec<String> {
            let own =
                command.get_arguments().filter(|argument| argument.get_help().is_none() && !argument.is_hide_set());
            let own = own.map(|argument| format!("{} {}", command.get_name(), argument.get_id()));
            own.chain(command.get_subcommands().filter(|inner| !inner.is_hide_set()).flat_map(bare)).collect()
        }
        assert_eq!(bare(&<super::Cli as clap::CommandFactory>::command()), [""; 0]);
    }
}
