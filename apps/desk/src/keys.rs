//! The keys to a parcel that were handed to her.
//!
//! She keeps one of her own, sealed to herself. A bureau that goes back to a backup loses the others, and their givers may
//! have left by then. It may lose a parcel's release too, so she notes each one that she sees.

use std::path::PathBuf;

use alibi_base::{checksummed, files};
use alibi_parcel::{CoverKey, Unopened, make_folder};
use alibi_protocol::mail::custody::Custody;
use alibi_protocol::mail::{Ask, Held};
use anyhow::anyhow;
use futures_util::future::join_all;
use tokio::task::spawn_blocking;

use crate::{Bureau, Desk};

const VERSION: u32 = 1;

#[derive(Clone, Default)]
pub struct Keys {
    read: Vec<Vec<u8>>,
    /// Why another cannot be read.
    unread: Option<String>,
}

impl Keys {
    /// One that could not be read matters only if nothing else opens the parcel, which is then not called somebody else's.
    pub fn open<T>(&self, open: impl FnOnce(&[Vec<u8>]) -> Result<T, Unopened>) -> anyhow::Result<T> {
        match (open(&self.read), &self.unread) {
            (Err(Unopened::NotYours), Some(why)) => Err(anyhow!("cannot read your key to it: {why}")),
            (opened, _) => Ok(opened?),
        }
    }

    fn add(&mut self, key: Result<Option<Vec<u8>>, impl ToString>) {
        match key {
            Ok(key) => self.read.extend(key),
            Err(why) => self.unread = Some(why.to_string()),
        }
    }
}

impl Desk {
    pub(crate) async fn keys_to(&self, bureau: &Bureau, Custody { parcel, listed }: Custody<'_>) -> Keys {
        let (holder, mut keys) = (self.identity.public(), Keys::default());
        keys.add(checksummed::read(VERSION, &self.key_path(parcel)));
        let hers = listed.iter().filter(|key| parcel.is_opened_by(&key.label, &holder));
        for key in join_all(Vec::from_iter(hers.map(|key| bureau.read(Ask::Read { file: key.file, offset: 0 })))).await
        {
            keys.add(key.map(Some));
        }
        keys
    }

    pub(crate) async fn cover_key(&self, bureau: &Bureau, custody: Custody<'_>) -> anyhow::Result<CoverKey> {
        let lock = bureau.read(Ask::ReadLock { story: custody.parcel.label.shelf, file: custody.parcel.file });
        let (lock, keys) = tokio::join!(lock, self.keys_to(bureau, custody));
        let lock = lock?;
        keys.open(|keys| CoverKey::of(&lock, &self.identity, keys))
    }

    pub(crate) async fn keep_key(&self, parcel: Held, key: CoverKey) -> anyhow::Result<()> {
        let (path, bytes) =
            (self.key_path(parcel), checksummed::encode(VERSION, &key.seal_to(self.identity.public())?));
        let write = move || {
            let written = make_folder(files::folder_of(&path)).and_then(|()| files::write_durably(&path, &bytes));
            written.map_err(|why| files::blame(&path, why))
        };
        Ok(spawn_blocking(write).await??)
    }

    /// Whether it has a release, or had one that its bureau has since lost. Each fetch notes it, so the note is not synced.
    pub(crate) fn has_seen_release(&self, custody: Custody<'_>) -> anyhow::Result<bool> {
        let path = self.key_path(custody.parcel).with_extension("released");
        let is_noted = path.try_exists().map_err(|why| files::blame(&path, why))?;
        if custody.is_released() && !is_noted {
            let noted = make_folder(files::folder_of(&path)).and_then(|()| std::fs::write(&path, []));
            noted.map_err(|why| files::blame(&path, why))?;
        }
        Ok(is_noted || custody.is_released())
    }

    fn key_path(&self, parcel: Held) -> PathBuf {
        self.data.join("keys").join(parcel.file.to_string())
    }
}
