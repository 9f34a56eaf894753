//! One host's disk: a real folder for what the programs see, and a copy in memory of what they have synced.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::Rng;

pub struct Disk {
    pub slowest_sync: Duration,
    root: PathBuf,
    /// By inode. Each is kept open, so that its number goes to no other file.
    synced: BTreeMap<u64, (File, Synced)>,
}

enum Synced {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, u64>),
}

/// All that a file or a folder held at one moment.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Image {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, Image>),
}

/// Goes by the order of names, which is the same on every file system.
fn each_in<T>(folder: &Path, mut take: impl FnMut(&Path) -> io::Result<T>) -> io::Result<BTreeMap<OsString, T>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<BTreeSet<_>>>()?;
    names.into_iter().map(|name| take(&folder.join(&name)).map(|taken| (name, taken))).collect()
}

impl Image {
    pub fn of(path: &Path) -> io::Result<Self> {
        if path.is_dir() { each_in(path, Self::of).map(Self::Folder) } else { fs::read(path).map(Self::File) }
    }

    /// Puts it in the place of any folder that is there.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        if path.exists() {
            fs::remove_dir_all(path)?;
        }
        match self {
            Self::File(bytes) => fs::write(path, bytes),
            Self::Folder(entries) => {
                fs::create_dir_all(path)?;
                entries.iter().try_for_each(|(name, image)| image.write(&path.join(name)))
            }
        }
    }
}

impl Disk {
    pub fn new(root: PathBuf, slowest_sync: Duration) -> Self {
        Self { slowest_sync, root, synced: BTreeMap::new() }
    }

    /// Replaces all that the disk holds, durably.
    pub fn install(&mut self, image: &Image) -> io::Result<()> {
        self.synced.clear();
        image.write(&self.root)?;
        self.sync_all(&self.root.clone())
    }

    /// Durably rewrites one file that is there.
    pub fn put(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.root.join(name), bytes)?;
        self.sync(&self.root.join(name))
    }

    /// Leaves what was synced, and some of the rest. Each file keeps none, all or a part of its later writes.
    /// The changes of names that were not synced are kept or lost together.
    pub fn lose_power(&mut self, random: &mut impl Rng) -> io::Result<()> {
        let keeps_names = random.random();
        self.write_back(&self.root.clone(), keeps_names, random)?;
        self.install(&self.durable(self.root.metadata()?.ino()))
    }

    /// A file's sync keeps its bytes, and only its folder's keeps its name.
    pub(super) fn sync(&mut self, path: &Path) -> io::Result<()> {
        let synced = match path.is_dir() {
            true => Synced::Folder(each_in(path, |inner| Ok(self.meet(inner)?.0))?),
            false => Synced::File(fs::read(path)?),
        };
        if let Synced::Folder(before) = std::mem::replace(self.meet(path)?.1, synced) {
            before.into_values().for_each(|inode| self.forget_if_gone(inode));
        }
        Ok(())
    }

    fn sync_all(&mut self, path: &Path) -> io::Result<()> {
        if path.is_dir() {
            each_in(path, |inner| self.sync_all(inner))?;
        }
        self.sync(path)
    }

    /// Does what the system might have done by itself, without a sync.
    fn write_back(&mut self, path: &Path, with_names: bool, random: &mut impl Rng) -> io::Result<()> {
        if let (_, Synced::File(synced)) = self.meet(path)? {
            let written = fs::read(path)?;
            let same = synced.iter().zip(&written).take_while(|(old, new)| old == new).count();
            let torn_at = random.random_range(same..=written.len());
            match random.random_range(0..4) {
                0 => *synced = written,
                1 => *synced = [&written[..torn_at], synced.get(torn_at..).unwrap_or_default()].concat(),
                _ => {}
            }
            return Ok(());
        }
        each_in(path, |inner| self.write_back(inner, with_names, random))?;
        if with_names { self.sync(path) } else { Ok(()) }
    }

    fn meet(&mut self, path: &Path) -> io::Result<(u64, &mut Synced)> {
        let found = path.metadata()?;
        if !self.synced.contains_key(&found.ino()) {
            let empty = if found.is_dir() { Synced::Folder(BTreeMap::new()) } else { Synced::File(Vec::new()) };
            self.synced.extend([(found.ino(), (File::open(path)?, empty))]);
        }
        Ok((found.ino(), &mut self.synced.get_mut(&found.ino()).expect("it is there by now").1))
    }

    fn forget_if_gone(&mut self, inode: u64) {
        let names =
            |(_, other): &(File, Synced)| matches!(other, Synced::Folder(all) if all.values().any(|it| *it == inode));
        let is_unlinked = |(file, _): &(File, Synced)| file.metadata().is_ok_and(|found| found.nlink() == 0);
        if !self.synced.values().any(names) && self.synced.get(&inode).is_some_and(is_unlinked) {
            self.synced.remove(&inode);
        }
    }

    fn durable(&self, inode: u64) -> Image {
        match &self.synced[&inode].1 {
            Synced::File(bytes) => Image::File(bytes.clone()),
            Synced::Folder(all) => {
                Image::Folder(all.iter().map(|(name, it)| (name.clone(), self.durable(*it))).collect())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Everything that the file `a` can hold after this work and a power cut. It began as "old".
    fn outcomes(work: impl Fn(&mut Disk, &Path) -> io::Result<()>) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        let (root, old) = (folder.path().join("disk"), Image::Folder([("a".into(), Image::File("old".into()))].into()));
        let mut disk = Disk::new(root.clone(), Duration::ZERO);
        let outcome = |seed| {
            disk.install(&old).and_then(|()| work(&mut disk, &root)).unwrap();
            disk.lose_power(&mut SmallRng::seed_from_u64(seed)).unwrap();
            fs::read_to_string(root.join("a")).unwrap()
        };
        Vec::from_iter(BTreeSet::from_iter((0..200).map(outcome)))
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_any_part_of_the_rest() {
        let extend = |root: &Path| fs::write(root.join("a"), "older");
        assert_eq!(outcomes(|_, root| extend(root)), ["old", "olde", "older"]);
        assert_eq!(outcomes(|disk, root| extend(root).and_then(|()| disk.sync(&root.join("a")))), ["older"]);
    }

    #[test]
    fn a_replaced_file_is_safe_only_if_both_it_and_its_folder_were_synced() {
        let replaced = |syncs_file: bool, syncs_folder: bool| {
            outcomes(|disk, root| {
                fs::write(root.join("b"), "n")?;
                syncs_file.then(|| disk.sync(&root.join("b"))).transpose()?;
                fs::rename(root.join("b"), root.join("a"))?;
                syncs_folder.then(|| disk.sync(root)).transpose().map(drop)
            })
        };
        assert_eq!(replaced(true, true), ["n"]);
        assert_eq!(replaced(true, false), ["n", "old"]);
        assert_eq!(replaced(false, true), ["", "n"]);
    }
}
