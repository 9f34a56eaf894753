//! Finding and reading the parcels among the stores' files.
//!
//! Nothing but the stores says what there is.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::Hash;
use alibi_protocol::mail::lock::{TRAILER_BYTES, cover_by, lock_of};
use alibi_protocol::mail::{Failure, Held, Label, SPAN_BYTES};
use alibi_protocol::upload::UploadId;
use parking_lot::Mutex;

use super::listing::{Known, Lister, Listing, Parcel};
use super::stock::are_enough;
use super::{Member, Stores, Wait};
use crate::item::Name;

/// Once a majority has answered, the other stores get at least this long. After a loss, one of them may have the last copy.
const STRAGGLING: Duration = Duration::from_secs(1);
/// A store that has overtaken another is read first for this long.
const FAVOURED_FOR: Duration = Duration::from_secs(30);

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
    /// Of the stores that were read, in their order.
    listings: Vec<(usize, Arc<Listing>)>,
    /// The copies of each, in the stores' order. A file that was removed, sent again and restored has two names.
    found: Arc<HashMap<UploadId, Copies>>,
}

impl Parcels {
    pub fn new(stores: Stores) -> Self {
        let listers = stores.all().map(|_| Lister::default()).collect();
        let (known, turn, latest, favoured) = Default::default();
        Self { stores, known, listers, turn, latest, favoured }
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
        let favoured = self.favoured.lock().filter(|(_, since)| since.elapsed() < FAVOURED_FOR).map(|(store, _)| store);
        let mut order = Vec::from_iter(copies.iter().map(|(store, _)| *store));
        order.dedup();
        order.sort_by_key(|store| Some(*store) != favoured);
        let read_from = move |store, member: &Member| {
            let read_copy = |(_, parcel): &(usize, Arc<Parcel>)| {
                let path = parcel.name.path(&parcel.manifest);
                let read = read(parcel.held.size, &|span| member.medium.read_span(&path, span));
                read.inspect_err(|_| _ = member.inspect(&parcel.name)).ok()
            };
            Ok(copies.iter().filter(|copy| copy.0 == store).find_map(read_copy).ok_or(io::ErrorKind::NotFound)?)
        };
        let Some((store, bytes)) = self.stores.ask_in_turn(order.clone(), Wait::SPAN, read_from) else {
            self.latest.lock().take();
            return Err(Failure::NoCopy);
        };
        if store != order[0] {
            *self.favoured.lock() = Some((store, Instant::now()));
        }
        Ok(bytes)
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
        let sources = |all: &[(usize, Arc<Listing>)]| Vec::from_iter(all.iter().map(|(_, it)| Arc::as_ptr(it)));
        let same = self.latest.lock().clone().filter(|last| sources(&last.listings) == sources(&listings));
        let found = same.map_or_else(|| merge(&listings).into(), |last| last.found.clone());
        Ok(self.latest.lock().insert(Arc::new(Look { begun, listings, found })).clone())
    }
}

fn merge(listings: &[(usize, Arc<Listing>)]) -> HashMap<UploadId, Copies> {
    let mut found = HashMap::<_, Copies>::new();
    for (store, listing) in listings {
        listing
            .parcels
            .iter()
            .for_each(|parcel| found.entry(parcel.held.file).or_default().push((*store, parcel.clone())));
    }
    found
}
