//! Fetching one shard's pages, with the contexts and snapshots that they name.

use std::collections::BTreeSet;
use std::sync::Arc;

use alibi_log::calls::{self, Cursor, Page, Read};
use alibi_log::{Filter, Pinned, Shards};
use alibi_records::receipts::{Circuit, Context, Flaw, Verifier};
use alibi_records::snapshot::{SignedHead, SnapshotError, SnapshotId};
use anyhow::{Context as _, ensure};
use foldhash::HashMap;
use rayon::prelude::*;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::batch::{Batch, Entry, Snapshots, Unchecked};

pub struct Pages {
    shards: Shards,
    verifier: Arc<Verifier>,
    pinned: Pinned,
    filter: Arc<Filter>,
    cursor: Cursor,
    /// The present segment's contexts, by number.
    circuits: HashMap<u32, Arc<Circuit>>,
    namesakes: BTreeSet<String>,
}

/// Fetches and checks a shard's pages in the background, some way ahead of its reader.
pub struct Ahead {
    shard: u16,
    checking: mpsc::Receiver<JoinHandle<anyhow::Result<Batch>>>,
    fetching: JoinHandle<anyhow::Result<BTreeSet<String>>>,
    /// Those of all the pages, once the last has been taken.
    pub namesakes: BTreeSet<String>,
}

impl Ahead {
    pub fn start(mut pages: Pages, most: usize) -> Self {
        let (shard, (ahead, checking)) = (pages.pinned.shard, mpsc::channel(most));
        let fetching = tokio::spawn(async move {
            while let Ok(room) = ahead.reserve().await
                && let Some(page) = pages.next().await?
            {
                room.send(spawn_blocking(|| page.check()));
            }
            Ok(pages.namesakes)
        });
        Self { shard, checking, fetching, namesakes: BTreeSet::new() }
    }

    /// The next page, until `None` says that all were fetched.
    pub async fn next(&mut self) -> anyhow::Result<Option<Batch>> {
        match self.checking.recv().await {
            Some(batch) => {
                batch.await?.map(Some).with_context(|| format!("log shard {} is not to be believed", self.shard))
            }
            None => {
                self.namesakes = (&mut self.fetching).await??;
                Ok(None)
            }
        }
    }
}

impl Pages {
    pub fn new(shards: Shards, verifier: Arc<Verifier>, pinned: Pinned, filter: Arc<Filter>) -> Self {
        let (cursor, circuits, namesakes) = Default::default();
        Self { shards, verifier, pinned, filter, cursor, circuits, namesakes }
    }

    async fn next(&mut self) -> anyhow::Result<Option<Unchecked>> {
        let Pinned { shard, checkpoint, tree } = self.pinned.clone();
        if self.cursor.leaf >= tree.size {
            return Ok(None);
        }
        let read = Read { filter: self.filter.clone(), size: tree.size, cursor: self.cursor };
        let Page { day, contexts, records, snapshots, proof, pruned, namesakes, next } =
            self.shards.read(shard, &read).await?;
        ensure!(next.leaf > self.cursor.leaf, "log shard {shard} sent a page that does not move on");
        let is_signed = pruned.as_ref().is_none_or(|record| record.is_signed(self.verifier.network()));
        ensure!(is_signed, "log shard {shard} says that it was pruned, but has not signed that");

        self.learn(contexts).await?;
        let entry = |(index, stored): (u64, calls::Stored)| {
            let circuit = self.circuits.get(&stored.context)?.clone();
            Some(Entry { index, record: stored.into_record(day, circuit.hash()), circuit })
        };
        let entries: Vec<Entry> = records.into_iter().map(entry).collect::<Option<_>>().ok_or(Flaw::Malformed)?;
        let snapshots = self.verify(&snapshots)?;
        self.namesakes.extend(namesakes);
        self.cursor = next;
        if next.contexts_from == 0 {
            self.circuits.clear();
        }
        Ok(Some(Unchecked { checkpoint, tree, entries, proof, snapshots, pruned }))
    }

    async fn learn(&mut self, contexts: Vec<(u32, Context)>) -> anyhow::Result<()> {
        let verifier = self.verifier.clone();
        let circuits = spawn_blocking(move || {
            let circuits = contexts.par_iter().map(|(number, context)| Ok((*number, verifier.circuit(context)?)));
            circuits.collect::<Result<Vec<_>, Flaw>>()
        });
        self.circuits.extend(circuits.await??);
        Ok(())
    }

    fn verify(&self, sent: &alibi_log::Snapshots) -> Result<Snapshots, SnapshotError> {
        let verify = |(id, signed): &(SnapshotId, SignedHead)| {
            let anchors = sent.anchors_of(signed).filter(|_| id.names(&signed.head));
            Ok((*id, (self.verifier.head(signed)?, anchors.ok_or(SnapshotError::NotListed(id.number))?.clone())))
        };
        sent.heads.par_iter().map(verify).collect()
    }
}
