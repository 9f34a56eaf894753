//! Backing a shard up, with what it has dropped.
//!
//! A backup keeps those objects in a folder that is laid out as a store is, so that it can refill one. They come through
//! the replicas, so the operator's machine needs no way to the stores.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Identity, Peer};
use alibi_replica::{Admin, Files, Group, Holders, Unavailable};
use alibi_rpc::{Call, Node};
use alibi_stores::Store;
use anyhow::ensure;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::keeping::sweeping::sweep_backup;
use crate::machine::Log;
use crate::reading::{Reading, unavailable};
use crate::store::{Archive, Catalogue, Custody, Found, Limits, Object, Packer, Segment, Source, unreadable};

const CALL_TIME: Duration = Duration::from_secs(120);
const COMPARED_BYTES: u64 = 4 << 20;

/// From the operator to any replica: one chunk of an archived object, as the stores have it.
#[derive(Serialize, Deserialize)]
pub(super) struct GetChunk(Object, u64);

impl Call for GetChunk {
    const NAME: &'static str = "log.chunk";
    const MAX_REPLY: usize = 5 << 20;
    type Reply = Result<ByteBuf, Unavailable>;
}

impl GetChunk {
    pub async fn answer(self, log: Arc<Reading>) -> Result<ByteBuf, Unavailable> {
        let Self(object, chunk) = self;
        let catalogue = log.replica.read(|log| log.catalogue().cloned()).await?;
        let read = move || {
            let is_listed = |it: &Arc<Catalogue>| {
                it.entries.get(&object.contents.id()).is_some_and(|entry| entry.object == object)
                    && object.contents.chunks().contains(&chunk)
            };
            let (catalogue, archive) =
                catalogue.filter(is_listed).zip(log.archive.as_ref()).ok_or_else(|| unreadable(&object))?;
            archive.chunk(&catalogue.keyed(&object), chunk)
        };
        spawn_blocking(read)
            .await
            .map_err(io::Error::other)
            .flatten()
            .map(ByteBuf::from)
            .map_err(|why| unavailable(&why))
    }
}

struct Copier {
    shard: Group,
    runtime: Handle,
    /// The backup's store.
    folder: PathBuf,
    /// The objects that this run has found whole there, and those that it could not get.
    whole: BTreeSet<Hash>,
    missed: BTreeSet<Hash>,
    last: Option<Arc<Catalogue>>,
}

/// Brings the copy of a shard in `folder` up to date, and puts all that the shard has sealed into the store in `archive`.
///
/// Any one of the current `holders` opens it.
pub async fn back_up(
    node: &Node,
    (number, replicas): (u16, &[Peer]),
    folder: &Path,
    archive: &Path,
    holders: &Holders,
) -> anyhow::Result<()> {
    let (shard, runtime, (whole, missed)) = (Group::new(node, replicas), Handle::current(), Default::default());
    let copier = Arc::new(Mutex::new(Copier { shard, runtime, folder: archive.into(), whole, missed, last: None }));
    let (it, place, keys) = (copier.clone(), folder.to_owned(), holders.all.clone());
    let take_over = move |saved: &[u8], held: &Files| {
        let mut needless = it.lock().take_over(saved, held)?;
        needless.extend(pruned_files(&place, &keys, number, saved)?);
        Ok(needless)
    };
    Admin::new(node, replicas).backup_with(folder, holders, take_over).await?;
    let (folder, holders) = (folder.to_owned(), holders.all.clone());
    spawn_blocking(move || copier.lock().finish(&alibi_replica::Source::open(&folder, &holders)?, number)).await?
}

impl Copier {
    /// A store's path must be UTF-8, which that of a backup with no archive need not be.
    fn open(&self) -> io::Result<Arc<Archive>> {
        Ok(Archive::new(vec![Store::in_folder(&self.folder).map_err(io::Error::other)?]).into())
    }

    /// Fetches all that a saved state has dropped. Returns those of the backup's `held` files whose bytes that includes.
    fn take_over(&mut self, saved: &[u8], held: &Files) -> io::Result<Vec<String>> {
        let Some(catalogue) = Log::catalogue_in(saved)? else { return Ok(Vec::new()) };
        let (archive, mut covered) = (self.open()?, Vec::new());
        let source = Source { disk: held.clone(), catalogue: Some(catalogue.clone()), archive: Some(archive.clone()) };
        for object in catalogue.dropped() {
            if !self.whole.contains(&object.hash) && !self.missed.contains(&object.hash) {
                let (own, is_refused) =
                    (Packer::when_needed(held, object, catalogue.key_of(object)), std::cell::Cell::new(false));
                let fetch = |chunk| {
                    let call = Some(GetChunk(object.clone(), chunk)).filter(|_| !is_refused.get())?;
                    let reply = self.runtime.block_on(self.shard.call_any(&call, CALL_TIME));
                    is_refused.set(reply.is_err());
                    reply.ok().map(ByteBuf::into_vec)
                };
                let mended = archive.mend(&catalogue.keyed(object), &[0], |it| own(it).or_else(|| fetch(it)));
                match mended.failed.into_values().next() {
                    None => self.whole.insert(object.hash),
                    Some(_) if mended.is_lost => self.missed.insert(object.hash),
                    Some(why) => return Err(io::Error::other(why)),
                };
            }
            for (name, len) in object.contents.files().into_iter().filter(|(name, _)| held.len(name) > 0) {
                if !self.whole.contains(&object.hash) {
                    let advice = "this backup may have their last copy, so it is left as it was";
                    return Err(io::Error::other(format!("{}; {advice}", unreadable(object))));
                }
                // The replicas' own record vouches for a file that the backup has whole.
                if held.len(&name) < len && begins_with(&source, held, &name) {
                    covered.push(name);
                }
            }
        }
        self.last = Some(catalogue);
        Ok(covered)
    }

    /// Adds what the replicas will drop next, from the copy of the shard, and takes out what was pruned.
    fn finish(&self, copy: &alibi_replica::Source, shard: u16) -> anyhow::Result<()> {
        let Some(catalogue) = &self.last else { return Ok(()) };
        let archive = self.open()?;
        let log = copy.replay::<Log>(&Limits::FORMAT_1)?;
        let copied = catalogue.in_custody(Custody::Copied).map(|it| (it.contents.clone(), catalogue.key_of(it)));
        for (contents, key) in copied.chain(log.uncopied().map(|contents| (contents, &catalogue.key))) {
            let packer = Packer::new(log.files(), contents, key)?;
            let failed = archive.mend(&packer.keyed, &[0], |chunk| packer.chunk(chunk)).failed;
            failed.into_values().try_for_each(|why| Err(io::Error::other(why)))?;
        }
        sweep_backup(&archive, &log, shard)?;
        let missed = catalogue.dropped().filter(|object| !self.whole.contains(&object.hash)).count();
        ensure!(missed == 0, Incomplete(missed));
        Ok(())
    }
}

/// Those files of an earlier backup of which a saved state's ledger has pruned every receipt. The shard's may have grown first.
fn pruned_files(folder: &Path, keys: &[Identity], shard: u16, saved: &[u8]) -> io::Result<Vec<String>> {
    let (ledger, on_disk) = Log::ledger_and_disk_in(saved)?;
    let open = || alibi_replica::Source::open(folder, keys)?.replay::<Log>(&Limits::FORMAT_1);
    // What cannot be read is for the copying to mend or refuse.
    let Some(Ok(earlier)) = ledger.prunes().next().map(|_| open()) else { return Ok(Vec::new()) };
    let is_pruned = |segment: &&Segment| {
        let found = Found { files: earlier.files().into(), segment: (*segment).clone() };
        !on_disk.contains(&segment.leaves.start)
            && found.cover(&ledger, shard).is_some_and(|cover| found.is_pruned(&cover).is_ok_and(|is| is))
    };
    Ok(earlier.on_disk().filter(is_pruned).flat_map(Segment::files).map(|(name, _)| name).collect())
}

/// The backup is sound, and has all else.
#[derive(Debug, thiserror::Error)]
#[error(
    "the backup lacks {0} segments that cannot be read from the archive, and has all else: `alibi status` says why"
)]
pub struct Incomplete(usize);

/// Whether an archived file starts with all that the backup has of it.
fn begins_with(archived: &Source, held: &Files, name: &str) -> bool {
    (0..held.len(name)).step_by(COMPARED_BYTES as usize).all(|offset| {
        let len = COMPARED_BYTES.min(held.len(name) - offset) as usize;
        held.read(name, offset, len).is_ok_and(|old| archived.read(name, offset, len).is_ok_and(|new| new == old))
    })
}
