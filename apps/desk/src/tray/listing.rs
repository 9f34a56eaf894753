//! The list of her items, some at a time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use alibi_parcel::MESSAGE;
use alibi_protocol::mail::ItemId;
use alibi_records::item::Listed;
use alibi_records::receipts::story_key;
use alibi_text::{caseless, fold};
use anyhow::Context;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::opening::name_of;
use super::words::Sought;
use super::{Entry, Look, Tray, Written, sender_of, senders_meant};
use crate::Fetched;
use crate::folder::Folder;
use crate::marks::unless_gone;

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    /// Each word or "quoted phrase" must be in an item's message, files' names, sender or story, or in her replies to it.
    /// The start of its id counts too.
    pub words: String,
    pub story: Option<String>,
    /// Her name, or the start of her key.
    pub sender: Option<String>,
    pub only: Option<Only>,
    /// These stay, although she has since read or answered them.
    pub also: Vec<ItemId>,
    /// The `placed_ms` and id of the last row that she has been given.
    pub after: Option<(u64, ItemId)>,
    pub most: Option<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Only {
    Unread,
    Unanswered,
}

#[derive(Debug, Serialize)]
pub struct Rows {
    /// The newest first.
    pub items: Vec<Row>,
    /// How many match, and how many of those come before these.
    pub matching: usize,
    pub skipped: usize,
    /// These count what would match, whatever `only` is.
    pub unread: usize,
    pub unanswered: usize,
    /// One spelling of each, among all her items.
    pub stories: Vec<String>,
    /// For [`Tray::matching`].
    pub as_of: u64,
}

#[derive(Debug, Serialize)]
pub struct Row {
    #[serde(flatten)]
    pub fetched: Fetched,
    /// Of the message as its sender signed it, or else of its files' names.
    pub preview: String,
    /// The time by which it is listed.
    pub placed_ms: u64,
    pub is_read: bool,
    /// None of the next three holds.
    pub is_unanswered: bool,
    /// A bureau has confirmed a reply of hers.
    pub has_replied: bool,
    /// She has written to its sender by way of it, and no bureau has confirmed that. It goes only if she sends it again.
    pub has_unsent: bool,
    /// The other editors who have answered.
    pub answered_by: Vec<String>,
    /// She has said that it needs no answer.
    pub is_done: bool,
}

impl Look {
    pub(super) fn replies_to(&self, id: ItemId) -> impl Iterator<Item = &Arc<Written>> {
        self.replies.get(&id).into_iter().flatten().filter(move |reply| reply.kept.answers() == Some(id))
    }

    fn has_replied(&self, id: ItemId) -> bool {
        self.replies_to(id).any(|reply| reply.was_stored())
    }

    fn is(&self, id: ItemId, only: Only) -> bool {
        match only {
            Only::Unread => !self.marks.read.contains(&id),
            Only::Unanswered => {
                !self.marks.done.contains(&id) && !self.marks.signs.contains_key(&id) && !self.has_replied(id)
            }
        }
    }

    fn passes(&self, id: ItemId, query: &Query) -> bool {
        query.only.is_none_or(|only| self.is(id, only)) || query.also.contains(&id)
    }
}

/// An item's message and files, whoever has changed them. It fails only if her disk does.
fn as_it_lies(folder: &Folder) -> anyhow::Result<(String, Vec<Listed>)> {
    let path = folder.path.join(MESSAGE);
    let message = unless_gone(fs::read(&path)).with_context(|| path.display().to_string())?;
    Ok((String::from_utf8_lossy(&message).into(), folder.listing()?.map_or(Vec::new(), |it| it.files)))
}

impl Tray {
    pub fn list(&self, query: &Query) -> anyhow::Result<Rows> {
        let (look, sought) = (self.look()?, Sought::new(&query.words));
        let mut found = self.find(&look, query, &sought);
        let count = |only| found.iter().filter(|entry| look.is(entry.item.id, only)).count();
        let [unread, unanswered] = [Only::Unread, Only::Unanswered].map(count);
        found.retain(|entry| look.passes(entry.item.id, query));
        let skipped = query.after.map_or(0, |last| found.partition_point(|entry| look.order(entry) >= last));
        let shown = found[skipped..].par_iter().take(query.most.unwrap_or(usize::MAX));
        let mut stories = BTreeMap::new();
        stories.extend(look.items.iter().map(|entry| (&entry.story, &entry.item.story)));
        Ok(Rows {
            items: shown.map(|entry| self.row(&look, entry, &sought)).collect(),
            matching: found.len(),
            skipped,
            unread,
            unanswered,
            stories: stories.into_values().cloned().collect(),
            as_of: look.number,
        })
    }

    /// Every match, but for those that have come since she was given a list `as_of` some look.
    pub fn matching(&self, query: &Query, as_of: Option<u64>) -> anyhow::Result<Vec<ItemId>> {
        let look = self.look()?;
        let found = self.find(&look, query, &Sought::new(&query.words)).into_iter();
        let seen = found.filter(|entry| as_of.is_none_or(|number| entry.since <= number));
        Ok(seen.map(|entry| entry.item.id).filter(|id| look.passes(*id, query)).collect())
    }

    fn find<'a>(&self, look: &'a Look, query: &Query, sought: &Sought) -> Vec<&'a Entry> {
        let story = query.story.as_deref().map(story_key);
        let items = look.items.iter().map(|entry| &entry.item);
        let senders = query.sender.as_ref().map(|typed| senders_meant(typed, items, &[caseless, fold]));
        let matches = |entry: &&Entry| {
            story.as_ref().is_none_or(|story| entry.story == *story)
                && senders.as_ref().is_none_or(|senders| senders.contains(&sender_of(&entry.item)))
                && (sought.is_empty() || self.has(look, entry, sought))
        };
        look.items.par_iter().map(|entry| &**entry).filter(matches).collect()
    }

    /// It takes the files as they lie, since it shows nothing of them. It remembers them only as they were sent.
    /// What cannot be read may have the words, so it matches.
    fn has(&self, look: &Look, Entry { item, text, .. }: &Entry, sought: &Sought) -> bool {
        let is_unread = Cell::new(false);
        let read = || {
            let folder = Folder::new(&look.desk, &self.out, item.id);
            let signed = folder.listed().and_then(|files| Ok((super::opening::message(&folder, &files)?, files)));
            let is_lasting = signed.is_ok();
            let (message, files) =
                signed.or_else(|_| as_it_lies(&folder)).inspect_err(|_| is_unread.set(true)).unwrap_or_default();
            let names = Vec::from_iter(files.iter().skip(1).map(|file| name_of(&file.path))).join(" ");
            (format!("{message} {names} {} {}", item.sender, item.story), is_lasting)
        };
        let in_reply = |lacking: Sought, reply: &Arc<Written>| {
            let read = || match reply.kept.words().inspect_err(|_| is_unread.set(true)) {
                Ok(Some(words)) => (words.message, true),
                // Neither is remembered, so the next search reads again.
                Ok(None) | Err(_) => Default::default(),
            };
            let rest = lacking.not_in(&reply.text, read);
            // Another program may have destroyed the words since they were read.
            if rest != lacking && !reply.kept.has_words() { lacking } else { rest }
        };
        look.replies_to(item.id).fold(sought.not_of(item.id).not_in(text, read), in_reply).is_empty() || is_unread.get()
    }

    pub(super) fn row(&self, look: &Look, entry @ Entry { item, .. }: &Entry, sought: &Sought) -> Row {
        let (id, folder) = (item.id, Folder::new(&look.desk, &self.out, item.id));
        let (listed, is_listed) = folder.listed().map_or((Vec::new(), false), |listed| (listed, true));
        let signed = super::opening::message(&folder, &listed).ok().filter(|_| is_listed);
        // What has been changed is not shown.
        let flaw = || as_it_lies(&folder).err().map(|why| format!("It cannot be read: {why:#}"));
        let mut text = signed.or_else(flaw).unwrap_or_default();
        if text.trim().is_empty() {
            text = Vec::from_iter(listed.iter().skip(1).map(|file| name_of(&file.path))).join(", ");
        }
        let signs = look.marks.signs.get(&id).into_iter().flatten();
        let mut answered_by = Vec::from_iter(signs.map(|shelf| look.desk.signer(id, *shelf)));
        answered_by.sort();
        let facts =
            folder.read_certificate().transpose().map(|read| read.and_then(|_| folder.certified(|_, facts| facts)));
        Row {
            fetched: Fetched::new(item.clone(), folder, false, facts),
            preview: sought.preview(&text),
            placed_ms: look.time_of(entry),
            is_read: !look.is(id, Only::Unread),
            is_unanswered: look.is(id, Only::Unanswered),
            has_replied: look.has_replied(id),
            has_unsent: look.replies.get(&id).into_iter().flatten().any(|it| !it.was_stored() && it.kept.has_words()),
            answered_by,
            is_done: look.marks.done.contains(&id),
        }
    }
}
