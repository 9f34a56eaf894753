//! How old the copies are. Some S3 servers answer before they sync, and reading a copy back cannot show that.
//!
//! **The rule.** A copy counts only if it was read whole between two listings that show the same version of it, and the
//! first listing ended `settle_s` before that reading began.
//!
//! A store changes the version at any write that lands, whoever made it and whatever the writer was told. So the bytes
//! that were read had been in the store since the first listing, and were on its disks. Versions are only compared, and
//! the time is this replica's own, so no other clock matters. A bucket dates its writes in seconds, which can cost one.
//!
//! Every replica lists each new copy, so a new leader need not wait afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::Hash;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::store::{Archive, Catalogue, Custody, Keyed, Object};

pub(crate) struct Settling {
    time: Duration,
    /// By the object's hash, and the store.
    listed: Mutex<BTreeMap<(Hash, usize), Listed>>,
}

struct Listed {
    version: Hash,
    /// When the first listing that showed it ended.
    since: Instant,
}

impl Settling {
    pub fn new(time: Duration) -> Self {
        Self { time, listed: Mutex::default() }
    }

    /// Lists the copies of what the replicas still have, once each. It blocks.
    pub fn list_new(&self, archive: &Archive, catalogue: &Catalogue) {
        let copied = || catalogue.in_custody(Custody::Copied);
        let wanted = BTreeSet::from_iter(copied().map(|object| object.hash));
        self.listed.lock().retain(|(object, _), _| wanted.contains(object));
        for object in copied() {
            for (number, store) in archive.stores.iter().enumerate() {
                if !store.is_failing() && !self.listed.lock().contains_key(&(object.hash, number)) {
                    self.list(archive, &catalogue.keyed(object), number);
                }
            }
        }
    }

    /// Whether a copy would count if it were read now, unless it has changed.
    pub fn is_due(&self, object: &Object, store: usize) -> bool {
        self.listed.lock().get(&(object.hash, store)).is_some_and(|listed| listed.since.elapsed() >= self.time)
    }

    /// Whether a copy counts that has been read whole since this moment. It blocks.
    pub fn counts(&self, archive: &Archive, keyed: &Keyed, store: usize, read_from: Instant) -> bool {
        self.list(archive, keyed, store).is_some_and(|since| since + self.time <= read_from)
    }

    /// Since when the copy is known to have been as it is.
    fn list(&self, archive: &Archive, keyed: &Keyed, store: usize) -> Option<Instant> {
        let version = archive.stores[store].version(&keyed.path());
        let (mut listed, key) = (self.listed.lock(), (keyed.object.hash, store));
        // A copy that cannot be listed is no longer due, or it would be read again and again.
        let (last, version) = (listed.remove(&key), version.ok()?);
        let since = last.filter(|last| last.version == version).map_or(Instant::now(), |last| last.since);
        listed.insert(key, Listed { version, since });
        Some(since)
    }
}
