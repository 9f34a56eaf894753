//! Putting an object that the stores have lost back into them, from a backup or an old disk.

use std::io;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_replica::Unavailable;
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::Keeper;
use crate::machine::{Command, Log};
use crate::reading::Reading;
use crate::store::{Archive, Contents, Custody, Key, Keyed, Object, Packer, SEALED_BYTES, index};

/// To the leader: each object that the replicas have dropped, and that no store is seen to have whole, with its key.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetWanted;

impl Call for GetWanted {
    const NAME: &'static str = "log.wanted";
    const MAX_REPLY: usize = 64 << 20;
    type Reply = Result<Vec<(Object, Key)>, Unavailable>;
}

/// To the leader: one chunk of such an object. The reply says whether a store took it and, after the last, has them all.
#[derive(Serialize, Deserialize)]
pub(crate) struct PutChunk(Object, u64, ByteBuf);

impl Call for PutChunk {
    const NAME: &'static str = "log.refill";
    const MAX_REQUEST: usize = 5 << 20;
    type Reply = Result<bool, Unavailable>;
}

pub(super) fn serve(
    node: &Node,
    (log, keeper): (&Arc<Reading>, &Option<Arc<Keeper>>),
    may_salvage: impl Fn(&PublicKey) -> bool + Clone + Send + Sync + 'static,
) {
    let (it, own) = (log.clone(), keeper.clone());
    node.serve(may_salvage.clone(), move |_, GetWanted| {
        let (log, keeper) = (it.clone(), own.clone());
        async move {
            log.in_service().and_then(|()| log.replica.leading())?;
            let Some(keeper) = keeper else { return Ok(Vec::new()) };
            keeper.wanted().await.or(Err(Unavailable::CatchingUp))
        }
    });
    let (it, own) = (log.clone(), keeper.clone());
    node.serve(may_salvage, move |_, call: PutChunk| {
        let (log, keeper) = (it.clone(), own.clone());
        async move {
            log.in_service().and_then(|()| log.replica.leading())?;
            let Some(keeper) = keeper else { return Ok(false) };
            keeper.put(call).await.or(Err(Unavailable::CatchingUp))
        }
    });
}

impl Keeper {
    async fn wanted(&self) -> anyhow::Result<Vec<(Object, Key)>> {
        let catalogue = self.catalogue().await?;
        self.with_archive(move |archive| {
            let all = Vec::from_iter(0..archive.stores.len());
            let stocks = archive.at_each(&all, |store, _| archive.stock(store, catalogue.key.folder));
            let is_listed = |object: &Object| {
                let whole = object.contents.blocks() * SEALED_BYTES;
                stocks.iter().flatten().any(|stock| stock.get(&object.path()) >= Some(&whole))
            };
            let unlisted = catalogue.in_custody(Custody::Dropped).filter(|object| !is_listed(object));
            let wanted = catalogue.in_custody(Custody::Lost).chain(unlisted);
            wanted.map(|object| (object.clone(), *catalogue.key_of(object))).collect()
        })
        .await
    }

    async fn put(&self, PutChunk(object, chunk, bytes): PutChunk) -> anyhow::Result<bool> {
        let (catalogue, chunks) = (self.catalogue().await?, object.contents.chunks());
        if !catalogue.dropped().any(|listed| *listed == object) || !chunks.contains(&chunk) {
            return Ok(false);
        }
        let keyed = catalogue.keyed(&object);
        let Some(sound) = keyed.piece_together(chunk, &[&bytes]) else { return Ok(false) };
        let stores = if chunk == chunks.start { self.look().await? } else { self.sound_stores() };
        let write = move |archive: &Arc<Archive>| {
            archive.at_each(&stores, |_, store| store.write(&keyed.chunk_path(chunk), sound.clone()).is_ok())
        };
        let is_taken = self.with_archive(write).await?.contains(&true);
        Ok(is_taken && (chunk + 1 < chunks.end || !self.mend_in(self.sound_stores(), &object).await?.is_empty()))
    }
}

/// Returns whether a store then has the object. It takes a copy that has all of it, in its files or in its `archive`.
pub(crate) fn refill(
    (copy, archive): (&mut Log, Option<&Arc<Archive>>),
    (object, key): &(Object, Key),
    put: impl Fn(PutChunk) -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    // Without its index the copy's files match no object, and nothing is sent.
    if let Err(why) = add_index(copy, &object.contents) {
        tracing::debug!(%why, "cannot index the copy of {}", object.path());
    }
    let (keyed, on_disk) = (Keyed::new(object.clone(), key), Packer::when_needed(copy.files(), object, key));
    for chunk in object.contents.chunks() {
        let Some(bytes) = archive.and_then(|it| it.chunk(&keyed, chunk).ok()).or_else(|| on_disk(chunk)) else {
            return Ok(false);
        };
        if !put(PutChunk(object.clone(), chunk, bytes.into()))? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The copy may be from between a segment's last record and its index. Only its memory changes.
fn add_index(copy: &mut Log, wanted: &Contents) -> io::Result<()> {
    use alibi_replica::Machine;
    let own = copy.on_disk().find(|own| !own.indexed && wanted.segment().is_some_and(|it| it.leaves == own.leaves));
    let Some(own) = own.cloned() else { return Ok(()) };
    let (index, offset) = (index::build(copy.files(), &own)?, own.index_bytes);
    let bytes = index.get(offset as usize..).unwrap_or_default().to_vec().into();
    copy.apply(Command::AddIndex { segment: own.leaves.start, offset, bytes, last: true }).map(drop)
}
