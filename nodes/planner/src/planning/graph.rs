//! The graph of provable stages, searched backwards from one endpoint.
//!
//! Its nodes are the landmarks. An edge is a stage between two anchors, straight or by way of one volunteer: its limit is
//! kept for the region set, and its time is the map's. Stages are judged apart, so a path is as good as its tightest
//! edge, and nothing here depends on where the client is.

use std::cell::OnceCell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use alibi_protocol::advice::{MOST_HOPS, RelayId};
use foldhash::HashMap;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::score::{Jitter, Stage};
use super::setting::Setting;
use crate::map::{NEVER, Node, Outlook, Traffic};

/// The relays that may follow the entry and the first landmark.
const LONGEST_TAIL: usize = MOST_HOPS - 2;
/// Under never-twice, the last stages that are weighed. The quickest exclude the most.
const MOST_LAST_STAGES: usize = 8;

pub(super) struct Graph<'a> {
    setting: &'a Setting<'a>,
    outlook: Outlook,
    /// No stage with less weighed slack is an edge, and no relay is added to a path that has the most.
    slacks: RangeInclusive<i32>,
    /// Of a stage with no volunteer, and with one.
    jitters: [Jitter; 2],
    tails: OnceCell<Vec<Tails<'a>>>,
}

/// The paths to the endpoint.
pub(super) struct Tails<'a> {
    /// Never-twice limits the first stage by the last, so then each last stage has paths of its own.
    pub last: Option<(&'a Node, Stage<'a>)>,
    /// For each number of relays, the landmarks that do better with so many after them than with fewer.
    layers: [OnceCell<Vec<Reach<'a>>>; LONGEST_TAIL + 1],
}

/// An anchor from which some number of relays is the fewest, for any weighed slack over `beats` and up to `slack`.
#[derive(Clone, Copy)]
pub(super) struct Reach<'a> {
    pub anchor: &'a Node,
    pub beats: i32,
    pub slack: i32,
}

/// All the paths from one anchor that keep some slack, with the fewest relays. So none passes a landmark twice.
#[derive(Default)]
pub(super) struct Fork<'a> {
    /// The quickest one's time.
    pub least: i32,
    /// None are left at the endpoint.
    ways: Vec<(Stage<'a>, Rc<Fork<'a>>)>,
}

/// Makes the forks of one slack, each landmark's once.
pub(super) struct Forks<'g, 'a> {
    graph: &'g Graph<'a>,
    tails: &'g Tails<'a>,
    slack: i32,
    made: HashMap<RelayId, Rc<Fork<'a>>>,
}

impl Reach<'_> {
    pub fn is_for(&self, slack: i32) -> bool {
        self.beats < slack && slack <= self.slack
    }
}

impl<'a> Graph<'a> {
    pub fn new(setting: &'a Setting<'a>, outlook: Outlook, slacks: RangeInclusive<i32>) -> Self {
        let jitters = [1, 2].map(|links| setting.deviations.over(links, 0));
        Self { setting, outlook, slacks, jitters, tails: OnceCell::new() }
    }

    pub fn least_slack(&self) -> i32 {
        *self.slacks.start()
    }

    pub fn tails(&self) -> &[Tails<'a>] {
        self.tails.get_or_init(|| {
            let tails = |last| Tails { last, layers: Default::default() };
            if !self.setting.is_twice() {
                return vec![tails(None)];
            }
            self.last_stages(self.setting.endpoint, MOST_LAST_STAGES).into_iter().map(Some).map(tails).collect()
        })
    }

    /// The quickest few stages that end at an endpoint, each with the landmark at which it begins.
    pub fn last_stages(&self, endpoint: &'a Node, most: usize) -> Vec<(&'a Node, Stage<'a>)> {
        let mut lasts = Vec::<(&Node, Stage)>::with_capacity(most + 1);
        for &from in self.setting.landmarks.iter() {
            let to_beat = lasts.get(most - 1).map_or(i32::MAX, |(_, stage)| stage.time);
            if i32::from(self.setting.map.sites.least_ticks(from.site, endpoint.site)) > to_beat {
                continue;
            }
            let [straight, bridged] =
                [0, 1].map(|volunteers| self.edge(from, volunteers, endpoint, self.least_slack()));
            let bridged = bridged.filter(|bridged| straight.is_none_or(|straight| bridged.time < straight.time));
            for stage in straight.into_iter().chain(bridged) {
                lasts.insert(lasts.partition_point(|(_, other)| other.time <= stage.time), (from, stage));
                lasts.truncate(most);
            }
        }
        lasts
    }

    /// The landmarks that do better with so many relays after them than with fewer.
    pub fn layer<'t>(&self, tails: &'t Tails<'a>, relays: usize) -> &'t [Reach<'a>] {
        tails.layers[relays].get_or_init(|| {
            let fewer = (0..relays).flat_map(|fewer| self.layer(tails, fewer));
            let mut known = vec![self.least_slack() - 1; self.setting.landmarks.len()];
            let number = |anchor: &Node| self.setting.landmarks.partition_point(|other| other.id() < anchor.id());
            fewer.for_each(|reach| known[number(reach.anchor)] = reach.slack);
            let reach = |(&anchor, beats): (&&'a Node, i32)| {
                self.widest(tails, Reach { anchor, beats, slack: *self.slacks.end() }, relays, None)
            };
            self.setting.landmarks.iter().zip(known).filter_map(reach).collect()
        })
    }

    /// What a landmark can reach with so many relays after it, of which `volunteers` are in its own stage. It seeks no
    /// further once it has the slack that is `wanted`.
    pub fn widest(
        &self,
        tails: &Tails<'a>,
        wanted: Reach<'a>,
        relays: usize,
        volunteers: Option<usize>,
    ) -> Option<Reach<'a>> {
        let mut slack = wanted.beats;
        for (volunteers, next) in self.moves(tails, wanted.anchor, relays, volunteers) {
            if slack >= wanted.slack {
                break;
            }
            if next.slack > slack
                && let Some(stage) = self.edge(wanted.anchor, volunteers, next.anchor, slack + 1)
            {
                slack = stage.weighed_slack().min(next.slack);
            }
        }
        (slack > wanted.beats).then_some(Reach { slack, ..wanted })
    }

    pub fn forks<'g>(&'g self, tails: &'g Tails<'a>, slack: i32) -> Forks<'g, 'a> {
        let made = HashMap::from_iter([(self.setting.endpoint.id(), Rc::default())]);
        Forks { graph: self, tails, slack, made }
    }

    /// Where the next stage could end, and its volunteers, if so many relays are left.
    fn moves(
        &self,
        tails: &Tails<'a>,
        from: &Node,
        relays: usize,
        volunteers: Option<usize>,
    ) -> impl Iterator<Item = (usize, Reach<'a>)> {
        let allows = |count: usize| count <= 1 && volunteers.is_none_or(|volunteers| volunteers == count);
        let is_last = tails.last.is_none_or(|(last, stage)| last.id() == from.id() && stage.volunteers == relays);
        let end = Reach { anchor: self.setting.endpoint, beats: i32::MIN, slack: i32::MAX };
        let [straight, bridged] = [0, 1].map(|count| {
            let left = relays.checked_sub(count + 1).filter(|_| allows(count));
            left.map_or(&[][..], |left| self.layer(tails, left)).iter().map(move |&next| (count, next))
        });
        (is_last && allows(relays)).then_some((relays, end)).into_iter().chain(straight).chain(bridged)
    }

    /// The quickest stage between two anchors with so many volunteers, if it has this weighed slack.
    #[inline]
    pub fn edge(&self, from: &Node, volunteers: usize, to: &'a Node, slack: i32) -> Option<Stage<'a>> {
        let Setting { map, traffic, ref bounds, .. } = *self.setting;
        let links = match volunteers {
            _ if std::ptr::eq(from, to) => NEVER,
            0 => map.places.row(from.place, self.outlook)[to.place],
            _ => map.bridged(from, to, traffic, self.outlook),
        };
        let limit = (links < NEVER).then(|| bounds.allowing(from, to, i32::from(links) + slack.min(0)))??;
        let time = i32::from(links) + self.setting.delay(from) + self.setting.delay(to);
        let stage = Stage { to, volunteers, time, limit, jitter: self.jitters[volunteers] };
        (stage.weighed_slack() >= slack).then_some(stage)
    }
}

impl<'a> Forks<'_, 'a> {
    /// The paths from a landmark with so many relays after it, of which `volunteers` are in its own stage.
    pub fn from(&mut self, from: &Node, relays: usize, volunteers: Option<usize>) -> Fork<'a> {
        let (graph, slack, mut ways) = (self.graph, self.slack, Vec::new());
        for (volunteers, next) in graph.moves(self.tails, from, relays, volunteers).filter(|it| it.1.is_for(slack)) {
            let Some(stage) = graph.edge(from, volunteers, next.anchor, slack) else { continue };
            let onward = self.made.get(&next.anchor.id()).cloned().unwrap_or_else(|| {
                let onward = Rc::new(self.from(next.anchor, relays - volunteers - 1, None));
                self.made.insert(next.anchor.id(), onward.clone());
                onward
            });
            ways.push((stage, onward));
        }
        let least = ways.iter().map(|(stage, onward)| stage.time + onward.least).min();
        Fork { least: least.expect("the landmark reaches the endpoint"), ways }
    }
}

impl<'a> Fork<'a> {
    /// One of the paths that take at most so much longer than the quickest. Each landmark is drawn by its room.
    pub fn walk(&self, mut spare: i32, traffic: Traffic, random: &mut impl Rng) -> Vec<Stage<'a>> {
        let (mut fork, mut stages) = (self, Vec::new());
        loop {
            let spent = |(stage, onward): &(Stage, Rc<Self>)| stage.time + onward.least - fork.least;
            let chance = |way: &(Stage<'a>, Rc<Self>)| match way {
                _ if spent(way) > spare => 0.0,
                (_, onward) if onward.ways.is_empty() => 1.0,
                (stage, _) => stage.to.room(traffic),
            };
            let Ok(way) = fork.ways.choose_weighted(random, chance) else { return stages };
            spare -= spent(way);
            stages.push(way.0);
            fork = &way.1;
        }
    }
}

/// Whether straight fibre would meet never-once on any path at all.
pub(super) fn has_a_way(setting: &Setting) -> bool {
    let Setting { her, bounds, .. } = setting;
    let starts = |to: &&Node| i32::from(her.spot.least_ticks(&to.spot)) < bounds.stage(None, to);
    let joins = |from: &Node, to: &Node| {
        bounds.allowing(from, to, setting.map.sites.least_ticks(from.site, to.site).into()).is_some()
    };
    let (mut reached, mut others) = (vec![setting.endpoint], setting.landmarks.to_vec());
    for _ in 0..MOST_HOPS {
        if reached.iter().any(starts) {
            return true;
        }
        if !others.iter().any(starts) {
            break;
        }
        reached = others.extract_if(.., |from| reached.iter().any(|to| joins(from, to))).collect();
    }
    false
}
