//! Which receipts a read or a hold is about.

use std::collections::BTreeSet;
use std::fmt;

use alibi_base::PublicKey;
use serde::{Deserialize, Serialize};

use crate::receipts::{Day, Session, SessionId, same_story};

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

    pub fn takes_story(&self, story: Option<&str>) -> bool {
        let has_story = |asked: &String| story.is_some_and(|story| same_story(story, asked));
        self.stories.as_ref().is_none_or(|stories| stories.iter().any(has_story))
    }

    pub fn takes_session(&self, session: &Session) -> bool {
        self.takes_story(session.story.as_deref())
            && self.clients.as_ref().is_none_or(|clients| clients.contains(&session.client))
            && self.sessions.as_ref().is_none_or(|sessions| sessions.contains(&session.id()))
    }
}

impl fmt::Display for Filter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn any_of<T: fmt::Debug>(what: &str, items: &Option<BTreeSet<T>>) -> Option<String> {
            let items: Vec<String> = items.as_ref()?.iter().map(|item| format!("{item:?}")).collect();
            Some(format!("{what} {}", items.join(" or ")))
        }
        let conditions = [
            any_of("of story", &self.stories),
            any_of("by reporter", &self.clients),
            any_of("in session", &self.sessions),
            self.from.map(|day| format!("from {day}")),
            self.to.map(|day| format!("up to {day}")),
        ];
        write!(f, "all receipts")?;
        conditions.iter().flatten().try_for_each(|condition| write!(f, " {condition}"))
    }
}
