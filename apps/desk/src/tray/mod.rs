//! The items on her disk, as her page and her commands list, search, open and remove them. It uses no network, and blocks.
//!
//! Each call starts from her folders as they are then, so it sees what any other program has done. It remembers only
//! what never changes. A preview or a verdict is checked against its signatures each time that it is shown.

mod listing;
mod opening;
mod order;
mod words;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use alibi_base::{BadInput, PublicKey, files};
use alibi_parcel::{discard, ids_in, sweep};
use alibi_protocol::mail::ItemId;
use alibi_records::receipts::story_key;
use alibi_text::{Key, caseless, nearest};
use anyhow::Context;
use rayon::prelude::*;
use serde::Serialize;

pub use self::listing::{Only, Query, Row, Rows};
pub use self::opening::{Letter, Opened, Part, Thread};
use self::words::Folded;
use crate::kept::Kept;
use crate::marks::{Marks, unless_gone};
use crate::{Desk, Item};

pub struct Tray {
    desk: Desk,
    out: PathBuf,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    items: HashMap<ItemId, Arc<Entry>>,
    /// By their folders.
    replies: HashMap<PathBuf, Arc<Written>>,
    looks: u64,
}

struct Entry {
    item: Item,
    /// What its story's spellings share.
    story: String,
    /// By her own clock, if that is known.
    fetched_ms: Option<u64>,
    /// The look that first found it.
    since: u64,
    text: Folded,
}

/// One of her replies.
struct Written {
    kept: Kept,
    written_ms: u64,
    is_known_stored: AtomicBool,
    text: Folded,
}

/// How things stood at one moment.
struct Look {
    desk: Desk,
    number: u64,
    /// Those that have a folder, the newest first.
    items: Vec<Arc<Entry>>,
    /// Under each item, what she wrote to its sender by way of it.
    replies: HashMap<ItemId, Vec<Arc<Written>>>,
    /// The times by which items are ordered, where those are not their senders'.
    moved: HashMap<ItemId, u64>,
    marks: Marks,
}

/// Somebody to whom she can write, since an item has told her where that reporter's replies go.
#[derive(Debug, Clone, Serialize)]
pub struct Correspondent {
    /// The latest on this story.
    #[serde(flatten)]
    pub item: Item,
    /// Whether another key has sent under the same name.
    pub has_namesake: bool,
}

impl Entry {
    fn order(&self) -> (u64, ItemId) {
        (self.item.written_ms, self.item.id)
    }

    fn thread(&self) -> (PublicKey, &str) {
        (self.item.sender_key, &self.story)
    }
}

impl Written {
    fn was_stored(&self) -> bool {
        let is_stored = self.is_known_stored.load(Relaxed) || self.kept.was_stored();
        self.is_known_stored.store(is_stored, Relaxed);
        is_stored
    }
}

/// The values of these keys, of which only the unknown are read.
fn recall<K: Hash + Eq + Clone + Send + Sync, V: Send + Sync>(
    known: &mut HashMap<K, Arc<V>>,
    keys: &[K],
    read: impl Fn(&K) -> Option<V> + Sync,
) -> Vec<Arc<V>> {
    let new = keys.par_iter().filter(|key| !known.contains_key(key));
    let new: Vec<_> = new.filter_map(|key| Some((key.clone(), Arc::new(read(key)?)))).collect();
    known.extend(new);
    keys.iter().filter_map(|key| known.get(key).cloned()).collect()
}

impl Tray {
    /// Of the items that [`Desk::fetch`] has written to `out`.
    pub fn new(desk: &Desk, out: PathBuf) -> Self {
        Self { desk: desk.clone(), out, known: Mutex::default() }
    }

    fn ids(&self) -> Result<Vec<ItemId>, BadInput> {
        ids_in(&self.out, "").map_err(|why| files::blame(&self.out, why))
    }

    /// The item whose id starts so.
    pub fn pick(&self, typed: &str) -> Result<ItemId, BadInput> {
        ItemId::pick(typed, self.ids()?, &format!("in {}", self.out.display()))
    }

    /// The same, or else the reply of hers.
    pub fn pick_item_or_reply(&self, typed: &str) -> anyhow::Result<ItemId> {
        let replies = Kept::folders(&self.desk)?.into_iter().map(|(id, _)| id);
        Ok(ItemId::pick(typed, self.ids()?.into_iter().chain(replies), &format!("in {}", self.out.display()))?)
    }

    fn entries(&self, ids: &[ItemId]) -> Vec<Arc<Entry>> {
        let Known { items, looks, .. } = &mut *self.known.lock().expect("nothing panics");
        *looks += 1;
        recall(items, ids, |id| {
            let item = self.desk.item(*id, &self.out)?;
            let fetched_ms = self.desk.record(*id).and_then(|record| record.fetched_ms);
            Some(Entry {
                story: story_key(&item.story).into(),
                item,
                fetched_ms,
                since: *looks,
                text: Folded::default(),
            })
        })
    }

    fn replies(&self) -> anyhow::Result<Vec<Arc<Written>>> {
        let folders = Vec::from_iter(Kept::folders(&self.desk)?.into_iter().map(|(_, folder)| folder));
        Ok(recall(&mut self.known.lock().expect("nothing panics").replies, &folders, |folder| {
            let kept = Kept::at(folder.clone()).ok()?;
            let (is_known_stored, text) = Default::default();
            Some(Written { written_ms: kept.written_ms(), kept, is_known_stored, text })
        }))
    }

    fn look(&self) -> anyhow::Result<Look> {
        let (items, mut by_item) = (self.entries(&self.ids()?), HashMap::<_, Vec<_>>::new());
        for reply in self.replies()? {
            reply.kept.item().into_iter().for_each(|item| by_item.entry(item).or_default().push(reply.clone()));
        }
        let number = items.iter().map(|entry| entry.since).max().unwrap_or(0);
        let (desk, marks) = (self.desk.reopened()?, self.desk.marks()?);
        Ok(Look { desk, number, items, replies: by_item, moved: HashMap::new(), marks }.in_order())
    }

    /// Each reporter, once for each story on which she has sent anything that this desk has ever fetched. They are in order of name.
    pub fn correspondents(&self) -> anyhow::Result<Vec<Correspondent>> {
        let mut entries = self.entries(&self.desk.ids()?);
        entries.sort_unstable_by_key(|entry| entry.order());
        let mut latest = BTreeMap::new();
        latest.extend(entries.iter().map(|entry| (entry.thread(), &entry.item)));
        let mut all = Vec::from_iter(latest.into_values());
        all.sort_by_cached_key(|item| (caseless(&item.sender), &item.story));
        let namesakes = all.chunk_by(|one, other| caseless(&one.sender) == caseless(&other.sender)).flat_map(|same| {
            let has_namesake = same.iter().any(|item| item.sender_key != same[0].sender_key);
            same.iter().map(move |item| Correspondent { item: (*item).clone(), has_namesake })
        });
        Ok(namesakes.collect())
    }

    /// The latest item on this story of the one reporter who has this name, or whose key starts so.
    pub fn latest_of(&self, typed: &str, story: &str) -> anyhow::Result<Item> {
        let mut all = Vec::from_iter(self.correspondents()?.into_iter().map(|it| it.item));
        all.retain(|item| story_key(&item.story) == story_key(story));
        let named = |item: &Item| format!("{:?} ({:.12})", item.sender, item.sender_key);
        let known = Vec::from_iter(all.iter().map(named)).join(", ");
        // An accent may be all that tells two people apart, and a letter cannot be taken back.
        let senders = senders_meant(typed, all.iter(), &[caseless]);
        let all = Vec::from_iter(all.iter().filter(|item| senders.contains(&sender_of(item))));
        let why = match &all[..] {
            [item] => return Ok((*item).clone()),
            [] if known.is_empty() => {
                format!("you have fetched no item of {story:?}, so you know none of its reporters")
            }
            [] => format!("you have fetched no item of {story:?} from {typed:?}; its reporters are {known}"),
            _ => format!("give the start of her key: {}", Vec::from_iter(all.into_iter().map(named)).join(" or ")),
        };
        Err(BadInput(why).into())
    }

    /// Destroys an item's folder and the words of her replies to it, and no later fetch writes it again. A bureau keeps what it has.
    ///
    /// Given one of her replies, it destroys her copy of its words. It may be repeated.
    pub fn remove(&self, id: ItemId) -> anyhow::Result<()> {
        let replies = self.replies()?;
        let is_hit = |kept: &Kept| kept.label().id == id || kept.answers() == Some(id);
        if replies.iter().all(|reply| reply.kept.label().id != id) {
            self.desk.item(id, &self.out).context("you have no such item")?;
            self.desk.note_removed(id)?;
        }
        // The folder goes last, so an item that is half removed is still listed.
        replies.iter().filter(|reply| is_hit(&reply.kept)).try_for_each(|reply| reply.kept.forget_words())?;
        let folder = self.out.join(id.to_string());
        unless_gone(discard(&folder)).with_context(|| folder.display().to_string())?;
        let mut known = self.known.lock().expect("nothing panics");
        known.items.remove(&id);
        known.replies.retain(|_, reply| !is_hit(&reply.kept));
        // A fetch that was killed may have left a part of it.
        unless_gone(sweep(&self.out)).with_context(|| self.out.display().to_string())?;
        // A reply that cannot be read may be one to this item.
        let unread = Kept::folders(&self.desk)?.into_iter().filter(|(_, folder)| !known.replies.contains_key(folder));
        unread.into_iter().try_for_each(|(_, folder)| Kept::at(folder).map(drop))
    }
}

fn sender_of(item: &Item) -> (&str, PublicKey) {
    (&item.sender, item.sender_key)
}

/// Those whose name she has typed, or the start of whose key.
fn senders_meant<'a>(
    typed: &str,
    items: impl Iterator<Item = &'a Item>,
    keys: &[Key],
) -> BTreeSet<(&'a str, PublicKey)> {
    const LEAST_DIGITS: usize = 8;
    let (all, digits) = (BTreeSet::from_iter(items.map(sender_of)), typed.to_ascii_lowercase());
    let by_key =
        all.iter().copied().filter(|(_, key)| digits.len() >= LEAST_DIGITS && key.to_string().starts_with(&digits));
    nearest(typed, all.iter().copied(), |(name, _)| name, keys).into_iter().chain(by_key).collect()
}
