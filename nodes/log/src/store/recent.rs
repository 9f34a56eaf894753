//! The runs saved lately, so that a retry is answered and not stored again.
//!
//! Remembering every run would take memory without end. A retry that comes too late is stored a second time, with
//! the same verdicts, and readers count each id once.

use std::io;

use alibi_records::receipts::RunId;
use alibi_replica::Files;
use foldhash::HashSet;

use super::{Dictionaries, Segment, TILE_LEAVES};

const TILES_A_READ: u64 = 256;

/// The runs of two generations of leaves. It depends only on the log, so every replica drops the same retries.
pub struct Recent {
    leaves: u64,
    generation: u64,
    current: HashSet<RunId>,
    previous: HashSet<RunId>,
}

impl Recent {
    /// Reads it back from the end of a log whose generations have this many `leaves`.
    pub fn read(files: &Files, segments: &[Segment], leaves: u64) -> io::Result<Self> {
        let generation = segments.last().map_or(0, |last| last.leaves.end.saturating_sub(1) / leaves);
        let mut recent = Self { leaves, generation, current: HashSet::default(), previous: HashSet::default() };
        let start = recent.start();
        for segment in segments.iter().filter(|segment| segment.pruned.is_none() && segment.leaves.end > start) {
            let dictionary = Dictionaries::default().get(files, segment)?;
            let first = segment.leaves.start.max(start - start % TILE_LEAVES);
            for from in (first..segment.leaves.end).step_by((TILES_A_READ * TILE_LEAVES) as usize) {
                for (leaf, stored) in (from..).zip(segment.read(files, from, TILES_A_READ)?) {
                    let context = dictionary.hash(stored.context)?;
                    if leaf >= start {
                        recent.insert(leaf, stored.into_record(segment.day, context).run.id());
                    }
                }
            }
        }
        Ok(recent)
    }

    /// The first leaf that it covers.
    pub fn start(&self) -> u64 {
        self.generation.saturating_sub(1) * self.leaves
    }

    pub fn contains(&self, run: &RunId) -> bool {
        self.current.contains(run) || self.previous.contains(run)
    }

    pub fn insert(&mut self, leaf: u64, run: RunId) {
        while self.generation < leaf / self.leaves {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.generation += 1;
        }
        if leaf / self.leaves == self.generation { &mut self.current } else { &mut self.previous }.insert(run);
    }
}
