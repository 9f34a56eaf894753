//! An inbox's stores. An item is stored once a majority of them have it and its record on disk.
//!
//! Items never change and their names never clash, so any number of inboxes may write to the same stores, in any
//! order, and the right content of a store is simply all that any of them has.

mod adopt;
mod aliases;
pub mod backup;
mod bucket;
mod calls;
mod dates;
mod flaws;
mod folder;
mod listing;
mod losses;
mod medium;
mod member;
mod mounts;
mod pace;
mod parcels;
mod refill;
mod released;
pub mod removal;
mod stock;
mod survey;
mod tending;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use alibi_base::{BadInput, files};
use serde::Deserialize;

use self::bucket::Bucket;
pub use self::calls::Wait;
use self::folder::Folder;
use self::member::FORMAT_FILE;
pub use self::member::{KEPT, Member, SPENT, TAKEN};
pub use self::parcels::Parcels;
pub use self::survey::Survey;
use crate::check::Counted;
use crate::item::Name;
use alibi_protocol::upload::{Manifest, measure};

/// The place of the inbox's own folder among its stores.
pub const OWN: usize = 0;

/// The file that `--stores` names.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    #[serde(default)]
    folders: Vec<PathBuf>,
    #[serde(default)]
    bucket: Vec<alibi_stores::Bucket>,
}

#[derive(Clone)]
pub struct Stores(Vec<Arc<Member>>);

/// The folders that a list of stores names. A relative one is beside the list.
pub fn listed_folders(list: &Path) -> Result<Vec<PathBuf>, BadInput> {
    Ok(read_list(list)?.folders)
}

fn read_list(list: &Path) -> Result<Listed, BadInput> {
    let mut listed: Listed = alibi_stores::read_list(list)?;
    for folder in &mut listed.folders {
        *folder = std::path::absolute(files::folder_of(list).join(&folder)).map_err(|why| files::blame(list, why))?;
    }
    Ok(listed)
}

fn in_folder(path: &Path) -> io::Result<Arc<Member>> {
    let path = std::path::absolute(path)?;
    Ok(Member::new(path.display().to_string(), Folder::new(path)))
}

impl Stores {
    /// The inbox's own folder and the stores in a list, which may name that folder too. They need not answer yet.
    pub fn open(own: &Path, list: Option<&Path>) -> anyhow::Result<Self> {
        let mut members = vec![in_folder(own)?];
        let Some(list) = list else { return Ok(Self(members)) };
        let listed = read_list(list)?;
        for folder in &listed.folders {
            members.push(in_folder(folder)?);
        }
        for settings in listed.bucket {
            let bucket = Bucket::new(settings).map_err(|why| files::blame(list, format!("{why:#}")))?;
            members.push(Member::new(medium::Medium::place(&bucket), bucket));
        }
        let all = Self(members);
        let (mut places, mut members) = (Vec::new(), Vec::new());
        for (place, member) in all.ask(Wait::TRIFLE, |_, member| Ok(member.medium.place())).into_iter().zip(all.0) {
            let place = place.unwrap_or_else(|_| member.label.clone());
            match places.iter().position(|other| *other == place) {
                Some(OWN) => continue,
                Some(_) => return Err(files::blame(list, format!("names {place} twice")).into()),
                None => (places.push(place), members.push(member)),
            };
        }
        let stores = Self(members);
        let marks = stores.ask(Wait::TRIFLE, |_, member| member.medium.folder().map_or(Ok(true), |_| member.probe()));
        stores.recall_mounts(|index| !matches!(marks[index], Ok(true)));
        Ok(stores)
    }

    /// The same, for a command that must not take a mistyped folder for an empty inbox.
    fn existing(own: &Path, list: Option<&Path>) -> anyhow::Result<Self> {
        let stores = Self::open(own, list)?;
        let signs = stores.ask(Wait::TRIFLE, |_, member| member.medium.list(""));
        let is_foreign = |names: Vec<String>| !names.iter().any(|name| [FORMAT_FILE, KEPT].contains(&name.as_str()));
        match signs.into_iter().all(|names| names.is_ok_and(is_foreign)) {
            true => Err(files::blame(own, "is no inbox's folder").into()),
            false => Ok(stores),
        }
    }

    pub fn labels(&self) -> Vec<&str> {
        self.0.iter().map(|member| member.label.as_str()).collect()
    }

    fn keep(
        &self,
        name: &Name,
        size: u64,
        put: impl Fn(usize, &Member, &Name) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<()> {
        let (name, began) = (name.clone(), Instant::now());
        let outcomes = self.start(self.all(), Wait::WRITING.for_bytes(size), move |index, member| {
            member.arriving.lock().push(name.clone());
            let outcome = put(index, member, &name).and_then(|()| match member.heed_removal(&name)? {
                true => Err(io::Error::other("the item has been removed")),
                false => Ok(()),
            });
            let mut arriving = member.arriving.lock();
            arriving.iter().position(|other| *other == name).map(|place| arriving.swap_remove(place));
            outcome.map(|()| member.medium.syncs())
        });
        outcomes.durably()?;
        metrics::histogram!("alibi_inbox_storing_seconds").record(began.elapsed());
        Ok(())
    }

    pub fn keep_bytes(&self, name: &Name, bytes: Vec<u8>) -> io::Result<()> {
        let (size, sha256) = measure(&bytes[..])?;
        let manifest = Manifest { name: String::new(), size, sha256 };
        self.keep(name, size, move |_, member, name| member.put(name, &manifest, &bytes[..]))
    }

    pub fn member(&self, index: usize) -> &Member {
        &self.0[index]
    }

    /// Takes a file that one store has and has recorded, and counts the bytes read.
    pub fn keep_file(
        &self,
        name: &Name,
        manifest: Manifest,
        (holder, file): (usize, File),
        read_bytes: Arc<AtomicU64>,
    ) -> io::Result<()> {
        self.keep(name, manifest.size, move |index, member, name| match index == holder {
            true => Ok(()),
            false => member.put(name, &manifest, Counted(Shared { file: &file, offset: 0 }, &read_bytes)),
        })
    }

    /// The same from a bucket.
    pub fn keep_copy(
        &self,
        name: &Name,
        manifest: Manifest,
        holder: usize,
        read_bytes: Arc<AtomicU64>,
    ) -> io::Result<()> {
        let source = self.0[holder].clone();
        self.keep(name, manifest.size, move |index, member, name| match index == holder {
            true => Ok(()),
            false => member.put(name, &manifest, Counted(source.medium.open(&name.path(&manifest))?, &read_bytes)),
        })
    }

    pub fn try_writing(&self) -> io::Result<()> {
        self.start(self.all(), Wait::WRITING, |_, it| it.medium.try_writing().map(|()| it.medium.syncs())).durably()
    }
}

/// One of several readers of an open file, which an editor may have moved by now.
struct Shared<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for Shared<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read_at(buffer, self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }
}
