//! What the record holds.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::SystemTime;

use alibi_base::PublicKey;
use alibi_directory::calls::Extract;
use alibi_directory::retention::Ledger;
use alibi_directory::{Book, Seen};
use serde::{Deserialize, Serialize};

/// More snapshots than the directory can publish in a month.
const LEAP: u64 = 1 << 24;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Orders {
    /// She last saw it after her last change to it.
    pub directory: Seen,
    /// Where the last restore had its groups count on from.
    pub leapt_to: u64,
    /// The holds and prunings of releases up to 0.8. They count until the ledger has converted them.
    pub released: alibi_log::released::Orders,
    /// Nodes whose homes are to be retired unless they are enrolled.
    pub gone: BTreeSet<PublicKey>,
    /// The shard and key of each replica whose removal was begun, by which that can be run again.
    pub removed: BTreeMap<SocketAddr, (Option<u16>, PublicKey)>,
    /// The old key of each replica that is being replaced at its own address, until the new one votes.
    pub rebuilding: BTreeMap<SocketAddr, PublicKey>,
    /// The new address of each replica that a restore has begun to replace.
    pub moving: BTreeMap<PublicKey, SocketAddr>,
    /// The reporters, as of `directory`.
    pub book: Book,
    /// Her copy. It is saved after the rest.
    #[serde(skip)]
    pub ledger: Ledger,
}

impl Orders {
    /// Another command may have seen something newer meanwhile.
    pub fn see(&mut self, Extract { view, ledger, retention, book, revoked_nodes, .. }: &Extract) {
        self.directory.orders.extend(&ledger.done);
        self.ledger.add(retention.entries().cloned());
        if view.position > self.directory.position {
            let nodes = self.directory.members.iter().filter(|member| member.role.is_node());
            self.gone.extend(nodes.map(|node| node.key).filter(|key| !view.roster.is_node(key)));
            self.gone.extend(revoked_nodes);
            self.directory = Seen::of(view, std::mem::take(&mut self.directory.orders));
            self.book = book.clone();
        }
    }

    /// Where a restored group counts on from: above any snapshot, position or entry that was ever used.
    ///
    /// The clock is enough, since a group counts more slowly than its milliseconds. So, for snapshots, is a record less
    /// than a month old.
    pub fn leap(&mut self, now: SystemTime) -> u64 {
        let clock = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        self.leapt_to = clock.max(self.directory.position.max(self.leapt_to) + LEAP);
        self.leapt_to
    }
}
