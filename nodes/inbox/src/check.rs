//! Checking a file's hash, and handing it to the editors and the other stores.
//!
//! A checked file leaves `partial/` alone, for a new folder, so nothing that has its old one open can reach it. That
//! folder is made whole in `checked/`, and is never touched again once it has appeared in `files/`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::files;
use parking_lot::{Condvar, Mutex};

use crate::disk::{Folders, Unfit, make_folder, refusal, set_aside, sync};
use crate::partial::{self, MANIFEST, unless_gone};
use crate::stores::Stores;
use alibi_protocol::upload::{Answer, FILE_PREFIX, Manifest, UploadId, file_name, measure};

/// A longer wait for a check would eat into the round trip's proof, so the sender asks again.
const WAIT: Duration = Duration::from_millis(150);

type Outcome = Result<Answer, Unfit>;

/// Those that are running.
pub type Checks = HashMap<UploadId, Arc<Check>>;

/// A check that a sender waits for, and whether her own offer began it.
pub type Awaited = (Arc<Check>, bool);

#[derive(Default)]
pub struct Check {
    pub read_bytes: Arc<AtomicU64>,
    outcome: Mutex<Option<Outcome>>,
    ended: Condvar,
}

impl Check {
    /// Does the work on a thread of its own. Until that ends it is among the `checks`, which the caller has `locked`.
    pub fn start(
        checks: &Arc<Mutex<Checks>>,
        locked: &mut Checks,
        id: UploadId,
        work: impl FnOnce(&Self) -> Outcome + Send + 'static,
    ) -> io::Result<Awaited> {
        let check = Arc::<Self>::default();
        let (checks, running) = (checks.clone(), check.clone());
        std::thread::Builder::new().spawn(move || {
            let outcome = work(&running);
            checks.lock().remove(&id);
            running.end(outcome);
        })?;
        locked.insert(id, check.clone());
        Ok((check, true))
    }

    /// What to tell the sender, and what she still waits for.
    pub fn answer((check, is_own): Awaited) -> Result<(Answer, Option<Awaited>), Unfit> {
        Ok(match check.wait() {
            // It may have found this before she asked, so the next offer tries again.
            Ok(Ok(Answer::Refused(_) | Answer::Missing { .. })) if !is_own => (Answer::Checking(0), None),
            Ok(outcome) => (outcome?, None),
            Err(read_bytes) => (Answer::Checking(read_bytes), Some((check, is_own))),
        })
    }

    /// Reading it shows the sender that the check goes on.
    pub fn counted(&self, source: impl Read) -> impl Read {
        Counted(source, &self.read_bytes)
    }

    /// Its outcome, if that comes soon.
    fn wait(&self) -> Result<Outcome, u64> {
        let mut outcome = self.outcome.lock();
        self.ended.wait_while_for(&mut outcome, |outcome| outcome.is_none(), WAIT);
        outcome.clone().ok_or_else(|| self.read_bytes.load(Relaxed))
    }

    fn end(&self, outcome: Outcome) {
        *self.outcome.lock() = Some(outcome);
        self.ended.notify_all();
    }

    /// Checks an upload that has every piece, or a file that was stored before, since it may have changed.
    pub fn run(&self, folders: &Folders, stores: &Stores, id: UploadId, manifest: &Manifest) -> Outcome {
        let checked = stores.name_for(id, folders.store).and_then(|name| {
            let is_stored = folders.stored(id).try_exists()?;
            match if is_stored { self.stored(folders, id, manifest) } else { self.upload(folders, id, manifest) }? {
                Ok(_) if name != folders.name(id) => Ok(Err(Answer::Checking(0))),
                Ok(file) => stores.member(folders.store).record(&name, manifest).map(|()| Ok((name, file))),
                Err(answer) => Ok(Err(answer)),
            }
        });
        Ok(match unless_gone(checked)? {
            Some(Ok((name, file))) => {
                let kept = stores.keep_file(&name, manifest.clone(), (folders.store, file), self.read_bytes.clone());
                kept.map_or_else(refusal, |()| Answer::Stored(name.to_string()))
            }
            Some(Err(answer)) => answer,
            // It was moved or deleted meanwhile, and the next offer finds out how things stand.
            None => Answer::Checking(0),
        })
    }

    fn stored(&self, folders: &Folders, id: UploadId, manifest: &Manifest) -> io::Result<Result<File, Answer>> {
        let stored = folders.stored(id);
        let file = match self.open_if_whole(&stored, manifest) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => None,
            file => file?,
        };
        let Some(file) = file else {
            // An editor has moved or changed it. Her work is set aside, and the file is taken anew.
            set_aside(&stored)?;
            return Ok(Err(Answer::Checking(0)));
        };
        if !stored.join(MANIFEST).exists() {
            files::write_toml(&stored.join(MANIFEST), manifest)?;
        }
        sync(&folders.files())?;
        Ok(Ok(file))
    }

    fn upload(&self, folders: &Folders, id: UploadId, manifest: &Manifest) -> io::Result<Result<File, Answer>> {
        let (upload, checked, name) = (folders.upload(id), folders.checked(id), file_name(&manifest.name));
        partial::await_writers(&upload)?;
        let Some(file) = self.open_if_whole(&upload, manifest)? else {
            partial::discard(&upload)?;
            return Ok(Err(Answer::Damaged));
        };
        // No piece has synced an empty one.
        if manifest.size == 0 {
            file.sync_all()?;
        }
        make_folder(&checked)?;
        files::write_toml(&checked.join(MANIFEST), manifest)?;
        fs::rename(upload.join(&name), checked.join(&name))?;
        sync(&checked)?;
        if let Err(error) = partial::discard(&upload) {
            tracing::warn!(%id, %error, "cannot remove what is left of a finished upload");
        }
        match publish(folders, id) {
            // A refill has just brought it from another inbox, and the next offer checks that copy.
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(Err(Answer::Checking(0))),
            published => published.map(|()| Ok(file)),
        }
    }

    /// The file, if the folder has it and nothing changed it while it was read.
    fn open_if_whole(&self, folder: &Path, manifest: &Manifest) -> io::Result<Option<File>> {
        let path = folder.join(file_name(&manifest.name));
        let look =
            || path.metadata().map(|it| it.is_file().then_some((it.ino(), it.len(), it.mtime(), it.mtime_nsec())));
        let Some(before) = look()? else { return Ok(None) };
        let file = File::open(&path)?;
        let is_whole = measure(self.counted(&file))? == (manifest.size, manifest.sha256);
        Ok((is_whole && look()? == Some(before)).then_some(file))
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

pub struct Counted<'a, R>(pub R, pub &'a AtomicU64);

impl<R: Read> Read for Counted<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|count| _ = self.1.fetch_add(*count as u64, Relaxed))
    }
}
