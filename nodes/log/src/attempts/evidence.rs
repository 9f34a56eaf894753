//! What some sessions' records show beside their counts: their terms, their days, and their worst times.

use std::collections::BTreeSet;

use alibi_proof::{Policy, Waiver};
use alibi_records::receipts::{Basis, Context, Day, MAX_CONTEXT_BYTES, Times, story_key};
use alibi_records::word::{KeyStart, Way, Word, Worst};
use serde::{Deserialize, Serialize};

use crate::calls::Stored;

const MOST_WAYS: usize = 256;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// Each story and policy, up to two, however they are spelled. An honest client gives an item one.
    pub terms: Vec<(Option<String>, Policy)>,
    /// What any of them waived.
    pub waived: Waiver,
    /// The first and the last.
    pub days: Option<(Day, Day)>,
    pub circuits: Vec<Worst>,
    pub left_out: u64,
    /// Up to one more than a word lists.
    pub rests_on: BTreeSet<KeyStart>,
}

impl Evidence {
    pub const MOST_BYTES: usize = 3 * MAX_CONTEXT_BYTES + 1024 * MOST_WAYS;

    pub fn take(&mut self, context: &Context, stored: &Stored) {
        self.take_terms(&context.session.story, &context.policy);
        if !context.session.waived.is_empty() {
            self.waived = self.waived.and(&context.session.waived);
        }
        let Basis::Stages { timing, link } = context.basis else { return };
        let anchors = context.anchors().map(|anchor| (anchor.key, anchor.disc)).collect();
        let way = Way { bureau: context.endpoint_name.clone(), anchors, borders: context.borders, timing, link };
        for (claim, _) in stored.body.claims().iter().zip(&stored.verdicts).filter(|(_, verdict)| verdict.is_proved()) {
            if let Ok(Times::Stages(timings)) = claim.measured {
                self.take_worst(Worst::of_one(way.clone(), timings, claim.lease_age_ms));
            }
        }
    }

    /// Takes the day of a segment, and the anchors that its Proved round trips rest on.
    pub fn take_segment(&mut self, day: Day, rests_on: BTreeSet<KeyStart>) {
        self.add(Self { days: Some((day, day)), rests_on, ..Self::default() });
    }

    pub fn has_proof(&self) -> bool {
        !self.circuits.is_empty()
    }

    pub fn add(&mut self, Self { terms, waived, days, circuits, left_out, rests_on }: Self) {
        self.waived = self.waived.and(&waived);
        terms.iter().for_each(|(story, policy)| self.take_terms(story, policy));
        self.days = self.days.into_iter().chain(days).reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        circuits.into_iter().for_each(|worst| self.take_worst(worst));
        self.left_out += left_out;
        self.rests_on = self.rests_on.union(&rests_on).copied().take(Word::MOST_ANCHORS + 1).collect();
    }

    fn take_terms(&mut self, story: &Option<String>, policy: &Policy) {
        let meaning = |story: &Option<String>, policy: &Policy| {
            (story.as_deref().map(|it| story_key(it).into_owned()), policy.canonical())
        };
        let is_same = |(its_story, its_policy): &(_, _)| {
            (its_story, its_policy) == (story, policy) || meaning(its_story, its_policy) == meaning(story, policy)
        };
        if self.terms.len() < 2 && !self.terms.iter().any(is_same) {
            self.terms.push((story.clone(), policy.clone()));
        }
    }

    fn take_worst(&mut self, worst: Worst) {
        match self.circuits.iter().position(|known| known.way == worst.way) {
            Some(known) => self.circuits[known].add(&worst),
            None if self.circuits.len() < MOST_WAYS => self.circuits.push(worst),
            None => self.left_out += worst.receipts,
        }
    }
}
