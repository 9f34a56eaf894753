//! Joining her first stages to the graph, and trading risk for choice: circuits are drawn from the best grades that leave
//! several to draw from.

use std::cell::OnceCell;
use std::rc::Rc;

use rand::Rng;

use super::draw::{Course, Draw};
use super::field::Field;
use super::graph::{Graph, Reach};
use super::scene::{Predicted, Scene};
use super::score::{
    Class, ECHO_GRADES, GOOD_SLACK, GRADES, Grade, LEAST_LONG_SLACK, MOST_SLACK, ROOMY_SLACK, SAFE_SLACK, Stage,
};
use crate::map::{NEVER, Node};

const WANTED_ROUTES: usize = 5;
/// A session never returns to a circuit that it has stopped, and tight circuits are stopped often.
const WANTED_TIGHT_ROUTES: usize = 16;
/// With this many, more are not worth this much more risk.
const ENOUGH_ROUTES: (usize, f32) = (2, 0.002);
/// The first landmarks that one grade's circuits are drawn from.
const MOST_LANDMARKS: usize = 12;
/// Under never-twice each pair of a first landmark and a last takes a search of every country, so only so many of each
/// are weighed.
const MOST_TWICE: (usize, usize) = (8, 3);

/// The starts of a scene, each class worked out when first wanted.
pub(super) struct Search<'s, 'a> {
    pub scene: &'s Scene<'a>,
    pub field: Field<'s, 'a>,
    starts: [OnceCell<Vec<Start<'a>>>; Class::ALL.len()],
}

/// A first stage from which circuits of some class go on.
#[derive(Clone, Copy)]
struct Start<'a> {
    first: Stage<'a>,
    /// Which of the graph's tails they take, and the most that never-twice then allows their last stage.
    tails: usize,
    most_last: i32,
    /// The weighed slacks that they can have.
    reach: Reach<'a>,
}

impl<'s, 'a> Search<'s, 'a> {
    pub fn new(scene: &'s Scene<'a>) -> Self {
        Self { scene, field: Field::new(scene), starts: Default::default() }
    }

    fn starts(&self, class: Class) -> &[Start<'a>] {
        self.starts[class.number()].get_or_init(|| self.sound_starts(class).collect())
    }

    /// Those with enough slack for their class, each worked out when it is wanted.
    fn sound_starts(&self, class: Class) -> impl Iterator<Item = Start<'a>> {
        let least = *class.slacks().start();
        self.starts_in(&self.scene.graph, class, least).filter(move |start| start.reach.slack >= least)
    }

    /// Those whose first stage has this weighed slack.
    fn starts_in(&self, graph: &Graph<'a>, class: Class, least: i32) -> impl Iterator<Item = Start<'a>> {
        let firsts = self.field.firsts(class.head).iter().filter(move |first| first.weighed_slack() >= least);
        let by_first =
            firsts.map(move |&first| self.starts_by(graph, class, first)).filter(|starts| !starts.is_empty());
        by_first.take(if self.scene.setting.is_twice() { MOST_TWICE.0 } else { usize::MAX }).flatten()
    }

    /// One start for each way in which circuits that begin with this stage could meet the policy.
    fn starts_by(&self, graph: &Graph<'a>, class: Class, first: Stage<'a>) -> Vec<Start<'a>> {
        let (setting, slack) = (self.scene.setting, first.weighed_slack().min(MOST_SLACK));
        let wanted = Reach { anchor: first.to, beats: graph.least_slack() - 1, slack };
        let start = |first: Stage<'a>, tails, most_last, reach: Reach<'a>| Start {
            first,
            tails,
            most_last,
            reach: Reach { slack: reach.slack.min(first.weighed_slack()), ..reach },
        };
        if class == Class::DIRECT {
            return vec![start(first, 0, i32::MAX, wanted)];
        }
        let reached = graph.tails().iter().enumerate().filter_map(|(number, tails)| {
            let reach = match class.second {
                // She needs a third relay, even if the landmark could do without.
                Some(_) => graph.widest(tails, wanted, class.tail, class.second),
                None => graph.layer(tails, class.tail).iter().find(|it| std::ptr::eq(it.anchor, first.to)).copied(),
            };
            Some((number, tails.last, reach?))
        });
        let mut starts = Vec::new();
        for (tails, last, reach) in reached.take(MOST_TWICE.1) {
            let Some((landmark, last)) = last else { return vec![start(first, tails, i32::MAX, reach)] };
            starts.extend(setting.ways(first, landmark, last).map(|[first, last]| {
                start(first, tails, last.limit, Reach { slack: reach.slack.min(last.weighed_slack()), ..reach })
            }));
        }
        starts
    }

    /// The starts of a class that could have this weighed slack, each in the way that allows her first stage the most.
    fn fitting(&self, class: Class, slack: i32) -> Vec<Start<'a>> {
        let mut starts = Vec::from_iter(self.starts(class).iter().copied().filter(|start| start.reach.is_for(slack)));
        starts.dedup_by_key(|start| (start.first.to.id(), start.tails));
        starts
    }

    /// Her first stages from which circuits with this weighed slack go on.
    pub fn firsts(&self, slack: i32) -> Vec<Stage<'a>> {
        self.scene.setting.likely_classes().flat_map(|class| self.fitting(class, slack)).map(|it| it.first).collect()
    }

    /// What a grade's circuits are drawn from.
    pub fn courses(&self, &Grade { class, slack, .. }: &Grade) -> Vec<Course<'a>> {
        let (graph, mut starts) = (&self.scene.graph, self.fitting(class, slack));
        starts.truncate(if self.scene.setting.is_twice() { usize::MAX } else { MOST_LANDMARKS });
        let mut forks = None;
        let course = |Start { first, tails, most_last, .. }: Start<'a>| {
            let onward = (class != Class::DIRECT).then(|| {
                let all = || Vec::from_iter(graph.tails().iter().map(|tails| graph.forks(tails, slack)));
                forks.get_or_insert_with(all)[tails].from(first.to, class.tail, class.second)
            });
            Course { first, onward: Rc::new(onward.unwrap_or_default()), most_last }
        };
        starts.into_iter().map(course).collect()
    }

    /// The most weighed slack that the least times promise, or [`SAFE_SLACK`] if more. It draws no relays, so no circuit
    /// may keep the promise.
    pub fn promise(&self) -> i32 {
        most_up_to_safe(self.scene.setting.likely_classes().map(|class| self.promise_of(class)))
    }

    fn promise_of(&self, class: Class) -> i32 {
        most_up_to_safe(self.sound_starts(class).map(|start| start.reach.slack))
    }

    /// By how much the circuit that comes nearest misses its limits.
    pub fn shortfall(&self) -> Option<i32> {
        let Scene { setting, outlook, .. } = *self.scene;
        let late = Self { field: Field::with_late(self.scene), ..Self::new(self.scene) };
        let most = late.field.firsts(1).iter().map(Stage::weighed_slack).max().unwrap_or(0).min(LEAST_LONG_SLACK);
        let graph_over = |slack: i32| Graph::new(setting, outlook, slack + 1..=most.max(slack + 1));
        let (mut best, mut graph) = (None, graph_over(-i32::from(NEVER)));
        for class in setting.likely_classes() {
            let slack = late
                .starts_in(&graph, class, graph.least_slack())
                .map(|start| start.reach.slack - class.slacks().start())
                .max();
            if let Some(slack) = slack.filter(|_| slack > best) {
                (best, graph) = (Some(slack), graph_over(slack));
            }
        }
        best.map(|slack| -slack)
    }

    pub fn has_entry(&self) -> bool {
        self.scene.setting.least_delays(0).iter().any(|&delay| delay < NEVER)
    }

    /// Whether she reaches some landmark in time, if all after it went well.
    pub fn has_first_landmark(&self) -> bool {
        self.field.firsts(1).iter().any(|first| first.time <= first.limit)
    }

    /// Circuits from the grades with at least this weighed slack. The better come first.
    pub fn routes(&self, least: i32, random: &mut impl Rng) -> Vec<Predicted<'a>> {
        let setting = self.scene.setting;
        let mut guards: Vec<&Node> = setting.request.guards.iter().filter_map(|&id| setting.map.node(id)).collect();
        guards.retain(|guard| setting.may_enter(guard) && setting.allows(guard));
        let (mut routes, mut best_risk) = (Vec::new(), f32::INFINITY);
        let grades = if setting.request.echo && !setting.map.is_sparse() { &ECHO_GRADES } else { &GRADES };
        for grade in grades.iter().filter(|grade| grade.slack >= least && setting.classes().contains(&grade.class)) {
            let settled = routes.len() >= wanted(&routes) && guards.is_empty();
            let roomy = routes.iter().filter(|route| route.weighed_slack >= SAFE_SLACK).count();
            if settled || roomy >= ENOUGH_ROUTES.0 && grade.risk > best_risk + ENOUGH_ROUTES.1 {
                break;
            }
            let does_with_fewer = |route: &Predicted| {
                route.hops.len() < grade.class.relays() && route.weighed_slack >= grade.slack.min(GOOD_SLACK)
            };
            if routes.iter().any(does_with_fewer) {
                continue;
            }
            draw(&self.field, &self.courses(grade), grade, &mut guards, &mut routes, random);
            if !routes.is_empty() {
                best_risk = best_risk.min(grade.risk);
            }
        }
        routes
    }
}

/// It takes no more of them once it has [`SAFE_SLACK`].
pub(super) fn most_up_to_safe(mut slacks: impl Iterator<Item = i32>) -> i32 {
    slacks.try_fold(i32::MIN, |most, slack| (slack < SAFE_SLACK).then_some(most.max(slack))).unwrap_or(SAFE_SLACK)
}

fn wanted(routes: &[Predicted]) -> usize {
    if routes.iter().any(|route| route.weighed_slack < SAFE_SLACK) { WANTED_TIGHT_ROUTES } else { WANTED_ROUTES }
}

/// Adds a route for each guard that has none yet, and then fresh ones.
fn draw<'a>(
    field: &Field<'_, 'a>,
    courses: &[Course<'a>],
    grade: &Grade,
    guards: &mut Vec<&'a Node>,
    routes: &mut Vec<Predicted<'a>>,
    random: &mut impl Rng,
) {
    if courses.is_empty() {
        return;
    }
    let traffic = field.scene.setting.traffic;
    // With room to spare, a plan's circuits share no operator. With less, few relays may fit at all.
    let mut add = |field: &Field<'_, 'a>, courses: &[Course<'a>], routes: &mut Vec<Predicted<'a>>| {
        let sharing: &[bool] = if grade.slack > ROOMY_SLACK { &[false] } else { &[false, true] };
        let route = sharing.iter().find_map(|&shares| {
            let is_planned = |node: &Node| {
                routes.iter().flat_map(|route| &route.hops).any(|it| it.entry.operator == node.entry.operator)
            };
            let takes = |node: &Node| node.risk(traffic) <= grade.risk && (shares || !is_planned(node));
            Draw { field, weighed_slack: grade.slack, takes: &takes, drawn: routes }.from(courses, random)
        });
        route.map(|route| routes.push(route)).is_some()
    };
    guards.retain(|&guard| {
        let field = field.by_guard(guard);
        let retimed = |course: &Course<'a>| {
            let first = field.retimed(course.first).filter(|first| first.weighed_slack() >= grade.slack)?;
            Some(Course { first, ..course.clone() })
        };
        !add(&field, &Vec::from_iter(courses.iter().filter_map(retimed)), routes)
    });
    while routes.len() < wanted(routes) && add(field, courses, routes) {}
}
