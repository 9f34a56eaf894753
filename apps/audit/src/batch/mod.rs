//! A page of the log, rechecked on all cores.

use std::sync::{Arc, OnceLock};

use alibi_base::Hash;
use alibi_log::SignedPruned;
use alibi_proof::Verdict;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{
    Checkpoint, Circuit, Claim, Flaw, Line, Listing, Logged, Receipt, Record, SNAPSHOT_LOST, check_signatures,
};
use alibi_records::snapshot::{Anchors, SnapshotId, VerifiedHead};
use anyhow::Context;
use foldhash::HashMap;
use rayon::prelude::*;

/// A core takes this many signatures at a time.
const SIGNATURES: usize = 4096;

/// Snapshots as claims name them, each with the anchors that its head commits to.
pub type Snapshots = HashMap<SnapshotId, (VerifiedHead, Arc<Anchors>)>;

/// One record, at its place in a shard.
pub struct Entry {
    pub index: u64,
    pub circuit: Arc<Circuit>,
    pub record: Record,
}

/// What a shard sent, before any of it is believed.
pub struct Unchecked {
    pub checkpoint: Checkpoint,
    pub tree: TreeHead,
    pub entries: Vec<Entry>,
    pub proof: Vec<Hash>,
    pub snapshots: Snapshots,
    pub pruned: Option<SignedPruned>,
}

/// Records whose place in the log, signatures, snapshots and verdicts all hold.
pub struct Batch {
    page: Unchecked,
    leaves: Vec<(u64, Hash)>,
    paths: OnceLock<Vec<Vec<Hash>>>,
}

impl Unchecked {
    pub fn check(self) -> anyhow::Result<Batch> {
        let blame = |index: u64| format!("record {index} of the log");
        let leaf = |entry: &Entry| {
            self.rejudge(entry).with_context(|| blame(entry.index))?;
            anyhow::Ok((entry.index, entry.record.leaf()))
        };
        let leaves: Vec<_> = self.entries.par_iter().map(leaf).collect::<Result<_, _>>()?;
        if !leaves.is_empty() && !self.tree.includes(&leaves, &self.proof) {
            return Err(Flaw::NotIncluded).context("a page of the log");
        }
        // Sorting brings each client's signatures into one batch.
        let mut by_client = Vec::from_iter(&self.entries);
        by_client.par_sort_by_cached_key(|entry| {
            entry.circuit.context().session.client.0.first_chunk().copied().map(u32::from_le_bytes)
        });
        by_client.par_chunks(SIGNATURES).try_for_each(|some| {
            let signed = check_signatures(some.iter().map(|entry| entry.circuit.signature(&entry.record.run)));
            let forged = some.iter().zip(signed).find(|(_, signed)| !signed);
            forged.map_or(Ok(()), |(entry, _)| Err(Flaw::Signature).context(blame(entry.index)))
        })?;
        Ok(Batch { page: self, leaves, paths: OnceLock::new() })
    }

    fn rejudge(&self, Entry { circuit, record, .. }: &Entry) -> Result<(), Flaw> {
        if !record.is_well_formed() {
            return Err(Flaw::Malformed);
        }
        let mut judged = record.receipts().filter(|(_, logged)| *logged != SNAPSHOT_LOST);
        judged.try_for_each(|(claim, logged)| match self.snapshots.get(&claim.snapshot) {
            Some((_, anchors)) => circuit.recheck(claim, logged, |key| anchors.get(key)),
            None if claim.snapshot.hash.is_none() => Ok(()),
            None => Err(Flaw::Malformed),
        })
    }
}

impl Batch {
    pub fn entries(&self) -> &[Entry] {
        &self.page.entries
    }

    /// Whether a receipt was not rechecked: an old release saved it, and then restored the directory without its snapshot.
    pub(crate) fn lacks_snapshot(&self, claim: &Claim, verdict: Verdict) -> bool {
        claim.snapshot.hash.is_none() && verdict != SNAPSHOT_LOST && !self.page.snapshots.contains_key(&claim.snapshot)
    }

    pub(crate) fn anchors_of(&self, claim: &Claim) -> Option<&Anchors> {
        self.page.snapshots.get(&claim.snapshot).map(|(_, anchors)| &**anchors)
    }

    /// Set, with no entries, where a segment was deleted.
    pub fn pruned(&self) -> Option<&SignedPruned> {
        self.page.pruned.as_ref()
    }

    /// Exports one receipt of the entry at this position, or with `None` the opening or closing that it holds.
    pub(crate) fn line(&self, position: usize, receipt: Option<(&Claim, Verdict)>) -> Line {
        let Unchecked { checkpoint, tree, entries, proof, snapshots, .. } = &self.page;
        let Entry { index, circuit, record } = &entries[position];
        let paths = self.paths.get_or_init(|| tree.paths(&self.leaves, proof).expect("the proof was checked"));
        let (path, checkpoint) = (paths[position].clone(), checkpoint.clone());
        let logged = Logged { record: record.clone(), index: *index, path, checkpoint };
        let Some((claim, verdict)) = receipt else {
            return Line::of_session(circuit, &logged).expect("a record with no receipt opens or closes");
        };
        let snapshot = snapshots.get(&claim.snapshot).filter(|_| verdict != SNAPSHOT_LOST);
        let listing = snapshot.map(|(head, all)| Listing::new(circuit.context(), claim, verdict, *head.signed(), all));
        Line::Receipt(Receipt::new(circuit, &logged, claim, verdict, listing.as_ref()).into())
    }
}

#[cfg(test)]
mod tests;
