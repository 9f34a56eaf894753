//! The never-once bound, for a stretch of a circuit that is timed there and back.

use alibi_base::planted::{Fault, planted};

use crate::{AtLeast, AtMost, Disc, Margin};

/// How far a client may travel between the two cells of a pair, which span [`crate::LONGEST_PAIR_US`] at most.
const TRAVEL_M: u32 = 10_000;

/// The way from one waypoint to the next.
pub(crate) struct Leg {
    pub ends: [Disc; 2],
    pub direct: AtLeast,
    /// The shortest way that touches a forbidden region, if the policy names any.
    pub detour: Option<AtLeast>,
}

/// The times that a stage must meet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Stage {
    least_rtt_us: u32,
    /// The first time that is too slow for never-once, if the policy asks for that.
    too_slow_us: Option<u32>,
}

impl Stage {
    /// The stage between a client and her first anchor, whose centre is `gap` from the forbidden regions if there are any.
    ///
    /// A timed pair and her travel between its cells make a loop through the anchor. A loop that touches a region goes
    /// there and comes back, wherever she is.
    pub fn first(anchor: Disc, gap: Option<AtLeast>, margin: Margin) -> Self {
        let travel = AtMost::new(if planted(Fault::NoTravel) { 0 } else { TRAVEL_M });
        let shortest_loop = |gap: AtLeast| (gap - anchor.radius()) + (gap - anchor.radius()) - travel;
        Self { least_rtt_us: 0, too_slow_us: gap.map(|gap| first_reaching(margin, shortest_loop(gap))) }
    }

    /// The stage between two anchors, whose centres are `direct` apart, and `detour` by way of the forbidden regions.
    pub fn between(ends: [Disc; 2], direct: AtLeast, detour: Option<AtLeast>, margin: Margin) -> Self {
        Self::over(&[Leg { ends, direct, detour }], margin)
    }

    pub(crate) fn over(legs: &[Leg], margin: Margin) -> Self {
        // Each leg is travelled twice, and each time either of its ends may be nearer by its radius.
        let ends = || legs.iter().flat_map(|leg| leg.ends);
        let less_radii = |length: AtLeast| ends().fold(length, |rest, end| rest - end.radius() - end.radius());

        let straight: AtLeast = legs.iter().map(|leg| leg.direct).sum();
        let detours = legs.iter().enumerate().filter_map(|(detoured, leg)| {
            let others = legs.iter().enumerate().filter(|&(other, _)| other != detoured).map(|(_, leg)| leg.direct);
            Some(leg.detour? + others.sum())
        });
        Self {
            least_rtt_us: first_reaching(margin, less_radii(straight + straight)),
            // A packet can detour one way and come straight back, so the detour counts once.
            too_slow_us: detours.min().map(|detour| first_reaching(margin, less_radii(detour + straight))),
        }
    }

    /// The shortest time that the positions of its ends allow. Anything faster shows that one of them is wrong.
    pub fn least_rtt_us(&self) -> u32 {
        self.least_rtt_us
    }

    /// The longest time under the never-once bound (0 if none is), or `None` if the policy forbids no region.
    pub fn max_rtt_us(&self) -> Option<u32> {
        self.too_slow_us.map(|time_us| time_us.saturating_sub(1))
    }

    /// Of some stages and their times, the one nearest to its limit or furthest past it, and what it had to spare.
    pub fn tightest<'a>(timed: impl Iterator<Item = (&'a Self, u32)>) -> Option<(usize, i64)> {
        let spare_us = |(stage, rtt_us): (&Self, u32)| Some(i64::from(stage.max_rtt_us()?) - i64::from(rtt_us));
        timed.filter_map(spare_us).enumerate().min_by_key(|&(_, spare_us)| spare_us)
    }

    /// [`Self::max_rtt_us`], unless even the quickest possible time would miss it.
    pub(crate) fn attainable_us(&self) -> Option<u32> {
        self.max_rtt_us().filter(|_| !self.is_too_slow(self.least_rtt_us))
    }

    pub(crate) fn is_too_slow(&self, rtt_us: u32) -> bool {
        self.too_slow_us.is_some_and(|too_slow_us| rtt_us >= too_slow_us)
    }
}

fn first_reaching(margin: Margin, length: AtLeast) -> u32 {
    margin.longest_short_of(length).map_or(0, |time_us| time_us.saturating_add(1))
}
