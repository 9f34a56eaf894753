//! What a follower has seen of the directory, and its files of that. No read of the directory waits for those.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::{checksummed, files};
use alibi_records::snapshot::SignedHead;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Bookmark;

const FORMAT: u32 = 1;
const WRITE_AGAIN: Duration = Duration::from_secs(10);
/// All anchors hear the same news at once, and may share disks. Each waits for up to this long for every other anchor,
/// so they write one after another, and the first does within about this time.
const SPREAD_EACH: Duration = Duration::from_millis(20);
const MOST_SPREAD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Memory {
    pub bookmark: watch::Sender<Bookmark>,
    /// The newest. It needs no trust, so even a directory that has forgotten this node goes by it.
    pub snapshot: watch::Sender<Option<SignedHead>>,
    pub anchors: Arc<AtomicU32>,
}

impl Memory {
    pub fn kept_in(data: &Path) -> Self {
        let anchors = Arc::default();
        Self {
            bookmark: kept(data.join("bookmark"), &anchors),
            snapshot: kept(data.join("last-snapshot"), &anchors),
            anchors,
        }
    }
}

trait Kept: Copy + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Whether to write it in the place of the one on disk.
    fn is_news(&self, kept: &Self) -> bool;

    /// Whether to do so even just after the last write.
    fn is_urgent(&self, kept: &Self) -> bool {
        self.is_news(kept)
    }
}

impl Kept for Bookmark {
    fn is_news(&self, kept: &Self) -> bool {
        self.trail != kept.trail
    }
}

impl Kept for Option<SignedHead> {
    fn is_news(&self, kept: &Self) -> bool {
        self != kept
    }

    fn is_urgent(&self, kept: &Self) -> bool {
        self.map(|it| it.head.anchors_root) != kept.map(|it| it.head.anchors_root)
    }
}

fn kept<T: Kept>(path: PathBuf, anchors: &Arc<AtomicU32>) -> watch::Sender<T> {
    let on_disk = read(&path);
    let (newest, changes) = watch::channel(on_disk);
    tokio::spawn(keep(changes, on_disk, path, anchors.clone()));
    newest
}

/// A file that is missing or damaged says nothing against the directory.
fn read<T: Kept>(path: &Path) -> T {
    let read =
        checksummed::read(FORMAT, path).inspect_err(|why| tracing::error!("{why}; this node goes on without it"));
    read.ok().flatten().unwrap_or_default()
}

async fn keep<T: Kept>(mut newest: watch::Receiver<T>, mut kept: T, path: PathBuf, anchors: Arc<AtomicU32>) {
    while newest.wait_for(|it| it.is_news(&kept)).await.is_ok() {
        let spread = MOST_SPREAD.min(SPREAD_EACH * anchors.load(Relaxed).saturating_sub(1));
        sleep(spread.mul_f64(rand::random())).await;
        let value = *newest.borrow();
        let (path, bytes) = (path.clone(), checksummed::encode(FORMAT, &value));
        let write = move || std::fs::create_dir_all(files::folder_of(&path)).and(files::write_durably(&path, &bytes));
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!(%error, "cannot note how far the directory has come");
            sleep(WRITE_AGAIN).await;
        } else {
            kept = value;
            drop(timeout(WRITE_AGAIN, newest.wait_for(|it| it.is_urgent(&kept))).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn keep_one(path: PathBuf) {
        let bookmark = Bookmark { position: 9, trail: crate::trail::Trail::from(5).end() };
        let (_, newest) = watch::channel(bookmark);
        keep(newest, Bookmark::default(), path, Arc::default()).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_bookmark_that_could_not_be_written_is_written_later() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("bookmark");
        std::fs::create_dir(&path).unwrap();
        let keeping = tokio::spawn(keep_one(path.clone()));
        sleep(WRITE_AGAIN / 2).await;
        std::fs::remove_dir(&path).unwrap();
        keeping.await.unwrap();
        assert_eq!(read::<Bookmark>(&path).position, 9);
    }

    #[tokio::test]
    async fn no_damage_to_a_kept_bookmark_makes_it_another() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("bookmark");
        keep_one(path.clone()).await;
        assert_eq!(read::<Bookmark>(&path).position, 9);
        let sound = std::fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, bytes).unwrap();
            assert_eq!(read::<Bookmark>(&path).position, 0);
        }
    }
}
