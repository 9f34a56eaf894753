//! Fetching from the archive ahead of a reader.
//!
//! A search of one segment takes some eight rounds of reads, each of which needs the last. A reader asks for one segment
//! after another, so she would wait for them all in turn.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use alibi_base::Hash;
use parking_lot::Mutex;

use super::search::Search;
use super::{Dictionaries, Segment, Source};
use crate::Filter;

/// A search may fetch 10 MB, and the cache must hold them all.
pub const SEGMENTS_AHEAD: usize = 8;
const MOST_BEGUN: usize = 16 * SEGMENTS_AHEAD;
/// A larger search is not begun ahead, since the cache could not hold several. Its own reads are few and long.
const MOST_SESSIONS: usize = 1000;
const MOST_TILES: usize = 256;

/// A filter's hash, and a segment's first leaf.
type Sought = (Hash, u64);

/// The fetches that no reader has come to yet.
#[derive(Default)]
pub struct Ahead(Mutex<VecDeque<(Sought, Arc<OnceLock<()>>)>>);

impl Ahead {
    /// Begins on the `next` segments that the reader will come to, and waits for what was begun for the one `in_hand`.
    pub fn arrive<'a>(
        &self,
        source: &Source,
        filter: &Filter,
        in_hand: &Segment,
        next: impl Iterator<Item = &'a Segment>,
    ) {
        let (asked, filter, mut begun) = (Hash::of("alibi filter", filter), Arc::new(filter.clone()), self.0.lock());
        for segment in next {
            let sought = (asked, segment.leaves.start);
            if begun.iter().all(|(other, _)| *other != sought) {
                let (source, filter, segment, done) = (source.clone(), filter.clone(), segment.clone(), Arc::default());
                begun.push_back((sought, Arc::clone(&done)));
                // Whatever fails here is met again by the reader.
                let fetch = move || *done.get_or_init(|| drop(fetch(&source, &segment, &filter)));
                drop(std::thread::Builder::new().name("log-ahead".into()).spawn(fetch));
            }
        }
        let own = begun.iter().position(|(sought, _)| *sought == (asked, in_hand.leaves.start));
        let (own, excess) = (own.and_then(|place| begun.remove(place)), begun.len().saturating_sub(MOST_BEGUN));
        begun.drain(..excess);
        drop(begun);
        own.inspect(|(_, done)| *done.get_or_init(|| ()));
    }
}

fn fetch(source: &Source, segment: &Segment, filter: &Filter) -> io::Result<()> {
    let search = Search::new(source, segment, &Dictionaries::default())?;
    if search.most_sessions(filter)? <= MOST_SESSIONS {
        let tiles = search.taken(filter)?.tiles;
        search.fetch(&tiles[..tiles.len().min(MOST_TILES)])?;
    }
    Ok(())
}
