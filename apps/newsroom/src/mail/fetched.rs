//! What her home keeps of an item that an editor has: enough to learn that its proofs have fallen.
//!
//! That is a file with its policy, whose name is a [`Note`]. So a change needs no lock or room.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use alibi_base::Hash;
use alibi_parcel::make_folder;
use alibi_proof::Policy;
use alibi_protocol::mail::ItemId;
use alibi_records::receipts::ItemTag;
use anyhow::{Context, ensure};
use serde::Serialize;
use tokio::time::Instant;

use super::asking::{Spent, Unjudged, disowned, is_cleared};
use super::released::{self, Uploaded};
use super::{Host, Item, Mailbox, Outbox, roster, set_mark, unless_gone};
use crate::transfer::Line;
use alibi_client::{Profile, Reporter};
use alibi_client::{read_home_file as read, write_home_file as write};

/// Each item takes a round trip. Her next command goes on with the rest.
const ASKING_TIME: Duration = Duration::from_secs(30);
const MOST_NAMED: usize = 5;
const UNASKED: &str = "cannot ask whether the proofs of your earlier items still hold";
/// Marks that the items of release 0.7.0 have their notes too.
const WHOLE: &str = "whole";

pub struct Fetched<'a> {
    reporter: &'a Reporter,
    folder: PathBuf,
}

/// An item that an editor has, and that a disowned anchor timed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Fallen {
    pub id: ItemId,
    pub posted_ms: u64,
}

#[derive(Clone, Copy)]
struct Note {
    tag: ItemTag,
    posted_ms: u64,
    /// The disownings to which it was last held.
    judged_by: Hash,
    has_fallen: bool,
}

impl Note {
    fn parse(name: &str) -> Option<Self> {
        let [tag, posted_ms, judged_by, has_fallen] = Vec::from_iter(name.split('-'))[..] else { return None };
        Some(Self {
            tag: tag.parse().ok()?,
            posted_ms: posted_ms.parse().ok()?,
            judged_by: judged_by.parse().ok()?,
            has_fallen: has_fallen.parse().ok()?,
        })
    }
}

impl<'a> Fetched<'a> {
    pub fn of(reporter: &'a Reporter) -> Self {
        Self { reporter, folder: reporter.home.path().join("fetched") }
    }

    /// As last judged, the newest first. It uses no network.
    pub fn fallen(&self) -> anyhow::Result<Vec<Fallen>> {
        let fallen = self.notes()?.into_iter().filter(|note| note.has_fallen);
        Ok(fallen.map(|note| Fallen { id: self.id_of(&note), posted_ms: note.posted_ms }).collect())
    }

    /// Asks her usual bureau for the operator's disownings, and holds the items to them.
    pub async fn judge(&self, host: &impl Host) -> anyhow::Result<()> {
        self.note_released().context(UNASKED)?;
        let notes = self.notes()?;
        if notes.is_empty() {
            return Ok(());
        }
        let learn = async {
            let profile = self.reporter.profile(Mailbox::of(self.reporter).settings()?, None)?;
            let roster = match roster::learn_at_her_own(self.reporter, profile.clone(), host).await {
                // It may be the very one that was disowned, or one that her items never used.
                Err(why) if roster::may_have_left(&why) || why.is::<roster::OwnForbidden>() => {
                    let mut careful = profile.clone();
                    for own in notes.iter().flat_map(|note| read(&self.path_of(note))) {
                        super::forbid_also(&mut careful.policy, &own);
                    }
                    roster::learn(self.reporter, careful, host).await?
                }
                learned => learned?,
            };
            anyhow::Ok((roster.disownings, profile))
        };
        match learn.await.context(self.named(&notes)).context(UNASKED)? {
            (Some(disownings), profile) => self.heed(disownings, profile, host).await,
            (None, _) => Ok(()),
        }
    }

    /// Asks about each that has yet to be held to these `disownings`. That avoids what either the profile or the item forbids.
    pub(super) async fn heed(&self, disownings: Hash, profile: Profile, host: &impl Host) -> anyhow::Result<()> {
        self.note_released().context(UNASKED)?;
        let (mut groups, mut outcome) = (Vec::<(Policy, Vec<Note>)>::new(), Ok(()));
        for note in self.notes()?.into_iter().filter(|note| note.judged_by != disownings) {
            let mut policy = profile.policy.clone();
            match read(&self.path_of(&note)) {
                Ok(own) => super::forbid_also(&mut policy, &own),
                Err(why) => {
                    outcome = Err(why.into());
                    continue;
                }
            }
            match groups.iter_mut().find(|(theirs, _)| *theirs == policy) {
                Some((_, notes)) => notes.push(note),
                None => groups.push((policy, vec![note])),
            }
        }
        for (policy, notes) in groups {
            let named = self.named(&notes);
            let (profile, ask) = (Profile { policy, ..profile.clone() }, |line| self.ask(line, notes, disownings));
            outcome = roster::at_any_bureau(self.reporter, profile, host, ask).await.context(named).and(outcome);
            if outcome.as_ref().is_err_and(|why| why.is::<Spent>()) {
                break;
            }
        }
        outcome.context(UNASKED)
    }

    async fn ask(&self, line: Line, notes: Vec<Note>, judged_by: Hash) -> anyhow::Result<()> {
        let (give_up, mut outcome) = (Instant::now() + ASKING_TIME, Ok(()));
        for note in notes {
            ensure!(Instant::now() < give_up, Unjudged);
            let Ok(found) = disowned(&line, note.tag).await? else {
                outcome = Err(Unjudged.into());
                continue;
            };
            // A log that has been pruned since shows no disowned anchor either.
            let has_fallen = match found.is_some() || !note.has_fallen {
                true => Some(found.is_some()),
                false => is_cleared(&line, note.tag).await?.ok().map(|is_cleared| !is_cleared),
            };
            let Some(has_fallen) = has_fallen else { continue };
            unless_gone(fs::rename(self.path_of(&note), self.path_of(&Note { judged_by, has_fallen, ..note })))?;
        }
        outcome
    }

    /// Call it before the item leaves the outbox, with its lock.
    pub(super) fn note(&self, item: &Item, has_fallen: bool) -> anyhow::Result<()> {
        self.forget(item.id)?;
        let note = Note { tag: item.tag, posted_ms: item.posted_ms, judged_by: Hash::ZERO, has_fallen };
        make_folder(&self.folder)?;
        write(&self.path_of(&note), &item.policy().cloned().unwrap_or_default())
    }

    /// Makes up, once, for the notes that release 0.7.0 did not keep.
    pub(super) fn note_released(&self) -> anyhow::Result<()> {
        if self.folder.join(WHOLE).exists() {
            return Ok(());
        }
        // An item gets its note before it leaves the outbox, so in this order none is missed.
        let uploads = released::uploads(self.reporter)?;
        let known = BTreeSet::from_iter([Outbox::of(self.reporter).ids()?, self.ids()?].concat());
        make_folder(&self.folder)?;
        for Uploaded { tag, sent_ms, policy } in uploads {
            let note = Note { tag, posted_ms: sent_ms, judged_by: Hash::ZERO, has_fallen: false };
            if !known.contains(&self.id_of(&note)) {
                write(&self.path_of(&note), &policy)?;
            }
        }
        set_mark(&self.folder.join(WHOLE), true)
    }

    pub(super) fn forget(&self, id: ItemId) -> anyhow::Result<()> {
        let mut notes = self.notes()?.into_iter().filter(|note| self.id_of(note) == id);
        Ok(notes.try_for_each(|note| unless_gone(fs::remove_file(self.path_of(&note))))?)
    }

    pub(super) fn ids(&self) -> anyhow::Result<Vec<ItemId>> {
        Ok(self.notes()?.iter().map(|note| self.id_of(note)).collect())
    }

    fn notes(&self) -> anyhow::Result<Vec<Note>> {
        let read = || self.folder.read_dir()?.collect::<io::Result<Vec<_>>>();
        let entries = unless_gone(read()).with_context(|| self.folder.display().to_string())?;
        let mut notes = Vec::from_iter(entries.iter().filter_map(|it| Note::parse(it.file_name().to_str()?)));
        notes.sort_by_key(|note| Reverse(note.posted_ms));
        Ok(notes)
    }

    fn named(&self, notes: &[Note]) -> String {
        Vec::from_iter(notes.iter().take(MOST_NAMED).map(|note| format!("{:.8}", self.id_of(note)))).join(", ")
    }

    fn id_of(&self, note: &Note) -> ItemId {
        ItemId::new(&self.reporter.identity.public(), note.tag)
    }

    fn path_of(&self, Note { tag, posted_ms, judged_by, has_fallen }: &Note) -> PathBuf {
        self.folder.join(format!("{tag}-{posted_ms}-{judged_by}-{has_fallen}"))
    }
}
