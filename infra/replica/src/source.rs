//! What a restore reads: a backup, or the folder of a stopped replica. Nothing is written there.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use alibi_base::{Identity, codec};
use alibi_records::witness::{EntryId, Held, Register};
use openraft::EntryPayload;

use crate::backup::files_of;
use crate::raft::{self, Entry};
use crate::state::apply_to;
use crate::store::blocks;
use crate::store::cipher::Cipher;
use crate::store::disk::{self, Disk};
use crate::store::manifest::Manifest;
use crate::store::record::Unreadable;
use crate::store::suffix::Suffix;
use crate::store::wal::Wal;
use crate::{Epoch, Machine};

/// A save, and the commands that were logged after it. A replica logs a command before that is committed.
#[derive(Clone)]
pub struct Source {
    pub(crate) disk: Arc<Disk>,
    pub(crate) save: Manifest,
    pub(crate) tail: Arc<Suffix>,
    /// The indexes of the commands that a restore leaves out.
    omitted: BTreeSet<u64>,
}

/// Why the register does not show that a logged command was committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// Nothing later was witnessed, so it may have been under way when the group stopped.
    UnderWay,
    /// The group went on under a later leader, which may have dropped it.
    Overtaken,
}

impl Source {
    /// One that is not encrypted.
    pub fn read(folder: &Path) -> io::Result<Self> {
        Self::open(folder, &[])
    }

    /// It may be encrypted for any one of these holders.
    pub fn open(folder: &Path, holders: &[Identity]) -> io::Result<Self> {
        let mut source = Self::unopened(folder)?;
        let cipher = Cipher::unseal(&mut source.save, holders).map_err(|why| Unreadable::at(folder, why))?;
        // No backup has a log, and no seal would cover one.
        if cipher.is_some() && source.tail.range(..).next().is_some() {
            return Err(Unreadable::at(folder, io::Error::other("somebody has added commands to this backup")));
        }
        let disk = Disk::as_it_is(folder).under(cipher);
        Ok(Self { disk: disk.into(), ..source })
    }

    /// Nothing of its machine may be read.
    pub(crate) fn unopened(folder: &Path) -> io::Result<Self> {
        let disk = Arc::new(Disk::as_it_is(folder));
        let unsound = || io::Error::other(format!("{} holds no sound backup or replica", folder.display()));
        let save = Manifest::read(&disk.manifest())?.filter(|save| save.applied.is_some()).ok_or_else(unsound)?;
        let tail = Wal::peek(disk.clone(), save.applied)?.into();
        Ok(Self { disk, save, tail, omitted: BTreeSet::new() })
    }

    /// Whether a disk has no save, no file and no entry, as when its replica has started empty and heard from no other.
    pub fn is_nothing(folder: &Path) -> bool {
        let disk = Arc::new(Disk::as_it_is(folder));
        let is_empty = |path: &Path| match path.read_dir() {
            Ok(mut entries) => entries.next().is_none(),
            Err(why) => why.kind() == io::ErrorKind::NotFound,
        };
        let has_no_entry = || Wal::peek(disk.clone(), None).is_ok_and(|tail| tail.last().is_none() && !tail.is_damaged);
        crate::is_blank(folder) && is_empty(&disk.files()) && (is_empty(&disk.wal()) || has_no_entry())
    }

    /// Fills an empty folder with its save, as a replica's disk had that.
    pub fn copy_to(&self, data: &Path) -> io::Result<()> {
        let disk = Disk::open(data)?;
        self.copy_files(&disk).and_then(|()| self.save.write(&disk))
    }

    pub(crate) fn copy_files(&self, to: &Disk) -> io::Result<()> {
        for (name, extent) in self.save.files.iter().filter(|(_, extent)| extent.len > 0) {
            // The source's files may be read-only, and these must not be.
            let mut file = File::create(to.files().join(name))?;
            for range in blocks::chunks(0..blocks::stored_len(extent.len)) {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                self.disk.read_stored(&self.disk.files().join(name), range.start, &mut bytes)?;
                file.write_all(&bytes)?;
            }
            file.sync_all()?;
        }
        disk::sync(&to.files())
    }

    pub fn epoch(&self) -> Epoch {
        self.save.epoch
    }

    /// The machine's blob at the last save. For a backup that is its whole state.
    pub fn saved(&self) -> Option<&[u8]> {
        self.save.blob.as_deref()
    }

    /// How far the group came in this copy's epoch.
    pub fn last_value<'a>(&self, register: &'a Held) -> Option<&'a Register> {
        let values = register.before.iter().chain(&register.now);
        values.filter(|it| it.epoch == self.epoch() && it.committed.is_some()).max_by_key(|it| it.committed)
    }

    /// Leaves out those of the doubtful commands that `omit` picks.
    pub fn omit<M: Machine>(&mut self, register: &Held, mut omit: impl FnMut(M::Command, Doubt) -> bool) {
        let last = self.last_value(register).and_then(|value| value.committed);
        // One leader wrote all the entries of a term, and an entry vouches for all before it.
        let is_witnessed = |id: &EntryId| last.is_some_and(|last| id.term == last.term && id.index <= last.index);
        let sure = self.tail.range(..).map(|entry| raft::entry_id(entry.log_id)).rfind(is_witnessed);
        for entry in self.tail.range(sure.map_or(0, |id| id.index + 1)..) {
            let EntryPayload::Normal(command) = &entry.payload else { continue };
            let is_overtaken = last.is_some_and(|last| last.term > raft::term_of(entry.log_id));
            let doubt = if is_overtaken { Doubt::Overtaken } else { Doubt::UnderWay };
            if codec::decode(&command.0).is_ok_and(|command| omit(command, doubt)) {
                self.omitted.insert(entry.log_id.index);
            }
        }
    }

    /// The machine as a restore would begin it, in memory.
    pub fn replay<M: Machine>(&self, config: &M::Config) -> io::Result<M> {
        let mut machine = M::open(config, self.save.blob.as_deref(), files_of(self.disk.clone(), &self.save))?;
        self.commands().try_for_each(|entry| apply_to(&mut machine, entry).map(drop))?;
        Ok(machine)
    }

    /// Reads every file through. All members start from this one copy, so none could repair another.
    pub fn verify(&self) -> io::Result<()> {
        let files = files_of(self.disk.clone(), &self.save);
        for (name, extent) in &self.save.files {
            blocks::chunks(0..extent.len).try_for_each(|chunk| files.piece(name, chunk, false).map(drop))?;
        }
        Ok(())
    }

    pub(crate) fn commands(&self) -> impl Iterator<Item = &Entry> {
        let commands = self.tail.range(..).filter(|entry| matches!(entry.payload, EntryPayload::Normal(_)));
        commands.filter(|entry| !self.omitted.contains(&entry.log_id.index))
    }
}
