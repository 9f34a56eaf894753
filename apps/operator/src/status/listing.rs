//! Whom the directory lists and has enrolled, and which planners answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use alibi_base::plural::counted;
use alibi_base::{Peer, PublicKey};
use alibi_directory::surveys::Surveys;
use alibi_directory::{Headcount, View};
use alibi_planner::{Alarm, GetAlarms, ReadsDirectory};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role};
use alibi_rpc::{Error, GetRelease};
use futures_util::future::join_all;
use serde::Serialize;

use super::{Cause, Instance, Problem, TIMEOUT};
use crate::Session;
use crate::surveys::why_unsteady;

const RELAYS_IN_A_CIRCUIT: usize = 3;

pub type Standings = BTreeMap<PublicKey, Standing>;

/// A millisecond's worth. A timer in the same building adds less, so a site with two anchors reboots with no operator.
const MOST_WIDENED_M: u32 = 150_000;
const STOPPED: &str = "stopped, by timings that contradict its place: check its place, and `resurvey` it";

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
    anchors: Vec<Anchor>,
    planners: Vec<Planner>,
    reporters: usize,
    editors: usize,
    invitations: usize,
    full_shards: BTreeSet<u16>,
    #[serde(skip)]
    is_log_full: bool,
    #[serde(skip)]
    landmark_problems: Vec<Problem>,
    #[serde(skip)]
    pub notes: Vec<String>,
}

#[derive(Serialize)]
struct Anchor {
    name: String,
    key: PublicKey,
    is_endpoint: bool,
    /// Whether it runs on a machine that is stated steady.
    steady: bool,
    #[serde(skip)]
    advice: Option<String>,
    /// That of the disc with which it is listed.
    radius_m: Option<u32>,
    /// The anchor whose survey is at the root of its disc, if that is a proved one.
    proved_from: Option<String>,
    /// How much wider that is than its surveyed one.
    #[serde(skip)]
    widened_m: u32,
    /// The anchor to which it was too near, if that stopped it.
    stopped_by: Option<String>,
}

#[derive(Serialize)]
struct Planner {
    address: SocketAddr,
    up: bool,
    #[serde(skip)]
    is_cut_off: bool,
}

impl Session {
    pub(super) async fn listing(
        &self,
        view: &View,
        standings: &Standings,
        headcount: Headcount,
    ) -> anyhow::Result<Listing> {
        let unlisted = || standings.iter().filter(|(key, _)| !view.entries.contains_key(key));
        let count = |wanted| unlisted().filter(|(_, standing)| **standing == wanted).count();
        let people = |wanted: fn(&Role) -> bool| view.roster.members().filter(|member| wanted(&member.role)).count();
        // Standings run ahead of the snapshot, and only what is in the snapshot can be used.
        let anchors = view.entries.values().filter(|entry| entry.is_anchor()).count();
        let endpoints = view.entries.values().filter(|entry| entry.endpoint_name().is_some()).count();
        let out_of_reach = self.out_of_reach(view, |entry| entry.endpoint_name().is_none()).await?;
        let landmarks = view.roster.nodes().filter(|node| matches!(node.role, Role::Landmark { .. }));
        let landmark_problems = landmarks.filter_map(|node| {
            let down = out_of_reach.get(&node.key).map(|why| (Cause::LandmarkDown, why.clone()));
            let (cause, why) = why_unlisted(&node.key, view, standings).or(down)?;
            Some(cause.of(format!("landmark {} ({:?})", node.name, node.key), why))
        });
        let planner = async |planner: Peer| {
            // A planner that refuses the operator's key has at least answered.
            let up = matches!(self.node.call(planner, &GetRelease, TIMEOUT).await, Ok(_) | Err(Error::Denied));
            let is_cut_off = up && self.node.call(planner, &ReadsDirectory, TIMEOUT).await == Ok(false);
            Planner { address: planner.address, up, is_cut_off }
        };
        let alarms = async |planner| self.node.call(planner, &GetAlarms, TIMEOUT).await.unwrap_or_default();
        let all = || view.roster.planners().into_iter();
        let (planners, alarms) = tokio::join!(join_all(all().map(planner)), join_all(all().map(alarms)));
        let notes = too_fast(alarms.into_iter().flatten().collect(), view);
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
            anchors: anchors_of(view, &self.directory.surveys().await?),
            unheard: standings.values().filter(|standing| **standing == Standing::Unheard).count(),
            silent: count(Standing::Silent),
            contradicted: count(Standing::Contradicted),
            banned: count(Standing::Banned),
            reporters: headcount.reporters,
            editors: people(|role| matches!(role, Role::Editor { .. })),
            invitations: headcount.invitations,
            landmark_problems: landmark_problems.collect(),
            notes,
            planners,
        })
    }
}

/// Reporters may lie, so their word is only a note. Stages of revoked landmarks are left out.
fn too_fast(alarms: BTreeSet<Alarm>, view: &View) -> Vec<String> {
    let name = |key| Some(format!("landmark {} ({key:?})", view.roster.get(&key).filter(|it| it.role.is_node())?.name));
    let note = |Alarm { from, to }| {
        let (from, to) = name(from).zip(to.map_or(Some("a bureau".into()), name))?;
        Some(format!("a reporter says that she timed the way from {from} to {to} faster than light: check both places"))
    };
    alarms.into_iter().filter_map(note).collect()
}

fn anchors_of(view: &View, surveys: &Surveys) -> Vec<Anchor> {
    let name = |key| format!("{} ({key:?})", view.roster.get(&key).map_or("a revoked anchor", |it| &it.name));
    let anchor = |member @ &Member { key, name: ref own, ref role }: &Member| Anchor {
        name: own.clone(),
        key,
        is_endpoint: matches!(role, Role::Endpoint { .. }),
        steady: why_unsteady(member, surveys).is_none(),
        advice: why_unsteady(member, surveys),
        radius_m: view.anchors.get(&key).and_then(|entry| Some(entry.surveyed()?.radius_m)),
        widened_m: (view.anchors.get(&key).and_then(|entry| entry.surveyed()).zip(role.surveyed()))
            .map_or(0, |(listed, surveyed)| listed.radius_m.saturating_sub(surveyed.radius_m)),
        proved_from: view.anchors.get(&key).and_then(|entry| Some(name(entry.root()?.anchor))),
        stopped_by: surveys.get(&key).and_then(|it| it.stopped_by).map(name),
    };
    view.roster.nodes().filter(|node| node.role.surveyed().is_some()).map(anchor).collect()
}

/// `None` if the newest snapshot has this anchor.
pub fn why_unlisted(anchor: &PublicKey, view: &View, standings: &Standings) -> Option<(Cause, String)> {
    view.anchors.get(anchor).is_none().then(|| match standings.get(anchor) {
        None => (Cause::AnchorUnlisted, "it has not registered; if it is running, its log says why".to_owned()),
        Some(standing) if standing.is_listed() => (Cause::AnchorUnlisted, "it waits for the next snapshot".to_owned()),
        Some(Standing::Contradicted) => (Cause::PlaceUnconfirmed, STOPPED.to_owned()),
        Some(standing @ (Standing::NeedsSurvey | Standing::Unconfirmed)) => {
            (Cause::PlaceUnconfirmed, standing.to_string())
        }
        Some(standing) => (Cause::AnchorUnlisted, standing.to_string()),
    })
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
        let instances = || self.anchors.iter().filter(|anchor| anchor.is_endpoint && self.reporters > 0);
        let unsteady = instances().filter(|one| !instances().any(|other| other.name == one.name && other.steady));
        for bureau in BTreeSet::from_iter(unsteady.map(|instance| &instance.name)) {
            problems
                .push(Cause::NobodyCanSend.of(format!("bureau {bureau}"), "none of its instances is stated steady"));
        }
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
        let full = self
            .is_log_full
            .then(|| Cause::LogFull.of("log", "every shard is full, and still grows: add one, or an archive"));
        let unheard = (self.unheard > 0).then(|| {
            let why = "not registered since the restore, and any that restarted after the copy are out until then";
            Cause::VolunteersUnheard.of(counted(self.unheard, "volunteer relay"), why)
        });
        let wide = self.anchors.iter().filter(|it| it.proved_from.is_some() && it.widened_m > MOST_WIDENED_M);
        let wide = wide.map(|Anchor { name, key, widened_m, .. }| {
            let why = format!(
                "its disc is {} km wider than its survey, too wide for some policies: check its place, and `resurvey` it",
                widened_m / 1000
            );
            Cause::PlaceUnconfirmed.of(format!("anchor {name} ({key:?})"), why)
        });
        // The next snapshot drops it, and it is a problem from then on as any that is not listed.
        let stopped = self.anchors.iter().filter(|it| it.stopped_by.is_some() && it.radius_m.is_some());
        let stopped = stopped
            .map(|Anchor { name, key, .. }| Cause::PlaceUnconfirmed.of(format!("anchor {name} ({key:?})"), STOPPED));
        self.landmark_problems
            .iter()
            .cloned()
            .chain(stopped)
            .chain(wide)
            .chain(unheard)
            .chain(down)
            .chain(cut_off)
            .chain(full)
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { snapshot, volunteers, landmarks, endpoints, silent, contradicted, banned, .. } = *self;
        let listed =
            [counted(volunteers, "volunteer relay"), counted(landmarks, "landmark"), counted(endpoints, "endpoint")];
        writeln!(f, "snapshot {snapshot}: {}", listed.join(", "))?;
        if self.lacks_relays() && self.reporters == 0 {
            writeln!(f, "  reporters can join once three relays are listed, one of them a volunteer's")?;
        }
        writeln!(f, "  not listed: {silent} silent, {contradicted} contradicted by timings, {banned} banned")?;
        for Anchor { name, key, advice, radius_m, proved_from, stopped_by, .. } in &self.anchors {
            if let Some((radius_m, root)) = radius_m.zip(proved_from.as_ref()) {
                writeln!(
                    f,
                    "{name} ({key:?}) has a proved disc of {} km about {root}. To give it its surveyed disc, check its \
                     place and run `alibi admin resurvey {key:?}`.",
                    radius_m.div_ceil(1000)
                )?;
            }
            if let Some(other) = stopped_by {
                writeln!(f, "{name} ({key:?}) is stopped: it is nearer to {other} than their places allow.")?;
            }
            if let Some(advice) = advice {
                writeln!(f, "{advice}")?;
            }
        }
        for shard in &self.full_shards {
            writeln!(f, "log-{shard} is full")?;
        }
        for Planner { address, up, .. } in &self.planners {
            writeln!(f, "planner {address} is {}", if *up { "up" } else { "down" })?;
        }
        let Self { reporters, editors, invitations, .. } = *self;
        let people =
            [counted(reporters, "reporter"), counted(editors, "editor"), counted(invitations, "unused invitation")];
        writeln!(f, "people: {}", people.join(", "))
    }
}
