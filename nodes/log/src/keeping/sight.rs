//! Whether what a restored shard cannot read in its archive is truly not there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alibi_stores::Store;
use anyhow::ensure;

use crate::store::{Archive, Folder};

/// The stores that showed themselves to be the shard's, and were listed.
pub struct Sight {
    pub archive: Arc<Archive>,
    folder: Folder,
    /// Each with its lapses by then.
    seen: BTreeMap<usize, u64>,
    /// Of every object that any of them has chunks of.
    pub paths: BTreeSet<String>,
}

impl Sight {
    /// Whatever the replicas had dropped is in two stores, so this takes all but one.
    pub fn of(archive: Arc<Archive>, folder: Folder) -> anyhow::Result<Self> {
        let all = Vec::from_iter(0..archive.stores.len());
        // A disk may come or go during the listing.
        let stocks = archive.at_each(&all, |number, store| {
            let stock = archive.is_in_use(number, folder).then(|| archive.stock(number, folder))?.ok()?;
            archive.is_in_use(number, folder).then(|| ((number, store.lapses()), stock.into_keys()))
        });
        let (seen, paths): (BTreeMap<_, _>, Vec<_>) = stocks.into_iter().flatten().unzip();
        let unseen = all.iter().filter(|store| !seen.contains_key(store));
        let unseen = Vec::from_iter(unseen.map(|&store| archive.stores[store].label.as_str()));
        ensure!(unseen.len() <= 1, "it was restored, and cannot see its archive in {}", unseen.join(" or "));
        Ok(Self { archive, folder, seen, paths: paths.into_iter().flatten().collect() })
    }

    pub fn stores(&self) -> impl Iterator<Item = &Store> {
        self.seen.keys().map(|&number| &self.archive.stores[number])
    }

    /// Fails unless each of those stores has been heard at every call since, and is still itself.
    pub fn has_held(&self) -> anyhow::Result<()> {
        self.seen.iter().try_for_each(|(&number, &lapses)| {
            let store = &self.archive.stores[number];
            let has_held = store.lapses() == lapses && self.archive.is_in_use(number, self.folder);
            ensure!(has_held, "it was restored, and cannot read all that {} lists", store.label);
            Ok(())
        })
    }
}
