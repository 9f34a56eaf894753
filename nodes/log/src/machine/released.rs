//! What earlier releases saved of a shard, and what those up to 0.6 logged.

use std::io;
use std::ops::Range;

use alibi_base::codec::{self, Malformed};
use alibi_base::{Hash, PublicKey};
use alibi_records::receipts::Day;
use alibi_replica::Files;
use serde::{Deserialize, Serialize};

use super::Log;
use super::state::{FORMAT, State};
use crate::days::{Print, Span};
use crate::keeping::holding::older;
use crate::store::{Catalogue, Naming, Segment, StoredTree};
use crate::{Filter, Loss};

/// Format 5, for a shard that had gone back.
const GONE_BACK: u32 = 6;
const MOST_FIRST_HOLDS: usize = 200;

/// A segment in format 1.
#[derive(Deserialize)]
struct FirstSegment {
    leaves: Range<u64>,
    day: Day,
    receipts: u64,
    runs_bytes: u64,
    parts_bytes: u64,
    pruned: Option<Box<(PublicKey, Day)>>,
}

impl From<FirstSegment> for Segment {
    fn from(FirstSegment { leaves, day, receipts, runs_bytes, parts_bytes, pruned }: FirstSegment) -> Self {
        Self { leaves, day, receipts, runs_bytes, parts_bytes, pruned, naming: Naming::Lacking, ..Self::default() }
    }
}

/// An order in the write-ahead log of a release before 0.6. It must do here just what it did there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FirstRetain {
    Look,
    Hold { name: String, filter: Filter },
    Release { name: String },
    PruneOne { before: Day },
}

/// A loss that release 0.6 noticed, as its write-ahead log has it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FirstLost {
    spans: Vec<Span>,
    losses: Vec<Loss>,
    is_new: bool,
}

impl State {
    /// Reads a save of this release or of an earlier one.
    pub fn decode(saved: &[u8]) -> io::Result<Self> {
        match codec::decode_prefix(saved).map_err(io::Error::other)? {
            (FORMAT, state) => Self::decode_present(state).map_err(io::Error::other),
            (format @ 1..=GONE_BACK, state) => Self::decode_released(format, state).map_err(io::Error::other),
            (other, _) => {
                Err(io::Error::other(format!("the log is stored in format {other}; this program reads {FORMAT}")))
            }
        }
    }

    fn decode_released(format: u32, state: &[u8]) -> Result<Self, Malformed> {
        match format {
            1 => {
                let (tree, segments, open, totals, holds): (_, Vec<FirstSegment>, _, _, _) = codec::decode(state)?;
                let segments = segments.into_iter().map(Segment::from).collect();
                Ok(Self { tree, segments, open, totals, holds, ..Self::default() })
            }
            2 => {
                let (tree, segments, open, totals, holds, losses) = codec::decode(state)?;
                Ok(Self { tree, segments, open, totals, holds, losses, ..Self::default() })
            }
            3 => {
                let (tree, segments, open, totals, holds, losses, hold_versions, date) = codec::decode(state)?;
                Ok(Self { tree, segments, open, totals, holds, losses, hold_versions, date, ..Self::default() })
            }
            // It ends with a day that is of no more use.
            4 => codec::decode(state).map(|(state, _): (_, Option<Day>)| state),
            _ => {
                let (state, rest): (Self, _) = codec::decode_prefix(state)?;
                let state = Self { has_gone_back: format == GONE_BACK, ..state };
                if rest.is_empty() {
                    return Ok(state);
                }
                let (catalogue, rest) = codec::decode_prefix(rest)?;
                let strays_pruned_before = (!rest.is_empty()).then(|| codec::decode(rest)).transpose()?;
                Ok(Self { catalogue: Some(Catalogue { strays_pruned_before, ..catalogue }.into()), ..state })
            }
        }
    }

    /// Works out the sealed segments' spans, which earlier formats lack.
    pub(super) fn file_old_days(&mut self, files: &Files) -> io::Result<()> {
        if self.filed.0.is_empty() {
            let sealed = &self.segments[..self.segments.len() - usize::from(self.open)];
            sealed.iter().for_each(|segment| self.filed.note(segment.day, Print::new(segment.end(), Hash::ZERO)));
            for tree in self.filed.0.iter_mut().filter_map(|span| span.tree.as_mut()) {
                *tree = Print::new(tree.size, StoredTree::root_of_tiles(files, tree.size)?);
            }
        }
        Ok(())
    }
}

impl Log {
    pub(super) fn first_retain(&mut self, order: FirstRetain, operator: PublicKey, today: Day) -> io::Result<()> {
        let holds = &self.state.holds;
        match order {
            FirstRetain::Hold { name, filter } if holds.len() < MOST_FIRST_HOLDS || holds.contains_key(&name) => {
                self.set_filter(name, Some(filter))
            }
            FirstRetain::Release { name } => self.set_filter(name, None),
            FirstRetain::PruneOne { before } if before.0.saturating_sub(1) <= today.0 => {
                let segments = self.state.segments.clone();
                for segment in older(&segments, before, today) {
                    if let (Some(number), false) = (self.kept_segment(segment.leaves.start), self.is_held(segment)?) {
                        return self.delete(number, (operator, today));
                    }
                }
            }
            FirstRetain::Look | FirstRetain::Hold { .. } | FirstRetain::PruneOne { .. } => {}
        }
        Ok(())
    }

    pub(super) fn note_first_lost(&mut self, FirstLost { spans, losses, is_new }: FirstLost) {
        if is_new {
            self.fork(false);
        }
        spans.into_iter().for_each(|span| self.state.missing.add(span));
        for loss in losses {
            if !self.state.losses.contains(&loss) {
                self.state.losses.push(loss);
            }
        }
    }
}
