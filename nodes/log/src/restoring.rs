//! Making a replica that goes on from an old copy of its shard, without going back on the operator's orders.

use std::path::Path;
use std::{fmt, io};

use alibi_base::Peer;
use alibi_records::receipts::Day;
use serde::{Deserialize, Serialize};

use crate::machine::Command;
use crate::{Filter, FirstOrders, Orders, Pruning, strays};

/// A shard was restored, or went back to old disks, so it may lack receipts that it had saved on these days.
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

/// Formats a replica from a backup or a stopped replica's folder. Give every one of `replicas` the same arguments.
///
/// `start` is as for [`alibi_replica::restore`]. An empty source stands for a shard that was `absent_on` that day, if known.
pub async fn restore(
    source: &Path,
    data: &Path,
    replicas: &[Peer],
    shard: u16,
    absent_on: Option<Day>,
    orders: &Orders,
    start: u64,
) -> io::Result<()> {
    let then = Vec::from_iter(absent_on.map(Command::Date).into_iter().chain(carrying_out(orders, shard)));
    alibi_replica::restore(source, data, replicas, start, &then).await?;
    strays::copy_note(source, data)
}

/// The commands by which a copy goes on.
pub(crate) fn carrying_out(orders: &Orders, shard: u16) -> Vec<Command> {
    let own = || orders.pruned.iter().filter(|it| it.record.shard == shard);
    let again = own().map(|Pruning { record, forked, branches }| match forked {
        true => Command::PruneShared(record.clone(), branches.iter().copied().collect()),
        false => Command::PruneAgain(record.clone()),
    });
    let pruned = own().filter(|it| it.forked).map(|it| it.record.clone()).collect();
    let unless_held = FirstOrders { pruned, ..FirstOrders::default() };
    let restored = Command::Restored { orders: unless_held, today: Loss::UNDATED };
    let holds = orders.holds.clone().into_iter().map(|(name, hold)| Command::Hold { name, hold });
    holds.chain(again).chain([restored]).collect()
}
