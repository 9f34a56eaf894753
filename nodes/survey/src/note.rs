//! A small file that an anchor keeps for its next run.

use std::fs;
use std::path::PathBuf;

use alibi_base::{BadInput, Home, checksummed, files};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

pub(crate) const FORMAT: u32 = 1;

pub(crate) struct Note {
    folder: PathBuf,
    name: &'static str,
    runtime: Handle,
    writing: Option<JoinHandle<()>>,
}

impl Note {
    pub fn new(home: &Home, name: &'static str, runtime: Handle) -> Self {
        Self { folder: home.data(), name, runtime, writing: None }
    }

    /// `None` only if there is none.
    pub fn read<T: DeserializeOwned>(&self) -> Result<Option<T>, BadInput> {
        checksummed::read(FORMAT, &self.folder.join(self.name))
    }

    /// Whether the last write has ended.
    pub fn is_idle(&self) -> bool {
        self.writing.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Writes on another thread, since the survey's own must not wait for a disk.
    pub fn write(&mut self, value: &impl Serialize) {
        let (folder, name, bytes) = (self.folder.clone(), self.name, checksummed::encode(FORMAT, value));
        self.writing = Some(self.runtime.spawn_blocking(move || {
            if let Err(error) =
                fs::create_dir_all(&folder).and_then(|()| files::write_durably(&folder.join(name), &bytes))
            {
                tracing::warn!(%error, "cannot keep {name} for this node's next start");
            }
        }));
    }
}
