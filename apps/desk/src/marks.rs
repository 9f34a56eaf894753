//! What an editor has noted about her items.
//!
//! A mark is a file whose name says it all. So her page and her commands need no lock, and setting one twice is harmless.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use alibi_base::files;
use alibi_parcel::make_folder;
use alibi_protocol::mail::{ItemId, Label, Shelf};
use anyhow::Context;
use serde::Deserialize;

use crate::Desk;

const FOLDER: &str = "marks";
const READ: &str = "read";
const DONE: &str = "done";
/// No fetch writes the item again.
const REMOVED: &str = "removed";
/// The shelf of another editor's [sign](crate::signs) follows. The file holds her name.
const SIGNED: &str = "answered-";

/// The name of one who has not signed her sign.
pub const ANOTHER: &str = "another editor";

/// What she can say of an item.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    Read,
    Unread,
    /// It needs no answer.
    Done,
    NotDone,
}

/// All of them, at one moment.
#[derive(Default)]
pub struct Marks {
    pub read: HashSet<ItemId>,
    pub done: HashSet<ItemId>,
    pub signs: HashMap<ItemId, Vec<Shelf>>,
}

impl Desk {
    pub(crate) fn marks(&self) -> anyhow::Result<Marks> {
        let (folder, mut marks) = (self.data.join(FOLDER), Marks::default());
        let names = || folder.read_dir()?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>();
        for name in unless_gone(names()).with_context(|| folder.display().to_string())? {
            let Some((id, kind)) = name.to_str().and_then(|name| name.split_once('.')) else { continue };
            let Ok(id) = id.parse() else { continue };
            match kind {
                READ => _ = marks.read.insert(id),
                DONE => _ = marks.done.insert(id),
                _ => {
                    if let Some(shelf) = kind.strip_prefix(SIGNED).and_then(|shelf| shelf.parse().ok()) {
                        marks.signs.entry(id).or_default().push(shelf);
                    }
                }
            }
        }
        Ok(marks)
    }

    pub fn mark(&self, ids: &[ItemId], mark: Mark) -> anyhow::Result<()> {
        match mark {
            Mark::Read | Mark::Unread => self.set(ids, READ, mark == Mark::Read),
            Mark::Done | Mark::NotDone => self.set(ids, DONE, mark == Mark::Done),
        }
    }

    pub(crate) fn is_removed(&self, id: ItemId) -> bool {
        self.removal(id).unwrap_or(false)
    }

    /// The same for whoever is about to write the item.
    pub(crate) fn removal(&self, id: ItemId) -> anyhow::Result<bool> {
        let path = self.mark_path(id, REMOVED);
        path.try_exists().with_context(|| path.display().to_string())
    }

    pub(crate) fn note_removed(&self, id: ItemId) -> anyhow::Result<()> {
        self.set(&[id], REMOVED, true)
    }

    /// Lets the next fetch write the removed item whose id starts so, if a bureau still has it.
    pub fn restore(&self, typed: &str) -> anyhow::Result<ItemId> {
        let removed = alibi_parcel::ids_in(&self.data.join(FOLDER), &format!(".{REMOVED}"))?;
        let id = ItemId::pick(typed, removed, "that you have removed")?;
        self.set(&[id], REMOVED, false).map(|()| id)
    }

    /// It waits for no disk, since the next fetch would learn of the sign again.
    pub(crate) fn note_sign(&self, sign: Label, editor: &str) -> anyhow::Result<()> {
        let path = self.mark_path(sign.id, &format!("{SIGNED}{}", sign.shelf));
        let write = || self.make_marks_folder().and_then(|()| fs::write(&path, editor));
        write().with_context(|| path.display().to_string())
    }

    pub(crate) fn signer(&self, id: ItemId, shelf: Shelf) -> String {
        let name = fs::read_to_string(self.mark_path(id, &format!("{SIGNED}{shelf}"))).ok();
        name.filter(|name| !name.is_empty()).unwrap_or_else(|| ANOTHER.into())
    }

    fn set(&self, ids: &[ItemId], kind: &str, is_set: bool) -> anyhow::Result<()> {
        let change =
            |path: PathBuf| if is_set { File::create(path).map(drop) } else { unless_gone(fs::remove_file(path)) };
        let change_all = || {
            self.make_marks_folder()?;
            ids.iter().try_for_each(|id| change(self.mark_path(*id, kind)))?;
            // That puts the folder's names on disk, once for all of them.
            files::write_durably(&self.data.join(FOLDER).join("synced"), &[])
        };
        change_all().with_context(|| self.data.join(FOLDER).display().to_string())
    }

    fn make_marks_folder(&self) -> io::Result<()> {
        let folder = self.data.join(FOLDER);
        if folder.exists() { Ok(()) } else { make_folder(&folder) }
    }

    fn mark_path(&self, id: ItemId, kind: &str) -> PathBuf {
        self.data.join(FOLDER).join(format!("{id}.{kind}"))
    }
}

pub fn unless_gone<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|why| if why.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(why) })
}
