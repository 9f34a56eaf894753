//! `alibi inbox`.

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use alibi_base::plural::{counted, counted_as};
use alibi_inbox::{Guests, Store, backup};

use super::listening::{GuestArgs, LISTEN};
use super::service::{check_owner, own_home};

/// Enough for a span of a parcel.
const REUSED_BYTES: i32 = 2 << 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a bureau's inbox, the service that stores reporters' messages and files
    #[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
    Inbox {
        #[command(subcommand)]
        task: Option<Task>,
        /// Where to store them; it is made if need be
        #[arg(long, value_name = "DIR", required = true)]
        folder: Option<PathBuf>,
        /// A file that lists more stores, folders or S3 buckets, all at the bureau
        #[arg(long, value_name = "FILE")]
        stores: Option<PathBuf>,
        /// The address that the endpoint lists for its `inbox` service
        #[arg(long, value_name = "IP:PORT", default_value = LISTEN)]
        listen: SocketAddr,
        #[command(flatten)]
        guests: GuestArgs,
    },
}

#[derive(clap::Subcommand)]
pub enum Task {
    /// Add all that an inbox has stored to a backup, which must stay at the bureau; the inbox may be running
    Backup {
        #[command(flatten)]
        inbox: Whereabouts,
        /// An empty folder, or an earlier backup
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
    },
    /// Give an inbox's stores all that a backup has and they have lost; the inbox may be running
    Restore {
        #[command(flatten)]
        inbox: Whereabouts,
        /// The backup
        #[arg(long, value_name = "DIR")]
        from: PathBuf,
    },
    /// Delete messages and files from every store of an inbox, so that they count as removed and not as lost
    Remove {
        #[command(flatten)]
        inbox: Whereabouts,
        /// Each as `messages/NAME` or `files/ID`, or by its path in a store
        #[arg(value_name = "ITEM", required = true)]
        items: Vec<String>,
    },
    /// List the messages and files that were stored through an endpoint, and are now in no store
    Lost {
        /// The endpoint's home folder
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// Give them up, so that `alibi status` no longer fails for them
        #[arg(long)]
        accept: bool,
    },
}

#[derive(clap::Args)]
pub struct Whereabouts {
    /// The inbox's folder
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
    /// The file that lists its other stores
    #[arg(long, value_name = "FILE")]
    stores: Option<PathBuf>,
}

impl Whereabouts {
    fn check_owner(&self) -> Result<(), alibi_base::BadInput> {
        let messages = self.folder.join("messages");
        check_owner(&self.folder, if messages.exists() { &messages } else { &self.folder })
    }
}

pub fn run(Command::Inbox { task, folder, stores, listen, guests }: Command) -> anyhow::Result<ExitCode> {
    if let Some(task) = task {
        return task.run();
    }
    alibi_net::memory::return_freed(REUSED_BYTES);
    let store = Store::open_with(&folder.expect("it is required without a task"), stores.as_deref())?;
    let guests = Guests { users: guests.allow_user, hosts: guests.allow };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (address, serving) = alibi_inbox::serve(store, listen, guests)?;
        tracing::info!(%address, "inbox started");
        match serving.await {}
    })
}

fn tell_of_removed(count: u64) -> std::io::Result<()> {
    if count > 0 {
        let items_were = counted_as(count, "item that was", "items that were");
        let advice = "`alibi inbox remove`, with the backup as --folder, destroys those";
        writeln!(stdout(), "The backup also has {items_were} removed, which no restore brings back: {advice}.")?;
    }
    Ok(())
}

impl Task {
    fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Backup { inbox, to } => {
                let done = backup::back_up(&inbox.folder, inbox.stores.as_deref(), &to)?;
                let (held, new) = (counted(done.held, "item"), counted_as(done.copied, "is", "are"));
                writeln!(stdout(), "The backup holds {held}, of which {new} new.")?;
                tell_of_removed(done.removed)?;
                anyhow::ensure!(
                    done.changed.is_empty(),
                    "it lacks {}, whose every copy is changed or damaged. Restore another backup, or else accept the \
                     loss with `alibi inbox lost --accept`: {}",
                    counted(done.changed.len(), "item"),
                    Vec::from_iter(done.changed.iter().map(ToString::to_string)).join(" ")
                );
            }
            Self::Restore { inbox, from } => {
                inbox.check_owner()?;
                let done = backup::restore(&inbox.folder, inbox.stores.as_deref(), &from)?;
                let (held, copies) = (counted(done.held, "item"), counted_as(done.copied, "copy", "copies"));
                writeln!(stdout(), "Every store has the backup's {held}, after {copies}.")?;
                tell_of_removed(done.removed)?;
            }
            Self::Remove { inbox, items } => {
                inbox.check_owner()?;
                let removed = alibi_inbox::remove(&inbox.folder, inbox.stores.as_deref(), &items)?;
                let whence = if inbox.stores.is_some() { "every store" } else { "that folder" };
                writeln!(stdout(), "Removed {} from {whence}.", counted(removed, "item"))?;
            }
            Self::Lost { home, accept } => {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let lost = runtime.block_on(alibi_endpoint::lost_items(&own_home(home)?, accept))?;
                lost.names.iter().try_for_each(|name| writeln!(stdout(), "{name}"))?;
                let items_are = counted_as(lost.names.len(), "item is", "items are");
                let found = match (lost.names.len(), lost.may_be_more) {
                    (0, false) => None,
                    (0, true) => {
                        Some("items may be lost, but neither the roll nor the witnesses have their names".into())
                    }
                    (_, false) => Some(format!("{items_are} lost")),
                    (_, true) => Some(format!("at least {items_are} lost, and this list may not be whole")),
                };
                match found {
                    None => eprintln!("Nothing is lost."),
                    Some(found) if accept => eprintln!("Their loss is accepted: {found}."),
                    Some(found) => anyhow::bail!("{found}; `--accept` gives them up"),
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
