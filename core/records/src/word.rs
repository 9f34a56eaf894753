//! The log's signed word on every attempt at one item, in a size that does not grow with the item's.

pub mod released;

use std::collections::BTreeSet;

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use alibi_proof::{Borders, Disc, Policy, Reason, Speed, Terms, Timing, Timings, Waiver};
use serde::{Deserialize, Serialize};

use crate::receipts::{Attempts, Content, Day, Doubt, ItemTag, Link};
use crate::snapshot::Entry;
use crate::verdict::Testimony;
use crate::vouched::Mark;
use crate::{Disowned, Network};

const PURPOSE: &str = "alibi word on an item 2";

alibi_base::byte_string!(
    /// How an anchor's key begins.
    KeyStart,
    8
);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Word {
    pub sender: PublicKey,
    /// `None` once she has left the roster, or if the editor asked for that.
    pub sender_name: Option<String>,
    pub item: ItemTag,
    pub story: Option<String>,
    /// When the log saved the attempts' records, and when it gave this word.
    pub first_day: Day,
    pub last_day: Day,
    pub given_on: Day,
    pub policy: Policy,
    /// What its sender's policy also asked.
    pub waived: Waiver,
    /// Its verdict heeds every loss that the log has on record from this day on.
    pub since: Day,
    pub attempts: Attempts,
    /// Those of the Proved round trips, the one with the least time to spare first.
    pub circuits: Vec<Worst>,
    /// The Proved round trips on circuits that did not fit.
    pub left_out: u64,
    /// As in [`Grounds::anchors`].
    pub rests_on: Option<BTreeSet<KeyStart>>,
}

/// What an item's proofs rest on. It is enough to hold them to any later list of disowned anchors.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// Every anchor of its Proved round trips, with those behind a proved disc. `None` if they are too many, or not all known.
    pub anchors: Option<BTreeSet<KeyStart>>,
    /// None of those round trips was later.
    pub last_day: Day,
    /// The weakest of theirs.
    #[serde(default)]
    pub speed: Speed,
}

/// How a disowning bears on an item. Each names the anchor.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Fall {
    #[error("it rests on {0}")]
    Certain(String),
    #[error("its anchors are not all known, so it may rest on {0}")]
    Possible(String),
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

    /// An anchor's own, and those of the anchors that its disc was proved from.
    pub fn behind(anchor: &Entry) -> impl Iterator<Item = Self> {
        let others =
            anchor.root().into_iter().flat_map(|it| it.timers.iter().copied().map(Self).chain([Self::of(&it.anchor)]));
        others.chain([Self::of(&anchor.key)])
    }
}

impl Grounds {
    pub const UNKNOWN: Self = Self { anchors: None, last_day: Day(u16::MAX), speed: Speed::InFibre };

    pub fn fall(&self, list: &Disowned) -> Option<Fall> {
        match &self.anchors {
            Some(all) => list.find(self.last_day, |key| all.contains(&KeyStart::of(key))).map(Fall::Certain),
            // An attempt that the log has lost may be of any day.
            None => list.find(Day(u16::MAX), |_| true).map(Fall::Possible),
        }
    }
}

impl Word {
    /// As JSON. It leaves a certificate room for a checkpoint. The longest policy fits with one circuit.
    pub const MOST_BYTES: usize = 25_000;
    pub const MOST_ANCHORS: usize = 200;

    pub fn content(&self) -> Content {
        Testimony::from(self.attempts).facts(&self.waived, None).content
    }

    /// Whether no later word would better it.
    pub fn is_final(&self) -> bool {
        /// A sender who was cut off brings her last receipts when she next connects. They are looked for during so many days.
        const OPEN_DAYS: u16 = 30;
        let is_old = self.given_on.0.saturating_sub(self.last_day.0) > OPEN_DAYS;
        let may_lack_delivery = self.attempts.doubt == Some(Doubt::NoProof);
        self.attempts.is_counted() && !may_lack_delivery || is_old && !self.attempts.awaits_a_bureau()
    }

    /// Whether it shows anything that `other` does not. A later word may show less, after a prune, a loss or a revocation.
    pub fn shows_more_than(&self, other: &Self) -> bool {
        let shown = |word: &Self| {
            let Attempts { sessions, unclosed, proved, unproved, is_exposed, doubt, .. } = word.attempts;
            [
                sessions,
                sessions - unclosed,
                proved + unproved,
                unproved,
                is_exposed.into(),
                doubt.is_none().into(),
                word.sender_name.is_some().into(),
            ]
        };
        std::iter::zip(shown(self), shown(other)).any(|(own, other)| own > other)
    }

    pub fn testimony(&self) -> Testimony {
        Testimony { attempts: self.attempts, grounds: self.grounds() }
    }

    pub fn grounds(&self) -> Grounds {
        let speed = Worst::speed(&self.circuits, self.left_out, &self.policy);
        Grounds { anchors: self.rests_on.clone(), last_day: self.last_day, speed }
    }

    pub fn speed(&self) -> Speed {
        self.testimony().facts(&self.waived, None).speed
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
        self.mark(network).map(|_| &self.word)
    }

    pub fn mark(&self, network: &Network) -> Option<Mark> {
        network.mark_of(PURPOSE, &codec::encode(&self.word), &self.signature)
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

    /// The speed that all of an item's Proved round trips are shown to rule out, if so many are `left_out` of these.
    pub fn speed(circuits: &[Self], left_out: u64, policy: &Policy) -> Speed {
        let holds = |Self { way, slowest, .. }: &Self| {
            // Never-twice judges two stages together, so each is taken at its slowest.
            let each = (0..).zip(slowest).map(|(stage, timings)| timings.stages.get(stage).copied());
            let terms = way.terms(Borders::current(), &policy.at_any_speed()).ok();
            let times = each.collect::<Option<Vec<u32>>>().filter(|times| times.len() == way.anchors.len());
            terms.zip(times).is_some_and(|(terms, times)| terms.judge(&Timings::summed(&times), 0).is_proved())
        };
        if left_out == 0 && !circuits.is_empty() && circuits.iter().all(holds) {
            Speed::AtAnySpeed
        } else {
            Speed::InFibre
        }
    }

    fn spare_us(&self, policy: &Policy) -> Option<i64> {
        let terms = self.way.terms(Borders::current(), policy).ok()?;
        self.slowest.iter().filter_map(|timings| terms.tightest(timings)).map(|(_, spare_us)| spare_us).min()
    }
}
