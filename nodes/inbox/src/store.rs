//! The inbox's own folder, which takes uploads and is the first of its stores.

use std::fs::File;
use std::io;
use std::path::Path;

use alibi_protocol::service::{INBOX_IS_WELL, INBOX_STORED};
use anyhow::Context;

use crate::files::{Files, Visit};
use crate::item::Name;
use crate::stores::{OWN, Parcels, Stores};
use alibi_protocol::upload::{Answer, Ask};

use crate::disk::{FAILURES, Folders, make_folder, refusal};

pub struct Store {
    pub(crate) stores: Stores,
    pub(crate) parcels: Parcels,
    pub(crate) files: Files,
    /// Keeps a second inbox out of the folder.
    _lock: File,
}

impl Store {
    /// Makes the folder if there is none. It is the only store.
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        Self::open_with(folder, None)
    }

    /// The same, beside the stores that a file lists.
    pub fn open_with(folder: &Path, list: Option<&Path>) -> anyhow::Result<Self> {
        let stores = Stores::open(folder, list)?;
        for (number, store) in (1..).zip(stores.labels()) {
            tracing::info!(number, store, "using a store");
        }
        metrics::counter!(FAILURES).increment(0);
        let open = || {
            let folder = std::path::absolute(folder)?;
            make_folder(&folder)?;
            let lock = File::open(&folder)?;
            lock.try_lock().context("another inbox is using it")?;
            stores.member(OWN).read_mark().map_err(|why| alibi_base::files::blame(&folder, why))?;
            stores.mark_new();
            let parcels = Parcels::new(stores.clone());
            anyhow::Ok(Self { parcels, files: Files::new(Folders(folder), stores.clone()), stores, _lock: lock })
        };
        open().with_context(|| folder.display().to_string())
    }

    /// It blocks until what the answer says is on disk.
    pub fn answer(&self, ask: Ask, visit: &Visit) -> Answer {
        let answer = match ask {
            Ask::Offer { secret, manifest } => self.files.offer(manifest.id(&secret), manifest, visit),
            Ask::Piece { id, index, bytes } => self.files.take_piece(id, index, &bytes),
            Ask::Recall { sha256, uploads } => self.files.recall(sha256, &uploads),
        };
        answer.unwrap_or_else(refusal)
    }

    /// Finishes what a crash left, and removes uploads that were abandoned long ago. It blocks.
    pub(crate) fn sweep(&self) {
        if let Err(error) = self.files.sweep() {
            tracing::warn!(%error, "cannot remove abandoned uploads");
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
