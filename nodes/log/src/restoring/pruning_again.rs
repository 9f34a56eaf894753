//! Carrying out the operator's prunes on a history that they never saw. In doubt, a segment stays.

use std::io;
use std::path::Path;

use alibi_records::witness::{Epoch, Held};

use super::order;
use crate::keeping::{foreign_to, may_be_held, older};
use crate::machine::{Archival, Command, Log};
use crate::store::{Limits, Segment, Source};
use crate::{Filter, Hold, Orders, Prune, Pruned, Prunes};

impl Prune {
    /// Whether it leaves nothing of a segment of its days. What is held `now` stays too, as it does in the stores.
    fn takes(&self, files: &Source, segment: &Segment, now: &[Filter]) -> bool {
        !self.has_kept(segment) && !may_be_held(files, segment, &[&self.holds, now].concat())
    }
}

impl Prunes {
    /// Those of a copy's segments that they take, if that copy is of this epoch. They must be of one shard.
    ///
    /// The prunings of its own epoch name its leaves, and the restore that began that epoch carried out the earlier ones.
    fn taken(&self, files: &Source, segments: &[Segment], epoch: Epoch, now: &[Filter]) -> Vec<Pruned> {
        let mut taken = Vec::new();
        for prune @ &Prune { shard, before, ordered_by, ordered_on, .. } in self.iter().filter(|it| epoch < it.epoch) {
            let is_its = |segment: &&Segment| self.last_of(segment.day).is_some_and(|last| std::ptr::eq(last, prune));
            for segment in older(segments, before, ordered_on).filter(is_its).filter(|it| prune.takes(files, it, now)) {
                let deleted = Segment { pruned: Some((ordered_by, ordered_on).into()), ..segment.clone() };
                taken.extend(deleted.pruning(shard));
            }
        }
        taken
    }

    /// Whether a stopped replica's folder had receipts, and a restore from it would now keep none of them.
    pub fn leave_nothing_of(&self, data: &Path, shard: u16, mut orders: Orders) -> io::Result<bool> {
        let mut source = alibi_replica::Source::read(data)?;
        // Those that it had only logged may never have taken effect.
        source.omit::<Log>(&Held::default(), |command, _| match command {
            Command::Hold { name, hold: Hold { version, filter: None } } => orders.lack_release(&name, version),
            command => matches!(command, Command::Prune { .. }),
        });
        let copy: Log = source.replay(&Limits::FORMAT_1)?;
        orders.join(copy.holds(), true, false);
        let holds = Vec::from_iter(orders.holds.into_values().filter_map(|hold| hold.filter));
        let taken = self.of_shard(shard).taken(&copy.source(), copy.segments(), source.epoch(), &holds);
        Ok(!taken.is_empty() && taken.len() == copy.segments().iter().filter(|it| it.pruned.is_none()).count())
    }

    /// Deletes what they take of the copy's own segments, which begin within its first `leaves`.
    ///
    /// The copy must have carried out the operator's other orders.
    pub(crate) fn repeat(
        &self,
        copy: &mut Log,
        files: &Source,
        (epoch, leaves): (Epoch, u64),
        done: &mut Vec<Command>,
    ) -> io::Result<()> {
        let (own, holds) = (copy.segments().partition_point(|it| it.leaves.start < leaves), copy.standing_holds());
        for gone in self.taken(files, &copy.segments()[..own], epoch, &holds) {
            let segment = copy.still_has(&gone).map(|number| &copy.segments()[number]);
            let spare = segment.and_then(|segment| spare(files, segment, &holds));
            spare.into_iter().chain([Command::PruneAgain(gone)]).try_for_each(|command| order(copy, command, done))?;
        }
        Ok(())
    }
}

/// Says which of the holds a dropped segment has nothing of, since no command reads the archive.
///
/// One that cannot be read spares nothing, so audits of its day fail.
pub(super) fn spare(files: &Source, segment: &Segment, holds: &[Filter]) -> Option<Command> {
    let is_needed = files.is_away(&segment.runs_file()) && !holds.is_empty();
    let spared = is_needed.then(|| foreign_to(files, segment, holds.into()))?.ok()?;
    Some(Command::Archive(Archival::Spare(segment.leaves.start, spared)))
}
