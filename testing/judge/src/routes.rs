//! The routes that packets truly took, each worked out once.

use alibi_atlas::{countries_at, countries_crossed};
use alibi_world::{Countries, Place, Policy};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;

use crate::records::Stage;
use crate::{Disc, Fault, Route};

/// How far outside a disc a point may lie through rounding alone.
const ROUNDING_M: f64 = 100.0;

/// A round trip's routes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Legs {
    count: usize,
    /// Sorted pairs of a leg and a route's number.
    routes: Vec<(u8, u32)>,
}

#[derive(Default)]
pub(crate) struct Routes {
    known: IndexMap<Route, Measured, RandomState>,
    places: HashMap<Place, Countries>,
}

struct Measured {
    touched: Countries,
    length_m: f64,
}

impl Routes {
    pub fn legs(&mut self, legs: &[Vec<Route>]) -> Legs {
        let each = (0..).zip(legs).flat_map(|(leg, routes)| routes.iter().map(move |route| (leg, route)));
        let mut numbered: Vec<_> = each.map(|(leg, route)| (leg, self.number(route))).collect();
        numbered.sort_unstable();
        numbered.dedup();
        Legs { count: legs.len(), routes: numbered }
    }

    pub fn countries_at(&mut self, place: Place) -> Countries {
        *self.places.entry(place).or_insert_with(|| countries_at(place))
    }

    fn number(&mut self, route: &Route) -> u32 {
        let index = self.known.get_index_of(route).unwrap_or_else(|| {
            let at = route.iter().map(|&place| *self.places.entry(place).or_insert_with(|| countries_at(place)));
            let between = route.windows(2).map(|pair| countries_crossed(pair[0], pair[1]));
            let touched = at.chain(between).fold(Countries::default(), Countries::union);
            let length_m = route.windows(2).map(|pair| pair[0].distance_m(pair[1])).sum();
            self.known.insert_full(route.clone(), Measured { touched, length_m }).0
        });
        index as u32
    }

    fn on<'a>(&'a self, legs: &'a Legs, leg: usize) -> impl Iterator<Item = (&'a Route, &'a Measured)> {
        legs.routes
            .iter()
            .filter(move |(of, _)| usize::from(*of) == leg)
            .filter_map(|(_, number)| self.known.get_index(*number as usize))
    }

    /// How the payload broke a policy, if it did.
    pub fn breach(&self, legs: &Legs, policy: Policy, alliances: &[Countries]) -> Option<Fault> {
        let touched = |leg| self.on(legs, leg).fold(Countries::default(), |all, (_, route)| all.union(route.touched));
        let (entry, exit) = (touched(0), touched(legs.count.saturating_sub(1)));
        if (0..legs.count).any(|leg| touched(leg).meets(policy.never)) {
            return Some(Fault::CrossedForbidden);
        }
        let twice = entry.meets(exit) || alliances.iter().any(|allies| allies.meets(entry) && allies.meets(exit));
        (policy.never_twice && twice).then_some(Fault::CarriedTwice)
    }

    /// Whether every route of a stage's first leg starts in its near disc, and every route of its last ends in the far.
    pub fn join(&self, legs: &Legs, Stage { near, far, legs: span }: Stage) -> bool {
        let holds = |disc: Disc, point: Option<&Place>| {
            point.is_some_and(|point| point.distance_m(disc.centre) <= f64::from(disc.radius_m) + ROUNDING_M)
        };
        near.is_none_or(|near| self.on(legs, span.start).all(|(route, _)| holds(near, route.first())))
            && self.on(legs, span.end - 1).all(|(route, _)| holds(far, route.last()))
    }

    /// The longest way over a leg that one cell surely took. A route of more points may join the ways that several
    /// cells took through a relay which is in two places.
    pub fn longest_m(&self, legs: &Legs, leg: usize) -> f64 {
        self.on(legs, leg).filter(|(route, _)| route.len() <= 3).map(|(_, route)| route.length_m).fold(0.0, f64::max)
    }

    /// Whether each leg had the same two ends for every cell. If a relay moved meanwhile, one cell's long leg may go with
    /// a short one that the routes do not show.
    pub fn stood_still(&self, legs: &Legs) -> bool {
        (0..legs.count).all(|leg| {
            let ends = || self.on(legs, leg).map(|(route, _)| (route.first(), route.last()));
            ends().zip(ends().skip(1)).all(|(one, other)| one == other)
        })
    }

    /// The longest way from `near` to `far` that one cell surely took, by any route of a leg between them, and
    /// wherever the relays stood for its other legs.
    pub fn longest_between_m(&self, legs: &Legs, leg: usize, near: Disc, far: Disc) -> f64 {
        let to_m = |disc: Disc, place: Place| (disc.centre.distance_m(place) - f64::from(disc.radius_m)).max(0.0);
        let way_m = |(route, measured): (&Route, &Measured)| {
            let (&a, &b) = route.first().zip(route.last()).filter(|_| route.len() <= 3)?;
            Some(measured.length_m + (to_m(near, a) + to_m(far, b)).min(to_m(near, b) + to_m(far, a)))
        };
        self.on(legs, leg).filter_map(way_m).fold(0.0, f64::max)
    }

    /// The shortest way over each leg, or none if a leg has no route.
    pub fn shortest_m(&self, legs: &Legs) -> Option<Vec<f64>> {
        (0..legs.count).map(|leg| self.on(legs, leg).map(|(_, route)| route.length_m).reduce(f64::min)).collect()
    }
}
