//! What her home keeps of an item that an editor has: its anchors, by which she learns that its proofs have fallen.

use std::cmp::Reverse;
use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use alibi_client::{Profile, Reporter, read_home_file as read, write_home_file as write};
use alibi_parcel::make_folder;
use alibi_proof::Policy;
use alibi_protocol::mail::ItemId;
use alibi_records::Disowned;
use alibi_records::item::Past;
use alibi_records::receipts::{Day, ItemTag};
use alibi_records::verdict::Testimony;
use alibi_records::word::{Fall, Grounds};
use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::asking::{Spent, attempts};
use super::counting::Counting;
use super::{Host, Item, Mailbox, roster, unless_gone};
use crate::disownings;
use crate::transfer::Line;

/// Her next command goes on with the rest.
const ASKING_TIME: Duration = Duration::from_secs(30);
const MOST_NAMED: usize = 5;
const UNASKED: &str = "cannot ask whether the proofs of your earlier items still hold";

pub struct Fetched<'a> {
    reporter: &'a Reporter,
    folder: PathBuf,
}

/// An item that an editor has, and that a disowned anchor timed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Fallen {
    pub id: ItemId,
    pub posted_ms: u64,
    /// Otherwise its anchors are not all known, and the disowned one may be among them.
    pub is_certain: bool,
}

/// A file whose name begins with the item's tag and time.
struct Note {
    path: PathBuf,
    tag: ItemTag,
    posted_ms: u64,
    /// Release 0.8.0 kept only its policy in the file, and ended the name with whether it had fallen.
    had_fallen: Option<bool>,
}

#[derive(Serialize, Deserialize)]
struct Noted {
    policy: Policy,
    first_day: Day,
    #[serde(default)]
    past: Past,
    /// `None` until the log has said, which it has unless it was down, or an earlier release sent the item.
    grounds: Option<Grounds>,
}

impl Note {
    fn at(path: PathBuf) -> Option<Self> {
        let mut parts = path.file_name()?.to_str()?.split('-');
        let (tag, posted_ms) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let had_fallen = parts.next_back().map(str::parse).transpose().ok()?;
        Some(Self { path, tag, posted_ms, had_fallen })
    }

    /// `None` if it is damaged.
    fn read(&self) -> Option<Noted> {
        match self.had_fallen {
            None => read(&self.path).ok(),
            Some(_) => {
                Some(Noted { policy: read(&self.path).ok()?, first_day: Day(0), past: Past::Nothing, grounds: None })
            }
        }
    }
}

impl<'a> Fetched<'a> {
    pub fn of(reporter: &'a Reporter) -> Self {
        Self { reporter, folder: reporter.home.path().join("fetched") }
    }

    /// By the latest list that she has, the newest first. It uses no network.
    pub fn fallen(&self) -> anyhow::Result<Vec<Fallen>> {
        let list = disownings::known(self.reporter)?;
        let fallen = |note: &Note| {
            let grounds = || note.read().and_then(|noted| noted.grounds).unwrap_or(Grounds::UNKNOWN);
            let is_certain =
                note.had_fallen == Some(true) || matches!(grounds().fall(list.as_ref()?)?, Fall::Certain(_));
            Some(Fallen { id: self.id_of(note), posted_ms: note.posted_ms, is_certain })
        };
        Ok(self.notes()?.iter().filter_map(fallen).collect())
    }

    /// When she posted each.
    pub fn times(&self) -> anyhow::Result<Vec<(ItemId, u64)>> {
        Ok(self.notes()?.iter().map(|note| (self.id_of(note), note.posted_ms)).collect())
    }

    /// Asks her usual bureau for the operator's disownings. That names no item, so only her usual policy binds it.
    /// Her consent for an item ended when that left the outbox, so this waives nothing.
    pub async fn judge(&self, host: &impl Host) -> anyhow::Result<()> {
        let (notes, host) = (self.notes()?, &Counting::new(host));
        if notes.is_empty() {
            return Ok(());
        }
        let learn = async {
            let profile = self.reporter.profile(Mailbox::of(self.reporter).settings()?, None)?;
            let roster = match roster::learn_at_her_own(self.reporter, profile.clone(), host).await {
                // It may be the very one that was disowned.
                Err(why) if roster::may_have_left(&why) || why.is::<roster::OwnForbidden>() => {
                    roster::learn(self.reporter, profile.clone(), host).await?
                }
                learned => learned?,
            };
            anyhow::Ok((roster.disowned, profile))
        };
        match learn.await.context(self.named(&notes)).context(UNASKED)? {
            (Some(list), profile) => self.heed(list, profile, host).await,
            (None, _) => Ok(()),
        }
    }

    /// Keeps the list, and asks the log for the anchors that any note lacks. That avoids what either the profile or the
    /// item forbids. An item for which it fails is named as one that may have fallen.
    pub(super) async fn heed(&self, list: Disowned, profile: Profile, host: &impl Host) -> anyhow::Result<()> {
        disownings::learn(self.reporter, Some(list)).context(UNASKED)?;
        let mut groups = Vec::<(Policy, Vec<(Note, Noted)>)>::new();
        for note in self.notes()? {
            let Some(noted @ Noted { grounds: None, .. }) = note.read() else { continue };
            let mut policy = profile.policy.clone();
            super::forbid_also(&mut policy, &noted.policy);
            match groups.iter_mut().find(|(theirs, _)| *theirs == policy) {
                Some((_, notes)) => notes.push((note, noted)),
                None => groups.push((policy, vec![(note, noted)])),
            }
        }
        for (policy, notes) in groups {
            let anyway = if profile.policy.covers(&policy) { profile.anyway } else { Default::default() };
            let profile = Profile { policy, anyway, ..profile.clone() };
            match roster::at_any_bureau(self.reporter, profile, host, |line| self.complete(line, notes)).await {
                Err(why) if why.is::<Spent>() => return Err(why),
                _ => {}
            }
        }
        Ok(())
    }

    async fn complete(&self, line: Line, notes: Vec<(Note, Noted)>) -> anyhow::Result<()> {
        let give_up = Instant::now() + ASKING_TIME;
        for (note, noted) in notes.into_iter().take_while(|_| Instant::now() < give_up) {
            let Some(Testimony { mut attempts, mut grounds }) = attempts(&line, note.tag, noted.first_day).await else {
                break;
            };
            noted.past.limit(&mut attempts, &mut grounds.anchors);
            // A log that has been pruned since knows less than her note.
            if note.path.exists() && (grounds.anchors.is_some() || note.had_fallen != Some(true)) {
                self.write(note.tag, note.posted_ms, &Noted { grounds: Some(grounds), ..noted })?;
                note.had_fallen.map_or(Ok(()), |_| unless_gone(fs::remove_file(&note.path)))?;
            }
        }
        Ok(())
    }

    /// Call it before the item leaves the outbox, with its lock.
    pub(super) fn note(&self, item: &Item) -> anyhow::Result<()> {
        self.forget(item.id)?;
        let (policy, grounds) =
            (item.policy().cloned().unwrap_or_default(), item.final_testimony().map(|it| it.grounds.clone()));
        self.write(item.tag, item.posted_ms, &Noted { policy, first_day: item.first_day(), past: item.past(), grounds })
    }

    fn write(&self, tag: ItemTag, posted_ms: u64, noted: &Noted) -> anyhow::Result<()> {
        make_folder(&self.folder)?;
        write(&self.folder.join(format!("{tag}-{posted_ms}")), noted)
    }

    pub(super) fn forget(&self, id: ItemId) -> anyhow::Result<()> {
        let mut notes = self.notes()?.into_iter().filter(|note| self.id_of(note) == id);
        Ok(notes.try_for_each(|note| unless_gone(fs::remove_file(note.path)))?)
    }

    pub(super) fn ids(&self) -> anyhow::Result<Vec<ItemId>> {
        Ok(self.notes()?.iter().map(|note| self.id_of(note)).collect())
    }

    fn notes(&self) -> anyhow::Result<Vec<Note>> {
        let read = || self.folder.read_dir()?.collect::<io::Result<Vec<_>>>();
        let entries = unless_gone(read()).with_context(|| self.folder.display().to_string())?;
        let mut notes = Vec::from_iter(entries.iter().filter_map(|it| Note::at(it.path())));
        notes.sort_by_key(|note| Reverse(note.posted_ms));
        Ok(notes)
    }

    fn named(&self, notes: &[Note]) -> String {
        Vec::from_iter(notes.iter().take(MOST_NAMED).map(|note| format!("{:.8}", self.id_of(note)))).join(", ")
    }

    fn id_of(&self, note: &Note) -> ItemId {
        ItemId::new(&self.reporter.identity.public(), note.tag)
    }
}
