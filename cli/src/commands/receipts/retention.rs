//! `alibi retention`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use alibi_base::BadInput;
use alibi_operator::{Folder, Retention, Session};
use alibi_records::receipts::Day;

use super::Scope;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each shard's size and oldest day, and the holds
    Show {
        #[command(flatten)]
        operator: Operator,
    },
    /// Keep some receipts from being pruned
    Hold {
        /// What to call the hold, such as a case number
        name: String,
        /// Take a story, key or days of which the log has no receipt yet
        #[arg(long)]
        unseen: bool,
        #[command(flatten)]
        operator: Operator,
        #[command(flatten)]
        scope: Scope,
    },
    /// End a hold
    Release {
        /// Its name, as `show` lists it
        name: String,
        #[command(flatten)]
        operator: Operator,
    },
    /// Delete old receipts for good, except those on hold
    #[command(group = clap::ArgGroup::new("age").required(true))]
    Prune {
        /// Those saved before this day, in UTC
        #[arg(long, value_name = "YYYY-MM-DD", group = "age")]
        before: Option<Day>,
        /// Those saved more than this many days before today
        #[arg(long, value_name = "DAYS", group = "age")]
        keep_days: Option<u16>,
        #[command(flatten)]
        operator: Operator,
    },
}

#[derive(clap::Args)]
pub struct Operator {
    /// The operator's folder
    #[arg(long, env = "ALIBI_OPERATOR", default_value = "alibi-network")]
    home: PathBuf,
}

impl Operator {
    fn connect(&self) -> anyhow::Result<Session> {
        Session::open(Folder::open(&self.home)?)
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let (Self::Show { operator }
        | Self::Hold { operator, .. }
        | Self::Release { operator, .. }
        | Self::Prune { operator, .. }) = &self;
        let session = operator.connect()?;
        let log = match self {
            Self::Show { .. } => session.retention().await?,
            Self::Hold { name, unseen, scope, .. } => {
                let (filter, log) = (scope.filter()?, session.retention().await?);
                log.hold(&name, filter, unseen).await?;
                log
            }
            Self::Release { name, .. } => {
                let log = session.retention().await?;
                if !log.release(&name).await? {
                    writeln!(io::stdout(), "The hold {name:?} was already released.")?;
                }
                log
            }
            Self::Prune { before, keep_days, .. } => {
                let today = Day::of(SystemTime::now());
                let before =
                    before.or(keep_days.map(|days| Day(today.0.saturating_sub(days)))).expect("clap needs one");
                // A mistyped year must not empty the log.
                if before > today {
                    return Err(BadInput(format!("--before {before} is in the future; today is {today}")).into());
                }
                let log = session.retention().await?;
                let done = log.prune(before, keep_days, |pruned| drop(writeln!(io::stdout(), "{pruned}"))).await?;
                done.notes.iter().try_for_each(|note| writeln!(io::stdout(), "{note}"))?;
                anyhow::ensure!(done.left.is_empty(), "the prune is done, but {}", done.left.join("; and "));
                log
            }
        };
        show(&log).await
    }
}

async fn show(log: &Retention<'_>) -> anyhow::Result<()> {
    let (states, ledger) = log.look().await?;
    let mut holds = Vec::from_iter(ledger.holds().map(|(_, name, filter)| (name, filter)));
    holds.sort_by_key(|(name, _)| *name);
    let out = &mut io::stdout().lock();
    for (shard, state) in states.iter().enumerate() {
        let oldest = state.oldest.map_or("no receipts".into(), |day| format!("receipts since {day}"));
        writeln!(out, "shard {shard}: {:.1} MB, {oldest}", state.bytes as f64 / 1e6)?;
    }
    Ok(holds.into_iter().try_for_each(|(name, filter)| writeln!(out, "hold {name:?}: {filter}"))?)
}
