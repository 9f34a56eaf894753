//! Copying the machine's files between nodes: to catch up, to back up, and to repair.
//!
//! Every replica's file is a prefix of the same bytes, so a copy is written in place, and fetched only where it is missing.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use alibi_base::Peer;
use alibi_rpc::{Call, Node};
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesOrdered, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::epoch::Within;
use crate::roll::Roll;
use crate::store::blocks::{self, CHUNK, Extent, Piece};
use crate::store::disk::{self, Disk};
use crate::store::files::Donor;
use crate::store::manifest::Manifest;
use crate::{Files, blocking};

const FEWEST_CHUNKS: usize = 4;
/// Enough for a gigabit a second between replicas that are 200 ms apart.
const MOST_CHUNKS: usize = 28;
const LONGEST_QUEUE: Duration = Duration::from_millis(100);
const RATE_OVER: Duration = Duration::from_secs(2);
const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks for a chunk of a file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    name: String,
    blocks: Range<u64>,
    /// Whether the server may repair its own copy first. A repair never allows that, so none can wait for another.
    repair: bool,
}

impl Call for Fetch {
    const NAME: &'static str = "replica.fetch.2";
    const MAX_REPLY: usize = 2 * CHUNK as usize;
    type Reply = Result<Piece, String>;
}

impl Fetch {
    pub async fn answer(self, files: Files) -> Result<Piece, String> {
        let Self { name, blocks, repair } = self;
        let range = blocks.start..blocks.end.min(blocks.start.saturating_add(CHUNK));
        let read = move || {
            let (start, piece) = files.piece(&name, range.clone(), repair)?;
            // The caller's copy may end in the middle of a block that has grown here.
            let data = piece.data.slice(..(range.end - start) as usize);
            Ok(Piece { crc_after: blocks::extend_crc(piece.crc_before, &data), data, ..piece })
        };
        blocking(read).await.map_err(|why| why.to_string())
    }
}

/// Repairs take the first good copy that any other replica offers.
pub(crate) fn donor(node: Node, roll: Arc<Roll>) -> Donor {
    let runtime = tokio::runtime::Handle::current();
    Box::new(move |name, blocks| {
        let fetch = Within(roll.epoch()?, Fetch { name: name.into(), blocks, repair: false });
        let (node, others) = (node.clone(), roll.others());
        let (found, piece) = mpsc::channel();
        runtime.spawn(async move {
            let ask = async |peer| node.call(peer, &fetch, REPAIR_TIMEOUT).await.ok()?.ok();
            let mut answers: FuturesUnordered<_> = others.into_iter().map(ask).collect();
            while let Some(answer) = answers.next().await {
                if let Some(piece) = answer {
                    return drop(found.send(piece));
                }
            }
        });
        piece.recv_timeout(REPAIR_TIMEOUT).ok()
    })
}

/// A copy of one peer's save onto a disk.
pub(crate) struct Copy<'a> {
    pub node: &'a Node,
    pub from: Peer,
    pub disk: &'a Arc<Disk>,
    pub save: &'a Manifest,
}

impl Copy<'_> {
    /// Makes the save's files durable here. Those of `held`, an earlier save of its epoch, are not looked at again.
    pub async fn files(&self, held: &Manifest) -> io::Result<()> {
        self.files_from(held, |synced| synced).await
    }

    /// The same, and what `held` has is checked and mended too.
    pub async fn all_files(&self, held: &Manifest) -> io::Result<()> {
        let paths = Vec::from_iter(held.files.keys().map(|name| self.disk.files().join(name)));
        // An earlier mend may have failed to sync.
        let uncache = |path: &PathBuf| if path.try_exists()? { disk::sync_and_uncache(path) } else { Ok(()) };
        blocking(move || paths.iter().try_for_each(uncache)).await?;
        self.files_from(held, |_| 0).await
    }

    /// `start` gives where a file's copy begins, from its length in `held`.
    async fn files_from(&self, held: &Manifest, start: fn(u64) -> u64) -> io::Result<()> {
        let wanted = self.save;
        if let Some(name) = wanted.files.keys().find(|name| !blocks::is_name(name)) {
            return Err(io::Error::other(format!("{name:?} cannot name a file")));
        }
        let synced = |name| held.files.get(name).map_or(0, |held| held.len);
        let ends = wanted.files.iter().map(|(name, &extent)| End {
            name,
            extent,
            start: start(synced(name)),
            synced: synced(name),
        });
        let ends: Vec<_> = ends.filter(|end| end.start < end.extent.len).collect();
        // The disk may hold sound blocks of some other epoch.
        let again: Vec<_> = self.ends(&ends, true).await?.into_iter().map(|end| End { start: 0, ..end }).collect();
        if let Some(End { name, .. }) = self.ends(&again, false).await?.first() {
            return Err(io::Error::other(format!("the chunks of file {name} do not join up")));
        }
        let folder = self.disk.files();
        blocking(move || disk::sync(&folder)).await
    }

    /// Whether each file of `held` has only grown since, or the machine is known to have removed those very bytes.
    pub async fn extends(&self, held: &Manifest) -> io::Result<bool> {
        let wanted = self.save;
        for (name, old) in held.files.iter().filter(|(_, old)| old.len > 0) {
            let Some(new) = wanted.files.get(name) else {
                // Old disks fork a file within one epoch, so a greater length shows nothing. Only the checksum does.
                let at_restore = wanted.removed.get(&held.end_of(name));
                if wanted.removed.get(name).is_some_and(|last| last == old || at_restore == Some(old)) {
                    continue;
                }
                return Ok(false);
            };
            if !self.has_grown(name, old, new).await? {
                return Ok(false);
            }
        }
        Ok(held.applied <= wanted.applied)
    }

    /// Whether a file that both have differs in what both have of it, as it can only on a disk of an abandoned fork.
    pub async fn forks_from(&self, held: &Manifest) -> io::Result<bool> {
        let shared = held.files.iter().filter_map(|(name, old)| Some((name, old, self.save.files.get(name)?)));
        let checks = Vec::from_iter(shared.map(|(name, old, new)| self.has_grown(name, old, new)));
        Ok(try_join_all(checks).await?.contains(&false))
    }

    async fn has_grown(&self, name: &str, old: &Extent, new: &Extent) -> io::Result<bool> {
        if old.len == 0 || new.len <= old.len {
            return Ok(old.len == 0 || new == old);
        }
        let blocks = new.blocks(old.len - 1..old.len);
        let piece = self.fetch(name, blocks.clone()).await?;
        let shared = piece.data.get(..(old.len - blocks.start) as usize);
        Ok(shared.map(|data| blocks::extend_crc(piece.crc_before, data)) == Some(old.crc))
    }

    async fn fetch(&self, name: &str, blocks: Range<u64>) -> io::Result<Piece> {
        let fetch = Within(self.save.epoch, Fetch { name: name.into(), blocks, repair: true });
        self.node.call(self.from, &fetch, COPY_TIMEOUT).await.map_err(io::Error::other)?.map_err(io::Error::other)
    }

    /// Returns those whose chunks' CRCs do not form one chain. No file waits for the one before it.
    async fn ends<'a>(&self, ends: &[End<'a>], reuse: bool) -> io::Result<Vec<End<'a>>> {
        let chunks = |end: &End<'a>| blocks::chunks(end.extent.blocks(end.start..end.extent.len));
        let mut chunks = ends.iter().flat_map(|end| chunks(end).map(|blocks| (*end, blocks)));
        let (mut under_way, mut window) = (FuturesOrdered::new(), Window::default());
        let (mut last, mut broken) = (None, Vec::new());
        loop {
            while under_way.len() < window.chunks()
                && let Some((end, blocks)) = chunks.next()
            {
                under_way.push_back(self.chunk(end, blocks, reuse));
            }
            let Some(Copied { of, crc_before, crc_after, fetched_in }) = under_way.try_next().await? else {
                broken.dedup();
                return Ok(broken);
            };
            if last.replace((of, crc_after)).is_some_and(|(end, crc)| end == of && crc != crc_before) {
                broken.push(of);
            }
            fetched_in.into_iter().for_each(|time| window.note(Instant::now(), time));
        }
    }

    async fn chunk<'a>(&self, of: End<'a>, blocks: Range<u64>, reuse: bool) -> io::Result<Copied<'a>> {
        let End { name, extent, .. } = of;
        let (path, place) = (self.disk.files().join(name), extent.stored(&blocks));
        if reuse {
            let (path, mut stored) = (path.clone(), vec![0; (place.end - place.start) as usize]);
            let (disk, is_synced) = (self.disk.clone(), blocks.end <= of.synced);
            let check = move || {
                let piece =
                    disk.read_stored(&path, place.start, &mut stored).ok().and_then(|()| extent.decode(&stored));
                // Bytes whose sync has failed read back sound, and only writing them again gets them to the disk.
                if piece.is_some() && !is_synced {
                    disk.write_stored(&path, place.start, stored)?;
                }
                Ok(piece)
            };
            if let Some(Piece { crc_before, crc_after, .. }) = blocking(check).await? {
                return Ok(Copied { of, crc_before, crc_after, fetched_in: None });
            }
        }
        let asked = Instant::now();
        let (piece, disk) = (self.fetch(name, blocks.clone()).await?, self.disk.clone());
        let Piece { crc_before, crc_after, .. } = piece;
        let copied = Copied { of, crc_before, crc_after, fetched_in: Some(asked.elapsed()) };
        let write = move || {
            let stored =
                extent.encode(&blocks, &piece).ok_or_else(|| io::Error::other("a chunk fails its checksum"))?;
            disk.write_stored(&path, place.start, stored)
        };
        blocking(write).await.map(|()| copied)
    }
}

/// What a disk lacks of a file.
#[derive(Clone, Copy, PartialEq)]
struct End<'a> {
    name: &'a str,
    extent: Extent,
    start: u64,
    /// So much is covered by a save of this disk.
    synced: u64,
}

/// A chunk that is on the disk, with its file's CRC before and after it.
struct Copied<'a> {
    of: End<'a>,
    crc_before: u32,
    crc_after: u32,
    /// `None` if it was there already.
    fetched_in: Option<Duration>,
}

/// How many chunks are under way: enough to fill a long link, but not its queue, in which heartbeats wait too.
#[derive(Default)]
struct Window {
    quickest: Option<Duration>,
    /// When each of the latest was done.
    done: VecDeque<Instant>,
}

impl Window {
    fn note(&mut self, now: Instant, fetched_in: Duration) {
        self.quickest = Some(self.quickest.map_or(fetched_in, |quickest| quickest.min(fetched_in)));
        self.done.push_back(now);
        while self.done.pop_front_if(|at| now - *at > RATE_OVER).is_some() {}
    }

    /// The sender spreads what it is asked for over a round trip, so even on an empty link a chunk may take two.
    fn chunks(&self) -> usize {
        let under_way = 2 * self.quickest.unwrap_or_default() + LONGEST_QUEUE;
        ((self.done.len() as f64 * under_way.div_duration_f64(RATE_OVER)) as usize).clamp(FEWEST_CHUNKS, MOST_CHUNKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_fills_a_long_link_and_not_a_slow_links_queue() {
        let settled = |rtt_ms: u64, chunks_per_s: u32| {
            let (mut window, mut now) = (Window::default(), Instant::now());
            let least = Duration::from_millis(rtt_ms) + Duration::from_secs(1) / chunks_per_s;
            for _ in 0..1000 {
                let gap = (least / window.chunks() as u32).max(Duration::from_secs(1) / chunks_per_s);
                now += gap;
                window.note(now, if window.done.is_empty() { least } else { gap * window.chunks() as u32 });
            }
            window.chunks()
        };
        assert!(settled(200, 120) >= 24);
        assert!(settled(20, 50) <= 10);
        assert_eq!(settled(100, 5), FEWEST_CHUNKS);
    }
}
