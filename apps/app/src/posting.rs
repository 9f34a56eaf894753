//! Sealing what the page posts: a line of JSON, and then the bytes of the files that it lists.

use std::collections::BTreeSet;
use std::io::{self, BufRead, Read};
use std::sync::Arc;

use alibi_client::mail::Outbox;
use alibi_client::{Profile, Reporter};
use alibi_parcel::Dropped;
use alibi_proof::Country;
use alibi_protocol::mail::ItemId;
use axum::body::{Body, Bytes};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::forecast::avoiding;
use crate::office::Office;

/// Room for the longest message and list of files.
pub const MAX_LETTER_BYTES: usize = 48 << 20;
/// A browser sends 16 kB at a time, which is too little to wake a thread for.
const BATCH_BYTES: usize = 1 << 19;
const BATCHES_QUEUED: usize = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Letter {
    story: String,
    message: String,
    /// As the page showed them when she posted, whatever another tab or a command has saved since.
    never: BTreeSet<Country>,
    /// Each one's path and size.
    files: Vec<(String, u64)>,
}

impl Letter {
    pub fn check<R>(self, bytes: R, reporter: &Reporter) -> anyhow::Result<(Dropped<R>, Profile)> {
        let profile = reporter.profile(avoiding(self.never, &reporter.settings), Some(self.story))?;
        Ok((Dropped::new(self.message, &self.files, bytes, &reporter.home)?, profile))
    }
}

pub async fn post(office: Arc<Office>, body: Body) -> anyhow::Result<ItemId> {
    let (reporter, (batches, mut queue)) = (office.reporter()?, mpsc::channel(BATCHES_QUEUED));
    let mut bytes = SyncIoBridge::new(StreamReader::new(stream::poll_fn(move |context| queue.poll_recv(context))));
    let seal = move || {
        let mut line = Vec::new();
        (&mut bytes).take(MAX_LETTER_BYTES as u64).read_until(b'\n', &mut line)?;
        let (dropped, profile) = serde_json::from_slice::<Letter>(&line)?.check(bytes, &reporter)?;
        Outbox::of(&reporter).post(dropped, &profile)
    };
    let (sealed, _) = tokio::join!(tokio::task::spawn_blocking(seal), gather(&office, body, batches));
    office.show(|view| view.sealed_bytes = 0);
    office.posted();
    Ok(sealed??.id)
}

/// The sealer knows how many bytes must come, so a body that breaks off need only end.
async fn gather(office: &Office, body: Body, batches: mpsc::Sender<io::Result<Bytes>>) -> Option<()> {
    let mut chunks = std::pin::pin!(body.into_data_stream().take_until(office.closing.cancelled()));
    let (mut batch, mut count) = (Vec::new(), 0);
    while let Some(Ok(chunk)) = chunks.next().await {
        batch.extend_from_slice(&chunk);
        if batch.len() >= BATCH_BYTES {
            count += batch.len() as u64;
            batches.send(Ok(Bytes::copy_from_slice(&batch))).await.ok()?;
            batch.clear();
            office.show(|view| view.sealed_bytes = count);
        }
    }
    batches.send(Ok(batch.into())).await.ok()
}
