//! The parcels in one store. It is listed for one asker at a time, and a folder only if it has changed.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::Hash;
use alibi_protocol::mail::{Held, Kind, Label, editors_file};
use alibi_protocol::upload::{Manifest, UploadId};
use parking_lot::Mutex;

use super::Member;
use super::stock::Standing;
use crate::item::{FILES, Name};

/// Two changes that lie closer together may give a folder the same time.
const COARSE_GRAIN: Duration = Duration::from_millis(2100);
/// The same where times have microseconds, and so move on with each tick of the system's clock.
const FINE_GRAIN: Duration = Duration::from_millis(40);

/// Every file met so far. A file's record never changes, so each is read only once.
pub type Known = Mutex<HashMap<Name, Option<Arc<Parcel>>>>;

pub struct Parcel {
    pub name: Name,
    pub held: Held,
    pub manifest: Manifest,
}

pub struct Listing {
    pub standing: Standing,
    /// In order of their ids.
    pub parcels: Vec<Arc<Parcel>>,
    /// The files of which it has a record, but no copy.
    pub gone: Vec<Name>,
    pub removed: BTreeSet<Name>,
}

#[derive(Default)]
pub struct Lister(Mutex<Option<Last>>);

struct Last {
    listing: Arc<Listing>,
    begun: Instant,
    took: Duration,
    /// The store's version before it was listed, and when that was first seen.
    version: Option<(Hash, Instant)>,
}

impl Parcel {
    fn of(name: &Name, manifest: Manifest) -> Option<Arc<Self>> {
        let file = name.file()?;
        let label =
            Label::parse(&manifest.name).filter(|it| it.kind == Kind::Item || file == editors_file(&manifest))?;
        Some(Arc::new(Self { name: name.clone(), held: Held { label, file, size: manifest.size }, manifest }))
    }
}

impl Listing {
    /// A file that was removed, sent again and restored has two names.
    pub fn copies_of(&self, file: UploadId) -> impl Iterator<Item = &Arc<Parcel>> {
        let first = self.parcels.partition_point(|parcel| parcel.held.file < file);
        self.parcels[first..].iter().take_while(move |parcel| parcel.held.file == file)
    }
}

impl Lister {
    pub fn is_busy(&self) -> bool {
        self.0.is_locked()
    }

    /// What the store had at some time after it was `asked`.
    pub fn list(&self, member: &Member, known: &Known, asked: Instant) -> io::Result<Arc<Listing>> {
        let mut last = self.0.lock();
        if let Some(last) = last.as_ref().filter(|last| last.begun > asked) {
            return Ok(last.listing.clone());
        }
        let (version, grain) =
            (member.version_of_files(), if has_fine_times(member) { FINE_GRAIN } else { COARSE_GRAIN });
        let same = last.as_ref().and_then(|last| Some((last, last.version.filter(|it| Some(it.0) == version)?.1)));
        if let Some((last, _)) = same.filter(|(last, seen)| last.begun > *seen + grain) {
            return Ok(last.listing.clone());
        }
        let seen = same.map_or_else(Instant::now, |(_, seen)| seen);
        // Or else the next asker would have to list it again.
        if grain == FINE_GRAIN && last.as_ref().is_some_and(|last| last.took > grain) {
            std::thread::sleep(grain.saturating_sub(seen.elapsed()));
        }
        let begun = Instant::now();
        let (listing, is_whole) = read(member, known, last.as_ref().map_or(&[], |last| &last.listing.parcels))?;
        let version = version.filter(|_| is_whole && listing.standing == Standing::Marked).map(|it| (it, seen));
        Ok(last.insert(Last { listing: listing.into(), begun, took: begun.elapsed(), version }).listing.clone())
    }
}

fn has_fine_times(member: &Member) -> bool {
    let is_fine = |folder: &Path| folder.join(FILES).metadata().is_ok_and(|it| it.ctime_nsec() % 1_000_000 != 0);
    member.medium.folder().is_some_and(is_fine)
}

/// A record that the store cannot give only leaves its copy out. Also returns whether it gave all.
fn read(member: &Member, known: &Known, before: &[Arc<Parcel>]) -> io::Result<(Listing, bool)> {
    let (stock, mut parcels, mut is_whole) = (member.take_stock_of_files()?, Vec::new(), true);
    let mut before = before.iter().peekable();
    for name in stock.copies() {
        while before.next_if(|parcel| parcel.name < *name).is_some() {}
        if let Some(same) = before.next_if(|parcel| parcel.name == *name) {
            parcels.push(same.clone());
            continue;
        }
        if name.file().is_none() {
            continue;
        }
        parcels.extend(match meet(member, known, name) {
            Ok(parcel) => parcel,
            Err(why) if !member.is_to_blame(&why) => return Err(why),
            Err(_) => {
                is_whole = false;
                None
            }
        });
    }
    // Only an id in capitals can be out of place.
    parcels.sort_by_key(|parcel| parcel.held.file);
    let gone = stock.recorded.iter().filter(|name| name.is(FILES) && !stock.has_copy(name)).cloned().collect();
    Ok((Listing { standing: stock.standing, parcels, gone, removed: stock.removed }, is_whole))
}

/// `None` if the file is no parcel. The lock is not held while the store is read, since that may hang.
pub fn meet(member: &Member, known: &Known, name: &Name) -> io::Result<Option<Arc<Parcel>>> {
    if let Some(met) = known.lock().get(name) {
        return Ok(met.clone());
    }
    let manifest = member.read_record(name)?;
    Ok(known.lock().entry(name.clone()).or_insert_with(|| Parcel::of(name, manifest)).clone())
}
