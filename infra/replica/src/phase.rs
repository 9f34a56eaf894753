//! How far a replica has come since it started.

use alibi_base::Peer;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It takes no part until these peers have answered, or a leader has committed an entry without it. With none
    /// listed, it has found no replica of the group yet.
    Recovering {
        waiting_for: Vec<Peer>,
    },
    /// It takes entries, but answers no reads yet.
    CatchingUp,
    Following,
    Leading,
    /// All have answered, but most disks are empty, of another epoch, or of a fork that the group has left.
    Divided,
    /// All have answered, and no disk holds as much as the register.
    Behind,
    /// It takes no part until a quorum of the witnesses has answered, or a leader has committed an entry without it.
    AwaitingWitnesses,
    /// The others have gone on without it, for good.
    Removed,
    /// It has stopped for this error, until it is restarted.
    Failed(String),
    /// Its service has yet to start it.
    Waiting,
    /// All have answered, but the witnesses have lost the register by which these disks could be known for the newest.
    Forgotten,
}
