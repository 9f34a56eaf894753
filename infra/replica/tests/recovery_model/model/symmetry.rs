//! No rule or property names a replica, so of all the states that differ only in numbering, one need be searched.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use itertools::Itertools;

use super::{Replica, Role, State};

fn hash(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}

impl State {
    /// This state, with its replicas in an order that rarely depends on their numbers. A tie costs only time.
    pub fn sorted(&self) -> Self {
        let own: Vec<u64> = self.replicas.iter().map(Replica::without_others).collect();
        let with_others = |at: usize| {
            let tie = |other: usize| hash((own[other], self.replicas[at].of(other), self.replicas[other].of(at)));
            let is_backed_up = self.backup.as_ref().is_some_and(|backup| backup.0 == at);
            (own[at], is_backed_up, (0..own.len()).map(tie).fold(0, u64::wrapping_add))
        };
        let mut order = Vec::from_iter(0..own.len());
        order.sort_by_cached_key(|&at| with_others(at));
        self.renumbered(&order)
    }

    /// A fingerprint that all renumberings of this state share, found by trying each.
    pub fn least_renumbering(&self) -> u64 {
        let size = self.replicas.len();
        (0..size).permutations(size).map(|order| hash(self.renumbered(&order))).min().expect("there is an order")
    }

    /// `order` has each new replica's old number.
    fn renumbered(&self, order: &[usize]) -> Self {
        let bits = |old: u8| order.iter().enumerate().map(|(new, was)| (old >> was & 1) << new).sum();
        let renumber = |&was: &usize| {
            let mut replica = self.replicas[was].clone();
            match &mut replica.role {
                Role::Follower => {}
                Role::Candidate(votes) => *votes = bits(*votes),
                Role::Leader(held) => *held = order.iter().map(|&was| held[was]).collect(),
                Role::Recovering(survey) | Role::AskingAgain(survey) => survey.answered = bits(survey.answered),
            }
            replica
        };
        let mut backup = self.backup.clone();
        if let Some((at, ..)) = &mut backup {
            *at = order.iter().position(|was| was == at).expect("every replica has a new number");
        }
        let (held, committed) = (self.held.clone(), self.committed.clone());
        Self { replicas: order.iter().map(renumber).collect(), held, backup, committed, ..*self }
    }
}

impl Replica {
    /// A fingerprint of all that names no other replica.
    fn without_others(&self) -> u64 {
        let Self { term, voted, log, synced, role, floor, mark, lost, has_stood } = self;
        let heard = match role {
            Role::Recovering(survey) | Role::AskingAgain(survey) => Some((survey.term, survey.last)),
            _ => None,
        };
        hash((term, voted, log, synced, std::mem::discriminant(role), heard, floor, mark, lost, has_stood))
    }

    /// What it remembers of another replica.
    fn of(&self, other: usize) -> usize {
        match &self.role {
            Role::Follower => 0,
            Role::Candidate(votes) => usize::from(votes >> other & 1),
            Role::Leader(held) => held[other],
            Role::Recovering(survey) | Role::AskingAgain(survey) => usize::from(survey.answered >> other & 1),
        }
    }
}
