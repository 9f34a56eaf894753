//! Sealing what the page posts: a line of JSON, and then the bytes of the files that it lists.

use std::collections::BTreeSet;
use std::io::{self, BufRead, Read};
use std::sync::Arc;

use alibi_client::mail::Outbox;
use alibi_client::{Profile, Reporter};
use alibi_parcel::Dropped;
use alibi_proof::Country;
use alibi_protocol::mail::ItemId;
use axum::body::Body;
use futures_util::{StreamExt, TryStreamExt};
use serde::Deserialize;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::forecast::avoiding;
use crate::office::Office;

/// Room for the longest message and list of files.
pub const MAX_LETTER_BYTES: usize = 48 << 20;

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
    let (reporter, shown, mut count) = (office.reporter()?, office.clone(), 0);
    let chunks = body.into_data_stream().take_until(office.closing.clone().cancelled_owned());
    let chunks = chunks.map_err(io::Error::other).inspect_ok(move |chunk| {
        count += chunk.len() as u64;
        shown.show(|view| view.sealed_bytes = count);
    });
    let mut bytes = SyncIoBridge::new(StreamReader::new(Box::pin(chunks)));
    let seal = move || {
        let mut line = Vec::new();
        (&mut bytes).take(MAX_LETTER_BYTES as u64).read_until(b'\n', &mut line)?;
        let (dropped, profile) = serde_json::from_slice::<Letter>(&line)?.check(bytes, &reporter)?;
        Outbox::of(&reporter).post(dropped, &profile)
    };
    let sealed = tokio::task::spawn_blocking(seal).await?;
    office.show(|view| view.sealed_bytes = 0);
    office.posted();
    Ok(sealed?.id)
}
