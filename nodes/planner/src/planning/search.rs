//! Trading risk for choice: circuits are drawn from the best grades that leave several to draw from.

use std::cell::OnceCell;

use rand::Rng;

use super::bounds::{UNLIMITED, capped};
use super::draw::Draw;
use super::field::{Field, Shape};
use super::scene::{Forecast, Scene};
use super::score::{Class, GRADES, Grade, LEAST_SLACK, ROOMY_SLACK, SAFE_SLACK};
use crate::map::{NEVER, Node, Ticks};

const WANTED_ROUTES: usize = 5;
/// A session never returns to three relays that it has stopped, and tight circuits are stopped often.
const WANTED_TIGHT_ROUTES: usize = 16;
/// With this many, more are not worth this much more risk.
const ENOUGH_ROUTES: (usize, f32) = (2, 0.002);

const LIKELY_LANDMARKS: usize = 4;

/// The shapes of a scene, each class worked out when first wanted.
pub(super) struct Search<'a> {
    pub scene: &'a Scene<'a>,
    /// With no limits on the outer legs.
    field: Option<Field<'a>>,
    shapes: [OnceCell<Vec<Shape<'a>>>; Class::ALL.len()],
}

impl<'a> Search<'a> {
    pub fn new(scene: &'a Scene<'a>) -> Self {
        Self { scene, field: Field::new(scene, [capped(UNLIMITED); 2]), shapes: Default::default() }
    }

    /// The shapes that never-once leaves, whatever never-twice asks.
    fn shapes(&self, class: Class) -> &[Shape<'a>] {
        self.shapes[class as usize].get_or_init(|| self.field.iter().flat_map(|field| field.shapes(class)).collect())
    }

    /// The most weighed slack that the least times promise, or [`SAFE_SLACK`] if more. It draws no relays, and takes
    /// never-once and never-twice apart, so no circuit may keep the promise.
    pub fn promise(&self) -> i32 {
        let (jitters, least) = (self.scene.setting.leg_jitters(), self.least_legs());
        let by_legs = |raised: [i32; 2]| {
            let at = |way: &[i32; 2], end: usize| jitters[end].weigh(way[end] - least[end].max(raised[end]));
            self.scene.setting.ways.iter().map(|way| at(way, 0).min(at(way, 1))).max().unwrap_or(i32::MIN)
        };
        let most = by_legs([0; 2]).min(SAFE_SLACK);
        let mut best = i32::MIN;
        for class in self.scene.setting.likely_classes().take_while(|_| most >= LEAST_SLACK) {
            best = self
                .shapes(class)
                .iter()
                .map(|shape| shape.weighed_slack.min(by_legs(shape.raised)))
                .fold(best, i32::max);
            if best >= most {
                break;
            }
        }
        best.min(most)
    }

    /// By about how much never-once is missed, directly or by one of a few likely landmarks.
    pub fn shortfall(&self) -> Option<i32> {
        let (field, setting) = (self.field.as_ref()?, self.scene.setting);
        let short = |middle| {
            let shape = field.shape([middle, None])?;
            shape.stages.slacks(shape.least).map(|(slack, _)| -slack).max()
        };
        let nearest = setting.landmarks.iter().copied().min_by_key(|node| setting.ends[0].nearness(&node.spot));
        let quickest = field.nearest().into_iter().take(LIKELY_LANDMARKS).map(|(_, middle)| Some(middle));
        quickest.chain([None, nearest]).filter_map(short).min()
    }

    /// The least that the entry leg and the exit leg could take.
    fn least_legs(&self) -> [i32; 2] {
        let (scene, setting) = (self.scene, self.scene.setting);
        let [entry, exit] = [0, 1].map(|end| {
            let places = scene.outer_links(end).iter().zip(setting.least_delays(2 * end));
            i32::from(places.map(|(link, &delay)| link.saturating_add(delay)).fold(NEVER, Ticks::min))
        });
        [entry, setting.landmarks.iter().map(|node| scene.last[node.place].into()).fold(exit, i32::min)]
    }

    /// The limits on the outer legs that leave this weighed slack, for each way to meet never-twice that some relays could.
    fn leg_limits(&self, slack: i32) -> impl Iterator<Item = [i32; 2]> {
        let (jitters, least) = (self.scene.setting.leg_jitters(), self.least_legs());
        let limits = move |way: &[i32; 2]| [0, 1].map(|end| way[end] - jitters[end].needs(slack));
        self.scene.setting.ways.iter().map(limits).filter(move |limits| (0..2).all(|end| least[end] <= limits[end]))
    }

    /// Calls `with` on the shapes of a class that could have this weighed slack, each in its field.
    pub fn fitting<T>(&self, class: Class, slack: i32, with: impl FnOnce(&[(&Field<'a>, Shape<'a>)]) -> T) -> T {
        let fits = |shape: &Shape| shape.weighed_slack >= slack;
        let shapes = || self.shapes(class).iter().copied().filter(fits);
        if !self.scene.setting.request.goal.policy.never_twice {
            return with(&Vec::from_iter(
                self.field.iter().flat_map(|field| shapes().map(move |shape| (field, shape))),
            ));
        }
        let within = |limits: [Ticks; 2]| shapes().filter(move |shape| shape.is_within(limits));
        let limits = self.leg_limits(slack).map(|limits| limits.map(capped)).filter(|&it| within(it).next().is_some());
        let fields: Vec<Field> = limits.filter_map(|limits| Field::new(self.scene, limits)).collect();
        let limited = fields
            .iter()
            .flat_map(|field| within(field.leg_limits).filter_map(move |it| Some((field, field.shape(it.landmarks)?))));
        with(&Vec::from_iter(limited.filter(|(field, shape)| fits(shape) && shape.is_within(field.leg_limits))))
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
            self.fitting(grade.class, grade.slack, |shapes| draw(shapes, grade, &mut guards, &mut routes, random));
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
    shapes: &[(&Field<'a>, Shape<'a>)],
    grade: &Grade,
    guards: &mut Vec<&'a Node>,
    routes: &mut Vec<Forecast<'a>>,
    random: &mut impl Rng,
) {
    // With room to spare, a plan's circuits share no operator. With less, few relays may fit at all.
    let mut add = |shapes: &[(&Field<'a>, Shape<'a>)], routes: &mut Vec<Forecast<'a>>| {
        let Some(traffic) = shapes.first().map(|(field, _)| field.scene.toward.traffic) else { return false };
        let sharing: &[bool] = if grade.slack > ROOMY_SLACK { &[false] } else { &[false, true] };
        let route = sharing.iter().find_map(|&shares| {
            let is_planned = |node: &Node| {
                routes.iter().flat_map(|route| route.hops).any(|it| it.entry.operator == node.entry.operator)
            };
            let takes = |node: &Node| node.risk(traffic) <= grade.risk && (shares || !is_planned(node));
            Draw { weighed_slack: grade.slack, takes: &takes, drawn: routes }.from(shapes, random)
        });
        route.map(|route| routes.push(route)).is_some()
    };
    guards.retain(|&guard| {
        let by_field = shapes.chunk_by(|a, b| std::ptr::eq(a.0, b.0));
        !by_field.into_iter().any(|shapes| {
            let field = shapes[0].0.by_guard(guard);
            let shapes = shapes.iter().filter_map(|(_, shape)| field.shape(shape.landmarks));
            let shapes = shapes.filter(|shape| shape.weighed_slack >= grade.slack).map(|shape| (&field, shape));
            add(&Vec::from_iter(shapes), routes)
        })
    });
    while routes.len() < wanted(routes) && add(shapes, routes) {}
}
