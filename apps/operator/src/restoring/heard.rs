//! What the running nodes say before a restore. Silence says nothing.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Peer;
use alibi_records::roster::Role;
use alibi_records::witness::{GroupName, Held};
use alibi_replica::{Admin, Examined, Phase, Status};
use futures_util::future::join_all;

use crate::Session;
use crate::replicas::Group;

/// A directory that gives leases commits something more often than this.
const WATCH_TIME: Duration = Duration::from_secs(3);
const WITNESS_TIME: Duration = Duration::from_secs(1);

pub(super) struct Heard {
    /// Each group's replicas, by its shard. `None` for one that is silent.
    replicas: BTreeMap<Option<u16>, Vec<(Peer, Option<Status>)>>,
    /// The shards to which a bureau has just saved.
    saving: Vec<u16>,
    /// Whether the witnesses have just seen a directory go on that is partly silent.
    directory_goes_on: bool,
}

impl Session {
    pub(super) async fn hear(&self, groups: &[Group], wanted: impl Fn(u16) -> bool) -> anyhow::Result<Heard> {
        let ask = async |group: &Group| {
            let answers = Admin::new(&self.node, &group.members).status().await;
            (group.shard, Vec::from_iter(answers.into_iter().map(|(peer, status)| (peer, status.ok()))))
        };
        let (witnesses, watched) = (self.witnesses()?, tokio::time::sleep(WATCH_TIME));
        let progress = async || {
            let answers = witnesses.each(WITNESS_TIME).await.into_iter();
            BTreeMap::from_iter(
                answers.filter_map(|(peer, it)| Some((peer, it.ok()?.held(GroupName::Directory)?.committed()))),
            )
        };
        let (replicas, before) = tokio::join!(join_all(groups.iter().map(ask)), progress());
        let mut heard =
            Heard { replicas: replicas.into_iter().collect(), saving: Vec::new(), directory_goes_on: false };
        if !heard.silent(None).is_empty() {
            watched.await;
            let after = progress().await;
            heard.directory_goes_on = before.keys().filter_map(|peer| after.get(peer)).max() > before.values().max();
        }
        let shards = || groups.iter().filter_map(|group| group.shard);
        // A shard may be out of this machine's reach only.
        if shards().any(|shard| wanted(shard) && !heard.silent(Some(shard)).is_empty())
            && heard.running(None).count() > 0
        {
            let members = self.folder.orders()?.directory.members;
            let endpoints = members.iter().filter(|member| matches!(member.role, Role::Endpoint { .. }));
            for checkup in join_all(endpoints.map(|endpoint| self.examine(endpoint.key))).await.into_iter().flatten() {
                heard.saving.extend((0..).zip(checkup.shards).filter_map(|(shard, tried)| tried.ok().map(|()| shard)));
            }
        }
        Ok(heard)
    }
}

impl Heard {
    pub fn running(&self, shard: Option<u16>) -> impl Iterator<Item = (Peer, &Status)> {
        self.replicas.get(&shard).into_iter().flatten().filter_map(|(peer, status)| Some((*peer, status.as_ref()?)))
    }

    pub fn silent(&self, shard: Option<u16>) -> Vec<SocketAddr> {
        let replicas = self.replicas.get(&shard).into_iter().flatten();
        replicas.filter(|(_, status)| status.is_none()).map(|(peer, _)| peer.address).collect()
    }

    /// Why a group must not be replaced by this copy.
    pub fn objection(&self, shard: Option<u16>, copy: Option<&Examined>, register: Option<&Held>) -> Option<String> {
        let entries = copy.map_or(1, |copy| copy.entries);
        for (Peer { address, .. }, status) in self.running(shard) {
            let of_another = status.epoch.is_some_and(|own| own != copy.map(|it| it.epoch).unwrap_or_default());
            if status.logged > entries && !of_another {
                return Some(format!("its replica at {address} is running, and has more"));
            } else if of_another {
                return Some(format!("its replica at {address} is running, and has what the copy does not"));
            } else if status.phase == Phase::Leading && status.has_quorum && status.logged == entries {
                return Some("it is working, and has all that the copy has".into());
            }
        }
        let is_enough = |epoch| {
            register.is_none_or(|held| held.epoch == epoch && held.committed().is_none_or(|last| last.index < entries))
        };
        let is_whole = |status: &Status| {
            status.epoch.is_some_and(is_enough)
                && status.logged == entries
                && !matches!(status.phase, Phase::Behind | Phase::Divided | Phase::Forgotten)
        };
        let whole = self.running(shard).filter(|(_, status)| is_whole(status)).count();
        if copy.is_some() && 2 * whole > self.replicas.get(&shard).map_or(0, Vec::len) {
            return Some("most of its replicas are running, and have all that the copy has".into());
        }
        if shard.is_none() && self.directory_goes_on {
            return Some("this machine cannot reach all of it, but the witnesses see it working".into());
        }
        let saves = shard.is_some_and(|shard| self.saving.contains(&shard)) && !self.silent(shard).is_empty();
        saves.then(|| "this machine cannot reach all of it, but a bureau saves to it".into())
    }

    /// The replicas that answered, of every group.
    pub fn answering(&self) -> Vec<Peer> {
        self.replicas.keys().flat_map(|shard| self.running(*shard)).map(|(peer, _)| peer).collect()
    }

    fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.replicas.values().flatten().filter_map(|(_, status)| status.as_ref())
    }

    /// The middle one of the replicas' wall clocks and this machine's, if any replica answered.
    pub fn clock(&self, own: Duration) -> Option<Duration> {
        let mut clocks = Vec::from_iter(self.statuses().map(|status| status.clock).chain([own]));
        clocks.sort();
        (clocks.len() > 1).then(|| clocks[clocks.len() / 2])
    }

    /// The highest term or entry that any has met.
    pub fn highest(&self) -> u64 {
        self.statuses().flat_map(|status| [status.term, status.logged]).max().unwrap_or(0)
    }
}
