//! How old the copies are. Some S3 servers answer before they sync, and reading a copy back cannot show that.
//!
//! **The rule.** A copy counts only if each chunk was read sound, and came with a version that the store had shown
//! `settle_s` before that reading began. The store must still show those versions after the reading.
//!
//! A store changes the version at any write that lands, whoever made it, and gives the version in one answer with the
//! bytes. So those very bytes were written that long ago, and are on its disks. A power cut can undo a repair and bring
//! an old version back, but only with its old bytes. Versions are only compared, and the time is this replica's own, so
//! no other clock matters. A bucket dates its writes in seconds, which can cost one.
//!
//! Every replica asks for the versions of each new copy, so a new leader need not wait afresh. It keeps each copy's age
//! across its restarts, and counts nothing for the time that it was down.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use alibi_base::{Hash, checksummed, files};
use alibi_stores::Store;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::store::{Archive, Catalogue, Custody, Keyed, Object};

/// By chunk.
type Versions = BTreeMap<u64, Hash>;

pub(crate) struct Settling {
    time: Duration,
    /// By the object's hash, and the store.
    shown: Mutex<BTreeMap<(Hash, usize), Shown>>,
}

struct Shown {
    versions: Hash,
    /// When the store had shown them for at least `age`.
    since: Instant,
    age: Duration,
}

/// Each copy's object, store's name, versions and age.
type Ages = Vec<(Hash, String, Hash, Duration)>;
const AGES_FORMAT: u32 = 1;

impl Settling {
    pub fn new(time: Duration) -> Self {
        Self { time, shown: Mutex::default() }
    }

    /// Writes the ages to a file, if any has changed. It blocks.
    pub fn keep(&self, archive: &Archive, path: &Path) -> io::Result<()> {
        let age = |(&(object, store), shown): (&(Hash, usize), &Shown)| {
            (
                object,
                archive.stores[store].label.clone(),
                shown.versions,
                self.time.min(shown.age + shown.since.elapsed()),
            )
        };
        let ages = Ages::from_iter(self.shown.lock().iter().map(age).filter(|(.., age)| !age.is_zero()));
        if ages == ages_in(path) {
            Ok(())
        } else {
            files::write_durably(path, &checksummed::encode(AGES_FORMAT, &ages))
        }
    }

    pub fn recall(&self, archive: &Archive, path: &Path) {
        for (object, label, versions, age) in ages_in(path) {
            if let Some(store) = archive.stores.iter().position(|store| store.label == label) {
                self.shown.lock().insert((object, store), Shown { versions, since: Instant::now(), age });
            }
        }
    }

    /// Asks about the copies of what the replicas still have, once each. It blocks.
    pub fn ask_about_new(&self, archive: &Archive, catalogue: &Catalogue) {
        let copied = || catalogue.in_custody(Custody::Copied);
        let wanted = BTreeSet::from_iter(copied().map(|object| object.hash));
        self.shown.lock().retain(|(object, _), _| wanted.contains(object));
        for object in copied() {
            for (number, store) in archive.stores.iter().enumerate() {
                let is_new = !store.is_failing() && !self.shown.lock().contains_key(&(object.hash, number));
                if is_new && let Ok(versions) = versions(store, &catalogue.keyed(object)) {
                    self.note(object, number, versions);
                }
            }
        }
    }

    /// The wait begins again unless the store last showed these same versions.
    pub fn note(&self, object: &Object, store: usize, versions: Versions) {
        let (versions, key) = (Hash::of("alibi copy versions", &versions), (object.hash, store));
        let mut shown = self.shown.lock();
        if shown.get(&key).is_none_or(|last| last.versions != versions) {
            shown.insert(key, Shown { versions, since: Instant::now(), age: Duration::ZERO });
        }
    }

    /// Whether a copy would count if it were read from this moment, unless it has changed.
    pub fn is_due(&self, object: &Object, store: usize, read_from: Instant) -> bool {
        self.shown
            .lock()
            .get(&(object.hash, store))
            .is_some_and(|shown| shown.since + self.time.saturating_sub(shown.age) <= read_from)
    }

    /// Whether a copy counts that has been read whole since this moment, with its versions noted. It blocks.
    pub fn counts(&self, archive: &Archive, keyed: &Keyed, store: usize, read_from: Instant) -> bool {
        // A store that does not answer shows no chunk, so its wait begins again.
        self.note(&keyed.object, store, versions(&archive.stores[store], keyed).unwrap_or_default());
        self.is_due(&keyed.object, store, read_from)
    }
}

/// Without the file, the waits only begin again.
fn ages_in(path: &Path) -> Ages {
    std::fs::read(path).ok().and_then(|bytes| checksummed::decode(AGES_FORMAT, &bytes).ok()).unwrap_or_default()
}

/// Those of the chunks that a store has.
fn versions(store: &Store, keyed: &Keyed) -> io::Result<Versions> {
    let ask = |chunk| match store.version(&keyed.chunk_path(chunk)) {
        Err(why) if why.kind() == ErrorKind::NotFound => None,
        answer => Some(answer.map(|version| (chunk, version))),
    };
    keyed.object.contents.chunks().filter_map(ask).collect()
}
