//! The never-once bound, for a stretch of a circuit that is timed there and back.

use crate::{AtLeast, Disc, Margin};

/// The way from one waypoint to the next.
pub(crate) struct Leg {
    pub ends: [Disc; 2],
    pub direct: AtLeast,
    /// The shortest way that touches a forbidden region, if the policy names any.
    pub detour: Option<AtLeast>,
}

/// The times that a stage must meet. A circuit with no steady landmark is one stage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Stage {
    least_rtt_us: u32,
    /// The first time that is too slow for never-once, if the policy asks for that.
    too_slow_us: Option<u32>,
}

impl Stage {
    pub(crate) fn new(legs: &[Leg], margin: Margin) -> Self {
        // Each leg is travelled twice, and each time either of its ends may be nearer by its radius.
        let ends = || legs.iter().flat_map(|leg| leg.ends);
        let less_radii = |length: AtLeast| ends().fold(length, |rest, end| rest - end.radius() - end.radius());
        let first_reaching = |length| margin.longest_short_of(length).map_or(0, |time_us| time_us.saturating_add(1));

        let straight: AtLeast = legs.iter().map(|leg| leg.direct).sum();
        let detours = legs.iter().enumerate().filter_map(|(detoured, leg)| {
            let others = legs.iter().enumerate().filter(|&(other, _)| other != detoured).map(|(_, leg)| leg.direct);
            Some(leg.detour? + others.sum())
        });
        Self {
            least_rtt_us: first_reaching(less_radii(straight + straight)),
            // A packet can detour one way and come straight back, so the detour counts once.
            too_slow_us: detours.min().map(|detour| first_reaching(less_radii(detour + straight))),
        }
    }

    /// The shortest time that the declared positions allow. Anything faster shows that one of them is wrong.
    pub fn least_rtt_us(&self) -> u32 {
        self.least_rtt_us
    }

    /// The longest time under the never-once bound (0 if none is), or `None` if the policy forbids no region.
    pub fn max_rtt_us(&self) -> Option<u32> {
        self.too_slow_us.map(|time_us| time_us.saturating_sub(1))
    }

    pub(crate) fn is_too_slow(&self, rtt_us: u32) -> bool {
        self.too_slow_us.is_some_and(|too_slow_us| rtt_us >= too_slow_us)
    }
}
