//! What any replica may ask another about itself, in any epoch.

use std::collections::BTreeSet;

use alibi_base::{Peer, PublicKey};
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::raft::{LogId, Members};

/// Asks a replica for its [`Report`]. It answers while it is recovering itself, or a whole group could never restart.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask;

impl Call for Ask {
    const NAME: &'static str = "replica.report.4";
    type Reply = Report;
}

/// What a replica holds, durable or not: it may have been acted on either way.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// `None` for an empty disk, until the replica has recovered.
    pub epoch: Option<Epoch>,
    pub term: u64,
    pub last: Option<LogId>,
    /// How far its last save goes, and the rules that it is of.
    pub saved: Option<LogId>,
    pub rules: u32,
    pub committed: Members,
    /// The newest membership in its log.
    pub newest: Members,
    /// Those whose messages it was refusing before it looked at its log.
    pub barred: BTreeSet<PublicKey>,
    /// Whether its machine has opened, on a disk that is not empty.
    pub is_sound: bool,
    pub takes_commands: bool,
    pub takes_blanks: bool,
    /// Whether it could take over as leader.
    pub is_fit: bool,
    pub reaches_witnesses: bool,
    /// Whether its disk says that the group has had a register.
    pub was_registered: bool,
    /// Whether none of its reads has stalled lately.
    pub reads_promptly: bool,
}

impl Report {
    /// One that is about to get its vote, or has lost it, cannot stand, so its log sets no floor: none could reach that.
    /// Whatever was committed with its help is on a majority of a set of voters without it.
    pub fn may_stand(&self, sender: &PublicKey) -> bool {
        [&self.committed, &self.newest].into_iter().any(|members| members.voter_ids().any(|voter| voter == *sender))
    }
}

/// Asks whether a replica gets an answer from another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reaches(pub Peer);

impl Call for Reaches {
    const NAME: &'static str = "replica.reaches";
    type Reply = bool;
}

/// Asks whether a replica has lately led a majority, or heard from a leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct HasQuorum;

impl Call for HasQuorum {
    const NAME: &'static str = "replica.has-quorum";
    type Reply = bool;
}
