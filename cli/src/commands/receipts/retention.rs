//! `alibi retention`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use alibi_base::{BadInput, Home};
use alibi_log::Shards;
use alibi_log::calls::Retain;
use alibi_records::Network;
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
    /// The operator's folder, with identity.key and network.toml
    #[arg(long, env = "ALIBI_OPERATOR", default_value = "alibi-network")]
    home: PathBuf,
}

impl Operator {
    async fn connect(self) -> anyhow::Result<Shards> {
        let home = Home::new(self.home);
        let (network, identity) = (Network::of(&home)?, home.identity()?);
        if !network.operator_keys.contains(&identity.public()) {
            return Err(BadInput::new("this folder's identity.key is not one of network.toml's operator_keys").into());
        }
        Shards::find(&network, &identity).await
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        let shards = match self {
            Self::Show { operator } => operator.connect().await?,
            Self::Hold { name, operator, scope } => {
                let (filter, shards) = (scope.filter()?, operator.connect().await?);
                if let Some(held) = shards.holds().await?.get(&name).filter(|held| **held != filter) {
                    return Err(BadInput(format!("the hold {name:?} is already on {held}; choose another name")).into());
                }
                shards.retain(&Retain::Hold { name, filter }).await?;
                shards
            }
            Self::Release { name, operator } => {
                let shards = operator.connect().await?;
                if !shards.holds().await?.contains_key(&name) {
                    return Err(BadInput(format!("there is no hold called {name:?}")).into());
                }
                shards.retain(&Retain::Release { name }).await?;
                shards
            }
            Self::Prune { before, keep_days, operator } => {
                let today = Day::of(SystemTime::now());
                let before =
                    before.or(keep_days.map(|days| Day(today.0.saturating_sub(days)))).expect("clap needs one");
                // A mistyped year must not empty the log.
                if before > today {
                    return Err(BadInput(format!("--before {before} is in the future; today is {today}")).into());
                }
                let shards = operator.connect().await?;
                shards.prune(before, |record| drop(writeln!(io::stdout(), "{}", record.pruned))).await?;
                shards
            }
        };
        show(&shards).await
    }
}

async fn show(shards: &Shards) -> anyhow::Result<()> {
    let (states, holds) = (shards.retain(&Retain::Look).await?, shards.holds().await?);
    let out = &mut io::stdout().lock();
    for (shard, state) in states.iter().enumerate() {
        let oldest = state.oldest.map_or("no receipts".into(), |day| format!("receipts since {day}"));
        writeln!(out, "shard {shard}: {:.1} MB, {oldest}", state.bytes as f64 / 1e6)?;
    }
    Ok(holds.iter().try_for_each(|(name, filter)| writeln!(out, "hold {name:?}: {filter}"))?)
}
