//! Holding the shard to what an endpoint has seen of it.

use alibi_records::witness::WitnessSet;
use alibi_replica::Unavailable;

use super::Intake;
use crate::calls::{Open, Opened};
use crate::head::Bookmark;
use crate::machine::{Command, lacking};

impl Intake {
    pub async fn open(
        self,
        Open { bookmarks: shown, runs }: Open,
        witnesses: WitnessSet,
    ) -> Result<Opened, Unavailable> {
        let (replica, mut bookmarks) = (self.worker.replica.clone(), Vec::new());
        let filling = replica.fillings();
        replica.leading()?;
        for bookmark in shown {
            bookmarks.extend(self.answer_for(&bookmark).await.is_err().then_some(bookmark));
        }
        let answers = if runs.runs.is_empty() { Vec::new() } else { self.submit(runs).await? };
        let own = replica.epoch().map(|epoch| replica.local(|log| log.bookmark(epoch))).transpose()?;
        bookmarks.push(own.filter(|_| replica.fillings() == filling).ok_or(Unavailable::CatchingUp)?);
        Ok(Opened { answers, bookmarks, witnesses })
    }

    async fn answer_for(&self, bookmark: &Bookmark) -> Result<(), Unavailable> {
        let replica = &self.worker.replica;
        if !lacking(replica, bookmark).await?.is_empty() {
            // A new leader may have yet to apply it, and a deposed one never will.
            replica.read(|_| ()).await?;
            let is_restored = Some(bookmark.epoch) < replica.epoch();
            let note = if is_restored { Command::Compare } else { Command::GoneBack };
            replica.propose(&note(lacking(replica, bookmark).await?)).await?;
        }
        Ok(())
    }
}
