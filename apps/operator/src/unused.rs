//! Finding out that a shard has saved nothing, once a restored directory cannot tell.
//!
//! A restore takes every shard for started. But an endpoint keeps a shard's mark before it calls anything there saved.

use std::collections::BTreeSet;

use alibi_base::BadInput;
use alibi_records::roster::{Member, Role};
use anyhow::ensure;
use futures_util::future::join_all;

use crate::Session;
use crate::nodes::log_member;
use crate::orders::Orders;
use crate::session::Change;

fn is_endpoint(member: &&Member) -> bool {
    matches!(member.role, Role::Endpoint { .. })
}

impl Orders {
    /// For a restore of the directory.
    pub fn note_unstarted(&mut self) {
        let members = &self.directory.members;
        for replica in members.iter().filter(|member| matches!(member.role, Role::Log { started: false, .. })) {
            self.unstarted.entry(replica.key).or_default().extend(members.iter().filter(is_endpoint).map(|it| it.key));
        }
    }
}

impl Session {
    /// Has a shard count as never started again, if only a restore says otherwise, and no endpoint has used it.
    pub(crate) async fn clear_unused(&self, shard: u16) -> anyhow::Result<()> {
        let (roster, unstarted) = (self.view().await?.roster, self.folder.orders()?.unstarted);
        let replicas = roster.log_replicas(shard);
        let earlier: Option<Vec<_>> = replicas.iter().map(|replica| unstarted.get(&replica.key)).collect();
        let Some(earlier) = earlier.filter(|_| roster.has_started(shard)) else { return Ok(()) };
        let mut endpoints = BTreeSet::from_iter(earlier.into_iter().flatten().copied());
        endpoints.extend(roster.nodes().filter(is_endpoint).map(|endpoint| endpoint.key));
        for (key, checkup) in join_all(endpoints.iter().map(async |key| (key, self.examine(*key).await))).await {
            let silent =
                format!("log-{shard} may hold receipts: only the endpoint {key:?} can tell, and it does not answer");
            let checkup = checkup.ok_or(BadInput(silent))?;
            if checkup.marked.contains(&shard) || checkup.shards.get(usize::from(shard)) == Some(&Ok(())) {
                return self
                    .folder
                    .record(|orders| replicas.iter().for_each(|it| _ = orders.unstarted.remove(&it.key)));
            }
        }
        self.order(|view| {
            ensure!(view.roster.log_replicas(shard) == replicas, "another command has changed log-{shard}");
            Ok((Change::enrol(replicas.iter().map(|peer| log_member(shard, *peer, false, false)).collect()), ()))
        })
        .await
    }
}
