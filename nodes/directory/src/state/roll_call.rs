//! Whom a directory must hear from before it gives leases, once most of its replicas have been down together.
//!
//! No replica can tell a power cut from a return to old disks, which may lack a suspension or a revocation. The anchors
//! remember how far it had come, so most of them must first have found nothing missing.

use std::collections::BTreeSet;

use alibi_base::PublicKey;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RollCall {
    /// The anchors that have said that they remember the directory.
    roll: BTreeSet<PublicKey>,
    /// Emptied once most have answered.
    unheard: BTreeSet<PublicKey>,
    /// Whether the state may be from 0.5.0, which kept no roll, though its anchors remembered it. A new directory
    /// calls the roll before it lists any.
    pub is_inherited: bool,
}

impl RollCall {
    pub fn begin(&mut self, listed: impl Iterator<Item = PublicKey>) {
        if std::mem::take(&mut self.is_inherited) {
            self.roll.extend(listed);
        }
        self.unheard.clone_from(&self.roll);
    }

    pub fn is_on(&self) -> bool {
        !self.unheard.is_empty()
    }

    /// Whether an anchor's answer would change anything.
    pub fn lacks(&self, anchor: &PublicKey) -> bool {
        !self.roll.contains(anchor) || self.unheard.contains(anchor)
    }

    pub fn hear(&mut self, anchor: PublicKey) {
        self.roll.insert(anchor);
        self.excuse(&anchor);
    }

    /// The operator's survey of an anchor stands for its answer, since her folder refuses a directory that lacks an order.
    pub fn excuse(&mut self, anchor: &PublicKey) {
        self.unheard.remove(anchor);
        if 2 * self.unheard.len() < self.roll.len() {
            self.unheard.clear();
        }
    }

    pub fn remove(&mut self, anchor: &PublicKey) {
        self.roll.remove(anchor);
        self.excuse(anchor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    fn begun(anchors: u8) -> RollCall {
        let mut call = RollCall::default();
        (0..anchors).for_each(|number| call.hear(key(number)));
        call.begin([key(9)].into_iter());
        call
    }

    #[test]
    fn it_lasts_until_more_than_half_have_answered_since_the_last_start() {
        assert!(!begun(0).is_on());
        let mut call = begun(4);
        for _ in 0..2 {
            let answers = [0, 0, 1, 2].map(|number| (call.hear(key(number)), call.is_on()).1);
            assert_eq!(answers, [true, true, true, false]);
            call.begin([].into_iter());
        }
    }

    #[test]
    fn an_inherited_state_waits_for_the_anchors_that_it_lists() {
        let mut call = RollCall { is_inherited: true, ..RollCall::default() };
        call.begin((0..3).map(key));
        assert_eq!([0, 1].map(|number| (call.hear(key(number)), call.is_on()).1), [true, false]);
    }

    #[test]
    fn the_operator_ends_it_by_surveying_or_revoking_those_that_cannot_answer() {
        let mut call = begun(4);
        call.hear(key(0));
        call.remove(&key(1));
        assert!(call.is_on());
        call.excuse(&key(2));
        assert!(!call.is_on());
        call.remove(&key(0));
        assert!(!call.is_on());
    }
}
