//! What the log has of the sessions in which a reporter has tried to send one item.

use alibi_base::PublicKey;
use alibi_proof::{Reason, Verdict, Waiver};
use serde::{Deserialize, Serialize};

use crate::receipts::{Context, ItemTag, Session, SessionId, short_hash};
use crate::verdict::Testimony;

alibi_base::byte_string!(
    /// One sender's item. Another reporter who has seen its tag can add no attempt to it.
    ItemMark,
    16
);

/// Says that a session was an attempt at an item. It tells nothing to whoever lacks the item's tag.
pub type Attempt = (ItemMark, SessionId);

/// The default is that there were none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attempts {
    pub sessions: u64,
    /// Those that have no closing count, and may have made any number of round trips.
    pub unclosed: u64,
    /// Round trips. A missing one is within its session's count, and has no receipt.
    pub proved: u64,
    pub unproved: u64,
    pub missing: u64,
    /// An Unproved one [may have exposed content](Context::may_expose_content).
    pub is_exposed: bool,
    /// These counts may leave out records that are lost, pruned or too many.
    pub is_partial: bool,
    pub doubt: Option<Doubt>,
}

/// Why the log cannot show that every key which left was a Proved piece's. The first that applies is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    #[error("the log has lost receipts, or its witnesses were founded anew, on the item's first day or since")]
    Loss,
    #[error("some of the item's receipts were pruned")]
    Pruned,
    #[error("an attempt at the item had another policy, waiver or story")]
    OtherTerms,
    #[error("the log has no Proved receipt of the item, or no word that its attempts delivered it")]
    NoProof,
    #[error("an attempt under never-twice, or by a release up to 0.8.0, lacks its closing count or a receipt")]
    Uncounted,
    /// It passes once that bureau is heard.
    #[error("a bureau does not answer, and may know of an attempt that the log has lost")]
    Unheard,
}

/// Whether all of an item's content went by Proved round trips. Only [`Testimony::facts`] decides that. The worst is first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    NotProved,
    #[default]
    NotKnown,
    /// It did, but only under what a waiver left of its sender's policy.
    Waived,
    Proved,
}

impl Content {
    pub fn is_proved(self) -> bool {
        self == Self::Proved
    }
}

impl ItemMark {
    pub fn new(client: &PublicKey, item: ItemTag) -> Self {
        Self(short_hash("alibi item mark 1", &(client, item)))
    }
}

impl Session {
    pub fn attempt(&self) -> Option<Attempt> {
        Some((ItemMark::new(&self.client, self.item?), self.id()))
    }
}

impl Context {
    /// An item's pieces each have a key, which leaves only if the piece's round trip is Proved, or was sent anyway. That is
    /// no help under never-twice, where the harm is in seeing the traffic at all.
    pub fn may_expose_content(&self, verdict: Verdict) -> bool {
        let is_keyed = self.session.item.is_some() && !self.policy.never_twice;
        let kept_its_key = |reason: Reason| is_keyed && reason.is_seen_by_the_client() && reason != Reason::SentAnyway;
        verdict.reason().is_some_and(|reason| !kept_its_key(reason))
    }

    /// Whether a round trip of this session that has no receipt may have exposed content.
    pub fn needs_every_receipt(&self) -> bool {
        self.policy.never_twice || self.policy.asks_nothing() || !self.session.keys_wait_for_log()
    }
}

impl Attempts {
    /// One session's. It has no count of what is `missing` unless it was closed.
    pub fn of_session(proved: u64, unproved: u64, missing: Option<u64>, needs_every_receipt: bool) -> Self {
        let doubt = (needs_every_receipt && missing != Some(0)).then_some(Doubt::Uncounted);
        let (unclosed, missing) = (missing.is_none().into(), missing.unwrap_or(0));
        Self { sessions: 1, unclosed, proved, unproved, missing, doubt, ..Self::default() }
    }

    /// These and others at the same item. The worse of the two limits the whole.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            sessions: self.sessions.saturating_add(other.sessions),
            unclosed: self.unclosed.saturating_add(other.unclosed),
            proved: self.proved.saturating_add(other.proved),
            unproved: self.unproved.saturating_add(other.unproved),
            missing: self.missing.saturating_add(other.missing),
            is_exposed: self.is_exposed || other.is_exposed,
            is_partial: self.is_partial || other.is_partial,
            doubt: self.doubt.into_iter().chain(other.doubt).min(),
        }
    }

    /// Whether every one of their round trips has its receipt in the count.
    pub fn is_counted(&self) -> bool {
        !self.is_partial && (self.unclosed, self.missing) == (0, 0)
    }

    #[must_use]
    pub fn doubting(self, doubt: Doubt) -> Self {
        let is_partial = self.is_partial || matches!(doubt, Doubt::Loss | Doubt::Pruned | Doubt::Unheard);
        Self { is_partial, doubt: Some(self.doubt.map_or(doubt, |own| own.min(doubt))), ..self }
    }

    /// Whether the same question may get a better answer, although no receipt is added.
    pub fn awaits_a_bureau(&self) -> bool {
        self.doubt == Some(Doubt::Unheard)
    }

    /// The verdict, if nothing was waived and no anchor is disowned.
    pub fn content(&self) -> Content {
        Testimony::from(*self).facts(&Waiver::default(), None).content
    }
}
