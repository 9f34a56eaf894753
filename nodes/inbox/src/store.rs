//! The inbox's own folder, which takes uploads and is the first of its stores.

use std::fs::{DirBuilder, File};
use std::io::{self};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use alibi_base::files;
use alibi_protocol::service::{INBOX_IS_WELL, INBOX_STORED};
use anyhow::Context;

use crate::files::{Files, Visit};
use crate::item::{FILES, Name};
use crate::stores::{Parcels, Stores};
use alibi_protocol::upload::{Answer, Ask, UploadId};

pub const FORMAT: &str = "1";
/// Only an inbox's own folder has this.
pub const FORMAT_FILE: &str = "format";
const FAILURES: &str = "alibi_inbox_failures_total";

/// Where an inbox keeps a file, at each of its stages.
#[derive(Clone)]
pub struct Folders(pub PathBuf);

impl Folders {
    pub fn uploads(&self) -> PathBuf {
        self.0.join("partial")
    }

    pub fn all_checked(&self) -> PathBuf {
        self.0.join("checked")
    }

    pub fn files(&self) -> PathBuf {
        self.0.join(FILES)
    }

    pub fn upload(&self, id: UploadId) -> PathBuf {
        self.uploads().join(id.to_string())
    }

    pub fn checked(&self, id: UploadId) -> PathBuf {
        self.all_checked().join(id.to_string())
    }

    pub fn stored(&self, id: UploadId) -> PathBuf {
        self.files().join(id.to_string())
    }
}

pub struct Store {
    pub(crate) stores: Stores,
    pub(crate) folder: PathBuf,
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
            let format = folder.join(FORMAT_FILE);
            if !format.exists() {
                stores.make_desk(&folder)?;
            } else if files::read_text(&format)?.trim() != FORMAT {
                return Err(files::blame(&format, format!("this version reads only format {FORMAT}")).into());
            }
            let parcels = Parcels::new(stores.clone());
            anyhow::Ok(Self {
                parcels,
                files: Files::new(Folders(folder.clone()), stores.clone()),
                stores,
                folder,
                _lock: lock,
            })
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

/// Tells the sender only the kind of failure, since the whole error may show the bureau's paths.
pub fn refusal(error: io::Error) -> Answer {
    tracing::warn!(%error, "cannot store a file");
    metrics::counter!(FAILURES).increment(1);
    Answer::Refused(format!("its disk failed ({})", error.kind()))
}

/// Makes a private folder, and any above it, so that it survives a power loss. Editors may remove one at any time.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent() else { return Ok(()) };
    if !parent.exists() {
        make_folder(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    sync(parent)
}

/// Renames what has taken an item's place, since it may be an editor's work.
pub fn set_aside(path: &Path) -> io::Result<()> {
    std::fs::rename(path, path.with_added_extension(format!("changed-{:08x}", rand::random::<u32>())))
}

pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
