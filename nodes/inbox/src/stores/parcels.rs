//! Finding and reading the parcels among the stores' files.
//!
//! Nothing but the stores says what there is. A file's record never changes, so each is read only once.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_protocol::mail::{Failure, Held, Kind, Label, SPAN_BYTES, editors_file};
use alibi_protocol::upload::{Manifest, UploadId};
use parking_lot::Mutex;

use super::{Member, Stores};
use crate::item::Name;

/// For one store to give a span, before the next is asked.
const READING: Duration = Duration::from_secs(10);
/// For a store to give the records that are new, or to read a copy through.
const LONG_READING: Duration = Duration::from_secs(600);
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
type Known = Mutex<HashMap<UploadId, Option<Arc<Parcel>>>>;

struct Parcel {
    held: Held,
    manifest: Manifest,
}

struct Look {
    begun: Instant,
    /// Each with the stores that have a copy.
    found: HashMap<UploadId, (Arc<Parcel>, Vec<usize>)>,
}

impl Parcel {
    fn of(file: UploadId, manifest: Manifest) -> Option<Arc<Self>> {
        let label =
            Label::parse(&manifest.name).filter(|it| it.kind == Kind::Item || file == editors_file(&manifest))?;
        Some(Arc::new(Self { held: Held { label, file, size: manifest.size }, manifest }))
    }
}

impl Parcels {
    pub fn new(stores: Stores) -> Self {
        Self { stores, known: Arc::default(), turn: Mutex::default(), latest: Mutex::default() }
    }

    pub fn list(&self, is_wanted: impl Fn(&Label) -> bool) -> Result<Vec<Held>, Failure> {
        let look = self.look()?;
        Ok(look.found.values().map(|(parcel, _)| parcel.held).filter(|held| is_wanted(&held.label)).collect())
    }

    /// The reader checks the bytes, by the parcel's seal.
    pub fn read(&self, file: UploadId, offset: u64) -> Result<Vec<u8>, Failure> {
        let (parcel, holders) = self.find(file)?;
        let (path, size) = (Name::of_file(file).path(&parcel.manifest), parcel.held.size);
        let span = offset.min(size)..offset.saturating_add(SPAN_BYTES).min(size);
        let read_from = |holder| {
            let (path, span) = (path.clone(), span.clone());
            let read = move |store, member: &Member| match store == holder {
                true => member
                    .medium
                    .read_span(&path, span.clone())
                    .inspect_err(|_| _ = member.inspect(&Name::of_file(file))),
                false => Ok(Vec::new()),
            };
            self.stores.ask(READING, read).swap_remove(holder).ok()
        };
        holders.into_iter().find_map(read_from).ok_or_else(|| {
            self.latest.lock().take();
            Failure::NoCopy
        })
    }

    pub fn inspect(&self, file: UploadId) -> Result<(), Failure> {
        let (_, holders) = self.find(file)?;
        let name = Name::of_file(file);
        self.stores.ask(LONG_READING, move |index, member| Ok(holders.contains(&index) && member.inspect(&name)));
        self.look().map(drop)
    }

    fn find(&self, file: UploadId) -> Result<(Arc<Parcel>, Vec<usize>), Failure> {
        let lately = self.latest.lock().as_ref().and_then(|look| look.found.get(&file).cloned());
        lately.map_or_else(|| self.look()?.found.get(&file).cloned().ok_or(Failure::NoCopy), Ok)
    }

    /// A look at a majority of the stores that begins after this call does. Those who wait together share one.
    fn look(&self) -> Result<Arc<Look>, Failure> {
        let (asked, _turn) = (Instant::now(), self.turn.try_lock_for(LONG_READING).ok_or(Failure::StoresUnread)?);
        if let Some(look) = self.latest.lock().clone().filter(|look| look.begun > asked) {
            return Ok(look);
        }
        let (begun, known) = (Instant::now(), self.known.clone());
        let listings = self.stores.start(move |_, member| parcels_in(member, &known));
        let (mut found, mut read, mut until) = (HashMap::<_, (_, Vec<_>)>::new(), 0, begun + LONG_READING);
        while let Ok((store, listing)) = listings.recv_timeout(until.saturating_duration_since(Instant::now())) {
            let Ok(parcels) = listing else { continue };
            for parcel in parcels {
                found.entry(parcel.held.file).or_insert((parcel, Vec::new())).1.push(store);
            }
            read += 1;
            if read == self.stores.majority() {
                until = Instant::now() + STRAGGLING.max(begun.elapsed());
            }
        }
        if read < self.stores.majority() {
            return Err(Failure::StoresUnread);
        }
        found.values_mut().for_each(|(_, holders)| holders.sort());
        Ok(self.latest.lock().insert(Arc::new(Look { begun, found })).clone())
    }
}

/// A record that is damaged only leaves its copy out.
fn parcels_in(member: &Member, known: &Known) -> io::Result<Vec<Arc<Parcel>>> {
    let (stock, mut parcels) = (member.take_stock(false)?, Vec::new());
    for file in stock.recorded.iter().filter(|name| stock.has_copy(name)).filter_map(Name::file) {
        // The lock is not held while a store is read, since that may hang.
        let is_known = known.lock().contains_key(&file);
        if !is_known {
            match member.read_record(&Name::of_file(file)) {
                Ok(manifest) => known.lock().insert(file, Parcel::of(file, manifest)),
                Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => continue,
                Err(error) => return Err(error),
            };
        }
        parcels.extend(known.lock()[&file].clone());
    }
    Ok(parcels)
}
