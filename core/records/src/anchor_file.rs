//! How the directory and the log keep a run of lists of anchors in an append-only file.
//!
//! A list is kept as a *stretch* of the file: an earlier list in whole, and then each change since. So it takes one read.
//! Releases up to 0.6 wrote every list in whole, which is a stretch with no change.

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_base::codec::{self, Malformed};
use serde::{Deserialize, Serialize};

use crate::snapshot::{Anchors, Entry};

/// A stretch is at most this many times as long as its list in whole. So a change takes twice its own size on average.
const LONGEST: usize = 2;

/// What it lists, and what it drops.
type Change = (Vec<Entry>, Vec<PublicKey>);

/// Where a list lies in its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    pub offset: u64,
    pub len: usize,
}

/// The list whose stretch ends its file.
#[derive(Clone)]
pub struct Last {
    pub stretch: Stretch,
    pub anchors: Arc<Anchors>,
}

impl Last {
    /// Writes a list after the `last`, or in whole if none is given. `append` returns the offset of its bytes.
    pub fn write(last: Option<&Self>, anchors: &Arc<Anchors>, append: impl FnOnce(&[u8]) -> u64) -> Self {
        let whole = codec::encode(anchors);
        let stretch = match last.map(|last| (last.stretch, change(&last.anchors, anchors))) {
            Some((Stretch { offset, len }, change)) if len + change.len() <= LONGEST * whole.len() => {
                append(&change);
                Stretch { offset, len: len + change.len() }
            }
            _ => Stretch { offset: append(&whole), len: whole.len() },
        };
        Self { stretch, anchors: anchors.clone() }
    }
}

fn change(old: &Anchors, new: &Anchors) -> Vec<u8> {
    let listed = Vec::from_iter(new.entries().filter(|entry| old.get(&entry.key) != Some(entry)));
    let dropped = Vec::from_iter(old.entries().map(|entry| entry.key).filter(|key| new.get(key).is_none()));
    codec::encode(&(listed, dropped))
}

/// Takes the bytes of a stretch.
pub fn read(stretch: &[u8]) -> Result<Anchors, Malformed> {
    let mut entries = BTreeMap::new();
    for (listed, dropped) in changes_in(stretch)? {
        dropped.iter().for_each(|key| _ = entries.remove(key));
        entries.extend(listed.into_iter().map(|entry| (entry.key, entry)));
    }
    Ok(Vec::from_iter(entries.into_values()).into())
}

/// The keys of every list that a stretch passes through.
pub fn keys_in(stretch: &[u8]) -> Result<Vec<PublicKey>, Malformed> {
    Ok(changes_in(stretch)?.into_iter().flat_map(|(listed, _)| listed).map(|entry| entry.key).collect())
}

/// The first lists all.
fn changes_in(stretch: &[u8]) -> Result<Vec<Change>, Malformed> {
    let (whole, mut rest) = codec::decode_prefix(stretch)?;
    let mut changes = vec![(whole, Vec::new())];
    while !rest.is_empty() {
        let (change, after) = codec::decode_prefix(rest)?;
        changes.push(change);
        rest = after;
    }
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use alibi_proof::Disc;
    use rand::prelude::*;

    use super::*;
    use crate::snapshot::{CircuitKey, Kind};

    fn landmark(number: u8, run: u8) -> (u8, Entry) {
        let (key, address) = (PublicKey([number; 32]), ([192, 0, 2, number], 7500).into());
        let kind = Kind::Landmark { surveyed: Disc::new("48.9,2.4".parse().unwrap(), 1000), steady: true, root: None };
        (number, Entry { key, address, circuit_key: CircuitKey([run; 32]), operator: key, capacity: 1000, kind })
    }

    #[test]
    fn every_list_reads_back_from_a_file_that_a_release_began_and_that_grows_only_by_the_changes() {
        const CHANGES: usize = 600;
        let (random, mut listed) =
            (&mut StdRng::seed_from_u64(1), BTreeMap::from_iter((0..200).map(|it| landmark(it, 0))));
        let list = |listed: &BTreeMap<u8, Entry>| Arc::new(Anchors::from(Vec::from_iter(listed.values().cloned())));
        let mut file = codec::encode(&list(&listed));
        let (whole, one) = (file.len(), codec::encode(&listed[&0]).len());
        let mut written = vec![Last { stretch: Stretch { offset: 0, len: whole }, anchors: list(&listed) }];
        for _ in 0..CHANGES {
            let (number, entry) = landmark(random.random_range(0..200), random.random());
            _ = if random.random_ratio(1, 8) { listed.remove(&number) } else { listed.insert(number, entry) };
            written.push(Last::write(written.last(), &list(&listed), |bytes| {
                file.extend(bytes);
                (file.len() - bytes.len()) as u64
            }));
        }
        for Last { stretch: Stretch { offset, len }, anchors } in &written {
            assert_eq!(read(&file[*offset as usize..][..*len]).unwrap().root(), anchors.root());
            assert!(*len <= LONGEST * whole);
        }
        let in_whole: usize = written.iter().map(|it| codec::encode(&it.anchors).len()).sum();
        println!("{} bytes, against {in_whole} in whole", file.len());
        assert!(file.len() < whole + 3 * one * CHANGES);
    }
}
