//! Copying what is sealed to the archive, and dropping the oldest of it from the replicas.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};

use super::Keeper;
use super::settings::COPIES;
use crate::keeping::Lead;
use crate::machine::Archival;
use crate::store::{Contents, Object, Packer};

/// A segment is cut at this part of what a replica keeps, and as much is kept free for the next to grow into.
const SEGMENTS_A_DISK: u64 = 8;
/// Copying and dropping take turns after so many objects, so that a large log shrinks from the start.
const AT_ONCE: usize = 8;
/// Looking for work holds up saving for a third of a microsecond for each archived object.
const REST_AN_OBJECT: Duration = Duration::from_micros(100);
const KEEP_AGES_EVERY: Duration = Duration::from_secs(2);

impl Keeper {
    pub(super) async fn cut_segment(&self) -> anyhow::Result<()> {
        let most = self.settings.disk_bytes() / SEGMENTS_A_DISK;
        if let Some(start) = self.local(|log| Some(log.open_segment().filter(|it| it.bytes() > most)?.leaves.start))? {
            self.order(Archival::Seal(start)).await?;
        }
        Ok(())
    }

    /// An object that fails holds up no other.
    pub(super) async fn copy_and_drop(&self) -> anyhow::Result<()> {
        if self.own_stores().len() < COPIES {
            return Ok(());
        }
        sleep(REST_AN_OBJECT * self.catalogue().await?.entries.len() as u32).await;
        // It is ordered here, so that it comes between no object's sealing and the word that it was copied.
        let own = self.log.signing_key.public();
        let place = self.log.network.log_keys.iter().rposition(|key| *key == own).unwrap_or_default();
        if let Some(rekeying) = self.local(|log| log.rekeying(self.log.key(), place))? {
            self.order(rekeying).await?;
        }
        let mut outcome = Ok(());
        for contents in self.local(|log| Vec::from_iter(log.uncopied().take(AT_ONCE)))? {
            outcome = self.copy(contents).await.and(outcome);
        }
        let most = self.settings.disk_bytes() / SEGMENTS_A_DISK * (SEGMENTS_A_DISK - 1);
        let mut surplus = self.local(|log| log.surplus(most))?;
        let (sound, now) = (self.sound_stores(), Instant::now());
        let is_held_back = !surplus.is_empty() && !sound.iter().any(|&store| self.is_vouched_for(store));
        self.found.lock().iter_mut().for_each(|found| found.holds_back = is_held_back && found.counts);
        surplus
            .retain(|object| self.suffice(sound.iter().copied().filter(|&it| self.settling.is_due(object, it, now))));
        surplus.truncate(AT_ONCE);
        if !surplus.is_empty() {
            self.drop_from_replicas(surplus).await?;
        }
        outcome
    }

    fn is_vouched_for(&self, store: usize) -> bool {
        self.settings.vouches_for(&self.archive.stores[store])
    }

    /// Whether settled copies in these stores may stand for the replicas'.
    fn suffice(&self, stores: impl Iterator<Item = usize> + Clone) -> bool {
        stores.clone().any(|store| self.is_vouched_for(store)) && self.apart(stores) >= COPIES
    }

    async fn copy(&self, contents: Contents) -> anyhow::Result<()> {
        let (filling, key, stores) = (self.log.replica.fillings(), self.catalogue().await?.key, self.own_stores());
        let (files, to) = (self.local(|log| log.files().clone())?, stores.clone());
        let (object, mut mended) = self
            .with_archive(move |archive| {
                let packer = Packer::new(&files, contents, &key)?;
                let mended = archive.mend(&packer.keyed, &to, |chunk| packer.chunk(chunk));
                anyhow::Ok((packer.keyed.object, mended))
            })
            .await??;
        mended.written.clear();
        let holders = self.note(&object, &stores, &mended);
        ensure!(holders.len() >= COPIES, "too few stores took {}", object.contents);
        ensure!(filling == self.log.replica.fillings(), "this replica was refilled meanwhile");
        Ok(self.order(Archival::Copied(object)).await?)
    }

    /// Whether or not this replica leads.
    pub(super) async fn date_new_copies(&self) -> anyhow::Result<()> {
        let Some(catalogue) = self.local(|log| log.catalogue().cloned())? else { return Ok(()) };
        let (settling, rest) = (self.settling.clone(), REST_AN_OBJECT * catalogue.entries.len() as u32);
        self.with_archive(move |archive| settling.ask_about_new(archive, &catalogue)).await?;
        sleep(rest).await;
        Ok(())
    }

    /// So that a replica which restarts need not wait afresh.
    pub(super) async fn keep_ages(&self) -> anyhow::Result<()> {
        sleep(KEEP_AGES_EVERY).await;
        let (settling, path) = (self.settling.clone(), self.ages.clone());
        Ok(self.with_archive(move |archive| settling.keep(archive, &path)).await??)
    }

    /// The stores that hold an object, each with whether its copy has settled.
    async fn read_back(&self, object: &Object) -> anyhow::Result<Vec<(usize, bool)>> {
        let (keyed, settling, began) = (self.catalogue().await?.keyed(object), self.settling.clone(), Instant::now());
        let holders = self.mend(object).await?;
        self.with_archive(move |archive| {
            archive.at_each(&holders, |store, _| (store, settling.counts(archive, &keyed, store, began)))
        })
        .await
    }

    async fn drop_from_replicas(&self, objects: Vec<Object>) -> anyhow::Result<()> {
        // No head that ends within these can be checked once they are dropped.
        self.log.replica.witnessed().await?;
        let breaks = || Vec::from_iter(self.found.lock().iter().map(|found| found.breaks));
        let (before, mut checked) = (breaks(), Vec::new());
        for object in objects {
            checked.push((self.read_back(&object).await?, object));
        }
        // A folder that was unmounted meanwhile has taken its copies onto this host's own disk.
        let (sound, mut kept) = (self.look().await?, 0);
        let after = breaks();
        for (mut holders, object) in checked {
            holders.retain(|&(store, _)| sound.contains(&store) && before[store] == after[store]);
            kept += usize::from(holders.len() < COPIES);
            if self.suffice(holders.into_iter().filter_map(|(store, has_settled)| has_settled.then_some(store))) {
                self.order(Archival::Drop(object)).await?;
            }
        }
        ensure!(kept == 0, "{kept} segments are in too few stores to be dropped");
        Ok(())
    }
}
