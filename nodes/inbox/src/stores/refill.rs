//! Giving each store what it lacks, and reading its copies through to find damage.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::member::Member;
use super::survey::Want;
use super::{Stores, Survey};
use crate::item::Name;

const SURVEY_GAP: Duration = Duration::from_secs(2);
const INSPECTION_GAP: Duration = Duration::from_secs(10);
/// A pause is at least this many times as long as the work before it, so that a large inbox is not kept busy.
const SURVEY_REST: u32 = 20;
const INSPECTION_REST: u32 = 100;
/// Copies that are made side by side share the disk's syncs.
const COPIERS: usize = 8;

/// What came of refilling one store.
#[derive(Default)]
pub(super) struct Filled {
    pub copied: u64,
    pub failed: u64,
}

/// One kind of work on one store, of which one runs at a time.
#[derive(Default)]
struct Chore {
    running: Option<JoinHandle<Instant>>,
    due: Option<Instant>,
}

impl Chore {
    /// The work returns when it should be done again.
    fn start_if_due(&mut self, work: impl FnOnce() -> Instant + Send + 'static) {
        if let Some(ended) = self.running.take_if(|running| running.is_finished()) {
            self.due = ended.join().ok();
        }
        if self.running.is_none() && self.due.is_none_or(|due| due <= Instant::now()) {
            self.running = std::thread::Builder::new().spawn(work).ok();
        }
    }
}

impl Stores {
    /// Looks after the stores for as long as it is awaited.
    pub async fn tend(self) -> Infallible {
        let stores = self.clone();
        spawn_blocking(move || stores.adopt().inspect_err(|error| tracing::warn!(%error, "cannot record older items")));
        if self.0.len() == 1 {
            return std::future::pending().await;
        }
        let mut chores = Vec::from_iter(self.0.iter().map(|_| (Chore::default(), Chore::default(), true)));
        loop {
            let (began, stores) = (Instant::now(), self.clone());
            let survey = Arc::new(spawn_blocking(move || stores.survey()).await.expect("it does not panic"));
            for (index, (refill, inspection, answered)) in chores.iter_mut().enumerate() {
                let store = &self.0[index].label;
                match (&survey.0[index], std::mem::replace(answered, survey.0[index].is_ok())) {
                    (Err(error), true) => tracing::warn!(store, %error, "a store cannot be read"),
                    (Ok(_), false) => tracing::info!(store, "a store is back"),
                    _ => {}
                }
                metrics::gauge!("alibi_inbox_store_up", "store" => (index + 1).to_string()).set(u8::from(*answered));
                if *answered {
                    let (stores, seen) = (self.clone(), survey.clone());
                    refill.start_if_due(move || {
                        let items = stores.refill(&seen, index).copied;
                        if items > 0 {
                            tracing::info!(store = stores.0[index].label, items, "refilled a store");
                        }
                        Instant::now()
                    });
                    let (stores, seen) = (self.clone(), survey.clone());
                    inspection.start_if_due(move || {
                        let began = Instant::now();
                        stores.inspect(&seen, index);
                        Instant::now() + INSPECTION_GAP.max(began.elapsed() * INSPECTION_REST)
                    });
                }
            }
            // Waiting for a silent store is no work.
            let worked =
                began.elapsed().saturating_sub(super::PATIENCE * u32::from(survey.0.iter().any(Result::is_err)));
            tokio::time::sleep(SURVEY_GAP.max(worked * SURVEY_REST)).await;
        }
    }

    pub(super) fn inspect(&self, survey: &Survey, index: usize) {
        let member = &self.0[index];
        member.medium.tidy();
        survey.0[index].iter().flat_map(|stock| &stock.recorded).for_each(|name| _ = member.inspect(name));
    }

    pub(super) fn refill(&self, survey: &Survey, index: usize) -> Filled {
        let (member, wants) = (&self.0[index], survey.wants(index));
        let is_unrecorded = |name: &Name| survey.0[index].as_ref().is_ok_and(|stock| !stock.recorded.contains(name));
        let give = |want: Want| match &want {
            // It has come since the survey, and an editor may have taken it already.
            Want::Copy(name) if is_unrecorded(name) && member.has_got(name) => Ok(0),
            Want::Copy(name) => self.bring(survey, name, member).map(|()| 1),
            Want::WordThatItWasTaken(name) => member.record_taken(name).map(|()| 0),
        };
        let (copiers, wants) = (COPIERS.min(wants.len()), Mutex::new(wants.into_iter()));
        let tally = Mutex::new((Filled::default(), None));
        let copy = || {
            for given in std::iter::from_fn(|| wants.lock().next()).map(give) {
                let (filled, first_error) = &mut *tally.lock();
                match given {
                    Ok(copies) => filled.copied += copies,
                    Err(error) => {
                        filled.failed += 1;
                        first_error.get_or_insert(error);
                    }
                }
            }
        };
        std::thread::scope(|scope| (0..copiers).for_each(|_| drop(scope.spawn(copy))));
        let (filled, first_error) = tally.into_inner();
        if let Some(error) = first_error {
            tracing::warn!(store = member.label, items = filled.failed, %error, "cannot refill a store");
        }
        filled
    }

    fn bring(&self, survey: &Survey, name: &Name, to: &Member) -> io::Result<()> {
        let mut outcome = Err(ErrorKind::NotFound.into());
        for (from, _) in self.0.iter().zip(&survey.0).filter(|(_, it)| it.as_ref().is_ok_and(|it| it.has_copy(name))) {
            let manifest = from.read_record(name);
            outcome = manifest.and_then(|manifest| to.put(name, &manifest, from.medium.open(&name.path(&manifest))?));
            match &outcome {
                Ok(()) => break,
                Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => {
                    from.inspect(name)
                }
                Err(_) => continue,
            };
        }
        outcome
    }
}
