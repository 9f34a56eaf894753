//! What a shard has in its archive.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::Hash;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use super::{Cut, Key, Keyed, Object, ObjectId};

/// It is part of the replicated state, so every replica and every backup that names an object has its key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    pub key: Key,
    pub cut: Cut,
    /// A segment that is pruned has none.
    pub entries: BTreeMap<ObjectId, Entry>,
    /// The objects whose segments were pruned. One that a restore lost may have the same day and leaves.
    pub pruned: BTreeSet<Hash>,
    /// How far the operator has pruned since the shard last lost receipts. It is saved after the rest.
    #[serde(skip)]
    pub strays_pruned_before: Option<Day>,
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
        Self { key, cut, entries: BTreeMap::new(), pruned: BTreeSet::new(), strays_pruned_before: None }
    }

    pub fn prune(&mut self, id: ObjectId) {
        self.pruned.extend(self.entries.remove(&id).map(|entry| entry.object.hash));
    }

    /// Whether the shard has archived it, be it pruned since.
    pub fn knows(&self, object: &Object) -> bool {
        let own = self.entries.get(&object.contents.id());
        own.is_some_and(|own| own.object.hash == object.hash) || self.pruned.contains(&object.hash)
    }

    pub fn keyed(&self, object: &Object) -> Keyed {
        Keyed::new(object.clone(), &self.key)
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
