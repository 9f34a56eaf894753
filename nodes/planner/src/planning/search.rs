//! Trading risk for choice: circuits are drawn from the best grades that leave several to draw from.

use std::cell::OnceCell;

use rand::Rng;

use super::draw::Draw;
use super::field::{Field, Shape};
use super::scene::{Forecast, Scene};
use super::score::{Class, GRADES, Grade, ROOMY_SLACK, SAFE_SLACK};
use crate::map::{NEVER, Node};

const WANTED_ROUTES: usize = 5;
/// A session never returns to a circuit that it has stopped, and tight circuits are stopped often.
const WANTED_TIGHT_ROUTES: usize = 16;
/// With this many, more are not worth this much more risk.
const ENOUGH_ROUTES: (usize, f32) = (2, 0.002);

/// The shapes of a scene, each class worked out when first wanted.
pub(super) struct Search<'a> {
    pub scene: &'a Scene<'a>,
    pub field: Field<'a>,
    shapes: [OnceCell<Vec<Shape<'a>>>; Class::ALL.len()],
}

impl<'a> Search<'a> {
    pub fn new(scene: &'a Scene<'a>) -> Self {
        Self { scene, field: Field::new(scene), shapes: Default::default() }
    }

    fn shapes(&self, class: Class) -> &[Shape<'a>] {
        self.shapes[class as usize].get_or_init(|| self.field.shapes(class, 0))
    }

    /// The shapes of a class that could have this weighed slack, each in the way that allows her first stage the most.
    pub fn fitting(&self, class: Class, slack: i32) -> Vec<Shape<'a>> {
        let mut shapes = Vec::from_iter(self.shapes(class).iter().copied().filter(|it| it.weighed_slack >= slack));
        shapes.dedup_by_key(|shape| shape.landmarks.map(|hop| hop.map(Node::id)));
        shapes
    }

    /// The most weighed slack that the least times promise, or [`SAFE_SLACK`] if more. It draws no relays, so no circuit
    /// may keep the promise.
    pub fn promise(&self) -> i32 {
        let mut best = i32::MIN;
        for class in self.scene.setting.likely_classes() {
            best = self.shapes(class).iter().map(|shape| shape.weighed_slack).fold(best, i32::max);
            if best >= SAFE_SLACK {
                break;
            }
        }
        best.min(SAFE_SLACK)
    }

    /// By how much the circuit that comes nearest misses its limits.
    pub fn shortfall(&self) -> Option<i32> {
        self.scene.setting.likely_classes().fold(None, |least, class| {
            let shapes = self.field.shapes(class, least.unwrap_or(NEVER.into()));
            shapes.iter().map(Shape::shortfall).chain(least).min()
        })
    }

    pub fn has_entry(&self) -> bool {
        self.scene.setting.least_delays(0).iter().any(|&delay| delay < NEVER)
    }

    /// Whether she reaches some landmark in time, if all after it went well.
    pub fn has_middle(&self) -> bool {
        !self.field.middles(0).is_empty()
    }

    /// Circuits from the grades with at least this weighed slack. The better come first.
    pub fn routes(&self, least: i32, random: &mut impl Rng) -> Vec<Forecast<'a>> {
        let setting = self.scene.setting;
        let mut guards: Vec<&Node> = setting.request.guards.iter().filter_map(|&id| setting.map.node(id)).collect();
        guards.retain(|guard| setting.may_enter(guard) && setting.allows(guard));
        let (mut routes, mut best_risk) = (Vec::new(), f32::INFINITY);
        for grade in GRADES.iter().filter(|grade| grade.slack >= least) {
            let settled = routes.len() >= wanted(&routes) && guards.is_empty();
            let roomy = routes.iter().filter(|route| route.weighed_slack >= SAFE_SLACK).count();
            if settled || roomy >= ENOUGH_ROUTES.0 && grade.risk > best_risk + ENOUGH_ROUTES.1 {
                break;
            }
            draw(&self.field, &self.fitting(grade.class, grade.slack), grade, &mut guards, &mut routes, random);
            if !routes.is_empty() {
                best_risk = best_risk.min(grade.risk);
            }
        }
        routes
    }
}

fn wanted(routes: &[Forecast]) -> usize {
    if routes.iter().any(|route| route.weighed_slack < SAFE_SLACK) { WANTED_TIGHT_ROUTES } else { WANTED_ROUTES }
}

/// Adds a route for each guard that has none yet, and then fresh ones.
fn draw<'a>(
    field: &Field<'a>,
    shapes: &[Shape<'a>],
    grade: &Grade,
    guards: &mut Vec<&'a Node>,
    routes: &mut Vec<Forecast<'a>>,
    random: &mut impl Rng,
) {
    if shapes.is_empty() {
        return;
    }
    let traffic = field.scene.toward.traffic;
    // With room to spare, a plan's circuits share no operator. With less, few relays may fit at all.
    let mut add = |field: &Field<'a>, shapes: &[Shape<'a>], routes: &mut Vec<Forecast<'a>>| {
        let sharing: &[bool] = if grade.slack > ROOMY_SLACK { &[false] } else { &[false, true] };
        let route = sharing.iter().find_map(|&shares| {
            let is_planned = |node: &Node| {
                routes.iter().flat_map(|route| route.hops).any(|it| it.entry.operator == node.entry.operator)
            };
            let takes = |node: &Node| node.risk(traffic) <= grade.risk && (shares || !is_planned(node));
            Draw { field, weighed_slack: grade.slack, takes: &takes, drawn: routes }.from(shapes, random)
        });
        route.map(|route| routes.push(route)).is_some()
    };
    guards.retain(|&guard| {
        let field = field.by_guard(guard);
        let shapes = shapes.iter().filter_map(|shape| field.retimed(shape));
        !add(&field, &Vec::from_iter(shapes.filter(|shape| shape.weighed_slack >= grade.slack)), routes)
    });
    while routes.len() < wanted(routes) && add(field, shapes, routes) {}
}
