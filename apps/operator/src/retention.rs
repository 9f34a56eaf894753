//! Holds and pruning. Each order is recorded in the operator's folder once the shards have carried it out.

use std::collections::BTreeMap;

use alibi_base::BadInput;
use alibi_log::calls::{Retain, Retained};
use alibi_log::{Filter, Pruned, Shards};
use alibi_records::receipts::Day;
use anyhow::ensure;

use crate::Session;

impl Session {
    async fn shards(&self) -> anyhow::Result<Shards> {
        Shards::find(&self.folder.network, &self.folder.home().identity()?).await
    }

    /// Each shard's state, and the holds that any shard or the folder has.
    pub async fn retained(&self) -> anyhow::Result<(Vec<Retained>, BTreeMap<String, Filter>)> {
        let states = self.shards().await?.retain(&Retain::Look).await?;
        let holds = self.folder.record(|orders| {
            let holds = &mut orders.log.holds;
            for (name, filter) in states.iter().flat_map(|state| &state.holds) {
                holds.entry(name.clone()).or_default().get_or_insert_with(|| filter.clone());
            }
            holds.iter().filter_map(|(name, filter)| Some((name.clone(), filter.clone()?))).collect()
        })?;
        Ok((states, holds))
    }

    pub async fn hold(&self, name: String, filter: Filter) -> anyhow::Result<()> {
        if let Some(held) = self.retained().await?.1.get(&name).filter(|held| **held != filter) {
            return Err(BadInput(format!("the hold {name:?} is already on {held}; choose another name")).into());
        }
        self.shards().await?.retain(&Retain::Hold { name: name.clone(), filter: filter.clone() }).await?;
        self.folder.record(|orders| drop(orders.log.holds.insert(name, Some(filter))))
    }

    pub async fn release_hold(&self, name: String) -> anyhow::Result<()> {
        ensure!(self.retained().await?.1.contains_key(&name), BadInput(format!("there is no hold called {name:?}")));
        self.shards().await?.retain(&Retain::Release { name: name.clone() }).await?;
        self.folder.record(|orders| drop(orders.log.holds.insert(name, None)))
    }

    /// Deletes every segment from before that day which no hold covers.
    pub async fn prune(&self, before: Day, mut done: impl FnMut(&Pruned)) -> anyhow::Result<()> {
        let shards = self.shards().await?;
        // A shard that is newer than a hold has not heard of it, nor has one whose every disk is older.
        for (name, filter) in self.retained().await?.1 {
            shards.retain(&Retain::Hold { name, filter }).await?;
        }
        for shard in shards.numbers() {
            while let Some(record) = shards.order(shard, &Retain::PruneOne { before }).await?.pruned {
                self.folder.record(|orders| orders.log.pruned.push(record.pruned.clone()))?;
                done(&record.pruned);
            }
        }
        Ok(())
    }
}
