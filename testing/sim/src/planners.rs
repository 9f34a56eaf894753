//! The planners. Each hears what any of them is told, so one map stands for them all.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_directory::{Fault, Finding, View};
use alibi_earth::NodeId;
use alibi_lab::parts::Scenery;
use alibi_planner::{
    Admission, Briefing, Map, NEWS_EVERY, Planning, Report, Settings, own_and_others, ranked, sample_feedback,
};
use alibi_protocol::advice::{Answer, Request, Timing};
use alibi_records::roster::Roster;
use alibi_records::snapshot::Entry;
use alibi_world::{Node, Which};
use foldhash::HashMap;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};

use crate::directory::Directory;
use crate::host::Host;
use crate::network::Network;

/// About what one plan costs.
const PLANNING: Duration = Duration::from_millis(1);

pub struct Planners {
    members: Vec<(NodeId, Peer)>,
    /// How long a request keeps a planner from the next, and for each planner when it will have answered all that wait.
    pace: Duration,
    desks: HashMap<NodeId, (Admission, Duration)>,
    planning: Planning,
    map: Map,
    view: Arc<View>,
    surveys: Vec<(PublicKey, Vec<Timing>)>,
    feedback: Vec<Report>,
    since_tick: Duration,
    /// Counts the planners' starts. Surveyors measure everything again after each.
    pub starts: u32,
    random: StdRng,
}

impl Planners {
    pub fn new(scenery: &Scenery, plans_per_s: Option<u32>, random: &mut StdRng) -> Self {
        let ids = scenery.cast.named(Node::Planner(Which::All));
        let (map, view, surveys, feedback, since_tick, starts) = Default::default();
        Self {
            members: ids.into_iter().map(|id| (id, scenery.cast.member(id).peer())).collect(),
            pace: plans_per_s.map_or(Duration::ZERO, |per_s| Duration::from_secs(1) / per_s.max(1)),
            desks: HashMap::default(),
            planning: Planning::new(Settings::default()),
            map,
            view,
            surveys,
            feedback,
            since_tick,
            starts,
            random: StdRng::from_rng(random),
        }
    }

    /// Call this just before one starts. If no other has kept running, all that was measured is lost.
    pub fn starting(&mut self, hosts: &[Host]) {
        self.starts += 1;
        if self.running(hosts).next().is_none() {
            (self.map, self.view) = Default::default();
        }
    }

    /// The answer, and how long it takes to come. `None` if no planner can be reached.
    pub fn plan(
        &mut self,
        (caller, key): (NodeId, &PublicKey),
        roster: &Roster,
        request: &Request,
        hosts: &[Host],
        network: &mut Network,
    ) -> Option<(Duration, Answer)> {
        let mut order = own_and_others(roster, key).into_iter().flat_map(|some| ranked(&request.goal, some));
        let (planner, time) = order.find_map(|wanted| {
            let (id, _) = self.running(hosts).find(|(_, peer)| *peer == wanted)?;
            Some((id, network.round_trip(caller, id)?))
        })?;
        network.count(planner, "requests", 1);
        network.census.call(caller, "planners", planner);
        let (now, (admission, free_at)) =
            (Duration::from_nanos(network.queue.now_ns), self.desks.entry(planner).or_default());
        let queue = free_at.saturating_sub(now);
        if let Some(later) = admission.puts_off(request, queue.div_duration_f32(self.pace) as usize, now) {
            network.count(planner, "turns given", 1);
            return Some((time, later));
        }
        *free_at = now + queue + self.pace;
        admission.worked(self.pace, 1);
        let (answer, cpu_us) = timed(|| self.planning.answer(&self.map, request, &mut self.random));
        let [kind, cost] = match answer {
            Answer::Plan(_) | Answer::PlanTo(..) => ["plans", "µs on plans"],
            Answer::Scout(_) => ["lists of scouts", "µs on lists of scouts"],
            Answer::Refused(_) => ["refusals", "µs on refusals"],
            Answer::Forecast(_) => ["forecasts", "µs on forecasts"],
            Answer::Later { .. } => unreachable!("it was admitted"),
        };
        network.count(planner, kind, 1);
        network.count(planner, cost, cpu_us);
        Some((time + queue + PLANNING, answer))
    }

    pub fn can_hear(&self, caller: NodeId, hosts: &[Host], network: &mut Network) -> bool {
        self.running(hosts).any(|(id, _)| network.round_trip(caller, id).is_some())
    }

    pub fn surveyed(&mut self, surveyor: PublicKey, timings: Vec<Timing>) -> Briefing {
        self.surveys.push((surveyor, timings));
        self.map.briefing()
    }

    pub fn heard(&mut self, feedback: Report) {
        self.feedback.push(feedback);
    }

    /// Brings the map up to date. Call this every [`NEWS_EVERY`].
    pub fn take_news(&mut self, directory: &mut Directory, hosts: &[Host], network: &mut Network) {
        let Some((first, _)) = self.running(hosts).next() else { return };
        let reader = self.running(hosts).map(|(id, _)| id).find(|&id| directory.group.call(id, network).is_some());
        if reader.is_some() && self.view.position != directory.view.position {
            let old = std::mem::replace(&mut self.view, directory.view.clone());
            old.entries.keys().filter(|key| !self.view.entries.contains_key(key)).for_each(|key| self.map.unlist(key));
            self.view.entries.values().for_each(|entry| self.map.list(entry));
        }
        sample_feedback(&mut self.feedback, NEWS_EVERY, self.members.len(), &mut self.random);
        let timings = self.surveys.iter().map(|(_, timings)| timings.len()).sum();
        let reports = self.feedback.len();
        let ((), timings_us) =
            timed(|| self.surveys.drain(..).for_each(|(surveyor, timings)| self.map.surveyed(&surveyor, &timings)));
        let ((), reports_us) = timed(|| self.feedback.drain(..).for_each(|feedback| self.map.heard(&feedback)));
        self.since_tick += NEWS_EVERY;
        let mut ticks_us = 0;
        if self.since_tick >= Duration::from_secs(1) {
            let silent;
            (self.since_tick, (silent, ticks_us)) = (Duration::ZERO, timed(|| self.map.tick()));
            let finding = |it: Entry| Finding { key: it.key, circuit_key: it.circuit_key, fault: Fault::Silent };
            directory.report(reader.unwrap_or(first), silent.into_iter().map(finding).collect(), network);
        }
        let counts = [("timings", timings), ("reports of circuits", reports)];
        let costs =
            [("µs on timings", timings_us), ("µs on reports of circuits", reports_us), ("µs on ticks", ticks_us)];
        for (id, _) in self.running(hosts) {
            counts.into_iter().chain(costs).for_each(|(what, count)| network.count(id, what, count));
        }
    }

    fn running(&self, hosts: &[Host]) -> impl Iterator<Item = (NodeId, Peer)> {
        self.members.iter().copied().filter(|&(id, _)| hosts[id as usize].is_running())
    }
}

/// With the CPU time that it took, in microseconds. Only the census may see that, since it does not replay.
fn timed<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("a clock that has run");
    let (start, result) = (now(), work());
    (result, (now() - start).as_micros() as usize)
}
