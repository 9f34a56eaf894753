//! A log replica's copy of the ledger.

use std::time::Duration;

use alibi_base::PublicKey;
use parking_lot::Mutex;

use super::{Follower, TIMEOUT};
use crate::Error;
use crate::calls::{GetEntries, Merge};
use crate::retention::Ledger;

const IN_TOUCH: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Entries {
    ledger: Mutex<Ledger>,
    /// The directory's position and mark at the newest read of the view.
    heard: Mutex<(u64, u64)>,
    /// Its mark at the last fetch.
    fetched: tokio::sync::Mutex<Option<u64>>,
    /// Its mark, that of both copies together, and the operator's key, when it was last given entries.
    given: Mutex<Option<(u64, u64, PublicKey)>>,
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
        let Entries { ledger, heard, fetched, .. } = &self.0.entries;
        let mut fetched = fetched.lock().await;
        if *fetched != Some(heard.lock().1) {
            let known = self.known_ledger().entries().map(|entry| entry.id).collect();
            let (mark, news) = self.0.group().call_any(&GetEntries(known), TIMEOUT).await?;
            ledger.lock().add(news);
            *fetched = Some(mark);
        }
        Ok(self.known_ledger())
    }

    /// Gives the directory all that it may lack of a shard's copy, as after a restore. It takes only what that key has signed.
    pub async fn give_back(&self, own: &Ledger, operator: PublicKey) -> Result<(), Error> {
        let heard = self.0.entries.heard.lock().1;
        // A closed directory gives no view.
        if own.entries().next().is_none() || heard == own.mark() && self.is_fresher_than(IN_TOUCH) {
            return Ok(());
        }
        let known = own.entries().map(|entry| entry.id).collect();
        let (mark, news) = self.0.group().call_any(&GetEntries(known), TIMEOUT).await?;
        let mut both = own.clone();
        both.add(news);
        let tried = Some((mark, both.mark(), operator));
        if mark != both.mark() && *self.0.entries.given.lock() != tried {
            for mut entries in own.batches_beyond(&Ledger::default()) {
                entries.retain(|entry| entry.is_signed(&[operator]));
                self.0.group().call(&Merge(entries), TIMEOUT).await?;
            }
            *self.0.entries.given.lock() = tried;
        }
        Ok(())
    }

    /// As far as [`Self::ledger`] has fetched it.
    pub fn known_ledger(&self) -> Ledger {
        self.0.entries.ledger.lock().clone()
    }
}
