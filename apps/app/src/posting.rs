//! Sealing what the page posts: a letter, and then the bytes of the files that it lists.
//!
//! The bytes come in numbered parts, several at once, since a browser sends one request's body slowly.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alibi_newsroom::mail::Outbox;
use alibi_parcel::Dropped;
use alibi_proof::Country;
use alibi_protocol::mail::ItemId;
use anyhow::Context;
use axum::body::Bytes;
use futures_util::stream;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, spawn_blocking};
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
    /// For each file or folder that she added, its files' paths and sizes.
    files: Vec<Vec<(String, u64)>>,
}

/// The items that are being sealed, by ticket.
#[derive(Default)]
pub struct Postings(Mutex<HashMap<u32, Posting>>);

struct Posting {
    /// The number of the part that is next.
    turn: watch::Sender<u64>,
    /// `None` ends them.
    parts: mpsc::Sender<Option<Bytes>>,
    sealed: JoinHandle<anyhow::Result<ItemId>>,
}

/// Returns a ticket. Nothing is posted until that is given to [`finish`].
pub fn begin(office: &Arc<Office>, Letter { story, message, never, files }: Letter) -> anyhow::Result<u32> {
    let (reporter, (parts, queue)) = (office.reporter()?, mpsc::channel(1));
    let next = stream::unfold((queue, office.closing.clone()), async |(mut queue, closing)| {
        let part = match closing.run_until_cancelled(timeout(PATIENCE, queue.recv())).await {
            Some(Ok(Some(Some(part)))) => Ok::<Bytes, _>(part),
            Some(Ok(Some(None))) => return None,
            _ => Err(io::Error::other(BROKEN_OFF)),
        };
        Some((part, (queue, closing)))
    });
    let profile = reporter.profile(avoiding(never, &reporter.settings), Some(story))?;
    let dropped = Dropped::new(message, &files, SyncIoBridge::new(StreamReader::new(Box::pin(next))), &reporter.home)?;
    let sealed = spawn_blocking(move || Ok(Outbox::of(&reporter).post(dropped, &profile)?.id));
    let ticket = rand::random();
    office.postings.0.lock().insert(ticket, Posting { turn: watch::Sender::new(0), parts, sealed });
    Ok(ticket)
}

/// Waits for the parts before it. If the sealing has failed, [`finish`] says why.
pub async fn add(office: &Office, ticket: u32, number: u64, part: Bytes) -> anyhow::Result<()> {
    let found = office.postings.0.lock().get(&ticket).map(|it| (it.turn.clone(), it.parts.clone()));
    let (turn, parts) = found.context(BROKEN_OFF)?;
    let mut turns = turn.subscribe();
    tokio::select! {
        _ = turns.wait_for(|next| *next == number) => {}
        () = parts.closed() => {}
    }
    parts.send(Some(part)).await.ok().context(BROKEN_OFF)?;
    turn.send_replace(number + 1);
    office.show(|view| view.sealed_bytes = number * PART_BYTES as u64);
    Ok(())
}

/// It fails unless exactly the letter's bytes have come.
pub async fn finish(office: &Office, ticket: u32) -> anyhow::Result<ItemId> {
    let Posting { parts, sealed, .. } = office.postings.0.lock().remove(&ticket).context(BROKEN_OFF)?;
    parts.send(None).await.ok();
    let sealed = sealed.await?;
    office.show(|view| view.sealed_bytes = 0);
    office.posted();
    sealed
}
