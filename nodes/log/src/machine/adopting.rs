//! Giving a shard a segment that it lacks. Its tiles' hashes are appended to the tree, and nothing is rewritten.
//!
//! An object stays in the stores. Any other segment is first *staged* in files of its own, piece by piece, while saving
//! goes on.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use alibi_base::Hash;
use alibi_records::receipts::Attempt;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Log, Outcome};
use crate::Totals;
use crate::store::{Contents, Custody, Entry, Key, Object, Outline, Segment, TILE_LEAVES, items};

const COPIED_BYTES: u64 = 4 << 20;

/// Each may come twice, or late.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Adopting {
    /// The next bytes of one of a segment's [files](Segment::files).
    Stage {
        staging: Staging,
        file: usize,
        offset: u64,
        bytes: ByteBuf,
    },
    Take(Box<Adoption>),
    /// A restored shard goes on over a segment that was deleted after its copy was made. The open one may be its start.
    Pass(Box<Outline>),
}

/// One try at staging a segment. A try in the next round ends it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staging {
    round: u64,
    /// Random. It is 0 once the round is over.
    token: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Adoption {
    /// As it was found.
    pub segment: Segment,
    /// The root of each.
    pub tiles: Vec<Hash>,
    /// Of the records that the shard lacked.
    pub totals: Totals,
    pub attempts: BTreeSet<Attempt>,
    pub whence: Whence,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Whence {
    Object {
        hash: Hash,
        key: Key,
    },
    Staged(Staging),
    /// The open segment of a restored copy is its start. These leaves fill that one's last tile.
    Continued(Staging, Vec<Hash>),
}

impl Staging {
    fn file(self, number: usize) -> String {
        format!("staged-{}.{number}", self.round)
    }
}

impl Log {
    /// One that can begin now.
    pub fn next_staging(&self) -> Staging {
        Staging { round: self.state.later.staging.round + 1, token: rand::random_range(1..u64::MAX) }
    }

    pub(super) fn adopt(&mut self, adopting: Adopting) -> io::Result<Outcome> {
        let is_done = match adopting {
            Adopting::Stage { staging, file, offset, bytes } => self.stage(staging, file, offset, &bytes),
            Adopting::Take(adoption) => self.take(*adoption)?,
            Adopting::Pass(outline) => self.pass(*outline)?,
        };
        Ok(if is_done { Outcome::Done } else { Outcome::Refused })
    }

    fn stage(&mut self, staging: Staging, file: usize, offset: u64, bytes: &[u8]) -> bool {
        if staging.round == self.state.later.staging.round + 1 {
            self.clear_staging();
            self.state.later.staging = staging;
        }
        let is_its_turn = staging == self.state.later.staging && file < Segment::FILES;
        if is_its_turn && offset == self.files.len(&staging.file(file)) {
            self.files.append(&staging.file(file), bytes);
        }
        is_its_turn
    }

    pub(super) fn clear_staging(&mut self) {
        (0..Segment::FILES).for_each(|file| self.files.remove(&self.state.later.staging.file(file)));
        self.state.later.staging.token = 0;
    }

    fn take(&mut self, Adoption { segment: found, tiles, totals, attempts, whence }: Adoption) -> io::Result<bool> {
        if found.leaves.is_empty() || tiles.len() as u64 != found.records().div_ceil(TILE_LEAVES) {
            return Ok(false);
        }
        let next = self.state.tree.size().next_multiple_of(TILE_LEAVES);
        let start = match whence {
            Whence::Object { hash, key } => {
                let Some(catalogue) = self.state.catalogue.as_mut().filter(|it| !it.knows(hash)) else {
                    return Ok(false);
                };
                let is_in_place = found.leaves.start == next;
                let contents =
                    if is_in_place { Contents::Segment(found.clone()) } else { Contents::Moved(found.clone(), next) };
                let catalogue = Arc::make_mut(catalogue);
                catalogue.other_keys.extend((key != catalogue.key).then_some((hash, key)));
                catalogue
                    .entries
                    .insert(contents.id(), Entry { object: Object { contents, hash }, custody: Custody::Dropped });
                self.push_sealed(if is_in_place { found } else { found.moved_to(next) }, &tiles);
                next
            }
            Whence::Staged(staging) => {
                let segment = found.unindexed().moved_to(next);
                if !self.unstage(staging, &segment)? {
                    return Ok(false);
                }
                self.push_sealed(segment, &tiles);
                self.recent = Self::read_recent(&self.files, &self.state, self.limits.recent_leaves)?;
                next
            }
            Whence::Continued(staging, joint) => {
                let (segment, end) = (found.unindexed(), self.state.tree.size() + joint.len() as u64);
                let is_open = self.open_segment().is_some_and(|open| open.leaves.start == segment.leaves.start);
                if !(is_open && self.resuming().is_some() && end == next && self.unstage(staging, &segment)?) {
                    return Ok(false);
                }
                let (cut, start) = (self.state.cut(), segment.leaves.start);
                joint.into_iter().for_each(|leaf| self.push_leaf(leaf));
                self.state.tree.push_tiles(&self.files, cut, next, &tiles[((next - start) / TILE_LEAVES) as usize..]);
                *self.state.segments.last_mut().expect("one is open") = segment;
                self.seal();
                self.recent = Self::read_recent(&self.files, &self.state, self.limits.recent_leaves)?;
                start
            }
        };
        self.state.totals.add(totals);
        attempts.into_iter().for_each(|attempt| items::note(&self.files, attempt, start));
        Ok(true)
    }

    fn pass(&mut self, outline: Outline) -> io::Result<bool> {
        if self.resuming().is_none() || !outline.is_whole() || !outline.is_pruned_by(self.ledger()) {
            return Ok(false);
        }
        let Outline { segment, tiles, spared, .. } = outline;
        let is_its_start =
            |open: &&Segment| open.leaves.start == segment.leaves.start && open.leaves.end <= segment.leaves.end;
        let start = self.open_segment().filter(is_its_start).cloned();
        if start.is_none() && segment.leaves.start != self.state.tree.size().next_multiple_of(TILE_LEAVES) {
            return Ok(false);
        }
        Arc::make_mut(&mut self.state.spared).note(&segment, spared);
        match &start {
            Some(open) => {
                let cut = self.state.cut();
                self.state.tree.drop_last_leaves();
                self.state.tree.push_tiles(
                    &self.files,
                    cut,
                    self.state.tree.size(),
                    &tiles[open.whole_tiles() as usize..],
                );
                *self.state.segments.last_mut().expect("one is open") = segment;
                self.seal();
                open.files().iter().for_each(|(name, _)| self.files.remove(name));
            }
            None => self.push_sealed(segment, &tiles),
        }
        self.recent = Self::read_recent(&self.files, &self.state, self.limits.recent_leaves)?;
        Ok(true)
    }

    /// Gives a segment's files all that they lack, if all of it was staged.
    fn unstage(&mut self, staging: Staging, segment: &Segment) -> io::Result<bool> {
        let files = Vec::from_iter((0..).map(|number| staging.file(number)).zip(segment.files()));
        if staging != self.state.later.staging || files.iter().any(|(staged, (_, len))| self.files.len(staged) != *len)
        {
            return Ok(false);
        }
        for (staged, (name, len)) in files {
            for offset in (self.files.len(&name)..len).step_by(COPIED_BYTES as usize) {
                self.files.append(&name, &self.files.read(&staged, offset, COPIED_BYTES.min(len - offset) as usize)?);
            }
        }
        self.clear_staging();
        Ok(true)
    }

    /// Goes on to the end of a segment that takes no records. Before its last `tiles`, all new leaves are padding.
    pub(super) fn push_sealed(&mut self, segment: Segment, tiles: &[Hash]) {
        self.seal();
        let (cut, start) = (self.state.cut(), segment.end() - tiles.len() as u64 * TILE_LEAVES);
        self.state.tree.push_tiles(&self.files, cut, start, tiles);
        self.recent.advance(segment.leaves.end - 1);
        self.state.segments.push(segment);
        self.state.open = true;
        self.seal();
    }
}
