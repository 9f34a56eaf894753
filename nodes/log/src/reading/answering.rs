//! Holding the shard to what an endpoint or a witness has seen of it.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::codec;
use alibi_directory::Former;
use alibi_replica::Unavailable;
use alibi_rpc::next_beat;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Reading, unavailable};
use crate::days::Span;
use crate::head::{Bookmark, Head};
use crate::machine::starts_with;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An audit does not wait for this.
const DEPOSITS_EVERY: Duration = Duration::from_secs(10);
pub const ARCHIVE_TIME: Duration = Duration::from_secs(100);

impl Reading {
    /// The spans of a bookmark that this replica neither has, nor has recorded as lost. It may read the archive for so long.
    pub(super) async fn lacking(
        &self,
        bookmark: &Bookmark,
        patience: Option<Duration>,
    ) -> Result<Vec<Span>, Unavailable> {
        self.in_service()?;
        let has_tree = match self.replica.local(|log| log.recalls_tree_of(&bookmark.head))? {
            Some(known) => known,
            None => self.has_tree_in_files(&bookmark.head, patience).await?,
        };
        self.replica.local(|log| log.lacking(&bookmark.head, bookmark.missing, has_tree))
    }

    async fn has_tree_in_files(&self, head: &Head, patience: Option<Duration>) -> Result<bool, Unavailable> {
        let (replica, own) = (self.replica.clone(), head.clone());
        let compare = spawn_blocking(move || replica.local(|log| log.has_tree_of(&own)));
        let known = self.replica.unless_reads_hang(compare).await?.or(Err(Unavailable::CatchingUp))??;
        if let Some(known) = known.map_err(|why| unavailable(&why))? {
            return Ok(known);
        }
        let (head, patience) = (head.clone(), patience.ok_or(Unavailable::CatchingUp)?);
        let read = timeout(patience, self.with_view(head.tree.size, move |view| starts_with(view, &head))).await;
        read.or(Err(Unavailable::CatchingUp))??.or(Err(Unavailable::CatchingUp))
    }

    /// As leader, records all that the shard lacks of a bookmark.
    pub async fn answer_for(&self, bookmark: &Bookmark, patience: Option<Duration>) -> Result<(), Unavailable> {
        let record = async || {
            let spans = self.lacking(bookmark, patience).await?;
            let is_of_this_epoch = Some(bookmark.epoch) >= self.replica.epoch();
            self.replica.local(|log| log.record_of_loss(&bookmark.head, spans, is_of_this_epoch))
        };
        if record().await?.is_some() {
            // A new leader may have yet to apply it, and a deposed one never will.
            self.replica.read(|_| ()).await?;
            if let Some(command) = record().await? {
                self.replica.propose(&command).await?;
            }
        }
        Ok(())
    }

    pub(super) fn doubts(&self) -> Vec<Bookmark> {
        let (epoch, heads) =
            (self.replica.epoch().unwrap_or_default(), self.replica.local(|log| log.doubts.lock().clone()));
        heads.into_iter().flatten().map(|head| Bookmark { signature: None, epoch, head, missing: 0 }).collect()
    }

    /// What the endpoints that the directory has forgotten or revoked have left.
    pub(super) async fn former(&self) -> Result<Former<Bookmark>, Unavailable> {
        let all = self.directory.former_endpoints(self.shard).await.or(Err(Unavailable::CatchingUp))?;
        let decode =
            |(shard, bytes): &(u16, Vec<u8>)| Ok((*shard, codec::decode(bytes).or(Err(Unavailable::CatchingUp))?));
        Ok(Former {
            bookmarks: all.bookmarks.iter().map(decode).collect::<Result<_, Unavailable>>()?,
            unheard: all.unheard,
        })
    }

    pub async fn answer_for_deposits(self: Arc<Self>) {
        let mut answered = Vec::new();
        loop {
            next_beat(DEPOSITS_EVERY).await;
            if self.replica.leading().is_err() {
                answered.clear();
                continue;
            }
            for (shard, bookmark) in self.former().await.map(|former| former.bookmarks).unwrap_or_default() {
                if shard == self.shard
                    && !answered.contains(&bookmark)
                    && self.answer_for(&bookmark, Some(ARCHIVE_TIME)).await.is_ok()
                {
                    tracing::info!("this shard has answered for a bookmark that a former endpoint left");
                    answered.push(bookmark);
                }
            }
        }
    }

    pub async fn settle_doubts(self: Arc<Self>) {
        loop {
            next_beat(LOOK_EVERY).await;
            for doubt in self.doubts() {
                if self.answer_for(&doubt, Some(ARCHIVE_TIME)).await.is_ok() {
                    let _ = self.replica.local(|log| log.doubts.lock().retain(|head| *head != doubt.head));
                }
            }
        }
    }
}
