//! The log's signed word on every attempt at one item, in a size that does not grow with the item's.

use std::collections::BTreeSet;

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use alibi_proof::{Borders, Disc, Policy, Reason, Terms, Timing, Timings};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::receipts::{Attempts, Content, Day, ItemTag, Link};

const PURPOSE: &str = "alibi word on an item 1";

alibi_base::byte_string!(
    /// How an anchor's key begins.
    KeyStart,
    8
);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Word {
    pub sender: PublicKey,
    /// `None` once she has left the roster.
    pub sender_name: Option<String>,
    pub item: ItemTag,
    pub story: Option<String>,
    /// When the log saved the attempts' records, and when it gave this word.
    pub first_day: Day,
    pub last_day: Day,
    pub given_on: Day,
    pub policy: Policy,
    /// Readers go by [`Self::content`], since a log of 0.7.0 signed this although receipts were lacking.
    pub content_proved: bool,
    pub attempts: Attempts,
    /// Those of the Proved round trips, the one with the least time to spare first.
    pub circuits: Vec<Worst>,
    /// The Proved round trips on circuits that did not fit.
    pub left_out: u64,
    /// Every anchor that the saved proofs rest on, with those behind a proved disc. `None` if they are too many, or not
    /// all known. Readers go by [`Self::anchors`].
    pub rests_on: Option<BTreeSet<KeyStart>>,
}

/// All of a circuit that a proof uses. Circuits that differ only in their volunteers share one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Way {
    pub bureau: String,
    /// The landmarks from the reporter on, and then the endpoint.
    pub anchors: Vec<(PublicKey, Disc)>,
    pub borders: Hash,
    pub timing: Timing,
    pub link: Link,
}

/// The worst of the Proved round trips on one way.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Worst {
    pub way: Way,
    /// A round trip that two shards saved counts twice here.
    pub receipts: u64,
    /// For each stage, the round trip that was slowest in it.
    pub slowest: Vec<Timings>,
    pub lease_age_ms: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedWord {
    word: Word,
    signature: Signature,
}

impl KeyStart {
    pub fn of(key: &PublicKey) -> Self {
        Self(*key.0.first_chunk().expect("a key is longer"))
    }
}

impl Word {
    /// As JSON. It leaves a certificate room for a checkpoint. The longest policy fits with one circuit.
    pub const MOST_BYTES: usize = 25_000;
    pub const MOST_ANCHORS: usize = 200;

    pub fn content(&self) -> Content {
        // As in an audit, the log may have lost a session unseen on a day whose witnesses are lost.
        let is_witnessed = self.attempts.founded < Some(self.first_day);
        self.attempts.content().given(self.content_proved && self.attempts.proved > 0 && is_witnessed)
    }

    /// `None` if any anchor may have timed the item, as one may a round trip that has no receipt.
    pub fn anchors(&self) -> Option<&BTreeSet<KeyStart>> {
        self.rests_on.as_ref().filter(|_| self.attempts.is_counted())
    }

    /// Leaves out the circuits with the most time to spare, until it fits.
    pub fn sign(mut self, log_key: &Identity) -> SignedWord {
        self.rests_on.take_if(|anchors| anchors.len() > Self::MOST_ANCHORS);
        self.circuits.sort_by_cached_key(|circuit| circuit.spare_us(&self.policy));
        let is_long = |word: &Self| serde_json::to_vec(word).map_or(true, |json| json.len() > Self::MOST_BYTES);
        while self.circuits.len() > 1 && is_long(&self) {
            self.left_out += self.circuits.pop().map_or(0, |circuit| circuit.receipts);
        }
        if is_long(&self) {
            self.rests_on = None;
        }
        SignedWord { signature: log_key.sign(PURPOSE, &codec::encode(&self)), word: self }
    }
}

impl SignedWord {
    pub fn verify(&self, network: &Network) -> Option<&Word> {
        let signed = codec::encode(&self.word);
        network.log_keys.iter().any(|key| key.verifies(PURPOSE, &signed, &self.signature)).then_some(&self.word)
    }
}

impl Way {
    pub fn terms(&self, borders: &Borders, policy: &Policy) -> Result<Terms, Reason> {
        Terms::new(borders, policy, &Vec::from_iter(self.anchors.iter().map(|(_, disc)| *disc)))
    }
}

impl Worst {
    pub fn of_one(way: Way, timings: Timings, lease_age_ms: u32) -> Self {
        Self { way, receipts: 1, slowest: vec![timings; timings.stages.len()], lease_age_ms }
    }

    /// Takes in more round trips on the same way.
    pub fn add(&mut self, more: &Self) {
        (self.receipts, self.lease_age_ms) = (self.receipts + more.receipts, self.lease_age_ms.max(more.lease_age_ms));
        for (stage, (slowest, other)) in self.slowest.iter_mut().zip(&more.slowest).enumerate() {
            *slowest = std::cmp::max_by_key(*other, *slowest, |timings| timings.stages.get(stage).copied());
        }
    }

    fn spare_us(&self, policy: &Policy) -> Option<i64> {
        let terms = self.way.terms(Borders::current(), policy).ok()?;
        self.slowest.iter().filter_map(|timings| terms.tightest(timings)).map(|(_, spare_us)| spare_us).min()
    }
}
