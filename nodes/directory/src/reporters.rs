//! The table of reporters and invitations, which only the directory holds.
//!
//! It can have millions of rows, so no save and no reply holds it. Its changes gather in an open [`Page`], and a full
//! page is sealed: appended to a file, and never written again. Replicas, backups and the operator's folder each fetch
//! only the pages that they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use alibi_base::{Hash, PublicKey, codec};
use alibi_records::roster::{Member, Role};
use alibi_replica::Files;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

const FILE: &str = "reporters-1";
/// The open page is in every save, and is sealed once it has this many changes.
const FULL_PAGE: usize = 8192;
/// More changes than this at once make several pages, so that each fits in a reply.
const LARGEST_PAGE: usize = 65_536;

/// What is kept of a member who is [a reporter or invited to be one](Role::is_reporter).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Row {
    name: Box<str>,
    has_joined: bool,
}

/// Some changes to the table.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// `None` takes out a row of an earlier page.
    rows: BTreeMap<PublicKey, Option<Row>>,
    /// An id for each invitation that was used, so that a directory which has lost a joining is known by the lack.
    pub joinings: BTreeSet<u64>,
}

/// All the table's pages.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Book {
    /// The hashes of their bytes, the oldest first.
    pub sealed: Vec<Hash>,
    pub open: Page,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headcount {
    pub reporters: usize,
    pub invitations: usize,
}

/// What some pages add up to.
#[derive(Default)]
pub struct Table {
    /// By the first byte of the key. One map would hold up the replica for a second each time that it grew.
    rows: BTreeMap<u8, HashMap<PublicKey, Row>>,
    joinings: HashSet<u64>,
    headcount: Headcount,
}

/// The table, and where its pages are.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reporters {
    book: Book,
    /// Where each sealed page lies in the file.
    places: Vec<Range<u64>>,
    #[serde(skip)]
    table: Table,
}

impl Row {
    fn member(&self, key: PublicKey) -> Member {
        Member { key, name: (*self.name).into(), role: if self.has_joined { Role::Client } else { Role::Invitation } }
    }
}

impl Page {
    pub fn hash(bytes: &[u8]) -> Hash {
        Hash::of_parts(&[bytes])
    }
}

impl Headcount {
    fn of(&mut self, row: &Row) -> &mut usize {
        if row.has_joined { &mut self.reporters } else { &mut self.invitations }
    }
}

impl Table {
    /// Takes the next page.
    pub fn turn(&mut self, Page { rows, joinings }: Page) {
        rows.into_iter().for_each(|(key, row)| self.set(key, row));
        self.joinings.extend(joinings);
    }

    pub fn get(&self, key: &PublicKey) -> Option<Member> {
        Some(self.rows.get(&key.0[0])?.get(key)?.member(*key))
    }

    /// In no order.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        (0..=u8::MAX).flat_map(|first| self.starting_with(first, |_, _| true))
    }

    /// Those whose keys have this first byte, and whose key and name are `wanted`.
    pub(crate) fn starting_with(
        &self,
        first: u8,
        wanted: impl Fn(&PublicKey, &str) -> bool,
    ) -> impl Iterator<Item = Member> {
        let rows = self.rows.get(&first).into_iter().flatten();
        rows.filter(move |(key, row)| wanted(key, &row.name)).map(|(key, row)| row.member(*key))
    }

    /// Every `wanted` member of a table that `lend` shows for a moment at a time, so that commands are applied between.
    ///
    /// A reporter who joins meanwhile may move from a part that is yet to come to one that is done. She joins only once,
    /// so one of two passes finds her. It may find her spent invitation, and an order that names that is refused.
    pub(crate) fn search<E>(
        mut lend: impl FnMut(&mut dyn FnMut(&Self)) -> Result<(), E>,
        wanted: impl Fn(&PublicKey, &str) -> bool,
    ) -> Result<Vec<Member>, E> {
        let (mut found, mut joined) = (BTreeMap::new(), BTreeSet::new());
        for _pass in 0..2 {
            for first in 0..=u8::MAX {
                lend(&mut |table| {
                    joined.insert(table.joinings.len());
                    found.extend(table.starting_with(first, &wanted).map(|member| (member.key, member)));
                })?;
            }
            if joined.len() == 1 {
                break;
            }
        }
        Ok(found.into_values().collect())
    }

    pub(crate) fn joinings(&self) -> &HashSet<u64> {
        &self.joinings
    }

    pub(crate) fn headcount(&self) -> Headcount {
        self.headcount
    }

    fn set(&mut self, key: PublicKey, row: Option<Row>) {
        row.iter().for_each(|new| *self.headcount.of(new) += 1);
        let rows = self.rows.entry(key.0[0]).or_default();
        let old = match row {
            Some(row) => rows.insert(key, row),
            None => rows.remove(&key),
        };
        old.iter().for_each(|old| *self.headcount.of(old) -= 1);
    }
}

impl Reporters {
    /// Completes one that was read from a save.
    pub fn with_pages(mut self, files: &Files) -> io::Result<Self> {
        for place in &self.places {
            self.table.turn(codec::decode(&read_page(files, place)?).map_err(io::Error::other)?);
        }
        self.table.turn(self.book.open.clone());
        Ok(self)
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    pub fn place_of(&self, page: &Hash) -> Option<Range<u64>> {
        Some(self.places[self.book.sealed.iter().position(|hash| hash == page)?].clone())
    }

    pub fn insert(&mut self, Member { key, name, role }: Member) {
        let row = Row { name: name.into(), has_joined: role == Role::Client };
        self.book.open.rows.insert(key, Some(row.clone()));
        self.table.set(key, Some(row));
    }

    /// Returns whether the key was there.
    pub fn remove(&mut self, key: PublicKey) -> bool {
        let was_there = self.table.get(&key).is_some();
        if was_there {
            self.table.set(key, None);
            // Replicas that were upgraded from saves of different moments must seal the same first page.
            match self.book.sealed.is_empty() {
                true => self.book.open.rows.remove(&key),
                false => self.book.open.rows.insert(key, None),
            };
        }
        was_there
    }

    /// Returns whether it is new.
    pub fn note_joining(&mut self, id: u64) -> bool {
        self.table.joinings.insert(id) && self.book.open.joinings.insert(id)
    }

    /// Returns whether the open page was full.
    pub fn seal_if_full(&mut self, files: &Files) -> bool {
        let longest = self.book.open.rows.len().max(self.book.open.joinings.len());
        if longest < FULL_PAGE {
            return false;
        }
        let Page { rows, joinings } = std::mem::take(&mut self.book.open);
        let (rows, joinings) = (&mut rows.into_iter(), &mut joinings.into_iter());
        for _ in 0..longest.div_ceil(LARGEST_PAGE) {
            let page =
                Page { rows: rows.take(LARGEST_PAGE).collect(), joinings: joinings.take(LARGEST_PAGE).collect() };
            let bytes = codec::encode(&page);
            let start = files.append(FILE, &bytes);
            self.places.push(start..start + bytes.len() as u64);
            self.book.sealed.push(Page::hash(&bytes));
        }
        true
    }
}

pub(crate) fn read_page(files: &Files, place: &Range<u64>) -> io::Result<Vec<u8>> {
    files.read(FILE, place.start, (place.end - place.start) as usize)
}

#[cfg(test)]
mod tests;
