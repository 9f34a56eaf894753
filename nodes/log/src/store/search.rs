//! Finding the records of one segment that a filter takes: by its index if it has one yet, and else by what its readers keep.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, LazyLock};

use alibi_base::Hash;
use alibi_records::receipts::{Body, Context, Session};
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::index::Index;
use super::parts::Dictionary;
use super::places::{Places, Taken};
use super::{Cover, Dictionaries, READS_AT_ONCE, Records, Segment, Source, TILE_LEAVES, tree};
use crate::Filter;
use crate::calls::Stored;

/// One thread takes this many tiles at a time.
const TILES_A_TASK: usize = 16;
const MOST_NAMESAKES: usize = 10;

/// All reads share these threads, which leaves the other cores to writes.
pub static THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let pool = ThreadPoolBuilder::new().num_threads(READS_AT_ONCE).thread_name(|_| "log-read".into());
    pool.build().expect("threads can be started")
});

pub struct Search<'a> {
    pub records: Records<'a>,
    contexts: Contexts,
    /// It finds nothing that this has pruned.
    pub cover: Option<Cover>,
}

enum Contexts {
    Indexed(Box<Index>),
    Whole(Arc<Dictionary>, Arc<Mutex<Places>>),
}

/// What was found in one tile.
pub struct Tile {
    pub first: u64,
    /// Each with its leaf, as it is stored.
    pub found: Vec<(u64, Stored)>,
    /// The hashes of all its leaves, if a proof of those will need some.
    pub hashes: Option<Vec<Hash>>,
}

impl<'a> Search<'a> {
    pub fn new(files: &Source, segment: &'a Segment, dictionaries: &Dictionaries) -> io::Result<Self> {
        let contexts = match segment.indexed {
            true => {
                dictionaries.forget(segment);
                Contexts::Indexed(Index::open(files, segment)?.into())
            }
            false => Contexts::Whole(dictionaries.get(files, segment)?, dictionaries.places(segment)?),
        };
        Ok(Self { records: Records::new(files, segment), contexts, cover: None })
    }

    #[must_use]
    pub fn under(self, cover: Option<Cover>) -> Self {
        Self { cover, ..self }
    }

    pub fn taken(&self, filter: &Filter) -> io::Result<Taken> {
        self.taken_if(filter, |session| self.cover.as_ref().is_none_or(|cover| !cover.is_pruned(session)))
    }

    /// Whether any record that the filter takes is pruned.
    pub fn hides_any(&self, filter: &Filter) -> io::Result<bool> {
        let Some(cover) = &self.cover else { return Ok(false) };
        Ok(!self.taken_if(filter, |session| cover.is_pruned(session))?.tiles.is_empty())
    }

    fn taken_if(&self, filter: &Filter, is_chosen: impl Fn(&Session) -> bool) -> io::Result<Taken> {
        match &self.contexts {
            Contexts::Indexed(index) => index.taken(filter, is_chosen),
            Contexts::Whole(dictionary, places) => {
                let (mut places, matcher) = (places.lock(), filter.matcher());
                places.catch_up(&self.records, dictionary)?;
                let taken =
                    places.entries(dictionary, filter).filter(|(it, _)| matcher.takes_session(it) && is_chosen(it));
                Ok(Taken::of(taken.map(|(_, entry)| entry), self.records.segment.leaves.clone()))
            }
        }
    }

    /// How many sessions the filter may take, which is quickly known of a segment that has its index.
    pub fn most_sessions(&self, filter: &Filter) -> io::Result<usize> {
        match &self.contexts {
            Contexts::Indexed(index) => index.rows(filter).map(|rows| rows.len()),
            Contexts::Whole(dictionary, _) => Ok(dictionary.sessions().count()),
        }
    }

    fn is_away(&self) -> bool {
        self.records.files.is_away(&self.records.segment.runs_file())
    }

    /// If the segment is in the archive, fetches all that reading and proving these tiles takes. The threads that all
    /// readers share then wait for no store.
    pub fn fetch(&self, tiles: &[u64]) -> io::Result<()> {
        let (Contexts::Indexed(index), true, [_, ..]) = (&self.contexts, self.is_away(), tiles) else { return Ok(()) };
        let Records { files, segment, .. } = &self.records;
        files.prefetch(&segment.heads_file(), std::iter::once(0..segment.heads_bytes))?;
        index.fetch_hashes()?;
        tree::prefetch(files, tiles)?;
        self.records.prefetch(tiles)
    }

    /// The labels here that differ from one of the filter's only in case, and under which anything may have been sent.
    ///
    /// A reader who was `given` only some stories learns nothing of who sent under any other.
    pub fn namesakes(&self, filter: &Filter, given: &Filter) -> io::Result<BTreeSet<String>> {
        let mut found = BTreeSet::new();
        if filter.stories.is_none() || filter.sessions.is_some() {
            return Ok(found);
        }
        let labels = match &self.contexts {
            Contexts::Indexed(index) => index.labels()?,
            Contexts::Whole(dictionary, _) => dictionary.sessions().filter_map(|it| it.story.clone()).collect(),
        };
        let (exact, caseless, given) = (filter.matcher(), filter.caseless_matcher(), given.matcher());
        for label in labels.into_iter().filter(|it| caseless.takes_story(Some(it)) && !exact.takes_story(Some(it))) {
            let clients = filter.clients.clone().filter(|_| given.takes_story(Some(&label)));
            let under_it = Filter { stories: Some([label.clone()].into()), clients, ..Filter::default() };
            if found.len() < MOST_NAMESAKES && self.may_have_sent(&under_it)? {
                found.insert(label);
            }
        }
        Ok(found)
    }

    /// A command that was refused leaves only an opening, and a count of none.
    fn may_have_sent(&self, filter: &Filter) -> io::Result<bool> {
        let (Taken { contexts, tiles }, mut opened, mut empty) =
            (self.taken(filter)?, BTreeSet::new(), BTreeSet::new());
        for some in tiles.chunks(TILES_A_TASK) {
            for (_, stored) in self.look(some, &contexts, u64::MAX)?.into_iter().flat_map(|tile| tile.found) {
                let session = self.context(stored.context)?.session.id();
                match stored.body {
                    Body::Open { .. } => opened.insert(session),
                    Body::Close { count: 0 } => empty.insert(session),
                    _ => return Ok(true),
                };
            }
        }
        Ok(!opened.is_subset(&empty))
    }

    pub fn context(&self, number: u32) -> io::Result<Context> {
        match &self.contexts {
            Contexts::Indexed(index) => index.context(number),
            Contexts::Whole(dictionary, _) => dictionary.context(number),
        }
    }

    /// Looks in the tiles that start at these leaves for records of the `contexts`, among the first `size` of the log.
    pub fn look(&self, tiles: &[u64], contexts: &[bool], size: u64) -> io::Result<Vec<Tile>> {
        let is_taken = |leaf: u64, stored: &Stored| leaf < size && contexts.get(stored.context as usize) == Some(&true);
        self.fetch(tiles)?;
        let look = |some: &[u64]| {
            // Tiles that all adjoin are one read.
            if some[some.len() - 1] - some[0] >= some.len() as u64 * TILE_LEAVES && !self.is_away() {
                self.records.prefetch(some)?;
                tree::prefetch(&self.records.files, some)?;
            }
            let mut tiles = Vec::new();
            for adjoining in some.chunk_by(|one, next| one + TILE_LEAVES == *next) {
                let records = self.records.read_as_stored(adjoining[0], adjoining.len() as u64)?;
                for (&first, tile) in adjoining.iter().zip(records.chunks(TILE_LEAVES as usize)) {
                    let taken = (first..).zip(tile).filter(|(leaf, stored)| is_taken(*leaf, stored));
                    let found: Vec<_> = taken.map(|(leaf, stored)| (leaf, stored.clone())).collect();
                    if !found.is_empty() {
                        let hashes = (found.len() < TILE_LEAVES as usize).then(|| self.hashes(tile)).transpose()?;
                        tiles.push(Tile { first, found, hashes });
                    }
                }
            }
            Ok(tiles)
        };
        let tiles = THREADS.install(|| tiles.par_chunks(TILES_A_TASK).map(look).collect::<io::Result<Vec<_>>>())?;
        Ok(tiles.into_iter().flatten().collect())
    }

    /// The leaf hashes of a tile's records as they are stored, and of its padding.
    pub fn hashes(&self, tile: &[Stored]) -> io::Result<Vec<Hash>> {
        let mut hashes = Vec::with_capacity(TILE_LEAVES as usize);
        for mut stored in tile.iter().cloned() {
            self.records.name_snapshots(&mut stored)?;
            let context = match &self.contexts {
                Contexts::Indexed(index) => index.hash(stored.context)?,
                Contexts::Whole(dictionary, _) => dictionary.hash(stored.context)?,
            };
            hashes.push(stored.into_record(self.records.segment.day, context).leaf());
        }
        hashes.resize(TILE_LEAVES as usize, tree::padding());
        Ok(hashes)
    }
}
