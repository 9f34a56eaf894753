//! A save: the machine's blob, and how far its files went, at one point of the log. It is also Raft's snapshot.

mod released;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use alibi_base::{PublicKey, checksummed, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::blocks::Extents;
use super::disk::Disk;
use super::record;
use crate::Epoch;
use crate::raft::{self, LogId, Members};

/// Version 1 is [`released`].
const VERSION: u32 = 2;
/// A release raises this if it changes what any machine does with a command that an earlier one could log.
pub const RULES: u32 = 4;
/// The most bytes that a manifest may take on the wire.
pub const MAX_MANIFEST: usize = 512 << 20;

/// The default is an empty disk.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub applied: Option<LogId>,
    pub members: Members,
    pub blob: Option<Bytes>,
    pub files: Extents,
    pub epoch: Epoch,
    /// How the files that the machine has removed ended, and how each stood at each restore. A backup drops no others.
    pub removed: Extents,
    /// The [`RULES`] by which all replicas apply the commands that follow.
    pub rules: u32,
    /// The nodes that have left the group. Each replica has a new key, so none of them returns.
    pub departed: BTreeSet<PublicKey>,
}

impl Manifest {
    /// `None` if the file is missing or damaged.
    pub fn read(path: &Path) -> io::Result<Option<Self>> {
        match record::read_up_to(VERSION, path, Self::of_version) {
            Ok((mut records, _)) => Ok(records.pop()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Takes what [`Self::encode`] gave, in this release or an earlier one.
    pub(super) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let version = checksummed::take_version(&mut bytes).filter(|it| (1..=VERSION).contains(it))?;
        Self::of_version(version, checksummed::take(&mut bytes)?).ok()
    }

    fn of_version(version: u32, bytes: &[u8]) -> Result<Self, codec::Malformed> {
        if version == 1 { released::decode(bytes) } else { codec::decode(bytes) }
    }

    /// `None` for an empty disk.
    pub fn epoch(&self) -> Option<Epoch> {
        self.applied.map(|_| self.epoch)
    }

    /// The name under which [`Manifest::removed`] keeps how a file stood when this save's epoch ended. No file can have it.
    pub fn end_of(&self, file: &str) -> String {
        format!("{file}@{}", self.epoch.0)
    }

    /// Whether this is another group's than that of these replicas. No key is ever in two groups.
    pub fn is_foreign_to(&self, replicas: impl IntoIterator<Item = PublicKey>) -> bool {
        let knows = |key| self.departed.contains(&key) || raft::nodes(&self.members).any(|peer| peer.key == key);
        self.applied.is_some() && !replicas.into_iter().any(knows)
    }

    /// Whether a replica must [settle](crate::settling) before it goes on from this save.
    pub fn is_of_other_rules(&self) -> bool {
        self.applied.is_some() && self.rules != RULES
    }

    /// As [`Self::read`] finds it in a file.
    pub(super) fn encode(&self) -> Vec<u8> {
        checksummed::encode(VERSION, self)
    }

    /// Replaces the last save. The files' bytes must be durable already.
    pub fn write(&self, disk: &Disk) -> io::Result<()> {
        let bytes = self.encode();
        disk.persist(|| alibi_base::files::write_durably(&disk.manifest(), &bytes))
    }

    /// Deletes the files that this save does not list.
    pub fn sweep(&self, disk: &Disk) -> io::Result<()> {
        let mut has_removed = false;
        for file in std::fs::read_dir(disk.files())? {
            let file = file?;
            let name = file.file_name();
            if !name.to_str().and_then(|name| disk.file_of(name)).is_some_and(|name| self.files.contains_key(name)) {
                std::fs::remove_file(file.path())?;
                has_removed = true;
            }
        }
        if has_removed { super::disk::sync(&disk.files()) } else { Ok(()) }
    }
}
