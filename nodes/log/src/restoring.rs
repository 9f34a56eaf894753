//! Making a replica that goes on from an old copy of its shard, without going back on the operator's orders.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use alibi_base::Peer;
use serde::{Deserialize, Serialize};

use crate::machine::Command;
use crate::{Filter, Pruned};

/// What the operator has had the log keep and delete.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Orders {
    /// `None` for one that was released.
    pub holds: BTreeMap<String, Option<Filter>>,
    pub pruned: Vec<Pruned>,
}

/// Formats a replica from a backup or a stopped replica's folder. Give every one of `replicas` the same arguments.
pub async fn restore(source: &Path, data: &Path, replicas: &[Peer], shard: u16, orders: &Orders) -> io::Result<()> {
    let pruned = orders.pruned.iter().filter(|pruned| pruned.shard == shard).cloned().collect();
    let orders = Orders { holds: orders.holds.clone(), pruned };
    alibi_replica::restore(source, data, replicas, &[Command::Restored(orders)]).await
}
