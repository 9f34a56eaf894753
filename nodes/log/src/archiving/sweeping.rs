//! Deleting from a store what the shard has pruned.
//!
//! A store can also have *strays*: segments that the shard had archived, and then lost by a restore. Each may be the last
//! copy of saved receipts, so it goes only as a segment of the shard would: once its day is pruned, unless a hold needs it.

use std::io;
use std::sync::Arc;

use alibi_replica::Files;

use crate::keeping::may_be_held;
use crate::machine::Inventory;
use crate::store::{Archive, Catalogue, Contents, Custody, Entry, Object, Source};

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
            _ => Some(named.day) <= last_pruned && !is_kept(archive, &object, inventory, files),
        };
        if is_pruned {
            archive.stores[store].remove_all(&inventory.catalogue.key.folder.path(path))?;
        }
    }
    Ok(())
}

fn is_kept(
    archive: &Arc<Archive>,
    stray: &Object,
    Inventory { catalogue, holds, .. }: &Inventory,
    files: &Files,
) -> bool {
    let is_held = || {
        let first = archive.blocks(&catalogue.keyed(stray), [0].into()).ok()?;
        let object = Object { contents: Contents::in_block(first.get(&0)?)?, hash: stray.hash };
        let Contents::Segment(segment) = object.contents.clone() else { return None };
        let entries = [(object.contents.id(), Entry { object, custody: Custody::Dropped })].into();
        let catalogue = Some(Catalogue { entries, ..Catalogue::new(catalogue.key, catalogue.cut) }.into());
        Some(may_be_held(&Source { disk: files.clone(), catalogue, archive: Some(archive.clone()) }, &segment, holds))
    };
    !holds.is_empty() && is_held() != Some(false)
}
