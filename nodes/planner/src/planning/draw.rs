//! Drawing a circuit at random from all those of a grade: first the middle, and then an entry and an exit that suit it.

use rand::Rng;
use rand::seq::IteratorRandom;

use super::bounds::capped;
use super::field::{Field, Shape};
use super::scene::{Forecast, apart};
use crate::map::{Node, Offer, TICK_US, Ticks};
use alibi_protocol::advice::RelayId;

/// The middles that one draw looks at, and the entries and exits that it tries with each.
const MIDDLES: usize = 8;
const ENDS: usize = 4;
/// However loose the bounds, a circuit takes at most this much longer than the fastest. Replies wait for that time, and
/// so do offers while a circuit is replaced.
const WANDER: i32 = 50_000 / TICK_US;

/// What a draw asks of a circuit and of each of its volunteers, beyond its shape.
pub(super) struct Draw<'d, 'a> {
    pub field: &'d Field<'a>,
    pub weighed_slack: i32,
    pub takes: &'d dyn Fn(&Node) -> bool,
    /// Circuits that are not wanted again.
    pub drawn: &'d [Forecast<'a>],
}

/// A circuit of which only the middle has been drawn.
struct Begun<'f, 'a> {
    field: &'f Field<'a>,
    shape: Shape<'a>,
    middle: &'a Node,
    spare: Spare,
}

/// How much longer than the least that is still possible each stage may take, and the whole round trip.
#[derive(Clone, Copy)]
struct Spare {
    stages: [i32; 3],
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

impl<'a> Draw<'_, 'a> {
    /// It fails if few circuits fit, and operators or earlier draws rule out those that it tries.
    pub fn from(&self, shapes: &[Shape<'a>], random: &mut impl Rng) -> Option<Forecast<'a>> {
        let (field, longest) = (self.field, shapes.iter().map(Shape::rtt).min()? + WANDER);
        let shapes = shapes.iter().filter(|shape| shape.rtt() <= longest).choose_multiple(random, MIDDLES);
        let mut begun = Vec::new();
        for &&shape in &shapes {
            let spare =
                Spare { stages: shape.stages.spares(shape.least, self.weighed_slack), whole: longest - shape.rtt() };
            let begin = |(middle, spent)| Begun { field, shape, middle, spare: spare.less(0, spent) };
            match shape.landmarks {
                [Some(middle), _] => begun.push(begin((middle, 0))),
                [None, exit] => {
                    let mut middles = Volunteers::new(field, 1, field.by_middles(exit), shape.least[0], spare.of(0));
                    let middles = std::iter::from_fn(|| middles.next(self.takes, random));
                    begun.extend(middles.take(MIDDLES.div_ceil(shapes.len())).map(begin));
                }
            }
        }
        // A middle that few relays can precede or follow would send those few far more than their share.
        let mut turn = |begun: &Begun| -random.random::<f32>().ln() / begun.prospects();
        let mut begun: Vec<(f32, Begun)> = begun.into_iter().map(|begun| (turn(&begun), begun)).collect();
        begun.sort_by(|a, b| a.0.total_cmp(&b.0));
        begun.iter().find_map(|(_, begun)| self.finish(begun, random))
    }

    fn finish(&self, begun: &Begun<'_, 'a>, random: &mut impl Rng) -> Option<Forecast<'a>> {
        let Begun { field, shape: Shape { landmarks: [_, landmark], .. }, middle, spare } = *begun;
        let mut entries = begun.ends(0, spare);
        for _ in 0..if field.guard.is_some() { 1 } else { ENDS } {
            let suits = |entry: &Node| (self.takes)(entry) && apart(entry, middle);
            let (entry, spent) = field.guard.map(|guard| (guard, 0)).or_else(|| entries.next(&suits, random))?;
            let wanted = |exit| {
                let is_new = |route: &Forecast<'a>| self.drawn.iter().all(|other| !other.has_relays_of(route));
                let route = field.scene.forecast([entry, middle, exit]);
                route.filter(|route| route.weighed_slack >= self.weighed_slack).filter(is_new)
            };
            let route = landmark.map(wanted).unwrap_or_else(|| {
                let suits = |exit: &Node| (self.takes)(exit) && apart(exit, middle) && apart(exit, entry);
                let mut exits = begun.ends(1, spare.less(0, spent));
                std::iter::from_fn(|| exits.next(&suits, random)).take(ENDS).find_map(|(exit, _)| wanted(exit))
            });
            if route.is_some() {
                return route;
            }
        }
        None
    }
}

impl<'f, 'a> Begun<'f, 'a> {
    /// The volunteers that could be the entry, or the exit.
    fn ends(&self, end: usize, spare: Spare) -> Volunteers<'f, 'a> {
        let (times, least) = (self.field.by_ends(end, self.middle), self.field.least_by_volunteer(end, self.middle));
        Volunteers::new(self.field, 2 * end, times, least.into(), spare.of(self.shape.stages.of_part[end]))
    }

    /// Roughly how many circuits go on from here, by weight.
    fn prospects(&self) -> f32 {
        let weight = |end: usize| {
            let least = i32::from(self.field.least_by_volunteer(end, self.middle));
            let most = capped(least + self.spare.of(self.shape.stages.of_part[end]));
            let places = self.field.by_ends(end, self.middle).zip(&self.field.scene.setting.supply.weights);
            places.map(|(time, &weight)| u32::from(time <= most) * weight).sum::<u32>() as f32
        };
        weight(0) * if self.shape.landmarks[1].is_some() { 1.0 } else { weight(1) }
    }
}

/// The volunteers that fit one hop, to be drawn by weight and none twice.
struct Volunteers<'f, 'a> {
    field: &'f Field<'a>,
    hop: usize,
    spare: i32,
    places: Vec<Place>,
    drawn: Vec<RelayId>,
}

struct Place {
    number: usize,
    weight: u32,
    /// What its quickest volunteer takes beyond the least.
    spent: i32,
}

impl<'f, 'a> Volunteers<'f, 'a> {
    /// Takes the time by way of each place, the least of those, and how much more it may be.
    fn new(field: &'f Field<'a>, hop: usize, times: impl Iterator<Item = Ticks>, least: i32, spare: i32) -> Self {
        let (weights, most) = (&field.scene.setting.supply.weights, capped(least + spare));
        let place =
            |(number, time): (usize, Ticks)| Place { number, weight: weights[number], spent: i32::from(time) - least };
        let places = times.enumerate().filter(|&(_, time)| time <= most).map(place).collect();
        Self { field, hop, spare, places, drawn: Vec::new() }
    }

    /// A volunteer that suits, and what it takes beyond the least.
    fn next(&mut self, suits: &dyn Fn(&Node) -> bool, random: &mut impl Rng) -> Option<(&'a Node, i32)> {
        let setting = self.field.scene.setting;
        // One operator may have hundreds of relays in a place, so the search is bounded.
        for _ in 0..ENDS * MIDDLES {
            let (index, _) = by_weight(&self.places, |place| place.weight, random)?;
            let place = &mut self.places[index];
            let least_delay = setting.least_delays(self.hop)[place.number];
            // A round trip waits for a relay once each way.
            let spent = |delay: Ticks| place.spent + 2 * i32::from(delay - least_delay);
            let offers = setting.supply.offers(place.number);
            let offers = &offers[..offers.partition_point(|offer| spent(offer.delay) <= self.spare)];
            let is_open = |offer: &Offer| setting.may_take(self.hop, offer) && !self.drawn.contains(&offer.relay);
            let Some((chosen, total)) = by_weight(offers, |it| if is_open(it) { it.weight } else { 0 }, random) else {
                self.places.swap_remove(index);
                continue;
            };
            let offer = offers[chosen];
            let (node, spent) = (setting.map.node(offer.relay)?, spent(offer.delay));
            place.weight = total - offer.weight;
            self.drawn.push(offer.relay);
            // Being the only relay that fits must not save a suspect, while a circuit with less slack could avoid it.
            if suits(node) && random.random::<f32>() >= node.blame.suspicion() && setting.allows(node) {
                return Some((node, spent));
            }
        }
        None
    }
}

/// One of these at random, and the weight of them all.
fn by_weight<T>(all: &[T], weight: impl Fn(&T) -> u32, random: &mut impl Rng) -> Option<(usize, u32)> {
    let total: u32 = all.iter().map(&weight).sum();
    let mut lot = random.random_range(0..total.max(1));
    Some((all.iter().position(|it| lot.checked_sub(weight(it)).map(|left| lot = left).is_none())?, total))
}
