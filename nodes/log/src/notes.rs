//! Small files with a checksum, by which a node testifies after a restart. Nothing waits for one to be synced.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use alibi_base::{Hash, codec, files};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

const RETRY_AFTER: Duration = Duration::from_secs(5);

pub async fn keep_synced(path: PathBuf, mut wanted: watch::Receiver<Vec<u8>>) {
    let mut is_due = wanted.changed().await.is_ok();
    while is_due {
        let (file, bytes) = (path.clone(), wanted.borrow_and_update().clone());
        let write = move || make_folder(&file).and_then(|()| files::write_durably(&file, &bytes));
        is_due = if let Ok(Err(why)) = spawn_blocking(write).await {
            tracing::warn!(%why, ?path, "cannot keep on disk what this node knows of a log shard");
            !matches!(timeout(RETRY_AFTER, wanted.changed()).await, Ok(Err(_)))
        } else {
            wanted.changed().await.is_ok()
        };
    }
}

pub fn make_folder(file: &Path) -> io::Result<()> {
    file.parent().map_or(Ok(()), fs::create_dir_all)
}

/// A damaged note counts as none, since it would fail the audits of a sound log.
pub fn read<T: Serialize + DeserializeOwned>(path: &Path) -> Option<T> {
    let ((value, sum), _) = codec::decode_prefix(&fs::read(path).ok()?).ok()?;
    (checksum(&value) == sum).then_some(value)
}

pub fn checked(value: &impl Serialize) -> Vec<u8> {
    codec::encode(&(value, checksum(value)))
}

fn checksum(value: &impl Serialize) -> Hash {
    Hash::of("alibi tidemark", value)
}
