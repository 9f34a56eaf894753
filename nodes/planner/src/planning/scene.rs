//! A request under one outlook, and the prediction for any circuit.

use std::rc::Rc;

use super::graph::Graph;
use super::score::{LEAST_SLACK, ROOMY_SLACK, Stage};
use super::setting::{First, Setting};
use crate::map::{Node, Outlook, Ticks};
use alibi_protocol::advice::{Hops, RelayId, may_share_circuit};

/// Times are in ticks.
pub(super) struct Scene<'a> {
    pub setting: &'a Setting<'a>,
    pub outlook: Outlook,
    pub first: First,
    pub graph: Rc<Graph<'a>>,
}

#[derive(Debug, Clone)]
pub(super) struct Predicted<'a> {
    pub hops: Vec<&'a Node>,
    /// Of its relays in any order, as a session counts them.
    pub id: RelayId,
    pub rtt: i32,
    /// The least of any stage.
    pub slack: i32,
    /// The same, after each is weighed by its own jitter.
    pub weighed_slack: i32,
}

impl<'a> Scene<'a> {
    pub fn new(setting: &'a Setting<'a>, outlook: Outlook) -> Self {
        Self::from(setting, outlook, setting.first_links(outlook))
    }

    pub fn from(setting: &'a Setting<'a>, outlook: Outlook, first: First) -> Self {
        let graph = Rc::new(Graph::new(setting, outlook, LEAST_SLACK..=ROOMY_SLACK));
        Self { setting, outlook, first, graph }
    }

    /// The same scene, were the client's links these.
    pub fn with_first(&self, first: First) -> Self {
        Self { first, graph: self.graph.clone(), ..*self }
    }

    /// The least time from each place to an endpoint, by way of a volunteer as the exit.
    pub fn after_middle(&self, endpoint: &Node) -> &'a [Ticks] {
        self.setting.map.after_middle(endpoint, self.setting.traffic, self.outlook)
    }

    pub fn row(&self, place: usize) -> &'a [Ticks] {
        self.setting.map.places.row(place, self.outlook)
    }

    /// For each place, the least time between two nodes by way of a volunteer there.
    pub fn between(&self, ends: [&Node; 2]) -> impl Iterator<Item = Ticks> + Clone + use<'a> {
        self.setting.map.between(ends, self.setting.least_delays(1), self.outlook)
    }

    /// The one rule for which circuits are worth offering. Searching and drawing only find them quickly.
    pub fn predict(&self, hops: Vec<&'a Node>) -> Option<Predicted<'a>> {
        let (setting, ids) = (self.setting, Hops::from_iter(hops.iter().map(|hop| hop.id())));
        let is_stopped = || RelayId::of_circuits_among(&ids).any(|circuit| setting.request.shunned.contains(&circuit));
        let are_apart = (1..hops.len()).all(|hop| hops[..hop].iter().all(|other| apart(hops[hop], other)));
        if !are_apart || !setting.request.shunned.is_empty() && is_stopped() || !setting.may_enter(hops[0]) {
            return None;
        }
        let mut stages = self.stages(&hops);
        let rtt = stages.iter().map(|stage| stage.time).sum();
        let tightest = |stages: &[Stage]| stages.iter().map(Stage::weighed_slack).min();
        if setting.is_twice() {
            let [first, .., landmark, last] = stages[..] else { return None };
            stages.extend(setting.ways(first, landmark.to, last).max_by_key(|way| tightest(way))?);
        }
        let slack = stages.iter().map(|stage| stage.limit - stage.time).min()?;
        Some(Predicted { hops, id: RelayId::of_circuit(&ids), rtt, slack, weighed_slack: tightest(&stages)? })
    }

    /// A circuit's stages, with their limits under never-once.
    pub fn stages(&self, hops: &[&'a Node]) -> Vec<Stage<'a>> {
        let (setting, mut stages) = (self.setting, Vec::<Stage>::with_capacity(hops.len()));
        let (mut volunteers, mut time) = (1, i32::from(self.first[hops[0].place]) + setting.delay(hops[0]));
        for (from, &to) in hops.iter().zip(hops[1..].iter().chain([&setting.endpoint])) {
            time += i32::from(self.row(from.place)[to.place]) + setting.delay(from) + setting.delay(to);
            if !to.entry.is_anchor() {
                volunteers += 1;
                continue;
            }
            let limit = setting.bounds.stage(stages.last().map(|before| before.to), to);
            stages.push(match stages[..] {
                [] => Stage { time, ..setting.first_stage(volunteers, to, limit) },
                _ => Stage { to, volunteers, time, limit, jitter: setting.deviations.over(volunteers + 1, 0) },
            });
            (volunteers, time) = (0, 0);
        }
        stages
    }
}

impl Predicted<'_> {
    pub fn ids(&self) -> Hops<RelayId> {
        self.hops.iter().map(|hop| hop.id()).collect()
    }
}

pub(super) fn apart(one: &Node, other: &Node) -> bool {
    may_share_circuit(&[&one.entry, &other.entry])
}
