//! Reading records and proofs, without holding up the writer.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use alibi_base::Hash;
use alibi_directory::retention::Ledger;
use alibi_records::footing::Located;
use alibi_records::merkle;
use alibi_records::receipts::tree::Nodes;
use alibi_records::receipts::{Body, Context, Day, SessionId, with_encoding};
use alibi_records::word::KeyStart;
use foldhash::HashMap;
use rayon::prelude::*;

use super::ahead::SEGMENTS_AHEAD;
use super::places::Taken;
use super::search::{Search, THREADS};
use super::snapshots::Gathered;
use super::{
    Ahead, Archive, Cover, Dictionaries, Naming, Outline, Segment, Source, Spared, TILE_LEAVES, TILE_LEVEL,
    needed_snapshots, tree,
};
use crate::calls::{Cursor, Page, Stored};
use crate::{Filter, Pruned};

/// A page ends after the tile with which it may take this many bytes; usually it then takes half. Pages are large
/// because an auditor checks one client's signatures together, and busy logs have tens of thousands of clients.
const PAGE_BYTES: usize = 28 << 20;
const LEAF_NUMBER_BYTES: usize = 10;
const HASH_BYTES: usize = 33;
/// The most tiles that one call reads, and the most segments whose contexts it searches.
const PAGE_TILES: usize = 16_384;
const PAGE_SEGMENTS: usize = 64;
const TILES_AT_ONCE: usize = 1024;
const MANY_TILES: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the records were pruned")]
    Pruned(Segment),
    #[error("the records' snapshots are still being copied from the directory")]
    LacksSnapshots,
    #[error("no such leaf")]
    OutOfRange,
}

impl From<ReadError> for io::Error {
    fn from(why: ReadError) -> Self {
        if let ReadError::Io(why) = why { why } else { Self::other(why) }
    }
}

/// The leaf hashes of some tiles, by each one's first leaf.
type TileHashes = HashMap<u64, Vec<Hash>>;

/// The log as it was at one moment.
pub struct View {
    files: Source,
    ahead: Arc<Ahead>,
    segments: Vec<Segment>,
    spared: Arc<Spared>,
    dictionaries: Arc<Dictionaries>,
    /// It hides what this has pruned of the shard with that number.
    ledger: (Ledger, u16),
    /// The stories that its reader may read.
    pub given: Filter,
}

impl View {
    pub fn new(files: Source, segments: Vec<Segment>, spared: Arc<Spared>, dictionaries: Arc<Dictionaries>) -> Self {
        Self {
            files,
            ahead: Arc::default(),
            segments,
            spared,
            dictionaries,
            ledger: Default::default(),
            given: Filter::default(),
        }
    }

    /// Lets it read what was dropped.
    pub fn with_archive(self, archive: Option<Arc<Archive>>, ahead: Arc<Ahead>) -> Self {
        Self { files: Source { archive, ..self.files }, ahead, ..self }
    }

    #[must_use]
    pub fn under(self, ledger: Ledger, shard: u16) -> Self {
        Self { ledger: (ledger, shard), ..self }
    }

    pub fn source(&self) -> &Source {
        &self.files
    }

    pub fn segments(&self) -> &[Segment] {
        &self.segments
    }

    fn cover(&self, segment: &Segment) -> Option<Cover> {
        Cover::of(&self.ledger.0, self.ledger.1, segment, |kept| self.last_tile(segment) != Some(kept))
    }

    /// Its root, as the tree has it. `None` while the segment is open.
    pub fn last_tile(&self, segment: &Segment) -> Option<Hash> {
        tree::Reader::new(&self.files).read(segment.end().checked_sub(TILE_LEAVES)?, TILE_LEVEL).ok()
    }

    /// That of a sealed segment.
    pub fn outline(&self, segment: &Segment) -> io::Result<Outline> {
        let (mut tree, firsts) = (tree::Reader::new(&self.files), segment.leaves.start..segment.end());
        let tiles = firsts.step_by(TILE_LEAVES as usize).map(|first| tree.read(first, TILE_LEVEL));
        let prunes = segment.pruned.as_ref().and_then(|_| self.cover(segment)).map(|cover| cover.prunes);
        let (prunes, spared) = (prunes.unwrap_or_default(), self.spared.of(segment).into());
        Ok(Outline { segment: segment.clone(), tiles: tiles.collect::<io::Result<_>>()?, prunes, spared })
    }

    /// Whether it was deleted, or is about to be. Its object may be gone.
    fn is_gone(&self, segment: &Segment) -> bool {
        segment.pruned.is_some() || self.cover(segment).is_some_and(|cover| cover.is_total())
    }

    /// The record of a prune that may have taken something of the filter's from it.
    fn pruning(&self, segment: &Segment, filter: &Filter) -> Option<Pruned> {
        match self.cover(segment).filter(|cover| segment.pruned.is_none() && !cover.keeps_all_of(filter)) {
            Some(cover) => {
                // Nobody has counted those that a hold has kept.
                let receipts = if cover.is_total() { segment.receipts } else { 0 };
                Segment { pruned: Some(cover.ordered.into()), receipts, ..segment.clone() }.pruning(self.ledger.1)
            }
            None => segment.pruning(self.ledger.1),
        }
    }

    fn fetch_ahead(&self, in_hand: &Segment, filter: &Filter) {
        let is_away = |segment: &Segment| self.files.is_away(&segment.runs_file());
        if is_away(in_hand) {
            let later = &self.segments[self.segments.partition_point(|it| it.leaves.start <= in_hand.leaves.start)..];
            let next = later.iter().filter(|segment| filter.takes_day(segment.day) && segment.pruned.is_none());
            self.ahead.arrive(&self.files, filter, in_hand, next.take(SEGMENTS_AHEAD).filter(|it| is_away(it)));
        }
    }

    /// Whether the segment with this leaf is read from the archive.
    pub fn is_away(&self, leaf: u64) -> bool {
        self.segment_of(leaf).is_ok_and(|segment| self.files.is_away(&segment.runs_file()))
    }

    /// For a leaf between two, it is the later.
    fn segment_of(&self, leaf: u64) -> Result<&Segment, ReadError> {
        self.segments.get(self.segments.partition_point(|segment| segment.end() <= leaf)).ok_or(ReadError::OutOfRange)
    }

    /// The next page in the tree of `size` leaves, with the record of a prune if that may have taken some of what it passes.
    pub fn page(
        &mut self,
        filter: &Filter,
        size: u64,
        mut cursor: Cursor,
    ) -> Result<(Page, Option<Pruned>), ReadError> {
        if !cursor.leaf.is_multiple_of(TILE_LEAVES) {
            return Err(ReadError::OutOfRange);
        }
        let (mut searched, mut namesakes, mut pruned) = (0, BTreeSet::new(), None::<Pruned>);
        while cursor.leaf < size && searched < PAGE_SEGMENTS {
            let segment = self.segment_of(cursor.leaf)?;
            cursor.leaf = cursor.leaf.max(segment.leaves.start);
            if filter.takes_day(segment.day) && !self.spared.had_none(segment, filter) {
                // A prune may come between two pages, so each has the record. One does for a day's segments, so that a
                // pruned day costs an audit one call.
                if let Some(next) = self.pruning(segment, filter) {
                    match pruned.as_ref().map_or(Some(next.clone()), |earlier| earlier.joined(&next)) {
                        Some(both) => pruned = Some(both),
                        None => break,
                    }
                }
                if self.is_gone(segment) {
                    cursor = Cursor { leaf: segment.end(), contexts_from: 0 };
                    continue;
                }
                searched += 1;
                if cursor.leaf == segment.leaves.start {
                    self.fetch_ahead(segment, filter);
                    namesakes.extend(self.search(segment)?.namesakes(filter, &self.given)?);
                }
                let mut tiles = HashMap::default();
                if let Some(mut page) = self.records(segment, filter, size, cursor, &mut tiles)? {
                    let leaves: Vec<u64> = page.records.iter().map(|(leaf, _)| *leaf).collect();
                    if !leaves.is_empty() {
                        // A tree that ends in a tile that has since been pruned can prove nothing, here or anywhere.
                        page.proof = self.prove(&leaves, size, &tiles).map_err(|why| match why {
                            ReadError::Pruned(_) => ReadError::OutOfRange,
                            other => other,
                        })?;
                    }
                    return Ok((Page { namesakes, ..page }, pruned));
                }
            }
            cursor = Cursor { leaf: segment.end(), contexts_from: 0 };
        }
        Ok((Page { next: cursor, namesakes, ..Page::default() }, pruned))
    }

    /// Hands over the records of these sessions in the segment that has this leaf. It uses no thread but its caller's.
    /// Returns the segment's day, and every anchor that their Proved round trips rest on.
    pub fn follow(
        &self,
        leaf: u64,
        sessions: BTreeSet<SessionId>,
        mut take: impl FnMut(SessionId, &Context, &Stored),
    ) -> Result<(Day, BTreeSet<KeyStart>), ReadError> {
        let (search, Taken { contexts, tiles }) = self.search_for(leaf, sessions)?;
        let taken = (0..).zip(contexts).filter(|(_, taken)| *taken).map(|(number, _)| number);
        let (taken, mut owners) = (BTreeSet::from_iter(taken), HashMap::default());
        let (mut passed, mut gathered) = (foldhash::HashSet::default(), Gathered::default());
        for adjoining in tiles.chunks(MANY_TILES).flat_map(|some| some.chunk_by(|one, next| one + TILE_LEAVES == *next))
        {
            let records = search.records.read_as_stored(adjoining[0], adjoining.len() as u64)?;
            for stored in records.iter().filter(|stored| taken.contains(&stored.context)) {
                let (owner, context) = match owners.entry(stored.context) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(place) => {
                        place.insert(search.context(stored.context).map(|it| (it.session.id(), it))?)
                    }
                };
                take(*owner, context, stored);
                for (claim, _) in stored.body.claims().iter().zip(&stored.verdicts).filter(|(_, it)| it.is_proved()) {
                    passed.extend(context.anchors().copied());
                    search.records.heads.gather(claim.snapshot, &mut gathered)?;
                }
            }
        }
        Ok((search.records.segment.day, passed.iter().flat_map(|anchor| gathered.behind(anchor)).collect()))
    }

    /// Hands over each `wanted` record that the filter takes, with its context and day, in the first of these leaves.
    /// Returns the first leaf that it has not searched. Nothing is found in what was pruned.
    pub fn find(
        &self,
        wanted: impl Fn(u64, &Body) -> bool,
        filter: &Filter,
        leaves: Range<u64>,
        mut take: impl FnMut(&Context, Day, &Stored),
    ) -> Result<u64, ReadError> {
        let segment = self.segment_of(leaves.start)?;
        if self.is_gone(segment) || !filter.takes_day(segment.day) {
            return Ok(segment.end());
        }
        self.fetch_ahead(segment, filter);
        let search = self.search(segment)?;
        let Taken { contexts, mut tiles } = search.taken(filter)?;
        tiles.retain(|first| leaves.contains(first));
        let found = search.look(&tiles[..tiles.len().min(TILES_AT_ONCE)], &contexts, leaves.end)?;
        let mut known = HashMap::default();
        for (_, stored) in found.iter().flat_map(|tile| &tile.found).filter(|(leaf, it)| wanted(*leaf, &it.body)) {
            let context = match known.entry(stored.context) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place.insert(search.context(stored.context)?),
            };
            take(context, segment.day, stored);
        }
        Ok(tiles.get(TILES_AT_ONCE).copied().unwrap_or(segment.end()))
    }

    /// The last record without claims that these sessions have in the segment with this leaf, and in the tree of `size` leaves.
    pub fn locate(&self, leaf: u64, sessions: BTreeSet<SessionId>, size: u64) -> Result<Option<Located>, ReadError> {
        let (search, Taken { contexts, tiles }) = self.search_for(leaf, sessions)?;
        for first in tiles.into_iter().rev().filter(|first| *first < size) {
            let mut found = search.look(&[first], &contexts, size)?.into_iter().flat_map(|tile| tile.found);
            if let Some((index, stored)) = found.rfind(|(_, stored)| stored.body.claims().is_empty()) {
                let (context, path) =
                    (search.context(stored.context)?, self.prove(&[index], size, &HashMap::default())?);
                let record = stored.into_record(search.records.segment.day, context.hash());
                return Ok(Some(Located::new(context, record, index, path)));
            }
        }
        Ok(None)
    }

    /// A page without its proof, or `None` if the filter takes nothing in the rest of the segment.
    pub fn records(
        &self,
        segment: &Segment,
        filter: &Filter,
        size: u64,
        from: Cursor,
        hashes: &mut TileHashes,
    ) -> Result<Option<Page>, ReadError> {
        let search = self.search(segment)?;
        let Taken { contexts, mut tiles } = search.taken(filter)?;
        tiles.retain(|first| (from.leaf..size).contains(first));
        if tiles.is_empty() {
            return Ok(None);
        }
        if segment.naming == Naming::Lacking {
            return Err(ReadError::LacksSnapshots);
        }
        // A story that has many tiles here is likely to in the next segment too, and will need most of both indexes.
        if tiles.len() >= MANY_TILES {
            for segment in [segment].into_iter().chain(self.segment_of(segment.end())) {
                self.files.disk.prefetch(&segment.index_file(), std::iter::once(0..segment.index_bytes));
                self.files.disk.prefetch(&segment.tiles_file(), std::iter::once(0..segment.tiles_bytes()));
            }
        }
        let (mut page, mut gathered) = (Page { day: segment.day, next: from, ..Page::default() }, Gathered::default());
        let (mut bytes, mut last) = (0, from.leaf);
        let mut unread = tiles.get(PAGE_TILES).copied();
        'page: for some in tiles[..tiles.len().min(PAGE_TILES)].chunks(TILES_AT_ONCE) {
            for tile in search.look(some, &contexts, size)? {
                if bytes >= PAGE_BYTES {
                    unread = Some(tile.first);
                    break 'page;
                }
                hashes.extend(tile.hashes.map(|hashes| (tile.first, hashes)));
                for (leaf, mut stored) in tile.found {
                    if stored.context >= page.next.contexts_from {
                        let context = search.context(stored.context)?;
                        bytes += with_encoding(&context, <[u8]>::len);
                        page.contexts.push((stored.context, context));
                        page.next.contexts_from = stored.context + 1;
                    }
                    for named in needed_snapshots(&stored.body, &stored.verdicts) {
                        bytes += search.records.heads.gather(named, &mut gathered)?;
                    }
                    search.records.name_snapshots(&mut stored)?;
                    // A gap between two records takes at most two hashes for each doubling of its length.
                    bytes += 2 * HASH_BYTES * (leaf - last).max(1).ilog2() as usize;
                    bytes += LEAF_NUMBER_BYTES + with_encoding(&stored, <[u8]>::len);
                    last = leaf;
                    page.records.push((leaf, stored));
                }
            }
        }
        let next = match unread {
            Some(leaf) => Cursor { leaf, ..page.next },
            None => Cursor { leaf: segment.end(), contexts_from: 0 },
        };
        Ok(Some(Page { snapshots: gathered.snapshots, next, ..page }))
    }

    /// Lists the nodes that a proof needs, works them out on several threads, and puts them together.
    fn prove(&self, leaves: &[u64], size: u64, tiles: &TileHashes) -> Result<Vec<Hash>, ReadError> {
        let (mut needed, mut proof) = (Vec::new(), Vec::new());
        let list = |start, level| {
            needed.push((start, level));
            Hash::ZERO
        };
        let Ok(()) = NodesBy(list).inclusion(0..size, leaves, &mut Vec::new());
        let stored = needed.iter().copied().filter(|(_, level)| *level >= TILE_LEVEL);
        tree::prefetch_nodes(&self.files, stored, |name| self.files.is_away(name))?;
        let nodes =
            needed.par_iter().map_init(|| tree::Reader::new(&self.files), |tree, node| self.node(tree, tiles, *node));
        let mut nodes = THREADS.install(|| nodes.collect::<Result<Vec<_>, _>>())?.into_iter();
        let Ok(()) = NodesBy(|_, _| nodes.next().expect("they were listed")).inclusion(0..size, leaves, &mut proof);
        Ok(proof)
    }

    fn node(&self, tree: &mut tree::Reader, known: &TileHashes, (start, level): (u64, u32)) -> Result<Hash, ReadError> {
        if level >= TILE_LEVEL {
            return Ok(tree.read(start, level)?);
        }
        let first = start - start % TILE_LEAVES;
        let root = |hashes: &Vec<Hash>| merkle::root(&hashes[(start - first) as usize..][..1 << level]);
        if let Some(hashes) = known.get(&first) {
            return Ok(root(hashes));
        }
        Ok(root(&self.tile(first)?))
    }

    /// The leaf hashes of the tile that starts here, as they are if nothing more is added to it.
    pub fn tile(&self, first: u64) -> Result<Vec<Hash>, ReadError> {
        let segment = self.segment_of(first)?;
        if first < segment.leaves.start {
            return Ok(vec![tree::padding(); TILE_LEAVES as usize]);
        }
        let search = self.search_all(segment)?;
        Ok(search.hashes(&search.records.read_as_stored(first, 1)?)?)
    }

    /// A proof of consistency. It asks `kept` for any node that is pruned, by its first leaf and its level.
    pub fn consistency_with(
        &mut self,
        old: u64,
        new: u64,
        kept: impl Fn(u64, u32) -> Option<Hash>,
    ) -> Result<Vec<Hash>, ReadError> {
        WithKept(self, kept).consistency(old, new)
    }

    /// A search for these sessions in the segment with this leaf. It fails if any of their records there is pruned.
    fn search_for(&self, leaf: u64, sessions: BTreeSet<SessionId>) -> Result<(Search<'_>, Taken), ReadError> {
        let (segment, filter) = (self.segment_of(leaf)?, Filter { sessions: Some(sessions), ..Filter::default() });
        let search = self.search(segment)?;
        if search.hides_any(&filter)? {
            return Err(ReadError::Pruned(Segment {
                pruned: search.cover.map(|it| it.ordered.into()),
                ..segment.clone()
            }));
        }
        let taken = search.taken(&filter)?;
        Ok((search, taken))
    }

    fn search<'a>(&'a self, segment: &'a Segment) -> Result<Search<'a>, ReadError> {
        match self.cover(segment) {
            Some(cover) if cover.is_total() && segment.pruned.is_none() => {
                Err(ReadError::Pruned(Segment { pruned: Some(cover.ordered.into()), ..segment.clone() }))
            }
            cover => Ok(self.search_all(segment)?.under(cover)),
        }
    }

    /// It hides nothing, so it is only for hashes.
    fn search_all<'a>(&'a self, segment: &'a Segment) -> Result<Search<'a>, ReadError> {
        if segment.pruned.is_some() {
            return Err(ReadError::Pruned(segment.clone()));
        }
        Ok(Search::new(&self.files, segment, &self.dictionaries)?)
    }
}

impl Nodes for View {
    type Error = ReadError;

    fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, ReadError> {
        self.node(&mut tree::Reader::new(&self.files), &TileHashes::default(), (start, level))
    }
}

struct WithKept<'a, F>(&'a mut View, F);

impl<F: Fn(u64, u32) -> Option<Hash>> Nodes for WithKept<'_, F> {
    type Error = ReadError;

    fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, ReadError> {
        match self.0.perfect(start, level) {
            Err(pruned @ ReadError::Pruned(_)) => self.1(start, level).ok_or(pruned),
            other => other,
        }
    }
}

/// A tree whose nodes a function gives.
struct NodesBy<F>(F);

impl<F: FnMut(u64, u32) -> Hash> Nodes for NodesBy<F> {
    type Error = Infallible;

    fn perfect(&mut self, start: u64, level: u32) -> Result<Hash, Infallible> {
        Ok(self.0(start, level))
    }
}
