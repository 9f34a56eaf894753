//! What a desk remembers between fetches, so that it reads each part of the log once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use alibi_log::deliveries::{Delivery, ReadDeliveries};
use alibi_log::{Filter, Shards};
use alibi_protocol::mail::ItemId;
use alibi_protocol::upload::UploadId;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Day, ItemMark, SessionId, story_key};
use alibi_records::word::Word;
use anyhow::Context;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::desk::{read_json, write_json};
use crate::marks::unless_gone;
use crate::{Absence, Desk, Report, twice};

const FILE: &str = "memory.json";
pub const LOCK: &str = "lock";
/// After an item's id, it names a file that outlasts the memory.
const DISMISSED: &str = ".dismissed";
const COPIED: &str = "its copy takes its place. Nothing is forgotten, but check this disk";
const FORGOTTEN: &str = "it has no sound copy, so the log is read again. A missing item that the log has since pruned or \
                         lost is no longer named";

/// Only the fetch that meets the damage has this trouble.
#[derive(Debug, thiserror::Error)]
#[error("{why:#}. It is set aside as {aside}, and {}", if *.has_copy { COPIED } else { FORGOTTEN })]
pub struct SetAside {
    why: anyhow::Error,
    aside: PathBuf,
    has_copy: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Memory {
    /// Hers, when she read the log.
    stories: Option<Vec<String>>,
    /// For each shard, its epoch, where to read on, and the tree in which that was. Release 0.7.0 took no attempts
    /// from what it had `read`.
    #[serde(default, rename = "places")]
    read: BTreeMap<u16, (String, u64, Option<TreeHead>)>,
    /// Each item's sessions, with the day of the latest opening.
    #[serde(default)]
    attempts: BTreeMap<ItemMark, BTreeMap<SessionId, Day>>,
    /// The latest delivery of each item of her stories.
    pub delivered: BTreeMap<ItemId, Delivery>,
    /// The bureau of its latest in each shard. Nothing says which of those came last.
    #[serde(default)]
    last_bureaus: BTreeMap<ItemId, BTreeMap<u16, String>>,
    /// Sound parcels that are sealed only to others.
    pub others: BTreeSet<UploadId>,
    /// The items that the last fetch failed for.
    pub troubled: BTreeSet<ItemId>,
    /// As their bureaus last showed them.
    #[serde(default)]
    pub absent: BTreeMap<ItemId, Absence>,
    pub dismissed: BTreeSet<ItemId>,
    /// The items that a bureau has removed on purpose.
    #[serde(default)]
    pub removed: BTreeSet<ItemId>,
    /// Those of which she was told that she may have the last copy.
    #[serde(default)]
    pub last_copies: BTreeSet<ItemId>,
}

impl Memory {
    pub fn of(desk: &Desk) -> anyhow::Result<Self> {
        let mut memory: Self = twice::read(&desk.data.join(FILE))?.unwrap_or_default();
        memory.dismissed.extend(alibi_parcel::ids_in(&desk.data, DISMISSED)?);
        Ok(memory)
    }

    pub fn dismissed(desk: &Desk) -> anyhow::Result<BTreeSet<ItemId>> {
        Ok(Self::of(desk)?.dismissed)
    }

    /// Lets her dismiss these.
    pub async fn note_troubled(desk: &Desk, ids: Vec<ItemId>) -> anyhow::Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let (_turn, mut memory) = (desk.turn(LOCK).await?, Self::of(desk)?);
        memory.troubled.extend(ids);
        memory.save(desk)
    }

    /// One that cannot be read is set aside, and she is told what that costs.
    pub fn of_or_anew(desk: &Desk, troubles: &mut Vec<anyhow::Error>) -> anyhow::Result<Self> {
        let (path, aside) = (desk.data.join(FILE), desk.data.join(format!("damaged-{FILE}")));
        if let Err(why) = read_json::<Self>(&path).and_then(|_| twice::read::<Self>(&path)) {
            let (has_copy, copy) = (twice::read_copy::<Self>(&path).is_some(), path.with_added_extension(twice::COPY));
            let copy_aside =
                if has_copy { Ok(()) } else { std::fs::rename(copy, aside.with_added_extension(twice::COPY)) };
            unless_gone(copy_aside)
                .and_then(|()| unless_gone(std::fs::rename(&path, &aside)))
                .with_context(|| why.to_string())?;
            troubles.push(SetAside { why: why.into(), aside, has_copy }.into());
        }
        Self::of(desk)
    }

    /// Notes how the fetch ended that began with this memory, beside what others have noted since.
    pub async fn note(&mut self, desk: &Desk, report: &Report, others: Vec<UploadId>) -> anyhow::Result<()> {
        let _turn = desk.turn(LOCK).await?;
        let before = std::mem::replace(self, Self::of(desk)?);
        self.troubled.retain(|id| !before.troubled.contains(id));
        self.troubled.extend(report.unfetched.iter().map(|it| it.id).chain(report.absent.iter().map(|it| it.id)));
        self.troubled.extend(report.at_risk.iter().map(|it| it.id).chain(report.flawed.iter().copied()));
        // She gave it up as lacking, which says nothing of what may become of it from now on.
        for id in report.items.iter().filter(|it| it.is_new).map(|it| it.item.id) {
            if self.dismissed.remove(&id) {
                let path = desk.data.join(format!("{id}{DISMISSED}"));
                unless_gone(std::fs::remove_file(&path)).with_context(|| path.display().to_string())?;
            }
        }
        (self.removed, self.last_copies) = (before.removed, before.last_copies);
        self.absent.retain(|id, _| !before.absent.contains_key(id));
        self.absent.extend(report.absent.iter().map(|it| (it.id, it.absence)));
        self.others.extend(others);
        self.save(desk)
    }

    pub fn save(&self, desk: &Desk) -> anyhow::Result<()> {
        twice::write(&desk.data.join(FILE), self)
    }

    pub fn sessions_seen(&self, item: ItemMark) -> u64 {
        self.attempts.get(&item).map_or(0, BTreeMap::len) as u64
    }

    /// Whether the log has shown an attempt that this word does not count.
    pub fn outdates(&self, word: &Word) -> bool {
        self.attempts.get(&ItemMark::new(&word.sender, word.item)).is_some_and(|known| {
            let is_later = |day: &Day| *day > word.given_on.max(word.last_day);
            known.len() as u64 > word.attempts.sessions || known.values().any(is_later)
        })
    }

    /// Learns of every attempt and delivery that the log saved before this call. A shard that fails holds up no other.
    pub async fn read_on(&mut self, shards: &Shards, stories: Option<&[String]>) -> anyhow::Result<()> {
        if self.stories.as_deref() != stories {
            (self.stories, self.read) = (stories.map(Vec::from), BTreeMap::new());
        }
        let is_hers = |story: &str| stories.is_none_or(|all| all.iter().any(|it| story_key(it) == story_key(story)));
        self.delivered.retain(|_, delivery| is_hers(&delivery.story));
        for shard in shards.numbers() {
            // A restored shard has other records at the same places.
            let epoch = shards.register(shard).map(|held| held.epoch.to_string()).unwrap_or_default();
            let kept = self.read.remove(&shard).filter(|(read_in, ..)| *read_in == epoch);
            self.read.insert(shard, kept.unwrap_or((epoch, 0, None)));
        }
        let filter = &Filter { stories: stories.map(|given| given.iter().cloned().collect()), ..Filter::default() };
        let learned = &std::sync::Mutex::new((&mut self.delivered, &mut self.last_bureaus, &mut self.attempts));
        let reads = self.read.range_mut(shards.numbers()).map(|(shard, (_, from, seen))| async move {
            loop {
                let ask = ReadDeliveries { filter: filter.clone(), from: *from, seen: *seen };
                let found = shards.read(*shard, &ask).await?;
                let by_id = found.deliveries.into_iter().map(|it| (ItemId::new(&it.sender, it.item), it));
                let (delivered, last_bureaus, attempts) = &mut *learned.lock().expect("nothing panics");
                for (id, delivery) in by_id {
                    last_bureaus.entry(id).or_default().insert(*shard, delivery.bureau.clone());
                    delivered.insert(id, delivery);
                }
                for ((item, session), day) in found.attempts {
                    attempts.entry(item).or_default().insert(session, day);
                }
                (*from, *seen) = (found.next, Some(found.tree));
                if found.is_last {
                    return Ok(());
                }
            }
        });
        join_all(reads).await.into_iter().collect()
    }
}

impl Desk {
    /// Where each item may have gone last, as the last fetch read it.
    pub(crate) fn last_bureaus(&self) -> anyhow::Result<BTreeMap<ItemId, Vec<String>>> {
        let by_shard = Memory::of(self).context("`alibi desk fetch` mends what your desk remembers")?.last_bureaus;
        Ok(by_shard.into_iter().map(|(id, bureaus)| (id, bureaus.into_values().collect())).collect())
    }

    /// Has later fetches no longer fail for an item that is missing, does not open, is at risk or has lost its proof. It is still fetched if it can be.
    ///
    /// With none `typed`, that is each which the last fetch failed for.
    pub async fn dismiss(&self, typed: &[String]) -> anyhow::Result<BTreeSet<ItemId>> {
        let (_turn, mut memory) = (self.turn(LOCK).await?, Memory::of(self)?);
        let known = || memory.troubled.union(&memory.dismissed).copied();
        let picked = typed.iter().map(|typed| ItemId::pick(typed, known(), "that the last fetch failed for"));
        let ids =
            if typed.is_empty() { &memory.troubled - &memory.dismissed } else { picked.collect::<Result<_, _>>()? };
        ids.iter().try_for_each(|id| write_json(&self.data.join(format!("{id}{DISMISSED}")), &()))?;
        memory.dismissed.extend(&ids);
        memory.save(self).map(|()| ids)
    }
}
