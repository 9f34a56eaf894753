//! The witnesses' signed answers.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Hash, Identity, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use super::{GroupName, Held, WitnessSet};

const ANSWER: &str = "alibi witness's answer 1";

/// The answers to one question from a quorum of a set.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The set that was in force.
    pub set: WitnessSet,
    pub question: Question,
    pub answers: Vec<Answer>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Shows that an answer was given after the question was made.
    pub nonce: Hash,
    /// `None` asks for every group.
    pub only: Option<GroupName>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub witness: PublicKey,
    pub standing: Standing,
    pub groups: Vec<(GroupName, Held)>,
    signature: Signature,
}

/// A witness's place among the sets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The newest that it was told of. It takes no write for any other.
    pub set: WitnessSet,
    /// The newest generation for which it has copied the registers.
    pub copied: Option<u64>,
}

impl Standing {
    /// Whether it counts toward a quorum of its set.
    pub fn serves(&self) -> bool {
        self.copied == Some(self.set.generation)
    }
}

impl Question {
    pub fn fresh(only: Option<GroupName>) -> Self {
        Self { nonce: Hash(rand::random()), only }
    }
}

impl Answer {
    pub fn new(witness: &Identity, question: &Question, standing: Standing, groups: Vec<(GroupName, Held)>) -> Self {
        let signature = witness.sign(ANSWER, &codec::encode(&(question, &standing, &groups)));
        Self { witness: witness.public(), standing, groups, signature }
    }

    pub fn is_to(&self, question: &Question) -> bool {
        self.witness.verifies(ANSWER, &codec::encode(&(question, &self.standing, &self.groups)), &self.signature)
    }

    pub fn held(&self, group: GroupName) -> Option<&Held> {
        self.groups.iter().find_map(|(name, held)| (*name == group).then_some(held))
    }
}

impl Reading {
    /// Whether a quorum of a set that one of these keys named gave these answers to this question.
    pub fn verify(&self, operator_keys: &[PublicKey]) -> bool {
        let counts = |answer: &Answer| {
            let Standing { set, .. } = &answer.standing;
            *set == self.set && set.has(&answer.witness) && answer.standing.serves() && answer.is_to(&self.question)
        };
        let witnesses = BTreeSet::from_iter(self.answers.iter().map(|answer| answer.witness));
        operator_keys.iter().any(|key| self.set.is_by(key))
            && self.answers.iter().all(counts)
            && witnesses.len() >= self.set.quorum()
    }

    /// What the answers hold together.
    pub fn groups(&self) -> BTreeMap<GroupName, Held> {
        let mut groups = BTreeMap::<_, Held>::new();
        for (group, held) in self.answers.iter().flat_map(|answer| &answer.groups) {
            groups.entry(*group).or_default().absorb(held.clone());
        }
        groups
    }
}
