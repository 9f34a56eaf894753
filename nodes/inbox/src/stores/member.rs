//! One of an inbox's stores, with what this process knows of it.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufReader, ErrorKind, Read};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::medium::{Finish, Medium};
use crate::disk::FORMAT_FILE;
use crate::item::{KINDS, Name, Verified};
use crate::partial::unless_gone;
use alibi_protocol::upload::Manifest;

/// Has each item's record: its manifest, written once the item is in this store.
pub const KEPT: &str = "kept";
/// Has an empty file for each item that editors have taken, and of which no store has a copy.
const TAKEN: &str = "taken";
pub const BUFFER_BYTES: usize = 1 << 18;
const MAX_RECORD_BYTES: u64 = 1 << 14;
/// More than an inbox has connections. A store with so many calls unanswered has hung, and gets no more.
const MOST_CALLS: usize = 640;

pub struct Member {
    pub medium: Box<dyn Medium>,
    /// What it was called when it was listed.
    pub label: String,
    pub calls: Arc<Semaphore>,
    /// Found by reading. A listing shows only names.
    flaws: Mutex<HashMap<Name, Flaw>>,
    /// Just received, and on their way here.
    pub arriving: Mutex<Vec<Name>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    Gone,
    Damaged,
}

/// What a store had, at some time after it was asked.
#[derive(Default)]
pub struct Stock {
    /// Whether it is some inbox's own folder, from which editors take things.
    pub is_desk: bool,
    pub recorded: BTreeSet<Name>,
    pub taken: BTreeSet<Name>,
    pub present: BTreeSet<Name>,
    pub damaged: BTreeSet<Name>,
    pub arriving: BTreeSet<Name>,
}

impl Stock {
    pub fn has_copy(&self, name: &Name) -> bool {
        self.recorded.contains(name) && self.present.contains(name) && !self.damaged.contains(name)
    }

    /// Whether an editor has removed the item. A disk that is lost or put back would lack the record too.
    pub fn shows_taken(&self, name: &Name) -> bool {
        self.taken.contains(name) || self.is_desk && self.recorded.contains(name) && !self.present.contains(name)
    }

    /// A copy that is known to have changed accounts for nothing, since nothing shows that an editor did that.
    pub fn accounts_for(&self, name: &Name) -> bool {
        self.has_copy(name) || self.shows_taken(name)
    }
}

impl Member {
    pub fn new(label: String, medium: impl Medium + 'static) -> Arc<Self> {
        let (medium, calls) = (Box::new(medium), Arc::new(Semaphore::new(MOST_CALLS)));
        Arc::new(Self { medium, label, calls, flaws: Mutex::default(), arriving: Mutex::default() })
    }

    pub fn is_desk(&self) -> io::Result<bool> {
        Ok(unless_gone(self.medium.open(FORMAT_FILE))?.is_some())
    }

    /// Records are listed first, so the item of each is listed too, unless it has gone.
    pub fn take_stock(&self, is_desk: bool) -> io::Result<Stock> {
        let mut arriving = BTreeSet::from_iter(self.arriving.lock().clone());
        let (recorded, taken) = (self.names(&format!("{KEPT}/"))?, self.names(&format!("{TAKEN}/"))?);
        let (mut present, mut damaged) = (self.names("")?, BTreeSet::new());
        for (name, flaw) in self.flaws.lock().iter() {
            match flaw {
                Flaw::Gone => present.remove(name),
                Flaw::Damaged => damaged.insert(name.clone()),
            };
        }
        arriving.extend(self.arriving.lock().clone());
        Ok(Stock { is_desk, recorded, taken, present, damaged, arriving })
    }

    fn names(&self, under: &str) -> io::Result<BTreeSet<Name>> {
        let mut names = BTreeSet::new();
        for kind in KINDS {
            let listed = self.medium.list(&format!("{under}{kind}"))?;
            names.extend(listed.iter().filter_map(|own| Name::at(&format!("{kind}/{own}"))));
        }
        Ok(names)
    }

    pub fn read_manifest(&self, path: &str) -> io::Result<Manifest> {
        let mut bytes = Vec::new();
        self.medium.open(path)?.take(MAX_RECORD_BYTES).read_to_end(&mut bytes)?;
        toml::from_slice(&bytes).map_err(|why| io::Error::new(ErrorKind::InvalidData, why))
    }

    pub fn read_record(&self, name: &Name) -> io::Result<Manifest> {
        self.read_manifest(&format!("{KEPT}/{name}"))
    }

    pub fn has_got(&self, name: &Name) -> bool {
        let is_arriving = self.arriving.lock().contains(name);
        is_arriving || self.read_record(name).is_ok()
    }

    /// Call this before the item is written, and its result once the item is on disk.
    ///
    /// That fails if the folder was replaced meanwhile. A record without its item would pass for an editor's taking.
    pub fn begin_record(&self, name: &Name, manifest: &Manifest) -> io::Result<Finish<'_>> {
        let (name, text) = (name.clone(), toml::to_string(manifest).map_err(io::Error::other)?);
        let finish = self.medium.begin_write(format!("{KEPT}/{name}"), text.into())?;
        Ok(Box::new(move || finish().map(|()| _ = self.flaws.lock().remove(&name))))
    }

    pub fn record_taken(&self, name: &Name) -> io::Result<()> {
        self.medium.write(&format!("{TAKEN}/{name}"), b"")
    }

    /// Writes an item, if the source has its hash, and then its record.
    pub fn put(&self, name: &Name, manifest: &Manifest, source: impl Read) -> io::Result<()> {
        let record = self.begin_record(name, manifest)?;
        self.medium.write_item(name, manifest, &mut Verified::new(source, manifest))?;
        record()
    }

    /// Reads an item and its record through, and remembers how they were. Returns whether both are sound.
    pub fn inspect(&self, name: &Name) -> bool {
        let flaw = match self.read_record(name).and_then(|manifest| verify(&*self.medium, name, &manifest)) {
            Ok(()) => {
                self.flaws.lock().remove(name);
                return true;
            }
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Flaw::Gone,
            Err(error) if error.kind() == ErrorKind::InvalidData => Flaw::Damaged,
            // A store that still answers, but cannot read this copy, has a bad copy.
            Err(error) if error.raw_os_error().is_some() && self.is_desk().is_ok() => Flaw::Damaged,
            Err(_) => return false,
        };
        if self.flaws.lock().insert(name.clone(), flaw) != Some(flaw) && flaw == Flaw::Damaged {
            tracing::warn!(store = self.label, %name, "a copy is damaged or changed");
        }
        false
    }
}

pub fn verify(medium: &dyn Medium, name: &Name, manifest: &Manifest) -> io::Result<()> {
    let copy = Verified::new(medium.open(&name.path(manifest))?, manifest);
    io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, copy), &mut io::sink()).map(drop)
}
