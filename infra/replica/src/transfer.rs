//! Copying the machine's files between nodes: to catch up, to back up, and to repair.
//!
//! Every replica's file is a prefix of the same bytes, so a copy is written in place, and only where it is missing.

use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::{Call, Node};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};

use crate::recovery::Roll;
use crate::store::blocks::{self, CHUNK, Extent, Piece};
use crate::store::disk::{self, Disk};
use crate::store::files::Donor;
use crate::store::manifest::Manifest;
use crate::{Files, blocking};

/// Few enough that the heartbeats on the same link are not held up.
const CHUNKS_IN_FLIGHT: usize = 4;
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
    const NAME: &'static str = "replica.fetch";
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
        let (node, others, fetch) = (node.clone(), roll.others(), Fetch { name: name.into(), blocks, repair: false });
        let (found, piece) = mpsc::channel();
        runtime.spawn(async move {
            let ask = async |peer| node.call(peer, &fetch, REPAIR_TIMEOUT).await.ok()?.ok();
            let mut answers: stream::FuturesUnordered<_> = others.into_iter().map(ask).collect();
            while let Some(answer) = answers.next().await {
                if let Some(piece) = answer {
                    return drop(found.send(piece));
                }
            }
        });
        piece.recv_timeout(REPAIR_TIMEOUT).ok()
    })
}

/// A copy of one peer's files onto a disk.
pub(crate) struct Copy<'a> {
    pub node: &'a Node,
    pub from: Peer,
    pub disk: &'a Arc<Disk>,
}

impl Copy<'_> {
    /// Makes the files of `wanted` durable here. Those of `held`, an earlier save, are not looked at again.
    pub async fn files(&self, held: &Manifest, wanted: &Manifest) -> io::Result<()> {
        let term = |save: &Manifest| save.applied.map_or(0, |id| id.leader_id.term);
        // A disk from before a restore may hold what the group has since written differently.
        let same_history = term(wanted) < term(held) + crate::backup::LEAP;
        for (name, &extent) in &wanted.files {
            if !blocks::is_name(name) {
                return Err(io::Error::other(format!("{name:?} cannot name a file")));
            }
            let start = held.files.get(name).filter(|_| same_history).map_or(0, |held| held.len);
            if start < extent.len && !self.file(name, extent, start, true).await? {
                // The disk holds sound blocks of some other history.
                if !self.file(name, extent, 0, false).await? {
                    return Err(io::Error::other(format!("the chunks of file {name} do not join up")));
                }
            }
        }
        Ok(())
    }

    /// Whether each file that both saves have has only grown since `held`.
    pub async fn extends(&self, held: &Manifest, wanted: &Manifest) -> io::Result<bool> {
        for (name, old) in &held.files {
            let Some(new) = wanted.files.get(name).filter(|new| *new != old && old.len > 0) else { continue };
            if new.len <= old.len {
                return Ok(false);
            }
            let blocks = new.blocks(old.len - 1..old.len);
            let piece = self.fetch(name, blocks.clone()).await?;
            let shared = piece.data.get(..(old.len - blocks.start) as usize);
            if shared.map(|data| blocks::extend_crc(piece.crc_before, data)) != Some(old.crc) {
                return Ok(false);
            }
        }
        Ok(held.applied <= wanted.applied)
    }

    async fn fetch(&self, name: &str, blocks: Range<u64>) -> io::Result<Piece> {
        let fetch = Fetch { name: name.into(), blocks, repair: true };
        self.node.call(self.from, &fetch, COPY_TIMEOUT).await.map_err(io::Error::other)?.map_err(io::Error::other)
    }

    /// Returns whether the chunks' CRCs form one chain, which ends in the extent's.
    async fn file(&self, name: &str, extent: Extent, start: u64, reuse: bool) -> io::Result<bool> {
        let chunks = blocks::chunks(extent.blocks(start..extent.len));
        let copies =
            stream::iter(chunks).map(|chunk| self.chunk(name, extent, chunk, reuse)).buffered(CHUNKS_IN_FLIGHT);
        let chain = |(joined, last): (bool, Option<u32>), (before, after)| {
            future::ok((joined && last.is_none_or(|last| last == before), Some(after)))
        };
        let (joined, _) = copies.try_fold((true, None), chain).await?;
        // Reused blocks may have been left unsynced by a killed process.
        let folder = self.disk.files();
        let path = folder.join(name);
        blocking(move || disk::sync(&path).and_then(|()| disk::sync(&folder))).await?;
        Ok(joined)
    }

    /// Returns the file's CRC before and after the chunk.
    async fn chunk(&self, name: &str, extent: Extent, blocks: Range<u64>, reuse: bool) -> io::Result<(u32, u32)> {
        let (path, place) = (self.disk.files().join(name), extent.stored(&blocks));
        if reuse {
            let (path, mut stored) = (path.clone(), vec![0; (place.end - place.start) as usize]);
            let check =
                move || Ok(blocks::read_stored(&path, place.start, &mut stored).and_then(|()| extent.decode(&stored)));
            if let Some(held) = blocking(check).await? {
                return Ok((held.crc_before, held.crc_after));
            }
        }
        let (piece, disk) = (self.fetch(name, blocks.clone()).await?, self.disk.clone());
        blocking(move || {
            let stored =
                extent.encode(&blocks, &piece).ok_or_else(|| io::Error::other("a chunk fails its checksum"))?;
            disk.write_at(&path, place.start, &stored)?;
            Ok((piece.crc_before, piece.crc_after))
        })
        .await
    }
}
