//! Shards that a restored directory has forgotten, and of which the other shards' replicas know.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::BadInput;
use alibi_base::version::RELEASE;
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

/// What the operator is to do about one, while the roster has `listed` shards.
pub(crate) fn advice(strays: &Started, shard: u16, listed: u16) -> String {
    let addresses = Vec::from_iter(strays[&shard].iter().map(|replica| replica.address.to_string()));
    let first = (listed..shard).map(|earlier| match strays.contains_key(&earlier) {
        true => format!("take log-{earlier} back, then "),
        false => format!("add a new log-{earlier} at other addresses, then "),
    });
    format!(
        "the directory has forgotten it, so no audit runs; {}take it back with `alibi admin add` and a layout that has \
         only log_shards = [{addresses:?}]",
        String::from_iter(first)
    )
}

/// The replicas to enrol again, if the layout names the stray that has the `next` number.
///
/// No new node may take a stray's number or one of its addresses.
pub(crate) fn taken_back(
    strays: &Started,
    next: u16,
    listed: u16,
    layout: &Layout,
) -> Result<Option<Vec<Member>>, BadInput> {
    let named = BTreeSet::<SocketAddr>::from_iter(layout.addresses());
    let by_address = strays.iter().find(|(_, replicas)| replicas.iter().any(|it| named.contains(&it.address)));
    let by_number = (next..).take(layout.log_shards.len()).find_map(|shard| strays.get_key_value(&shard));
    let Some((&shard, replicas)) = by_number.or(by_address) else { return Ok(None) };
    if shard != next || layout.log_shards.len() > 1 || named != replicas.iter().map(|it| it.address).collect() {
        return Err(BadInput(format!("there is already a log-{shard}: {}", advice(strays, shard, listed))));
    }
    Ok(Some(replicas.iter().map(|&replica| log_member(shard, replica, false, true)).collect()))
}
