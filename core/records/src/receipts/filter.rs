//! Which receipts a read or a hold is about.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt;

use alibi_base::PublicKey;
use serde::{Deserialize, Serialize};

use crate::receipts::story::caseless_key;
use crate::receipts::{Day, Session, SessionId, story_key};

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

/// A filter that is ready to be asked about many sessions.
pub struct Matcher {
    /// It has the keys of the stories, in place of their labels.
    keyed: Filter,
    key: fn(&str) -> Cow<'_, str>,
}

impl Filter {
    /// How many labels a reader may name, besides those that she was given.
    pub const MOST_STORIES: usize = 1_000;

    pub fn takes_day(&self, day: Day) -> bool {
        self.from.is_none_or(|from| from <= day) && self.to.is_none_or(|to| day <= to)
    }

    pub fn matcher(&self) -> Matcher {
        self.matcher_by(story_key)
    }

    /// It also takes the labels that differ from the filter's only in case.
    pub fn caseless_matcher(&self) -> Matcher {
        self.matcher_by(|label| caseless_key(label).into())
    }

    fn matcher_by(&self, key: fn(&str) -> Cow<'_, str>) -> Matcher {
        let stories = self.stories.as_ref().map(|stories| stories.iter().map(|story| key(story).into()).collect());
        Matcher { keyed: Self { stories, ..self.clone() }, key }
    }
}

impl Matcher {
    pub fn takes_story(&self, story: Option<&str>) -> bool {
        let has = |stories: &BTreeSet<String>| story.is_some_and(|story| stories.contains(&*(self.key)(story)));
        self.keyed.stories.as_ref().is_none_or(has)
    }

    pub fn takes_session(&self, session: &Session) -> bool {
        let Filter { clients, sessions, .. } = &self.keyed;
        clients.as_ref().is_none_or(|clients| clients.contains(&session.client))
            && sessions.as_ref().is_none_or(|sessions| sessions.contains(&session.id()))
            && self.takes_story(session.story.as_deref())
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
