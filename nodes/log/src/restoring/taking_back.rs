//! Giving a copy the segments that its shard went on to archive.
//!
//! Each keeps its leaves, so a pruning names what it always did. Up to the first gap that gives the tree which the shard
//! had, and the witnesses' spans show which days are whole, as they do for any copy.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use alibi_records::receipts::Day;
use alibi_replica::Machine;

use super::lost::Lost;
use crate::Pruning;
use crate::days::Span;
use crate::machine::{Archival, Command, Log};
use crate::store::{Archive, Contents, Key, Object, Segment, Source};

#[derive(Default)]
pub struct TakenBack {
    pub(crate) commands: Vec<Command>,
    pub receipts: u64,
    /// Whether some store has shown anything of this shard.
    pub saw_a_store: bool,
    /// The day of each later segment that is left, since it cannot be read, or another history has its leaves.
    pub left: Vec<Day>,
    /// From the copy's last day to the last that was taken.
    days: Option<(Day, Day)>,
    /// The leaf at which the last gap ends.
    unbroken_from: u64,
}

impl TakenBack {
    /// The days that may not be whole, if the witnesses' `spans` end too early to show that.
    pub(crate) fn doubt(&self, spans: &[Span]) -> Option<Span> {
        let is_shown = spans.iter().filter_map(|span| span.tree).any(|tree| tree.size > self.unbroken_from);
        self.days.filter(|_| !is_shown).map(|(first, last)| Span { first, last, tree: None })
    }

    fn order(&mut self, copy: &mut Log, archival: Archival) -> io::Result<()> {
        let command = Command::Archive(archival);
        copy.apply(command.clone()).map(|_| self.commands.push(command))
    }
}

/// Takes nothing that one of the shard's prunings names. The archive's first `live` stores are the shard's own.
pub fn take_back(
    copy: &mut Log,
    archive: &Arc<Archive>,
    live: usize,
    key: Key,
    prunings: &[&Pruning],
) -> io::Result<TakenBack> {
    let stocks = archive.at_each(&Vec::from_iter(0..archive.stores.len()), |store, _| archive.stock(store, key.folder));
    let saw_a_store = stocks[..live].iter().flatten().any(|stock| !stock.is_empty());
    let mut found = BTreeMap::new();
    for object in stocks.iter().flatten().flatten().filter_map(|(path, _)| Object::of_path(path)) {
        if let Contents::Segment(Segment { leaves, day, .. }) = &object.contents
            && leaves.end >= copy.tree().size + u64::from(copy.open_segment().is_none())
        {
            // Of two histories, the one with the later day is the later.
            found.insert((leaves.start, Reverse((*day, leaves.end)), object.hash), object);
        }
    }
    let forked = BTreeMap::from_iter(prunings.iter().map(|it| ((it.record.leaves.start, it.record.day), it.forked)));
    let own_day = copy.segments().last().map_or(Day(0), |last| last.day);
    let mut taken = TakenBack { saw_a_store, ..TakenBack::default() };
    for ((start, Reverse((day, last)), _), object) in found {
        if let Some(may_be_another) = forked.get(&(start, day)) {
            taken.left.extend(may_be_another.then_some(day));
            continue;
        }
        let (had, end) = (copy.tree().size, copy.segments().last().map_or(0, Segment::end));
        let is_open = copy.open_segment().is_some_and(|open| (open.leaves.start, open.day) == (start, day));
        let read = || Lost::read(Source::of_stray(copy.files(), archive, key, &object).ok()?, had);
        let Some(lost) = (is_open || start >= end).then(read).flatten() else {
            // One that an earlier restore saved again was archived again.
            let is_had = copy.segments().last().is_some_and(|own| (&own.leaves, own.day) == (&(start..last), day));
            taken.left.extend((!is_had).then_some(day));
            continue;
        };
        if is_open {
            lost.save(copy, &mut taken.commands)?;
        } else {
            if copy.catalogue().is_none() {
                taken.order(copy, Archival::begin(key))?;
            }
            taken.order(copy, Archival::Adopt(lost.adoption(&object).into()))?;
        }
        taken.receipts += lost.receipts();
        taken.unbroken_from = if start > end { start } else { taken.unbroken_from };
        let (first, last) = taken.days.unwrap_or((own_day, own_day));
        taken.days = Some((first.min(day), last.max(day)));
    }
    Ok(taken)
}
