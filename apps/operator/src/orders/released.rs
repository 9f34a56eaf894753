//! The record of orders as releases 0.4 to 0.6 wrote it. Its first byte is its format.
//!
//! Format 1 has no checksum, ids or versions, and ends with the log's orders. The others end with a SHA-256 of all
//! before it. In format 2, prunings name no branches. All have the reporters among the directory's members.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Hash, codec};
use alibi_directory::Seen;
use alibi_log::{Filter, Hold, Pruned, Pruning};

use super::record::Orders;

/// `None` if it is damaged, or none of theirs.
pub fn decode(bytes: &[u8]) -> Option<Orders> {
    if let [1, orders @ ..] = bytes {
        let ((position, snapshot, members, unlisted), leapt_to, log) = codec::decode(orders).ok()?;
        let directory = Seen { position, snapshot, members, unlisted, ..Seen::default() };
        return Some(Orders { directory, leapt_to, log: first_log(log), ..Orders::default() });
    }
    match bytes.split_last_chunk().filter(|(body, sum)| Hash::of_parts(&[body]).0 == **sum)?.0 {
        [2, orders @ ..] => {
            let (directory, leapt_to, log, gone, removed, rebuilding) = codec::decode(orders).ok()?;
            Some(Orders { directory, leapt_to, log: second_log(log), gone, removed, rebuilding, ..Orders::default() })
        }
        [3, orders @ ..] => {
            let (directory, leapt_to, log, gone, removed, rebuilding, moving) = codec::decode(orders).ok()?;
            Some(Orders { directory, leapt_to, log, gone, removed, rebuilding, moving, ..Orders::default() })
        }
        _ => None,
    }
}

/// Each pruning counts as forked, until a shard says otherwise.
fn first_log((holds, pruned): (BTreeMap<String, Option<Filter>>, Vec<Pruned>)) -> alibi_log::Orders {
    let holds = holds.into_iter().map(|(name, filter)| (name, Hold { version: 0, filter })).collect();
    second_log((holds, pruned.into_iter().map(|record| (record, true)).collect()))
}

fn second_log((holds, pruned): (BTreeMap<String, Hold>, Vec<(Pruned, bool)>)) -> alibi_log::Orders {
    let pruning = |(record, forked)| Pruning { record, forked, branches: BTreeSet::new() };
    alibi_log::Orders { holds, pruned: pruned.into_iter().map(pruning).collect() }
}
