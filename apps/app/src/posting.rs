//! Sealing what the page posts: a letter, and then the bytes of the files that it lists.
//!
//! The bytes come in numbered parts, several at once, since a browser sends one request's body slowly.
//! A ticket is posted or withdrawn once, and keeps its outcome. So a page that has lost an answer can always learn it.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use alibi_newsroom::mail::Outbox;
use alibi_parcel::{Dropped, FILES};
use alibi_proof::Country;
use alibi_protocol::mail::ItemId;
use anyhow::Context;
use axum::body::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::forecast::avoiding;
use crate::office::Office;

/// Room for the longest message and list of files.
pub const MAX_LETTER_BYTES: usize = 48 << 20;
/// As in `page/compose.js`.
pub const PART_BYTES: usize = 4 << 20;
/// After this long with no part, the page is gone.
const PATIENCE: Duration = Duration::from_secs(120);
const BROKEN_OFF: &str = "the posting has broken off";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Letter {
    story: String,
    message: String,
    /// As the page showed them when she posted, whatever another tab or a command has saved since.
    never: BTreeSet<Country>,
    /// Her consent, for this item, to waive those that cannot be proved.
    #[serde(default)]
    anyway: bool,
    /// For each file or folder that she added, its files' paths and sizes.
    files: Vec<Vec<(String, u64)>>,
    /// An item in her outbox whose files go too.
    earlier: Option<ItemId>,
}

/// The items that are being sealed, or have been, by ticket.
#[derive(Default)]
pub struct Postings(Mutex<HashMap<u32, Posting>>);

#[derive(Clone)]
struct Posting {
    /// The number of the part that is next.
    turn: watch::Sender<u64>,
    steps: mpsc::Sender<Step>,
    outcome: watch::Receiver<Option<Result<ItemId, String>>>,
}

/// Nothing counts after the first that is no part.
enum Step {
    Part(Bytes),
    Post,
    Withdraw,
}

/// Returns a ticket. Nothing is posted until that is given to [`finish`].
pub fn begin(
    office: &Arc<Office>,
    Letter { story, message, never, anyway, mut files, earlier }: Letter,
) -> anyhow::Result<u32> {
    let (reporter, (steps, queue)) = (office.reporter()?, mpsc::channel(1));
    let next = stream::unfold((queue, office.closing.clone()), async |(mut queue, closing)| {
        let part = match closing.run_until_cancelled(timeout(PATIENCE, queue.recv())).await {
            Some(Ok(Some(Step::Part(part)))) => Ok(part),
            Some(Ok(Some(Step::Post))) => return None,
            _ => Err(io::Error::other(BROKEN_OFF)),
        };
        Some((part, (queue, closing)))
    });
    let mut profile = reporter.profile(avoiding(never, &reporter.settings), Some(story))?;
    profile.anyway = anyway.into();
    let (again, mut unsealed) = io::pipe()?;
    if let Some(id) = earlier {
        let mut parcel = Outbox::of(&reporter).parcel(id).context("your earlier item's files cannot go")?;
        let listed = parcel.cover().contents.files().iter();
        files.push(listed.map(|file| (file.path[FILES.len() + 1..].to_owned(), file.size)).collect());
        // Damage cuts the bytes short, and then nothing is posted.
        spawn_blocking(move || parcel.write_files(&mut unsealed));
    }
    let bytes = SyncIoBridge::new(StreamReader::new(Box::pin(next.fuse()))).chain(again);
    let dropped = Dropped::new(message, &files, bytes, &reporter.home)?;
    let (ticket, (told, outcome)) = (rand::random(), watch::channel(None));
    office.postings.0.lock().insert(ticket, Posting { turn: watch::Sender::new(0), steps, outcome });
    let office = office.clone();
    spawn_blocking(move || {
        let posted = Outbox::of(&reporter).post(dropped, &profile);
        office.show(|view| view.sealed_bytes = 0);
        office.posted();
        told.send_replace(Some(posted.map(|item| item.id).map_err(|why| format!("{why:#}"))));
    });
    Ok(ticket)
}

/// Waits for the parts before it. If the sealing has failed, [`finish`] says why.
pub async fn add(office: &Office, ticket: u32, number: u64, part: Bytes) -> anyhow::Result<()> {
    let Posting { turn, steps, .. } = office.postings.of(ticket)?;
    let mut turns = turn.subscribe();
    tokio::select! {
        _ = turns.wait_for(|next| *next == number) => {}
        () = steps.closed() => {}
    }
    steps.send(Step::Part(part)).await.ok().context(BROKEN_OFF)?;
    turn.send_replace(number + 1);
    office.show(|view| view.sealed_bytes = number * PART_BYTES as u64);
    Ok(())
}

/// It fails unless exactly the letter's bytes have come.
pub async fn finish(office: &Office, ticket: u32) -> anyhow::Result<ItemId> {
    office.postings.end(ticket, Step::Post).await
}

/// Returns the item if it is too late. Otherwise the ticket never posts one.
pub async fn withdraw(office: &Office, ticket: u32) -> Option<ItemId> {
    office.postings.end(ticket, Step::Withdraw).await.ok()
}

impl Postings {
    fn of(&self, ticket: u32) -> anyhow::Result<Posting> {
        self.0.lock().get(&ticket).cloned().context(BROKEN_OFF)
    }

    async fn end(&self, ticket: u32, last: Step) -> anyhow::Result<ItemId> {
        let Posting { steps, mut outcome, .. } = self.of(ticket)?;
        steps.send(last).await.ok();
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        outcome.context(BROKEN_OFF)?.map_err(anyhow::Error::msg)
    }
}
