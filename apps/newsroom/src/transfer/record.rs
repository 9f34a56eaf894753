//! What her home keeps of one item: its attempts, and the bureau at which it began.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs::{DirBuilder, DirEntry, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use alibi_base::{Home, files};
use alibi_records::receipts::{ItemTag, SessionId};
use anyhow::Context;
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    format: u32,
    pub sessions: BTreeSet<SessionId>,
    /// The one that was added last. Release 0.7.0 did not note it.
    latest: Option<SessionId>,
    /// An inbox has had bytes of the item that no known attempt explains.
    pub lacks_an_attempt: bool,
    /// Its tag is known to be that of every spelling of its policy.
    #[serde(default)]
    pub is_canonical: bool,
    /// Those under which an inbox has had the same file from release 0.7.0.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub other_tags: BTreeSet<ItemTag>,
    /// For each choice of bureaus and service, where the item began to go, and so must end.
    pub bureaus: BTreeMap<String, String>,
}

pub struct Record {
    path: PathBuf,
    kept: Kept,
    _lock: File,
}

/// Makes it if need be.
pub fn folder(home: &Home) -> anyhow::Result<PathBuf> {
    let folder = home.path().join("uploads");
    DirBuilder::new().recursive(true).mode(0o700).create(&folder).with_context(|| folder.display().to_string())?;
    Ok(folder)
}

/// A key of [`Kept::bureaus`].
pub fn choice(service: &str, bureaus: impl Display) -> String {
    format!("{service} at {bureaus}")
}

/// Each that can be read, with the time of its last change.
pub fn all(home: &Home) -> anyhow::Result<Vec<(ItemTag, Kept, SystemTime)>> {
    let read = |entry: DirEntry| {
        let item = entry.file_name().to_str()?.strip_prefix("item-")?.strip_suffix(".toml")?.parse().ok()?;
        Some((item, files::read_toml(&entry.path()).ok()?, entry.metadata().ok()?.modified().ok()?))
    };
    Ok(folder(home)?.read_dir()?.flatten().filter_map(read).collect())
}

/// The attempt that a new one follows.
pub fn last_attempt(home: &Home, item: ItemTag) -> anyhow::Result<Option<SessionId>> {
    let kept = read(&path(home, item)?)?;
    Ok(kept.latest.or(kept.sessions.first().copied()))
}

fn path(home: &Home, item: ItemTag) -> anyhow::Result<PathBuf> {
    Ok(folder(home)?.join(format!("item-{item}.toml")))
}

fn read(path: &Path) -> anyhow::Result<Kept> {
    match path.exists().then(|| files::read_toml(path)).transpose()? {
        Some(kept @ Kept { format: FORMAT, .. }) => Ok(kept),
        Some(_) => Err(files::blame(path, format!("this version reads only format {FORMAT}")).into()),
        None => Ok(Kept { format: FORMAT, ..Kept::default() }),
    }
}

impl Record {
    pub fn open(home: &Home, item: ItemTag) -> anyhow::Result<Self> {
        let path = path(home, item)?;
        let lock = path.with_extension("lock");
        let lock = File::create(&lock).with_context(|| lock.display().to_string())?;
        lock.try_lock().ok().context("another command is sending this file")?;
        Ok(Self { kept: read(&path)?, path, _lock: lock })
    }

    pub fn kept(&self) -> &Kept {
        &self.kept
    }

    /// The change holds in memory even if it cannot be written.
    pub fn change(&mut self, change: impl FnOnce(&mut Kept)) -> io::Result<()> {
        let before = self.kept.clone();
        change(&mut self.kept);
        self.kept.latest = self.kept.sessions.difference(&before.sessions).next().copied().or(before.latest);
        if self.kept == before { Ok(()) } else { files::write_toml(&self.path, &self.kept) }
    }
}
