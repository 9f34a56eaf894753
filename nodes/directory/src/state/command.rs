//! What the directory's replicas log. A command is known by its place in the list, so new ones go last.

use std::sync::Arc;

use alibi_base::{Hash, PublicKey};
use alibi_records::roster::Member;
use alibi_records::snapshot::Delta;
use serde::{Deserialize, Serialize};

use super::released;
use crate::bureaus::{Fact, Kept};
use crate::listing::Application;
use crate::retention::Entry;
use crate::succession::{RosterPart, Succession};
use crate::surveys::{Boot, Dispatch};
use crate::{Finding, Order, marks};

/// Those that are called `Released` are only in the logs of earlier releases.
#[derive(Serialize, Deserialize)]
pub enum Command {
    /// A [`Command::Found`] of a release up to 0.6, which leaves no survey open.
    ReleasedFound(Vec<Member>),
    /// An order of a release up to 0.5.
    Roster {
        enrolled: Vec<Member>,
        removed: Vec<PublicKey>,
    },
    /// A [`Command::Join`] that is not noted, as earlier releases logged it.
    Redeem {
        invitation: PublicKey,
        client: PublicKey,
    },
    Register(Vec<Application>),
    Report(Vec<Finding>),
    /// A [`Command::Publish`] that writes its anchors in whole, as other replicas' files may already have them.
    ReleasedPublish(Box<Delta>),
    ReleasedRemember(released::Remember),
    /// Written by a restore. It counts only if the directory is older than it, or lacked an order.
    Recall(RosterPart),
    /// Ended a restore, as [`Command::Succeed`] does.
    ReleasedLeap(u64),
    /// Marks every replica of this one's shard, which has thus started.
    SetFull {
        replica: PublicKey,
        full: bool,
    },
    ReleasedDoubt,
    ReleasedTestify(Box<released::Testify>),
    ReleasedGoneBack(u64),
    /// A [`Command::Order`] that leaves no survey open.
    ReleasedOrder(Order),
    /// Written by a restore, before [`Command::Recall`]: the ids of orders that were carried out.
    RecallOrders(Vec<u64>),
    ReleasedAccuse(released::Accuse),
    ReleasedWord(released::Word),
    ReleasedTidemark(released::Tidemark),
    /// A [`Command::Join`] that the ledger notes.
    ReleasedJoin {
        invitation: PublicKey,
        client: PublicKey,
    },
    /// Keys that were once anchors'. Those that are no nodes' any more were revoked.
    WereAnchors(Vec<PublicKey>),
    ReleasedCallRoll,
    ReleasedAttend(PublicKey),
    /// Enrols the first members, once.
    Found(Vec<Member>),
    /// It is carried out if the ledger admits it. The surveys of the anchors in it name these boots.
    Order(Order, Vec<(PublicKey, Boot)>),
    Dispatch(PublicKey, Box<Dispatch>),
    /// Ends a restore.
    Succeed(Succession),
    ReleasedMarks(PublicKey, marks::released::Change),
    /// A node has seen what the directory lacks. It closes, and counts on from here.
    GoneBack(u64),
    /// The operator's word that the members are right, if the ledger admits it.
    Confirm(Order),
    /// An endpoint's mark of this shard, from release 0.6.
    KeepReleasedMark(u16, Vec<u8>),
    Join {
        invitation: PublicKey,
        client: PublicKey,
    },
    /// As [`Command::RecallOrders`], for joinings.
    RecallJoinings(Vec<u64>),
    /// Signed by the leader. It counts only if it follows the newest snapshot.
    Publish(Box<Delta>),
    /// From release 0.8, or from one of its heads by a restore.
    Deposit(Kept),
    ReleasedAnswered(released::Answered),
    /// A new entry of the ledger, if the holds still have this mark.
    Enter(Arc<Entry>, Hash),
    /// Entries that another copy of the ledger has.
    Merge(Vec<Arc<Entry>>),
    /// Written by a restore, for an entry that was never witnessed.
    Withdraw(u64),
    Learn(Vec<Fact>),
    /// The witnesses have every endpoint's marks, or else a doubt, as of this `sound_from`.
    Vouch(u64),
    /// An editor's word that her spare has left her home.
    SetApart {
        editor: PublicKey,
        spare: PublicKey,
    },
    /// As [`Command::Join`], for a reporter who is enrolled already. It only uses up the invitation.
    Rejoin {
        invitation: PublicKey,
        client: PublicKey,
    },
}
