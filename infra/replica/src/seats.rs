//! A group's voters, as a record that others keep and can show to a replica later.
//!
//! A disk from when the group had one replica knows of no other. While those are down, no [ticket](crate::recalling)
//! tells it, but whoever has used the grown group can. That caller's word only stops the replica. It makes no member,
//! so the replica waits until a ticket or its service vouches for those named, or the operator declares them dead.

use alibi_base::Peer;
use serde::{Deserialize, Serialize};

use crate::member::Member;
use crate::{History, Unavailable, raft};

/// Who voted, by one replica's committed state. Any change of members, and any restore, makes another value.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    history: Option<History>,
    /// Where in the log they were set.
    index: Option<u64>,
    pub voters: Vec<Peer>,
}

impl Member {
    pub fn seats(&self) -> Seats {
        let (history, members) = (self.roll.history(), self.state.members());
        Seats { history, index: members.log_id().map(|id| id.index), voters: raft::voters(&members).collect() }
    }

    pub fn heed(&self, shown: &Seats) -> Result<(), Unavailable> {
        let own = self.seats();
        if shown.history < own.history || !matches!(own.voters[..], [voter] if voter.key == self.node.peer().key) {
            return Ok(());
        }
        let staying = Vec::from_iter(shown.voters.iter().copied().filter(|voter| !self.state.has_departed(&voter.key)));
        let Some(is_news) = self.roll.await_strangers(staying) else { return Ok(()) };
        if is_news {
            tracing::warn!("this replica's disk is from before its group grew, so it waits for the other replicas");
            self.recall();
        }
        Err(Unavailable::CatchingUp)
    }
}
