//! Deleting from a store what the shard has pruned.
//!
//! A store can also have *strays*: segments that the shard had archived, and then lost by a restore. Each may be the last
//! copy of saved receipts, so it goes only as a segment of the shard would: once its day is pruned, unless a hold needs it.

use std::io;
use std::sync::Arc;

use alibi_replica::Files;

use crate::keeping::unheld;
use crate::machine::Inventory;
use crate::store::{Archive, Catalogue, Contents, Custody, Entry, Object, Source, with_eve};

/// The inventory must be of a moment after the store was found to have these objects.
pub(crate) fn sweep<'a>(
    archive: &Arc<Archive>,
    store: usize,
    paths: impl Iterator<Item = &'a String>,
    inventory: &Inventory,
    files: &Files,
) -> io::Result<()> {
    let last_pruned = inventory.segments.iter().filter(|it| it.pruned.is_some()).map(|it| it.day).max();
    for path in paths {
        let Some(object) = Object::of_path(path) else { continue };
        let Contents::Segment(named) = &object.contents else { continue };
        let is_pruned = match inventory.segment(named.leaves.start).filter(|own| own.day == named.day) {
            Some(own) if own.pruned.is_none() => false,
            _ if inventory.catalogue.pruned.contains(&object.hash) => true,
            _ => Some(named.day) <= last_pruned && !may_be_held(archive, &object, inventory, files),
        };
        if is_pruned {
            archive.stores[store].remove_all(&inventory.catalogue.key.folder.path(path))?;
        }
    }
    Ok(())
}

fn may_be_held(
    archive: &Arc<Archive>,
    stray: &Object,
    Inventory { catalogue, holds, .. }: &Inventory,
    files: &Files,
) -> bool {
    let is_unheld = || {
        let first = archive.blocks(&catalogue.keyed(stray), [0].into()).ok()?;
        let object = Object { contents: Contents::in_block(first.get(&0)?)?, hash: stray.hash };
        let Contents::Segment(segment) = object.contents.clone() else { return None };
        let entries = [(object.contents.id(), Entry { object, custody: Custody::Dropped })].into();
        let catalogue = Some(Catalogue { entries, ..Catalogue::new(catalogue.key, catalogue.cut) }.into());
        let (source, only) = (Source { disk: files.clone(), catalogue, archive: Some(archive.clone()) }, [segment]);
        unheld(&source, &only, holds, only.iter()).ok().map(|unheld| !unheld.is_empty())
    };
    let is_covered = |day| holds.iter().any(|hold| with_eve(hold).takes_day(day));
    matches!(&stray.contents, Contents::Segment(named) if is_covered(named.day)) && is_unheld() != Some(true)
}
