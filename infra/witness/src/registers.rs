//! All that a witness holds, and the rules by which it changes.

use std::collections::BTreeMap;

use alibi_base::PublicKey;
use alibi_records::Network;
use alibi_records::witness::{GroupName, Held, Standing, WitnessSet};
use serde::{Deserialize, Serialize};

use crate::calls::{Outcome, Pass, Swap, Turn, Write};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Registers {
    pub standing: Standing,
    groups: BTreeMap<GroupName, Slot>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Slot {
    held: Held,
    /// Whose value it is, if it is one that a writer swapped in.
    turn: Option<Turn>,
}

impl Registers {
    /// A member of a set that follows none has nothing to copy.
    pub fn new(set: WitnessSet) -> Self {
        let copied = set.previous.is_empty().then_some(set.generation);
        Self { standing: Standing { set, copied }, groups: BTreeMap::new() }
    }

    pub fn read(&self, only: Option<GroupName>) -> Vec<(GroupName, Held)> {
        let wanted = self.groups.iter().filter(|(group, _)| only.is_none_or(|only| only == **group));
        wanted.map(|(group, slot)| (*group, slot.held.clone())).collect()
    }

    /// Takes no more writes for its present set. Of two sets of one generation, it keeps the first.
    ///
    /// A set that was founded later has none of the old members, so this witness then never serves again.
    pub fn seal(&mut self, set: WitnessSet, network: &Network) {
        let Standing { set: own, copied } = &mut self.standing;
        if set.age() > own.age() && set.is_named_by(network) {
            *copied = copied.filter(|_| set.founded == own.founded);
            *own = set;
        }
    }

    /// A voter needs no pass, so a change of the signing keys stops no replica that still holds the key before.
    pub fn allows(&self, caller: PublicKey, group: GroupName, pass: Option<Pass>, network: &Network) -> bool {
        let held = self.groups.get(&group).map(|slot| &slot.held);
        let is_named = held.is_some_and(|held| held.voters().iter().any(|voter| voter.key == caller));
        held.is_none_or(|held| !held.barred.contains(&caller))
            && (is_named || pass.is_some_and(|pass| pass.is_good(network, group, caller)))
    }

    pub fn absorb(&mut self, group: GroupName, held: Held) {
        let slot = self.groups.entry(group).or_default();
        let before = slot.held.now.clone();
        slot.held.absorb(held);
        slot.turn = slot.turn.filter(|_| slot.held.now == before);
    }

    pub fn write(&mut self, caller: PublicKey, write: Write, network: &Network) -> Outcome {
        let Write { group, epoch, moved, pass, barred, swap } = write;
        let has_pass = || pass.is_some_and(|pass| pass.is_good(network, group, caller));
        let held = self.groups.get(&group).map(|slot| &slot.held);
        if let Some(moved) = moved.filter(|moved| held.is_none_or(|held| held.epoch < moved.epoch)) {
            let is_signed = network.operator_keys.last().is_some_and(|key| moved.is_by(key, &self.standing.set, group));
            if !is_signed && !has_pass() {
                return Outcome::Denied;
            }
            self.absorb(group, Held::begun_by(moved));
        }
        let held = self.groups.get(&group).map(|slot| &slot.held);
        if held.is_some_and(|held| held.epoch != epoch) {
            return Outcome::OtherEpoch;
        }
        if swap.is_none() && barred.is_empty() {
            return Outcome::Done;
        }
        if !self.allows(caller, group, pass, network) {
            return Outcome::Denied;
        }
        let slot = self.groups.entry(group).or_default();
        slot.held.epoch = epoch;
        slot.held.barred.extend(barred);
        swap.map_or(Outcome::Done, |swap| slot.swap(swap))
    }
}

impl Slot {
    fn swap(&mut self, Swap { value, turn, checked }: Swap) -> Outcome {
        if value.epoch != self.held.epoch || value.head.len() > crate::MAX_HEAD {
            return Outcome::Denied;
        }
        let own_turn = self.turn.filter(|held| held.series == turn.series);
        // A round that brings nothing new needs no sync.
        if own_turn.is_some_and(|held| held.number >= turn.number || self.held.now.first() == Some(&value)) {
            return Outcome::Done;
        }
        if own_turn.is_none() && !self.held.now.iter().all(|held| checked.contains(held)) {
            return Outcome::Unchecked;
        }
        (self.held.now, self.turn) = (vec![value], Some(turn));
        Outcome::Done
    }
}
