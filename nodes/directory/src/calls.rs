//! What a directory replica can be asked. Every call may be repeated safely.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Peer, PublicKey};
use alibi_records::Disowned;
use alibi_records::credential::Admission;
use alibi_records::registration::Standing;
use alibi_records::roster::Member;
use alibi_records::snapshot::{Anchors, Delta, SignedHead, SnapshotId};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::clocks::Mark;
use crate::listing::Application;
use crate::marks::{Accounts, NOTES_A_CALL, Note, Warrant};
use crate::retention::{self, Entry};
use crate::surveys::{Boot, Dispatch, Surveys};
use crate::view::Event;
use crate::{Book, Bookmark, FOLLOW_WAIT, Finding, Headcount, Ledger, Order, View};

macro_rules! call {
    ($call:ty, $name:literal, $reply:ty, $max_request:expr $(, $more:item)?) => {
        impl Call for $call {
            const NAME: &'static str = $name;
            const MAX_REQUEST: usize = $max_request;
            const MAX_REPLY: usize = 128 << 20;
            type Reply = Result<$reply, Unavailable>;
            $($more)?
        }
    };
}

/// What has happened since a position, as of a witnessed read that begins after the call arrives.
#[derive(Serialize, Deserialize)]
pub struct Follow {
    pub after: u64,
    /// Whether to wait a moment first if nothing has.
    pub wait: bool,
    /// From the last reply. The directory closes if it has lost that of an endpoint or a log replica.
    pub bookmark: Bookmark,
    pub mark: Mark,
}
call!(
    Follow,
    "directory.follow-3",
    (Feed, Progress),
    64,
    fn held_for(&self) -> Duration {
        if self.wait { FOLLOW_WAIT } else { Duration::ZERO }
    }
);

#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    pub bookmark: Bookmark,
    /// The [mark](retention::Ledger::mark) of the ledger.
    pub ledger: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Feed {
    /// Everything that follows the position asked for.
    Events(Vec<Event>),
    /// For a follower that is too far behind, or ahead.
    Whole(Box<View>),
}

/// From an endpoint or a log replica: how far it has seen the directory come.
///
/// It was told only what the witnesses held. So a directory that lacks this, and was not restored since, has gone back
/// together with them. It then closes, and replies [`Unavailable::Closed`]. Otherwise it replies with the
/// number below which a snapshot may have been signed on old disks.
#[derive(Serialize, Deserialize)]
pub struct Compare {
    pub position: u64,
    pub snapshot: Option<SnapshotId>,
}
call!(Compare, "directory.compare", u64, 64);

/// From anyone: a snapshot that the directory has signed. It closes if it lacks that, and was not restored since.
#[derive(Serialize, Deserialize)]
pub struct Show(pub SignedHead);
call!(Show, "directory.show", (), 256);

/// From a log replica: the marks that release 0.6 kept of this shard.
#[derive(Serialize, Deserialize)]
pub struct GetReleasedMarks(pub u16);
call!(GetReleasedMarks, "directory.released-marks", Vec<Vec<u8>>, 8);

/// From an endpoint: one of those that it kept itself.
#[derive(Serialize, Deserialize)]
pub struct KeepReleasedMark(pub u16, pub Vec<u8>);
call!(KeepReleasedMark, "directory.keep-released-mark", (), 16 << 10);

/// An old snapshot's head and anchors; `None` if there is none of that number.
#[derive(Serialize, Deserialize)]
pub struct GetSnapshot(pub u64);
call!(GetSnapshot, "directory.snapshot", Option<(SignedHead, Arc<Anchors>)>, 64);

/// Some consecutive deltas from this number on, with which an auditor can rebuild every snapshot.
#[derive(Serialize, Deserialize)]
pub struct GetDeltas(pub u64);
call!(GetDeltas, "directory.deltas", Vec<Delta>, 64);

/// The replicas of each log shard.
#[derive(Serialize, Deserialize)]
pub struct GetLogShards;
call!(GetLogShards, "directory.log-shards.2", (Vec<Vec<Peer>>, Vec<alibi_records::succession::Succession>), 0);

/// The anchors that the operator has disowned.
#[derive(Serialize, Deserialize)]
pub struct GetDisowned;
call!(GetDisowned, "directory.disowned.2", Disowned, 0);

/// The reply is `None` unless the warrant is an enrolled endpoint's.
#[derive(Serialize, Deserialize)]
pub struct GetAccounts(pub Warrant);
call!(GetAccounts, "directory.accounts", Option<Accounts>, 256);

/// The reply says whether the warrant's endpoint answers for that account. If so, a quorum of the witnesses has the notes.
#[derive(Serialize, Deserialize)]
pub struct AddMarks {
    pub warrant: Warrant,
    pub account: PublicKey,
    pub notes: Vec<Note>,
}
call!(AddMarks, "directory.add-marks", bool, 32 * NOTES_A_CALL);

/// From another replica, which checked them.
#[derive(Serialize, Deserialize)]
pub struct Register(pub Vec<Application>);
call!(Register, "directory.register-2", Vec<Option<Standing>>, 1 << 20);

/// From a surveyor.
#[derive(Serialize, Deserialize)]
pub struct Report(pub Vec<Finding>);
call!(Report, "directory.report", (), 4 << 20);

/// From an anchor. The seal is its circuit key's, so that no other machine with its identity can speak for that run.
#[derive(Serialize, Deserialize)]
pub struct Confer {
    pub dispatch: Dispatch,
    pub seal: [u8; 32],
}
call!(Confer, "directory.confer-2", Conferred, 1 << 20);

impl Confer {
    pub const PURPOSE: &str = "alibi dispatch 1";
}

#[derive(Serialize, Deserialize)]
pub enum Conferred {
    /// As they are once the dispatch has been taken.
    Surveys(Surveys),
    /// It was not taken, since it was not sealed for this key of the leader's.
    SealFor([u8; 32]),
}

/// From another replica: shows that a command would be recorded.
#[derive(Serialize, Deserialize)]
pub struct WriteNothing;
call!(WriteNothing, "directory.write-nothing", (), 0);

/// From a surveyor: nodes that it saw listed before a restore, and that the directory now lacks. They are asked to register.
#[derive(Serialize, Deserialize)]
pub struct Remind(pub Vec<SocketAddr>);
call!(Remind, "directory.remind", (), 8 << 20);

/// From a log replica: whether its shard is full.
#[derive(Serialize, Deserialize)]
pub struct SetFull(pub bool);
call!(SetFull, "directory.full", (), 64);

/// From an endpoint, which checked that the client holds both keys.
#[derive(Serialize, Deserialize)]
pub struct Redeem {
    pub invitation: PublicKey,
    pub client: PublicKey,
}
call!(Redeem, "directory.redeem", bool, 128);

/// From an endpoint or a log replica: which of these keys are reporters' or invitations'. See [`Follow`] for the bookmark.
#[derive(Serialize, Deserialize)]
pub struct LookUp {
    pub keys: Vec<PublicKey>,
    pub bookmark: Bookmark,
}
call!(LookUp, "directory.look-up", Vec<Option<Enrolment>>, LookUp::MOST * size_of::<PublicKey>() + 64);

impl LookUp {
    pub const MOST: usize = 1024;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Enrolment {
    pub name: String,
    /// `None` for an invitation.
    pub admission: Option<Admission>,
}

// From the operator. The reply says whether it has been carried out, by this copy of it or another.
call!(Order, "directory.order", bool, 4 << 20);

/// The same, for an order whose surveys name these boots.
#[derive(Serialize, Deserialize)]
pub struct Resurvey(pub Order, pub Vec<(PublicKey, Boot)>);
call!(Resurvey, "directory.resurvey", bool, 4 << 20);

/// The same, for an order that opens a closed directory.
#[derive(Serialize, Deserialize)]
pub struct Confirm(pub Order);
call!(Confirm, "directory.confirm", bool, 64);

/// From the operator: a new entry for the ledger, if the holds still have this mark. The reply says whether it is there.
#[derive(Serialize, Deserialize)]
pub struct Enter {
    pub entry: Arc<Entry>,
    pub holds: Hash,
}
call!(Enter, "directory.enter", bool, 8 << 20);

/// The same for entries that another copy has, whatever the holds are.
#[derive(Serialize, Deserialize)]
pub struct Merge(pub Vec<Arc<Entry>>);
call!(Merge, "directory.merge", bool, 12 << 20);

/// From a log replica: the ledger's mark, and its entries but for these.
#[derive(Serialize, Deserialize)]
pub struct GetEntries(pub BTreeSet<u64>);
call!(GetEntries, "directory.entries", (u64, Vec<Arc<Entry>>), 8 << 20);

/// From the operator: whether the directory waits for a [`Confirm`].
#[derive(Serialize, Deserialize)]
pub struct IsClosed;
call!(IsClosed, "directory.is-closed", bool, 0);

/// From the operator.
#[derive(Serialize, Deserialize)]
pub struct GetSurveys;
call!(GetSurveys, "directory.surveys-2", Surveys, 0);

/// From the operator: the orders that were carried out, and the position from which the last restore counted on.
#[derive(Serialize, Deserialize)]
pub struct GetLedger;
call!(GetLedger, "directory.ledger", (Ledger, u64), 0);

/// From the operator, who has seen these joinings.
#[derive(Serialize, Deserialize)]
pub struct GetExtract {
    pub joinings: BTreeSet<u64>,
}
call!(GetExtract, "directory.extract-2", Box<Extract>, 1 << 20);

/// All that the operator's folder keeps of the directory, as of one moment.
#[derive(Serialize, Deserialize)]
pub struct Extract {
    pub view: View,
    pub ledger: Ledger,
    pub retention: retention::Ledger,
    /// The position from which the last restore counted on.
    pub restored_at: u64,
    pub book: Book,
    pub headcount: Headcount,
    /// Whether it has all those that she has seen.
    pub has_joinings: bool,
    pub revoked_nodes: BTreeSet<PublicKey>,
}

/// From the operator: the bytes of a sealed page of the [`Book`].
#[derive(Serialize, Deserialize)]
pub struct GetPage(pub Hash);
call!(GetPage, "directory.page", Vec<u8>, 64);

/// From the operator: the reporters and invitations with this name, or whose keys start so.
#[derive(Serialize, Deserialize)]
pub struct FindReporters(pub String);
call!(FindReporters, "directory.find-reporters", Vec<Member>, 1 << 20);

/// From the operator: every registered node's standing.
#[derive(Serialize, Deserialize)]
pub struct GetStandings;
call!(GetStandings, "directory.standings-2", Vec<(PublicKey, Standing)>, 0);

/// From the operator: the releases that nodes have named to this replica.
#[derive(Serialize, Deserialize)]
pub struct GetReleases;
call!(GetReleases, "directory.releases", Vec<Heard>, 0);

#[derive(Serialize, Deserialize)]
pub struct Heard {
    pub node: PublicKey,
    pub release: alibi_base::version::Release,
    pub ago: std::time::Duration,
}

/// From the operator: the operators of all registered relays, listed or not.
#[derive(Serialize, Deserialize)]
pub struct GetOperators;
call!(GetOperators, "directory.operators", BTreeSet<PublicKey>, 0);
