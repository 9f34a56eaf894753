//! What needs the operator.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Serialize)]
pub struct Problem {
    cause: Cause,
    subject: String,
    message: String,
}

/// Scripts match on these names, and each has an entry in docs/reference/runbook.md.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    FolderUnusable,
    KeyRetired,
    OtherNetworkFile,
    OtherRelease,
    DirectoryUnread,
    DirectoryGoneBack,
    DirectoryClosed,
    WitnessDown,
    NoWitnessQuorum,
    GroupDown,
    GroupGoneBack,
    GroupForgotten,
    NoQuorum,
    ReplicaDown,
    ReplicaRemoved,
    ReplicaStarting,
    CutOffFromGroup,
    CutOffFromDirectory,
    CutOffFromWitnesses,
    CutOffFromBureau,
    Lagging,
    DiskFull,
    LogFull,
    ArchiveUnset,
    ArchiveDown,
    ArchiveDamaged,
    ArchiveLost,
    CosignerStranded,
    CosignerRefuses,
    ShardForgotten,
    BureauDown,
    SetUpFlood,
    LosesPackets,
    CannotSave,
    PlaceUnconfirmed,
    AnchorUnlisted,
    LandmarkDown,
    VolunteersUnheard,
    PlannerDown,
    InboxDown,
    StoreNotWhole,
    ItemsLost,
    ItemsUnknown,
    ItemsAtRisk,
    NobodyCanSend,
}

impl Cause {
    pub fn of(self, subject: impl ToString, message: impl ToString) -> Problem {
        Problem { cause: self, subject: subject.to_string(), message: message.to_string() }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} [{}]", self.subject, self.message, self.cause)
    }
}
