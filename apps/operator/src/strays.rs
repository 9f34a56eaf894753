//! Shards that a restored directory has forgotten, and of which the other shards' replicas know.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::version::RELEASE;
use alibi_base::{BadInput, Peer};
use alibi_log::Started;
use alibi_log::calls::Strays;
use alibi_records::roster::{Member, Roster};
use alibi_rpc::GetRelease;
use futures_util::future::join_all;

use crate::nodes::log_member;
use crate::{Layout, Session};

const ASK_TIME: Duration = Duration::from_secs(3);

impl Session {
    pub(crate) async fn strays(&self, roster: &Roster) -> Started {
        let started = (0..roster.log_shards()).filter(|shard| roster.has_started(*shard));
        let replicas = started.flat_map(|shard| roster.log_replicas(shard));
        let ask = async |replica| {
            // Asking one that is yet to be upgraded would print a warning.
            self.node.call(replica, &GetRelease, ASK_TIME).await.ok().filter(|release| release == RELEASE)?;
            self.node.call(replica, &Strays, ASK_TIME).await.ok()?.ok()
        };
        Started::from_iter(join_all(replicas.map(ask)).await.into_iter().flatten().flatten())
            .split_off(&roster.log_shards())
    }
}

/// What the operator is to do about one.
pub(crate) fn advice(replicas: &[Peer]) -> String {
    let addresses = Vec::from_iter(replicas.iter().map(|replica| replica.address.to_string()));
    format!(
        "the directory has forgotten it, so no audit runs; take it back with `alibi admin add` and a layout that has \
         only log_shards = [{addresses:?}]"
    )
}

/// The replicas to enrol again, if the layout names the stray that has the `next` number. No new shard may take a stray's.
pub(crate) fn taken_back(strays: &Started, next: u16, layout: &Layout) -> Result<Option<Vec<Member>>, BadInput> {
    let mut numbers = (next..).take(layout.log_shards.len());
    let Some((&shard, replicas)) = numbers.find_map(|shard| strays.get_key_value(&shard)) else { return Ok(None) };
    let named = BTreeSet::<SocketAddr>::from_iter(layout.addresses());
    if layout.log_shards.len() > 1 || named != replicas.iter().map(|replica| replica.address).collect() {
        return Err(BadInput(format!("there is already a log-{shard}: {}", advice(replicas))));
    }
    Ok(Some(replicas.iter().map(|&replica| log_member(shard, replica, false, true)).collect()))
}
