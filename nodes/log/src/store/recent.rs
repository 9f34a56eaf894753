//! The runs saved lately, so that a retry is answered and not stored again.
//!
//! Remembering every run would take memory without end. A retry that comes too late is stored a second time, and
//! readers count each id once.

use std::io;

use alibi_proof::Verdict;
use alibi_records::receipts::{Run, RunId, Verdicts};
use alibi_replica::Files;
use foldhash::HashMap;

use super::{Dictionaries, Records, Segment, TILE_LEAVES};

/// The runs of two generations of leaves. It depends only on the log, so every replica drops the same retries.
pub struct Recent {
    leaves: u64,
    generation: u64,
    current: Generation,
    previous: Generation,
}

/// The verdicts are here too, so that no retry has a replica read its disk.
#[derive(Default)]
struct Generation {
    /// Where each run's verdicts begin.
    runs: HashMap<RunId, u32>,
    verdicts: Vec<Verdict>,
}

impl Recent {
    /// Reads it back from the end of a log whose generations have this many `leaves`, as far as that is on the disk.
    pub fn read(
        files: &Files,
        segments: &[Segment],
        is_on_disk: impl Fn(&Segment) -> bool,
        leaves: u64,
    ) -> io::Result<Self> {
        let generation = segments.last().map_or(0, |last| last.leaves.end.saturating_sub(1) / leaves);
        let mut recent = Self { leaves, generation, current: Generation::default(), previous: Generation::default() };
        segments.iter().filter(|segment| is_on_disk(segment)).try_for_each(|segment| recent.add(files, segment))?;
        Ok(recent)
    }

    /// Reads as much of the next segment as it covers.
    pub fn add(&mut self, files: &Files, segment: &Segment) -> io::Result<()> {
        let start = self.start();
        if segment.leaves.end <= start {
            return Ok(());
        }
        let dictionary = Dictionaries::default().get(files, segment)?;
        Records::new(files, segment).scan(segment.leaves.start.max(start - start % TILE_LEAVES), |leaf, stored| {
            let context = dictionary.hash(stored.context)?;
            if leaf >= start {
                let record = stored.into_record(segment.day, context);
                self.insert(leaf, record.run.id(), &record.verdicts);
            }
            Ok(())
        })
    }

    /// The first leaf that it covers.
    pub fn start(&self) -> u64 {
        self.generation.saturating_sub(1) * self.leaves
    }

    /// The verdicts with which the run of this id was saved.
    pub fn find(&self, id: &RunId, run: &Run) -> Option<Verdicts> {
        let of = |it: &Generation| Some(it.verdicts[*it.runs.get(id)? as usize..].get(..run.claims().len())?.into());
        of(&self.current).or_else(|| of(&self.previous))
    }

    /// The log has come to this leaf.
    pub fn advance(&mut self, leaf: u64) {
        while self.generation < leaf / self.leaves {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.runs.clear();
            self.current.verdicts.clear();
            self.generation += 1;
        }
    }

    pub fn insert(&mut self, leaf: u64, run: RunId, verdicts: &[Verdict]) {
        self.advance(leaf);
        let it = if leaf / self.leaves == self.generation { &mut self.current } else { &mut self.previous };
        it.runs.insert(run, it.verdicts.len() as u32);
        it.verdicts.extend_from_slice(verdicts);
    }
}
