//! Deleting from a store what the shard has pruned.
//!
//! A store can also have *strays*: segments that the shard had archived, and then lost by a restore. Each may be the last
//! copy of saved receipts, so it goes only if a pruning names it, or its day is pruned after that loss, and no hold needs it.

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
    for path in paths {
        let Some(object) = Object::of_path(path) else { continue };
        let Contents::Segment(named) = &object.contents else { continue };
        let is_pruned = match inventory.segment(named.leaves.start).filter(|own| own.day == named.day) {
            Some(own) if own.pruned.is_none() => false,
            _ if inventory.catalogue.pruned.contains(&object.hash) => true,
            // A restored shard may have had only the start of the segment that was pruned.
            Some(_) => !is_kept(archive, &object, inventory, files),
            _ => {
                Some(named.day) < inventory.catalogue.strays_pruned_before
                    && !is_kept(archive, &object, inventory, files)
            }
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
