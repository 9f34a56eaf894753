//! Judging a new circuit by its probes.

use alibi_proof::{LegLimits, Terms, Timings};

use alibi_protocol::advice::{GOOD_US, LEAST_US, LEG_WORTH, Route};

/// Slack that ordinary jitter almost never uses up.
pub(crate) const AMPLE_US: i32 = 4_000;
/// Slack past this makes no difference to anything.
pub(crate) const ENDLESS_US: i32 = 100_000_000;
/// How far the median of a few probes may be from the truth.
const DOUBT_US: i32 = 600;
/// How far the lower of a trial's two middle probes usually falls short of the true median.
const SHORTFALL_US: i32 = 100;
/// Neither jitter nor a wrong prediction misses the limit by this much.
const CLEAR_MISS_US: i32 = 2_000;
const NOTICEABLE_US: u32 = 400;
const FEW_PROBES: usize = 3;
const MOST_PROBES: usize = 8;

/// What to do after a probe.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Probing {
    /// Send another probe.
    Again,
    /// The circuit may carry payload.
    Use,
    /// Close the circuit, and call [`crate::chooser::Chooser::next`].
    Drop,
}

/// The probes of one circuit so far.
#[derive(Debug, Clone)]
pub(crate) struct Trial {
    wanted_us: i32,
    /// Probes add to a crowd, and its queues change too fast for several to say more than one.
    crowded: bool,
    /// It follows a circuit that only jitter stopped. Offers wait meanwhile, and a long trial would find no better.
    hasty: bool,
    slacks_us: Vec<i32>,
}

impl Trial {
    /// A circuit should show half the slack that was predicted for it, and half as much again for each failure: the
    /// planner picks the best-looking of many noisy figures, and the next circuit would disappoint as much.
    pub fn new(route: &Route, failures: u32, hasty: bool) -> Self {
        let hoped_us = (clamp(route.slack_us) / 2).min(GOOD_US);
        let wanted_us = hoped_us.unbounded_shr(failures).max(LEAST_US) - SHORTFALL_US;
        Self { wanted_us, crowded: route.crowded, hasty, slacks_us: Vec::new() }
    }

    /// Whether even its best probe was well over the limit.
    pub fn was_late(&self) -> bool {
        self.slacks_us.last().is_some_and(|&best| best > -ENDLESS_US && is_clear_miss(best))
    }

    /// Whether its probes left so little to spare that jitter alone would spoil some round trips.
    pub fn was_tight(&self) -> bool {
        self.slacks_us.get(self.slacks_us.len() / 2).is_some_and(|&median| median < GOOD_US)
    }

    /// Counts a probe, which has no timings if it was lost.
    pub fn probed(&mut self, terms: &Terms, timings: Option<&Timings>) -> Probing {
        self.slacks_us.push(timings.and_then(|timings| slack_us(terms, timings)).unwrap_or(-ENDLESS_US));
        self.slacks_us.sort_unstable();
        let count = self.slacks_us.len();
        let (median, best) = (self.slacks_us[(count - 1) / 2], self.slacks_us[count - 1]);
        let enough = match count {
            _ if self.crowded => self.wanted_us + DOUBT_US,
            _ if self.hasty => LEAST_US,
            ..FEW_PROBES => AMPLE_US,
            FEW_PROBES..MOST_PROBES => self.wanted_us + DOUBT_US,
            _ => self.wanted_us,
        };
        if median >= enough {
            Probing::Use
        } else if self.crowded || count >= MOST_PROBES || count >= FEW_PROBES && best < self.wanted_us {
            Probing::Drop
        } else {
            Probing::Again
        }
    }
}

/// Zero for a route with good slack, and one more for each step short of that which a reporter would notice.
pub(crate) fn tightness(route: &Route) -> u32 {
    (GOOD_US as u32).saturating_sub(route.slack_us).div_ceil(NOTICEABLE_US)
}

/// Whether a time with this much slack was too late for jitter to explain.
pub fn is_clear_miss(slack_us: i32) -> bool {
    slack_us < -CLEAR_MISS_US
}

pub(crate) fn clamp(time_us: u32) -> i32 {
    time_us.min(ENDLESS_US as u32) as i32
}

/// How much slower a round trip could have been, and still have proved. `None` if it was impossibly fast.
pub fn slack_us(terms: &Terms, timings: &Timings) -> Option<i32> {
    let under =
        |limit_us, time_us: Option<u32>| time_us.map_or(-ENDLESS_US, |time_us| clamp(limit_us) - clamp(time_us));
    let by_way = |way: &LegLimits| {
        LEG_WORTH * under(way.entry_rtt_us, timings.entry_rtt_us).min(under(way.exit_rtt_us, timings.exit_rtt_us))
    };
    let once =
        terms.tightest(timings).map_or(ENDLESS_US, |(_, us)| us.clamp((-ENDLESS_US).into(), ENDLESS_US.into()) as i32);
    let twice = terms.leg_limits().map_or(ENDLESS_US, |ways| ways.iter().map(by_way).max().unwrap_or(-ENDLESS_US));
    (timings.rtt_us >= terms.least_rtt_us()).then_some(once.min(twice))
}
