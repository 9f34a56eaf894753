//! How much time a circuit has to spare, and how much that varies.

use alibi_proof::{LegLimits, Terms, Timings};
use alibi_protocol::advice::LEG_WORTH;

/// Slack past this makes no difference to anything.
const ENDLESS_US: i32 = 100_000_000;
/// The jitter of a connection that has not been measured, and the least of any.
const FIRST_JITTER_US: f32 = 1_000.0;
const LEAST_JITTER_US: f32 = 200.0;
/// A last mile's jitter passes this many times its mean in about one round trip of a hundred.
const REACH: f32 = 4.0;
/// The times that the mean and the jitter remember, and those that a jitter from earlier circuits is worth.
const MEAN_TIMES: u32 = 8;
const JITTER_TIMES: u32 = 16;
const INHERITED_TIMES: u32 = 3;

/// A running mean of a circuit's slack, and the mean distance of its times from that.
#[derive(Debug, Clone, Copy)]
pub struct Slack {
    mean_us: f32,
    jitter_us: f32,
    times: u32,
}

impl Default for Slack {
    fn default() -> Self {
        Self { mean_us: 0.0, jitter_us: FIRST_JITTER_US, times: 0 }
    }
}

impl Slack {
    /// An estimate for the next circuit. Most jitter is the last mile's, which all her circuits share.
    pub fn inherit(&self) -> Self {
        Self { jitter_us: self.jitter_us, ..Self::default() }
    }

    pub fn learn(&mut self, slack_us: i32) {
        let mut off_us = slack_us as f32 - self.mean_us;
        if self.times > 0 {
            // One stall must not pass for the circuit's habit.
            off_us = off_us.clamp(-self.reach_us(), self.reach_us());
            let weight = (self.times + INHERITED_TIMES).min(JITTER_TIMES) as f32;
            self.jitter_us = (self.jitter_us + (off_us.abs() - self.jitter_us) / weight).max(LEAST_JITTER_US);
        }
        self.times = self.times.saturating_add(1);
        self.mean_us += off_us / self.times.min(MEAN_TIMES) as f32;
    }

    /// The standard deviation, once there are times enough to tell it.
    pub fn deviation_us(&self) -> Option<u32> {
        (self.times > INHERITED_TIMES).then_some((1.3 * self.jitter_us) as u32)
    }

    /// Takes word that the limit has moved by this much.
    pub fn shift(&mut self, by_us: i32) {
        self.mean_us += by_us as f32;
    }

    /// How far jitter may take a time from the mean.
    pub fn reach_us(&self) -> f32 {
        REACH * self.jitter_us
    }

    /// Whether a time missed its limit, and jitter does not explain that.
    pub fn is_surprise(&self, slack_us: i32) -> bool {
        (slack_us as f32) < (self.mean_us.max(0.0) - self.reach_us()).min(0.0)
    }

    /// Whether one time with this much to spare shows that most others will be in time.
    pub fn is_convincing(&self, slack_us: i32) -> bool {
        slack_us as f32 >= self.reach_us() / 2.0
    }
}

/// How much slower a round trip's tightest part could have been, and still have proved. `None` if it was impossibly fast.
pub fn slack_us(terms: &Terms, timings: &Timings) -> Option<i32> {
    let clamp = |time_us: u32| time_us.min(ENDLESS_US as u32) as i32;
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
