//! An endpoint's record of how far each shard has come, by which it [bears witness](crate::witness).

use std::fs;
use std::path::PathBuf;

use alibi_base::{Hash, codec, files};
use alibi_directory::Tidemark;
use tokio::task::spawn_blocking;

/// A folder with one file for each shard, named by its number.
#[derive(Clone)]
pub struct Marks(pub PathBuf);

impl Marks {
    pub fn shards(&self) -> Vec<u16> {
        let files = self.0.read_dir().into_iter().flatten().flatten();
        files.filter_map(|file| file.file_name().to_str()?.parse().ok()).collect()
    }

    /// A damaged mark counts as none, since it would make a sound shard record a loss.
    pub async fn read(&self, shard: u16) -> Option<Tidemark> {
        let path = self.0.join(shard.to_string());
        let bytes = spawn_blocking(move || fs::read(path)).await.ok()?.ok()?;
        codec::decode(&bytes).ok().filter(|(mark, sum)| checksum(mark) == *sum).map(|(mark, _)| mark)
    }

    /// Saving receipts goes on if this fails.
    pub async fn write(&self, shard: u16, mark: Tidemark) {
        let (folder, bytes) = (self.0.clone(), codec::encode(&(mark, checksum(&mark))));
        let write = move || {
            fs::create_dir_all(&folder)?;
            files::write_durably(&folder.join(shard.to_string()), &bytes)
        };
        if let Ok(Err(why)) = spawn_blocking(write).await {
            tracing::warn!(%why, shard, "cannot keep a log shard's mark on disk");
        }
    }
}

fn checksum(mark: &Tidemark) -> Hash {
    Hash::of("alibi tidemark", mark)
}
