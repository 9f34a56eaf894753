//! The attempts at each item, kept beside its bytes. So an attempt still counts if the log and the witnesses lose it.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use alibi_protocol::mail::{Attempt, ItemMark, MOST_ATTEMPTS, SessionId};

use super::stock::{Standing, are_enough};
use super::{KEPT, Member, Stores, Survey, Wait};
use crate::roll::Condition;

/// Has a folder for each item, with an empty file for each session.
const ATTEMPTS: &str = "attempts";
/// How long the rest are waited for once a majority has answered. A new store may still lack the older notes.
const STRAGGLING: Duration = Duration::from_millis(500);

impl Stores {
    pub fn note_attempt(&self, attempt: Attempt) -> io::Result<()> {
        // A disk that is not mounted has no mark.
        let write = move |_, member: &Member| match member.probe()? {
            true => note(member, attempt),
            false => Err(io::Error::other("it has yet to catch up")),
        };
        self.by_majority(Wait::SPAN, write).map(drop)
    }

    /// It takes the stores that a listing of parcels does. An empty one may only not be mounted.
    pub fn attempts_at(&self, item: ItemMark) -> io::Result<Vec<SessionId>> {
        let mut listings = self.start(self.all(), Wait::SPAN, move |_, it| Ok((standing(it)?, noted(it, item)?)));
        let (mut sessions, mut read) = (BTreeSet::new(), Vec::new());
        while let Some((_, listing)) = listings.next() {
            let Ok((standing, noted)) = listing else { continue };
            sessions.extend(noted);
            read.push(standing);
            if are_enough(&read, self.0.len()) {
                listings.hurry(STRAGGLING);
            }
        }
        are_enough(&read, self.0.len()).then_some(()).ok_or(io::Error::other("too few stores can be read"))?;
        Ok(sessions.into_iter().take(MOST_ATTEMPTS).collect())
    }

    /// Gives a store the notes of each other that the survey could read. One that fails holds up no other.
    pub(super) fn give_attempts(&self, survey: &Survey, index: usize) -> io::Result<()> {
        let (mut had, mut outcome) = (self.ask_one(index, Wait::READING, all_noted)?, Ok(()));
        let sources = self.all().filter(|&from| from != index && survey.0[from].is_ok());
        for (_, listing) in Vec::from_iter(self.start(sources, Wait::READING, |_, from| all_noted(from))) {
            for attempt in listing.map_err(|why| outcome = Err(why)).into_iter().flatten().filter(|it| had.insert(*it))
            {
                self.ask_one(index, Wait::WRITING, move |to| note(to, attempt))?;
            }
        }
        outcome
    }

    /// What the notes show of each store: that its own cannot all be read, or that it is new and lacks some.
    pub(super) fn conditions_by_attempts(&self, survey: &Survey) -> Vec<Condition> {
        let listings = self.ask(Wait::READING, |_, store| all_noted(store));
        let all = BTreeSet::from_iter(listings.iter().flatten().flatten());
        let condition = |index: usize| match listings[index].as_ref().map(|own| all.len() - own.len()) {
            Err(error) => {
                tracing::warn!(store = self.0[index].label, %error, "cannot read a store's notes of attempts");
                Condition::Unread
            }
            Ok(lacking @ 1..) if survey.needs_attempts(index) => Condition::Lacks(lacking as u64),
            Ok(_) => Condition::Whole,
        };
        self.all().map(condition).collect()
    }
}

impl Survey {
    /// Whether a store is to be given the others' notes before it counts.
    pub(super) fn needs_attempts(&self, index: usize) -> bool {
        matches!(self.standing(index), Some(Standing::Blank | Standing::Filling))
    }
}

fn standing(store: &Member) -> io::Result<Standing> {
    Ok(match store.read_mark()? {
        Some(marked) => marked,
        None if store.medium.list("")?.iter().any(|name| name == KEPT) => Standing::Filling,
        None => Standing::Blank,
    })
}

fn note(store: &Member, (item, session): Attempt) -> io::Result<()> {
    store.medium.write(&format!("{ATTEMPTS}/{item}/{session}"), b"")
}

fn noted(store: &Member, item: ItemMark) -> io::Result<BTreeSet<SessionId>> {
    Ok(store.medium.list(&format!("{ATTEMPTS}/{item}"))?.iter().filter_map(|name| name.parse().ok()).collect())
}

fn all_noted(store: &Member) -> io::Result<BTreeSet<Attempt>> {
    let parse = |(item, session): &(String, String)| item.parse().ok().zip(session.parse().ok());
    Ok(store.medium.list_folders(ATTEMPTS)?.iter().filter_map(parse).collect())
}
