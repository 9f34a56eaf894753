//! The store's files: append-only lists of commits, one file for each running program.
//!
//! `send` must work while `proxy` runs on the same home, so each program writes a file of its own, and holds a lock
//! on it. A program that starts reads them all, and takes over those whose program has ended. None ever waits for
//! another, which may be stopped.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use alibi_base::{PublicKey, codec, files, system};
use anyhow::Context;
use foldhash::HashMap;

use super::Slot;
use super::commits::{self, Replayed, Values, apply};
use super::{disk, released};
use crate::Refusal;

/// Under [`released::EXTENSION`], an earlier release would take such a file for a damaged one of its own, and delete it.
pub const EXTENSION: &str = "commits";
/// The extension of a damaged file once it is replaced. No program reads or deletes it then.
const DAMAGED: &str = "damaged";
/// A file is written anew once it is this much longer than twice its first commit.
const SLACK_BYTES: usize = 1 << 20;
/// The room that is set aside on the disk, for the claims of round trips that are under way when it fills.
const RESERVE_BYTES: u64 = 64 << 10;

/// `None` removes the value.
pub type Changes = HashMap<(PublicKey, Slot), Option<Vec<u8>>>;

pub struct Ledger {
    folder: PathBuf,
    program: String,
    values: Values,
    /// The files that the next rewrite replaces, each with its lock. Commits go to the last.
    held: Vec<(PathBuf, File)>,
    /// Those of them that it keeps aside.
    damaged: Vec<PathBuf>,
    /// The bytes until the next rewrite is due. `None` after a failed write, whose remains would hide later commits.
    room: Option<usize>,
    /// What is left of the room that was set aside.
    reserve: u64,
}

impl Ledger {
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        let name = |path: &Path| path.display().to_string();
        system::ensure_private_folder(folder).with_context(|| name(folder)).context(Refusal::Storage)?;
        let program = format!("{:016x}", rand::random::<u64>());
        let mut ledger = Self {
            folder: folder.to_owned(),
            program,
            values: Values::default(),
            held: Vec::new(),
            damaged: Vec::new(),
            room: None,
            reserve: 0,
        };
        // NFS locks only a file that is open for writing.
        let opened = open_all(folder, true).with_context(|| name(folder)).context(Refusal::Storage)?;
        for (path, mut file) in opened {
            let ended = claim(&path, &file).with_context(|| name(&path))?;
            let Replayed { values, is_damaged } =
                replay(&path, &mut file)?.ok_or_else(|| files::blame(&path, "this version cannot read its format"))?;
            ledger.merge(values, ended);
            if ended && is_damaged {
                tracing::warn!("{}", notice_of_damage(&path));
                ledger.damaged.push(path.clone());
            }
            ledger.held.extend(ended.then_some((path, file)));
        }
        // Taking the files over at once would cost a start two fsyncs. The first commit does it.
        Ok(ledger)
    }

    /// How the names of its files begin.
    pub fn program(&self) -> &str {
        &self.program
    }

    pub fn values(&self) -> &Values {
        &self.values
    }

    fn merge(&mut self, values: Values, with_runs: bool) {
        for (key, value) in values.into_iter().filter(|((_, slot), _)| with_runs || !matches!(slot, Slot::Run(_))) {
            let value = combined(key.1, self.values.remove(&key), value);
            self.values.insert(key, value);
        }
    }

    /// Makes the changes durable. If that fails, the next commit includes them.
    pub fn commit(&mut self, mut changes: Changes) -> io::Result<()> {
        changes.retain(|key, value| value.as_ref() != self.values.get(key));
        if changes.is_empty() && self.room.is_some() {
            return Ok(());
        }
        let frame = commits::encode(changes.iter().map(|(key, value)| (key, value.as_deref())));
        changes.into_iter().for_each(|(key, value)| apply(&mut self.values, key, value));
        // However long the file is: the room that was set aside is in it, and a full disk has none for another.
        match self.held.last_mut().zip(self.room.take()) {
            Some(((_, file), room)) => {
                file.write_all(&frame)?;
                file.sync_data()?;
                self.room = Some(room.saturating_sub(frame.len()));
                self.reserve = self.reserve.saturating_sub(frame.len() as u64);
                Ok(())
            }
            None => self.rewrite(),
        }
    }

    /// Fails unless the disk has room for what payload may leave to write.
    pub fn reserve(&mut self) -> io::Result<()> {
        if self.room == Some(0) {
            self.rewrite()?;
        }
        if let Some((_, file)) = self.held.last().filter(|_| self.reserve < RESERVE_BYTES / 2) {
            self.reserve = disk::set_aside(file, RESERVE_BYTES)?;
        }
        Ok(())
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let (path, mut file) = loop {
            let path = self.folder.join(format!("{}{:08x}.{EXTENSION}", self.program, rand::random::<u32>()));
            let file = system::create_private(&path)?;
            // A program that starts just now may take the empty file over.
            if claim(&path, &file)? {
                break (path, file);
            }
        };
        let bytes = commits::whole(&self.values);
        let mut write = || {
            file.write_all(&bytes)?;
            file.sync_data()?;
            system::sync(&self.folder)?;
            // A file that still takes commits gives way only to one that has its room.
            if self.room.is_some() { disk::set_aside(&file, RESERVE_BYTES) } else { Ok(0) }
        };
        // A full disk must not gather a file for every attempt.
        let reserve = write().inspect_err(|_| drop(fs::remove_file(&path)))?;
        (self.room, self.reserve) = (Some(bytes.len() + SLACK_BYTES), reserve);
        let replaced = std::mem::replace(&mut self.held, vec![(path, file)]);
        replaced.into_iter().try_for_each(|(path, _)| {
            if self.damaged.contains(&path) {
                fs::rename(&path, path.with_extension(DAMAGED))
            } else {
                fs::remove_file(path)
            }
        })
    }
}

fn notice_of_damage(path: &Path) -> String {
    format!(
        "{} is damaged, perhaps by a failing disk or a power cut. Its sound records are used, and it is kept \
         as {} until you delete it. If the damaged part held a receipt that was not yet saved, that receipt is lost, and \
         its story's audit can fail.",
        path.display(),
        path.with_extension(DAMAGED).display(),
    )
}

/// A notice of each damaged ledger that she has yet to delete. The program that finds one may have nobody to tell.
pub fn damage(folder: &Path) -> io::Result<BTreeSet<String>> {
    let mut notices = BTreeSet::new();
    if folder.try_exists()? {
        // In this order, one that is being set aside is not missed.
        for (path, mut file) in open_all(folder, false)? {
            notices.extend(replay(&path, &mut file)?.filter(|it| it.is_damaged).map(|_| notice_of_damage(&path)));
        }
        notices.extend(
            names(folder, &[DAMAGED])?
                .iter()
                .map(|name| notice_of_damage(&folder.join(name).with_extension(EXTENSION))),
        );
    }
    Ok(notices)
}

/// Locks a file, and returns whether it is this program's: no other holds it, or has removed it.
fn claim(path: &Path, file: &File) -> io::Result<bool> {
    match system::try_lock_readable(file) {
        Ok(()) => path.try_exists(),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(why)) => Err(why),
    }
}

/// What stands of a value that one program wrote after another did.
fn combined(slot: Slot, earlier: Option<Vec<u8>>, later: Vec<u8>) -> Vec<u8> {
    let number = |value: &[u8]| codec::decode::<u64>(value).ok();
    match (slot, earlier) {
        (Slot::Snapshot, Some(earlier)) if number(&earlier) >= number(&later) => earlier,
        _ => later,
    }
}

/// One value as the home's programs have written it. No file is taken over.
pub fn peek(folder: &Path, client: PublicKey, slot: Slot) -> io::Result<Option<Vec<u8>>> {
    let written = peek_all(folder)?.into_iter().filter_map(|mut values| values.remove(&(client, slot)));
    Ok(written.fold(None, |newest, value| Some(combined(slot, newest, value))))
}

/// What each of the home's programs has written, the latest last.
pub fn peek_all(folder: &Path) -> io::Result<Vec<Values>> {
    let files = if folder.try_exists()? { open_all(folder, false)? } else { Vec::new() };
    let found = files.into_iter().filter_map(|(path, mut file)| replay(&path, &mut file).transpose());
    found.map(|found| Ok(found?.values)).collect()
}

pub fn names(folder: &Path, extensions: &[&str]) -> io::Result<Vec<OsString>> {
    let mut names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| extensions.iter().any(|extension| has_extension(name, extension)));
    Ok(names)
}

/// The folder's ledgers, the most recently written last.
pub fn open_all(folder: &Path, write: bool) -> io::Result<Vec<(PathBuf, File)>> {
    let open = |name: &OsString| {
        let path = folder.join(name);
        File::options().read(true).write(write).open(&path).map(|file| (path, file))
    };
    let list = || names(folder, &[EXTENSION, released::EXTENSION]);
    loop {
        let listed = list()?;
        match listed.iter().map(open).collect::<io::Result<Vec<_>>>() {
            // It was replaced by one that the list may lack.
            Err(why) if why.kind() == io::ErrorKind::NotFound && list()? != listed => {}
            opened => {
                let mut opened = opened?;
                opened.sort_by_cached_key(|(_, file)| file.metadata().and_then(|facts| facts.modified()).ok());
                return Ok(opened);
            }
        }
    }
}

fn has_extension(path: impl AsRef<Path>, extension: &str) -> bool {
    path.as_ref().extension().is_some_and(|own| own == extension)
}

/// `None` if the file has another format.
fn replay(path: &Path, file: &mut File) -> io::Result<Option<Replayed>> {
    let mut bytes = Vec::new();
    let named = |why: io::Error| io::Error::new(why.kind(), files::blame(path, why).0);
    commits::read_past_bad_sectors(file, &mut bytes).map_err(named)?;
    Ok(if has_extension(path, released::EXTENSION) { released::replay(&bytes) } else { commits::replay(bytes) })
}
