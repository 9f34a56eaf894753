//! Checking a file's hash, and handing it to the editors.
//!
//! A checked file leaves `partial/` alone, for a new folder, so nothing that has its old one open can reach it. That
//! folder is made whole in `checked/`, and is never touched again once it has appeared in `files/`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::files;
use parking_lot::{Condvar, Mutex};

use crate::partial::{self, FILE_PREFIX, MANIFEST, file_name, unless_gone};
use crate::store::{Folders, make_folder, refusal, sync};
use crate::upload::{Answer, Manifest, UploadId, measure};

/// A longer wait for a check would eat into the round trip's proof, so the sender asks again.
const WAIT: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Check {
    read_bytes: AtomicU64,
    outcome: Mutex<Option<Answer>>,
    ended: Condvar,
}

impl Check {
    /// Its outcome, if that comes soon.
    pub fn wait(&self) -> Result<Answer, u64> {
        let mut outcome = self.outcome.lock();
        self.ended.wait_while_for(&mut outcome, |outcome| outcome.is_none(), WAIT);
        outcome.clone().ok_or_else(|| self.read_bytes.load(Relaxed))
    }

    pub fn end(&self, outcome: Answer) {
        *self.outcome.lock() = Some(outcome);
        self.ended.notify_all();
    }

    /// Checks an upload that has every piece, or a file that was stored before, since it may have changed.
    pub fn run(&self, folders: &Folders, id: UploadId, manifest: &Manifest) -> Answer {
        let is_stored = folders.stored(id).exists();
        let checked = if is_stored { self.stored(folders, id, manifest) } else { self.upload(folders, id, manifest) };
        // If it was moved or deleted meanwhile, the next offer finds out how things stand.
        unless_gone(checked).map_or_else(refusal, |answer| answer.unwrap_or(Answer::Checking(0)))
    }

    fn stored(&self, folders: &Folders, id: UploadId, manifest: &Manifest) -> io::Result<Answer> {
        let stored = folders.stored(id);
        let is_whole = match self.is_whole(&stored, manifest) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => false,
            is_whole => is_whole?,
        };
        if !is_whole {
            // An editor has moved or changed it. Her work is set aside, and the file is taken anew.
            fs::rename(&stored, stored.with_extension(format!("changed-{:08x}", rand::random::<u32>())))?;
            return Ok(Answer::Checking(0));
        }
        if !stored.join(MANIFEST).exists() {
            files::write_toml(&stored.join(MANIFEST), manifest)?;
        }
        sync(&folders.files())?;
        Ok(Answer::Stored(Folders::shown(id, manifest)))
    }

    fn upload(&self, folders: &Folders, id: UploadId, manifest: &Manifest) -> io::Result<Answer> {
        let (upload, checked, name) = (folders.upload(id), folders.checked(id), file_name(&manifest.name));
        partial::await_writers(&upload)?;
        if !self.is_whole(&upload, manifest)? {
            partial::discard(&upload)?;
            return Ok(Answer::Damaged);
        }
        make_folder(&checked)?;
        files::write_toml(&checked.join(MANIFEST), manifest)?;
        fs::rename(upload.join(&name), checked.join(&name))?;
        sync(&checked)?;
        if let Err(error) = partial::discard(&upload) {
            tracing::warn!(%id, %error, "cannot remove what is left of a finished upload");
        }
        publish(folders, id)?;
        Ok(Answer::Stored(Folders::shown(id, manifest)))
    }

    /// Whether the folder has the file, and nothing changed it while it was read.
    fn is_whole(&self, folder: &Path, manifest: &Manifest) -> io::Result<bool> {
        let path = folder.join(file_name(&manifest.name));
        let look =
            || path.metadata().map(|it| it.is_file().then_some((it.ino(), it.len(), it.mtime(), it.mtime_nsec())));
        let before = look()?;
        Ok(before.is_some()
            && measure(Counted(File::open(&path)?, &self.read_bytes))? == (manifest.size, manifest.sha256)
            && look()? == before)
    }
}

/// Finishes with what a crash or a failure has left in `checked/`. No check of that upload may be running.
pub fn recover(folders: &Folders, id: UploadId) -> io::Result<()> {
    let Some(entries) = unless_gone(folders.checked(id).read_dir())? else { return Ok(()) };
    let names = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    if names.iter().any(|name| name.to_string_lossy().starts_with(FILE_PREFIX)) && !folders.stored(id).exists() {
        partial::discard(&folders.upload(id))?;
        publish(folders, id)
    } else {
        fs::remove_dir_all(folders.checked(id))
    }
}

fn publish(folders: &Folders, id: UploadId) -> io::Result<()> {
    make_folder(&folders.files())?;
    // Opened first, since an editor may move even this folder as soon as the file is in it.
    let files = File::open(folders.files())?;
    fs::rename(folders.checked(id), folders.stored(id))?;
    files.sync_all()?;
    tracing::info!(%id, "stored a file");
    Ok(())
}

struct Counted<'a>(File, &'a AtomicU64);

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|count| _ = self.1.fetch_add(*count as u64, Relaxed))
    }
}
