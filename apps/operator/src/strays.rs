//! Shards that a restored directory has forgotten, and of which the other shards' replicas know.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::BadInput;
use alibi_base::version::RELEASE;
use alibi_directory::{View, has_leapt};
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
        self.ask_for_strays(roster).await.0
    }

    /// For a command that gives out shards' numbers, and so may take no silence for word that none is forgotten.
    pub(crate) async fn strays_for_sure(&self, view: &View) -> anyhow::Result<Started> {
        let (strays, is_sure) = self.ask_for_strays(&view.roster).await;
        anyhow::ensure!(
            is_sure || !has_leapt(0, view.position),
            "the directory was once restored, and may have forgotten a shard; start most replicas of a shard, which would know"
        );
        Ok(strays)
    }

    /// With them comes whether most replicas of some shard have answered.
    async fn ask_for_strays(&self, roster: &Roster) -> (Started, bool) {
        let started = (0..roster.log_shards()).filter(|shard| roster.has_started(*shard));
        let ask = async |replica| {
            // Asking one that is yet to be upgraded would print a warning.
            self.node.call(replica, &GetRelease, ASK_TIME).await.ok().filter(|release| release == RELEASE)?;
            self.node.call(replica, &Strays, ASK_TIME).await.ok()?.ok()
        };
        let shards = join_all(started.map(|shard| join_all(roster.log_replicas(shard).into_iter().map(ask)))).await;
        let is_sure = shards.iter().any(|answers| 2 * answers.iter().flatten().count() > answers.len());
        (commonest(shards.into_iter().flatten().flatten()).split_off(&roster.log_shards()), is_sure)
    }
}

/// A replica that was down while a stray's replicas changed names the old ones.
fn commonest(answers: impl Iterator<Item = Started>) -> Started {
    let told = Vec::from_iter(answers.flatten());
    let mut rarest_first = told.clone();
    rarest_first.sort_by_key(|word| told.iter().filter(|other| *other == word).count());
    let mut strays = Started::new();
    strays.extend(rarest_first);
    strays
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

#[cfg(test)]
mod tests {
    use alibi_base::{Peer, PublicKey};

    use super::*;

    #[test]
    fn one_stale_answer_outvotes_no_others_wherever_it_comes() {
        let at = |host| {
            Started::from([(1, vec![Peer { key: PublicKey([host; 32]), address: ([192, 0, 2, host], 1).into() }])])
        };
        for hosts in [[1, 2, 2], [2, 1, 2], [2, 2, 1]] {
            assert_eq!(commonest(hosts.map(at).into_iter()), at(2));
        }
    }
}
