//! `alibi status`: one look at the whole network.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use alibi_base::Peer;
use alibi_log::calls::GetStatus;
use alibi_records::registration::Standing;
use alibi_records::roster::Role;
use alibi_replica::{Admin, Phase};
use alibi_rpc::{Error, GetRelease};
use futures_util::future::join_all;

use crate::Session;
use crate::replicas::Group;
use crate::session::GoneBack;

const RELAYS_IN_A_CIRCUIT: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(3);
const MB: f64 = 1e6;

/// What the network is doing, and what needs the operator.
#[derive(Default)]
pub struct Status {
    lines: Vec<String>,
    problems: Vec<String>,
}

impl Status {
    pub fn is_healthy(&self) -> bool {
        self.problems.is_empty()
    }

    fn add(&mut self, mut other: Self) {
        self.lines.append(&mut other.lines);
        self.problems.append(&mut other.problems);
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "PROBLEM: {problem}"))?;
        if self.is_healthy() { writeln!(f, "All is well.") } else { Ok(()) }
    }
}

impl Session {
    pub async fn status(&self) -> Status {
        let directory = self.directory_group();
        let (mut status, rest) = tokio::join!(self.group_status(&directory), self.beyond_directory());
        match rest {
            Ok(rest) => status.add(rest),
            Err(why) if why.is::<GoneBack>() => status.problems.push(why.to_string()),
            Err(_) => status.problems.push("the directory cannot be read, so nothing else can be found".to_owned()),
        }
        status
    }

    async fn beyond_directory(&self) -> anyhow::Result<Status> {
        let (shards, mut status) = (self.log_groups().await?, Status::default());
        join_all(shards.iter().map(|shard| self.group_status(shard))).await.into_iter().for_each(|one| status.add(one));
        status.add(self.nodes_status().await?);
        Ok(status)
    }

    async fn group_status(&self, group: &Group) -> Status {
        let mut status = Status { lines: vec![format!("{group}")], problems: Vec::new() };
        let mut leader = None;
        let mut answers = Admin::new(&self.node, &group.members).status().await;
        answers.sort_by_key(|(peer, _)| peer.address);
        for (peer, answer) in answers {
            let (mut state, sound) =
                answer.as_ref().map_or_else(|error| (format!("down ({error})"), false), |own| describe(peer, own));
            if matches!(answer, Ok(_) | Err(Error::UnknownCall | Error::Malformed)) {
                state += &self.release(peer).await.map(|release| format!(", release {release}")).unwrap_or_default();
            }
            status.lines.push(format!("  {:<22} {state}", peer.address));
            if !sound {
                status.problems.push(format!("{group} replica {}: {state}", peer.address));
            }
            leader = answer.ok().filter(|own| own.phase == Phase::Leading && own.has_quorum).map(|_| peer).or(leader);
        }
        match leader {
            None => status.problems.push(format!("{group} has no quorum")),
            Some(leader) if group.shard.is_some() => status.lines.extend(self.receipt_totals(leader).await),
            Some(_) => {}
        }
        status
    }

    async fn release(&self, node: Peer) -> Result<String, Error> {
        match self.node.call(node, &GetRelease, TIMEOUT).await {
            Err(Error::UnknownCall) => Ok("0.1.0".to_owned()),
            release => release,
        }
    }

    async fn receipt_totals(&self, leader: Peer) -> Option<String> {
        let totals = self.node.call(leader, &GetStatus, TIMEOUT).await.ok()?.ok()?.totals;
        let unproved = totals.unproved.iter().map(|(reason, count)| format!(", {count} Unproved ({})", reason.name()));
        Some(format!("  receipts: {} Proved{}", totals.proved, unproved.collect::<String>()))
    }

    async fn nodes_status(&self) -> anyhow::Result<Status> {
        let (view, mut status) = (self.view().await?, Status::default());
        let standings: BTreeMap<_, _> = self.directory.standings().await?.into_iter().collect();
        let unlisted = || standings.iter().filter(|(key, _)| !view.entries.contains_key(key));
        let count = |wanted| unlisted().filter(|(_, standing)| **standing == wanted).count();
        // Standings run ahead of the snapshot, and only what is in the snapshot can be used.
        let anchors = view.entries.values().filter(|entry| entry.is_anchor()).count();
        let endpoints = view.entries.values().filter(|entry| entry.endpoint_name().is_some()).count();
        let (volunteers, landmarks) = (view.entries.len() - anchors, anchors - endpoints);
        status.lines.push(format!(
            "snapshot {}: {volunteers} volunteer relays, {landmarks} landmarks, {endpoints} endpoints",
            view.number()
        ));
        if volunteers == 0 || volunteers + landmarks < RELAYS_IN_A_CIRCUIT {
            status.lines.push("  nobody can send until three relays are listed, one of them a volunteer's".to_owned());
        }
        let [silent, contradicted, banned] = [Standing::Silent, Standing::Contradicted, Standing::Banned].map(count);
        status
            .lines
            .push(format!("  not listed: {silent} silent, {contradicted} contradicted by timings, {banned} banned"));
        for node in view.roster.nodes().filter(|node| node.role.surveyed().is_some()) {
            if view.anchors.get(&node.key).is_none() {
                let why = match standings.get(&node.key) {
                    None => "it has not registered; if it is running, its log says why".to_owned(),
                    Some(Standing::Landmark | Standing::Endpoint) => "it waits for the next snapshot".to_owned(),
                    Some(standing) => standing.to_string(),
                };
                status.problems.push(format!("{} ({:?}): {why}", node.name, node.key));
            }
        }
        let planners = view.roster.planners();
        // A planner that refuses the operator's key has at least answered.
        let answers = join_all(planners.iter().map(|planner| self.release(*planner))).await;
        for (planner, answer) in planners.iter().zip(answers) {
            let up = matches!(answer, Ok(_) | Err(Error::Denied));
            status.lines.push(format!("planner {} is {}", planner.address, if up { "up" } else { "down" }));
            status.problems.extend((!up).then(|| format!("planner {} does not answer", planner.address)));
        }
        let people = |wanted: fn(&Role) -> bool| view.roster.members().filter(|member| wanted(&member.role)).count();
        status.lines.push(format!(
            "people: {} reporters, {} editors, {} unused invitations",
            people(|role| *role == Role::Client),
            people(|role| matches!(role, Role::Editor { .. })),
            people(|role| *role == Role::Invitation),
        ));
        Ok(status)
    }
}

/// A replica's state in words, and whether it is sound.
fn describe(peer: Peer, own: &alibi_replica::Status) -> (String, bool) {
    let (phase, serving) = match &own.phase {
        Phase::Leading => ("leading".to_owned(), true),
        Phase::Following if own.voters.contains(&peer) => ("following".to_owned(), true),
        Phase::Following => ("following, with no vote yet".to_owned(), false),
        Phase::CatchingUp => ("catching up".to_owned(), false),
        Phase::Recovering { waiting_for } => {
            let peers: Vec<String> = waiting_for.iter().map(|peer| peer.address.to_string()).collect();
            (format!("recovering, and waiting to hear from [{}]", peers.join(", ")), false)
        }
    };
    let disk = if own.takes_commands { "" } else { ", DISK FULL OR FAILING" };
    let (stored, free) = (own.stored_bytes as f64 / MB, own.free_bytes as f64 / MB);
    let state =
        format!("{phase}, term {}, {} entries, {stored:.1} MB stored, {free:.0} MB free{disk}", own.term, own.applied);
    (state, serving && own.takes_commands)
}
