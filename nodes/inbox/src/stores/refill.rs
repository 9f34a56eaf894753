//! Giving a store what it lacks, and reading its copies through to find damage.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Instant;

use alibi_protocol::upload::MAX_FILE_BYTES;
use parking_lot::Mutex;

use super::calls::Wait;
use super::dates::Date;
use super::member::Member;
use super::survey::Want;
use super::{Stores, Survey};
use crate::item::{ADOPTED, Name};

/// Copies that are made side by side share the disk's syncs.
const COPIERS: usize = 8;

/// What came of refilling one store.
#[derive(Default)]
pub(super) struct Filled {
    pub copied: u64,
    pub failed: u64,
}

/// How much an inspection read.
pub(super) struct Work {
    pub items: u64,
    pub bytes: u64,
}

impl Stores {
    pub(super) fn inspect(&self, survey: &Survey, index: usize) -> Work {
        if survey.0[index].is_ok() {
            self.0[index].medium.tidy();
            // What fails now is left to the next inspection.
            super::released::remove_attempts(&self.0[index]).ok();
        }
        self.inspect_those(survey, index, |_| true)
    }

    /// A store may have failed to give a copy only for a moment, and a power cut may have spoilt a new one.
    pub(super) fn inspect_doubtful(&self, survey: &Survey, index: usize, now: Instant) -> Work {
        let doubtful = self.0[index].doubtful(now);
        self.inspect_those(survey, index, |name| doubtful.contains(name))
    }

    fn inspect_those(&self, survey: &Survey, index: usize, is_due: impl Fn(&&Name) -> bool) -> Work {
        let kept = survey.0[index].iter().flat_map(|stock| {
            stock.recorded.iter().filter(|name| stock.present.contains(name) || !stock.removed.contains(name))
        });
        let sizes = kept.filter(is_due).map(|name| self.0[index].inspect(name));
        sizes.fold(Work { items: 0, bytes: 0 }, |sum, size| Work { items: sum.items + 1, bytes: sum.bytes + size })
    }

    pub(super) fn refill(&self, muster: &Survey, index: usize) {
        let (store, filled) = (&self.0[index].label, self.give(muster, index, muster.wants(index)));
        if filled.copied > 0 {
            tracing::info!(store, items = filled.copied, "refilled a store");
        }
        if let Err(error) = self.mark_if_caught_up(muster, index).and_then(|()| self.note_mounts(index)) {
            tracing::warn!(store, %error, "cannot mark a store");
        }
    }

    pub(super) fn give(&self, survey: &Survey, index: usize, wants: BTreeSet<Want>) -> Filled {
        let (member, Ok(stock)) = (&self.0[index], &survey.0[index]) else { return Filled::default() };
        let give = |want: Want| match &want {
            // It has come since the survey.
            Want::Copy(name) if !stock.recorded.contains(name) && member.has_got(name) => Ok(0),
            Want::Copy(name) => {
                let stored = if stock.has_copy(name) { member.stored_date(name)? } else { 0 };
                self.bring(survey, name, member, stored)?;
                if stock.removed.contains(name) {
                    member.forget_removal(name)?;
                } else {
                    member.heed_removal(name)?;
                }
                Ok(1)
            }
            Want::NoteOfRemoval(name) | Want::Removal(name) => {
                member.note_removal(name)?;
                if matches!(want, Want::Removal(_)) {
                    member.heed_removal(name)?;
                }
                // It says when that was, and whose parcel.
                let record = self.last_removal(survey, self.0.len(), name);
                record.map_or(Ok(()), |record| member.date_removal(name, record)).map(|()| 0)
            }
        };
        let tally = Mutex::new((Filled::default(), None));
        let give_all = |wants: Vec<Want>| {
            let (copiers, wants) = (COPIERS.min(wants.len()), Mutex::new(wants.into_iter()));
            let copy = || {
                for given in std::iter::from_fn(|| wants.lock().next()).map(give) {
                    let (filled, first_error) = &mut *tally.lock();
                    match given {
                        Ok(copies) => filled.copied += copies,
                        Err(error) => {
                            // A store that has hung would hold up each of the rest, and the next survey leaves it out.
                            let given_up =
                                if error.kind() == ErrorKind::TimedOut { wants.lock().by_ref().count() } else { 0 };
                            filled.failed += 1 + given_up as u64;
                            first_error.get_or_insert(error);
                        }
                    }
                }
            };
            std::thread::scope(|scope| (0..copiers).for_each(|_| drop(scope.spawn(copy))));
        };
        // These stand for other items, so a store must not have them without those.
        let (adoptions, rest) =
            wants.into_iter().partition(|want| matches!(want, Want::Copy(name) if name.is(ADOPTED)));
        give_all(rest);
        if tally.lock().0.failed == 0 {
            give_all(adoptions);
        }
        let (filled, first_error) = tally.into_inner();
        if let Some(error) = first_error {
            tracing::warn!(store = member.label, items = filled.failed, %error, "cannot refill a store");
        }
        filled
    }

    /// The new copy is dated no earlier than `stored`.
    fn bring(&self, survey: &Survey, name: &Name, to: &Arc<Member>, stored: Date) -> io::Result<()> {
        let mut outcome = Err(ErrorKind::NotFound.into());
        let has_it = |&index: &usize| survey.0[index].as_ref().is_ok_and(|stock| stock.has_copy(name));
        let mut sources = Vec::from_iter(self.all().filter(has_it));
        sources.sort_by_cached_key(|&index| self.0[index].slow_for());
        for from in sources {
            let (name, to) = (name.clone(), to.clone());
            outcome =
                self.ask_one(from, Wait::READING.for_bytes(MAX_FILE_BYTES), move |from| copy(&name, from, &to, stored));
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}

/// A source that fails is inspected, so that its copy counts no longer.
fn copy(name: &Name, from: &Member, to: &Member, stored: Date) -> io::Result<()> {
    let source = from.read_dated(name).and_then(|it| Ok((from.medium.open(&name.path(&it.manifest))?, it)));
    let source = source.map_err(|why| io::Error::new(ErrorKind::InvalidData, why));
    let copied = source.and_then(|(source, it)| to.put_as_of(name, &it.manifest, it.stored.max(stored), source));
    if copied.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData) {
        from.inspect(name);
    }
    copied
}
