//! What the running nodes say before a restore. Silence says nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_records::witness::{EntryId, GroupName, Held, Reading};
use alibi_replica::{Admin, Examined, Phase, Status};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::Session;
use crate::replicas::Group;

/// How often a group that is partly silent is looked for again. They are counted, so no stall of this machine uses them up.
const LOOKS: u32 = 5;
/// A group that works commits something every few seconds, even if it is idle or must first elect a leader.
const LOOK_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Heard {
    /// Each group's replicas, by its shard. `None` for one that has been silent throughout.
    replicas: BTreeMap<Option<u16>, BTreeMap<Peer, Option<Status>>>,
    /// The groups that the witnesses have seen go on.
    working: BTreeSet<GroupName>,
    /// The last entry of each group that any witness has named.
    reached: BTreeMap<GroupName, EntryId>,
    /// The witnesses that have answered.
    witnesses: BTreeSet<PublicKey>,
}

impl Session {
    /// A group may be slow, or out of this machine's reach only. So while a replica is silent of one that `is_at_stake`,
    /// this asks again, and watches the registers.
    pub(super) async fn hear(
        &self,
        groups: &[Group],
        is_at_stake: impl Fn(&Heard, &Group) -> bool,
        tell: impl Fn(String),
    ) -> anyhow::Result<Heard> {
        let mut heard = Heard::default();
        heard.note_replicas(self.ask_replicas(groups).await);
        for look in 0..LOOKS {
            let is_in_doubt = |group: &&Group| !heard.silent(group.shard).is_empty() && is_at_stake(&heard, group);
            let doubted = Vec::from_iter(groups.iter().filter(is_in_doubt));
            match look {
                _ if doubted.is_empty() => break,
                0 => heard.note_registers(&self.await_registers().await?),
                1 => doubted.iter().for_each(|group| tell(format!("Making sure that {group} has stopped."))),
                _ => {}
            }
            let (answers, ()) = tokio::join!(self.ask_replicas(groups), sleep(LOOK_TIME));
            heard.note_replicas(answers);
            heard.note_registers(&self.await_registers().await?);
        }
        Ok(heard)
    }

    /// A replica may have been started meanwhile.
    pub(super) async fn hear_again(&self, heard: &mut Heard, groups: &[Group]) -> anyhow::Result<()> {
        heard.note_replicas(self.ask_replicas(groups).await);
        // The first reading is only what later ones are compared with.
        if !heard.witnesses.is_empty() {
            heard.note_registers(&self.await_registers().await?);
        }
        Ok(())
    }

    async fn ask_replicas(&self, groups: &[Group]) -> Vec<(Option<u16>, Peer, Option<Status>)> {
        let ask = async |group: &Group| {
            let (shard, answers) = (group.shard, Admin::new(&self.node, &group.members).status().await);
            answers.into_iter().map(move |(peer, status)| (shard, peer, status.ok()))
        };
        join_all(groups.iter().map(ask)).await.into_iter().flatten().collect()
    }
}

impl Heard {
    fn note_replicas(&mut self, answers: Vec<(Option<u16>, Peer, Option<Status>)>) {
        for (shard, peer, status) in answers {
            let known = self.replicas.entry(shard).or_default().entry(peer).or_default();
            *known = status.or(known.take());
        }
    }

    /// A witness's first answer shows no progress, since it may have had more than the others all along.
    fn note_registers(&mut self, reading: &Reading) {
        for (group, held) in reading.groups() {
            let known = reading.answers.iter().filter(|answer| self.witnesses.contains(&answer.witness));
            if known.filter_map(|answer| answer.held(group)?.committed()).max() > self.reached.get(&group).copied() {
                self.working.insert(group);
            }
            let reached = held.committed().max(self.reached.get(&group).copied());
            self.reached.extend(reached.map(|entry| (group, entry)));
        }
        self.witnesses.extend(reading.answers.iter().map(|answer| answer.witness));
    }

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
        if copy.is_some() && 2 * whole > self.replicas.get(&shard).map_or(0, BTreeMap::len) {
            return Some("most of its replicas are running, and have all that the copy has".into());
        }
        (self.working.contains(&shard.map_or(GroupName::Directory, GroupName::Shard)) && !self.silent(shard).is_empty())
            .then(|| "this machine cannot reach all of it, but the witnesses see it working".into())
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
