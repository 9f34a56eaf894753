//! Finding and repairing damage. A listing soon shows what is missing, a reader reports what it met, and the rest is
//! found by reading everything through, slowly.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Hash;
use alibi_net::clock::wall;
use anyhow::ensure;
use tokio::time::{Instant, sleep};

use super::{Keeper, PAUSE};
use crate::keeping::outlining;
use crate::keeping::sweeping::{read_tombstones, sweep};
use crate::machine::{Archival, Log};
use crate::store::{Archive, Custody, Mended, Object, ObjectId, Packer, SEALED_BYTES};

const LISTING_GAP: Duration = Duration::from_secs(10);
/// The pause after a listing is at least this long for each of its calls, since a cloud charges for those.
const LISTING_REST: Duration = Duration::from_secs(2);
const OBJECTS_A_CALL: usize = 1000;
const LONGEST_LISTING_GAP: Duration = Duration::from_secs(3600);
/// An object that could not be repaired is tried again after this many times as long as the attempt took.
const REPAIR_REST: u32 = 10;
const LONGEST_REPAIR_GAP: Duration = Duration::from_secs(60);
const LONGEST_READING_GAP: Duration = Duration::from_secs(60);
/// A new leader also reads the objects whose turn came this long before it began.
const HANDOVER: Duration = Duration::from_secs(600);

impl Keeper {
    /// Has every sound store of its own hold an object whole, and returns those that then do.
    pub(super) async fn mend(&self, object: &Object) -> anyhow::Result<Vec<usize>> {
        self.mend_in(self.own_stores(), object).await
    }

    pub(super) async fn mend_in(&self, stores: Vec<usize>, object: &Object) -> anyhow::Result<Vec<usize>> {
        let (catalogue, id) = (self.catalogue().await?, object.contents.id());
        // It was pruned.
        let Some(custody) = catalogue.entries.get(&id).map(|entry| entry.custody) else { return Ok(Vec::new()) };
        let (files, keyed) = (self.local(|log| log.files().clone())?, catalogue.keyed(object));
        let among = stores.clone();
        let mend = move |archive: &Arc<Archive>| {
            let on_disk = Packer::when_needed(&files, &keyed.object, catalogue.key_of(&keyed.object));
            // A store that is full, and so does not count, may still be read.
            archive.mend(&keyed, &among, |chunk| on_disk(chunk).or_else(|| archive.chunk(&keyed, chunk).ok()))
        };
        let mended = self.with_archive(mend).await?;
        let (holders, all) = (self.note(object, &stores, &mended), self.archive.stores.len());
        match (custody, mended.is_lost) {
            // A store that is down may have it.
            (Custody::Dropped, true) if stores.len() == all && self.look().await?.len() == all => {
                tracing::error!("no store of the archive has a sound copy of {}", object.path());
                self.order(Archival::Checked(id, false)).await?
            }
            (Custody::Lost, false) => self.order(Archival::Checked(id, true)).await?,
            _ => {}
        }
        Ok(holders)
    }

    /// Notes how these stores fared, and returns those that hold the object.
    pub(super) fn note(&self, object: &Object, stores: &[usize], mended: &Mended) -> Vec<usize> {
        let (mut found, id) = (self.found.lock(), object.contents.id());
        for &store in stores {
            match mended.failed.get(&store) {
                Some(why) => found[store].lacking.insert(id, Some(why.clone())),
                None => found[store].lacking.remove(&id),
            };
            if mended.written.contains(&store) && !mended.failed.contains_key(&store) {
                tracing::warn!(store = self.archive.stores[store].label, "repaired {}", object.path());
                metrics::counter!("alibi_archive_repairs_total").increment(1);
                found[store].repaired += 1;
            }
            self.settling.note(object, store, mended.versions.get(&store).cloned().unwrap_or_default());
        }
        stores.iter().copied().filter(|store| !mended.failed.contains_key(store)).collect()
    }

    pub(super) async fn repair(&self) -> anyhow::Result<()> {
        let (catalogue, stores, began) = (self.catalogue().await?, self.own_stores(), Instant::now());
        if stores.is_empty() {
            return Ok(());
        }
        self.archive.suspects.lock().retain(|id| catalogue.entries.contains_key(id));
        let mut due = self.archive.suspects.lock().clone();
        due.extend(catalogue.in_custody(Custody::Lost).map(|object| object.contents.id()));
        stores.iter().for_each(|&store| due.extend(self.found.lock()[store].lacking.keys()));
        let mut failed = 0;
        for entry in Vec::from_iter(due.iter().filter_map(|id| catalogue.entries.get(id))) {
            failed += usize::from(self.mend(&entry.object).await?.len() < stores.len());
            self.archive.suspects.lock().remove(&entry.object.contents.id());
        }
        if failed > 0 {
            sleep(LONGEST_REPAIR_GAP.min(began.elapsed() * REPAIR_REST)).await;
        }
        ensure!(failed == 0, "{failed} objects cannot be repaired");
        Ok(())
    }

    /// Lists each store, notes what it lacks, adopts what the shard lacks, and deletes what was pruned. It then rests until there is news.
    ///
    /// A store that is too full to take a mark is not left out, since pruning is how it gets room.
    pub(super) async fn take_stock(&self) -> anyhow::Result<()> {
        let pruned = |log: &Log| (log.ledger().mark(), log.catalogue().map(|catalogue| catalogue.tombstones.len()));
        let (known, mut calls) = (self.local(pruned), 0);
        for store in self.stores_that(|found| found.answers) {
            calls = self.take_stock_of(store).await?.max(calls);
        }
        let due = Instant::now() + (LISTING_REST * calls as u32).clamp(LISTING_GAP, LONGEST_LISTING_GAP);
        let has_failed = self.found.lock().iter().any(|found| found.answers && found.unswept.is_some());
        ensure!(!has_failed, "a store cannot be listed, or keeps what was pruned");
        let unlisted = || self.stores_that(|found| found.answers && !found.is_listed);
        while Instant::now() < due && self.local(pruned) == known && unlisted().is_empty() {
            sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Returns about how many calls that took.
    async fn take_stock_of(&self, store: usize) -> anyhow::Result<usize> {
        let (before, breaks) = (self.catalogue().await?, self.found.lock()[store].breaks);
        let folder = before.key.folder;
        let stock = match self.with_archive(move |archive| archive.stock(store, folder)).await? {
            Ok(stock) => stock,
            Err(why) => {
                self.found.lock()[store].unswept = Some(format!("cannot be listed: {why}"));
                return Ok(0);
            }
        };
        let calls =
            BTreeSet::from_iter(stock.keys().map(|path| path.split('/').next())).len() + stock.len() / OBJECTS_A_CALL;
        let is_short = |object: &Object| stock.get(&object.path()) < Some(&(object.contents.blocks() * SEALED_BYTES));
        let short = Vec::from_iter(before.entries.iter().filter(|(_, entry)| is_short(&entry.object)));
        let pruned = |log: &Log| {
            let pruned = log.segments().iter().filter(|segment| segment.pruned.is_some());
            BTreeSet::from_iter(pruned.map(|segment| ObjectId::Segment(segment.leaves.start)))
        };
        let pruned = self.local(pruned)?;
        {
            let found = &mut self.found.lock()[store];
            short.into_iter().for_each(|(id, _)| _ = found.lacking.entry(*id).or_default());
            found.lacking.retain(|id, _| !pruned.contains(id));
        }
        let (log, stock, strays) = (self.log.clone(), Arc::new(stock), self.strays.clone());
        let listed = stock.clone();
        let gather = move |archive: &Arc<Archive>| {
            read_tombstones(&*log, &archive.stores[store], &listed)?;
            strays.gather(&*log, &listed)
        };
        let gathered = self.with_archive(gather).await?;
        let catalogue = self.catalogue().await?;
        self.give_outlines(store).await?;
        let buried = catalogue.buried();
        let has_pruned = stock.keys().filter_map(|path| Object::of_path(path)).any(|it| buried.contains(&it.hash));
        let swept = match self.own(store, folder).await? {
            Ok(()) => self.with_archive(move |archive| sweep(&archive.stores[store], &stock, &catalogue)).await?,
            Err(why) if has_pruned => Err(why),
            Err(_) => Ok(()),
        };
        let mut found = self.found.lock();
        found[store].unswept = swept.err().map(|why| format!("may still have receipts that were pruned: {why}"));
        found[store].is_listed = found[store].breaks == breaks;
        match gathered {
            // The other stores may lack what was adopted.
            Ok(true) => found.iter_mut().for_each(|found| found.is_listed = false),
            Ok(false) => {}
            Err(why) => found[store].unswept = Some(format!("may have receipts that the shard lacks: {why}")),
        }
        Ok(calls)
    }

    /// A store that refuses them is still swept, since that is how a full one gets room.
    async fn give_outlines(&self, store: usize) -> anyhow::Result<()> {
        let (due, log) = (self.local(outlining::due)?, self.log.clone());
        let breaks = self.found.lock()[store].breaks;
        let had = self.found.lock()[store].outlines;
        if due > 0 && had != (breaks, due) && self.sound_stores().contains(&store) {
            match self.with_archive(move |archive| outlining::give(&*log, &archive.stores[store])).await? {
                Ok(true) => self.found.lock()[store].outlines = (breaks, due),
                Ok(false) => {}
                Err(why) => {
                    tracing::warn!(%why, store = self.archive.stores[store].label, "cannot give a store outlines")
                }
            }
        }
        Ok(())
    }

    /// Each object has its turn by the calendar, so a new leader goes on where the last one stopped.
    pub(super) async fn read_through(&self) -> anyhow::Result<()> {
        let (period, mut since) = (self.settings.check_time(), wall().saturating_sub(HANDOVER));
        while !self.own_stores().is_empty() {
            let (catalogue, now) = (self.catalogue().await?, wall());
            for entry in catalogue.entries.values() {
                if has_turn(entry.object.hash, period, since..now) {
                    self.mend(&entry.object).await?;
                }
            }
            since = now;
            sleep((period / 100).clamp(PAUSE, LONGEST_READING_GAP)).await;
        }
        Ok(())
    }
}

/// An object's turn comes once in each period, at a moment that its hash picks.
fn has_turn(object: Hash, period: Duration, time: Range<Duration>) -> bool {
    let phase = f64::from(u32::from_le_bytes(*object.0.first_chunk().expect("a hash is longer"))) / f64::from(u32::MAX);
    let turns = |by: Duration| (by.div_duration_f64(period) + phase).floor();
    turns(time.start) < turns(time.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaders_that_change_daily_read_each_object_once_a_period_and_share_the_work() {
        let (objects, day) = (Vec::from_iter((0..3000).map(|it| Hash::of("test", &it))), Duration::from_hours(24));
        let read_on =
            |date| Vec::from_iter(objects.iter().filter(|it| has_turn(**it, day * 30, day * date..day * (date + 1))));
        let days = Vec::from_iter((20_007..20_037).map(read_on));
        assert!(days.iter().all(|read| (50..150).contains(&read.len())));
        assert_eq!([days.concat().len(), BTreeSet::from_iter(days.concat()).len()], [objects.len(); 2]);
    }
}
