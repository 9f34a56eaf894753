//! Finding and reading the parcels among the stores' files.
//!
//! Nothing but the stores says what there is.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::Hash;
use alibi_protocol::mail::lock::{TRAILER_BYTES, cover_by, lock_of};
use alibi_protocol::mail::{Failure, Held, Kind, Label, SPAN_BYTES, any_parcel_of};
use alibi_protocol::upload::{Manifest, UploadId};
use parking_lot::Mutex;

use super::listing::{Known, Lister, Listing, Parcel, meet};
use super::stock::are_enough;
use super::{Member, Stores, Wait};
use crate::item::Name;

/// Once a majority has answered, the other stores get at least this long. After a loss, one of them may have the last copy.
const STRAGGLING: Duration = Duration::from_secs(1);
/// A store that has overtaken another is read first for this long.
const FAVOURED_FOR: Duration = Duration::from_secs(30);
/// A look that ended no longer ago does for a question on which no promise rests.
const LATELY: Duration = Duration::from_secs(60);

pub struct Parcels {
    stores: Stores,
    known: Arc<Known>,
    listers: Arc<[Lister]>,
    /// Looks at the stores take turns by this lock.
    turn: Mutex<()>,
    latest: Mutex<Option<Arc<Look>>>,
    favoured: Mutex<Option<(usize, Instant)>>,
}

type Copies = Vec<(usize, Arc<Parcel>)>;

struct Look {
    begun: Instant,
    ended: Instant,
    /// Of the stores that were read, in their order.
    listings: Vec<(usize, Arc<Listing>)>,
}

impl Look {
    /// Each parcel, once for each of its copies.
    fn held(&self) -> impl Iterator<Item = &Held> {
        self.listings.iter().flat_map(|(_, listing)| &listing.parcels).map(|parcel| &parcel.held)
    }

    /// In the stores' order.
    fn copies_of(&self, file: UploadId) -> Option<Copies> {
        let of = |(store, listing): &(usize, Arc<Listing>)| {
            Vec::from_iter(listing.copies_of(file).map(|it| (*store, it.clone())))
        };
        Some(Vec::from_iter(self.listings.iter().flat_map(of))).filter(|copies| !copies.is_empty())
    }
}

impl Parcels {
    pub fn new(stores: Stores) -> Self {
        let listers = stores.all().map(|_| Lister::default()).collect();
        let (known, turn, latest, favoured) = Default::default();
        Self { stores, known, listers, turn, latest, favoured }
    }

    pub fn list(&self, is_wanted: impl Fn(&Label) -> bool) -> Result<Vec<Held>, Failure> {
        let mut wanted = Vec::from_iter(self.look()?.held().filter(|held| is_wanted(&held.label)).copied());
        wanted.sort_by_key(|held| held.file);
        wanted.dedup_by_key(|held| held.file);
        Ok(wanted)
    }

    /// Fails unless some store has a parcel of this label.
    pub fn expect(&self, label: Label) -> Result<(), Failure> {
        let has_it = |look: Arc<Look>| look.held().any(|held| held.label == label);
        let latest = self.latest.lock().clone();
        (latest.is_some_and(has_it) || has_it(self.look()?)).then_some(()).ok_or(Failure::NoCopy)
    }

    /// The labels that the stores had lately. A desk asks this once for each item of every other bureau.
    pub fn lately(&self, is_wanted: impl Fn(&Label) -> bool) -> Result<Vec<Label>, Failure> {
        let latest = self.latest.lock().clone().filter(|look| look.ended.elapsed() < LATELY);
        Ok(latest.map_or_else(|| self.look(), Ok)?.held().map(|held| held.label).filter(is_wanted).collect())
    }

    pub fn was_ever_removed(&self, file: UploadId) -> bool {
        self.stores.was_removed(Name::of_file(file))
    }

    /// Whether a file of which the look shows no copy was removed, each time that it was stored. It may be [`any_parcel_of`] an item.
    fn was_removed(&self, look: &Look, file: UploadId) -> Result<bool, Failure> {
        let is_meant = move |it: &Held| it.label.kind == Kind::Item && any_parcel_of(it.label.id) == file;
        let mut names = Vec::new();
        for (store, listing) in &look.listings {
            let (listing, known) = (listing.clone(), self.known.clone());
            let sift = move |member: &Member| {
                let mut names = Vec::new();
                for name in &listing.gone {
                    let parcel = meet(member, &known, name)
                        .or_else(|why| if member.is_to_blame(&why) { Ok(None) } else { Err(why) })?;
                    names.extend(
                        (name.file() == Some(file) || parcel.is_some_and(|it| is_meant(&it.held)))
                            .then(|| name.clone()),
                    );
                }
                Ok(names)
            };
            names.extend(self.stores.ask_one(*store, Wait::READING, sift).or(Err(Failure::StoresUnread))?);
        }
        let is_noted = |name: &Name| look.listings.iter().any(|(_, listing)| listing.removed.contains(name));
        Ok(if names.is_empty() { self.was_ever_removed(file) } else { names.iter().all(is_noted) })
    }

    /// The reader checks a long parcel by its seal. She could not tell a damaged key from one that is not hers, so a
    /// parcel that fits one span is checked here.
    pub fn read(&self, file: UploadId, offset: u64, may_read: impl Fn(&Label) -> bool) -> Result<Vec<u8>, Failure> {
        self.read_any(file, may_read, move |&Manifest { size, sha256, .. }, span| {
            let bytes = span(offset.min(size)..offset.saturating_add(SPAN_BYTES).min(size))?;
            let is_damaged = offset == 0 && size <= SPAN_BYTES && Hash::of_parts(&[&bytes]) != sha256;
            if is_damaged { Err(io::ErrorKind::InvalidData.into()) } else { Ok(bytes) }
        })
    }

    /// Its reader could not tell a damaged lock from somebody else's, so the whole cover is checked here.
    pub fn read_lock(&self, file: UploadId, may_read: impl Fn(&Label) -> bool) -> Result<Vec<u8>, Failure> {
        self.read_any(file, may_read, |&Manifest { size, .. }, span| {
            let trailer = span(size.saturating_sub(TRAILER_BYTES as u64)..size)?.try_into().ok();
            let (place, hash) = trailer.and_then(|it| cover_by(&it, size)).ok_or(io::ErrorKind::InvalidData)?;
            let cover = span(place)?;
            let lock = lock_of(&cover).filter(|_| Hash::of_parts(&[&cover]) == hash);
            Ok(lock.ok_or(io::ErrorKind::InvalidData)?.to_vec())
        })
    }

    /// Gives `read` the manifest of one copy after another, and a way to read it.
    fn read_any(
        &self,
        file: UploadId,
        may_read: impl Fn(&Label) -> bool,
        read: impl Fn(&Manifest, &dyn Fn(Range<u64>) -> io::Result<Vec<u8>>) -> io::Result<Vec<u8>>
        + Copy
        + Send
        + Sync
        + 'static,
    ) -> Result<Vec<u8>, Failure> {
        let copies = Some(self.find(file)?).filter(|it| may_read(&it[0].1.held.label)).ok_or(Failure::NotYours)?;
        let favoured = self.favoured.lock().filter(|(_, since)| since.elapsed() < FAVOURED_FOR).map(|(store, _)| store);
        let mut order = Vec::from_iter(copies.iter().map(|(store, _)| *store));
        order.dedup();
        order.sort_by_key(|store| Some(*store) != favoured);
        let (flawed, count) = (Arc::new(AtomicUsize::new(0)), copies.len());
        let blamed = flawed.clone();
        let read_from = move |store, member: &Member| {
            let read_copy = |(_, parcel): &(usize, Arc<Parcel>)| {
                let path = parcel.name.path(&parcel.manifest);
                let read = read(&parcel.manifest, &|span| member.medium.read_span(&path, span));
                let blame = |why: &io::Error| {
                    blamed.fetch_add(member.is_to_blame(why).into(), Relaxed);
                    member.inspect(&parcel.name);
                };
                read.inspect_err(blame).ok()
            };
            Ok(copies.iter().filter(|copy| copy.0 == store).find_map(read_copy).ok_or(io::ErrorKind::NotFound)?)
        };
        let Some((store, bytes)) = self.stores.ask_in_turn(order.clone(), Wait::SPAN, read_from) else {
            self.latest.lock().take();
            return Err(if flawed.load(Relaxed) == count { Failure::NoCopy } else { Failure::StoresUnread });
        };
        if store != order[0] {
            *self.favoured.lock() = Some((store, Instant::now()));
        }
        Ok(bytes)
    }

    pub fn inspect(&self, file: UploadId) -> Result<(), Failure> {
        let copies = match self.find(file) {
            Err(Failure::NoCopy) => {
                let latest = self.latest.lock().clone();
                let look = latest.map_or_else(|| self.look(), Ok)?;
                return Err(if self.was_removed(&look, file)? { Failure::Removed } else { Failure::NoCopy });
            }
            copies => copies?,
        };
        self.stores.ask(Wait::READING, move |index, member| {
            copies.iter().filter(|(store, _)| *store == index).for_each(|(_, parcel)| _ = member.inspect(&parcel.name));
            Ok(())
        });
        self.look().map(drop)
    }

    fn find(&self, file: UploadId) -> Result<Copies, Failure> {
        let lately = self.latest.lock().as_ref().and_then(|look| look.copies_of(file));
        lately.map_or_else(|| self.look()?.copies_of(file).ok_or(Failure::NoCopy), Ok)
    }

    /// A look at enough of the stores that begins after this call does. Those who wait together share one.
    fn look(&self) -> Result<Arc<Look>, Failure> {
        let (asked, _turn) = (Instant::now(), self.turn.lock());
        if let Some(look) = self.latest.lock().clone().filter(|look| look.begun > asked) {
            return Ok(look);
        }
        let (begun, known, listers) = (Instant::now(), self.known.clone(), self.listers.clone());
        // One that an earlier look has left behind is not waited for again, unless it is needed.
        let is_behind = Vec::from_iter(listers.iter().map(Lister::is_busy));
        let list = move |store: usize, member: &Member| listers[store].list(member, &known, begun);
        let mut answers = self.stores.start(self.stores.all(), Wait::READING, list);
        let (mut listings, mut read, all) = (Vec::new(), Vec::new(), self.stores.all().len());
        while let Some((store, listing)) = answers.next() {
            let Ok(listing) = listing else { continue };
            read.push(listing.standing);
            listings.push((store, listing));
            if are_enough(&read, all) {
                let are_behind = answers.awaited().all(|store| is_behind[store]);
                answers.hurry(if are_behind { Duration::ZERO } else { STRAGGLING.max(begun.elapsed()) });
            }
        }
        if !are_enough(&read, all) {
            return Err(Failure::StoresUnread);
        }
        listings.sort_by_key(|(store, _)| *store);
        Ok(self.latest.lock().insert(Arc::new(Look { begun, ended: Instant::now(), listings })).clone())
    }
}
