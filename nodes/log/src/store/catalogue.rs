//! What a shard has in its archive.

use std::collections::{BTreeMap, BTreeSet};

use std::sync::Arc;

use alibi_base::Hash;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::{Cut, Key, Keyed, Object, ObjectId, Tombstone};

/// It is part of the replicated state, so every replica and every backup that names an object has its key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    pub key: Key,
    pub cut: Cut,
    /// A segment that is pruned has none.
    pub entries: BTreeMap<ObjectId, Entry>,
    /// The objects of which every receipt is pruned.
    pub pruned: BTreeSet<Hash>,
    /// How far release 0.8 had pruned the objects that it did not list. This and what follows are saved apart.
    #[serde(skip)]
    pub strays_pruned_before: Option<Day>,
    /// By name.
    #[serde(skip)]
    pub tombstones: BTreeMap<Hash, Arc<Tombstone>>,
    /// Of the objects from before a change of keys, or from another history of the shard.
    #[serde(skip)]
    pub other_keys: BTreeMap<Hash, Key>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub object: Object,
    pub custody: Custody,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Custody {
    /// The replicas still have its files.
    Copied,
    Dropped,
    /// It was dropped, and no store had a sound copy at the last check.
    Lost,
}

impl Catalogue {
    pub fn new(key: Key, cut: Cut) -> Self {
        let (entries, pruned, strays_pruned_before, tombstones, other_keys) = Default::default();
        Self { key, cut, entries, pruned, strays_pruned_before, tombstones, other_keys }
    }

    pub fn prune(&mut self, id: ObjectId) {
        self.pruned.extend(self.entries.remove(&id).map(|entry| entry.object.hash));
    }

    pub fn bury(&mut self, tombstone: Tombstone) {
        self.pruned.extend(&tombstone.objects);
        self.other_keys.retain(|object, _| !tombstone.objects.contains(object));
        self.tombstones.insert(tombstone.name(&self.key), tombstone.into());
    }

    /// The objects that have a tombstone.
    pub fn buried(&self) -> BTreeSet<Hash> {
        self.tombstones.values().flat_map(|tombstone| &tombstone.objects).copied().collect()
    }

    /// Whether the shard lists this object, or has pruned it.
    pub fn knows(&self, object: Hash) -> bool {
        self.pruned.contains(&object) || self.entries.values().any(|entry| entry.object.hash == object)
    }

    /// All that it [knows](Self::knows).
    pub fn hashes(&self) -> BTreeSet<Hash> {
        self.entries.values().map(|entry| entry.object.hash).chain(self.pruned.iter().copied()).collect()
    }

    /// Each object keeps the key that it has. Returns the one that is replaced.
    pub fn rekey(&mut self, key: Key) -> Key {
        let keys = self.entries.values().map(|entry| (entry.object.hash, *self.key_of(&entry.object)));
        self.other_keys = keys.filter(|(_, own)| *own != key).collect();
        std::mem::replace(&mut self.key, key)
    }

    pub fn key_of(&self, object: &Object) -> &Key {
        self.other_keys.get(&object.hash).unwrap_or(&self.key)
    }

    pub fn keyed(&self, object: &Object) -> Keyed {
        Keyed::new(object.clone(), self.key_of(object))
    }

    pub fn has_dropped(&self, id: ObjectId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.custody != Custody::Copied)
    }

    /// Those that no replica has.
    pub fn dropped(&self) -> impl Iterator<Item = &Object> {
        self.entries.values().filter(|entry| entry.custody != Custody::Copied).map(|entry| &entry.object)
    }

    pub fn in_custody(&self, custody: Custody) -> impl Iterator<Item = &Object> {
        self.entries.values().filter(move |entry| entry.custody == custody).map(|entry| &entry.object)
    }

    pub fn holder_of(&self, file: &str) -> Option<&Entry> {
        let (start, extension) = file.split_once('.')?;
        let id = if extension == Cut::EXTENSION { ObjectId::Tree } else { ObjectId::Segment };
        self.entries.get(&id(start.parse().ok()?))
    }
}
