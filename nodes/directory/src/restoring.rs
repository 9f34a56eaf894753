//! Making a replica that goes on from an old copy of the directory, without going back on anything.

mod forks;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use alibi_base::{Identity, Peer, PublicKey};
use alibi_records::roster::Member;
use alibi_records::snapshot::SnapshotId;
use alibi_records::witness::Held;
use alibi_replica::{Doubt, Epoch, Source};
use serde::{Deserialize, Serialize};

use crate::head::Head;
use crate::listing::anchors_of;
use crate::retention::{self, Body};
use crate::state::{Command, State};
use crate::succession::{PARTS, RosterPart, Succession};
use crate::{Ledger, Legacy, Table, View};

const IDS_A_COMMAND: usize = 100_000;

/// The directory as the operator last saw it.
#[derive(Default, Serialize, Deserialize)]
pub struct Seen {
    pub position: u64,
    pub snapshot: Option<SnapshotId>,
    pub members: Vec<Member>,
    /// The anchors that were out of service, perhaps for having moved.
    pub unlisted: Vec<PublicKey>,
    /// The ids of the orders that had been carried out.
    pub orders: BTreeSet<u64>,
    /// Her folder keeps the reporters and their joinings in pages, which [`Self::with`] adds.
    #[serde(skip)]
    pub joinings: Vec<u64>,
    /// The keys of former nodes, which her folder keeps apart too.
    #[serde(skip)]
    pub former_nodes: BTreeSet<PublicKey>,
    /// And her copy of the ledger.
    #[serde(skip)]
    pub retention: retention::Ledger,
}

impl Seen {
    pub fn of(view: &View, orders: BTreeSet<u64>) -> Self {
        Self {
            orders,
            joinings: Vec::new(),
            former_nodes: BTreeSet::new(),
            retention: retention::Ledger::default(),
            position: view.position,
            snapshot: view.snapshot(),
            members: view.roster.members().cloned().collect(),
            unlisted: anchors_of(&view.roster).filter(|key| view.anchors.get(key).is_none()).collect(),
        }
    }

    pub fn with(mut self, reporters: &Table) -> Self {
        self.members.extend(reporters.members());
        self.joinings.extend(reporters.joinings());
        // Every replica must be given the same commands.
        self.members.sort_unstable_by_key(|member| member.key);
        self.joinings.sort_unstable();
        self
    }
}

/// The orders that a backup of the directory, or a stopped replica's folder, knows of.
pub fn ledger_in(source: &Path, keys: &[Identity]) -> io::Result<Ledger> {
    Ok(Source::open(source, keys)?.replay::<State>(&())?.ledger)
}

/// The same copy's view.
pub fn view_in(source: &Path, keys: &[Identity]) -> io::Result<View> {
    Ok(Source::open(source, keys)?.replay::<State>(&())?.view)
}

/// A restore of the directory. Give every replica the same.
pub struct Restoring<'a> {
    source: Source,
    /// The state that the source has.
    copy: State,
    /// Its roster replaces the source's if that is older, or lacks an order.
    seen: &'a Seen,
    legacy: Legacy,
    /// Whether she has seen every order that was confirmed in the source's epoch.
    has_seen_all: bool,
    /// How many of the source's orders are left out, since the directory went on without them.
    pub dropped_orders: usize,
}

impl<'a> Restoring<'a> {
    /// From a backup that one of these keys opens, or a stopped replica's folder.
    pub fn new(source: &Path, keys: &[Identity], seen: &'a Seen, register: &Held) -> io::Result<Self> {
        let (mut source, mut dropped_orders) = (Source::open(source, keys)?, 0);
        let head = source.last_value(register).and_then(|value| Head::decode(&value.head).ok());
        let has_seen_all = head.and_then(|(head, _)| head.last_order).is_some_and(|last| seen.orders.contains(&last));
        if has_seen_all {
            source.omit::<State>(register, |command, doubt| {
                let Command::Order(order, _) = command else { return false };
                let is_empty = order.enrolled.is_empty() && order.removed.is_empty();
                let is_dropped = doubt == Doubt::Overtaken && !is_empty && !seen.orders.contains(&order.id);
                dropped_orders += usize::from(is_dropped);
                is_dropped
            });
        }
        // A release or a prune counts only once it is witnessed. If it was, a shard gives it back.
        source.omit::<State>(register, |command, _| {
            matches!(command, Command::Enter(entry, _) if !seen.retention.has(entry.id) && !matches!(entry.body, Body::Hold { .. }))
        });
        Ok(Self {
            copy: source.replay(&())?,
            source,
            seen,
            legacy: Legacy::of(register)?,
            has_seen_all,
            dropped_orders,
        })
    }

    /// Whether the register names an order or a joining that neither the source nor the operator's folder has.
    pub fn lacks_orders(&self) -> bool {
        let Legacy { last_order, joinings, .. } = &self.legacy;
        let has_all = |done: &BTreeSet<u64>, joined: &mut dyn Iterator<Item = &u64>| {
            last_order.is_none_or(|id| done.contains(&id)) && (joinings.go_on_from(done) || joinings.go_on_from(joined))
        };
        !has_all(&self.seen.orders, &mut self.seen.joinings.iter())
            && !has_all(&self.copy.ledger.done, &mut self.copy.reporters.table().joinings().iter())
    }

    /// Whether the directory will be [closed](State::is_closed), since nothing shows that it has every order.
    pub fn closes(&self) -> bool {
        self.legacy.reached.is_none()
            || self.legacy.is_closed
            || self.lacks_orders()
            || self.roster().may_lack_a_revocation
    }

    /// The names of the members on whom the two sides of a fork differ. Each gets the stricter word.
    pub fn disputed(&self) -> BTreeSet<String> {
        self.roster().disputed
    }

    /// Whether the copy lacks an order that she saw. None of its own is then known to be later than hers.
    fn has_parted(&self) -> bool {
        !self.seen.orders.is_subset(&self.copy.ledger.done)
    }

    /// Formats one replica. Snapshots and positions count on from `start`, which must be above all that were ever used.
    pub async fn fill(&self, data: &Path, replicas: &[Peer], epoch: Epoch, start: u64) -> io::Result<()> {
        let (Self { source, copy, seen, legacy, .. }, members) = (self, self.roster().members);
        if legacy.reached >= Some(start) {
            return Err(io::Error::other(format!("the directory has already counted past {start}")));
        }
        let recall = |part| {
            let mut part = RosterPart { position: seen.position, part, members: Vec::new(), unlisted: Vec::new() };
            part.members = members.values().filter(|member| part.covers(&member.key)).cloned().collect();
            Command::Recall(part)
        };
        // After a fork, that roster has taken account of the copy's orders too.
        let weighed = if self.has_parted() { &copy.ledger.done } else { &seen.orders };
        let ids = Vec::from_iter(seen.orders.union(weighed).copied());
        let orders = ids.chunks(IDS_A_COMMAND).map(|some| Command::RecallOrders(some.into()));
        let joined = seen.joinings.chunks(IDS_A_COMMAND).map(|some| Command::RecallJoinings(some.into()));
        let closes = self.closes();
        let former = Command::WereAnchors(seen.former_nodes.iter().copied().collect());
        // An order that is given up stays owed until the next, or a second restore could give editors their stories back.
        let Legacy { reached, last_order, key_changes, joinings, marks, deposits, .. } = legacy.clone();
        let last = Command::Succeed(Succession { start, reached, last_order, key_changes, joinings, marks, closes });
        // Old disks may have taken one that the witnesses never heard of, and then lost it.
        let unwitnessed = copy.retention.entries().filter(|entry| {
            let is_new = copy.ledger.done.contains(&entry.id) && !seen.retention.has(entry.id);
            self.has_seen_all && is_new && !matches!(entry.body, Body::Hold { .. })
        });
        let entries = seen.retention.batches_beyond(&copy.retention).into_iter().map(Command::Merge);
        let entries = unwitnessed.map(|entry| Command::Withdraw(entry.id)).chain(entries);
        let recalled = orders.chain(joined).chain((0..PARTS).map(recall)).chain(entries);
        let then = Vec::from_iter(recalled.chain(deposits.into_iter().map(Command::Deposit)).chain([former, last]));
        alibi_replica::restore(source, data, replicas, epoch, start, &then).await
    }
}

#[cfg(test)]
mod tests;
