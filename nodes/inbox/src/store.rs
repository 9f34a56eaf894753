//! An inbox's stores, with all that takes things into them and reads them.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use alibi_base::BadInput;
use alibi_protocol::service::{INBOX_IS_WELL, INBOX_STORED};
use anyhow::Context;

use crate::item::Name;
use crate::stores::{OWN, Parcels, Stores, Wait};
use crate::uploads::{Uploads, Visit};
use alibi_protocol::upload::{Answer, Ask};

use crate::disk::{FAILURES, make_folder};

pub struct Store {
    pub(crate) stores: Stores,
    pub(crate) parcels: Parcels,
    pub(crate) uploads: Uploads,
    /// Keeps a second inbox out of the folder.
    _lock: Option<File>,
}

impl Store {
    /// Makes the folder if there is none. It is the only store.
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        Self::open_with(folder, None)
    }

    /// The same, beside the stores that a file lists.
    pub fn open_with(folder: &Path, list: Option<&Path>) -> anyhow::Result<Self> {
        let stores = Stores::open(folder, list)?.without_aliases()?;
        for (number, store) in (1..).zip(stores.labels()) {
            tracing::info!(number, store, "using a store");
        }
        metrics::counter!(FAILURES).increment(0);
        let lock = lock(&stores, std::path::absolute(folder)?).with_context(|| folder.display().to_string())?;
        stores.mark_new();
        let (parcels, uploads) = (Parcels::new(stores.clone()), Uploads::new(stores.clone()));
        Ok(Self { parcels, uploads, stores, _lock: lock })
    }

    /// It blocks until what the answer says is on disk.
    pub fn answer(&self, ask: Ask, visit: &Visit) -> Answer {
        match ask {
            Ask::Offer { secret, manifest } => self.uploads.offer(manifest.id(&secret), manifest, visit),
            Ask::Piece { id, index, bytes } => self.uploads.take_piece(id, index, bytes),
        }
    }

    /// Returns the reply. It blocks until the message is in a majority of the stores.
    pub(crate) fn keep_message(&self, body: Vec<u8>) -> io::Result<String> {
        let name = Name::for_message();
        self.stores.keep_bytes(&name, body).inspect_err(|_| metrics::counter!(FAILURES).increment(1))?;
        tracing::info!(%name, "stored a message");
        Ok(format!("{INBOX_STORED}{name}\n"))
    }

    /// Returns the reply to an empty message, once a majority of the stores have shown that they would take one.
    pub(crate) fn try_disk(&self) -> io::Result<String> {
        self.stores.try_writing().map(|()| INBOX_IS_WELL.into())
    }
}

/// `None` if the inbox's own folder has failed, and the other stores can make a majority without it.
fn lock(stores: &Stores, folder: PathBuf) -> anyhow::Result<Option<File>> {
    let opened = stores.ask_one(OWN, Wait::READING, move |own| {
        make_folder(&folder)?;
        own.read_mark()?;
        File::open(&folder)
    });
    match opened {
        Ok(lock) => lock.try_lock().context("another inbox is using it").map(|()| Some(lock)),
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Err(BadInput::new(error).into()),
        Err(error) if stores.all().len() < 3 => Err(error.into()),
        Err(_) => Ok(None),
    }
}
