//! Making a replica that goes on from an old copy of its shard, without going back on the operator's orders.

mod histories;
mod lost;
mod pruning_again;
mod saving_again;
pub(crate) mod taking_back;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use alibi_base::{Home, Identity, Peer, files};
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_records::witness::{Epoch, Held};
use alibi_replica::Machine;
use alibi_stores::Store;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use self::pruning_again::spare;
use self::saving_again::prune_shared_part;
use self::taking_back::{BROUGHT_BYTES, TakenBack, TakingBack};
use crate::archiving::Settings;
use crate::calls::Retained;
use crate::days::Span;
use crate::keeping::may_be_held;
use crate::machine::{Command, Log};
use crate::store::{Archive, Key, Limits, Source};
use crate::{Filter, FirstOrders, Head, Hold, Orders, Prunes, Pruning};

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
    /// One replica's home, which says where the shard's own stores are.
    pub home: &'a Home,
    /// The operator's own, and all of the log's that she has. They open a backup and an archive.
    pub secret_keys: &'a [Identity],
    pub shard: u16,
    /// An empty source stands for a shard that was absent on this day, if known.
    pub absent_on: Option<Day>,
    pub orders: &'a Orders,
    pub prunes: &'a Prunes,
    /// Whether an earlier restore [lacked a hold](Plan::lacks_a_hold).
    pub has_lost_holds: bool,
    /// The register, after the move to the new epoch.
    pub moved: &'a Held,
}

/// What a restore does to a copy, and what the operator must hear of that.
pub struct Plan {
    source: alibi_replica::Source,
    epoch: Epoch,
    commands: Vec<Command>,
    /// Whether a hold was placed or released that may be in neither the source nor the orders. Everything is then held.
    pub lacks_a_hold: bool,
    /// The holds that stand, although the source or the orders may have their release.
    pub kept_holds: BTreeSet<String>,
    /// The days of the source's prunings that are left out, since they may never have taken effect.
    pub doubtful_days: BTreeSet<Day>,
    /// The pruned days of which it keeps a segment, since that may have a held receipt which was never pruned.
    pub unpruned_days: BTreeSet<Day>,
    /// The last day that was pruned under leaves which the source does not know, if it keeps any receipt that old.
    pub pruned_elsewhere: Option<Day>,
    /// `None` if the shard has no archive.
    pub taken_back: Option<TakenBack>,
}

impl Restoring<'_> {
    /// Tries the orders out on a copy in memory.
    pub async fn plan(&self) -> io::Result<Plan> {
        let (mut source, mut orders, shard) =
            (alibi_replica::Source::open(self.source, self.secret_keys)?, self.orders.clone(), self.shard);
        let (mut kept_holds, mut doubtful_days) = (BTreeSet::new(), BTreeSet::new());
        source.omit::<Log>(self.moved, |command, _| match command {
            Command::Hold { name, hold: Hold { version, filter: None } } => {
                let stands = orders.lack_release(&name, version);
                kept_holds.extend(stands.then_some(name));
                stands
            }
            Command::Prune { doomed, .. } => {
                let mut known = orders.pruned.iter().map(|it| &it.record);
                let is_known =
                    known.any(|it| (it.shard, it.leaves.start, it.day) == (shard, doomed.leaves.start, doomed.day));
                doubtful_days.extend((!is_known).then_some(doomed.day));
                !is_known
            }
            _ => false,
        });
        // The newest head has all that earlier ones do, since a restored shard passes on the spans that it lacks.
        let with_heads = self.moved.before.iter().filter(|register| !register.head.is_empty());
        let last = with_heads.max_by_key(|register| (register.epoch, register.committed));
        let may_have_forked = last.is_none_or(|last| last.epoch != source.epoch());
        let head = last.and_then(|last| Head::decode(&last.head));
        let hold_changes = head.as_ref().map_or(0, |head| head.hold_changes);
        let store = self.archive.map(Store::in_folder).transpose().map_err(io::Error::other)?;
        let (stores, keys) = self.own_archive().map_err(io::Error::other)?.unzip();
        let (absent_on, epoch, has_lost_holds) = (self.absent_on, self.moved.epoch, self.has_lost_holds);
        let prunes = self.prunes.of_shard(shard);
        spawn_blocking(move || {
            let mut copy: Log = source.replay(&Limits::FORMAT_1)?;
            let mut known = orders.clone();
            known.learn(&[Retained { holds: copy.holds(), ..Retained::default() }]);
            let lost = hold_changes.saturating_sub(Hold::changes(known.holds.values().map(|hold| &hold.version)));
            let has_lost_holds = has_lost_holds || known.holds.contains_key(Hold::STAND_IN);
            kept_holds.extend(orders.join(copy.holds(), may_have_forked, has_lost_holds));
            orders.holds.extend(Hold::stand_in(&orders.holds, lost));
            let lacks_a_hold = Hold::stands_in(&orders.holds);
            let live = stores.as_ref().map_or(0, Vec::len);
            let archive = Arc::new(Archive::new(stores.into_iter().flatten().chain(store).collect()));
            let prunings = Vec::from_iter(orders.pruned.iter().filter(|it| it.record.shard == shard));
            let own = BTreeSet::from_iter(copy.segments().iter().map(|it| (it.leaves.start, it.day)));
            let (copied, holds) = ((source.epoch(), copy.tree().size), orders.holds.values());
            let holds = Vec::from_iter(holds.filter_map(|hold| hold.filter.clone()));
            let (filed, seen) = head.as_ref().map(|head| (head.filed(), &head.spans[..])).unwrap_or_default();
            let taking = keys.as_deref().map(|keys| TakingBack {
                archive: &archive,
                live,
                keys,
                prunings: &prunings,
                prunes: &prunes,
                holds: &holds,
                filed,
                brought_bytes: BROUGHT_BYTES,
            });
            let mut taken_back = taking.as_ref().map(|taking| taking.give_to(&mut copy)).transpose()?;
            let mut spans = head.as_ref().map(|head| copy.lacking(head, 0, false)).unwrap_or_default();
            spans.extend(taken_back.as_ref().and_then(|taken| taken.doubt(seen)));
            let mut commands = Vec::from_iter(absent_on.map(Command::Date));
            taken_back.iter_mut().for_each(|taken| commands.append(&mut taken.commands));
            commands.extend(carry_out(&mut copy, Some(archive.clone()), &orders, shard, spans)?);
            let files = Source { archive: Some(archive.clone()), ..copy.source() };
            prunes.repeat(&mut copy, &files, copied, &mut commands)?;
            if let Some((taking, taken)) = taking.zip(taken_back.as_mut()) {
                taking.save_again(&mut copy, taken)?;
                commands.append(&mut taken.commands);
            }
            let unknown =
                prunings.iter().filter(|it| it.forked && !own.contains(&(it.record.leaves.start, it.record.day)));
            let named = BTreeSet::from_iter(prunings.iter().map(|it| (it.record.day, it.record.leaves.start)));
            let keeps = |day: &Day| {
                let kept = copy.kept_before(Day(day.0.saturating_add(1)));
                kept.difference(&named).any(|&(day, start)| own.contains(&(start, day)))
            };
            let pruned_elsewhere = unknown.map(|it| it.record.day).max().filter(keeps);
            let pruned = prunings.iter().map(|it| &it.record);
            let unpruned_days = pruned.filter(|gone| copy.still_has(gone).is_some()).map(|gone| gone.day).collect();
            Ok(Plan {
                source,
                epoch,
                commands,
                lacks_a_hold,
                kept_holds,
                doubtful_days,
                unpruned_days,
                pruned_elsewhere,
                taken_back,
            })
        })
        .await?
    }

    /// The shard's stores, and the keys with which its archive may have begun.
    fn own_archive(&self) -> anyhow::Result<Option<(Vec<Store>, Vec<Key>)>> {
        let Some(settings) = Settings::of(self.home)? else { return Ok(None) };
        let network: Network = files::read_toml(&self.home.network_path())?;
        let own = self.home.signing_key()?;
        let keys = self.secret_keys.iter().chain([&own]).map(|key| Key::new(network.log_keys.first(), key, self.shard));
        Ok(Some((settings.open()?, keys.collect())))
    }
}

impl Plan {
    /// Formats one of the `replicas`. `start` is as for [`alibi_replica::restore`].
    pub async fn fill(&self, data: &Path, replicas: &[Peer], start: u64) -> io::Result<()> {
        alibi_replica::restore(&self.source, data, replicas, self.epoch, start, &self.commands).await
    }
}

/// Has a copy go on in the place of a shard that had these spans, and returns the commands that did that.
pub(crate) fn carry_out(
    copy: &mut Log,
    archive: Option<Arc<Archive>>,
    orders: &Orders,
    shard: u16,
    spans: Vec<Span>,
) -> io::Result<Vec<Command>> {
    let mut done = Vec::new();
    let mut apply = |copy: &mut Log, command: Command| order(copy, command, &mut done);
    orders.holds.clone().into_iter().try_for_each(|(name, hold)| apply(copy, Command::Hold { name, hold }))?;
    let holds = copy.standing_holds();
    let (files, mut forks, mut held) = (Source { archive, ..copy.source() }, Vec::new(), Vec::new());
    for Pruning { record, forked, branches } in orders.pruned.iter().filter(|it| it.record.shard == shard) {
        let Some(segment) = copy.still_has(record).map(|number| copy.segments()[number].clone()) else { continue };
        spare(&files, &segment, &holds).into_iter().try_for_each(|command| apply(copy, command))?;
        if *forked {
            let branches = Vec::from_iter(branches.iter().copied());
            if may_be_held(&files, &segment, &holds) {
                held.push((record, copy.shared_leaves(&branches)));
            } else {
                forks.push(record);
            }
            apply(copy, Command::PruneShared(record.clone(), branches))?;
        } else {
            apply(copy, Command::PruneAgain(record.clone()))?;
        }
    }
    apply(copy, Command::Restored { orders: FirstOrders::default(), today: Loss::UNDATED })?;
    forks.iter().try_for_each(|&record| apply(copy, Command::PruneAgain(record.clone())))?;
    let size = copy.tree().size;
    for Pruning { record, forked, .. } in orders.pruned.iter().filter(|it| it.record.shard == shard) {
        // Within the copy's leaves, it would vouch that the prune saw what another copy has there.
        if copy.room_for(record).is_some() && (!forked || record.leaves.start >= size) {
            apply(copy, Command::PruneAbsent(record.clone()))?;
        }
    }
    apply(copy, Command::Compare(spans))?;
    held.into_iter().try_for_each(|(gone, shared)| prune_shared_part(copy, &files, gone, shared, &mut done))?;
    Ok(done)
}

fn order(copy: &mut Log, command: Command, done: &mut Vec<Command>) -> io::Result<()> {
    copy.apply(command.clone()).map(|_| done.push(command))
}
