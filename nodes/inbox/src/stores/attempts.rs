//! The attempts at each item, kept beside its bytes. So an attempt still counts if the log and the witnesses lose it.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use alibi_protocol::mail::{Attempt, ItemMark, MOST_ATTEMPTS, SessionId};

use super::{Member, Stores, Survey, Wait};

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

    pub fn attempts_at(&self, item: ItemMark) -> io::Result<Vec<SessionId>> {
        let mut listings = self.start(self.all(), Wait::SPAN, move |_, store| noted(store, item));
        let most = listings.majority()?;
        listings.hurry(STRAGGLING);
        let all = most.into_iter().chain(listings.flat_map(|(_, listing)| listing)).flatten();
        let sessions = BTreeSet::from_iter(all);
        Ok(sessions.into_iter().take(MOST_ATTEMPTS).collect())
    }

    /// Gives a store the notes of each other that the survey could read. One that fails holds up no other.
    pub(super) fn give_attempts(&self, survey: &Survey, index: usize) -> io::Result<()> {
        let to = self.0[index].clone();
        let copy = move |_, from: &Member| {
            for item in from.medium.list(ATTEMPTS)?.iter().filter_map(|name| name.parse::<ItemMark>().ok()) {
                for session in noted(from, item)?.difference(&noted(&to, item)?) {
                    note(&to, (item, *session))?;
                }
            }
            Ok(())
        };
        let sources = self.all().filter(|&from| from != index && survey.0[from].is_ok());
        self.start(sources, Wait::READING, copy).map(|(_, copied)| copied).reduce(Result::and).unwrap_or(Ok(()))
    }
}

fn note(store: &Member, (item, session): Attempt) -> io::Result<()> {
    store.medium.write(&format!("{ATTEMPTS}/{item}/{session}"), b"")
}

fn noted(store: &Member, item: ItemMark) -> io::Result<BTreeSet<SessionId>> {
    Ok(store.medium.list(&format!("{ATTEMPTS}/{item}"))?.iter().filter_map(|name| name.parse().ok()).collect())
}
