//! The witnesses, and whether they stand apart from the replicas.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, SocketAddr};

use alibi_base::Peer;
use alibi_records::witness::{Answer, WitnessSet};
use serde::Serialize;

use super::{Cause, GroupState, Problem, TIMEOUT};
use crate::Session;
use crate::replicas::{Group, OLD_LIST};

#[derive(Default, Serialize)]
pub struct WitnessStates {
    quorum: usize,
    members: Vec<WitnessState>,
    /// Whether a quorum of the set in force has answered. That is the old one until a new witness has joined.
    #[serde(skip)]
    is_read: bool,
}

#[derive(Serialize)]
struct WitnessState {
    address: SocketAddr,
    /// Why it does not count toward a quorum.
    down: Option<String>,
}

impl Session {
    pub(super) async fn witness_states(&self) -> WitnessStates {
        let Ok(witnesses) = self.witnesses() else { return WitnessStates::default() };
        // That follows any change which this folder has missed.
        let (reading, mut answers) = tokio::join!(witnesses.read_all(TIMEOUT), witnesses.each(TIMEOUT));
        let (set, in_force) = (witnesses.set(), reading.ok().map(|reading| reading.set));
        let counts = |its: &WitnessSet| *its == set || Some(its) == in_force.as_ref();
        if self.folder.network.witnesses.as_ref() != Some(&set) {
            answers = witnesses.each(TIMEOUT).await;
        }
        self.folder.spend_witnesses(answers.iter().flat_map(|(_, answer)| answer));
        let state = |(peer, answer): (Peer, Result<Answer, alibi_rpc::Error>)| WitnessState {
            address: peer.address,
            down: match answer {
                Ok(answer) if answer.standing.serves() && counts(&answer.standing.set) => None,
                Ok(answer) if answer.standing.set.founded > set.founded => {
                    Some("new witnesses were founded in its place: copy their network.toml here".into())
                }
                Ok(_) => Some("it has yet to join the others".into()),
                Err(why) => Some(why.to_string()),
            },
        };
        let members = answers.into_iter().map(state).collect();
        WitnessStates { quorum: set.quorum(), members, is_read: in_force.is_some() }
    }

    /// The groups that work and have no register, of these shards and the directory, which has just been read.
    /// And a `network.toml` that lacks one of the directory's voters.
    pub(super) async fn unwitnessed(&self, shards: &[GroupState]) -> Vec<Problem> {
        let Ok(registers) = self.registers().await.map(|reading| reading.groups()) else { return Vec::new() };
        let working = shards.iter().filter(|group| group.leader.is_some()).map(|group| group.shard).chain([None]);
        let groups = working.map(|shard| Group { shard, members: Vec::new() });
        let advice = "the witnesses hold nothing of it: give them and its replicas the present network.toml";
        let lacking = groups.filter(|group| !registers.contains_key(&group.name()));
        let unknown = self.folder.unknown_voter(&self.directory_group(), &registers);
        let old =
            unknown.map(|it| Cause::FolderUnusable.of("the operator's folder", format!("{}: {OLD_LIST}", it.address)));
        lacking.map(|group| Cause::CutOffFromWitnesses.of(group, advice)).chain(old).collect()
    }
}

impl WitnessStates {
    pub fn problems(&self) -> Vec<Problem> {
        if self.members.is_empty() {
            let advice = "network.toml names none: finish the upgrade with `alibi admin add-witnesses`";
            return vec![Cause::NoWitnessQuorum.of("the witnesses", advice)];
        }
        let down = |WitnessState { address, down }: &WitnessState| {
            let message = format!("down ({}); if its disk is lost, replace it", down.as_ref()?);
            Some(Cause::WitnessDown.of(format!("witness {address}"), message))
        };
        let mut problems = Vec::from_iter(self.members.iter().filter_map(down));
        if !self.is_read && self.members.len() - problems.len() < self.quorum {
            let message = "too few answer, so no session opens, no lease is given and no audit runs; if their disks are \
                           lost, run `alibi admin found-witnesses`";
            problems.insert(0, Cause::NoWitnessQuorum.of("the witnesses", message));
        }
        problems
    }

    /// A problem for each that is up, and that the instance cannot reach.
    pub fn cut_off_from(&self, instance: &super::Instance) -> Vec<Problem> {
        let is_unreached = |address| instance.checkup.as_ref().is_some_and(|it| it.unreached.contains(address));
        let cut_off = self.members.iter().filter(|it| it.down.is_none() && is_unreached(&it.address));
        let why = format!("cut off from {}", instance.subject());
        cut_off.map(|witness| Cause::CutOffFromBureau.of(format!("witness {}", witness.address), &why)).collect()
    }

    /// What makes them weaker than they could be.
    pub fn notes(&self, replicas: impl Iterator<Item = SocketAddr>) -> Vec<String> {
        let hosts = BTreeSet::<IpAddr>::from_iter(replicas.map(|address| address.ip()));
        let (mut notes, mut seen) = (Vec::new(), BTreeSet::new());
        if self.quorum > 0 && self.quorum == self.members.len() {
            notes.push("the network stops if any witness does: for more than a trial, run four".to_owned());
        }
        for WitnessState { address, .. } in &self.members {
            if hosts.contains(&address.ip()) {
                notes.push(format!(
                    "witness {address} shares its host with a replica, so their disks can go back together"
                ));
            } else if !seen.insert(address.ip()) {
                notes.push(format!("witness {address} shares its host with another, so they can fail together"));
            }
        }
        notes
    }
}

impl fmt::Display for WitnessStates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "witnesses (a quorum is {} of {})", self.quorum, self.members.len())?;
        let state = |it: &WitnessState| it.down.as_ref().map_or("answering".to_owned(), |why| format!("down ({why})"));
        self.members.iter().try_for_each(|it| writeln!(f, "  {:<22} {}", it.address, state(it)))
    }
}
