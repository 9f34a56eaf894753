//! How much time a circuit has to spare, and how much her own connection makes that vary.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{LegLimits, Timings};
use alibi_prover::Course;

/// Slack past this makes no difference to anything.
const ENDLESS_US: i32 = 100_000_000;
/// The jitter of a connection that has not been measured, and the least of any.
const FIRST_JITTER_US: f32 = 1_000.0;
const LEAST_JITTER_US: f32 = 200.0;
/// No more than this is put down to her link, since an entry relay can feign any.
const MOST_JITTER_US: f32 = 7_000.0;
/// The standard deviation of a last mile's RTT, in jitters.
const DEVIATION: f32 = 0.92;
/// A last mile is this many jitters later than usual in about one round trip of two thousand.
pub(super) const REACH: f32 = 5.0;
/// Three steps in four are of at most this many jitters.
const USUAL_STEP: f32 = 1.5;
/// However steady her own link, a route's time varies by this much.
const ROUTE_STEP_US: u32 = 1_500;
/// No one step counts for more jitters than this, since a stall must not pass for a habit.
const LONGEST_STEP: f32 = 4.0;
/// One time with this many jitters to spare shows that most others will be in time.
const AMPLE: f32 = 1.5;
/// A time is like her last circuit's if it is at most this many jitters worse, and at most this many late.
const ALIKE: (f32, f32) = (2.0, 0.7);
/// The times that the mean remembers, the steps that the jitter does, and the steps that tell it.
const MEAN_TIMES: u32 = 8;
const JITTER_STEPS: u32 = 32;
const TELLING_STEPS: u32 = 4;
/// The times over which the best of them is forgotten.
const BEST_TIMES: f32 = 1_000.0;
/// A radio delays neighbouring cells alike, so the steps between closer ones would hide its jitter.
const STEPS_APART: Duration = Duration::from_millis(20);

/// A running mean of a circuit's slack, and her *jitter*: the mean step from one time to the next, of the stage that has
/// her last mile in it. The slack itself would hide that while another stage is tighter.
#[derive(Debug, Clone, Copy)]
pub struct Slack {
    mean_us: f32,
    best_us: f32,
    times: u32,
    /// The mean of her last circuit, if that was mostly in time.
    earlier_us: Option<f32>,
    jitter_us: f32,
    steps: u32,
    own_part_us: Option<u32>,
    /// The most that the first stage has lately had to spare.
    first_us: Option<f32>,
    /// When a piece last gave a step, and whether the latest is too close to that to give one.
    stepped: Stamp,
    is_close: bool,
}

impl Default for Slack {
    fn default() -> Self {
        Self {
            mean_us: 0.0,
            best_us: 0.0,
            times: 0,
            earlier_us: None,
            jitter_us: FIRST_JITTER_US,
            steps: 0,
            own_part_us: None,
            first_us: None,
            stepped: Stamp::default(),
            is_close: false,
        }
    }
}

impl Slack {
    /// An estimate for the next circuit, which shares her last mile.
    pub fn inherit(&self) -> Self {
        let earlier_us = Some(self.mean_us).filter(|&mean_us| mean_us > 0.0);
        Self { mean_us: 0.0, best_us: 0.0, times: 0, earlier_us, own_part_us: None, first_us: None, ..*self }
    }

    /// Learns her jitter from a probe or round trip, and returns what that had to spare. `None` if it was impossibly fast.
    pub fn measure(&mut self, course: &Course, timings: &Timings) -> Option<i32> {
        let slack_us = slack_us(course, timings)?;
        if !std::mem::take(&mut self.is_close) {
            self.step_to(timings.stages[0], slack_us);
        }
        if !self.is_surprise(slack_us) {
            let first_us = first_slack_us(course, timings).unwrap_or(slack_us) as f32;
            self.first_us = Some(
                self.first_us.map_or(first_us, |best_us| first_us.max(best_us + (first_us - best_us) / BEST_TIMES)),
            );
        }
        Some(slack_us)
    }

    /// Takes word that the next times to be measured are a piece's.
    pub fn expect_piece(&mut self, now: Stamp) {
        self.is_close = now < self.stepped + STEPS_APART;
        self.stepped = if self.is_close { self.stepped } else { now };
    }

    /// What its first stage has to spare with no jitter, queue or wait for a cue.
    pub fn first_us(&self) -> u32 {
        self.first_us.unwrap_or(0.0) as u32
    }

    fn step_to(&mut self, own_part_us: u32, slack_us: i32) {
        // A queue must not come to pass for jitter.
        if (self.mean_us > 0.0 || self.steps >= TELLING_STEPS) && self.is_surprise(slack_us) {
            return;
        }
        let Some(before_us) = self.own_part_us.replace(own_part_us) else { return };
        let step_us = (before_us.abs_diff(own_part_us) as f32).min(LONGEST_STEP * self.jitter_us);
        self.steps = (self.steps + 1).min(JITTER_STEPS);
        self.jitter_us = (self.jitter_us + (step_us - self.jitter_us) / (self.steps + 1) as f32)
            .clamp(LEAST_JITTER_US, MOST_JITTER_US);
    }

    pub fn learn(&mut self, slack_us: i32) {
        let most_us = if self.times > 0 { self.reach_us() } else { f32::MAX };
        self.times = self.times.saturating_add(1);
        self.mean_us += (slack_us as f32 - self.mean_us).clamp(-most_us, most_us) / self.times.min(MEAN_TIMES) as f32;
        self.best_us = self.best_us.max(self.mean_us);
    }

    /// The standard deviation of her link's RTT, once there are times enough to tell it.
    pub fn deviation_us(&self) -> Option<u32> {
        (self.steps >= TELLING_STEPS).then_some((DEVIATION * self.jitter_us) as u32)
    }

    /// What the circuit usually has to spare, if anything.
    pub fn mean_us(&self) -> u32 {
        self.mean_us as u32
    }

    /// The same at its best, before any queue of her own.
    pub fn best_us(&self) -> u32 {
        self.best_us as u32
    }

    pub fn jitter_us(&self) -> f32 {
        self.jitter_us
    }

    /// How far jitter may take a time from the mean.
    pub fn reach_us(&self) -> f32 {
        REACH * self.jitter_us
    }

    /// Whether a time missed its limit, and jitter does not explain that.
    pub fn is_surprise(&self, slack_us: i32) -> bool {
        (slack_us as f32) < (self.mean_us.max(0.0) - self.reach_us()).min(0.0)
    }

    /// Whether two misses differ by no more than is usual on one route.
    pub fn agree(&self, one_us: i32, other_us: i32) -> bool {
        one_us.abs_diff(other_us) <= ROUTE_STEP_US.max((USUAL_STEP * self.jitter_us) as u32)
    }

    /// Whether one time shows that most others will be in time: it has ample slack, or is like those of her last circuit,
    /// which were. A client with little slack uses circuits up faster than several probes could pass each.
    pub fn is_convincing(&self, slack_us: i32) -> bool {
        let alike_us = |earlier_us: f32| (earlier_us - ALIKE.0 * self.jitter_us).max(-ALIKE.1 * self.jitter_us);
        slack_us as f32 >= (AMPLE * self.jitter_us).min(self.earlier_us.map_or(f32::MAX, alike_us))
    }
}

/// How much slower a round trip's tightest stage could have been, and still have proved. `None` if it was impossibly fast.
pub fn slack_us(course: &Course, timings: &Timings) -> Option<i32> {
    let terms = course.terms();
    let clamp = |time_us: u32| time_us.min(ENDLESS_US as u32) as i32;
    let [first_us, last_us] = timings.outer().map(clamp);
    let by_way = |way: &LegLimits| (clamp(way.entry_rtt_us) - first_us).min(clamp(way.exit_rtt_us) - last_us);
    let once =
        terms.tightest(timings).map_or(ENDLESS_US, |(_, us)| us.clamp((-ENDLESS_US).into(), ENDLESS_US.into()) as i32);
    let twice = terms.leg_limits().map_or(ENDLESS_US, |ways| ways.iter().map(by_way).max().unwrap_or(-ENDLESS_US));
    terms.too_fast(timings).is_none().then_some(if course.is_anyway() { ENDLESS_US } else { once.min(twice) })
}

/// The same for the first stage alone, unless never-twice limits that too.
fn first_slack_us(course: &Course, timings: &Timings) -> Option<i32> {
    let first = Timings::summed(&timings.stages[..1]);
    let (_, spare_us) =
        course.terms().tightest(&first).filter(|_| course.terms().leg_limits().is_none() && !course.is_anyway())?;
    Some(spare_us.clamp((-ENDLESS_US).into(), ENDLESS_US.into()) as i32)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A mobile link in a stage with 8 ms to spare on average, and a far stage with a steady 2 ms. Returns the surprises.
    fn send_on_a_mobile_link(slack: &mut Slack, times: usize) -> usize {
        let random = &mut StdRng::seed_from_u64(1);
        let surprises = (0..times).filter(|_| {
            let late_us = (-3_000.0 * (random.random::<f32>() * random.random::<f32>()).ln()) as i32;
            let slack_us = (14_000 - late_us).min(2_000);
            slack.step_to(40_000 + late_us as u32, slack_us);
            slack.learn(slack_us);
            slack.is_surprise(slack_us)
        });
        surprises.count()
    }

    #[test]
    fn a_tighter_stage_does_not_hide_her_jitter() {
        let mut slack = Slack::default();
        assert!(send_on_a_mobile_link(&mut slack, 2_000) < 5);
        assert!((3_000..5_500).contains(&slack.deviation_us().unwrap()), "{slack:?}");
        assert!(slack.is_surprise(-30_000));
    }

    #[test]
    fn one_probe_passes_a_circuit_that_is_like_her_last_only_if_that_was_in_time() {
        let mut slack = Slack::default();
        send_on_a_mobile_link(&mut slack, 100);
        assert!(slack.inherit().is_convincing(0) && !slack.inherit().is_convincing(-5_000));
        slack.mean_us -= 3_000.0;
        assert!(!slack.inherit().is_convincing(0) && slack.inherit().is_convincing(10_000));
    }
}
