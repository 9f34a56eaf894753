//! The store's files: append-only lists of commits, one file for each running program.
//!
//! `send` must work while `proxy` runs on the same home, so each program writes a file of its own, and holds a lock
//! on it. A program that starts reads them all, and takes over those whose program has ended.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use alibi_base::{Hash, PublicKey, codec, files};
use anyhow::Context;
use foldhash::HashMap;
use serde_bytes::{ByteBuf, Bytes};

use super::{Changes, Slot};

const HEADER: &[u8] = b"alibi client ledger 1\n";
const EXTENSION: &str = "ledger";
const CHECK_BYTES: usize = 8;
/// A file is written anew once it is this much longer than twice its first commit.
const SLACK_BYTES: usize = 1 << 20;

type Values = HashMap<(PublicKey, Slot), Vec<u8>>;

pub struct Ledger {
    folder: PathBuf,
    values: Values,
    /// The files that the next rewrite replaces, each with its lock. Commits go to the last.
    held: Vec<(PathBuf, File)>,
    /// The bytes that may still be appended. Zero after a failed write, whose remains would hide later commits.
    room: usize,
}

impl Ledger {
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        let name_folder = || folder.display().to_string();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder).with_context(name_folder)?;
        let _alone = lock_folder(folder).with_context(name_folder)?;
        let mut ledger = Self { folder: folder.to_owned(), values: Values::default(), held: Vec::new(), room: 0 };
        for path in files(folder)? {
            let (mut file, mut bytes) = (File::open(&path)?, Vec::new());
            let ended = file.try_lock().is_ok();
            file.read_to_end(&mut bytes)?;
            let values = replay(&bytes).ok_or_else(|| files::blame(&path, "this version cannot read its format"))?;
            ledger.merge(values, ended);
            ledger.held.extend(ended.then_some((path, file)));
        }
        // Taking the files over at once would cost a start two fsyncs. The first commit does it.
        Ok(ledger)
    }

    pub fn values(&self) -> &Values {
        &self.values
    }

    fn merge(&mut self, values: Values, with_runs: bool) {
        let number = |value: &[u8]| codec::decode::<u64>(value).ok();
        for (key, value) in values {
            let wanted = match key.1 {
                Slot::Snapshot => self.values.get(&key).is_none_or(|known| number(known) < number(&value)),
                Slot::Run(_) => with_runs,
                _ => true,
            };
            if wanted {
                self.values.insert(key, value);
            }
        }
    }

    /// Makes the changes durable. If that fails, the next commit includes them.
    pub fn commit(&mut self, mut changes: Changes) -> io::Result<()> {
        changes.retain(|key, value| value.as_ref() != self.values.get(key));
        let behind = self.room == 0 && !self.values.is_empty();
        if changes.is_empty() && !behind {
            return Ok(());
        }
        let frame = frame(changes.iter().map(|(key, value)| (key, value.as_deref())));
        changes.into_iter().for_each(|(key, value)| apply(&mut self.values, key, value));
        let room = std::mem::take(&mut self.room);
        match self.held.last_mut().filter(|_| frame.len() < room) {
            Some((_, file)) => {
                file.write_all(&frame)?;
                file.sync_data()?;
                self.room = room - frame.len();
                Ok(())
            }
            None => self.rewrite(),
        }
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let folder = lock_folder(&self.folder)?;
        let path = self.folder.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>()));
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        let frame = frame(self.values.iter().map(|(key, value)| (key, Some(&value[..]))));
        let mut write = || {
            file.lock()?;
            file.write_all(&[HEADER, &frame].concat())?;
            file.sync_data()?;
            folder.sync_all()
        };
        // A full disk must not gather a file for every attempt.
        write().inspect_err(|_| drop(fs::remove_file(&path)))?;
        self.room = frame.len() + SLACK_BYTES;
        let replaced = std::mem::replace(&mut self.held, vec![(path, file)]);
        replaced.into_iter().try_for_each(|(path, _)| fs::remove_file(path))
    }
}

/// One value as some program last wrote it. No file is taken over.
pub fn peek(folder: &Path, client: PublicKey, slot: Slot) -> io::Result<Option<Vec<u8>>> {
    if !folder.try_exists()? {
        return Ok(None);
    }
    let (_alone, mut newest) = (lock_folder(folder)?, None);
    for path in files(folder)? {
        newest = replay(&fs::read(path)?).and_then(|mut values| values.remove(&(client, slot))).or(newest);
    }
    Ok(newest)
}

/// Keeps other programs from listing, adding or removing ledgers.
fn lock_folder(folder: &Path) -> io::Result<File> {
    let folder = File::open(folder)?;
    folder.lock()?;
    Ok(folder)
}

/// The folder's ledgers, the most recently written last.
pub fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
    paths.sort_by_cached_key(|path| path.metadata().and_then(|facts| facts.modified()).ok());
    Ok(paths)
}

fn apply(values: &mut Values, key: (PublicKey, Slot), value: Option<Vec<u8>>) {
    match value {
        Some(value) => values.insert(key, value),
        None => values.remove(&key),
    };
}

fn check(body: &[u8]) -> [u8; CHECK_BYTES] {
    *Hash::of_parts(&[body]).0.first_chunk().expect("a hash is longer")
}

fn frame<'a>(changes: impl Iterator<Item = (&'a (PublicKey, Slot), Option<&'a [u8]>)>) -> Vec<u8> {
    let body = codec::encode(&changes.map(|(key, value)| (key, value.map(Bytes::new))).collect::<Vec<_>>());
    codec::encode(&(check(&body), Bytes::new(&body)))
}

/// The values after the last whole commit, or `None` if the file has another format. A damaged file reads as an old
/// one, which is safe: a client trusts no disk to be current.
fn replay(bytes: &[u8]) -> Option<Values> {
    let mut values = Values::default();
    let Some(mut rest) = bytes.strip_prefix(HEADER) else {
        return (!bytes.starts_with(&HEADER[..HEADER.len() - 2]) || bytes.len() < HEADER.len()).then_some(values);
    };
    while let Ok(((sum, body), after)) = codec::decode_prefix::<([u8; CHECK_BYTES], ByteBuf)>(rest)
        && sum == check(&body)
    {
        for (key, value) in codec::decode::<Vec<(_, Option<ByteBuf>)>>(&body).ok()? {
            apply(&mut values, key, value.map(ByteBuf::into_vec));
        }
        rest = after;
    }
    Some(values)
}
