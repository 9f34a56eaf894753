//! The circuits that a session has stopped. It never uses their relays together again, in any order or among any others.

use std::collections::BTreeSet;

use alibi_protocol::advice::{RelayId, Request};

use super::Relays;

#[derive(Debug, Default)]
pub(super) struct Stopped {
    /// By [`RelayId::of_circuit`].
    all: BTreeSet<RelayId>,
    /// Those of them that plans have offered again, the latest first. The planner is told to leave them out.
    pub reoffered: Vec<RelayId>,
}

impl Stopped {
    pub fn add(&mut self, relays: &Relays) {
        self.all.insert(RelayId::of_circuit(relays));
    }

    /// A stopped circuit whose relays are all among these.
    pub fn among(&self, relays: &Relays) -> Option<RelayId> {
        RelayId::of_circuits_among(relays).find(|circuit| self.all.contains(circuit))
    }

    /// Takes a plan's routes. Returns whether the next request rules out more circuits than the last.
    pub fn note_reoffered(&mut self, planned: impl Iterator<Item = Relays>) -> bool {
        let known = self.reoffered.len();
        for relays in planned {
            if let Some(circuit) = self.among(&relays).filter(|circuit| !self.reoffered.contains(circuit)) {
                self.reoffered.insert(0, circuit);
            }
        }
        self.reoffered.truncate(Request::MOST_STOPPED);
        self.reoffered.len() > known
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, PublicKey};

    use super::*;

    fn circuit(numbers: &[u8]) -> Relays {
        numbers.iter().map(|number| RelayId::from(&PublicKey(Hash::of("test", number).0))).collect()
    }

    #[test]
    fn more_relays_beside_those_of_a_stopped_circuit_make_no_new_one() {
        let mut stopped = Stopped::default();
        stopped.add(&circuit(&[1, 2, 3]));
        assert!(stopped.among(&circuit(&[1, 2, 4, 5, 6, 7])).is_none());
        assert!(stopped.note_reoffered([circuit(&[3, 4, 2, 5, 6, 1])].into_iter()));
        assert_eq!(stopped.reoffered, [RelayId::of_circuit(&circuit(&[1, 2, 3]))]);
    }
}
