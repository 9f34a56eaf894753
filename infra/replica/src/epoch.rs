//! Keeping a group's epochs apart. Each restore begins one, and terms and log ids compare only within one.
//!
//! A replica takes Raft's messages, and gives its files, only within its own epoch. It moves to another only when it
//! [recovers](crate::recovery), and only to the one that the register names.

use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_rpc::{Call, Error};
use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::member::Member;

/// A call that only a replica of this epoch answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Within<C>(pub Epoch, pub C);

impl<C: Call> Call for Within<C> {
    const NAME: &'static str = C::NAME;
    const MAX_REQUEST: usize = C::MAX_REQUEST + 2 * size_of::<Epoch>();
    const MAX_REPLY: usize = C::MAX_REPLY;
    type Reply = C::Reply;
}

impl Member {
    /// Serves a call to the keys that `allow` accepts, within this replica's epoch.
    pub fn serve_within<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
        self: &Arc<Self>,
        allow: fn(&Self, &PublicKey) -> bool,
        handler: impl Fn(Arc<Self>, PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        let (gate, member) = (self.clone(), self.clone());
        let answer = move |caller, Within(epoch, call)| {
            let answer = (member.roll.epoch() == Some(epoch)).then(|| handler(member.clone(), caller, call));
            async move { Ok(answer.ok_or(Error::NotReady)?.await) }
        };
        self.node.serve_or_refuse(move |key| allow(&gate, key), answer);
    }
}
