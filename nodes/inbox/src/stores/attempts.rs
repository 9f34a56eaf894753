//! The attempts at each item, kept beside its bytes. So an attempt still counts if the log and the witnesses lose it.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use alibi_protocol::mail::{Attempt, ItemMark, MOST_ATTEMPTS, SessionId};

use super::{Member, Stores, Wait};

/// Has a folder for each item, with an empty file for each session.
const ATTEMPTS: &str = "attempts";
/// How long the rest are waited for once a majority has answered. A store that was replaced lacks the older notes.
const STRAGGLING: Duration = Duration::from_millis(500);

impl Stores {
    pub fn note_attempt(&self, (item, session): Attempt) -> io::Result<()> {
        // A disk that is not mounted has no mark.
        let note = move |_, member: &Member| match member.probe()? {
            true => member.medium.write(&format!("{ATTEMPTS}/{item}/{session}"), b""),
            false => Err(io::Error::other("it has yet to catch up")),
        };
        self.by_majority(Wait::SPAN, note).map(drop)
    }

    pub fn attempts_at(&self, item: ItemMark) -> io::Result<Vec<SessionId>> {
        let mut listings =
            self.start(self.all(), Wait::SPAN, move |_, it| it.medium.list(&format!("{ATTEMPTS}/{item}")));
        let most = listings.majority()?;
        listings.hurry(STRAGGLING);
        let names = most.into_iter().chain(listings.flat_map(|(_, listing)| listing)).flatten();
        let sessions = BTreeSet::from_iter(names.filter_map(|name| name.parse::<SessionId>().ok()));
        Ok(sessions.into_iter().take(MOST_ATTEMPTS).collect())
    }
}
