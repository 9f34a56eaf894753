//! Commands that change the operator's folder take turns.

use std::fs::File;
use std::ops::Deref;

use alibi_base::files;
use alibi_records::Network;
use anyhow::Context;

use crate::Folder;

const LOCK: &str = "lock";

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
        self.locked_by(files::take_turn(&self.home().path().join(LOCK))?)
    }

    /// Fails at once if a command holds the folder, even this one.
    pub(crate) fn try_lock(&self) -> anyhow::Result<Locked> {
        let turn = File::options().append(true).create(true).open(self.home().path().join(LOCK))?;
        turn.try_lock()?;
        self.locked_by(turn)
    }

    fn locked_by(&self, _turn: File) -> anyhow::Result<Locked> {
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
        self.write_for_volunteers()?;
        let path = self.home().network_path();
        files::write_toml(&path, &self.network).with_context(|| path.display().to_string())
    }
}
