//! Every way in which a run can be wrong.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fault {
    CrossedForbidden,
    CarriedTwice,
    NothingSent,
    WeakConstants,
    Misshapen,
    NeverOnceFails,
    NeverTwiceFails,
    StagesMismatch,
    NamesLess,
    OtherWaiver,
    WaivedUnasked,
    HostForbidden,
    OtherSnapshot,
    AnchorElsewhere,
    FalseLandmark,
    UnsteadyAnchor,
    UnsteadyClient,
    LoggedTwice,
    ToldBeforeSaved,
    ReceiptLost,
    OlderSnapshot,
    LeaseTooOld,
    DirectoryUnreachable,
    SnapshotSuperseded,
    NotCounted,
    PayloadAfterCount,
    PayloadInRest,
    PayloadAfterLastRest,
    WrongReply,
    RanTwice,
    AddressShown,
    ContentExposed,
    IdReused,
    RoutesMissing,
    FasterThanFibre,
    ReceiptUnread,
}

impl Fault {
    /// The promise that it breaks, and how. `lab` means that the lab's own record cannot be right.
    pub fn describe(self) -> &'static str {
        match self {
            Self::CrossedForbidden => "P1: a packet crossed a forbidden country",
            Self::CarriedTwice => "P1: one country or alliance carried both outer legs",
            Self::NothingSent => "P1: a Proved receipt for nothing that was sent",
            Self::WeakConstants => "P2: margin or speed under the least allowed",
            Self::Misshapen => "P2: the circuit has not three to six relays, or its entry is a landmark",
            Self::NeverOnceFails => "P2: the never-once inequality does not hold",
            Self::NeverTwiceFails => "P2: the never-twice inequality does not hold",
            Self::StagesMismatch => "P2: the stage times do not match the anchors",
            Self::NamesLess => "P2: the receipt names less than the client asked",
            Self::OtherWaiver => "P2: the receipt hides what was waived, or names it as proved",
            Self::WaivedUnasked => "P2: something was waived without the client's consent",
            Self::HostForbidden => {
                "privacy: under a waiver, a relay or the bureau was said to be in a forbidden country"
            }
            Self::OtherSnapshot => "P2: the receipt names another snapshot than the one used",
            Self::AnchorElsewhere => "P2: an anchor is not where the receipt says",
            Self::FalseLandmark => "P2: the receipt names a volunteer's relay as a landmark",
            Self::UnsteadyAnchor => "P2: payload passed an anchor that is not stated steady",
            Self::UnsteadyClient => "P2: the receipt rests on a virtual client's own clock",
            Self::LoggedTwice => "P3: logged twice",
            Self::ToldBeforeSaved => "P3: told Proved before it was saved",
            Self::ReceiptLost => "P3: a saved receipt is missing or changed",
            Self::OlderSnapshot => "P4: an older snapshot was used",
            Self::LeaseTooOld => "P5: proved on a lease that had run out",
            Self::DirectoryUnreachable => "P5: proved when the directory had been out of reach for a whole lease",
            Self::SnapshotSuperseded => "P5: proved on a snapshot that was replaced over a lease before",
            Self::NotCounted => "P6: an Unproved round trip was not counted",
            Self::PayloadAfterCount => "P6: payload after the count was passed",
            Self::PayloadInRest => "P6: payload when a rest was due, before enough fresh probes were in time",
            Self::PayloadAfterLastRest => "P6: payload after a rest that came of too little Proved",
            Self::WrongReply => "delivery: a reply's bytes were wrong",
            Self::RanTwice => "delivery: a service ran a request twice",
            Self::AddressShown => "privacy: a client sent a packet to one of the cooperative's hosts",
            Self::ContentExposed => "privacy: a piece that crossed a forbidden country can be opened",
            Self::IdReused => "P3: two round trips have one id",
            Self::RoutesMissing => "lab: a Proved round trip lacks its true routes",
            Self::FasterThanFibre => "lab: a round trip beat light in fibre",
            Self::ReceiptUnread => "P3 is unchecked: the log could not be read back as far as a saved receipt",
        }
    }

    /// Whether a Proved receipt with this fault says something untrue.
    pub(crate) fn falsifies(self) -> bool {
        ["P1", "P2", "P5"].iter().any(|promise| self.describe().starts_with(promise))
    }
}

/// How often each fault was found, and one example.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Faults(pub BTreeMap<Fault, (u64, String)>);

impl Faults {
    pub fn add(&mut self, fault: Fault, example: impl ToString) {
        self.0.entry(fault).or_insert_with(|| (0, example.to_string())).0 += 1;
    }

    pub fn count(&self, fault: Fault) -> u64 {
        self.0.get(&fault).map_or(0, |found| found.0)
    }

    pub fn merge(&mut self, other: Self) {
        for (fault, (count, example)) in other.0 {
            self.0.entry(fault).or_insert((0, example)).0 += count;
        }
    }
}
