//! Telling a bare mount point from a new disk.
//!
//! Each store keeps a note of where the others' disks were mounted. A folder that has no mark takes no write while
//! nothing is mounted there, since its copies would lie on another disk than the operator thinks.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use alibi_base::{Hash, checksummed};

use super::calls::Wait;
use super::{Member, OWN, Stores};
use crate::partial::unless_gone;

const FORMAT: u32 = 1;

/// By each folder's label.
pub type Mounts = BTreeMap<String, PathBuf>;

#[derive(PartialEq)]
enum Note {
    Sound(Mounts),
    Absent,
    Damaged,
}

impl Note {
    fn mounts(&self) -> Option<&Mounts> {
        if let Self::Sound(mounts) = self { Some(mounts) } else { None }
    }
}

fn read(member: &Member, path: &str) -> io::Result<Note> {
    match unless_gone(member.read_small(path)) {
        Ok(None) => Ok(Note::Absent),
        Ok(Some(bytes)) => Ok(checksummed::decode(FORMAT, &bytes).map_or(Note::Damaged, Note::Sound)),
        Err(why) if member.is_to_blame(&why) => Ok(Note::Damaged),
        Err(why) => Err(why),
    }
}

impl Stores {
    /// Inboxes that share stores may mount them differently, so each has a note of its own.
    pub(super) fn note_of_mounts(&self) -> String {
        format!("mounts-{:.16}", Hash::of("alibi inbox mounts 1", &self.0[OWN].label))
    }

    /// Learns where each folder that has no mark should be mounted.
    pub(super) fn recall_mounts(&self, is_unmarked: impl Fn(usize) -> bool) {
        let unknown =
            |&index: &usize| is_unmarked(index) && self.0[index].medium.mount().is_some_and(|it| it.lock().is_none());
        let (unknown, path) = (Vec::from_iter(self.all().filter(unknown)), self.note_of_mounts());
        if unknown.is_empty() {
            return;
        }
        // Any one store may know, and those that do not answer are asked again at each muster.
        let notes = Vec::from_iter(self.ask(Wait::TRIFLE, move |_, member| read(member, &path)).into_iter().flatten());
        let is_damaged = notes.contains(&Note::Damaged) && notes.iter().all(|note| note.mounts().is_none());
        for member in unknown.iter().map(|&index| &self.0[index]) {
            let noted = notes.iter().find_map(|note| note.mounts()?.get(&member.label)).map(PathBuf::as_path);
            // With no sound note, what a damaged one said is not known. The folder must then be a disk of its own.
            if let Some((known, mount)) =
                member.medium.mount().zip(noted.or(member.medium.folder().filter(|_| is_damaged)))
            {
                known.lock().get_or_insert(mount.into());
            }
        }
    }

    /// Notes in a marked store where each marked folder is mounted now.
    pub(super) fn note_mounts(&self, index: usize) -> io::Result<()> {
        if self.0.len() == 1 {
            return Ok(());
        }
        let known = |member: &Member| Some((member.label.clone(), member.medium.mount()?.lock().clone()?));
        let (mounts, path) = (Mounts::from_iter(self.0.iter().filter_map(|it| known(it))), self.note_of_mounts());
        self.ask_one(index, Wait::WRITING, move |member| {
            // Each unmarked folder was given its mount when the notes were read.
            let mut all = read(member, &path)?.mounts().cloned().unwrap_or_default();
            let is_news = mounts.iter().any(|(label, mount)| all.get(label) != Some(mount));
            all.extend(mounts.clone());
            if is_news && member.probe()? {
                member.medium.write(&path, &checksummed::encode(FORMAT, &all))
            } else {
                Ok(())
            }
        })
    }
}
