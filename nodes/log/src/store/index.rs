//! A sealed segment's index, in `N.index`: where each session's records lie, by story, reporter and id.
//!
//! It only says which tiles to read. Labels are kept as they were typed, and the filter itself judges each label and
//! each session, so a change to how stories are compared needs no new index.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use alibi_base::{Hash, codec};
use alibi_records::receipts::{Context, Session};
use alibi_replica::Files;
use foldhash::HashSet;
use serde::de::DeserializeOwned;

use super::parts::{Part, assemble};
use super::places::{Entry, Places, Taken};
use super::{Cached, Dictionaries, Records, Segment, Source, invalid};
use crate::Filter;

/// The file begins with the offset of each of these, and of its own end.
#[derive(Clone, Copy)]
enum Section {
    /// Each label, with the rows of its sessions.
    Stories,
    /// One for each session, in the order of their labels: the starts of its client's key and its id, and the offset of
    /// its entry.
    Rows,
    Entries,
    /// For each part: the offset at which it ends, and its place among the hashes if it is a context.
    Parts,
    Hashes,
}

const SECTIONS: usize = Section::Hashes as usize + 1;
const KEY_BYTES: usize = 6;
const ROW_BYTES: usize = 2 * KEY_BYTES + size_of::<u32>();

type Stories = Vec<(Option<String>, Range<usize>)>;

/// Every replica would make the same bytes of the same segment.
pub fn build(files: &Files, segment: &Segment) -> io::Result<Vec<u8>> {
    let dictionary = Dictionaries::default().get(files, segment)?;
    let [mut stories, mut rows, mut entries, mut parts, mut hashes]: [Vec<u8>; SECTIONS] = Default::default();
    for (number, (part, end)) in (0..).zip(dictionary.parts()) {
        parts.extend([end, (hashes.len() / size_of::<Hash>()) as u32].iter().flat_map(|it| it.to_le_bytes()));
        if matches!(part, Part::Context { .. } | Part::Released { .. }) {
            hashes.extend(dictionary.hash(number)?.0);
        }
    }
    let (mut places, all) = (Places::default(), Filter::default());
    places.catch_up(&Records::new(files, segment), &dictionary)?;

    let mut sessions = Vec::from_iter(places.entries(&dictionary, &all));
    sessions.sort_by_key(|(session, _)| &session.story);
    let mut labels = BTreeMap::new();
    for (row, (session, entry)) in sessions.into_iter().enumerate() {
        labels.entry(session.story.clone()).or_insert(row..row).end += 1;
        rows.extend([key(&session.client.0), key(&session.id().0)].as_flattened());
        rows.extend((entries.len() as u32).to_le_bytes());
        codec::encode_into(&mut entries, entry);
    }
    codec::encode_into(&mut stories, &Stories::from_iter(labels));

    let (sections, mut index) = ([stories, rows, entries, parts, hashes], Vec::new());
    let mut offset = (SECTIONS + 1) * size_of::<u32>();
    for len in sections.iter().map(Vec::len).chain([0]) {
        index.extend((offset as u32).to_le_bytes());
        offset += len;
    }
    index.extend(sections.concat());
    Ok(index)
}

fn key(bytes: &[u8]) -> [u8; KEY_BYTES] {
    *bytes.first_chunk().expect("keys and ids are longer")
}

/// Threads may share it.
pub struct Index {
    index: Cached,
    parts: Cached,
    offsets: [u64; SECTIONS + 1],
    leaves: Range<u64>,
}

impl Index {
    pub fn open(files: &Source, segment: &Segment) -> io::Result<Self> {
        let (index, mut offsets) = (Cached::new(files, segment.index_file(), segment.index_bytes), [0; SECTIONS + 1]);
        for (place, offset) in (0..).zip(&mut offsets) {
            *offset = index.number(0, place)?;
        }
        let parts = Cached::new(files, segment.parts_file(), segment.parts_bytes);
        Ok(Self { index, parts, offsets, leaves: segment.leaves.clone() })
    }

    /// Those of the sessions that the filter may take.
    pub fn rows(&self, filter: &Filter) -> io::Result<Vec<usize>> {
        let clients: Option<HashSet<_>> = filter.clients.as_ref().map(|all| all.iter().map(|it| key(&it.0)).collect());
        let ids: Option<HashSet<_>> = filter.sessions.as_ref().map(|all| all.iter().map(|it| key(&it.0)).collect());
        let may_take = |keys: &Option<HashSet<_>>, key| keys.as_ref().is_none_or(|keys| keys.contains(&key));
        let (filter, mut stories) = (filter.matcher(), decode::<Stories>(&self.index, self.section(Section::Stories))?);
        stories.retain(|(story, _)| filter.takes_story(story.as_deref()));
        self.index.fetch(stories.iter().map(|(_, rows)| self.row_at(rows.start)..self.row_at(rows.end + 1)))?;
        let mut rows = Vec::new();
        for row in stories.into_iter().flat_map(|(_, rows)| rows) {
            let keys = self.index.read(self.row_at(row), ROW_BYTES)?;
            rows.extend((may_take(&clients, key(&keys)) && may_take(&ids, key(&keys[KEY_BYTES..]))).then_some(row));
        }
        Ok(rows)
    }

    fn row_at(&self, row: usize) -> u64 {
        self.section(Section::Rows).start + (row * ROW_BYTES) as u64
    }

    fn entries(&self, rows: Vec<usize>) -> io::Result<Vec<Entry>> {
        let [rows_at, entries_at] = [Section::Rows, Section::Entries].map(|section| self.section(section));
        let entry_at = |row: usize| match self.row_at(row) < rows_at.end {
            true => self.index.number(self.row_at(row) + 2 * KEY_BYTES as u64, 0).map(|it| entries_at.start + it),
            false => Ok(entries_at.end),
        };
        let places =
            rows.into_iter().map(|row| Ok(entry_at(row)?..entry_at(row + 1)?)).collect::<io::Result<Vec<_>>>()?;
        self.index.fetch(places.iter().cloned())?;
        places.into_iter().map(|place| decode(&self.index, place)).collect()
    }

    pub fn taken(&self, filter: &Filter, is_left: impl Fn(&Session) -> bool) -> io::Result<Taken> {
        let entries = self.entries(self.rows(filter)?)?;
        if self.parts.is_away() {
            let own =
                BTreeSet::from_iter(entries.iter().flat_map(|it| it.contexts.iter().copied().chain([it.session])));
            self.fetch_parts(&own)?;
            let mut shared = BTreeSet::new();
            own.iter().try_for_each(|&number| self.part(number).map(|part| shared.extend(part.refers_to())))?;
            self.fetch_parts(&shared)?;
        }
        let (filter, mut taken) = (filter.matcher(), Vec::new());
        for entry in &entries {
            if matches!(self.part(entry.session)?, Part::Session(session) if filter.takes_session(&session) && is_left(&session))
            {
                taken.push(entry);
            }
        }
        Ok(Taken::of(taken, self.leaves.clone()))
    }

    pub fn labels(&self) -> io::Result<BTreeSet<String>> {
        let stories: Stories = decode(&self.index, self.section(Section::Stories))?;
        Ok(stories.into_iter().filter_map(|(label, _)| label).collect())
    }

    pub fn context(&self, number: u32) -> io::Result<Context> {
        assemble(number, |number| self.part(number))
    }

    pub fn hash(&self, context: u32) -> io::Result<Hash> {
        let place = self.index.number(self.section(Section::Parts).start, 2 * u64::from(context) + 1)?;
        let offset = self.section(Section::Hashes).start + place * size_of::<Hash>() as u64;
        Ok(Hash(*self.index.read(offset, size_of::<Hash>())?.first_chunk().expect("so many were read")))
    }

    /// Fetches from the archive all that [`Self::hash`] may need. Even one tile has contexts from all over it.
    pub fn fetch_hashes(&self) -> io::Result<()> {
        self.index.fetch([Section::Parts, Section::Hashes].map(|section| self.section(section)))
    }

    fn fetch_parts(&self, numbers: &BTreeSet<u32>) -> io::Result<()> {
        let row_at = |number: u32| self.section(Section::Parts).start + u64::from(number) * 2 * size_of::<u32>() as u64;
        self.index.fetch(numbers.iter().map(|&number| row_at(number.saturating_sub(1))..row_at(number + 1)))?;
        self.parts.fetch(numbers.iter().map(|&number| self.place_of(number)).collect::<io::Result<Vec<_>>>()?)
    }

    fn part(&self, number: u32) -> io::Result<Part> {
        decode(&self.parts, self.place_of(number)?)
    }

    fn place_of(&self, part: u32) -> io::Result<Range<u64>> {
        let end = |number: u32| self.index.number(self.section(Section::Parts).start, 2 * u64::from(number));
        Ok(part.checked_sub(1).map_or(Ok(0), end)?..end(part)?)
    }

    fn section(&self, section: Section) -> Range<u64> {
        self.offsets[section as usize]..self.offsets[section as usize + 1]
    }
}

fn decode<T: DeserializeOwned>(file: &Cached, bytes: Range<u64>) -> io::Result<T> {
    codec::decode(&file.read(bytes.start, (bytes.end - bytes.start) as usize)?).map_err(|_| invalid("index"))
}
