//! The replicated state of one shard.

mod adopting;
mod appending;
mod archiving;
mod descent;
mod losing;
mod offers;
mod released;
mod released_orders;
mod resuming;
mod retaining;
mod state;

use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use adopting::{Adopting, Adoption, Staging, Whence};
use alibi_base::{PublicKey, codec};
use alibi_directory::retention::Entry;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Day, NotSaved, Saved};
use alibi_replica::{Files, Machine};
pub use appending::Append;
pub use archiving::Archival;
use descent::Trail;
pub use descent::starts_with;
pub use offers::{CosignerId, Offers};
use released::{FirstLost, FirstRetain};
use released_orders::Doomed;
pub use resuming::{Restored, Resuming};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use state::State;

use crate::days::Span;
use crate::released::{Branch, FirstOrders, Hold};
use crate::store::{Dictionaries, Limits, Naming, Recent, Rows, Segment, Snapshots, Tombstone, View, Writer};
use crate::{Loss, Pruned, Totals};

/// A command is known by its place in the list, so new ones go last.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// Only in what a release before 0.4 left in a replica's write-ahead log.
    FirstAppend(Append),
    /// The same, before 0.6.
    FirstRetain {
        order: FirstRetain,
        operator: PublicKey,
        today: Day,
    },
    /// The same, before 0.7.
    SecondAppend(Append, Snapshots),
    /// For the segment that starts at this leaf, if it lacks its snapshots.
    AddSnapshots {
        segment: u64,
        snapshots: Snapshots,
        last: bool,
    },
    /// The next bytes of the index of the sealed segment that starts at this leaf.
    AddIndex {
        segment: u64,
        offset: u64,
        bytes: ByteBuf,
        last: bool,
    },
    /// Only in what a release up to 0.8 has logged, as are all that have to do with its [orders](released_orders).
    FirstRestored {
        orders: FirstOrders,
        /// [`Loss::UNDATED`], unless a release before 0.6 wrote it.
        today: Day,
    },
    /// A new day, or the first on which the shard works after a loss.
    Date(Day),
    /// Only in what release 0.6 left in a replica's write-ahead log.
    FirstLost(FirstLost),
    Hold {
        name: String,
        hold: Hold,
    },
    Prune {
        doomed: Doomed,
        operator: PublicKey,
        today: Day,
    },
    PruneAgain(Pruned),
    PruneShared(Pruned, Vec<Branch>),
    Name(u64),
    /// Only in what release 0.6 left in a replica's write-ahead log. It does nothing.
    FirstRoll(Day),
    Compare(Vec<Span>),
    Archive(Archival),
    /// Only in what releases 0.7 and 0.8 have logged.
    ThirdAppend(Append, Snapshots),
    /// A head of an endpoint's or a witness's has these spans, which the shard lacks, and so many changes to the holds.
    Lacking {
        spans: Vec<Span>,
        hold_changes: u64,
        /// If so, the shard has gone back. Otherwise its restore lost them.
        is_of_this_epoch: bool,
    },
    PruneAbsent(Pruned),
    /// The present tree may be offered to these cosigners, which have reached these sizes.
    Offer(Vec<(CosignerId, u64)>),
    /// With the replicas' time, in milliseconds since 1970.
    Append(Append, Snapshots, u64),
    /// Seals any open segment.
    Seal,
    /// Entries of the ledger, which the directory's witnesses hold.
    Learn {
        shard: u16,
        entries: Vec<Arc<Entry>>,
    },
    /// Gives a cut, at that time or later.
    Cut(u64),
    /// Deletes the segments at these leaves, and the tombstone's objects.
    Bury(Tombstone, Vec<Range<u64>>),
    Adopt(Adopting),
    Restored(Box<Restored>),
    /// The restored shard goes on without these spans.
    Resume(Vec<Span>),
}

#[derive(Debug)]
pub enum Outcome {
    /// One answer for each run.
    Appended(Vec<Result<Saved, NotSaved>>),
    Cut(u64),
    /// The shard has changed since the command was planned.
    Refused,
    Done,
}

pub struct Log {
    limits: Limits,
    files: Files,
    state: State,
    writer: Writer,
    recent: Recent,
    trail: Trail,
    /// Witnesses' heads that have yet to be compared with the archive.
    pub doubts: parking_lot::Mutex<Vec<crate::Head>>,
}

impl Machine for Log {
    type Config = Limits;
    type Command = Command;
    type Outcome = Outcome;

    fn open(limits: &Limits, saved: Option<&[u8]>, files: Files) -> io::Result<Self> {
        let mut state = saved.map(State::decode).transpose()?.unwrap_or_default();
        state.file_old_days(&files)?;
        let open = state.segments.last().filter(|_| state.open);
        let writer = open.map(|segment| Writer::resume(&files, segment)).transpose()?.unwrap_or_default();
        let recent = Self::read_recent(&files, &state, limits.recent_leaves)?;
        Ok(Self { limits: *limits, files, state, writer, recent, trail: Trail::default(), doubts: Default::default() })
    }

    fn apply(&mut self, command: Command) -> io::Result<Outcome> {
        self.trail.note(self.tree());
        match command {
            Command::FirstAppend(append) => Ok(Outcome::Appended(self.append(append, None, true, None))),
            Command::SecondAppend(append, snapshots) => {
                Ok(Outcome::Appended(self.append(append, Some(snapshots), true, None)))
            }
            Command::ThirdAppend(append, snapshots) => {
                Ok(Outcome::Appended(self.append(append, Some(snapshots), false, None)))
            }
            Command::Append(append, ..) if self.resuming().is_some() => {
                Ok(Outcome::Appended(vec![Err(NotSaved::Lagging); append.runs.len()]))
            }
            Command::Append(append, snapshots, now) => {
                Ok(Outcome::Appended(self.append(append, Some(snapshots), false, Some(now))))
            }
            Command::Seal => {
                self.seal_unless_resuming();
                Ok(Outcome::Done)
            }
            Command::Learn { shard, entries } => {
                self.learn(shard, entries);
                Ok(Outcome::Done)
            }
            Command::Cut(now) => Ok(Outcome::Cut(self.give_cut(now))),
            Command::Bury(tombstone, segments) => self.bury(tombstone, &segments).map(|()| Outcome::Done),
            Command::Adopt(adopting) => self.adopt(adopting),
            Command::Restored(restored) => {
                self.begin_resuming(*restored);
                Ok(Outcome::Done)
            }
            Command::Resume(lacking) => {
                self.resume(lacking);
                Ok(Outcome::Done)
            }
            Command::FirstRetain { order, operator, today } => {
                self.first_retain(order, operator, today).map(|()| Outcome::Done)
            }
            Command::Hold { name, hold } => {
                self.hold(name, hold);
                Ok(Outcome::Done)
            }
            Command::PruneAgain(gone) => self.prune_again(&gone).map(|()| Outcome::Done),
            Command::PruneAbsent(gone) => {
                self.prune_absent(gone);
                Ok(Outcome::Done)
            }
            Command::PruneShared(gone, branches) => self.prune_shared(&gone, &branches).map(|()| Outcome::Done),
            Command::Name(name) => {
                self.take_name(name);
                Ok(Outcome::Done)
            }
            Command::Prune { doomed, operator, today } => {
                self.prune(&doomed, (operator, today)).map(|()| Outcome::Done)
            }
            Command::AddSnapshots { segment, snapshots, last } => {
                self.add_snapshots(segment, &snapshots, last).map(|()| Outcome::Done)
            }
            Command::AddIndex { segment, offset, bytes, last } => {
                self.add_index(segment, offset, &bytes, last);
                Ok(Outcome::Done)
            }
            Command::FirstRestored { orders, today } => self.restored(orders, today).map(|()| Outcome::Done),
            Command::FirstLost(lost) => {
                self.note_first_lost(lost);
                Ok(Outcome::Done)
            }
            Command::Offer(cosigners) => {
                self.state.later.offers.make(self.state.tree.edge(), &cosigners);
                Ok(Outcome::Done)
            }
            Command::FirstRoll(_) => Ok(Outcome::Done),
            Command::Compare(spans) => {
                self.note_lacking(spans);
                Ok(Outcome::Done)
            }
            Command::Lacking { spans, hold_changes, is_of_this_epoch } => {
                self.note_loss(spans, hold_changes, is_of_this_epoch);
                Ok(Outcome::Done)
            }
            Command::Archive(archival) => self.archive(archival).map(|()| Outcome::Done),
            Command::Date(today) => {
                self.state.date = Some(today);
                self.state.losses.iter_mut().for_each(|loss| *loss = loss.dated(today));
                Ok(Outcome::Done)
            }
        }
    }

    fn save(&self) -> Vec<u8> {
        self.state.encode()
    }

    fn head(&self) -> Vec<u8> {
        codec::encode(&self.own_head())
    }

    fn descends_from(&self, head: &[u8]) -> io::Result<bool> {
        self.has_passed(&codec::decode(head).map_err(io::Error::other)?)
    }

    /// A receipt is saved once it is committed.
    fn own_up(&self, head: &[u8]) -> io::Result<Option<Command>> {
        let head = codec::decode(head).map_err(io::Error::other)?;
        let has_tree = self.has_tree_of(&head)?.unwrap_or_else(|| self.doubt(&head));
        Ok(self.record_of_loss(&head, self.lacking(&head, 0, has_tree), true))
    }

    fn doubt(&self) -> Option<Command> {
        Some(self.record_of_doubt())
    }
}

impl Log {
    fn add_snapshots(&mut self, start: u64, snapshots: &Snapshots, last: bool) -> io::Result<()> {
        let lacking = |&number: &usize| self.state.segments[number].naming == Naming::Lacking;
        let Some(number) = self.kept_segment(start).filter(lacking) else { return Ok(()) };
        if number + 1 == self.state.segments.len() {
            self.seal();
        }
        let segment = &mut self.state.segments[number];
        Rows::read(&self.files, segment)?.add(&self.files, segment, snapshots, true);
        segment.naming = if last { Naming::ByNumber } else { Naming::Lacking };
        Ok(())
    }

    /// A command may come twice, or late from a leader that was deposed.
    fn add_index(&mut self, start: u64, offset: u64, bytes: &[u8], last: bool) {
        let Some(segment) = self.kept_segment(start).map(|number| &mut self.state.segments[number]) else { return };
        if !segment.indexed && offset == segment.index_bytes {
            self.files.append(&segment.index_file(), bytes);
            (segment.index_bytes, segment.indexed) = (offset + bytes.len() as u64, last);
        }
    }

    /// The newest segment that takes no more records, and has no index yet.
    pub fn unindexed(&self) -> Option<&Segment> {
        let sealed = &self.state.segments[..self.state.segments.len() - usize::from(self.state.open)];
        sealed.iter().rfind(|segment| !segment.indexed && segment.pruned.is_none())
    }

    /// The newest segment of an old release that has yet to get its snapshots.
    pub fn lacking_snapshots(&self) -> Option<&Segment> {
        self.state.segments.iter().rfind(|segment| segment.naming == Naming::Lacking && segment.pruned.is_none())
    }

    /// The number of the segment that starts at this leaf, unless it was pruned.
    fn kept_segment(&self, start: u64) -> Option<usize> {
        let number = self.state.segments.binary_search_by_key(&start, |segment| segment.leaves.start).ok()?;
        self.state.segments[number].pruned.is_none().then_some(number)
    }

    pub fn files(&self) -> &Files {
        &self.files
    }

    pub fn tree(&self) -> TreeHead {
        TreeHead { size: self.state.tree.size(), root: self.state.tree.root() }
    }

    pub fn view(&self, dictionaries: Arc<Dictionaries>) -> View {
        View::new(self.source(), self.state.segments.clone(), self.state.spared.clone(), dictionaries)
    }

    pub fn totals(&self) -> &Totals {
        &self.state.totals
    }

    pub fn is_dated(&self, today: Day) -> bool {
        self.state.date == Some(today) && self.state.losses.iter().all(|loss| loss.to != Loss::UNDATED)
    }

    pub fn segments(&self) -> &[Segment] {
        &self.state.segments
    }

    pub fn oldest(&self) -> Option<Day> {
        self.state.segments.iter().filter(|segment| segment.pruned.is_none()).map(|segment| segment.day).min()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.state.tree.bytes() + self.state.segments.iter().map(Segment::bytes).sum::<u64>()
    }
}

#[cfg(test)]
pub(crate) mod tests;
