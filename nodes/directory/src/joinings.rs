//! The reporters who have joined since the operator's last order, of whom neither her folder nor a backup need know.
//!
//! The witnesses keep them for a restore. Anyone may read a register, so each is masked with a hash of her invitation's
//! key, which only a roster from before she joined has.

use alibi_base::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

/// They take 60 kB of a head.
const MOST: usize = 1500;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joinings(Vec<([u8; 8], [u8; 32])>);

impl Joinings {
    /// Nobody can then join until the next order.
    pub(crate) fn is_full(&self) -> bool {
        self.0.len() >= MOST
    }

    pub(crate) fn note(&mut self, invitation: &PublicKey, client: &PublicKey) {
        self.0.push((tag(invitation), masked(invitation, client.0)));
    }

    /// Who joined with this invitation.
    pub(crate) fn by(&self, invitation: &PublicKey) -> Option<PublicKey> {
        let wanted = tag(invitation);
        self.0.iter().find(|(tag, _)| *tag == wanted).map(|(_, key)| PublicKey(masked(invitation, *key)))
    }
}

fn tag(invitation: &PublicKey) -> [u8; 8] {
    *Hash::of("alibi joining's tag 1", invitation).0.first_chunk().expect("a hash is longer")
}

fn masked(invitation: &PublicKey, key: [u8; 32]) -> [u8; 32] {
    let mask = Hash::of("alibi joining's mask 1", invitation);
    std::array::from_fn(|place| key[place] ^ mask.0[place])
}

#[cfg(test)]
mod tests {
    use alibi_records::roster::{Member, Role};
    use alibi_replica::Machine;

    use super::*;
    use crate::Order;
    use crate::state::Command;
    use crate::state::tests::blank;

    #[test]
    fn the_most_joinings_fit_in_a_head_that_shows_no_key_and_one_more_waits_for_an_order() {
        let ((mut state, _folder), key) = (blank(), |kind: u8, n: usize| PublicKey(Hash::of("key", &(kind, n)).0));
        let order = |id, enrolled| Command::Order(Order { id, turn: None, enrolled, removed: Vec::new() }, Vec::new());
        let join = |n| Command::Join { invitation: key(0, n), client: key(1, n) };
        let invited = (0..=MOST).map(|n| Member { key: key(0, n), name: "ana".into(), role: Role::Invitation });
        state.apply(order(1, invited.collect())).unwrap();
        (0..=MOST).for_each(|n| drop(state.apply(join(n)).unwrap()));
        let head = state.head();
        assert!(head.len() + 4096 < alibi_witness::MAX_HEAD);
        assert!(!head.windows(8).any(|bytes| [0, 1].iter().any(|kind| key(*kind, 0).0.starts_with(bytes))));
        assert!(state.view.roster.is_client(&key(1, MOST - 1)) && !state.view.roster.is_client(&key(1, MOST)));
        state.apply(order(2, Vec::new())).unwrap();
        state.apply(join(MOST)).unwrap();
        assert!(state.view.roster.is_client(&key(1, MOST)));
    }
}
