//! How far an endpoint has seen each shard come. A shard that has gone back with its witnesses is held to that.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::{checksummed, files};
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
        let read = std::fs::read(&path).and_then(|it| checksummed::decode(FORMAT, &it).map_err(std::io::Error::other));
        match read {
            Ok(all) => self.kept.send_modify(|kept| kept.0 = all),
            Err(why) if why.kind() == ErrorKind::NotFound => {}
            Err(why) => tracing::error!(
                "{}; until its next save, only the witnesses know how far the log has come",
                files::blame(&path, why)
            ),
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
