//! Deleting from a store what the shard has pruned.
//!
//! A store can also have *strays*: segments that the shard had archived, and then lost by a restore. Each may be the last
//! copy of saved receipts, so it goes only as a segment of the shard would: once its day is pruned, unless a hold needs it.

use std::io;
use std::sync::Arc;

use alibi_replica::Files;

use crate::keeping::may_be_held;
use crate::machine::Inventory;
use crate::store::{Archive, Contents, Object, Source};

/// The inventory must be of a moment after the store was found to have these objects.
pub(crate) fn sweep<'a>(
    archive: &Arc<Archive>,
    store: usize,
    paths: impl Iterator<Item = &'a String>,
    inventory: &Inventory,
    files: &Files,
) -> io::Result<()> {
    // A segment that never had files here came with a restore. Its prune may have spared any stray, so it names only itself.
    let pruned_here = inventory.segments.iter().filter(|it| it.pruned.is_some() && it.runs_bytes > 0);
    let last_pruned = pruned_here.map(|it| it.day).max();
    for path in paths {
        let Some(object) = Object::of_path(path) else { continue };
        let Contents::Segment(named) = &object.contents else { continue };
        let is_pruned = match inventory.segment(named.leaves.start).filter(|own| own.day == named.day) {
            Some(own) if own.pruned.is_none() => false,
            _ if inventory.catalogue.pruned.contains(&object.hash) => true,
            Some(own) if own.end() == named.end() => !is_kept(archive, &object, inventory, files),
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
    let is_unheld = |(source, segment)| !may_be_held(&source, &segment, holds);
    !holds.is_empty() && !Source::of_stray(files, archive, catalogue.key, stray).is_ok_and(is_unheld)
}
