//! Telling a group's histories apart. Each restore founds a new one, and terms and log ids compare only within one.
//!
//! A replica takes Raft's messages, and gives its files, only within its own history. It moves to another only when
//! it [recovers](crate::recovery) and finds a majority of the group there. So no one disk replaces the others' log.

use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_rpc::{Call, Error};
use serde::{Deserialize, Serialize};

use crate::backup::LEAP;
use crate::member::Member;

/// The default is that of a group that was never restored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History(u64);

impl History {
    pub(crate) fn restored_at(start: u64) -> Self {
        Self(start | 1 << 63)
    }

    /// The name under which a manifest keeps how a file stood when this history ended. No file can have it.
    pub(crate) fn end_of(self, file: &str) -> String {
        format!("{file}@{}", self.0)
    }

    /// For a disk of a release before 0.6, whose restores show only as leaps in its term.
    pub(crate) fn of_term(term: u64) -> Self {
        Self(term / LEAP)
    }
}

/// A call that only a replica of this history answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Within<C>(pub History, pub C);

impl<C: Call> Call for Within<C> {
    const NAME: &'static str = C::NAME;
    const MAX_REQUEST: usize = C::MAX_REQUEST + 2 * size_of::<History>();
    const MAX_REPLY: usize = C::MAX_REPLY;
    type Reply = C::Reply;
}

impl Member {
    /// Serves a call to the keys that `allow` accepts, within this replica's history.
    pub fn serve_within<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
        self: &Arc<Self>,
        allow: fn(&Self, &PublicKey) -> bool,
        handler: impl Fn(Arc<Self>, PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        let (gate, member) = (self.clone(), self.clone());
        let answer = move |caller, Within(history, call)| {
            let answer = (member.roll.history() == Some(history)).then(|| handler(member.clone(), caller, call));
            async move { Ok(answer.ok_or(Error::NotReady)?.await) }
        };
        self.node.serve_or_refuse(move |key| allow(&gate, key), answer);
    }
}
