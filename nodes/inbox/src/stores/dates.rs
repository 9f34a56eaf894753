//! Telling a copy from before a removal from one that was stored since.
//!
//! Empty stores take a removed file again under its first name, so a copy and a note of one name may have come in either
//! order. Each record therefore says when its item was stored, or removed, and a refill passes that on. A removal is dated
//! after every copy that it finds, whatever the clocks say. Earlier releases take the date for a comment, and wrote none.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::SystemTime;

use alibi_protocol::upload::Manifest;

use super::calls::Wait;
use super::member::KEPT;
use super::released::RECORD_END;
use super::stock::Holding;
use super::{Member, Stores, Survey};
use crate::item::Name;
use crate::partial::unless_gone;

const STORED: &str = "# stored ";
const REMOVED: &str = "# removed ";
const AT_ONCE: usize = 64;

/// In microseconds since 1970.
pub type Date = u64;

pub fn now() -> Date {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Date
}

#[derive(Clone)]
pub struct Record {
    pub manifest: Manifest,
    /// Nought if an earlier release stored it.
    pub stored: Date,
    pub removed: Option<Date>,
}

impl Member {
    pub fn read_dated(&self, name: &Name) -> io::Result<Record> {
        let bytes = self.read_small(&format!("{KEPT}/{name}"))?;
        let manifest = toml::from_slice(&bytes).map_err(|why| io::Error::new(ErrorKind::InvalidData, why))?;
        // A file's name comes first, and may have such lines too.
        let text = String::from_utf8_lossy(&bytes);
        let date = |word| {
            text.lines()
                .rev()
                .take_while(|line| line.starts_with('#'))
                .find_map(|it| it.strip_prefix(word)?.parse().ok())
        };
        Ok(Record { manifest, stored: date(STORED).unwrap_or(0), removed: date(REMOVED) })
    }

    /// Nought if it has no record, or a damaged one.
    pub fn stored_date(&self, name: &Name) -> io::Result<Date> {
        match unless_gone(self.read_dated(name)) {
            Err(why) if self.is_to_blame(&why) => Ok(0),
            read => Ok(read?.map_or(0, |record| record.stored)),
        }
    }

    /// Passes on the record of a removal, but keeps the date of a copy that has come since.
    ///
    /// Call this after the note is written: a copy that comes later still then heeds that.
    pub fn date_removal(&self, name: &Name, record: Record) -> io::Result<()> {
        self.write_dated(name, &Record { stored: record.stored.max(self.stored_date(name)?), ..record })
    }

    pub fn write_dated(&self, name: &Name, Record { manifest, stored, removed }: &Record) -> io::Result<()> {
        let manifest = toml::to_string(manifest).map_err(io::Error::other)?;
        let removed = removed.map_or(String::new(), |date| format!("{REMOVED}{date}\n"));
        self.medium
            .write(&format!("{KEPT}/{name}"), format!("{manifest}{STORED}{stored}\n{removed}{RECORD_END}").as_bytes())
    }
}

impl Stores {
    /// The item's records in those of the first so many stores that hold it so. It fails if one cannot be read.
    pub(super) fn records(
        &self,
        survey: &Survey,
        stores: usize,
        name: &Name,
        holding: Holding,
    ) -> io::Result<Vec<Record>> {
        let has_it = |&index: &usize| {
            survey.0[index].as_ref().is_ok_and(|stock| stock.holding(name) == holding && stock.recorded.contains(name))
        };
        let (holders, name) = (Vec::from_iter((0..stores).filter(has_it)), name.clone());
        self.start(holders, Wait::SPAN, move |_, member| member.read_dated(&name)).map(|(_, record)| record).collect()
    }

    /// When the first so many stores last took the item. `None` if that is not known.
    pub(super) fn last_stored(&self, survey: &Survey, stores: usize, name: &Name) -> Option<Date> {
        self.records(survey, stores, name, Holding::Copy).ok()?.iter().map(|record| record.stored).max()
    }

    /// The record of its last removal from them, likewise.
    pub(super) fn last_removal(&self, survey: &Survey, stores: usize, name: &Name) -> Option<Record> {
        self.records(survey, stores, name, Holding::Removed).ok()?.into_iter().max_by_key(|record| record.removed)
    }

    /// Gives each copy in one store the date of its twin in another, if that is later. A twin that cannot be read has none.
    pub(super) fn pass_on_dates(&self, survey: &Survey, from: usize, to: usize) -> io::Result<()> {
        let (Ok(source), Ok(target)) = (&survey.0[from], &survey.0[to]) else { return Ok(()) };
        for some in Vec::from_iter(target.copies().filter(|name| source.has_copy(name)).cloned()).chunks(AT_ONCE) {
            let (some, source) = (some.to_vec(), self.0[from].clone());
            self.ask_one(to, Wait::WRITING, move |target| {
                for name in &some {
                    if let (Ok(twin), Ok(own)) = (source.read_dated(name), target.read_dated(name))
                        && twin.stored > own.stored
                    {
                        target.write_dated(name, &Record { stored: twin.stored, ..own })?;
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Finds the items of which the first so many stores have only copies from before a removal. All must have been read.
    pub(super) fn date_removals(&self, mut survey: Survey, stores: usize) -> Survey {
        let Some(stocks) = survey.0[..stores].iter().map(|stock| stock.as_ref().ok()).collect::<Option<Vec<_>>>()
        else {
            return survey;
        };
        let mut outdated = BTreeSet::from_iter(stocks.iter().flat_map(|stock| stock.removed.iter().cloned()));
        outdated.retain(|name| {
            self.last_stored(&survey, stores, name)
                .is_some_and(|stored| self.last_removal(&survey, stores, name).and_then(|it| it.removed) > Some(stored))
        });
        survey.1 = outdated;
        survey
    }
}
