//! A witness's registers and its pledge, each in a file. No answer tells of anything that is not synced.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alibi_base::{checksummed, files};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::election::Pledge;
use crate::notebook;
use crate::registers::Registers;

const FORMAT: u32 = 1;
const PLEDGE: &str = "pledge";
const EIO: i32 = 5;

pub(crate) struct Store<T> {
    path: PathBuf,
    /// With the number of changes since the start.
    kept: Mutex<(T, u64)>,
    /// How many of those are on disk. Whoever holds it writes, so one sync covers all that were waiting.
    synced: Mutex<u64>,
}

/// The error for a file whose contents are gone. No other is of its kind.
pub(crate) fn lost(path: &Path, why: impl std::fmt::Display) -> io::Error {
    let advice = "A witness that has lost any of what it knew cannot be mended: replace it";
    io::Error::new(io::ErrorKind::InvalidData, format!("{}: {why}. {advice}", path.display()))
}

/// `None` if there is no such file.
pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match std::fs::read(path) {
        Ok(bytes) => checksummed::decode(FORMAT, &bytes).map(Some).map_err(|why| lost(path, why)),
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(why) => Err(unread(path, why)),
    }
}

/// The error for a read that failed.
pub(crate) fn unread(path: &Path, why: io::Error) -> io::Error {
    let advice = if is_the_disks(&why) { ". If that lasts, replace this witness" } else { "" };
    io::Error::other(format!("{}: {why}{advice}", path.display()))
}

pub(crate) fn is_the_disks(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

/// Opens the files that an earlier release's witness may lack, and that are then made. From then on, none may be missing.
pub(crate) fn with_all_files<T>(data: &Path, open: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let mark = data.join("has-all-files");
    if mark.try_exists()? {
        for path in [PLEDGE, notebook::NOTES, notebook::LENGTH].map(|name| data.join(name)) {
            path.try_exists()?.then_some(()).ok_or_else(|| lost(&path, "it is missing"))?;
        }
        return open();
    }
    let opened = open()?;
    files::write_if_missing(&data.join(PLEDGE), &checksummed::encode(FORMAT, &Pledge::default()))?;
    files::write_if_missing(&data.join(notebook::LENGTH), &checksummed::encode(FORMAT, &0_u64))?;
    files::write_durably(&mark, &[]).map(|()| opened)
}

pub(crate) fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    files::write_durably(path, &checksummed::encode(FORMAT, value))
}

impl Store<Registers> {
    pub fn create(data: &Path, registers: &Registers) -> io::Result<()> {
        std::fs::create_dir_all(data)?;
        let path = path_in(data);
        if path.try_exists()? {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, format!("{} exists", path.display())));
        }
        write(&path, registers)
    }

    pub fn open(data: &Path) -> io::Result<Arc<Self>> {
        let path = path_in(data);
        Ok(Self::holding(read(&path)?.ok_or_else(|| lost(&path, "it is missing"))?, path))
    }

    /// Deletes a disk that holds no register.
    pub fn discard_if_blank(data: &Path) -> io::Result<()> {
        let is_blank = |store: Arc<Self>| store.kept.lock().0.read(None).is_empty();
        if Self::open(data).is_ok_and(is_blank) { std::fs::remove_file(path_in(data)) } else { Ok(()) }
    }
}

impl Store<Pledge> {
    pub fn open_pledge(data: &Path) -> io::Result<Arc<Self>> {
        let path = data.join(PLEDGE);
        Ok(Self::holding(read(&path)?.unwrap_or_default(), path))
    }
}

impl<T: Clone + PartialEq + Serialize + Send + 'static> Store<T> {
    /// A process that was killed may have left its last write unsynced, so that counts as a change.
    fn holding(kept: T, path: PathBuf) -> Arc<Self> {
        Arc::new(Self { path, kept: (kept, 1).into(), synced: 0.into() })
    }

    /// Returns once what `work` has seen or done is on disk.
    pub async fn with<R>(self: &Arc<Self>, work: impl FnOnce(&mut T) -> R) -> io::Result<R> {
        let (result, changes) = {
            let (kept, changes) = &mut *self.kept.lock();
            let before = kept.clone();
            let result = work(kept);
            *changes += u64::from(*kept != before);
            (result, *changes)
        };
        if self.synced.try_lock().is_none_or(|synced| *synced < changes) {
            let store = self.clone();
            tokio::task::spawn_blocking(move || store.sync(changes)).await??;
        }
        Ok(result)
    }

    fn sync(&self, needed: u64) -> io::Result<()> {
        let mut synced = self.synced.lock();
        if *synced < needed {
            let (kept, changes) = self.kept.lock().clone();
            let began = std::time::Instant::now();
            write(&self.path, &kept)?;
            metrics::histogram!("alibi_witness_sync_seconds").record(began.elapsed());
            *synced = changes;
        }
        Ok(())
    }
}

fn path_in(data: &Path) -> PathBuf {
    data.join("registers")
}
