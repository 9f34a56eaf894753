//! The ids of the empty orders that changes of the signing keys leave. They show whether a `network.toml` has those keys.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use alibi_base::Hash;
use alibi_records::Network;
use serde::Serialize;

/// How far ahead of a file's keys others are looked for. A release before 0.6 left no order for its changes.
const LATER_PAIRS: usize = 100;
/// The part of an id that tells apart keys which two copies of the operator's folder made.
const WHICH_KEYS: u64 = (1 << 20) - 1;

/// The id of the change that made this file's keys.
pub fn change_to(network: &Network) -> u64 {
    ids_for(network.log_keys.len()).start() | id_of(&network.log_keys) & WHICH_KEYS
}

/// Those of the orders after which so many pairs of keys were listed, or more. The newest is last.
pub fn changes_from(pairs: usize, orders: &BTreeSet<u64>) -> impl Iterator<Item = u64> {
    (pairs..pairs.saturating_add(LATER_PAIRS)).flat_map(|pairs| orders.range(ids_for(pairs))).copied()
}

/// All those among these orders.
pub(crate) fn among(orders: &BTreeSet<u64>) -> BTreeSet<u64> {
    let (mut changes, mut pairs, mut last) = (BTreeSet::new(), 0, 0);
    while pairs < last + LATER_PAIRS {
        for id in orders.range(ids_for(pairs)) {
            changes.insert(*id);
            last = pairs;
        }
        pairs += 1;
    }
    changes
}

fn ids_for(pairs: usize) -> RangeInclusive<u64> {
    let first = id_of(&(pairs as u64)) & !WHICH_KEYS;
    first..=first | WHICH_KEYS
}

fn id_of(what: &impl Serialize) -> u64 {
    u64::from_le_bytes(*Hash::of("alibi change of keys", what).0.first_chunk().expect("a hash is longer"))
}
