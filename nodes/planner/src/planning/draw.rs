//! Drawing a circuit at random from all those of a grade: first its landmarks and its second relay, and then the
//! volunteers that suit them.

use std::rc::Rc;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::bounds::capped;
use super::field::Field;
use super::graph::Fork;
use super::scene::{Predicted, apart};
use super::score::{Class, Stage};
use super::setting::Setting;
use crate::map::{NEVER, Node, Offer, TICK_US, Ticks, at_most};
use alibi_protocol::advice::{MOST_HOPS, RelayId};

/// The circuits that one draw begins, and the volunteers that it tries at each hop of one.
const BEGINNINGS: usize = 8;
const TRIES: usize = 4;
/// However loose the bounds, a circuit takes at most this much longer than the fastest. Replies wait for that time, and
/// so do offers while a circuit is replaced.
pub(super) const WANDER: i32 = 50_000 / TICK_US;
/// One that proves nothing is kept nearer to the shortest way.
const UNPROVED_WANDER: i32 = 10_000 / TICK_US;

/// What a draw asks of a circuit and of each of its volunteers, beyond its course.
pub(super) struct Draw<'d, 'a> {
    pub field: &'d Field<'d, 'a>,
    pub weighed_slack: i32,
    pub takes: &'d dyn Fn(&Node) -> bool,
    /// Circuits that are not wanted again.
    pub drawn: &'d [Predicted<'a>],
}

/// A first stage, and the paths that may follow it.
#[derive(Clone)]
pub(super) struct Course<'a> {
    pub first: Stage<'a>,
    pub onward: Rc<Fork<'a>>,
    /// What never-twice allows the last stage.
    pub most_last: i32,
}

/// A circuit of which only the landmarks and the second relay have been drawn.
struct Begun<'a> {
    stages: Vec<Stage<'a>>,
    second: &'a Node,
    spare: Spare,
}

/// How much longer than the least that is still possible each stage may take, and the whole round trip.
#[derive(Clone, Copy)]
struct Spare {
    stages: [i32; MOST_HOPS],
    whole: i32,
}

impl Spare {
    fn of(&self, stage: usize) -> i32 {
        self.stages[stage].min(self.whole)
    }

    fn less(mut self, stage: usize, spent: i32) -> Self {
        self.stages[stage] -= spent;
        Self { whole: self.whole - spent, ..self }
    }
}

impl Course<'_> {
    fn rtt(&self) -> i32 {
        self.first.time + self.onward.least
    }
}

impl<'a> Draw<'_, 'a> {
    /// It fails if few circuits fit, and operators or earlier draws rule out those that it tries.
    pub fn from(&self, courses: &[Course<'a>], random: &mut impl Rng) -> Option<Predicted<'a>> {
        let wander = if self.field.scene.setting.bounds.limits_nothing() { UNPROVED_WANDER } else { WANDER };
        let longest = courses.iter().map(Course::rtt).min()? + wander;
        let courses = courses.iter().filter(|course| course.rtt() <= longest).choose_multiple(random, BEGINNINGS);
        let (each, mut begun) = (BEGINNINGS.div_ceil(courses.len()), Vec::new());
        for course @ Course { first, .. } in courses {
            if first.volunteers == 1 {
                let mut walks = Vec::from_iter((0..each).map(|_| self.walk(course, longest, random)));
                walks.dedup_by(|one, other| one.landmarks().eq(other.landmarks()));
                begun.append(&mut walks);
                continue;
            }
            let Begun { stages, spare, .. } = self.walk(course, longest, random);
            let mut middles = Volunteers::new(self.field.scene.setting, 1, self.field.by_middles(first), spare.of(0));
            let middles = std::iter::from_fn(|| middles.next(self.takes, random)).take(each);
            let begin = |(second, spent)| Begun { stages: stages.clone(), second, spare: spare.less(0, spent) };
            begun.extend(middles.map(begin));
        }
        // A beginning that few volunteers can finish would send those few far more than their share.
        let has_choice = begun.len() > 1;
        let mut turn =
            |begun: &Begun<'a>| if has_choice { -random.random::<f32>().ln() / self.prospects(begun) } else { 0.0 };
        let mut begun: Vec<(f32, Begun)> = begun.into_iter().map(|begun| (turn(&begun), begun)).collect();
        begun.sort_by(|a, b| a.0.total_cmp(&b.0));
        begun.iter().find_map(|(_, begun)| self.finish(begun, random))
    }

    /// Draws a course's landmarks, and takes the first for the second relay.
    fn walk(&self, course: &Course<'a>, longest: i32, random: &mut impl Rng) -> Begun<'a> {
        let mut stages = course.onward.walk(longest - course.rtt(), self.field.scene.setting.traffic, random);
        stages.last_mut().into_iter().for_each(|last| last.limit = last.limit.min(course.most_last));
        stages.insert(0, course.first);
        let spare = Spare {
            stages: std::array::from_fn(|stage| stages.get(stage).map_or(0, |it| it.spare(self.weighed_slack))),
            whole: longest - stages.iter().map(|stage| stage.time).sum::<i32>(),
        };
        Begun { stages, second: course.first.to, spare }
    }

    /// Roughly the chance that volunteers who were drawn by weight alone would fit.
    fn prospects(&self, begun: &Begun<'a>) -> f32 {
        let scene = self.field.scene;
        let share = |stage| Some(share_within(scene.setting, scene.between(begun.gap(stage)?), begun.spare.of(stage)));
        share_within(scene.setting, self.field.by_entries(begun.second), begun.spare.of(0))
            * (0..begun.stages.len()).filter_map(share).product::<f32>()
    }

    fn finish(&self, begun: &Begun<'a>, random: &mut impl Rng) -> Option<Predicted<'a>> {
        let (field, Begun { second, spare, .. }) = (self.field, begun);
        let mut entries = Volunteers::new(field.scene.setting, 0, field.by_entries(second), spare.of(0));
        for _ in 0..if field.guard.is_some() { 1 } else { TRIES } {
            let suits = |entry: &Node| (self.takes)(entry) && apart(entry, second);
            let (entry, spent) = field.guard.map(|guard| (guard, 0)).or_else(|| entries.next(&suits, random))?;
            if let Some(route) = self.fill(begun, vec![entry, second], 0, spare.less(0, spent), random) {
                return Some(route);
            }
        }
        None
    }

    /// Adds the relays that these lack, from this stage on.
    fn fill(
        &self,
        begun: &Begun<'a>,
        mut hops: Vec<&'a Node>,
        stage: usize,
        spare: Spare,
        random: &mut impl Rng,
    ) -> Option<Predicted<'a>> {
        let scene = self.field.scene;
        if stage == begun.stages.len() {
            let is_new = |route: &Predicted<'a>| self.drawn.iter().all(|other| other.id != route.id);
            return scene.predict(hops).filter(|route| route.weighed_slack >= self.weighed_slack).filter(is_new);
        }
        let from = stage.checked_sub(1).map(|before| begun.stages[before].to);
        hops.extend(from.filter(|from| from.id() != begun.second.id()));
        let Some(gap) = begun.gap(stage) else { return self.fill(begun, hops, stage + 1, spare, random) };
        let suits = |node: &Node| (self.takes)(node) && hops.iter().all(|hop| apart(node, hop));
        let mut volunteers = Volunteers::new(scene.setting, hops.len(), scene.between(gap), spare.of(stage));
        for _ in 0..TRIES {
            let (volunteer, spent) = volunteers.next(&suits, random)?;
            let hops = [&hops[..], &[volunteer]].concat();
            if let Some(route) = self.fill(begun, hops, stage + 1, spare.less(stage, spent), random) {
                return Some(route);
            }
        }
        None
    }
}

impl<'a> Begun<'a> {
    fn landmarks(&self) -> impl Iterator<Item = (usize, RelayId)> {
        self.stages.iter().map(|stage| (stage.volunteers, stage.to.id()))
    }

    /// The nodes between which a stage has a volunteer that is neither the entry nor the second relay.
    fn gap(&self, stage: usize) -> Option<[&'a Node; 2]> {
        let Stage { volunteers, to, .. } = self.stages[stage];
        match stage.checked_sub(1) {
            None => (volunteers == Class::DIRECT.head).then_some([self.second, to]),
            Some(before) => (volunteers > 0).then_some([self.stages[before].to, to]),
        }
    }
}

/// The share of all volunteers' weight that is in places whose time is within so much of the least.
fn share_within(setting: &Setting, times: impl Iterator<Item = Ticks>, spare: i32) -> f32 {
    let times = Vec::from_iter(times);
    let (most, weights) =
        (capped(i32::from(times.iter().copied().fold(NEVER, Ticks::min)) + spare), &setting.supply.weights);
    let within = times
        .iter()
        .zip(weights)
        .fold(0_u32, |sum, (&time, &weight)| sum.wrapping_add(if time <= most { weight } else { 0 }));
    within as f32 / setting.supply.weight as f32
}

/// The volunteers that fit one hop, to be drawn by weight and none twice.
pub(super) struct Volunteers<'a> {
    setting: &'a Setting<'a>,
    hop: usize,
    spare: i32,
    places: Vec<Place>,
    /// Of those together.
    weight: u32,
    drawn: Vec<RelayId>,
}

struct Place {
    number: usize,
    weight: u32,
    /// What its quickest volunteer takes beyond the least.
    spent: i32,
}

impl<'a> Volunteers<'a> {
    /// Takes the time by way of each place, and how much more than the least of those it may be.
    pub fn new(setting: &'a Setting<'a>, hop: usize, times: impl Iterator<Item = Ticks>, spare: i32) -> Self {
        let times = Vec::from_iter(times);
        let (least, weights) = (i32::from(times.iter().copied().fold(NEVER, Ticks::min)), &setting.supply.weights);
        let (mut places, mut weight) = (Vec::with_capacity(times.len()), 0);
        at_most(&times, capped(least + spare)).for_each(|number| {
            weight += weights[number];
            places.push(Place { number, weight: weights[number], spent: i32::from(times[number]) - least });
        });
        Self { setting, hop, spare, places, weight, drawn: Vec::new() }
    }

    /// A volunteer that suits, and what it takes beyond the least.
    pub fn next(&mut self, suits: &dyn Fn(&Node) -> bool, random: &mut impl Rng) -> Option<(&'a Node, i32)> {
        let setting = self.setting;
        // One operator may have hundreds of relays in a place, so the search is bounded.
        for _ in 0..TRIES * BEGINNINGS {
            let index = by_weight(self.places.iter().map(|place| place.weight), self.weight, random)?;
            let place = &mut self.places[index];
            let least_delay = setting.least_delays(self.hop)[place.number];
            // A round trip waits for a relay once each way.
            let spent = |delay: Ticks| place.spent + 2 * i32::from(delay - least_delay);
            let offers = setting.supply.offers(place.number);
            let offers = &offers[..offers.partition_point(|offer| spent(offer.delay) <= self.spare)];
            let is_open = |offer: &Offer| setting.may_take(self.hop, offer) && !self.drawn.contains(&offer.relay);
            let weights = offers.iter().map(|it| if is_open(it) { it.weight } else { 0 });
            let total = weights.clone().sum();
            self.weight -= place.weight;
            let Some(chosen) = by_weight(weights, total, random) else {
                self.places.swap_remove(index);
                continue;
            };
            let offer = offers[chosen];
            let (node, spent) = (setting.map.node(offer.relay)?, spent(offer.delay));
            place.weight = total - offer.weight;
            self.weight += place.weight;
            self.drawn.push(offer.relay);
            // Being the only relay that fits must not save a suspect, while a circuit with less slack could avoid it.
            if suits(node) && random.random::<f32>() >= node.blame.suspicion() && setting.allows(node) {
                return Some((node, spent));
            }
        }
        None
    }
}

/// The place of one of these at random, given their sum.
fn by_weight(mut weights: impl Iterator<Item = u32>, total: u32, random: &mut impl Rng) -> Option<usize> {
    let mut lot = random.random_range(0..total.max(1));
    weights.position(|weight| lot.checked_sub(weight).map(|left| lot = left).is_none())
}
