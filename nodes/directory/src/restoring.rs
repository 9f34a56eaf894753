//! Making a replica that goes on from an old copy of the directory, without going back on anything.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use alibi_base::{Peer, PublicKey};
use alibi_records::roster::Member;
use alibi_records::snapshot::SnapshotId;
use alibi_replica::Epoch;
use serde::{Deserialize, Serialize};

use crate::listing::anchors_of;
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
}

impl Seen {
    pub fn of(view: &View, orders: BTreeSet<u64>) -> Self {
        Self {
            orders,
            joinings: Vec::new(),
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
pub fn ledger_in(source: &Path) -> io::Result<Ledger> {
    Ok(alibi_replica::replay::<State>(source, &())?.ledger)
}

/// A restore of the directory. Give every replica the same.
pub struct Restoring<'a> {
    /// A backup, or a stopped replica's folder.
    pub source: &'a Path,
    /// Its roster replaces the source's if that is older, or lacks an order.
    pub seen: &'a Seen,
    pub legacy: Legacy,
}

impl Restoring<'_> {
    /// Whether the register names an order or a joining that neither the source nor the operator's folder has.
    pub fn lacks_orders(&self) -> io::Result<bool> {
        let Legacy { last_order, joinings, .. } = &self.legacy;
        let has_all = |done: &BTreeSet<u64>, joined: &mut dyn Iterator<Item = &u64>| {
            last_order.is_none_or(|id| done.contains(&id)) && (joinings.go_on_from(done) || joinings.go_on_from(joined))
        };
        if has_all(&self.seen.orders, &mut self.seen.joinings.iter()) {
            return Ok(false);
        }
        let copy = alibi_replica::replay::<State>(self.source, &())?;
        Ok(!has_all(&copy.ledger.done, &mut copy.reporters.table().joinings().iter()))
    }

    /// Whether the directory will be [closed](State::is_closed), since nothing shows that it has every order.
    pub fn closes(&self) -> io::Result<bool> {
        Ok(self.legacy.reached.is_none() || self.legacy.is_closed || self.lacks_orders()?)
    }

    /// Formats one replica. Snapshots and positions count on from `start`, which must be above all that were ever used.
    pub async fn fill(&self, data: &Path, replicas: &[Peer], epoch: Epoch, start: u64) -> io::Result<()> {
        let Self { source, seen, legacy } = self;
        if legacy.reached >= Some(start) {
            return Err(io::Error::other(format!("the directory has already counted past {start}")));
        }
        let recall = |part| {
            let mut part = RosterPart { position: seen.position, part, members: Vec::new(), unlisted: Vec::new() };
            part.members = seen.members.iter().filter(|member| part.covers(&member.key)).cloned().collect();
            Command::Recall(part)
        };
        let ids = Vec::from_iter(seen.orders.iter().copied());
        let orders = ids.chunks(IDS_A_COMMAND).map(|some| Command::RecallOrders(some.into()));
        let joined = seen.joinings.chunks(IDS_A_COMMAND).map(|some| Command::RecallJoinings(some.into()));
        let closes = self.closes()?;
        // An order that is given up stays owed until the next, or a second restore could give editors their stories back.
        let Legacy { reached, last_order, key_changes, joinings, marks, .. } = legacy.clone();
        let last = Command::Succeed(Succession { start, reached, last_order, key_changes, joinings, marks, closes });
        let then = Vec::from_iter(orders.chain(joined).chain((0..PARTS).map(recall)).chain([last]));
        alibi_replica::restore(source, data, replicas, epoch, start, &then).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::joinings::Joinings;

    #[test]
    fn a_joining_that_no_longer_fits_in_the_head_is_owed_as_an_order_is() {
        let (folder, first) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
        let source = &folder.path().join("source");
        alibi_replica::create(source, &[Peer { key: first, address: ([192, 0, 2, 1], 1).into() }]).unwrap();
        let lacks = |joinings: &Joinings, joined: &[u64]| {
            let seen = &Seen { joinings: joined.into(), ..Seen::default() };
            let legacy = Legacy { joinings: joinings.clone(), ..Legacy::default() };
            Restoring { source, seen, legacy }.lacks_orders().unwrap()
        };
        let (mut joinings, other) = (Joinings::default(), PublicKey([2; 32]));
        joinings.note(&first, &first);
        (1..crate::joinings::MOST).for_each(|_| joinings.note(&other, &other));
        assert!(!lacks(&joinings, &[]));
        joinings.note(&other, &other);
        assert!(lacks(&joinings, &[]) && !lacks(&joinings, &[Ledger::id_of_joining(&first)]));
    }

    #[tokio::test]
    async fn an_order_that_is_given_up_is_still_owed_from_the_first_entry_on() {
        let folder = tempfile::tempdir().unwrap();
        let (source, data) = (&folder.path().join("source"), folder.path().join("data"));
        let replicas = [Peer { key: PublicKey([1; 32]), address: ([192, 0, 2, 1], 1).into() }];
        alibi_replica::create(source, &replicas).unwrap();
        let legacy = Legacy { last_order: Some(7), ..Legacy::default() };
        let restoring = Restoring { source, seen: &Seen::default(), legacy };
        restoring.fill(&data, &replicas, Epoch::after(Epoch::default()), 1000).await.unwrap();
        assert_eq!(alibi_replica::replay::<State>(&data, &()).unwrap().last_order, Some(7));
    }
}
