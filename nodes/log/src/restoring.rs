//! Making a replica that goes on from an old copy of its shard, without going back on the operator's orders.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use alibi_base::Peer;
use alibi_records::receipts::Day;
use alibi_records::witness::Held;
use alibi_replica::Machine;
use alibi_stores::Store;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::calls::Retained;
use crate::days::Span;
use crate::keeping::foreign_to;
use crate::machine::{Archival, Command, Log};
use crate::store::{Archive, Limits, Source};
use crate::{Filter, FirstOrders, Head, Orders, Pruning};

/// A shard was restored, so it may lack receipts that it had saved on these days.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The first day of which the copy may lack some, if that is known.
    pub from: Option<Day>,
    /// The last. For a restore it is the day on which that took effect, by the date of a majority of the replicas.
    pub to: Day,
}

impl Loss {
    /// Until the shard has dated a restore, it touches every later day.
    pub const UNDATED: Day = Day(u16::MAX);

    /// An undated one ends today.
    pub(crate) fn dated(self, today: Day) -> Self {
        if self.to == Self::UNDATED { Self { from: self.from.map(|from| from.min(today)), to: today } } else { self }
    }

    /// The same days, in order, and in as few as can hold them.
    pub(crate) fn joined(mut losses: Vec<Self>) -> Vec<Self> {
        losses.sort_by_key(|loss| loss.from);
        losses.dedup_by(|next, last| {
            let adjoins = next.from <= Some(Day(last.to.0.saturating_add(1)));
            last.to = if adjoins { last.to.max(next.to) } else { last.to };
            adjoins
        });
        losses
    }

    pub fn touches(&self, filter: &Filter) -> bool {
        filter.from.is_none_or(|from| from <= self.to) && filter.to.is_none_or(|to| self.from <= Some(to))
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from = self.from.map(|from| format!(" from {from}")).unwrap_or_default();
        match self.to {
            Self::UNDATED => write!(f, "restored just now, and may lack any receipt{from}"),
            to => write!(f, "restored on disks that may lack receipts{from} through {to}"),
        }
    }
}

/// What each replica of a restored shard is made from.
pub struct Restoring<'a> {
    /// A backup or a stopped replica's folder.
    pub source: &'a Path,
    /// A backup's store of what the shards have dropped.
    pub archive: Option<&'a Path>,
    pub shard: u16,
    /// An empty source stands for a shard that was absent on this day, if known.
    pub absent_on: Option<Day>,
    pub orders: &'a Orders,
    /// The register, after the move to the new epoch.
    pub moved: &'a Held,
}

impl Restoring<'_> {
    /// Formats one of the `replicas`. `start` is as for [`alibi_replica::restore`].
    pub async fn fill(&self, data: &Path, replicas: &[Peer], start: u64) -> io::Result<()> {
        let spans = self.last_head().map(|head| head.spans).unwrap_or_default();
        let mut then = Vec::from_iter(self.absent_on.map(Command::Date));
        if let Some(folder) = self.archive {
            let copy = alibi_replica::replay(self.source, &Limits::FORMAT_1)?;
            let store = Store::in_folder(folder).map_err(io::Error::other)?;
            let (archive, orders, shard) = (Archive::new(vec![store]).into(), self.orders.clone(), self.shard);
            then.extend(spawn_blocking(move || sparing(&copy, archive, &orders, shard)).await?);
        }
        then.extend(carrying_out(self.orders, self.shard, spans));
        alibi_replica::restore(self.source, data, replicas, self.moved.epoch, start, &then).await
    }

    /// Whether a hold was placed or released that neither the source nor the orders have.
    pub fn lacks_a_hold(&self) -> io::Result<bool> {
        let Some(head) = self.last_head().filter(|head| head.hold_changes > 0) else { return Ok(false) };
        let mut orders = self.orders.clone();
        let holds = alibi_replica::replay::<Log>(self.source, &Limits::FORMAT_1)?.holds();
        orders.learn(&[Retained { holds, ..Retained::default() }]);
        Ok(orders.holds.values().map(|hold| hold.version).sum::<u64>() < head.hold_changes)
    }

    /// The pruned days of which it keeps a segment, since that has a held receipt which may never have been pruned.
    pub fn unpruned_days(&self) -> io::Result<BTreeSet<Day>> {
        if !self.orders.pruned.iter().any(|it| it.forked) {
            return Ok(BTreeSet::new());
        }
        left_unpruned(alibi_replica::replay(self.source, &Limits::FORMAT_1)?, self.orders, self.shard)
    }

    /// The newest has all that earlier ones do, since a restored shard passes on the spans that it lacks.
    fn last_head(&self) -> Option<Head> {
        let with_heads = self.moved.before.iter().filter(|register| !register.head.is_empty());
        Head::decode(&with_heads.max_by_key(|register| (register.epoch, register.committed))?.head)
    }
}

/// The commands that say which holds a dropped segment has nothing of, for each that the copy must prune again.
///
/// One that cannot be read gets none, so that audits of its day fail.
pub(crate) fn sparing(copy: &Log, archive: Arc<Archive>, orders: &Orders, shard: u16) -> Vec<Command> {
    let files = Source { archive: Some(archive), ..copy.source() };
    let holds = BTreeMap::from_iter(copy.holds().into_iter().chain(orders.holds.clone()));
    let holds = Vec::from_iter(holds.into_values().filter_map(|hold| hold.filter));
    let pruned = orders.pruned.iter().filter(|it| it.record.shard == shard && !holds.is_empty());
    let spare = |gone: &Pruning| {
        let segment = copy.segments().iter().find(|segment| segment.leaves.start == gone.record.leaves.start)?;
        let spared = files.is_away(&segment.runs_file()).then(|| foreign_to(&files, segment, holds.clone()))?;
        Some(Command::Archive(Archival::Spare(segment.leaves.start, spared.ok()?)))
    };
    pruned.filter_map(spare).collect()
}

/// Tries the orders out on a copy in memory.
pub(crate) fn left_unpruned(mut copy: Log, orders: &Orders, shard: u16) -> io::Result<BTreeSet<Day>> {
    carrying_out(orders, shard, Vec::new()).into_iter().try_for_each(|command| copy.apply(command).map(drop))?;
    let pruned = orders.pruned.iter().map(|it| &it.record).filter(|gone| gone.shard == shard);
    Ok(pruned
        .filter(|gone| {
            copy.segments()
                .iter()
                .any(|it| it.pruned.is_none() && (it.leaves.start, it.day) == (gone.leaves.start, gone.day))
        })
        .map(|gone| gone.day)
        .collect())
}

/// The commands by which a copy goes on, in the place of a shard that had these spans.
pub(crate) fn carrying_out(orders: &Orders, shard: u16, spans: Vec<Span>) -> Vec<Command> {
    let own = || orders.pruned.iter().filter(|it| it.record.shard == shard);
    let again = own().map(|Pruning { record, forked, branches }| match forked {
        true => Command::PruneShared(record.clone(), branches.iter().copied().collect()),
        false => Command::PruneAgain(record.clone()),
    });
    let pruned = own().filter(|it| it.forked).map(|it| it.record.clone()).collect();
    let unless_held = FirstOrders { pruned, ..FirstOrders::default() };
    let restored = Command::Restored { orders: unless_held, today: Loss::UNDATED };
    let holds = orders.holds.clone().into_iter().map(|(name, hold)| Command::Hold { name, hold });
    holds.chain(again).chain([restored, Command::Compare(spans)]).collect()
}
