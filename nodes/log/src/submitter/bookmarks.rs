//! How far an endpoint has seen each shard come. A shard that has gone back with its witnesses is held to that.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::{checksummed, files};
use alibi_directory::Deposit;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::head::Bookmark;

const FORMAT: u32 = 1;
/// A disk that is full or hung must not stop the bureau, and memory has them meanwhile.
const WRITE_PATIENCE: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_secs(1);

/// Calls that overlap leave several of one shard, until the next shows them all.
type ByShard = BTreeMap<u16, Vec<Bookmark>>;

#[derive(Default)]
pub struct Bookmarks {
    /// With the number of changes since the start.
    kept: watch::Sender<(ByShard, u64)>,
    /// How many of those are on disk, if they have a file.
    written: OnceLock<watch::Receiver<u64>>,
}

impl Bookmarks {
    pub fn of(&self, shard: u16) -> Vec<Bookmark> {
        self.kept.borrow().0.get(&shard).cloned().unwrap_or_default()
    }

    /// With those of shards that the directory has forgotten, whose receipts no audit would look for.
    pub fn for_audit(&self, shard: u16, listed_shards: u16) -> Vec<Bookmark> {
        let forgotten = self.shards().into_iter().filter(|other| *other >= listed_shards && shard < listed_shards);
        forgotten.chain([shard]).flat_map(|shard| self.of(shard)).collect()
    }

    pub fn deposits(&self) -> Vec<Deposit> {
        let of = |shard| self.of(shard).into_iter().filter_map(move |bookmark| bookmark.into_deposit(shard));
        self.shards().into_iter().flat_map(of).collect()
    }

    /// Has it get bookmarks of a shard in which it has saved claims, although no session may have opened here.
    pub fn follow(&self, shard: u16) {
        self.kept.send_if_modified(|(all, _)| {
            all.entry(shard).or_default();
            false
        });
    }

    pub fn shards(&self) -> Vec<u16> {
        self.kept.borrow().0.keys().copied().collect()
    }

    /// Returns once that is on disk.
    pub async fn replace(&self, shard: u16, shown: &[Bookmark], given: Vec<Bookmark>) {
        self.kept.send_if_modified(|(all, changes)| {
            let own = all.entry(shard).or_default();
            let before = own.clone();
            own.retain(|bookmark| !shown.contains(bookmark) && !given.contains(bookmark));
            own.extend(given);
            *changes += u64::from(*own != before);
            *own != before
        });
        let needed = self.kept.borrow().1;
        if let Some(mut written) = self.written.get().cloned() {
            let _ = timeout(WRITE_PATIENCE, written.wait_for(|written| *written >= needed)).await;
        }
    }

    /// Takes those of a file, and keeps that up to date.
    pub fn keep_in(&self, path: PathBuf) {
        match checksummed::read(FORMAT, &path) {
            Ok(all) => self.kept.send_modify(|kept| kept.0 = all.unwrap_or_default()),
            Err(why) => tracing::error!("{why}; this node goes on without it"),
        }
        let (mut kept, written, path) = (self.kept.subscribe(), watch::Sender::new(0), Arc::new(path));
        self.written.get_or_init(|| written.subscribe());
        tokio::spawn(async move {
            while let Ok((all, changes)) = kept.wait_for(|it| it.1 > *written.borrow()).await.map(|it| it.clone()) {
                let (path, bytes) = (path.clone(), checksummed::encode(FORMAT, &all));
                let write =
                    move || std::fs::create_dir_all(files::folder_of(&path)).and(files::write_durably(&path, &bytes));
                if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                    tracing::warn!(%error, "cannot note how far the log has come");
                    sleep(RETRY).await;
                } else {
                    written.send_replace(changes);
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use alibi_records::receipts::tree::TreeHead;

    use super::*;
    use crate::Head;

    fn bookmark(size: u64) -> Bookmark {
        let tree = TreeHead { size, root: alibi_base::Hash::ZERO };
        let head = Head { tree, whole_tiles: tree, spans: Vec::new(), hold_changes: 0 };
        Bookmark { signature: None, epoch: Default::default(), head, missing: 0 }
    }

    #[tokio::test]
    async fn an_audit_is_shown_each_bookmark_that_no_listed_shard_has_answered_for() {
        let bookmarks = Bookmarks::default();
        for (shard, shown, given) in [(0, 0, 1), (0, 1, 2), (0, 1, 3), (1, 0, 4)] {
            bookmarks.replace(shard, &[bookmark(shown)], vec![bookmark(given)]).await;
        }
        assert_eq!(bookmarks.for_audit(0, 2), [2, 3].map(bookmark));
        assert_eq!(bookmarks.for_audit(0, 1), [4, 2, 3].map(bookmark));
    }
}
