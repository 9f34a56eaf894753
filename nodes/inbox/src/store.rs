//! The inbox's folder.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use alibi_base::files;
use alibi_protocol::service::{INBOX_IS_WELL, INBOX_STORED};
use anyhow::Context;

use crate::files::{Files, Visit};
use crate::partial::file_name;
use crate::upload::{Answer, Ask, Manifest, UploadId};

const FORMAT: &str = "1";
const MESSAGES: &str = "messages";
const FILES: &str = "files";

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

    pub fn all_begun(&self) -> PathBuf {
        self.0.join("begun")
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

    /// A stored file's path, as its sender is told it.
    pub fn shown(id: UploadId, manifest: &Manifest) -> String {
        format!("{FILES}/{id}/{}", file_name(&manifest.name))
    }
}

pub struct Store {
    folder: PathBuf,
    files: Files,
    /// Keeps a second inbox out of the folder.
    _lock: File,
}

impl Store {
    /// Makes the folder if there is none.
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        let open = || {
            let folder = std::path::absolute(folder)?;
            make_folder(&folder)?;
            let lock = File::open(&folder)?;
            lock.try_lock().context("another inbox is using it")?;
            let format = folder.join("format");
            if !format.exists() {
                files::write_durably(&format, format!("{FORMAT}\n").as_bytes())?;
            } else if files::read_text(&format)?.trim() != FORMAT {
                return Err(files::blame(&format, format!("this version reads only format {FORMAT}")).into());
            }
            anyhow::Ok(Self { files: Files::new(Folders(folder.clone())), folder, _lock: lock })
        };
        open().with_context(|| folder.display().to_string())
    }

    /// It blocks until what the answer says is on disk.
    pub fn answer(&self, ask: Ask, visit: &Visit) -> Answer {
        let answer = match ask {
            Ask::Offer { secret, manifest } => self.files.offer(manifest.id(&secret), manifest, visit),
            Ask::Piece { id, index, bytes } => self.files.take_piece(id, index, &bytes),
            Ask::Attempts(id) => self.files.attempts(id, visit),
        };
        answer.unwrap_or_else(refusal)
    }

    /// Finishes what a crash left, and removes uploads that were abandoned long ago. It blocks.
    pub(crate) fn sweep(&self) {
        if let Err(error) = self.files.sweep() {
            tracing::warn!(%error, "cannot remove abandoned uploads");
        }
    }

    /// Returns the reply. It blocks until the message is on disk.
    pub(crate) fn keep_message(&self, body: &[u8]) -> io::Result<String> {
        let time = jiff::Timestamp::now().strftime("%Y-%m-%dT%H%M%S%.3fZ");
        let name = format!("{MESSAGES}/{time}-{:016x}.txt", rand::random::<u64>());
        make_folder(&self.folder.join(MESSAGES))?;
        files::write_durably(&self.folder.join(&name), body)?;
        tracing::info!(name, "stored a message");
        Ok(format!("{INBOX_STORED}{name}\n"))
    }

    /// Returns the reply to an empty message, once a file with no name has reached the disk where messages go.
    pub(crate) fn try_disk(&self) -> io::Result<String> {
        make_folder(&self.folder.join(MESSAGES))?;
        let mut file = tempfile::tempfile_in(self.folder.join(MESSAGES))?;
        file.write_all(INBOX_IS_WELL.as_bytes())?;
        file.sync_all().map(|()| INBOX_IS_WELL.into())
    }
}

/// Tells the sender only the kind of failure, since the whole error may show the bureau's paths.
pub fn refusal(error: io::Error) -> Answer {
    tracing::warn!(%error, "cannot store a file");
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

pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
