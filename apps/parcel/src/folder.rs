//! Folders that appear whole or not at all, even across a power cut.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, io};

use alibi_base::files;
use alibi_base::system::{self, Hold, sync};
use alibi_protocol::mail::ItemId;

const PREFIX: &str = ".alibi-draft-";
/// Syncs that wait side by side share the disk's commits.
const SYNCERS: usize = 32;
/// Each sync holds a file open, so all of a program's drafts share these turns.
static TURNS: [Mutex<()>; 3 * SYNCERS] = [const { Mutex::new(()) }; 3 * SYNCERS];
static NEXT_TURN: AtomicUsize = AtomicUsize::new(0);

/// A hidden folder that only its owner can read. It is removed unless it is finished.
pub struct Draft {
    folder: PathBuf,
    /// Shows that its process is alive.
    _lock: Hold,
}

impl Draft {
    /// It also removes the drafts that crashes have left there.
    pub fn begin_in(parent: &Path) -> io::Result<Self> {
        make_folder(parent)?;
        // No other process may find this draft before it is locked.
        let _turn = Hold::on(parent)?;
        abandoned_in(parent)?.iter().for_each(|draft| _ = destroy(draft));
        let folder = std::path::absolute(parent)?.join(format!("{PREFIX}{:016x}", rand::random::<u64>()));
        system::create_private_folder(&folder)
            .map_err(|why| io::Error::new(why.kind(), files::blame(parent, why).0))?;
        Ok(Self { _lock: Hold::on(&folder)?, folder })
    }

    pub fn path(&self) -> &Path {
        &self.folder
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
        let sync = |path| {
            let _turn = TURNS[NEXT_TURN.fetch_add(1, Relaxed) % TURNS.len()].lock();
            sync(path)
        };
        std::thread::scope(|scope| {
            let shares = all.chunks(all.len().div_ceil(SYNCERS));
            let syncers = Vec::from_iter(shares.map(|share| scope.spawn(move || share.iter().try_for_each(sync))));
            syncers.into_iter().try_for_each(|syncer| syncer.join().expect("it does not panic"))
        })
    }

    /// For one that is on disk. It fails if the name is of anything but an empty folder.
    /// On Windows it also fails while any file in it is open.
    pub fn name(self, name: &str) -> io::Result<PathBuf> {
        let place = self.path().with_file_name(name);
        system::rename(self.path(), &place)?;
        // What is reported as failed must not stay.
        sync(files::folder_of(&place)).inspect_err(|_| _ = system::rename(&place, self.path()))?;
        Ok(place)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.folder).ok();
    }
}

/// Call it with the folder held.
fn abandoned_in(parent: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(parent)?.collect::<io::Result<Vec<_>>>()?;
    let drafts = entries.iter().filter(|entry| entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()));
    Ok(drafts.map(fs::DirEntry::path).filter(|draft| !Hold::is_on(draft)).collect())
}

/// Destroys the drafts that crashes have left in a folder.
pub fn sweep(parent: &Path) -> io::Result<()> {
    let _turn = Hold::on(parent)?;
    abandoned_in(parent)?.iter().try_for_each(|draft| destroy(draft))
}

/// Removes a folder whole and for good, even across a power cut. It needs no room on the disk.
///
/// A link is not followed, so one in its place is refused.
pub fn discard(folder: &Path) -> io::Result<()> {
    if folder.is_symlink() {
        return Err(io::Error::other("it is a link; delete what it leads to, and then the link"));
    }
    let draft = folder.with_file_name(format!("{PREFIX}{:08x}", rand::random::<u32>()));
    system::rename(folder, &draft)?;
    destroy(&draft)?;
    sync(files::folder_of(folder))
}

/// Its owner may have made it read-only, and another program may be destroying it too.
fn destroy(folder: &Path) -> io::Result<()> {
    let removed =
        fs::remove_dir_all(folder).or_else(|_| make_writable(folder).and_then(|()| fs::remove_dir_all(folder)));
    let stays =
        |why| io::Error::other(format!("some of it stays in {}, which you must delete: {why}", folder.display()));
    removed.or_else(|why| if folder.try_exists()? { Err(stays(why)) } else { Ok(()) })
}

fn make_writable(folder: &Path) -> io::Result<()> {
    #[cfg(unix)]
    fs::set_permissions(folder, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            make_writable(&entry.path())?;
        }
    }
    Ok(())
}

/// Makes a private folder, and any above it, so that it survives a power cut.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let parent = files::folder_of(folder);
    if !parent.exists() {
        make_folder(parent)?;
    }
    system::ensure_private_folder(folder)?;
    sync(parent)
}

/// The ids that the entries of a folder are named by, before this ending.
pub fn ids_in(folder: &Path, ending: &str) -> io::Result<Vec<ItemId>> {
    let entries = if folder.try_exists()? { folder.read_dir()?.collect::<Result<_, _>>()? } else { Vec::new() };
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.strip_suffix(ending)?.parse().ok()).collect())
}
