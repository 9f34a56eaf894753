//! Deleting the shard's own segments once all their receipts are pruned.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use alibi_directory::retention::Ledger;
use alibi_replica::Unavailable;
use parking_lot::Mutex;

use super::Lead;
use super::holding::foreign_to;
use crate::machine::{Command, Log};
use crate::reading::Reading;
use crate::store::{Cover, Found, Tombstone};

/// A call from the operator waits for this much work.
const LONGEST_PASS: Duration = Duration::from_secs(10);
/// A covered segment that could not be read is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_secs(30);
const SEGMENTS_A_COMMAND: usize = 256;

#[derive(Default)]
pub struct Deleting {
    /// The filling of the replica's disk, and by each kept segment's first leaf how many prunes covered it when it was read.
    held: Mutex<(u64, BTreeMap<u64, usize>)>,
    /// What the last whole pass saw, and when to try again if it could not read everything.
    done: Mutex<Option<(Progress, Option<Instant>)>>,
}

/// A filling, the ledger's mark and the number of segments.
type Progress = (u64, u64, usize);

fn progress(log: &Log, filling: u64) -> Progress {
    (filling, log.ledger().mark(), log.segments().len())
}

impl Deleting {
    pub(super) fn is_due(&self, log: &Reading) -> Result<bool, Unavailable> {
        let (filling, done) = (log.replica.fillings(), *self.done.lock());
        let now = log.replica.local(|log| progress(log, filling))?;
        Ok(done.is_none_or(|(seen, retry)| seen != now || retry.is_some_and(|retry| retry <= Instant::now())))
    }

    /// Returns whether it came to every segment. One that cannot be read stays, and its pruned receipts stay hidden.
    pub fn delete(&self, lead: &impl Lead, filling: u64) -> Result<bool, Unavailable> {
        let (mut held, began, files) = (self.held.lock(), Instant::now(), lead.files()?);
        if held.0 != filling {
            *held = (filling, BTreeMap::new());
        }
        let now = |log: &Log| {
            log.resuming().is_none().then(|| (log.ledger().clone(), log.segments().to_vec(), progress(log, filling)))
        };
        let (ledger, segments, seen) = lead.local(now)?.ok_or(Unavailable::CatchingUp)?;
        let (mut batch, mut retry, mut is_whole) = (None::<(Tombstone, Vec<Range<u64>>)>, None, true);
        let flush = |batch: Option<(Tombstone, _)>| {
            batch.map_or(Ok(()), |(tombstone, segments)| lead.order(Command::Bury(tombstone, segments), true).map(drop))
        };
        for segment in segments.into_iter().filter(|segment| segment.pruned.is_none()) {
            let (leaves, found) = (segment.leaves.clone(), Found { files: files.clone(), segment });
            let Some(cover) = found.cover(&ledger, lead.shard()) else { continue };
            let is_known = held.1.get(&leaves.start) == Some(&cover.prunes.len());
            if is_known || !cover.is_total() && files.is_lost(&found.segment.runs_file()) {
                retry = retry.or((!is_known).then_some(began + RETRY_AFTER));
                continue;
            }
            if began.elapsed() > LONGEST_PASS {
                is_whole = false;
                break;
            }
            match tombstone_for(&found, &cover, &ledger) {
                Ok(None) => _ = held.1.insert(leaves.start, cover.prunes.len()),
                Ok(Some(new)) => {
                    match batch.as_mut().filter(|(old, all)| *old == new && all.len() < SEGMENTS_A_COMMAND) {
                        Some((_, all)) => all.push(leaves),
                        None => flush(batch.replace((new, vec![leaves])))?,
                    }
                }
                Err(why) => {
                    tracing::warn!(%why, day = %found.segment.day, "cannot tell whether a segment has a held receipt");
                    retry = Some(began + RETRY_AFTER);
                    // Each may take as long as a store does to time out.
                    if began.elapsed() > LONGEST_PASS {
                        break;
                    }
                }
            }
        }
        flush(batch)?;
        *self.done.lock() = is_whole.then_some((seen, retry));
        Ok(is_whole)
    }
}

/// One that names no object yet, if all of the segment is pruned.
pub(super) fn tombstone_for(found: &Found, cover: &Cover, ledger: &Ledger) -> io::Result<Option<Tombstone>> {
    if !found.is_pruned(cover)? {
        return Ok(None);
    }
    let mut asked = Vec::new();
    // What release 0.8 kept from one of its deletions is not always on record.
    for keep in cover.keeps().chain(ledger.holds().map(|(.., hold)| hold).filter(|_| cover.is_sure)) {
        if !asked.contains(keep) {
            asked.push(keep.clone());
        }
    }
    let spared = match asked.is_empty() {
        true => asked,
        false => foreign_to(&found.files, &found.segment, None, asked)
            .unwrap_or_else(|_| cover.keeps().filter(|keep| cover.keeps_all_of(keep)).cloned().collect()),
    };
    Ok(Some(Tombstone { objects: Default::default(), prunes: cover.prunes.clone(), ordered: cover.ordered, spared }))
}
