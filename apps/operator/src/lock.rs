//! Commands that change the operator's folder take turns.

use std::fs::{File, TryLockError};
use std::ops::Deref;
use std::path::Path;
use std::time::{Duration, Instant};

use alibi_base::files;
use alibi_records::Network;
use anyhow::{Context, bail};

use crate::Folder;

/// Longer than a command waits for a group.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(5);

/// Waits for the lock on a file, which it makes if need be. The lock ends with the file or the process.
pub(crate) fn take_turn(path: &Path) -> anyhow::Result<File> {
    // NFS locks only files that are open for writing.
    let opened = File::options().write(true).create(true).truncate(false).open(path);
    let (file, deadline) = (opened.with_context(|| path.display().to_string())?, Instant::now() + PATIENCE);
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(POLL),
            Err(TryLockError::WouldBlock) => {
                bail!("another command has held {} for two minutes: let it finish, or end it", path.display())
            }
            Err(TryLockError::Error(why)) => return Err(why).with_context(|| path.display().to_string()),
        }
    }
}

/// The folder as it is now. No other command changes its `network.toml`, keys or homes until this is dropped.
pub(crate) struct Locked {
    folder: Folder,
    _turn: File,
}

impl Deref for Locked {
    type Target = Folder;

    fn deref(&self) -> &Folder {
        &self.folder
    }
}

impl Folder {
    /// Also finishes what a command that was cut short has left.
    pub(crate) fn lock(&self) -> anyhow::Result<Locked> {
        let _turn = take_turn(&self.home().path().join("lock"))?;
        let locked = Locked { folder: Self::open(self.home().path())?, _turn };
        locked.settle()?;
        Ok(locked)
    }
}

impl Locked {
    /// Changes `network.toml`, and the signing keys in use with it. The folder's own is written last, and decides.
    pub fn publish(&mut self, change: impl FnOnce(&mut Network)) -> anyhow::Result<()> {
        change(&mut self.folder.network);
        self.hosts().all()?.iter().try_for_each(|home| self.furnish(home))?;
        let path = self.home().network_path();
        files::write_toml(&path, &self.network).with_context(|| path.display().to_string())
    }
}
