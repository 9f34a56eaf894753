//! Who the witnesses are.

use std::time::{Duration, SystemTime};

use alibi_base::{Identity, Peer, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::receipts::Day;

const SET: &str = "alibi witnesses 1";
/// More seconds than any date has.
const ERA: u64 = 1 << 40;

/// The witnesses of a network, on the operator's word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessSet {
    /// When it was founded in place of a set that was lost, in Unix seconds. It knows nothing of the time before.
    ///
    /// This also orders the foundings, so one whose date is no later than the last one's adds a multiple of 2<sup>40</sup>.
    pub founded: Option<u64>,
    /// How often its members have changed.
    pub generation: u64,
    signature: Aside<Signature>,
    pub members: Vec<Peer>,
    /// The members of the generation before, from whom these copy the registers.
    pub previous: Vec<Peer>,
    /// Whether it was seen to serve in place of the one before it. That needs no signature, since it only makes a caller
    /// believe fewer witnesses.
    #[serde(default)]
    took_over: Aside<bool>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age(Option<u64>, u64);

/// What goes with a set, and is no part of it. So a set stays the same when a later key of the operator's signs it.
#[derive(Debug, Clone, Copy, Default, Eq, Serialize, Deserialize)]
struct Aside<T>(T);

impl<T> PartialEq for Aside<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl WitnessSet {
    /// For a network that has had none.
    pub fn first(operator: &Identity, members: Vec<Peer>) -> Self {
        Self::signed(operator, None, 0, members, Vec::new())
    }

    /// For a network that has no quorum of witnesses left. Each member must be new.
    pub fn found(operator: &Identity, members: Vec<Peer>, founded: u64) -> Self {
        Self::signed(operator, Some(founded), 0, members, Vec::new())
    }

    /// The `founded` of a set that takes this one's place now.
    pub fn next_founding(&self, now_s: u64) -> u64 {
        self.founded.map_or(0, |last| last / ERA + u64::from(now_s <= last % ERA)) * ERA + now_s
    }

    pub fn founded_on(&self) -> Option<Day> {
        Some(Day::of(SystemTime::UNIX_EPOCH + Duration::from_secs(self.founded? % ERA)))
    }

    /// The set that takes over from this one, which must be the one in force.
    pub fn changed(&self, operator: &Identity, members: Vec<Peer>) -> Self {
        Self::signed(operator, self.founded, self.generation + 1, members, self.members.clone())
    }

    fn signed(
        operator: &Identity,
        founded: Option<u64>,
        generation: u64,
        members: Vec<Peer>,
        previous: Vec<Peer>,
    ) -> Self {
        let (signature, took_over) = (Aside(Signature([0; 64])), Aside(false));
        Self { founded, generation, signature, members, previous, took_over }.signed_by(operator)
    }

    pub fn signed_by(self, operator: &Identity) -> Self {
        Self { signature: Aside(operator.sign(SET, &self.message())), ..self }
    }

    /// Whether the operator's present key has signed it: this copy, or the one in `network.toml`.
    pub fn is_named_by(&self, network: &Network) -> bool {
        let mut copies = [self].into_iter().chain(network.witnesses.iter().filter(|own| *own == self));
        copies.any(|set| network.operator_keys.last().is_some_and(|operator| set.is_by(operator)))
    }

    pub fn is_by(&self, operator: &PublicKey) -> bool {
        operator.verifies(SET, &self.message(), &self.signature.0)
    }

    fn message(&self) -> Vec<u8> {
        codec::encode(&(self.founded, self.generation, &self.members, &self.previous))
    }

    /// Of two sets, the newer has the greater.
    pub fn age(&self) -> Age {
        Age(self.founded, self.generation)
    }

    /// Whether this one is newer, or else is known to have served where the other is not.
    pub fn is_news_beside(&self, other: &Self) -> bool {
        (self.age(), self.served()) > (other.age(), other.served())
    }

    /// The newest generation that is sure to have been in force.
    pub fn served(&self) -> u64 {
        if self.took_over.0 { self.generation } else { self.generation.saturating_sub(1) }
    }

    /// The same set, for a caller that should know of a generation which has served.
    pub fn knowing(self, served: u64) -> Self {
        Self { took_over: Aside(served >= self.generation), ..self }
    }

    pub fn has(&self, key: &PublicKey) -> bool {
        self.members.iter().any(|member| member.key == *key)
    }

    pub fn quorum(&self) -> usize {
        Self::quorum_of(self.members.len())
    }

    /// Any two quorums share two witnesses, so that one of those two may be on an old disk. A set of one has no such slack.
    pub fn quorum_of(witnesses: usize) -> usize {
        (witnesses + 2).div_ceil(2).min(witnesses).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_founding_follows_one_with_a_fast_date_and_keeps_its_own() {
        let found = |founded| WitnessSet::found(&Identity::from_seed([1; 32]), Vec::new(), founded);
        let mut last = found(900 * 86_400);
        for day in [500, 500, 400, 901] {
            let next = found(last.next_founding(u64::from(day) * 86_400));
            assert!(next.founded > last.founded && next.founded_on() == Some(Day(day)));
            last = next;
        }
    }

    #[test]
    fn any_two_quorums_share_two_witnesses() {
        assert_eq!([0, 1, 2, 3, 4, 5, 6].map(WitnessSet::quorum_of), [1, 1, 2, 3, 3, 4, 4]);
        assert!((2..100).all(|size| 2 * WitnessSet::quorum_of(size) >= size + 2));
    }
}
