//! A log replica's copy of the ledger.

use parking_lot::Mutex;

use super::{Follower, TIMEOUT};
use crate::Error;
use crate::calls::GetEntries;
use crate::retention::Ledger;

#[derive(Default)]
pub(super) struct Entries {
    ledger: Mutex<Ledger>,
    /// The directory's position and mark at the newest read of the view.
    heard: Mutex<(u64, u64)>,
    /// Its mark at the last fetch.
    fetched: tokio::sync::Mutex<Option<u64>>,
}

impl Entries {
    pub fn hear(&self, position: u64, mark: u64) {
        let mut heard = self.heard.lock();
        *heard = (position, mark).max(*heard);
    }
}

impl Follower {
    /// All that the directory had at the last read of the view. The first call asks it in any case.
    pub async fn ledger(&self) -> Result<Ledger, Error> {
        let Entries { ledger, heard, fetched } = &self.0.entries;
        let mut fetched = fetched.lock().await;
        if *fetched != Some(heard.lock().1) {
            let known = self.known_ledger().entries().map(|entry| entry.id).collect();
            let (mark, news) = self.0.group().call_any(&GetEntries(known), TIMEOUT).await?;
            ledger.lock().add(news);
            *fetched = Some(mark);
        }
        Ok(self.known_ledger())
    }

    /// As far as [`Self::ledger`] has fetched it.
    pub fn known_ledger(&self) -> Ledger {
        self.0.entries.ledger.lock().clone()
    }
}
