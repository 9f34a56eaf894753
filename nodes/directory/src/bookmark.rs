//! How far a follower has read, in a form by which the directory can tell that it has lost some of that.
//!
//! A position alone cannot show it, since a directory on old disks comes to the same position again by other events.

use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::{checksummed, files};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::state::State;
use crate::trail::Footprint;

const FORMAT: u32 = 1;
const WRITE_AGAIN: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bookmark {
    pub(crate) position: u64,
    trail: Footprint,
}

impl Bookmark {
    pub(crate) fn of(state: &State) -> Self {
        Self { position: state.view.position, trail: state.trail.end() }
    }

    /// Nodes are told only what is witnessed, so none has a position that the last restore leapt over.
    pub(crate) fn is_lost_to(&self, state: &State) -> bool {
        if self.position > state.leapt_to {
            return !state.trail.has(self.trail);
        }
        state.leapt_from.is_some_and(|from| from < self.position && self.position < state.leapt_to)
    }

    /// A file that is missing or damaged says nothing against the directory.
    pub(crate) fn read(path: &Path) -> Self {
        let read =
            checksummed::read(FORMAT, path).inspect_err(|why| tracing::error!("{why}; this node goes on without it"));
        read.ok().flatten().unwrap_or_default()
    }

    /// Writes the newest after each order or joining. No read of the directory waits for that.
    pub(crate) async fn keep(mut newest: watch::Receiver<Self>, path: PathBuf) {
        let mut kept = Self::read(&path).trail;
        while let Ok(bookmark) = newest.wait_for(|it| it.trail != kept).await.map(|it| *it) {
            let (path, bytes) = (path.clone(), checksummed::encode(FORMAT, &bookmark));
            let write =
                move || std::fs::create_dir_all(files::folder_of(&path)).and(files::write_durably(&path, &bytes));
            match tokio::task::spawn_blocking(write).await {
                Ok(Err(error)) => {
                    tracing::warn!(%error, "cannot note how far the directory has come");
                    tokio::time::sleep(WRITE_AGAIN).await;
                }
                _ => kept = bookmark.trail,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_bookmark_that_could_not_be_written_is_written_later() {
        let folder = tempfile::tempdir().unwrap();
        let (path, trail) = (folder.path().join("bookmark"), crate::trail::Trail::from(5).end());
        std::fs::create_dir(&path).unwrap();
        let keeping = tokio::spawn(Bookmark::keep(watch::channel(Bookmark { position: 9, trail }).1, path.clone()));
        tokio::time::sleep(WRITE_AGAIN / 2).await;
        std::fs::remove_dir(&path).unwrap();
        keeping.await.unwrap();
        assert_eq!(Bookmark::read(&path).position, 9);
    }

    #[tokio::test]
    async fn no_damage_to_a_kept_bookmark_makes_it_another() {
        let folder = tempfile::tempdir().unwrap();
        let (path, trail) = (folder.path().join("bookmark"), crate::trail::Trail::from(5).end());
        let (_, newest) = watch::channel(Bookmark { position: 9, trail });
        Bookmark::keep(newest, path.clone()).await;
        assert_eq!(Bookmark::read(&path).position, 9);
        let sound = std::fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, bytes).unwrap();
            assert_eq!(Bookmark::read(&path).position, 0);
        }
    }
}
