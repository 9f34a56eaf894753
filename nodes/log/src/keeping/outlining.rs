//! Giving a store [outlines](Outline), and reading them back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use alibi_stores::Store;

use super::Lead;
use super::sight::Sight;
use crate::machine::Log;
use crate::store::{Key, Outline, Segment};

const LONGEST_PASS: Duration = Duration::from_secs(10);

/// Grows whenever another outline is due.
pub fn due(log: &Log) -> usize {
    log.segments().iter().map(|it| usize::from(it.pruned.is_some()) + usize::from(it.origin.is_some())).sum()
}

/// Works for some seconds at most, on the newest first. Returns whether the store then has all.
pub fn give(lead: &impl Lead, store: &Store) -> anyhow::Result<bool> {
    let Some((key, ledger)) = lead.local(|log| Some((log.catalogue()?.key, log.ledger().clone())))? else {
        return Ok(false);
    };
    let (view, began) = (lead.view()?.under(ledger, lead.shard()), Instant::now());
    let listed = store.list(&Outline::folder(key.folder))?;
    let had = BTreeSet::from_iter(listed.iter().filter_map(|(path, _)| Some(Outline::parse(path)?.0)));
    let is_due = |it: &&Segment| (it.pruned.is_some() || it.origin.is_some()) && it.records() > 0;
    for segment in view.segments().iter().rev().filter(is_due) {
        if !had.contains(&*Outline::prefix(segment, &key)) {
            if began.elapsed() > LONGEST_PASS {
                return Ok(false);
            }
            let (path, sealed) = view.outline(segment)?.seal(&key);
            store.write(&path, sealed)?;
        }
    }
    Ok(true)
}

/// Those that end beyond so many leaves, and that one of the keys opens.
pub(super) fn read(sight: &Sight, keys: &[Key], size: u64) -> anyhow::Result<Vec<Outline>> {
    let mut read = BTreeMap::new();
    let Some(folder) = keys.first().map(|key| Outline::folder(key.folder)) else { return Ok(Vec::new()) };
    // One that cannot be read counts as absent only once the sight is known to have held.
    for store in sight.stores() {
        for (path, _) in store.list(&folder)? {
            let Some((_, end, name)) = Outline::parse(&path) else { continue };
            if end > size
                && !read.contains_key(&name)
                && let Ok(sealed) = store.read(&path, Outline::MOST_BYTES)
            {
                read.extend(keys.iter().find_map(|key| Outline::open(name, &sealed, key)).map(|it| (name, it)));
            }
        }
    }
    Ok(read.into_values().collect())
}
