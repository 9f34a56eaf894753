//! Where each session's records lie in a segment. An index stores this, and readers keep it for a segment that has none yet.

use std::io;

use alibi_records::receipts::{Session, SessionId};
use serde::{Deserialize, Serialize};

use super::parts::{Dictionary, Part};
use super::{Records, TILE_LEAVES, invalid};
use crate::Filter;

/// One session's, as an index stores it. Sessions and contexts are named by the numbers of their parts.
#[derive(Default, Serialize, Deserialize)]
pub struct Entry {
    pub session: u32,
    pub contexts: Vec<u32>,
    /// From the segment's start to the first tile with a record of the session, and from each to the next.
    steps: Vec<u32>,
}

/// What a filter takes of a segment.
#[derive(Default)]
pub struct Taken {
    /// By the number of a part: whether it is a context of a session that is taken.
    pub contexts: Vec<bool>,
    /// The first leaf of each tile that may hold a record of one, in order.
    pub tiles: Vec<u64>,
}

impl Taken {
    /// These sessions of the segment, as far as its reader knows it.
    pub fn of<'a>(entries: impl IntoIterator<Item = &'a Entry>, leaves: std::ops::Range<u64>) -> Self {
        let (mut contexts, mut tiles) = (Vec::new(), Vec::new());
        for entry in entries {
            entry.contexts.iter().for_each(|&number| mark(&mut contexts, number));
            entry.steps.iter().fold(0, |last, step| {
                mark(&mut tiles, last + step);
                last + step
            });
        }
        let firsts = leaves.step_by(TILE_LEAVES as usize);
        Self { contexts, tiles: firsts.zip(tiles).filter_map(|(first, taken)| taken.then_some(first)).collect() }
    }
}

fn mark(marks: &mut Vec<bool>, number: u32) {
    marks.resize(marks.len().max(number as usize + 1), false);
    marks[number as usize] = true;
}

#[derive(Default)]
pub struct Places {
    sessions: Vec<Placed>,
    /// For each part, the place of its session among those.
    owners: Vec<Option<usize>>,
    /// How many of the segment's records it covers.
    records: u64,
}

struct Placed {
    id: SessionId,
    entry: Entry,
    last_tile: u32,
}

impl Places {
    /// Reads whatever the segment has gained. The dictionary has at least the contexts of those records.
    pub fn catch_up(&mut self, records: &Records, dictionary: &Dictionary) -> io::Result<()> {
        for number in self.owners.len() as u32..dictionary.len() {
            let owner = match dictionary.part(number)? {
                Part::Session(session) => {
                    let entry = Entry { session: number, ..Entry::default() };
                    self.sessions.push(Placed { id: session.id(), entry, last_tile: 0 });
                    Some(self.sessions.len() - 1)
                }
                Part::Context { session, .. } | Part::Released { session, .. } => {
                    let owner = self.owner(*session)?;
                    self.sessions[owner].entry.contexts.push(number);
                    Some(owner)
                }
                _ => None,
            };
            self.owners.push(owner);
        }
        let (start, count) = (records.segment.leaves.start, records.segment.leaves.end - records.segment.leaves.start);
        if self.records < count {
            records.scan(start + self.records - self.records % TILE_LEAVES, |leaf, stored| {
                let (owner, tile) = (self.owner(stored.context)?, ((leaf - start) / TILE_LEAVES) as u32);
                let Placed { entry, last_tile, .. } = &mut self.sessions[owner];
                if entry.steps.is_empty() || tile > *last_tile {
                    entry.steps.push(tile - std::mem::replace(last_tile, tile));
                }
                Ok(())
            })?;
            self.records = count;
        }
        Ok(())
    }

    fn owner(&self, part: u32) -> io::Result<usize> {
        self.owners.get(part as usize).copied().flatten().ok_or_else(|| invalid("contexts"))
    }

    /// The sessions that the filter may take, but for any that are newer than the dictionary.
    pub fn entries<'a>(
        &'a self,
        dictionary: &'a Dictionary,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (&'a Session, &'a Entry)> {
        let named = self.sessions.iter().filter(|it| filter.sessions.as_ref().is_none_or(|ids| ids.contains(&it.id)));
        named.filter_map(|Placed { entry, .. }| match dictionary.part(entry.session) {
            Ok(Part::Session(session)) => Some((&**session, entry)),
            _ => None,
        })
    }
}
