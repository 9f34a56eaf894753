//! Finding and reading the parcels among the stores' files.
//!
//! Nothing but the stores says what there is. A file's record never changes, so each is read only once.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::Hash;
use alibi_protocol::mail::lock::{TRAILER_BYTES, cover_by, lock_of};
use alibi_protocol::mail::{Failure, Held, Kind, Label, SPAN_BYTES, editors_file};
use alibi_protocol::upload::{Manifest, UploadId};
use parking_lot::Mutex;

use super::stock::{Standing, are_enough};
use super::{Member, Stores, Wait};
use crate::item::Name;

/// Once a majority has answered, the other stores get at least this long. After a loss, one of them may have the last copy.
const STRAGGLING: Duration = Duration::from_secs(1);

pub struct Parcels {
    stores: Stores,
    known: Arc<Known>,
    /// Looks at the stores take turns by this lock.
    turn: Mutex<()>,
    latest: Mutex<Option<Arc<Look>>>,
}

/// Every file met so far.
type Known = Mutex<HashMap<Name, Option<Arc<Parcel>>>>;

struct Parcel {
    name: Name,
    held: Held,
    manifest: Manifest,
}

type Copies = Vec<(usize, Arc<Parcel>)>;

struct Look {
    begun: Instant,
    /// The copies of each, in the stores' order. A file that was removed, sent again and restored has two names.
    found: HashMap<UploadId, Copies>,
}

impl Parcel {
    fn of(name: &Name, manifest: Manifest) -> Option<Arc<Self>> {
        let file = name.file()?;
        let label =
            Label::parse(&manifest.name).filter(|it| it.kind == Kind::Item || file == editors_file(&manifest))?;
        Some(Arc::new(Self { name: name.clone(), held: Held { label, file, size: manifest.size }, manifest }))
    }
}

impl Parcels {
    pub fn new(stores: Stores) -> Self {
        Self { stores, known: Arc::default(), turn: Mutex::default(), latest: Mutex::default() }
    }

    pub fn list(&self, is_wanted: impl Fn(&Label) -> bool) -> Result<Vec<Held>, Failure> {
        let look = self.look()?;
        Ok(look.found.values().map(|copies| copies[0].1.held).filter(|held| is_wanted(&held.label)).collect())
    }

    /// Fails unless some store has a parcel of this label.
    pub fn expect(&self, label: Label) -> Result<(), Failure> {
        let has_it = |look: Arc<Look>| look.found.values().any(|copies| copies[0].1.held.label == label);
        let latest = self.latest.lock().clone();
        (latest.is_some_and(has_it) || has_it(self.look()?)).then_some(()).ok_or(Failure::NoCopy)
    }

    pub fn was_removed(&self, file: UploadId) -> bool {
        self.stores.was_removed(Name::of_file(file))
    }

    /// The reader checks the bytes, by the parcel's seal.
    pub fn read(&self, file: UploadId, offset: u64, may_read: impl Fn(&Label) -> bool) -> Result<Vec<u8>, Failure> {
        self.read_any(file, may_read, move |size, span| {
            span(offset.min(size)..offset.saturating_add(SPAN_BYTES).min(size))
        })
    }

    /// Its reader could not tell a damaged lock from somebody else's, so the whole cover is checked here.
    pub fn read_lock(&self, file: UploadId, may_read: impl Fn(&Label) -> bool) -> Result<Vec<u8>, Failure> {
        self.read_any(file, may_read, |size, span| {
            let trailer = span(size.saturating_sub(TRAILER_BYTES as u64)..size)?.try_into().ok();
            let (place, hash) = trailer.and_then(|it| cover_by(&it, size)).ok_or(io::ErrorKind::InvalidData)?;
            let cover = span(place)?;
            let lock = lock_of(&cover).filter(|_| Hash::of_parts(&[&cover]) == hash);
            Ok(lock.ok_or(io::ErrorKind::InvalidData)?.to_vec())
        })
    }

    /// Gives `read` the size of one copy after another, and a way to read it.
    fn read_any(
        &self,
        file: UploadId,
        may_read: impl Fn(&Label) -> bool,
        read: impl Fn(u64, &dyn Fn(Range<u64>) -> io::Result<Vec<u8>>) -> io::Result<Vec<u8>> + Copy + Send + Sync + 'static,
    ) -> Result<Vec<u8>, Failure> {
        let copies = Some(self.find(file)?).filter(|it| may_read(&it[0].1.held.label)).ok_or(Failure::NotYours)?;
        let read_from = |(store, parcel): (usize, Arc<Parcel>)| {
            let read = move |member: &Member| {
                let path = parcel.name.path(&parcel.manifest);
                let read = read(parcel.held.size, &|span| member.medium.read_span(&path, span));
                read.inspect_err(|_| _ = member.inspect(&parcel.name))
            };
            self.stores.ask_one(store, Wait::SPAN, read).ok()
        };
        copies.into_iter().find_map(read_from).ok_or_else(|| {
            self.latest.lock().take();
            Failure::NoCopy
        })
    }

    pub fn inspect(&self, file: UploadId) -> Result<(), Failure> {
        let copies = self.find(file).map_err(|why| if self.was_removed(file) { Failure::Removed } else { why })?;
        self.stores.ask(Wait::READING, move |index, member| {
            copies.iter().filter(|(store, _)| *store == index).for_each(|(_, parcel)| _ = member.inspect(&parcel.name));
            Ok(())
        });
        self.look().map(drop)
    }

    fn find(&self, file: UploadId) -> Result<Copies, Failure> {
        let lately = self.latest.lock().as_ref().and_then(|look| look.found.get(&file).cloned());
        lately.map_or_else(|| self.look()?.found.get(&file).cloned().ok_or(Failure::NoCopy), Ok)
    }

    /// A look at enough of the stores that begins after this call does. Those who wait together share one.
    fn look(&self) -> Result<Arc<Look>, Failure> {
        let (asked, _turn) = (Instant::now(), self.turn.lock());
        if let Some(look) = self.latest.lock().clone().filter(|look| look.begun > asked) {
            return Ok(look);
        }
        let (begun, known) = (Instant::now(), self.known.clone());
        let mut listings = self.stores.start(self.stores.all(), Wait::READING, move |_, it| parcels_in(it, &known));
        let (mut found, mut read, all) = (HashMap::<_, Copies>::new(), Vec::new(), self.stores.all().len());
        while let Some((store, listing)) = listings.next() {
            let Ok((standing, parcels)) = listing else { continue };
            parcels.into_iter().for_each(|parcel| found.entry(parcel.held.file).or_default().push((store, parcel)));
            read.push(standing);
            if are_enough(&read, all) {
                listings.hurry(STRAGGLING.max(begun.elapsed()));
            }
        }
        if !are_enough(&read, all) {
            return Err(Failure::StoresUnread);
        }
        found.values_mut().for_each(|copies| copies.sort_by_key(|(store, _)| *store));
        Ok(self.latest.lock().insert(Arc::new(Look { begun, found })).clone())
    }
}

/// A record that the store cannot give only leaves its copy out.
fn parcels_in(member: &Member, known: &Known) -> io::Result<(Standing, Vec<Arc<Parcel>>)> {
    let (stock, mut parcels) = (member.take_stock()?, Vec::new());
    for name in stock.copies().filter(|name| name.file().is_some()) {
        // The lock is not held while a store is read, since that may hang.
        let is_known = known.lock().contains_key(name);
        if !is_known {
            let Ok(manifest) = member.read_record(name) else {
                member.probe()?;
                continue;
            };
            known.lock().insert(name.clone(), Parcel::of(name, manifest));
        }
        parcels.extend(known.lock()[name].clone());
    }
    Ok((stock.standing, parcels))
}
