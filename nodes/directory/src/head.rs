//! What the witnesses keep of the directory, and what a restore owes to it.

use std::collections::BTreeSet;
use std::io;

use alibi_base::{Hash, codec};
use alibi_records::witness::{Held, Register};
use serde::{Deserialize, Serialize};

use crate::bureaus::Kept;
use crate::joinings::Joinings;
use crate::marks::released::Newest;
use crate::trail::Footprint;

/// How far the directory had come.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub position: u64,
    /// The newest snapshot's number and hash.
    pub snapshot: Option<(u64, Hash)>,
    pub trail: Footprint,
    pub last_order: Option<u64>,
    /// The ids of all [changes of keys](key_changes).
    pub key_changes: BTreeSet<u64>,
    pub joinings: Joinings,
    pub marks: Newest,
    pub is_closed: bool,
}

impl Head {
    /// The deposits follow it, as far as they fit.
    pub fn encode<'a>(&self, deposits: impl Iterator<Item = &'a Kept>) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        for deposit in deposits.map(codec::encode) {
            if bytes.len() + deposit.len() <= alibi_witness::MAX_HEAD {
                bytes.extend(deposit);
            }
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> io::Result<(Self, Vec<Kept>)> {
        let ((head, mut rest), mut deposits) = (codec::decode_prefix(bytes).map_err(io::Error::other)?, Vec::new());
        while !rest.is_empty() {
            let (deposit, after) = codec::decode_prefix(rest).map_err(io::Error::other)?;
            deposits.push(deposit);
            rest = after;
        }
        Ok((head, deposits))
    }
}

/// What any later epoch of the directory must go on from, by its register.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Legacy {
    /// No node or client has seen a higher position or snapshot. `None` if the witnesses have never heard of one.
    pub reached: Option<u64>,
    /// Whoever has seen this order in the directory has seen every earlier one.
    pub last_order: Option<u64>,
    pub key_changes: BTreeSet<u64>,
    pub joinings: Joinings,
    pub marks: Newest,
    /// Whether the operator had yet to confirm the members.
    pub is_closed: bool,
    /// Those that release 0.8 kept in its heads.
    pub(crate) deposits: BTreeSet<Kept>,
}

impl Legacy {
    /// An epoch in which no order was witnessed passes on what it was owed.
    pub fn of(register: &Held) -> io::Result<Self> {
        let mut values = Vec::from_iter(register.before.iter().chain(&register.now));
        values.retain(|value| value.committed.is_some());
        values.sort_by_key(|value| (value.epoch, value.committed));
        values.into_iter().try_fold(Self::default(), Self::with)
    }

    fn with(mut self, newer: &Register) -> io::Result<Self> {
        let (head, deposits) = Head::decode(&newer.head)?;
        self.deposits.extend(deposits);
        let reached = head.position.max(head.snapshot.map_or(0, |(number, _)| number));
        self.key_changes.extend(head.key_changes);
        let Head { last_order, joinings, marks, is_closed, .. } = head;
        Ok(Self { reached: self.reached.max(Some(reached)), last_order, joinings, marks, is_closed, ..self })
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Identity, PublicKey};
    use alibi_records::roster::{Member, Role};
    use alibi_records::witness::{EntryId, Epoch};
    use alibi_replica::Machine;

    use super::*;
    use crate::Order;
    use crate::state::tests::blank;
    use crate::state::{Command, State};

    #[derive(Clone, Copy)]
    enum Step {
        Invite(u8),
        Join(u8, u8),
        Publish(u64),
    }
    use Step::{Invite, Join, Publish};

    fn after(steps: &[Step]) -> (State, tempfile::TempDir) {
        let ((mut state, folder), key) = (blank(), |byte| PublicKey([byte; 32]));
        for &step in steps {
            let command = match step {
                Invite(id) => {
                    let enrolled = vec![Member { key: key(id), name: "ana".into(), role: Role::Invitation }];
                    Command::Order(Order { id: id.into(), turn: None, enrolled, removed: Vec::new() }, Vec::new())
                }
                Join(invitation, client) => Command::Join { invitation: key(invitation), client: key(client) },
                Publish(number) => {
                    let delta = state.listing.next_snapshot(&state.view, number, &Identity::from_seed([1; 32]));
                    Command::Publish(delta.unwrap().into())
                }
            };
            state.apply(command).unwrap();
        }
        (state, folder)
    }

    #[test]
    fn a_state_descends_from_each_that_it_came_through_and_from_no_other() {
        let steps = [Invite(1), Publish(10), Join(1, 8), Publish(20), Invite(2), Publish(30)];
        let (state, _folder) = after(&steps);
        let descends = |steps: &[Step]| state.descends_from(&after(steps).0.head()).unwrap();
        assert!((0..=steps.len()).all(|count| descends(&steps[..count])));
        for fork in [
            &[Invite(2)][..],
            &[Invite(1), Publish(20)],
            &[Invite(1), Publish(15)],
            &[Invite(1), Publish(10), Join(1, 9)],
            &[Invite(1), Publish(10), Invite(2), Join(1, 8)],
            &[Invite(1), Publish(10), Join(1, 8), Publish(30)],
            &[&steps[..], &[Invite(3)]].concat(),
            &[&steps[..], &[Publish(40)]].concat(),
        ] {
            assert!(!descends(fork));
        }
    }

    #[test]
    fn no_number_of_reporters_or_endpoints_makes_a_head_too_large_for_the_witnesses() {
        let (mut state, _folder) = blank();
        let role = Role::Endpoint { surveyed: alibi_proof::Disc::new("48.9,2.4".parse().unwrap(), 1000), steady: true };
        for number in 1..=2 * crate::joinings::MOST {
            let key = PublicKey(Hash::of("key", &number).0);
            std::sync::Arc::make_mut(&mut state.view.roster).insert(Member {
                key,
                name: format!("bureau-{number:05}"),
                role: role.clone(),
            });
            state.joinings.note(&key, &key);
        }
        assert!(state.head().len() + 4096 < alibi_witness::MAX_HEAD);
    }

    #[test]
    fn a_restore_owes_the_newest_witnessed_order_and_the_highest_number_of_any_epoch() {
        let value = |epoch, index: Option<u64>, position, last_order: u64| {
            let head =
                Head { position, last_order: Some(last_order), key_changes: [position].into(), ..Head::default() };
            let head = index.map(|_| codec::encode(&head)).unwrap_or_default();
            let committed = index.map(|index| EntryId { term: 1, index });
            Register { epoch: Epoch(epoch), voters: Vec::new(), next: Vec::new(), committed, head }
        };
        let before = vec![value(2, Some(6), 70, 3), value(1, Some(9), 90, 1), value(2, Some(5), 60, 2)];
        let legacy = Legacy::of(&Held { now: vec![value(3, None, 0, 0)], before, ..Held::default() }).unwrap();
        assert_eq!(
            legacy,
            Legacy { reached: Some(90), last_order: Some(3), key_changes: [60, 70, 90].into(), ..Legacy::default() }
        );
        assert_eq!(Legacy::of(&Held::default()).unwrap(), Legacy::default());
    }
}
