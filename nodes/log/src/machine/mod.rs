//! The replicated state of one shard.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, PublicKey, codec};
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Context, Day, NotSaved, Record, Run, RunId, Saved, Verdicts};
use alibi_replica::{Files, Machine};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::calls::{Refusal, Retain, Stored};
use crate::store::{Dictionaries, Limits, Recent, Segment, StoredTree, View, Writer};
use crate::{Filter, Totals};

const FORMAT: u32 = 1;
const MOST_HOLDS: usize = 200;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    Append(Append),
    Retain { order: Retain, operator: PublicKey, today: Day },
}

/// Runs that the leader has checked and judged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Append {
    pub day: Day,
    /// Those that the open segment lacked when the leader looked.
    pub contexts: Vec<Context>,
    pub runs: Vec<(Run, Verdicts)>,
}

#[derive(Debug)]
pub enum Outcome {
    /// One answer for each run.
    Appended(Vec<Result<Saved, NotSaved>>),
    /// With the segment that was deleted, if one was.
    Retained(Option<Segment>),
    Refused(Refusal),
}

/// What becomes of a run that is appended.
enum Place {
    /// The next leaf, under the context of this number.
    New {
        context: u32,
    },
    Retry,
}

/// All that is not in the files.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct State {
    tree: StoredTree,
    segments: Vec<Segment>,
    /// Whether the last segment still takes records.
    open: bool,
    totals: Totals,
    holds: BTreeMap<String, Filter>,
}

pub struct Log {
    limits: Limits,
    files: Files,
    state: State,
    writer: Writer,
    recent: Recent,
}

impl Machine for Log {
    type Config = Limits;
    type Command = Command;
    type Outcome = Outcome;

    fn open(limits: &Limits, saved: Option<&[u8]>, files: Files) -> io::Result<Self> {
        let state = saved.map(State::decode).transpose()?.unwrap_or_default();
        let open = state.segments.last().filter(|_| state.open);
        let writer = open.map(|segment| Writer::resume(&files, segment)).transpose()?.unwrap_or_default();
        let recent = Recent::read(&files, &state.segments, limits.recent_leaves)?;
        Ok(Self { limits: *limits, files, state, writer, recent })
    }

    fn apply(&mut self, command: Command) -> io::Result<Outcome> {
        let (order, operator, today) = match command {
            Command::Append(append) => return Ok(Outcome::Appended(self.append(append))),
            Command::Retain { order, operator, today } => (order, operator, today),
        };
        let holds = &mut self.state.holds;
        match order {
            Retain::Look => {}
            Retain::Hold { name, .. } if holds.len() >= MOST_HOLDS && !holds.contains_key(&name) => {
                return Ok(Outcome::Refused(Refusal::TooManyHolds));
            }
            Retain::Hold { name, filter } => drop(holds.insert(name, filter)),
            Retain::Release { name } => drop(holds.remove(&name)),
            Retain::PruneOne { before } if before.0.saturating_sub(1) > today.0 => {
                return Ok(Outcome::Refused(Refusal::InTheFuture { today }));
            }
            Retain::PruneOne { before } => return self.prune_one(before, operator, today).map(Outcome::Retained),
        }
        Ok(Outcome::Retained(None))
    }

    fn save(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, &self.state))
    }
}

impl State {
    fn decode(saved: &[u8]) -> io::Result<Self> {
        match codec::decode_prefix(saved).map_err(io::Error::other)? {
            (FORMAT, state) => codec::decode(state).map_err(io::Error::other),
            (other, _) => {
                Err(io::Error::other(format!("the log is stored in format {other}; this program reads {FORMAT}")))
            }
        }
    }
}

impl Log {
    fn append(&mut self, Append { day, contexts, runs }: Append) -> Vec<Result<Saved, NotSaved>> {
        if !self.takes(day) {
            self.seal();
        }
        let ids: Vec<RunId> = runs.iter().map(|(run, _)| run.id()).collect();
        let places = self.place(&runs, &ids, contexts);
        let save = |(((run, verdicts), id), place): (_, Result<Place, NotSaved>)| match place? {
            Place::New { context } => Ok(Saved::committed(id, self.store(Record { day, run, verdicts }, context))),
            // A verdict depends only on the run, its context and snapshots that never change, so a retry's is the same.
            Place::Retry => Ok(Saved::committed(id, verdicts)),
        };
        let answers = runs.into_iter().zip(ids).zip(places).map(save).collect();
        if let Some(segment) = self.state.segments.last_mut() {
            self.writer.flush(&self.files, segment);
        }
        answers
    }

    /// Nearly every look-up here misses the processor's caches. In loops with no hashing between them, they overlap.
    fn place(
        &mut self,
        runs: &[(Run, Verdicts)],
        ids: &[RunId],
        contexts: Vec<Context>,
    ) -> Vec<Result<Place, NotSaved>> {
        let mut offered: HashMap<Hash, Context> = contexts.into_iter().map(|it| (it.hash(), it)).collect();
        let numbered: Vec<_> = runs.iter().map(|(run, _)| (&run.context, self.writer.number(&run.context))).collect();
        let mut leaf = self.state.tree.size();
        let place = |((hash, number), id): ((&Hash, Option<u32>), &RunId)| {
            if self.recent.contains(id) {
                self.state.totals.retries += 1;
                return Ok(Place::Retry);
            }
            let context = match number.or_else(|| self.writer.number(hash)) {
                Some(number) => number,
                // It is missing only if a segment began after the leader looked, or the command had no room for it.
                None => self.writer.add_context(offered.remove(hash).ok_or(NotSaved::NeedContext)?, *hash),
            };
            self.recent.insert(leaf, *id);
            leaf += 1;
            Ok(Place::New { context })
        };
        numbered.into_iter().zip(ids).map(place).collect()
    }

    fn store(&mut self, record: Record, context: u32) -> Verdicts {
        let State { tree, segments, open, totals, .. } = &mut self.state;
        if !std::mem::replace(open, true) {
            segments.push(Segment::new(tree.size(), record.day));
        }
        tree.push(&self.files, record.leaf());
        totals.count(&record);
        let stored = Stored::new(record, context);
        self.writer.push(segments.last_mut().expect("a segment is open"), &stored);
        stored.verdicts
    }

    /// Whether there is an open segment with room for records of this day.
    fn takes(&self, day: Day) -> bool {
        self.state.segments.last().filter(|_| self.state.open).is_some_and(|open| {
            open.day == day && open.runs_bytes < self.limits.runs_bytes && open.parts_bytes < self.limits.parts_bytes
        })
    }

    fn seal(&mut self) {
        self.state.tree.pad(&self.files);
        self.state.open = false;
        self.writer = Writer::default();
    }

    fn prune_one(&mut self, before: Day, operator: PublicKey, today: Day) -> io::Result<Option<Segment>> {
        // A leader whose clock was set back gave new receipts an old day. No segment is older than one before it,
        // unless that one's day has not even come.
        let mut newest = Day(0);
        for number in 0..self.state.segments.len() {
            let segment = &self.state.segments[number];
            newest = if segment.day <= today { newest.max(segment.day) } else { newest };
            if segment.pruned.is_some() || segment.day.max(newest) >= before || self.is_held(segment)? {
                continue;
            }
            if number + 1 == self.state.segments.len() {
                self.seal();
            }
            let segment = &mut self.state.segments[number];
            segment.pruned = Some(Box::new((operator, today)));
            let segment = segment.clone();
            for name in [segment.parts_file(), segment.runs_file(), segment.tiles_file()] {
                self.files.remove(&name);
            }
            // A replica that restarts cannot read these runs back, so none may remember them.
            if segment.leaves.end > self.recent.start() {
                self.recent = Recent::read(&self.files, &self.state.segments, self.limits.recent_leaves)?;
            }
            return Ok(Some(segment));
        }
        Ok(None)
    }

    fn is_held(&self, segment: &Segment) -> io::Result<bool> {
        let mut holds = self.state.holds.values().filter(|hold| hold.takes_day(segment.day)).peekable();
        if holds.peek().is_none() {
            return Ok(false);
        }
        let dictionary = Dictionaries::default().get(&self.files, segment)?;
        Ok(holds.any(|hold| dictionary.taken(hold).contains(&true)))
    }

    /// Whether a record of this day could refer to this context without bringing it.
    pub fn has_context(&self, day: Day, context: &Hash) -> bool {
        self.takes(day) && self.writer.number(context).is_some()
    }

    pub fn head(&self) -> TreeHead {
        TreeHead { size: self.state.tree.size(), root: self.state.tree.root() }
    }

    pub fn view(&self, dictionaries: Arc<Dictionaries>) -> View {
        View::new(self.files.clone(), self.state.segments.clone(), dictionaries)
    }

    pub fn totals(&self) -> &Totals {
        &self.state.totals
    }

    pub fn holds(&self) -> &BTreeMap<String, Filter> {
        &self.state.holds
    }

    pub fn oldest(&self) -> Option<Day> {
        self.state.segments.iter().filter(|segment| segment.pruned.is_none()).map(|segment| segment.day).min()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.state.tree.bytes() + self.state.segments.iter().map(Segment::bytes).sum::<u64>()
    }
}

#[cfg(test)]
mod tests;
