//! Trading slack for choice: circuits are drawn with as much slack as still leaves several to draw from.

use std::cell::OnceCell;
use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::bounds::capped;

use super::field::{Field, Shape};
use super::scene::{Forecast, Scene};
use super::search;
use super::shapes::{Chain, Class};
use crate::map::{Node, TICK_US};
use alibi_protocol::advice::{LEAST_US, LEG_WORTH};

/// The slack of each level, in microseconds. The steps shrink as each comes to matter more.
const LEVELS_US: [i32; 14] =
    [16_000, 10_000, 6_000, 4_400, 3_500, 3_000, 2_400, 1_900, 1_500, 1_200, 900, 650, 400, LEAST_US];
/// The last level whose circuits prove even when hosts are busy. Down to it, fewer landmarks beat more slack.
const ROOMY: usize = 2;
/// The last level whose circuits almost always prove. Down to it, one landmark beats two.
const SAFE: usize = 5;
/// The last level that is worth a gamble on links that nobody has measured.
const FAIR: usize = 9;
pub(super) const ROOMY_SLACK: i32 = LEVELS_US[ROOMY] / TICK_US;
pub(super) const SAFE_SLACK: i32 = LEVELS_US[SAFE] / TICK_US;
pub(super) const FAIR_SLACK: i32 = LEVELS_US[FAIR] / TICK_US;
pub(super) const LEAST_SLACK: i32 = LEAST_US / TICK_US;
/// Above this level, a plan's circuits share no relay. Below it, few relays may fit at all.
const SHARING: usize = 3;

const WANTED_ROUTES: usize = 5;
/// A session never returns to three relays that it has stopped, and tight circuits are stopped often.
const WANTED_TIGHT_ROUTES: usize = 16;
/// With this many that need no landmark, it is not worth taking one or giving up safety for more.
const ENOUGH_ROUTES: usize = 2;
const DRAWS_PER_RUNG: usize = 10;
const DRAWS_PER_GUARD: usize = 3;
/// How much less likely a relay is once its operator is in the plan.
const REPEAT_FAVOUR: f32 = 0.05;

/// The fields of a scene, each made when first wanted.
pub(super) struct Ladder<'a> {
    pub scene: &'a Scene<'a>,
    chains: [OnceCell<Vec<Chain<'a>>>; Class::ALL.len()],
    /// For each way of meeting never-twice, one for each level.
    fields: Vec<[OnceCell<Option<Field<'a>>>; LEVELS_US.len()]>,
}

impl<'a> Ladder<'a> {
    pub fn new(scene: &'a Scene<'a>) -> Self {
        let fields = scene.setting.bounds.ways.iter().map(|_| Default::default()).collect();
        Self { scene, chains: Default::default(), fields }
    }

    fn chains(&self, class: Class) -> &[Chain<'a>] {
        self.chains[class as usize].get_or_init(|| self.scene.setting.chains(class))
    }

    /// Whether straight fibre would prove on any way at all.
    pub fn has_a_way(&self) -> bool {
        Class::ALL.into_iter().any(|class| !self.chains(class).is_empty())
    }

    /// The shapes that might have a level's slack, and some that fall short of it.
    fn shapes(&self, level: usize, class: Class) -> Vec<Shape<'_, 'a>> {
        let (setting, chains) = (self.scene.setting, self.chains(class));
        if !chains.iter().any(|chain| chain.might_leave(slack(level))) {
            return Vec::new();
        }
        let field = |way: &[i32; 2]| Field::new(self.scene, way.map(|limit| capped(limit - slack(level) / LEG_WORTH)));
        // With no limits on the legs, every level has the same fields.
        let slot = if setting.request.goal.policy.never_twice { level } else { 0 };
        let ways = self.fields.iter().zip(&setting.bounds.ways);
        let fields = ways.filter_map(|(fields, way)| fields[slot].get_or_init(|| field(way)).as_ref());
        fields.flat_map(|field| field.shapes(class, chains)).collect()
    }

    /// Every shape of these classes whose outer legs could be fast enough.
    pub fn all_shapes(&self, classes: &'static [Class]) -> impl Iterator<Item = Shape<'_, 'a>> {
        classes.iter().flat_map(|&class| self.shapes(LEVELS_US.len() - 1, class))
    }

    /// Circuits from the levels with at least this much slack. The better come first.
    pub fn descend(&self, least: i32, random: &mut impl Rng) -> Vec<Forecast<'a>> {
        let setting = self.scene.setting;
        let mut guards: Vec<&Node> = setting.request.guards.iter().filter_map(|&id| setting.map.node(id)).collect();
        guards.retain(|guard| !guard.entry.is_anchor() && setting.allows(guard));
        let (mut routes, mut lowest) = (Vec::new(), Class::ALL.map(|_| None));
        let last = LEVELS_US.iter().rposition(|level_us| level_us / TICK_US >= least).unwrap_or(0);
        for (level, class) in rungs().filter(|&(level, _)| level <= last) {
            // The lowest level has the loosest limits on the legs, so its shapes rule most rungs out.
            let lowest = lowest[class as usize].get_or_insert_with(|| self.shapes(last, class));
            let mut shapes: Vec<Shape> = lowest.iter().copied().filter(|shape| fits(shape, slack(level))).collect();
            if setting.request.goal.policy.never_twice && !shapes.is_empty() {
                shapes = self.shapes(level, class).into_iter().filter(|shape| fits(shape, slack(level))).collect();
            }
            if !shapes.is_empty() {
                draw_rung(&shapes, level, &mut guards, &mut routes, random);
            }
            if is_landing(level) && routes.is_empty() {
                routes = search::fastest(&shapes, slack(level), WANTED_ROUTES);
            }
            let direct = routes.iter().filter(|route| route.hops.iter().all(|node| !node.entry.is_anchor()));
            let content = (level == ROOMY || level == SAFE) && direct.count() >= ENOUGH_ROUTES;
            if content || routes.len() >= wanted(level) && (is_landing(level) || guards.is_empty()) {
                break;
            }
        }
        routes
    }
}

/// The levels and classes in the order of preference.
fn rungs() -> impl Iterator<Item = (usize, Class)> {
    let by_class = |classes: &'static [Class], levels: RangeInclusive<usize>| {
        classes.iter().flat_map(move |&class| levels.clone().map(move |level| (level, class)))
    };
    let few = &[Class::Direct, Class::Middle, Class::Outer];
    let tight = (SAFE + 1..LEVELS_US.len()).flat_map(|level| Class::ALL.map(|class| (level, class)));
    by_class(few, 0..=ROOMY)
        .chain(by_class(few, ROOMY + 1..=SAFE))
        .chain(by_class(&[Class::Pair], 0..=SAFE))
        .chain(tight)
}

/// Whether the next rung may be of another class, so that this one should miss nothing.
fn is_landing(level: usize) -> bool {
    level == ROOMY || level >= SAFE
}

fn wanted(level: usize) -> usize {
    if level > SAFE { WANTED_TIGHT_ROUTES } else { WANTED_ROUTES }
}

fn slack(level: usize) -> i32 {
    LEVELS_US[level] / TICK_US
}

pub(super) fn fits(shape: &Shape, slack: i32) -> bool {
    shape.least <= shape.budget(slack)
}

/// Adds a route for each guard that has none yet, and then fresh ones.
fn draw_rung<'a>(
    shapes: &[Shape<'_, 'a>],
    level: usize,
    guards: &mut Vec<&'a Node>,
    routes: &mut Vec<Forecast<'a>>,
    random: &mut impl Rng,
) {
    let repeat_favour = if level < SHARING { 0.0 } else { REPEAT_FAVOUR };
    let mut add = |guard: Option<&'a Node>, routes: &mut Vec<Forecast<'a>>| -> Option<()> {
        let lane = shapes.choose(random)?.lane();
        let favour = |node: &Node| {
            let mut planned = routes.iter().flat_map(|route| route.hops).filter(|other| !other.entry.is_anchor());
            if planned.any(|other| other.entry.operator == node.entry.operator) { repeat_favour } else { 1.0 }
        };
        let drawn = lane.draw(guard, slack(level), favour, random)?;
        routes.iter().all(|route| !route.has_relays_of(&drawn)).then(|| routes.push(drawn))
    };
    guards.retain(|&guard| (0..DRAWS_PER_GUARD).all(|_| add(Some(guard), routes).is_none()));
    for _ in 0..DRAWS_PER_RUNG {
        if routes.len() < wanted(level) {
            add(None, routes);
        }
    }
}
