//! The word of releases 0.7.0 and 0.8.0, which is in certificates of format 1. It keeps the verdict that 0.8.0 gave it.

use std::collections::BTreeSet;

use alibi_base::{PublicKey, Signature};
use alibi_proof::Policy;
use serde::{Deserialize, Serialize};

use super::{KeyStart, Worst};
use crate::Network;
use crate::receipts::{self, Day, Doubt, ItemTag};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedWord {
    word: Word,
    signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Word {
    sender: PublicKey,
    sender_name: Option<String>,
    item: ItemTag,
    story: Option<String>,
    first_day: Day,
    last_day: Day,
    given_on: Day,
    policy: Policy,
    /// A log of 0.7.0 signed this although receipts were lacking.
    content_proved: bool,
    attempts: Attempts,
    circuits: Vec<Worst>,
    left_out: u64,
    rests_on: Option<BTreeSet<KeyStart>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Attempts {
    sessions: u64,
    unclosed: u64,
    lost: u64,
    proved: u64,
    unproved: u64,
    missing: u64,
    is_exposed: bool,
    is_partial: bool,
    is_unanswered: bool,
    /// The day on which the witnesses were founded anew.
    founded: Option<Day>,
}

impl SignedWord {
    pub fn verify(&self, network: &Network) -> Option<super::Word> {
        let signed = alibi_base::codec::encode(&self.word);
        network.mark_of("alibi word on an item 1", &signed, &self.signature).map(|_| self.word.clone().into())
    }
}

impl From<Word> for super::Word {
    fn from(word: Word) -> Self {
        let Word {
            sender, sender_name, item, story, first_day, last_day, given_on, policy, circuits, left_out, ..
        } = word;
        let Attempts { sessions, unclosed, lost, proved, unproved, missing, is_exposed, .. } = word.attempts;
        let is_partial = word.attempts.is_partial || word.attempts.is_unanswered;
        let mut attempts =
            receipts::Attempts { sessions, unclosed, proved, unproved, missing, is_exposed, is_partial, doubt: None };
        attempts.doubt = match () {
            () if lost > 0 || word.attempts.founded >= Some(first_day) => Some(Doubt::Loss),
            () if proved == 0 => Some(Doubt::NoProof),
            () if !attempts.is_counted() || !word.content_proved && !is_exposed => Some(Doubt::Uncounted),
            () => None,
        };
        let (since, rests_on) = (first_day, word.rests_on.filter(|_| attempts.is_counted()));
        Self {
            sender,
            sender_name,
            item,
            story,
            first_day,
            last_day,
            given_on,
            policy,
            waived: Default::default(),
            since,
            attempts,
            circuits,
            left_out,
            rests_on,
        }
    }
}
