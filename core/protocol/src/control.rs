//! The payload-free messages of a circuit.

use alibi_base::{Hash, PublicKey, wire};
use alibi_records::Disowned;
use alibi_records::receipts::{Attempts, Context, Day, ItemTag, NotSaved, Run, RunId, Saved, SessionId};
use alibi_records::snapshot::{ProvenAnchor, SignedHead};
use alibi_records::succession::Succession;
use alibi_records::word::Grounds;
use serde::{Deserialize, Serialize};

use crate::{Contacts, Moment, Redemption, VouchedContacts};

/// From the client.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Up {
    Lease(LeaseRequest),
    Plan {
        nonce: u32,
        request: crate::advice::Request,
    },
    Feedback(crate::advice::Feedback),
    Claims(Claims),
    /// Asks for fresh contacts to cache for the next start.
    Contacts,
    /// Only on a circuit whose hello was an invitation's.
    Redeem(Redemption),
    /// Asks whether the log would save a claim now. Nothing is stored.
    TryLog,
    /// Asks for contacts with their proof, which is several times as long.
    VouchedContacts,
    /// Asks whether this service would store a message now, if it is an inbox. Nothing is stored.
    TryInbox(String),
    /// Asks for what an item's verdict rests on. No answer comes while a node that must speak is silent.
    Inquiry {
        /// Its tag and first day. With none, the log is not asked.
        item: Option<(ItemTag, Day)>,
        /// Her present session, which she counts herself.
        running: Option<SessionId>,
    },
    /// Asks for the changes of keys since this key of the operator's, since she lacks the one that signed a lease's snapshot.
    Successions(PublicKey),
}

impl Up {
    /// The error is the kind to [decline](Down::Declined).
    pub fn read(message: &[u8]) -> Result<Self, u32> {
        wire::read(message).map_err(|_| wire::kind(message).unwrap_or(u32::MAX))
    }
}

/// From the endpoint.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Down {
    Lease(Box<Lease>),
    /// The endpoint has no read of the directory that is good enough.
    NoLease {
        nonce: u32,
    },
    /// Follows an answer that leaves the client in need, because the endpoint lacks its directory or its planners. It
    /// is longer the more clients are asking.
    ComeBack {
        after_ms: u16,
    },
    /// `None` if no planner answered.
    Plan {
        nonce: u32,
        answer: Option<Box<crate::Vouched>>,
    },
    Saved(Saved),
    /// `NeedContext` if this circuit has not carried the run's context.
    NotSaved(RunId, NotSaved),
    /// Of use only if she knows all their volunteers for such.
    Contacts(Contacts),
    Redeemed {
        accepted: bool,
    },
    /// An idle stream has something to fetch.
    Bell {
        stream: u64,
    },
    LogTried(Result<(), NotSaved>),
    VouchedContacts(Box<VouchedContacts>),
    Findings(Box<Findings>),
    /// A service that is no inbox is not down.
    InboxTried {
        is_down: bool,
    },
    /// This instance loses packets, is cut off or has no inbox that works, so another may serve her better. It is repeated while that lasts.
    Ailing,
    /// The service that she asked it to try is none of these.
    NoSuchService {
        listed: Vec<String>,
    },
    /// It could not read a message of this [kind](alibi_base::wire::kind), so asking again is of no use.
    Declined {
        kind: u32,
    },
    /// It still has the run that she has repeated, and will answer for it.
    StillSaving(RunId),
    /// They lead to the key that signed this head.
    Successions(Vec<Succession>, Box<SignedHead>),
}

/// The answer to [`Up::Inquiry`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    pub item: Option<(ItemTag, Attempts, Grounds)>,
    /// Whether one of those attempts has her word that all of the item has gone to a bureau.
    pub is_delivered: bool,
    /// All that any of them waived.
    pub waived: alibi_proof::Waiver,
    /// `None` if the operator has never disowned an anchor.
    pub disowned: Option<Disowned>,
    /// By the endpoint's clock. A client puts the log's date here, once that has saved a run of hers.
    pub today: Day,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    /// Random, and new for every attempt: the client counts the lease from when it sent this one.
    pub nonce: u32,
    /// Asks for a read of the directory that begins after this request arrives, as a client's first lease from an
    /// endpoint must.
    pub fresh: bool,
    /// The newest snapshot that the client has used. An endpoint that is behind it reads again first.
    pub at_least: u64,
    /// Landmarks whose entries it wants proved.
    pub landmarks: Vec<PublicKey>,
    /// An anchors root under which it already holds those and the endpoint's, so that no paths need come back.
    pub proven_under: Option<Hash>,
    /// Relays that it is using, to hear if they were dropped.
    pub relays: Vec<PublicKey>,
    /// How long the answer may wait for a data cell to ride on.
    pub answer_within_ms: u16,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub nonce: u32,
    pub head: SignedHead,
    /// At most this long had passed since the endpoint began its quorum-confirmed read, when it answered.
    pub read_age_ms: u32,
    /// When that read began. Under `echo`, the lease's age is counted from this.
    pub read_begun: Moment,
    /// The log shards on which a session may start.
    pub open_shards: Vec<u16>,
    /// This endpoint's entry and the landmarks' asked for, where listed; `None` if `proven_under` is still the root.
    pub anchors: Option<Vec<ProvenAnchor>>,
    /// Those of the request's relays that the snapshot does not list.
    pub unlisted: Vec<PublicKey>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Claims {
    /// Needed until a run under this context was saved through this circuit.
    pub context: Option<Box<Context>>,
    pub run: Run,
    /// How long the notice that it is saved may wait for a reply to ride on. The run may spend some of that time
    /// waiting for others, to share a call to the log.
    pub notice_within_ms: u16,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_releases_advice_is_skipped_and_its_demands_and_new_kinds_are_declined() {
        let with_extra = |number: u8| [wire::write(&Up::Contacts), vec![number, 1, 9]].concat();
        assert!(matches!(Up::read(&with_extra(2)), Ok(Up::Contacts)));
        assert_eq!(Up::read(&with_extra(3)).err(), wire::kind(&wire::write(&Up::Contacts)).ok());
        assert_eq!(Up::read(&wire::write(&(200_u32, "news"))).err(), Some(200));
    }
}
