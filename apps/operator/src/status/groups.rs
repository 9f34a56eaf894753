//! The replicas of the directory and of each shard.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Peer;
use alibi_log::calls::{GetStatus, GetStranded};
use alibi_replica::{Admin, Phase};
use alibi_rpc::{Error, GetRelease};
use futures_util::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::archive::ArchiveState;
use super::waiting::Muster;
use super::{Cause, Problem, TIMEOUT};
use crate::Session;
use crate::replicas::Group;

/// A follower lags if it takes longer than this to apply what another replica has applied.
const MOST_LAG: Duration = Duration::from_secs(2);
const LAG_POLL: Duration = Duration::from_millis(50);
const REMOVED: &str = "its group has gone on without it: `replace-replica` or `remove-replica` it";
const OTHER_HOST: &str = "it was not given the new signing key, since its `host.key` is not the one that you have seen before. \
                          If the host is yours, copy network.toml and signing.key to it, and restart it";
const MB: f64 = 1e6;

#[derive(Serialize)]
pub struct GroupState {
    pub name: String,
    pub shard: Option<u16>,
    /// Only one that a majority answers.
    pub leader: Option<SocketAddr>,
    #[serde(skip)]
    muster: Muster,
    replicas: Vec<ReplicaState>,
    receipts: Option<Receipts>,
    archive: Option<ArchiveState>,
}

#[derive(Serialize)]
struct ReplicaState {
    address: SocketAddr,
    state: String,
    release: Option<String>,
    /// `None` if it is down.
    #[serde(flatten)]
    figures: Option<Figures>,
    #[serde(skip)]
    faults: Vec<(Cause, String)>,
}

#[derive(Serialize)]
struct Figures {
    term: u64,
    entries: u64,
    stored_bytes: u64,
    free_bytes: u64,
}

#[derive(Serialize)]
struct Receipts {
    proved: u64,
    unproved: BTreeMap<&'static str, u64>,
    #[serde(skip)]
    has_gone_back: bool,
    #[serde(skip)]
    is_resuming: bool,
    #[serde(skip)]
    stranded: Vec<String>,
}

impl Session {
    pub(super) async fn group_state(&self, group: Group) -> GroupState {
        let mut answers = Admin::new(&self.node, &group.members).status().await;
        answers.sort_by_key(|(peer, _)| peer.address);
        let up = || answers.iter().filter_map(|(peer, answer)| Some((*peer, answer.as_ref().ok()?)));
        let leader = up().find(|(_, own)| own.phase == Phase::Leading && own.has_quorum).map(|(peer, _)| peer);
        let led = up().find(|(peer, _)| Some(*peer) == leader).and_then(|(_, own)| own.epoch);
        let newest =
            up().filter(|(_, own)| led.is_none() || own.epoch == led).map(|(_, own)| own.applied).max().unwrap_or(0);
        let mut replicas =
            join_all(answers.iter().map(|(peer, answer)| self.replica_state(*peer, answer, newest, &group))).await;
        let leading = up().find(|(peer, _)| Some(*peer) == leader).map(|(_, own)| own);
        for ((peer, answer), replica) in answers.iter().zip(&mut replicas) {
            if answer.is_err() && leading.is_some_and(|it| !it.voters.contains(peer) && !it.joining.contains(peer)) {
                replica.faults.push((Cause::ReplicaRemoved, REMOVED.into()));
            }
        }
        let (receipts, archive) = match leader.filter(|_| group.shard.is_some()) {
            Some(leader) => tokio::join!(self.receipts(leader), self.archive_state(leader)),
            None => (None, None),
        };
        GroupState {
            name: group.to_string(),
            shard: group.shard,
            leader: leader.map(|it| it.address),
            muster: muster(&answers),
            replicas,
            receipts,
            archive,
        }
    }

    async fn replica_state(
        &self,
        peer: Peer,
        answer: &Result<alibi_replica::Status, Error>,
        newest: u64,
        group: &Group,
    ) -> ReplicaState {
        let release = match answer {
            Ok(_) | Err(Error::UnknownCall | Error::Malformed) => self.node.call(peer, &GetRelease, TIMEOUT).await.ok(),
            Err(_) => None,
        };
        let (state, cause) = answer
            .as_ref()
            .map_or_else(|error| (format!("down ({error})"), Some(Cause::ReplicaDown)), |own| describe(peer, own));
        let mut faults = Vec::from_iter(cause.map(|cause| (cause, state.clone())));
        if let Ok(own) = answer {
            if cause.is_none() && own.has_quorum && own.applied < newest && !self.applies(peer, newest).await {
                let behind = newest - own.applied;
                faults.push((Cause::Lagging, format!("lagging: it is {behind} entries behind")));
            }
            if cause.is_none() && !own.reaches_witnesses {
                faults.push((Cause::CutOffFromWitnesses, "no quorum of the witnesses answers it".into()));
            }
            if own.failed_reads > 0
                && let Ok(Some(file)) = self.node.call(peer, &alibi_replica::GetDamage, 3 * TIMEOUT).await
            {
                let advice = "start any that is down, or else restore the group from a backup";
                faults.push((
                    Cause::DiskFull,
                    format!("its file {file} is damaged, and no other replica can repair it: {advice}"),
                ));
            }
            let full = (Cause::DiskFull, "DISK FULL OR FAILING".to_owned());
            let cut_off = match group.shard {
                Some(_) => {
                    (Cause::CutOffFromDirectory, "cut off from the directory, so it leaves the lead to others".into())
                }
                None => (Cause::KeyRetired, OTHER_HOST.to_owned()),
            };
            faults.extend(
                (!own.takes_commands || !own.reads).then_some(full).into_iter().chain(own.cut_off.then_some(cut_off)),
            );
        }
        let figures = answer.as_ref().ok().map(|own| Figures {
            term: own.term,
            entries: own.applied,
            stored_bytes: own.stored_bytes,
            free_bytes: own.free_bytes,
        });
        ReplicaState { address: peer.address, state, release, figures, faults }
    }

    async fn applies(&self, replica: Peer, entries: u64) -> bool {
        let deadline = Instant::now() + MOST_LAG;
        while Instant::now() < deadline {
            if alibi_replica::status(&self.node, replica, MOST_LAG).await.is_ok_and(|own| own.applied >= entries) {
                return true;
            }
            sleep(LAG_POLL).await;
        }
        false
    }

    async fn receipts(&self, leader: Peer) -> Option<Receipts> {
        let alibi_log::Status { totals, has_gone_back, is_resuming, .. } =
            self.node.call(leader, &GetStatus, TIMEOUT).await.ok()?.ok()?;
        let unproved = totals.unproved.iter().map(|(reason, count)| (reason.name(), *count)).collect();
        let stranded = self.node.call(leader, &GetStranded, TIMEOUT).await.unwrap_or_default();
        Some(Receipts { proved: totals.proved, unproved, is_resuming, has_gone_back, stranded })
    }
}

fn muster(answers: &[(Peer, Result<alibi_replica::Status, Error>)]) -> Muster {
    let down = Vec::from_iter(answers.iter().filter(|(_, answer)| answer.is_err()).map(|(peer, _)| peer.address));
    let waits = |own: &alibi_replica::Status| match &own.phase {
        Phase::Recovering { waiting_for } => waiting_for.iter().any(|peer| down.contains(&peer.address)),
        _ => false,
    };
    let waiting = answers.iter().filter(|(_, answer)| answer.as_ref().is_ok_and(waits));
    Muster { count: answers.len(), waiting: waiting.map(|(peer, _)| peer.address).collect(), down }
}

/// A replica's part in its group, and what is wrong with that.
fn describe(peer: Peer, own: &alibi_replica::Status) -> (String, Option<Cause>) {
    let (state, cause) = match &own.phase {
        Phase::Leading if own.has_quorum => ("leading", None),
        Phase::Leading => ("leading, but cut off from the majority", Some(Cause::CutOffFromGroup)),
        // Raft takes no message until a new vote is written, so its disk is the whole cause.
        Phase::Following if !own.has_quorum && !own.takes_commands => ("waiting for its disk", None),
        Phase::Following if !own.has_quorum => ("cut off: no leader reaches it", Some(Cause::CutOffFromGroup)),
        Phase::Following if own.voters.contains(&peer) => ("following", None),
        Phase::Following => ("following, with no vote yet", Some(Cause::ReplicaStarting)),
        Phase::CatchingUp => ("catching up", Some(Cause::ReplicaStarting)),
        Phase::Waiting => ("waiting for the directory", Some(Cause::ReplicaStarting)),
        Phase::Divided => (
            "waiting, since most of the group's disks are empty or from before its last restore: start it on the homes \
             that `restore` filled, or restore it from its newest disk",
            Some(Cause::ReplicaStarting),
        ),
        Phase::Behind => (
            "stopped, since no disk of the group has all that the witnesses saw: find the newest copy, and restore from it",
            Some(Cause::GroupGoneBack),
        ),
        Phase::Forgotten => (
            "stopped, since the witnesses have forgotten the group and cannot say whether its disks are old: stop its \
             replicas, and restore it from its newest disk",
            Some(Cause::GroupForgotten),
        ),
        Phase::AwaitingWitnesses => ("waiting for a quorum of the witnesses", Some(Cause::CutOffFromWitnesses)),
        Phase::Removed => (REMOVED, Some(Cause::ReplicaRemoved)),
        Phase::Failed(why) => return (format!("stopped until it is restarted: {why}"), Some(Cause::ReplicaDown)),
        Phase::Recovering { waiting_for } if waiting_for.is_empty() && !own.takes_commands => {
            ("recovering, and waiting for its disk", Some(Cause::ReplicaStarting))
        }
        Phase::Recovering { waiting_for } if waiting_for.is_empty() => (
            "recovering, and has found no replica of its group: if that lasts, give it the present network.toml",
            Some(Cause::ReplicaStarting),
        ),
        Phase::Recovering { waiting_for } => {
            let peers: Vec<String> = waiting_for.iter().map(|peer| peer.address.to_string()).collect();
            return (
                format!("recovering, and waiting to hear from [{}]", peers.join(", ")),
                Some(Cause::ReplicaStarting),
            );
        }
    };
    (state.to_owned(), cause)
}

impl GroupState {
    /// The addresses of the replicas that answered.
    pub fn up(&self) -> impl Iterator<Item = SocketAddr> {
        self.replicas.iter().filter(|replica| replica.figures.is_some()).map(|replica| replica.address)
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.replicas.iter().map(|replica| replica.address)
    }

    pub fn warning(&self) -> Option<String> {
        self.leader.and(self.muster.warning(&self.name))
    }

    pub fn name_of(&self, replica: SocketAddr) -> String {
        format!("{} {} {replica}", self.name, if self.leader == Some(replica) { "leader" } else { "replica" })
    }

    pub fn problems(&self) -> Vec<Problem> {
        let whole = match self.up().next() {
            None => Cause::GroupDown.of(&self.name, "it is down: none of its replicas answers"),
            Some(_) => Cause::NoQuorum.of(&self.name, self.muster.why_stopped()),
        };
        let each = self.replicas.iter().flat_map(|replica| {
            replica.faults.iter().map(|(cause, message)| cause.of(self.name_of(replica.address), message))
        });
        let awaits = "it was restored, and serves nobody until it has taken back what its archive has. If that lasts, mend \
                      the stores, or restore it again with --without-archive";
        let archive = match self.receipts.as_ref().is_some_and(|it| it.is_resuming) {
            true => vec![Cause::ArchiveDown.of(&self.name, awaits)],
            false => self.archive.iter().flat_map(|archive| archive.problems(&self.name)).collect(),
        };
        let advice = "it has gone back together with its witnesses, and lacks receipts that it had saved: stop its \
                      replicas, and restore it from the newest disk or backup";
        let lost =
            self.receipts.iter().filter(|it| it.has_gone_back).map(|_| Cause::GroupGoneBack.of(&self.name, advice));
        let stranded = self.receipts.iter().flat_map(|it| &it.stranded).map(|cosigner| {
            let advice = "signs no more, since the last records that it saw are pruned. If that lasts a minute with every \
                          replica up, give the shard a new origin, as the runbook says";
            Cause::CosignerStranded.of(&self.name, format!("the cosigner {cosigner} {advice}"))
        });
        self.leader
            .is_none()
            .then_some(whole)
            .into_iter()
            .chain(lost)
            .chain(stranded)
            .chain(each)
            .chain(archive)
            .collect()
    }
}

impl fmt::Display for GroupState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.name)?;
        for ReplicaState { address, state, release, figures, .. } in &self.replicas {
            write!(f, "  {address:<22} {state}")?;
            if let Some(Figures { term, entries, stored_bytes, free_bytes }) = figures {
                let (stored, free) = (*stored_bytes as f64 / MB, *free_bytes as f64 / MB);
                write!(f, ", term {term}, {entries} entries, {stored:.1} MB stored, {free:.0} MB free")?;
            }
            release.iter().try_for_each(|release| write!(f, ", release {release}"))?;
            writeln!(f)?;
        }
        self.archive.iter().try_for_each(|archive| write!(f, "{archive}"))?;
        let Some(Receipts { proved, unproved, .. }) = &self.receipts else { return Ok(()) };
        write!(f, "  receipts: {proved} Proved")?;
        unproved.iter().try_for_each(|(reason, count)| write!(f, ", {count} Unproved ({reason})"))?;
        writeln!(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is said of a replica that hears no leader.
    fn unheard(phase: Phase, takes_commands: bool) -> (String, Option<Cause>) {
        let peer = Peer { key: alibi_base::PublicKey([1; 32]), address: ([192, 0, 2, 1], 7000).into() };
        let own = alibi_replica::Status {
            phase,
            term: 0,
            leader: None,
            has_quorum: false,
            voters: Vec::new(),
            joining: Vec::new(),
            logged: 0,
            applied: 0,
            saved: 0,
            stored_bytes: 0,
            free_bytes: 0,
            takes_commands,
            reads: true,
            cut_off: false,
            repaired_reads: 0,
            failed_reads: 0,
            epoch: None,
            reaches_witnesses: true,
            clock: Default::default(),
        };
        describe(peer, &own)
    }

    #[test]
    fn a_replica_that_has_found_no_peer_is_told_what_it_needs() {
        for (takes_commands, need) in [(true, "the present network.toml"), (false, "its disk")] {
            let (words, _) = unheard(Phase::Recovering { waiting_for: Vec::new() }, takes_commands);
            assert!(words.contains(need), "{words}");
        }
    }

    #[test]
    fn a_replica_that_cannot_write_its_vote_is_not_called_cut_off() {
        assert!(matches!(unheard(Phase::Following, true).1, Some(Cause::CutOffFromGroup)));
        assert!(unheard(Phase::Following, false).1.is_none());
    }
}
