//! The calls that a log replica serves.

use std::collections::BTreeSet;
use std::sync::Arc;

use alibi_base::{Hash, PublicKey, Signature};
use alibi_directory::retention::{Cut, Entry, Ledger};
use alibi_records::credential::Credential;
use alibi_records::receipts::{
    Body, Checkpoint, Context, Day, NotSaved, Permit, Record, Run, Saved, SessionId, Verdicts,
};
use alibi_records::snapshot::SnapshotId;
use alibi_records::witness::WitnessSet;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::head::Bookmark;
use crate::released::Legacy;
use crate::{Filter, Loss, Pruned, SignedPruned, Snapshots, Status};

const MIB: usize = 1 << 20;

/// From an endpoint to the leader: save these runs. The reply has one answer for each.
///
/// A call with an opening in it waits for the witnesses, so claims go in calls of their own.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Submit {
    /// Those of the runs' contexts that the leader may not have.
    pub contexts: Vec<Arc<Context>>,
    /// Those of the contexts' clients.
    pub credentials: Vec<(PublicKey, Credential)>,
    pub runs: Vec<Run>,
}

impl Submit {
    /// The most runs, contexts or credentials in one call.
    pub const MOST: usize = 512;
}

impl Call for Submit {
    const NAME: &'static str = "log.submit.3";
    /// Enough for the longest context and the longest run, [`Self::MOST`] times.
    const MAX_REQUEST: usize = 6 * MIB;
    type Reply = Result<Vec<Result<Saved, NotSaved>>, Unavailable>;
}

/// The same for openings, or for no run at all. The shard first records all that it lacks of the endpoint's bookmarks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Open {
    pub bookmarks: Vec<Bookmark>,
    pub runs: Submit,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Opened {
    pub answers: Vec<Result<Saved, NotSaved>>,
    /// To keep in place of those shown. They cover those, and these runs.
    pub bookmarks: Vec<Bookmark>,
    /// Those that the shard answers to.
    pub witnesses: WitnessSet,
}

impl Call for Open {
    const NAME: &'static str = "log.open";
    const MAX_REQUEST: usize = Submit::MAX_REQUEST + 4 * MIB;
    const MAX_REPLY: usize = 4 * MIB;
    type Reply = Result<Opened, Unavailable>;
}

/// From an endpoint to the leader: do all that saving a claim under this snapshot takes, but store nothing.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Trial {
    pub snapshot: Option<SnapshotId>,
    /// Whose claim, if it is to be anyone's in particular.
    pub client: Option<(PublicKey, Credential)>,
    /// Whether to do all that a session's opening takes too.
    pub opening: bool,
}

impl Call for Trial {
    const NAME: &'static str = "log.try.2";
    type Reply = Result<Result<(), NotSaved>, Unavailable>;
}

/// Why a read, or an operator's order, was not carried out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this key was not given the story {0:?}")]
    NotYourStory(String),
    #[error("this key may not read those receipts")]
    NotYours,
    #[error("the request is past a limit, or names what the log does not have")]
    OutOfRange,
    #[error("the log has all the holds that it can keep")]
    TooManyHolds,
    #[error("that day has not come: by the log's clock it is {today}")]
    InTheFuture { today: Day },
    #[error("that part of the log was pruned")]
    Pruned(Box<SignedPruned>),
    #[error("log shard {0} is on disks that lack receipts which it had saved: have the operator restore it")]
    Behind(u16),
}

/// The outer error says to try again or elsewhere. The inner one is final.
pub type Reply<T> = Result<Result<T, Refusal>, Unavailable>;

/// Asks for a checkpoint over everything that was saved before this call. The witnesses hold as much by then.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Latest;

impl Call for Latest {
    const NAME: &'static str = "log.checkpoint";
    type Reply = Reply<Checkpoint>;
}

/// Asks for the newest set of witnesses that a replica knows of. A reader's `network.toml` may name none, or old ones.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetWitnesses;

impl Call for GetWitnesses {
    const NAME: &'static str = "log.witnesses";
    type Reply = Result<WitnessSet, Unavailable>;
}

/// Asks of which of these days the shard may lack receipts, by its own record and by what the endpoints have seen.
/// The reply also names each bureau of which an instance could not be asked.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Losses {
    pub from: Option<Day>,
    pub to: Option<Day>,
}

impl Call for Losses {
    const NAME: &'static str = "log.losses.2";
    type Reply = Reply<(Vec<Loss>, BTreeSet<String>)>;
}

/// Asks for the proof that the tree of `new` leaves extends that of `old`, and for the root of the latter.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Consistency {
    pub old: u64,
    pub new: u64,
}

impl Call for Consistency {
    const NAME: &'static str = "log.consistency";
    type Reply = Reply<(Hash, Vec<Hash>)>;
}

/// Asks which part of a filter's receipts this key may read. An editor also gets the log's signed word on that.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AskScope {
    pub filter: Filter,
    /// Those at which she will read, by shard.
    pub checkpoints: Vec<Checkpoint>,
}

impl Call for AskScope {
    const NAME: &'static str = "log.scope";
    const MAX_REQUEST: usize = Read::MAX_REQUEST;
    const MAX_REPLY: usize = 2 * Read::MAX_REQUEST;
    type Reply = Reply<(Filter, Option<Permit>)>;
}

/// Asks for the next records that the filter takes, in the tree of `size` leaves. It is refused unless this key may
/// read them all, so that a part never passes for the whole.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Read {
    pub filter: Arc<Filter>,
    pub size: u64,
    pub cursor: Cursor,
}

impl Call for Read {
    const NAME: &'static str = "log.read";
    /// Enough for a filter of 100,000 clients.
    const MAX_REQUEST: usize = 4 * MIB;
    const MAX_REPLY: usize = 64 * MIB;
    type Reply = Reply<Page>;
}

/// How far a read has come. Any replica can carry on from it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub leaf: u64,
    /// Contexts with lower numbers came in earlier pages. Numbers start again, and this is 0, in each segment.
    pub contexts_from: u32,
}

/// Some records of one segment.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Page {
    pub day: Day,
    /// The contexts that no earlier page of this segment had, each with its number.
    pub contexts: Vec<(u32, Context)>,
    /// Each with its position in the tree.
    pub records: Vec<(u64, Stored)>,
    /// Those that the records' claims name.
    pub snapshots: Snapshots,
    /// Proves all the records at once.
    pub proof: Vec<Hash>,
    /// Set if a prune may have taken some of the segment that the filter would.
    pub pruned: Option<SignedPruned>,
    /// Some labels in use on the filter's days that it does not take, and that differ from one of its own only in case.
    pub namesakes: BTreeSet<String>,
    pub next: Cursor,
}

/// A record as it lies in a segment, which knows its day and numbers its contexts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub context: u32,
    pub body: Body,
    pub verdicts: Verdicts,
    pub signature: Signature,
}

impl Stored {
    pub fn new(record: Record, context: u32) -> Self {
        Self { context, body: record.run.body, verdicts: record.verdicts, signature: record.run.signature }
    }

    pub fn into_record(self, day: Day, context: Hash) -> Record {
        Record { day, run: Run { context, body: self.body, signature: self.signature }, verdicts: self.verdicts }
    }
}

/// From the operator to one replica.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetStatus;

impl Call for GetStatus {
    const NAME: &'static str = "log.status.2";
    type Reply = Result<Status, Unavailable>;
}

/// From the operator to the leader: the names of the cosigners to which it can prove nothing more, since a prune.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetStranded;

impl Call for GetStranded {
    const NAME: &'static str = "log.stranded";
    type Reply = Vec<String>;
}

/// From the operator to the leader. The reply is the state after it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Retain {
    Look,
    /// Entries that the directory has.
    Learn(Vec<Arc<Entry>>),
    /// Delete the segments of which every receipt is pruned, for some seconds at most. The leader also does that unasked.
    Delete,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Retained {
    pub ledger: Ledger,
    /// Every segment that was ever deleted.
    pub deleted: Vec<Pruned>,
    pub oldest: Option<Day>,
    pub bytes: u64,
    pub today: Result<Day, Unavailable>,
    /// Whether the call did all that it was to.
    pub is_done: bool,
}

impl Call for Retain {
    const NAME: &'static str = "log.keep";
    const MAX_REQUEST: usize = 12 * MIB;
    const MAX_REPLY: usize = 128 * MIB;
    type Reply = Reply<Retained>;
}

/// From the operator to the leader: what releases up to 0.8 have left of their holds and prunes.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetLegacy;

impl Call for GetLegacy {
    const NAME: &'static str = "log.legacy";
    const MAX_REPLY: usize = Retain::MAX_REPLY;
    type Reply = Reply<Legacy>;
}

/// From the operator to the leader: a cut for a prune of that date. It deletes nothing by itself.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GiveCut {
    pub before: Day,
    pub date: Day,
}

impl Call for GiveCut {
    const NAME: &'static str = "log.cut";
    const MAX_REPLY: usize = 4 * MIB;
    type Reply = Reply<Cut>;
}

/// From the operator to the leader: the days before that one which a prune of this date and cut has left, because a later
/// day had been filed first. Each comes with that later day.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Outlasting {
    pub before: Day,
    pub date: Day,
    pub cut: u64,
}

impl Call for Outlasting {
    const NAME: &'static str = "log.outlasting";
    const MAX_REPLY: usize = MIB;
    type Reply = Reply<BTreeSet<(Day, Day)>>;
}

/// From the operator to the leader: the next sessions, in order, that this hold takes on its days. The reply is `None`
/// if the shard may have lost some, or cannot read them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HeldSessions {
    pub hold: Filter,
    pub after: Option<SessionId>,
}

impl HeldSessions {
    /// A reply with fewer is the last.
    pub const MOST: usize = 250_000;
}

impl Call for HeldSessions {
    const NAME: &'static str = "log.held";
    const MAX_REQUEST: usize = 16 * MIB;
    const MAX_REPLY: usize = 16 * MIB;
    type Reply = Reply<Option<Vec<SessionId>>>;
}

/// From the operator to the leader: which of the hold's sessions may have a record outside its days, and before this one?
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Followed {
    pub hold: Filter,
    pub before: Day,
}

impl Call for Followed {
    const NAME: &'static str = "log.followed";
    const MAX_REQUEST: usize = HeldSessions::MAX_REQUEST;
    const MAX_REPLY: usize = HeldSessions::MAX_REPLY;
    type Reply = Reply<BTreeSet<SessionId>>;
}

/// From the operator to the leader: which of these holds would keep no receipt that the shard has?
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct IdleHolds(pub Vec<Filter>);

impl Call for IdleHolds {
    const NAME: &'static str = "log.idle";
    const MAX_REQUEST: usize = HeldSessions::MAX_REQUEST;
    const MAX_REPLY: usize = Self::MAX_REQUEST;
    type Reply = Reply<Vec<Filter>>;
}
