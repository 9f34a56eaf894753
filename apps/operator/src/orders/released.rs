//! The record of orders as releases 0.4 to 0.6 wrote it. Its first byte is its format.
//!
//! Format 1 has no checksum, ids or versions, and ends with the log's orders. The others end with a SHA-256 of all
//! before it. In format 2, prunings name no branches. All have the reporters among the directory's members.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use alibi_base::{Hash, checksummed, codec, files};
use alibi_directory::Seen;
use alibi_log::released::{Finished, Hold, Pruning};
use alibi_log::{Filter, Pruned};

use super::record::Orders;
use crate::Folder;

impl Folder {
    /// The prunes that release 0.8 had finished, which it kept in a file of their own.
    pub(crate) fn finished_prunes(&self) -> anyhow::Result<Vec<Finished>> {
        let path = self.home().path().join("prunes");
        let advice = "is damaged: put back your copy of it; or delete it, and prune again once the log runs";
        let prunes = match fs::read(&path) {
            Ok(bytes) => checksummed::decode(1, &bytes).map_err(|_| files::blame(&path, advice)),
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(why) => Err(files::blame(&path, why)),
        };
        Ok(prunes?)
    }
}

/// `None` if it is damaged, or none of theirs.
pub fn decode(bytes: &[u8]) -> Option<Orders> {
    if let [1, orders @ ..] = bytes {
        let ((position, snapshot, members, unlisted), leapt_to, log) = codec::decode(orders).ok()?;
        let directory = Seen { position, snapshot, members, unlisted, ..Seen::default() };
        return Some(Orders { directory, leapt_to, released: first_log(log), ..Orders::default() });
    }
    match bytes.split_last_chunk().filter(|(body, sum)| Hash::of_parts(&[body]).0 == **sum)?.0 {
        [2, orders @ ..] => {
            let (directory, leapt_to, log, gone, removed, rebuilding) = codec::decode(orders).ok()?;
            Some(Orders {
                directory,
                leapt_to,
                released: second_log(log),
                gone,
                removed,
                rebuilding,
                ..Orders::default()
            })
        }
        [3, orders @ ..] => {
            let (directory, leapt_to, log, gone, removed, rebuilding, moving) = codec::decode(orders).ok()?;
            Some(Orders { directory, leapt_to, released: log, gone, removed, rebuilding, moving, ..Orders::default() })
        }
        _ => None,
    }
}

/// Each pruning counts as forked, until a shard says otherwise.
fn first_log((holds, pruned): (BTreeMap<String, Option<Filter>>, Vec<Pruned>)) -> alibi_log::released::Orders {
    let holds = holds.into_iter().map(|(name, filter)| (name, Hold { version: 0, filter })).collect();
    second_log((holds, pruned.into_iter().map(|record| (record, true)).collect()))
}

fn second_log((holds, pruned): (BTreeMap<String, Hold>, Vec<(Pruned, bool)>)) -> alibi_log::released::Orders {
    let pruning = |(record, forked)| Pruning { record, forked, branches: BTreeSet::new() };
    alibi_log::released::Orders { holds, pruned: pruned.into_iter().map(pruning).collect() }
}
