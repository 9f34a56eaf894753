//! A reporter's sealed items and her editors' replies: the [`Outbox`] and the [`Mailbox`].

mod asking;
mod collecting;
mod counting;
mod entry;
mod fetched;
mod keeping;
mod mailbox;
mod outbox;
mod proved;
mod record;
mod removing;
mod room;
mod roster;
mod round;
mod sending;
mod state;

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use alibi_proof::Waiver;
use alibi_protocol::mail::ItemId;
use alibi_records::masthead::Masthead;
use alibi_records::word::Fall;
use anyhow::Context;

pub(crate) use alibi_client::forbid_also;
pub use alibi_records::verdict::Facts;
pub use asking::Unjudged;
pub use collecting::Collected;
pub use entry::Item;
pub use fetched::{Fallen, Fetched};
pub use keeping::Keeping;
pub use mailbox::{Mailbox, Reply};
pub use outbox::{Listing, Outbox};
pub use record::{Record, Recorded, Slip};
pub use removing::{Reach, Removed};
pub use roster::ask as ask_for_roster;
pub use sending::{Sent, Stuck};
pub use state::{Shown, State};

use crate::transfer::upload::Progress;
use crate::transfer::{Allowance, Line};
use alibi_client::{Profile, Reporter};

/// The program on whose behalf they work: a command, or a page.
pub trait Host {
    /// Starts a session, and fails unless payload can leave.
    fn connect(&self, reporter: &Reporter, profile: Profile) -> impl Future<Output = anyhow::Result<Line>>;

    /// The count against her `--stop-after`. A command that makes several calls gives each the same.
    fn allowance(&self) -> Allowance {
        Allowance::default()
    }

    /// Ends, as often as it is called, once she wants to stop. Dropping their work instead would leave a session with no count.
    fn stopped(&self) -> impl Future<Output = ()>;

    /// Ends when she wants [`Outbox::watch`] to wait no longer.
    fn hurried(&self) -> impl Future<Output = ()> {
        std::future::pending()
    }

    /// Several items may be on their way at once.
    fn tell(&self, item: &Item, news: News<'_>);

    /// A session that only asked has waived this, by her consent for an item or for her replies.
    fn tell_waived(&self, _: &Waiver) {}

    /// Their bureau has said whether it still has these stored items, or could not be asked.
    fn tell_asked(&self, _: &[Item], _failure: Option<&anyhow::Error>) {}
}

pub enum News<'a> {
    /// It is about to leave, as a parcel of this many bytes.
    Leaving(&'a Masthead, u64),
    Progress(Progress, &'a Line),
    /// The inbox has stored it, and only the log is still waited for.
    Arrived(&'a Line),
    Stored(&'a Sent),
    /// The attempt has broken off with all of it handed over, and no answer.
    MayHaveArrived,
    /// It did not go, or its bureau could not be asked about it. It stays in the outbox.
    Delayed(&'a anyhow::Error),
    /// Its bureau has no sound copy of it, or has left the network, so it goes again.
    Lost,
    /// None of its story's editors can open it, so it goes again.
    Orphaned,
    /// The operator has disowned an anchor that timed it, or may have.
    Disowned(Fall),
    /// More of its policy is [waived](Item::waived), or her date was ahead of the log's when she sealed it. So it has a new
    /// tag, and no longer this id.
    Renamed(ItemId),
    /// An editor has it, but her copy stays.
    Kept(Keeping),
    /// An editor has it, two keys can open it, and it has left the outbox.
    Fetched,
}

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

async fn unless_stopped<T>(host: &impl Host, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        () = host.stopped() => Err(Interrupted.into()),
        done = work => done,
    }
}

async fn pause(host: &impl Host, time: Duration) -> Result<(), Interrupted> {
    tokio::time::timeout(time, host.stopped()).await.map_or(Ok(()), |()| Err(Interrupted))
}

/// A mark is an empty file, so it needs no lock. One whose folder is gone is not needed.
fn set_mark(path: &Path, is_set: bool) -> anyhow::Result<()> {
    let changed = match is_set {
        _ if path.try_exists().is_ok_and(|is_there| is_there == is_set) => Ok(()),
        true => alibi_base::files::write_durably(path, &[]),
        false => fs::remove_file(path),
    };
    unless_gone(changed).with_context(|| path.display().to_string())
}

/// For a mark that forbids something. Only "not found" lifts it.
fn forbids(mark: &Path) -> bool {
    mark.try_exists().unwrap_or(true)
}

fn unless_gone<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|why| if why.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(why) })
}
