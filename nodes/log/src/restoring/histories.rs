//! Telling a shard's own archived segments from those that an earlier restore left, which may have the same leaves.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use alibi_records::receipts::tree::Frontier;

use super::lost::Lost;
use crate::days::{Print, Span};
use crate::machine::{Adoption, Log};
use crate::store::{Object, Segment, TILE_LEVEL};

/// Histories whose segments keep ending at the same leaves give ever more rows. So many are followed from each leaf.
const MOST_ROWS: usize = 256;

/// An archived segment that goes beyond a copy.
pub struct Found {
    pub segment: Segment,
    /// How many the copy lacks.
    pub receipts: u64,
    /// How many of the shard's own stores list it.
    pub stores: usize,
    /// The number of the last snapshot that they name.
    snapshot: u64,
    /// Or else, if it starts within the copy, the records past that.
    pub whole: Result<Adoption, Lost>,
}

impl Found {
    /// `lost` was read from that object, for a copy of this size.
    pub fn new(lost: Lost, object: &Object, size: u64, stores: usize) -> Self {
        let (segment, receipts, snapshot) = (lost.segment.clone(), lost.receipts(), lost.last_snapshot());
        let whole = if segment.leaves.start < size { Err(lost) } else { Ok(lost.adoption(object)) };
        Self { segment, receipts, stores, snapshot, whole }
    }

    /// By leaf, and then the one that was saved last.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.segment.leaves.start, self.age())
    }

    fn age(&self) -> impl Ord + use<> {
        Reverse((self.segment.day, self.snapshot, self.segment.leaves.end))
    }

    pub fn fits(&self, copy: &Log) -> bool {
        let Segment { leaves, day, .. } = &self.segment;
        match self.whole {
            Ok(_) => leaves.start >= copy.tree().size,
            Err(_) => copy.open_segment().is_some_and(|open| (open.leaves.start, open.day) == (leaves.start, *day)),
        }
    }
}

/// The places in `found` of the `row`, and of the latest others that share no leaf.
pub fn chosen(copy: &Log, found: &[Found], row: &BTreeSet<usize>) -> BTreeSet<usize> {
    let (mut places, mut by_leaf) = (Vec::from_iter(0..found.len()), BTreeMap::<u64, usize>::new());
    places.sort_by_key(|place| (!row.contains(place), found[*place].age()));
    // A row may begin after the copy's open segment, which must then stay as it is.
    places.retain(|place| row.first().is_none_or(|first| place >= first));
    for place in places.into_iter().filter(|&place| found[place].fits(copy)) {
        let leaves = &found[place].segment.leaves;
        if by_leaf.range(..leaves.end).next_back().is_none_or(|(_, &other)| found[other].segment.end() <= leaves.start)
        {
            by_leaf.insert(leaves.start, place);
        }
    }
    by_leaf.into_values().collect()
}

/// The places in `found`, which is in order, of the longest row that leads from the copy to one of the `filed` spans.
pub fn witnessed_row(copy: &Log, found: &[Found], filed: &[Span]) -> BTreeSet<usize> {
    let prints = BTreeMap::from_iter(filed.iter().filter_map(|span| span.tree).map(|print| (print.size, print)));
    // Each is a tree, how long its row is, and the segment with which that ends.
    let mut ends: Vec<(Frontier, usize, Option<usize>)> = vec![(copy.sealed_after([]), 0, None)];
    for (place, it) in found.iter().enumerate().rev().filter(|(_, it)| it.fits(copy)) {
        ends.extend(it.whole.as_ref().err().map(|rest| (copy.sealed_after(rest.leaves()), 1, Some(place))));
    }
    let (mut row, mut best, mut followed) = (Vec::new(), (0, Vec::new()), BTreeMap::<u64, usize>::new());
    while let Some((tree, length, last)) = ends.pop() {
        let size = tree.size();
        row.truncate(length.saturating_sub(1));
        row.extend(last);
        let rows = followed.entry(size).or_default();
        match prints.get(&size) {
            Some(print) if *print != Print::new(size, tree.root()) => continue,
            Some(_) if size > best.0 => best = (size, row.clone()),
            None if *rows < MOST_ROWS => *rows += 1,
            _ => continue,
        }
        let from = |leaf| found.partition_point(|it| it.segment.leaves.start < leaf);
        for (place, it) in found.iter().enumerate().take(from(size + 1)).skip(from(size)).rev() {
            let (Ok(Adoption { tiles, .. }), mut tree) = (&it.whole, tree.clone()) else { continue };
            tiles.iter().for_each(|tile| tree.push_subtree(TILE_LEVEL, *tile, |_, _| ()));
            ends.push((tree, length + 1, Some(place)));
        }
    }
    best.1.into_iter().collect()
}
