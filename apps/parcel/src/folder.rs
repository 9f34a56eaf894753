//! Folders that appear whole or not at all, even across a power cut.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use alibi_base::files;
use alibi_protocol::mail::ItemId;
use tempfile::TempDir;

const PREFIX: &str = ".alibi-draft-";
/// Syncs that wait side by side share the disk's commits.
const SYNCERS: usize = 32;

/// A hidden folder that only its owner can read. It is removed unless it is finished.
pub struct Draft {
    folder: TempDir,
    /// Shows that its process is alive.
    _lock: File,
}

impl Draft {
    /// It also removes the drafts that crashes have left there.
    pub fn begin_in(parent: &Path) -> io::Result<Self> {
        make_folder(parent)?;
        // No other process may find this draft before it is locked.
        let turn = File::open(parent)?;
        turn.lock()?;
        for entry in fs::read_dir(parent)? {
            let entry = entry?;
            let is_draft = entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes());
            if is_draft && File::open(entry.path()).is_ok_and(|draft| draft.try_lock().is_ok()) {
                fs::remove_dir_all(entry.path()).ok();
            }
        }
        let folder =
            tempfile::Builder::new().prefix(PREFIX).permissions(Permissions::from_mode(0o700)).tempdir_in(parent)?;
        let lock = File::open(folder.path())?;
        lock.lock()?;
        Ok(Self { folder, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn finish(self, name: &str) -> io::Result<PathBuf> {
        self.sync().and_then(|()| self.name(name))
    }

    /// Puts all of it on disk.
    pub fn sync(&self) -> io::Result<()> {
        let (mut all, mut unlisted) = (Vec::new(), vec![self.path().to_owned()]);
        while let Some(folder) = unlisted.pop() {
            for entry in fs::read_dir(&folder)? {
                let entry = entry?;
                if entry.file_type()?.is_dir() { &mut unlisted } else { &mut all }.push(entry.path());
            }
            all.push(folder);
        }
        std::thread::scope(|scope| {
            let shares = all.chunks(all.len().div_ceil(SYNCERS));
            let syncers =
                Vec::from_iter(shares.map(|share| scope.spawn(|| share.iter().try_for_each(|path| sync(path)))));
            syncers.into_iter().try_for_each(|syncer| syncer.join().expect("it does not panic"))
        })
    }

    /// For one that is on disk. It fails if the name is of anything but an empty folder.
    pub fn name(self, name: &str) -> io::Result<PathBuf> {
        let place = self.path().with_file_name(name);
        fs::rename(self.path(), &place)?;
        // What is reported as failed must not stay.
        sync(files::folder_of(&place)).inspect_err(|_| _ = fs::rename(&place, self.path()))?;
        Ok(place)
    }
}

/// Removes a folder whole and for good, even across a power cut. It needs no room on the disk.
pub fn discard(folder: &Path) -> io::Result<()> {
    let draft = folder.with_file_name(format!("{PREFIX}{:08x}", rand::random::<u32>()));
    fs::rename(folder, &draft)?;
    // Whatever stays goes when the next draft begins.
    fs::remove_dir_all(draft).ok();
    sync(files::folder_of(folder))
}

/// Makes a private folder, and any above it, so that it survives a power cut.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let parent = files::folder_of(folder);
    if !parent.exists() {
        make_folder(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    sync(parent)
}

/// The ids that the entries of a folder are named by, before this ending.
pub fn ids_in(folder: &Path, ending: &str) -> io::Result<Vec<ItemId>> {
    let entries = if folder.try_exists()? { folder.read_dir()?.collect::<Result<_, _>>()? } else { Vec::new() };
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.strip_suffix(ending)?.parse().ok()).collect())
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
