//! Finding and reading the parcels among the stores' files.
//!
//! Nothing but the stores says what there is. A file's record never changes, so each is read only once.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_protocol::mail::{Failure, Held, Kind, Label, SPAN_BYTES, editors_file};
use alibi_protocol::upload::{Manifest, UploadId};
use parking_lot::Mutex;

use super::Stores;
use crate::item::Name;

/// For one store to give a span, before the next is asked.
const READING: Duration = Duration::from_secs(10);
/// For a store to give the records that are new, or to read a copy through.
const LONG_READING: Duration = Duration::from_secs(600);

pub struct Parcels {
    stores: Stores,
    /// Every file met so far. Looks at the stores take turns by this lock.
    known: Mutex<HashMap<UploadId, Option<Arc<Parcel>>>>,
    latest: Mutex<Option<Arc<Look>>>,
}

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
        Self { stores, known: Mutex::default(), latest: Mutex::default() }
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
            self.ask_one(holder, READING, move |member| member.medium.read_span(&path, span.clone()).ok())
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
        let (asked, mut known) = (Instant::now(), self.known.lock());
        if let Some(look) = self.latest.lock().clone().filter(|look| look.begun > asked) {
            return Ok(look);
        }
        let (begun, survey) = (Instant::now(), self.stores.survey());
        let (mut found, mut read) = (HashMap::<_, (_, Vec<_>)>::new(), 0);
        for (index, stock) in survey.0.iter().enumerate() {
            let Ok(stock) = stock else { continue };
            let files = Vec::from_iter(stock.recorded.iter().filter(|it| stock.has_copy(it)).filter_map(Name::file));
            let unmet = Vec::from_iter(files.iter().copied().filter(|file| !known.contains_key(file)));
            let Some(records) = self.records(index, unmet) else { continue };
            known.extend(records.into_iter().map(|(file, manifest)| (file, Parcel::of(file, manifest))));
            for parcel in files.iter().filter_map(|file| known.get(file)?.clone()) {
                found.entry(parcel.held.file).or_insert((parcel, Vec::new())).1.push(index);
            }
            read += 1;
        }
        if read < self.stores.majority() {
            return Err(Failure::StoresUnread);
        }
        Ok(self.latest.lock().insert(Arc::new(Look { begun, found })).clone())
    }

    /// `None` if the store fails. A record that is damaged only leaves its copy out.
    fn records(&self, store: usize, files: Vec<UploadId>) -> Option<Vec<(UploadId, Manifest)>> {
        if files.is_empty() {
            return Some(Vec::new());
        }
        self.ask_one(store, LONG_READING, move |member| {
            let record = |file: &UploadId| match member.read_record(&Name::of_file(*file)) {
                Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => None,
                read => Some(read.ok().map(|manifest| (*file, manifest))),
            };
            files.iter().filter_map(record).collect()
        })
    }

    fn ask_one<T: Send + 'static>(
        &self,
        store: usize,
        limit: Duration,
        work: impl Fn(&super::Member) -> Option<T> + Send + Sync + 'static,
    ) -> Option<T> {
        let mut answers = self.stores.ask(limit, move |index, member| Ok((index == store).then(|| work(member))));
        answers.swap_remove(store).ok().flatten().flatten()
    }
}
