//! Whom the directory lists and has enrolled, and which planners answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use alibi_base::{Peer, PublicKey};
use alibi_directory::View;
use alibi_planner::ReadsDirectory;
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role};
use alibi_rpc::{Error, GetRelease};
use futures_util::future::join_all;
use serde::Serialize;

use super::{Cause, Instance, Problem, TIMEOUT, landmarks};
use crate::Session;

const RELAYS_IN_A_CIRCUIT: usize = 3;

pub type Standings = BTreeMap<PublicKey, Standing>;

#[derive(Serialize)]
pub struct Listing {
    snapshot: u64,
    volunteers: usize,
    landmarks: usize,
    endpoints: usize,
    /// Volunteers that are listed, but have not registered since a restore.
    unheard: usize,
    silent: usize,
    contradicted: usize,
    banned: usize,
    planners: Vec<Planner>,
    reporters: usize,
    editors: usize,
    invitations: usize,
    full_shards: BTreeSet<u16>,
    #[serde(skip)]
    is_log_full: bool,
    #[serde(skip)]
    landmark_problems: Vec<Problem>,
}

#[derive(Serialize)]
struct Planner {
    address: SocketAddr,
    up: bool,
    #[serde(skip)]
    is_cut_off: bool,
}

impl Session {
    pub(super) async fn listing(&self, view: &View, standings: &Standings) -> anyhow::Result<Listing> {
        let unlisted = || standings.iter().filter(|(key, _)| !view.entries.contains_key(key));
        let count = |wanted| unlisted().filter(|(_, standing)| **standing == wanted).count();
        let people = |wanted: fn(&Role) -> bool| view.roster.members().filter(|member| wanted(&member.role)).count();
        // Standings run ahead of the snapshot, and only what is in the snapshot can be used.
        let anchors = view.entries.values().filter(|entry| entry.is_anchor()).count();
        let endpoints = view.entries.values().filter(|entry| entry.endpoint_name().is_some()).count();
        let listed = view.anchors.entries().filter(|entry| entry.endpoint_name().is_none()).map(|entry| entry.peer());
        let (own, listed) = (self.node.peer().address.ip(), Vec::from_iter(listed));
        let silent = tokio::task::spawn_blocking(move || landmarks::silent(own, &listed)).await??;
        let landmarks = view.roster.nodes().filter(|node| matches!(node.role, Role::Landmark { .. }));
        let landmark_problems = landmarks.filter_map(|node| {
            let down = silent.iter().any(|landmark| landmark.key == node.key);
            let down = down.then(|| (Cause::LandmarkDown, "it is down, or cut off from this machine".to_owned()));
            let (cause, why) = why_unlisted(&node.key, view, standings).or(down)?;
            Some(cause.of(format!("landmark {} ({:?})", node.name, node.key), why))
        });
        let planner = async |planner: Peer| {
            // A planner that refuses the operator's key has at least answered.
            let up = matches!(self.node.call(planner, &GetRelease, TIMEOUT).await, Ok(_) | Err(Error::Denied));
            let is_cut_off = up && self.node.call(planner, &ReadsDirectory, TIMEOUT).await == Ok(false);
            Planner { address: planner.address, up, is_cut_off }
        };
        let full_shard = |node: &Member| match node.role {
            Role::Log { shard, full: true, .. } => Some(shard),
            _ => None,
        };
        let full_shards: BTreeSet<_> = view.roster.nodes().filter_map(full_shard).collect();
        Ok(Listing {
            is_log_full: full_shards.len() == usize::from(view.roster.log_shards()),
            full_shards,
            snapshot: view.number(),
            volunteers: view.entries.len() - anchors,
            landmarks: anchors - endpoints,
            endpoints,
            unheard: standings.values().filter(|standing| **standing == Standing::Unheard).count(),
            silent: count(Standing::Silent),
            contradicted: count(Standing::Contradicted),
            banned: count(Standing::Banned),
            reporters: people(|role| *role == Role::Client),
            editors: people(|role| matches!(role, Role::Editor { .. })),
            invitations: people(|role| *role == Role::Invitation),
            landmark_problems: landmark_problems.collect(),
            planners: join_all(view.roster.planners().into_iter().map(planner)).await,
        })
    }
}

/// `None` if the newest snapshot has this anchor.
pub fn why_unlisted(anchor: &PublicKey, view: &View, standings: &Standings) -> Option<(Cause, String)> {
    view.anchors.get(anchor).is_none().then(|| match standings.get(anchor) {
        None => (Cause::AnchorUnlisted, "it has not registered; if it is running, its log says why".to_owned()),
        Some(standing) if standing.is_listed() => (Cause::AnchorUnlisted, "it waits for the next snapshot".to_owned()),
        Some(Standing::Contradicted) => (
            Cause::PlaceUnconfirmed,
            "suspended, by timings that contradict its place or by a restore: check its place, and `resurvey` it"
                .to_owned(),
        ),
        Some(Standing::Unconfirmed) => (Cause::PlaceUnconfirmed, why_unconfirmed(view, standings)),
        Some(standing @ (Standing::NeedsSurvey | Standing::Forgotten | Standing::Strayed | Standing::Unsteady)) => {
            (Cause::PlaceUnconfirmed, standing.to_string())
        }
        Some(standing) => (Cause::AnchorUnlisted, standing.to_string()),
    })
}

/// An anchor waits for one that is down if no other would see it move, so those are named before a survey is advised.
fn why_unconfirmed(view: &View, standings: &Standings) -> String {
    let is_down = |node: &&Member| {
        let is_silent = matches!(standings.get(&node.key), None | Some(Standing::Silent));
        node.role.surveyed().is_some() && view.anchors.get(&node.key).is_none() && is_silent
    };
    let down = Vec::from_iter(view.roster.nodes().filter(is_down).map(|node| node.name.as_str())).join(", ");
    let otherwise = Standing::Unconfirmed;
    if down.is_empty() {
        return otherwise.to_string();
    }
    format!(
        "it may be waiting for an anchor that is down ({down}), since no other would see it move: start that one, or \
         revoke it if it is gone for good. Otherwise it is {otherwise}"
    )
}

impl Listing {
    fn lacks_relays(&self) -> bool {
        self.volunteers == 0 || self.volunteers + self.landmarks < RELAYS_IN_A_CIRCUIT
    }

    /// What keeps reporters from sending, though every node may run. A network that has none yet is still being set up.
    pub fn obstacles(&self, bureaus: &[Instance]) -> Vec<Problem> {
        let lacking = [
            (self.lacks_relays(), "nobody can send until three relays are listed, one of them a volunteer's"),
            (self.planners.is_empty(), "no planner is enrolled, so no reporter gets a new plan: add one"),
            (bureaus.is_empty(), "no endpoint is enrolled, so nobody can send: add one"),
        ];
        let lacking = lacking.into_iter().filter(|(lacks, _)| *lacks && self.reporters > 0);
        let mut problems = Vec::from_iter(lacking.map(|(_, why)| Cause::NobodyCanSend.of("the network", why)));
        for (bureau, checkup) in bureaus.iter().filter_map(|bureau| Some((bureau.subject(), bureau.checkup.as_ref()?)))
        {
            for Planner { address, .. } in
                self.planners.iter().filter(|it| it.up && checkup.unreached.contains(&it.address))
            {
                problems
                    .push(Cause::CutOffFromBureau.of(format!("planner {address}"), format!("cut off from {bureau}")));
            }
            if checkup.inbox_down && self.reporters > 0 {
                problems.push(
                    Cause::InboxDown.of(
                        bureau,
                        "its inbox is down, hung or refuses it, so no message is stored; see the inbox's log",
                    ),
                );
            }
        }
        problems
    }

    pub fn problems(&self) -> impl Iterator<Item = Problem> {
        let down = self.planners.iter().filter(|planner| !planner.up);
        let down =
            down.map(|planner| Cause::PlannerDown.of(format!("planner {}", planner.address), "it does not answer"));
        let cut_off = self.planners.iter().filter(|planner| planner.is_cut_off).map(|planner| {
            let why = "it cannot read the directory, so it plans with an old list of relays";
            Cause::CutOffFromDirectory.of(format!("planner {}", planner.address), why)
        });
        let full = self.is_log_full.then(|| Cause::LogFull.of("log", "every shard is full, and still grows: add one"));
        let unheard = (self.unheard > 0).then(|| {
            let why =
                "they have not registered since the restore, and any that restarted after the copy are out until then";
            Cause::VolunteersUnheard.of(format!("{} volunteer relays", self.unheard), why)
        });
        self.landmark_problems.iter().cloned().chain(unheard).chain(down).chain(cut_off).chain(full)
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { snapshot, volunteers, landmarks, endpoints, silent, contradicted, banned, .. } = *self;
        writeln!(
            f,
            "snapshot {snapshot}: {volunteers} volunteer relays, {landmarks} landmarks, {endpoints} endpoints"
        )?;
        if self.lacks_relays() && self.reporters == 0 {
            writeln!(f, "  reporters can join once three relays are listed, one of them a volunteer's")?;
        }
        writeln!(f, "  not listed: {silent} silent, {contradicted} contradicted by timings, {banned} banned")?;
        for shard in &self.full_shards {
            writeln!(f, "log-{shard} is full")?;
        }
        for Planner { address, up, .. } in &self.planners {
            writeln!(f, "planner {address} is {}", if *up { "up" } else { "down" })?;
        }
        let Self { reporters, editors, invitations, .. } = self;
        writeln!(f, "people: {reporters} reporters, {editors} editors, {invitations} unused invitations")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use alibi_proof::Disc;

    use super::*;

    #[test]
    fn an_unconfirmed_anchor_is_said_to_wait_for_those_that_are_down() {
        let (mut view, [london, dublin]) = (View::default(), [1, 2].map(|byte| PublicKey([byte; 32])));
        for (key, name, place) in [(london, "london", "51.5,-0.1"), (dublin, "dublin", "53.3,-6.3")] {
            let role = Role::Landmark { surveyed: Disc::new(place.parse().unwrap(), 1000), steady: false };
            Arc::make_mut(&mut view.roster).insert(Member { key, name: name.into(), role });
        }
        for (standing, is_named) in [(Standing::Silent, true), (Standing::Unconfirmed, false)] {
            let standings = Standings::from([(london, Standing::Unconfirmed), (dublin, standing)]);
            let (_, why) = why_unlisted(&london, &view, &standings).unwrap();
            assert_eq!(why.contains("down (dublin)"), is_named, "{why}");
        }
    }
}
