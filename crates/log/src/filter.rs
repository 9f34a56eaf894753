//! Which receipts a read or a hold is about.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use alibi_receipts::{Day, Session, SessionId};
use serde::{Deserialize, Serialize};

/// A receipt must meet every condition that is set. The default takes them all.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub stories: Option<BTreeSet<String>>,
    pub clients: Option<BTreeSet<PublicKey>>,
    pub sessions: Option<BTreeSet<SessionId>>,
    /// The first day.
    pub from: Option<Day>,
    /// The last day.
    pub to: Option<Day>,
}

impl Filter {
    pub fn takes_day(&self, day: Day) -> bool {
        self.from.is_none_or(|from| from <= day) && self.to.is_none_or(|to| day <= to)
    }

    pub fn takes_session(&self, session: &Session) -> bool {
        self.stories.as_ref().is_none_or(|stories| session.story.as_ref().is_some_and(|story| stories.contains(story)))
            && self.clients.as_ref().is_none_or(|clients| clients.contains(&session.client))
            && self.sessions.as_ref().is_none_or(|sessions| sessions.contains(&session.id()))
    }
}
