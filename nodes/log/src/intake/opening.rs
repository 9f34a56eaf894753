//! Openings, with which an endpoint shows its bookmarks and gets a new one.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_records::witness::WitnessSet;
use alibi_replica::Unavailable;

use super::Intake;
use crate::calls::{Open, Opened};
use crate::reading::Reading;

/// For a call with no runs. An opening never waits for the archive.
const ARCHIVE_TIME: Duration = Duration::from_secs(5);

impl Intake {
    pub async fn open(
        self,
        log: Arc<Reading>,
        endpoint: PublicKey,
        Open { bookmarks: shown, runs }: Open,
        witnesses: WitnessSet,
    ) -> Result<Opened, Unavailable> {
        let (replica, mut bookmarks) = (self.worker.replica.clone(), Vec::new());
        let filling = replica.fillings();
        replica.leading()?;
        let patience = runs.runs.is_empty().then_some(ARCHIVE_TIME);
        for bookmark in shown {
            bookmarks.extend(log.answer_for(&bookmark, patience).await.is_err().then_some(bookmark));
        }
        let answers = if runs.runs.is_empty() { Vec::new() } else { self.submit(runs).await? };
        let own = replica.epoch().map(|epoch| replica.local(|log| log.bookmark(epoch))).transpose()?;
        let own = own.flatten().filter(|_| replica.fillings() == filling).ok_or(Unavailable::CatchingUp)?;
        bookmarks.push(own.given_to(endpoint, log.shard, &log.signing_key));
        Ok(Opened { answers, bookmarks, witnesses })
    }
}
