//! What a Proved receipt's terms show beside the truth of its round trip.

use alibi_world::FIBRE_M_PER_US;

use crate::records::Stage;
use crate::routes::{Legs, Routes};
use crate::sent_trips::Facts;
use crate::{Disc, Fault, Receipt, Terms, Timing};

/// What rounding may take off a measured time.
const ROUNDING_US: f64 = 5.0;

pub(crate) struct Comparison {
    pub faults: Vec<Fault>,
    /// The least true time of the whole round trip, and then of each stage. Empty if the routes are not known.
    least_us: Vec<f64>,
}

impl Comparison {
    pub fn new(routes: &Routes, terms: &Terms, timing: Timing, facts: &Facts) -> Self {
        let (named, asked, legs) = (terms.policy, facts.policy, &facts.legs);
        let shortest_m = routes.shortest_m(legs).filter(|legs| legs.len() == terms.landmarks.len() + 1);
        let pretends = terms.landmarks.iter().zip(&facts.landmarks).any(|(disc, truly)| disc.is_some() && !truly);
        let faults = [
            routes.breach(legs, named, &terms.alliances),
            (!named.never.covers(asked.never) || asked.never_twice && !named.never_twice).then_some(Fault::NamesLess),
            (terms.waived != facts.waived || named.never.meets(facts.waived.never)).then_some(Fault::OtherWaiver),
            (!terms.stages().all(|stage| routes.join(legs, stage))).then_some(Fault::AnchorElsewhere),
            pretends.then_some(Fault::FalseLandmark),
            (facts.is_virtual && timing == Timing::Own).then_some(Fault::UnsteadyClient),
            shortest_m.is_none().then_some(Fault::RoutesMissing),
            facts.stale,
        ];
        let faults = Vec::from_iter(faults.into_iter().flatten());
        let Some((shortest_m, centre)) = shortest_m.zip(facts.client) else { return Self { faults, least_us: vec![] } };
        // A route that makes the receipt false is reported as that, and not as a near miss too.
        let truth = Truth { routes, legs, shortest_m, client: Disc { centre, radius_m: 0 }, sound: faults.is_empty() };
        let stages_us = Vec::from_iter(terms.stages().map(|stage| truth.least_us(stage, timing)));
        let whole = Stage { near: None, far: terms.endpoint, legs: 0..terms.landmarks.len() + 1 };
        let whole_us = if timing == Timing::Own { truth.least_us(whole, timing) } else { stages_us.iter().sum() };
        Self { faults, least_us: [whole_us].into_iter().chain(stages_us).collect() }
    }

    /// Whether one of the receipt's times is less than its payload's routes take.
    pub fn beats_fibre(&self, receipt: &Receipt) -> bool {
        let times_us = [receipt.rtt_us.unwrap_or(u32::MAX)].into_iter().chain(receipt.stage_rtt_us.iter().copied());
        times_us.zip(&self.least_us).any(|(us, &least_us)| f64::from(us) + ROUNDING_US < least_us)
    }
}

struct Truth<'a> {
    routes: &'a Routes,
    legs: &'a Legs,
    /// For each leg.
    shortest_m: Vec<f64>,
    client: Disc,
    sound: bool,
}

impl Truth<'_> {
    /// A time is that of the worst pair. Some cell took the longest route, and its partner at least the straight way.
    fn least_us(&self, Stage { near, far, legs: span }: Stage, timing: Timing) -> f64 {
        let (Self { routes, legs, shortest_m, .. }, from) = (self, near.unwrap_or(self.client));
        let one_way_m: f64 = shortest_m[span.clone()].iter().sum();
        let straight_m = from.centre.distance_m(far.centre) - f64::from(from.radius_m) - f64::from(far.radius_m);
        let excess_m = |leg: usize| match routes.stood_still(legs) {
            true => routes.longest_m(legs, leg) - shortest_m[leg],
            false => routes.longest_between_m(legs, leg, from, far) - one_way_m,
        };
        let longest_pair_m = straight_m + if self.sound { span.map(excess_m).fold(0.0, f64::max) } else { 0.0 };
        // A request's cell and a reply's make a pair too, but not in an echo, where each one's partner has no payload.
        let back_m = if near.is_none() && timing == Timing::Echo { 0.0 } else { one_way_m };
        (one_way_m + back_m.max(longest_pair_m)) / FIBRE_M_PER_US
    }
}
