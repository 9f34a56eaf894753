//! Keeping a group apart from replicas whose disks it has outgrown.
//!
//! Such replicas need no other's vote by what they know, so they may have led alone, and their entries would pass for
//! the group's. One that learns of the present members, from a [ticket](crate::recalling), a report or a leader, stops
//! and is set aside, unless it [only lags](crate::vouching). Others may lead on meanwhile, so
//! each of Raft's messages says which members its sender knows.
//!
//! Setting aside loses nothing of the group's, which committed those members without that disk.

use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::History;
use crate::member::Member;
use crate::raft::Members;

const MAX_STAMP: usize = 16 << 10;

/// Whether the `old` voters are no majority of the `present` ones, of which they never knew some.
pub(crate) fn outgrows(present: &Members, old: &Members) -> bool {
    present.log_id() > old.log_id()
        && outnumber(present.voter_ids(), old)
        && present.voter_ids().any(|key| old.get_node(&key).is_none())
}

/// Whether the `old` voters are no majority of these.
pub(crate) fn outnumber(voters: impl Iterator<Item = PublicKey>, old: &Members) -> bool {
    let (kept, added): (Vec<_>, Vec<_>) = voters.partition(|key| old.voter_ids().any(|voter| voter == *key));
    kept.len() <= added.len()
}

/// One of Raft's messages, with the newest members that its sender knows to be committed. A refusal names the
/// receiver's, so that an outgrown sender learns of them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamped<C>(pub Members, pub C);

impl<C: Call> Call for Stamped<C> {
    const NAME: &'static str = C::NAME;
    const MAX_REQUEST: usize = C::MAX_REQUEST + MAX_STAMP;
    const MAX_REPLY: usize = C::MAX_REPLY + MAX_STAMP;
    type Reply = Result<C::Reply, Members>;
}

impl Member {
    /// Serves one of Raft's messages to the members, unless either side is outgrown.
    pub fn serve_stamped<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, PublicKey, C) -> F + Send + Sync + 'static,
    ) {
        self.serve_within(
            |member, key| member.roll.member(key).is_some(),
            move |member, caller, Stamped(stamp, call)| {
                let history = member.roll.history().inspect(|&history| member.meet(history, &stamp));
                let is_admitted = member.roll.stamp().is_some_and(|own| !outgrows(&own, &stamp));
                let answer = match is_admitted {
                    true => Ok(handler(member, caller, call)),
                    false => Err(history.map(|history| member.roll.committed(history)).unwrap_or_default()),
                };
                async move { Ok(answer?.await) }
            },
        );
    }

    /// Stops this replica if a member's word on who votes shows it to be outgrown.
    pub fn meet(&self, history: History, present: &Members) {
        if self.roll.would_be_outgrown(history, present) {
            tracing::warn!("this replica is called back to a group that has outgrown its disk");
            self.roll.learn(history, present, present);
            self.recall();
        }
    }
}
