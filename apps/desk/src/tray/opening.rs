//! One item, and its *thread*: all that she and its sender have written to each other on its story.

use std::collections::HashSet;
use std::io::Read;
use std::sync::Arc;

use alibi_parcel::{FILES, MESSAGE};
use alibi_protocol::mail::ItemId;
use alibi_records::item::Listed;
use anyhow::{Context, anyhow, ensure};
use serde::Serialize;

use super::words::Sought;
use super::{Entry, Look, Row, Tray, Written};
use crate::folder::Folder;
use crate::kept::Words;

/// So much of a thread is shown on each side of an item, besides her replies to that.
const NEIGHBOURS: usize = 2;

#[derive(Debug, Serialize)]
pub struct Opened {
    pub item: Row,
    /// Only ever as its sender signed it.
    pub message: String,
    pub files: Vec<Shown>,
    /// Why the message, or the list of files too, is left out.
    pub flaw: Option<String>,
    /// What `alibi verify` prints, or why it fails.
    pub certificate: Result<String, String>,
    /// What its facts are about, in words.
    pub policy: Option<String>,
    pub thread: Thread,
}

#[derive(Debug, Serialize)]
pub struct Shown {
    pub path: String,
    pub size: u64,
    pub flaw: Option<String>,
}

/// Each list has the oldest first.
#[derive(Debug, Serialize)]
pub struct Thread {
    pub before: Vec<Part>,
    /// Her replies to the item.
    pub replies: Vec<Letter>,
    pub after: Vec<Part>,
    /// How many items it has in all.
    pub items: usize,
}

#[derive(Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    Item(Box<Row>),
    Letter(Letter),
}

/// What she has written.
#[derive(Debug, Serialize)]
pub struct Letter {
    pub id: ItemId,
    /// `None` if she wrote first.
    pub answers: Option<ItemId>,
    pub written_ms: u64,
    /// Otherwise it may have arrived.
    pub was_stored: bool,
    /// `None` if she has removed them, or a release before 0.9.0 sealed it.
    pub words: Option<Words>,
    /// Why words that are still there cannot be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flaw: Option<String>,
}

enum Unshown<'a> {
    Item(&'a Entry),
    Letter(&'a Written),
}

pub(super) fn name_of(path: &str) -> &str {
    path.strip_prefix(FILES).and_then(|rest| rest.strip_prefix('/')).unwrap_or(path)
}

/// Fails unless it is as it was sent.
pub(super) fn message(folder: &Folder, listed: &[Listed]) -> anyhow::Result<String> {
    let mut message = String::new();
    for file in listed.iter().filter(|file| file.path == MESSAGE) {
        folder.intact(file).map_err(|why| anyhow!("its message {why}"))?.read_to_string(&mut message)?;
    }
    Ok(message)
}

impl Letter {
    fn of(reply: &Written) -> Self {
        let Written { kept, written_ms, .. } = reply;
        let (id, was_stored) = (kept.label().id, reply.was_stored());
        let (words, flaw) = kept.words().map_or_else(|why| (None, Some(why.to_string())), |words| (words, None));
        Self { id, answers: kept.answers(), written_ms: *written_ms, was_stored, words, flaw }
    }
}

impl Tray {
    fn entry(&self, id: ItemId) -> anyhow::Result<Arc<Entry>> {
        self.entries(&[id]).pop().context("you have no such item")
    }

    /// It marks nothing.
    pub fn open(&self, id: ItemId) -> anyhow::Result<Opened> {
        let (look, entry) = (self.look()?, self.entry(id)?);
        let (folder, mut files) = (Folder::new(&look.desk, &self.out, id), Vec::new());
        ensure!(folder.path.exists() || !look.desk.is_removed(id), "You have removed this item.");
        let read = folder.listed().and_then(|listed| {
            files.extend(listed.iter().filter(|file| file.path != MESSAGE).map(|file| Shown {
                path: file.path.clone(),
                size: file.size,
                flaw: folder.glance(file).err().map(|why| why.to_string()),
            }));
            message(&folder, &listed)
        });
        let certified = folder.certified(|it, _| (it.to_string(), alibi_places::describe(&it.word.policy)));
        Ok(Opened {
            item: self.row(&look, &entry, &Sought::new("")),
            flaw: read.as_ref().err().map(|why| format!("{why:#}")),
            message: read.unwrap_or_default(),
            files,
            policy: certified.as_ref().ok().map(|(_, policy)| policy.clone()),
            certificate: certified.map(|(text, _)| text).map_err(|why| format!("{why:#}")),
            thread: self.thread(&look, &entry, Some(id)),
        })
    }

    /// Whether a bureau has confirmed this reply of hers.
    pub fn was_stored(&self, id: ItemId) -> anyhow::Result<bool> {
        Ok(self.replies()?.iter().find(|it| it.kept.label().id == id).context("you have no such reply")?.was_stored())
    }

    /// The latest of this item's thread, all of it in `before`.
    pub fn end_of_thread(&self, id: ItemId) -> anyhow::Result<Thread> {
        Ok(self.thread(&self.look()?, &*self.entry(id)?, None))
    }

    fn thread(&self, look: &Look, entry: &Entry, opened: Option<ItemId>) -> Thread {
        let items = Vec::from_iter(look.items.iter().filter(|other| other.thread() == entry.thread()));
        let listed = HashSet::<_>::from_iter(items.iter().map(|other| other.item.id));
        let mut all = Vec::new();
        all.extend(
            items.iter().filter(|it| Some(it.item.id) != opened).map(|it| (look.time_of(it), Unshown::Item(it))),
        );
        for other in self.entries(&Vec::from_iter(look.replies.keys().copied())) {
            let is_shown = |reply: &&Arc<Written>| match reply.kept.answers() {
                Some(item) => Some(item) != opened && listed.contains(&item),
                None => reply.kept.has_words(),
            };
            let replies = look.replies[&other.item.id].iter().filter(|_| other.thread() == entry.thread());
            all.extend(replies.filter(is_shown).map(|reply| (reply.written_ms, Unshown::Letter(reply))));
        }
        all.sort_by_key(|(time, _)| *time);
        let (before, after) =
            all.split_at(all.partition_point(|(time, _)| opened.is_none() || *time <= look.time_of(entry)));
        let shown = |(_, part): &(u64, Unshown)| match part {
            Unshown::Item(entry) => Part::Item(self.row(look, entry, &Sought::new("")).into()),
            Unshown::Letter(reply) => Part::Letter(Letter::of(reply)),
        };
        let mut replies =
            Vec::from_iter(opened.into_iter().flat_map(|id| look.replies_to(id)).map(|it| Letter::of(it)));
        replies.sort_by_key(|letter| letter.written_ms);
        let most_before = if opened.is_some() { NEIGHBOURS } else { 3 * NEIGHBOURS };
        Thread {
            before: before[before.len().saturating_sub(most_before)..].iter().map(shown).collect(),
            replies,
            after: after.iter().take(NEIGHBOURS).map(shown).collect(),
            items: items.len(),
        }
    }
}
