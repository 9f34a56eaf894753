//! The editor's commands, and the operator's say over what the log keeps.

mod audit;
mod outputs;
#[cfg(feature = "nodes")]
pub mod retention;
mod verify;

use std::process::ExitCode;

use alibi_base::{BadInput, PublicKey};
use alibi_log::Filter;
use alibi_records::receipts::Day;

pub use self::audit::tell_of_bad_option;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fetch receipts from the log, recheck them, and say what they show and what is missing
    Audit(Box<audit::Audit>),
    /// Recheck exported receipts, a bundle or an item's certificate, offline
    Verify(Box<verify::Verify>),
}

/// The options that pick receipts. With none, all are picked.
#[derive(clap::Args, Clone)]
pub struct Scope {
    /// Only this story; may be repeated
    #[arg(long, value_name = "LABEL", help_heading = "Receipts")]
    story: Vec<String>,
    /// Only this reporter's; may be repeated. Her `alibi settings` shows her key
    #[arg(long, value_name = "KEY", value_parser = reporter_key, help_heading = "Receipts")]
    reporter: Vec<PublicKey>,
    /// The first day, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", help_heading = "Receipts")]
    from: Option<Day>,
    /// The last day, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", help_heading = "Receipts")]
    to: Option<Day>,
}

fn reporter_key(text: &str) -> Result<PublicKey, &'static str> {
    text.parse().map_err(|_| {
        "the log knows no names: give all 64 digits of her key, from her `alibi settings` or the operator's `alibi admin members`"
    })
}

impl Scope {
    fn filter(self) -> Result<Filter, BadInput> {
        let Self { story, reporter, from, to } = self;
        if let Some((from, to)) = from.zip(to).filter(|(from, to)| from > to) {
            return Err(BadInput(format!("--from {from} is after --to {to}")));
        }
        if story.len() > Filter::MOST_STORIES {
            return Err(BadInput(format!("at most {} stories may be named at once", Filter::MOST_STORIES)));
        }
        story.iter().try_for_each(|label| alibi_records::receipts::check_story(label))?;
        let stories = (!story.is_empty()).then(|| story.into_iter().collect());
        let clients = (!reporter.is_empty()).then(|| reporter.into_iter().collect());
        Ok(Filter { stories, clients, sessions: None, from, to })
    }
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    let passed = match command {
        Command::Audit(asked) => asked.run()?,
        Command::Verify(asked) => asked.run()?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Drops the work at Ctrl-C, and with it any half-written file of receipts.
async fn until_stopped<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let stop = crate::signals::stop_signal()?;
    tokio::select! {
        biased;
        () = stop => anyhow::bail!("interrupted; no file was written"),
        outcome = work => outcome,
    }
}

/// One thread moves the bytes, while this one counts and writes.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?.block_on(work)
}
