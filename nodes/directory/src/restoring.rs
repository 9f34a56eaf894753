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
use crate::{Ledger, View};

/// A roster is sent in this many parts, so that each fits in a command.
const PARTS: u8 = 32;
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
}

impl Seen {
    pub fn of(view: &View, orders: BTreeSet<u64>) -> Self {
        Self {
            orders,
            position: view.position,
            snapshot: view.snapshot(),
            members: view.roster.members().cloned().collect(),
            unlisted: anchors_of(&view.roster).filter(|key| view.anchors.get(key).is_none()).collect(),
        }
    }
}

/// Some of the members of a [`Seen`].
#[derive(Serialize, Deserialize)]
pub struct RosterPart {
    pub position: u64,
    part: u8,
    pub members: Vec<Member>,
    pub unlisted: Vec<PublicKey>,
}

impl RosterPart {
    pub fn covers(&self, key: &PublicKey) -> bool {
        key.0[0] % PARTS == self.part
    }
}

/// The orders that a backup of the directory, or a stopped replica's folder, knows of.
pub fn ledger_in(source: &Path) -> io::Result<Ledger> {
    Ok(alibi_replica::replay::<State>(source, &())?.ledger)
}

/// Formats a replica from a backup or a stopped replica's folder. Give every one of `replicas` the same arguments.
///
/// The roster that was `seen` replaces the source's if that is older, or lacks an order. Snapshots and positions then count
/// on from `start`, which must be above any that was ever used.
pub async fn restore(
    source: &Path,
    data: &Path,
    replicas: &[Peer],
    seen: &Seen,
    epoch: Epoch,
    start: u64,
) -> io::Result<()> {
    let recall = |part| {
        let mut part = RosterPart { position: seen.position, part, members: Vec::new(), unlisted: Vec::new() };
        part.members = seen.members.iter().filter(|member| part.covers(&member.key)).cloned().collect();
        part.unlisted = seen.unlisted.iter().filter(|key| part.covers(key)).copied().collect();
        Command::Recall(part)
    };
    let ids = Vec::from_iter(seen.orders.iter().copied());
    let orders = ids.chunks(IDS_A_COMMAND).map(|some| Command::RecallOrders(some.into()));
    let then: Vec<_> = orders.chain((0..PARTS).map(recall)).chain([Command::Leap { start }, Command::Doubt]).collect();
    alibi_replica::restore(source, data, replicas, epoch, start, &then).await
}
