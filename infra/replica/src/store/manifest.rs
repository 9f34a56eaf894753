//! A save: the machine's blob, and how far its files went, at one point of the log. It is also Raft's snapshot.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::blocks::Extent;
use super::disk::Disk;
use super::record;
use crate::raft::{LogId, Members};

/// The most bytes that a manifest may take on the wire.
pub const MAX_MANIFEST: usize = 512 << 20;

/// The default is an empty disk.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub applied: Option<LogId>,
    pub members: Members,
    pub blob: Option<Bytes>,
    pub files: BTreeMap<String, Extent>,
}

impl Manifest {
    /// `None` if the file is missing or damaged.
    pub fn read(path: &Path) -> io::Result<Option<Self>> {
        match record::read(path) {
            Ok((mut records, _)) => Ok(records.pop()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Replaces the last save. The files' bytes must be durable already.
    pub fn write(&self, disk: &Disk) -> io::Result<()> {
        let mut bytes = record::header();
        record::put(&mut bytes, self);
        disk.persist(|| alibi_base::files::write_durably(&disk.manifest(), &bytes))
    }

    /// Deletes the files that this save does not list.
    pub fn sweep(&self, disk: &Disk) -> io::Result<()> {
        for file in std::fs::read_dir(disk.files())? {
            let file = file?;
            if !file.file_name().to_str().is_some_and(|name| self.files.contains_key(name)) {
                std::fs::remove_file(file.path())?;
            }
        }
        Ok(())
    }
}
