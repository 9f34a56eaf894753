//! Giving a copy the segments that its shard went on to archive.
//!
//! Their records are saved again in their order, which gives the tree that the shard had. The witnesses' spans then show
//! which days are whole, as they do for any copy.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use alibi_records::receipts::Day;

use super::lost::Lost;
use crate::machine::{Command, Log};
use crate::store::{Archive, Contents, Key, Object, Segment, Source};

/// The replicas hold all of it in memory as they start.
const MOST_BYTES: u64 = 1 << 30;

#[derive(Default)]
pub struct TakenBack {
    pub(crate) commands: Vec<Command>,
    pub receipts: u64,
    /// Whether some store has shown anything of this shard.
    pub saw_a_store: bool,
    /// How many later segments are left: after one that is missing, pruned or unreadable, or past the most that is taken.
    pub left: usize,
}

/// Takes nothing of the days up to the last that was pruned. The archive's first `live` stores are the shard's own.
pub fn take_back(
    copy: &mut Log,
    archive: &Arc<Archive>,
    live: usize,
    key: Key,
    pruned: Option<Day>,
) -> io::Result<TakenBack> {
    let stocks = archive.at_each(&Vec::from_iter(0..archive.stores.len()), |store, _| archive.stock(store, key.folder));
    let saw_a_store = stocks[..live].iter().flatten().any(|stock| !stock.is_empty());
    let mut found = BTreeMap::new();
    for object in stocks.iter().flatten().flatten().filter_map(|(path, _)| Object::of_path(path)) {
        if let Contents::Segment(Segment { leaves, day, .. }) = &object.contents
            && Some(*day) > pruned
        {
            found.insert((leaves.start, leaves.end, *day, object.hash), object);
        }
    }
    let (mut taken, mut bytes) = (TakenBack { saw_a_store, ..TakenBack::default() }, 0);
    let mut had = copy.tree().size;
    let mut next = copy.open_segment().map_or(had, |open| open.leaves.start);
    while bytes < MOST_BYTES {
        let follows = found.iter().rev().filter(|((start, end, ..), _)| *start == next && *end >= had.max(next + 1));
        let read = |(_, object)| Lost::read(Source::of_stray(copy.files(), archive, key, object).ok()?, had);
        let Some(lost) = follows.filter_map(read).next() else { break };
        lost.save(copy, &mut taken.commands)?;
        taken.receipts += lost.receipts();
        (had, next, bytes) = (lost.segment.end(), lost.segment.end(), bytes + lost.segment.bytes());
    }
    Ok(TakenBack { left: found.keys().filter(|(_, end, ..)| *end > had).count(), ..taken })
}
