//! The calls that read the ledger and add to it.

use std::sync::Arc;

use alibi_replica::Unavailable;

use super::{Callers, Server};
use crate::calls::{Enter, GetEntries, Merge};
use crate::retention::Entry;
use crate::state::{Command, State};

impl Server {
    pub(super) fn serve_ledger(&self) {
        self.serve(Callers::Shards, |server, _, GetEntries(known)| async move {
            let news = |state: &State| {
                let news = state.retention.entries().filter(|entry| !known.contains(&entry.id));
                (state.retention.mark(), news.cloned().collect())
            };
            server.tell(news).await
        });
        self.serve(Callers::Operator, |server, _, Enter { entry, holds }| async move {
            server.enter(std::slice::from_ref(&entry), Command::Enter(entry.clone(), holds)).await
        });
        // Each entry bears the operator's signature.
        self.serve(Callers::Shards, |server, _, Merge(entries)| async move {
            server.enter(&entries, Command::Merge(entries.clone())).await
        });
    }

    /// A prune is how a full disk gets room, so these may use the reserve. Returns whether the ledger has them all.
    async fn enter(&self, entries: &[Arc<Entry>], command: Command) -> Result<bool, Unavailable> {
        if entries.iter().all(|entry| entry.is_signed(&[self.operator()])) {
            self.replica.propose_to_free(&command).await?;
        }
        let has_all = self.replica.local(|state| entries.iter().all(|entry| state.retention.has(entry.id)))?;
        self.replica.witnessed().await.map(|()| has_all)
    }
}
