//! An item's tag, and its sender's word on which files it holds.

use std::collections::BTreeSet;

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use alibi_proof::{Policy, Waiver};
use serde::{Deserialize, Serialize};

use crate::receipts::{Attempts, Day, Doubt, ItemTag, short_hash};
use crate::word::KeyStart;

alibi_base::byte_string!(Nonce, 16);

/// With its story, all that an item's tag is a hash of. So no attempt at it has another policy or waiver, or is saved before
/// that day.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    nonce: Nonce,
    /// Of what the waiver leaves. It is the same however the policy is spelled.
    policy: Hash,
    pub first_day: Day,
    #[serde(default)]
    pub waived: Waiver,
    #[serde(default)]
    pub past: Past,
}

/// What went of an item before a waiver gave it a new tag. The log cannot tie those attempts to it. The worst is last.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Past {
    #[default]
    Nothing,
    /// Pieces whose keys left only with a saved proof. Waivers only grow, so each proved all that the present policy asks.
    Proved,
    /// Pieces under never-twice or a waiver that it now lacks. Only all of their receipts could show that they exposed nothing.
    NotKnown,
}

impl Past {
    /// Limits the log's word on the present tag, and on the anchors that timed it, to what holds of the whole item.
    pub fn limit(self, attempts: &mut Attempts, anchors: &mut Option<BTreeSet<KeyStart>>) {
        if self != Self::Nothing {
            (attempts.is_partial, *anchors) = (true, None);
        }
        if self == Self::NotKnown {
            *attempts = attempts.doubting(Doubt::OtherTerms);
        }
    }
}

/// One of an item's files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listed {
    /// As the sender gives it. It is text, which may not be safe as a path.
    pub path: String,
    pub size: u64,
    pub sha256: Hash,
}

/// Says that the sessions of hers which name this tag carry these files. Its size does not grow with theirs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    /// A reply has none, and nor has an item that a release up to 0.8.0 sealed. Their tags are random.
    #[serde(default)]
    pub origin: Option<Origin>,
    pub sender: PublicKey,
    pub story: String,
    pub item: ItemTag,
    /// How many files there are, and the hash of their list.
    pub files: u64,
    pub listing: Hash,
    signature: Signature,
}

impl Origin {
    /// The `nonce` must be random.
    pub fn new(nonce: [u8; 16], policy: &Policy, first_day: Day) -> Self {
        Self::waiving(nonce, policy, Waiver::default(), Past::Nothing, first_day)
    }

    /// The same, if this is waived of her whole `policy`.
    pub fn waiving(nonce: [u8; 16], policy: &Policy, waived: Waiver, past: Past, first_day: Day) -> Self {
        Self { nonce: Nonce(nonce), policy: hash_of_policy(&policy.without(&waived)), first_day, waived, past }
    }

    pub fn tag(&self, story: Option<&str>) -> ItemTag {
        ItemTag(match self {
            Self { nonce, policy, first_day, waived, past: Past::Nothing } if waived.is_empty() => {
                short_hash("alibi item tag 2", &(nonce, policy, first_day, story))
            }
            _ => short_hash("alibi item tag 3", &(self, story)),
        })
    }

    /// Whether this is the one that its sessions must prove.
    pub fn has_policy(&self, policy: &Policy) -> bool {
        self.policy == hash_of_policy(policy)
    }
}

impl Statement {
    /// For a tag that has no [`Origin`].
    pub fn new(sender: &Identity, story: String, item: ItemTag, listed: &[Listed]) -> Self {
        let (files, listing, signature) = (listed.len() as u64, hash_of(listed), Signature([0; 64]));
        Self { origin: None, sender: sender.public(), story, item, files, listing, signature }.signed_by(sender)
    }

    /// The same story and files, under the tag of this origin.
    #[must_use]
    pub fn with_origin(self, sender: &Identity, origin: Origin) -> Self {
        Self { item: origin.tag(Some(&self.story)), origin: Some(origin), ..self }.signed_by(sender)
    }

    pub fn is_signed(&self) -> bool {
        let (purpose, message) = self.message();
        self.origin.as_ref().is_none_or(|origin| origin.tag(Some(&self.story)) == self.item)
            && self.sender.verifies(purpose, &message, &self.signature)
    }

    /// With no origin, the item may have been sent on any day.
    pub fn first_day(&self) -> Day {
        self.origin.as_ref().map_or(Day(0), |origin| origin.first_day)
    }

    pub fn lists(&self, listed: &[Listed]) -> bool {
        (self.files, self.listing) == (listed.len() as u64, hash_of(listed))
    }

    fn signed_by(self, sender: &Identity) -> Self {
        let (purpose, message) = self.message();
        Self { signature: sender.sign(purpose, &message), ..self }
    }

    fn message(&self) -> (&'static str, Vec<u8>) {
        let files = (&self.story, self.item, self.files, self.listing);
        match &self.origin {
            None => ("alibi statement of an item 1", codec::encode(&files)),
            Some(origin) => ("alibi statement of an item 2", codec::encode(&(files, origin))),
        }
    }
}

fn hash_of(listed: &[Listed]) -> Hash {
    Hash::of("alibi files of an item 1", listed)
}

fn hash_of_policy(policy: &Policy) -> Hash {
    Hash::of("alibi policy of an item 1", &policy.canonical())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origin(nonce: u8, country: &str, first_day: u16) -> Origin {
        Origin::new([nonce; 16], &Policy::new(country.parse().ok(), false), Day(first_day))
    }

    /// Outboxes and certificates keep origins, so no release may make another tag of one.
    #[test]
    fn a_tag_changes_with_its_nonce_story_policy_and_first_day() {
        let tag = origin(1, "CN", 9).tag(Some("harbour"));
        assert_eq!(tag.to_string(), "1e089913db237ef6d558825d31a1610a");
        assert_ne!(origin(1, "CN", 9).tag(Some("docks")), tag);
        for other in [origin(2, "CN", 9), origin(1, "RU", 9), origin(1, "CN", 8)] {
            assert_ne!(other.tag(Some("harbour")), tag);
        }
    }

    #[test]
    fn a_tag_changes_with_what_is_waived_and_with_what_went_before() {
        let policy = Policy::new(["CN", "GB", "RU"].map(|it| it.parse().unwrap()), false);
        let tag = |rest: &str, waived: &[&str], past| {
            let waived = Waiver { never: waived.iter().map(|it| it.parse().unwrap()).collect(), ..Waiver::default() };
            let whole = Policy { never: &waived.never | &[rest.parse().unwrap()].into(), ..policy.clone() };
            Origin::waiving([1; 16], &whole, waived, past, Day(9)).tag(None)
        };
        let pasts = [Past::Nothing, Past::Proved, Past::NotKnown];
        let tags = pasts.into_iter().flat_map(|past| [&[][..], &["GB"], &["RU"]].map(|waived| tag("CN", waived, past)));
        assert_eq!(BTreeSet::from_iter(tags).len(), 9);
    }

    #[test]
    fn a_statement_holds_only_with_the_origin_of_its_tag() {
        let sender = Identity::from_seed([1; 32]);
        let own =
            Statement::new(&sender, "harbour".into(), ItemTag([0; 16]), &[]).with_origin(&sender, origin(1, "CN", 9));
        assert!(own.is_signed() && !Statement { origin: None, ..own.clone() }.is_signed());
        assert!(!Statement { origin: Some(origin(1, "CN", 10)), ..own }.signed_by(&sender).is_signed());
    }
}
