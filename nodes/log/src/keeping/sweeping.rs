//! Deleting objects from a store, and leaving their tombstones there.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use alibi_base::Hash;
use alibi_stores::{Failure, Store};

use super::Lead;
use super::adopting::open;
use super::deleting::tombstone_for;
use crate::machine::{Command, Log};
use crate::store::{Archive, Catalogue, Folder, Key, Object, Tombstone};

/// The size of each that a store has, by its name.
fn tombstones_in(store: &Store, folder: Folder) -> io::Result<BTreeMap<Hash, u64>> {
    let name = |(path, bytes): (String, u64)| Some((path.rsplit_once('/')?.1.parse().ok()?, bytes));
    Ok(store.list(&Tombstone::folder(folder))?.into_iter().filter_map(name).collect())
}

/// Has the shard learn of the tombstones in a store, and bury what release 0.8 had deleted and the store still has.
///
/// It heeds only those whose prunes are in its own ledger. A rehearsal has the shard's key too.
pub fn read_tombstones(lead: &impl Lead, store: &Store, stock: &BTreeMap<String, u64>) -> anyhow::Result<()> {
    let now = |log: &Log| (log.catalogue().cloned(), log.archive_keys_with(lead.kept_keys()), log.ledger().clone());
    let (Some(catalogue), keys, ledger) = lead.local(now)? else { return Ok(()) };
    let (folder, mut buried) = (catalogue.key.folder, catalogue.buried());
    let known = BTreeSet::from_iter(keys.iter().flat_map(|key| catalogue.tombstones.values().map(|it| it.name(key))));
    for name in tombstones_in(store, folder)?.into_keys().filter(|name| !known.contains(name)) {
        let sealed = store.read(&Tombstone::path(folder, name), Tombstone::MOST_BYTES)?;
        let tombstone = keys.iter().find_map(|key| Tombstone::open(name, &sealed, key));
        let tombstone = tombstone.filter(|it| it.prunes.iter().all(|prune| ledger.has(*prune)));
        if let Some(tombstone) = tombstone.filter(|it| !it.objects.is_subset(&buried)) {
            buried.extend(&tombstone.objects);
            lead.order(Command::Bury(tombstone, Vec::new()), true)?;
        }
    }
    if let Some(tombstone) = lead.local(|log| released_tombstone(log, stock))? {
        lead.order(Command::Bury(tombstone, Vec::new()), true)?;
    }
    Ok(())
}

fn released_tombstone(log: &Log, stock: &BTreeMap<String, u64>) -> Option<Tombstone> {
    let (catalogue, listed) = (log.catalogue()?, stock.keys().filter_map(|path| Object::of_path(path)));
    let objects =
        &BTreeSet::from_iter(listed.map(|it| it.hash).filter(|it| catalogue.pruned.contains(it))) - &catalogue.buried();
    let ordered = **log.segments().iter().rev().find_map(|segment| segment.pruned.as_ref())?;
    (!objects.is_empty()).then_some(Tombstone { objects, prunes: Vec::new(), ordered, spared: Vec::new() })
}

/// Gives a store each of the shard's tombstones, and deletes the objects of its listing that those name.
pub fn sweep(store: &Store, stock: &BTreeMap<String, u64>, catalogue: &Catalogue) -> io::Result<()> {
    bury(store, stock, catalogue.tombstones.values().map(|it| &**it), &catalogue.key)
}

fn bury<'a>(
    store: &Store,
    stock: &BTreeMap<String, u64>,
    tombstones: impl Iterator<Item = &'a Tombstone>,
    key: &Key,
) -> io::Result<()> {
    let (had, mut refused) = (tombstones_in(store, key.folder)?, Vec::new());
    let listed = BTreeMap::from_iter(stock.keys().filter_map(|path| Some((Object::of_path(path)?.hash, path))));
    for tombstone in tombstones {
        let (name, sealed) = (tombstone.name(key), tombstone.seal(key));
        let (path, doomed) =
            (Tombstone::path(key.folder, name), tombstone.objects.iter().filter_map(|it| listed.get(it)));
        let is_sound = || store.read(&path, Tombstone::MOST_BYTES).is_ok_and(|stored| stored == sealed);
        let is_there =
            had.get(&name) == Some(&(sealed.len() as u64)) && (doomed.clone().next().is_none() || is_sound());
        match if is_there { Ok(()) } else { store.write(&path, sealed.clone()) } {
            Ok(()) => {}
            Err(why) if Failure::of(&why) == Failure::Unheard => return Err(why),
            // Deleting is how a full store gets room.
            Err(_) => refused.push((path, sealed)),
        }
        doomed.into_iter().try_for_each(|path| store.remove_all(&key.folder.path(path)))?;
    }
    refused.into_iter().try_for_each(|(path, sealed)| store.write(&path, sealed))
}

/// Sweeps a backup's store by its copy of the shard. That store may have objects which the shard never heard of.
pub fn sweep_backup(archive: &Arc<Archive>, copy: &Log, shard: u16) -> io::Result<()> {
    let Some(catalogue) = copy.catalogue() else { return Ok(()) };
    let (stock, known, ledger) = (archive.stock(0, catalogue.key.folder)?, catalogue.hashes(), copy.ledger());
    let judge = |object: Object| {
        let (found, _) = open(copy.files(), archive, &copy.archive_keys(), &object).ok()?;
        let tombstone = tombstone_for(&found, &found.cover(ledger, shard)?, ledger).ok()??;
        Some(Tombstone { objects: [object.hash].into(), ..tombstone })
    };
    let unknown = stock.keys().filter_map(|path| Object::of_path(path)).filter(|it| !known.contains(&it.hash));
    let others = Vec::from_iter(unknown.filter_map(judge).chain(released_tombstone(copy, &stock)));
    bury(&archive.stores[0], &stock, catalogue.tombstones.values().map(|it| &**it).chain(&others), &catalogue.key)
}
