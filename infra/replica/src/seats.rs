//! A group's voters, as a record that others keep and can show to a replica later.
//!
//! Disks that the group has [outgrown](crate::outgrowing) know of no others. While those are down, no
//! [ticket](crate::recalling) tells them, but whoever has used the grown group can. That caller's word only stops a
//! replica. It makes no member, so the replica waits until a ticket or its service vouches for those named, or the
//! operator declares them dead.
//!
//! No record that a group gave stops its rightful leader. That one's log has every committed change of members, so each
//! voter that is named is in the log, is a member, or is on record as having left.

use alibi_base::Peer;
use serde::{Deserialize, Serialize};

use crate::member::Member;
use crate::outgrowing::outnumber;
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
        let Some(history) = shown.history.filter(|_| shown.history >= self.roll.history()) else { return Ok(()) };
        let mut strangers = shown.voters.clone();
        strangers.retain(|voter| !self.state.has_had(&voter.key) && !self.roll.is_excused(&voter.key));
        if strangers.is_empty() {
            return Ok(());
        }
        // An entry leaves the log only once it is applied, so the log is read first.
        let logged = Vec::from_iter(self.wal.suffix().range(..).filter_map(raft::members_of));
        let is_logged = |key| logged.iter().any(|members| members.get_node(&key).is_some());
        strangers.retain(|voter| !is_logged(voter.key) && !self.state.has_had(&voter.key));
        let (own, voters) = (self.report().newest, shown.voters.iter().map(|voter| voter.key));
        if strangers.is_empty() || own.log_id().is_none() || !outnumber(voters, &own) {
            return Ok(());
        }
        // A follower may only be behind, and saves nothing without a leader.
        let follows = self.raft().is_ok_and(|raft| !self.leads(&raft));
        if !follows && self.roll.await_strangers(history, strangers) {
            tracing::warn!("this replica's disk is from before its group grew, so it waits for the other replicas");
            self.recall();
        }
        Err(Unavailable::CatchingUp)
    }
}
