//! The reporters who have joined since the operator's last order, of whom neither her folder nor a backup need know.
//!
//! The witnesses keep them for a restore. Anyone may read a register, so each is masked with a hash of her invitation's
//! key, which only a directory from before she joined has.
//!
//! Only the newest fit in a head. The rest are owed as an order is: a restore needs a copy or a folder that has seen them.

use std::collections::VecDeque;

use alibi_base::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// They take 40 kB of a head.
pub(crate) const MOST: usize = 1000;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joinings {
    newest: VecDeque<([u8; 8], [u8; 32])>,
    /// The tag of the one before those. Whoever has seen it has seen every earlier one.
    owed: Option<[u8; 8]>,
}

impl Joinings {
    pub(crate) fn note(&mut self, invitation: &PublicKey, client: &PublicKey) {
        self.newest.push_back((tag(invitation), masked(invitation, client.0)));
        if self.newest.len() > MOST {
            self.owed = self.newest.pop_front().map(|(tag, _)| tag);
        }
    }

    /// Whether whoever has these ids has all who joined before the newest.
    pub(crate) fn go_on_from<'a>(&self, ids: impl IntoIterator<Item = &'a u64>) -> bool {
        self.owed.is_none_or(|owed| ids.into_iter().any(|id| tag_of(*id) == owed))
    }

    /// Who joined with this invitation.
    pub(crate) fn by(&self, invitation: &PublicKey) -> Option<PublicKey> {
        let wanted = tag(invitation);
        self.newest.iter().find(|(tag, _)| *tag == wanted).map(|(_, key)| PublicKey(masked(invitation, *key)))
    }
}

fn tag(invitation: &PublicKey) -> [u8; 8] {
    tag_of(Ledger::id_of_joining(invitation))
}

fn tag_of(id: u64) -> [u8; 8] {
    *Hash::of("alibi joining's tag 1", &id).0.first_chunk().expect("a hash is longer")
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
    use crate::succession::Succession;

    #[test]
    fn any_number_join_on_one_order_and_the_head_shows_no_key() {
        const ALL: usize = 30_000;
        let ((mut state, _folder), key) = (blank(), |kind: u8, n: usize| PublicKey(Hash::of("key", &(kind, n)).0));
        let enrolled =
            (0..ALL).map(|n| Member { key: key(0, n), name: "ana".into(), role: Role::Invitation }).collect();
        state.apply(Command::Order(Order { id: 1, turn: None, enrolled, removed: Vec::new() }, Vec::new())).unwrap();
        let ledgers = [0..ALL - MOST - 1, ALL - MOST - 1..ALL - MOST, ALL - MOST..ALL].map(|some| {
            some.for_each(|n| drop(state.apply(Command::Join { invitation: key(0, n), client: key(1, n) }).unwrap()));
            state.reporters.table().joinings().clone()
        });
        assert!((0..ALL).all(|n| state.is_client(&key(1, n))));
        assert_eq!(ledgers.map(|done| state.joinings.go_on_from(&done)), [false, true, true]);
        assert!((ALL - MOST..ALL).all(|n| state.joinings.by(&key(0, n)) == Some(key(1, n))));
        let keys = [ALL - MOST - 1, ALL - 1].map(|n| [key(0, n), key(1, n)]).concat();
        assert!(!state.head().windows(8).any(|bytes| keys.iter().any(|key| key.0.starts_with(bytes))));
    }

    #[test]
    fn an_invitation_that_a_reporter_has_used_again_stays_used_after_a_restore() {
        let [first, second, ana, stranger] = [1, 2, 3, 4].map(|byte| PublicKey([byte; 32]));
        let [(mut live, _live), (mut restored, _restored)] = [blank(), blank()];
        for state in [&mut live, &mut restored] {
            let enrolled = [first, second].map(|key| Member { key, name: "ana".into(), role: Role::Invitation }).into();
            state
                .apply(Command::Order(Order { id: 1, turn: None, enrolled, removed: Vec::new() }, Vec::new()))
                .unwrap();
        }
        live.apply(Command::Join { invitation: first, client: ana }).unwrap();
        live.apply(Command::Rejoin { invitation: second, client: stranger }).unwrap();
        assert!(live.member(&second).is_some() && live.member(&stranger).is_none());
        live.apply(Command::Rejoin { invitation: second, client: ana }).unwrap();
        let (joinings, (key_changes, marks)) = (live.joinings.clone(), Default::default());
        let succession =
            Succession { start: 9, reached: None, last_order: Some(1), key_changes, joinings, marks, closes: false };
        restored.apply(Command::Succeed(succession)).unwrap();
        for state in [live, restored] {
            assert!(state.is_client(&ana) && [first, second].iter().all(|key| state.member(key).is_none()));
        }
    }
}
