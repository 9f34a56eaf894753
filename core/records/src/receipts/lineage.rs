//! Each attempt at an item names the one before it, so the attempts that the log has show whether it lacks an earlier one.
//!
//! The name is a part of the session's nonce. Every record of the session signs that, so none can be kept without it.

use serde::{Deserialize, Serialize};

use crate::receipts::{Session, SessionId};

/// How a nonce begins. After the second comes an [`IdStart`], and the rest stays random.
const FIRST: [u8; 5] = *b"first";
const AFTER: [u8; 5] = *b"after";

/// How a session's id begins, which tells it from the other attempts at its item.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdStart([u8; 5]);

/// What an attempt says of those before it, by the record in its sender's home.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lineage {
    First,
    After(IdStart),
}

impl IdStart {
    pub fn of(session: &SessionId) -> Self {
        Self(*session.0.first_chunk().expect("an id is longer"))
    }
}

impl Lineage {
    pub fn previous(self) -> Option<IdStart> {
        if let Self::After(previous) = self { Some(previous) } else { None }
    }
}

impl Session {
    /// Makes it name the last attempt at its item, or say that there was none.
    #[must_use]
    pub fn following(mut self, previous: Option<SessionId>) -> Self {
        if self.item.is_some() {
            let start = previous.map_or(FIRST.into(), |previous| [AFTER, IdStart::of(&previous).0].concat());
            self.nonce[..start.len()].copy_from_slice(&start);
        }
        self
    }

    /// `None` if it does not say, as no session of release 0.7.0 does.
    pub fn lineage(&self) -> Option<Lineage> {
        match *self.nonce.as_chunks().0 {
            [FIRST, ..] => Some(Lineage::First),
            [AFTER, previous, ..] => Some(Lineage::After(IdStart(previous))),
            _ => None,
        }
    }
}
