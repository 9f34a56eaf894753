//! Choosing one of the sets that may have been signed to follow another, before any of them seals a witness.
//!
//! A seal cannot be taken back, so two sets that each sealed half of the witnesses would stop them all. The choice is one
//! instance of Paxos, in which the old witnesses vote and the new ones propose. It needs only a quorum, and the old set
//! serves throughout. Any two quorums share two witnesses, so one may have forgotten its pledge.

use alibi_records::witness::WitnessSet;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

/// The tag is random, so that no two proposals share a ballot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub round: u64,
    pub tag: u64,
}

/// What a witness has said on the newest generation that it was asked about.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pledge {
    generation: u64,
    pub promised: Ballot,
    accepted: Option<(Ballot, WitnessSet)>,
}

/// From a member of the set `own`. It asks for a promise, or has a set of the same generation accepted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub own: WitnessSet,
    pub ballot: Ballot,
    pub accept: Option<WitnessSet>,
}

impl Call for Vote {
    const NAME: &'static str = "witness.vote";
    type Reply = Pledge;
}

impl Pledge {
    pub fn take(&mut self, vote: Vote) {
        if vote.own.generation > self.generation {
            *self = Self { generation: vote.own.generation, ..Self::default() };
        }
        if vote.own.generation == self.generation && vote.ballot >= self.promised {
            self.promised = vote.ballot;
            self.accepted = vote.accept.map(|set| (vote.ballot, set)).or(self.accepted.take());
        }
    }
}

impl Vote {
    /// By the pledges with which different witnesses answered it. `None` unless a quorum has taken it.
    ///
    /// After a promise, this is the set to have accepted. After that, it is the set that is chosen.
    pub fn outcome(&self, pledges: &[Pledge]) -> Option<WitnessSet> {
        let taken = pledges.iter().filter(|it| (it.generation, it.promised) == (self.own.generation, self.ballot));
        let last = taken.clone().filter_map(|it| it.accepted.as_ref()).max_by_key(|(ballot, _)| *ballot);
        let is_carried = taken.count() >= WitnessSet::quorum_of(self.own.previous.len());
        is_carried.then(|| last.map_or(&self.own, |(_, set)| set).clone())
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Identity, Peer, PublicKey};
    use rand::prelude::*;

    use super::*;

    /// Three rivals propose at once. Calls are lost, late and repeated, proposers start afresh, and one witness forgets.
    #[test]
    fn one_set_is_chosen_whatever_the_schedule_and_a_quorum_can_always_finish() {
        let operator = Identity::from_seed([1; 32]);
        let peer = |host: u8| Peer { key: PublicKey([host; 32]), address: ([127, 0, 0, host], 1).into() };
        for size in [1, 4, 6] {
            let old = WitnessSet::first(&operator, (0..size as u8).map(peer).collect());
            let rivals = [10, 11, 12].map(|host| old.changed(&operator, vec![peer(host)]));
            for seed in 0..1500 {
                let mut random = StdRng::seed_from_u64(seed);
                let (mut pledges, mut chosen) = (vec![Pledge::default(); size], Vec::new());
                let mut votes = Vec::<(Vote, Vec<Pledge>, bool)>::new();
                for step in 0..150 {
                    if votes.is_empty() || random.random_ratio(1, 25) {
                        let ballot = Ballot { round: random.random_range(step / 2..=step), tag: random.random() };
                        let own = rivals.choose(&mut random).unwrap().clone();
                        votes.push((Vote { own, ballot, accept: None }, vec![Pledge::default(); size], false));
                    }
                    if size > 1 && random.random_ratio(1, 10) {
                        pledges[0] = Pledge::default();
                    }
                    let which = random.random_range(votes.len().saturating_sub(3)..votes.len());
                    let (witness, (vote, answers, has_ended)) = (random.random_range(0..size), &mut votes[which]);
                    pledges[witness].take(vote.clone());
                    answers[witness] = pledges[witness].clone();
                    let Some(set) = vote.outcome(answers).filter(|_| !std::mem::replace(has_ended, true)) else {
                        continue;
                    };
                    let next = Vote { accept: Some(set.clone()), ..vote.clone() };
                    match vote.accept {
                        Some(_) => chosen.push(set),
                        None => votes.push((next, vec![Pledge::default(); size], false)),
                    }
                }
                pledges.shuffle(&mut random);
                pledges.truncate(old.quorum());
                let mut vote = Vote { own: rivals[0].clone(), ballot: Ballot { round: 999, tag: 0 }, accept: None };
                for _ in 0..2 {
                    pledges.iter_mut().for_each(|pledge| pledge.take(vote.clone()));
                    vote.accept = Some(vote.outcome(&pledges).expect("a quorum is enough"));
                }
                assert!(chosen.into_iter().all(|set| Some(set) == vote.accept), "{size} witnesses, seed {seed}");
            }
        }
    }
}
