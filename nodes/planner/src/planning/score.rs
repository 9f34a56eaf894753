//! The one score of a circuit: the share of its round trips that it risks, by its tightest stage and its landmarks.

use std::sync::LazyLock;

use crate::map::{TICK_US, ticks};
use alibi_protocol::advice::LEAST_US;

/// Slack is weighed against the jitter of a whole circuit on quiet links, with no landmark.
const USUAL_JITTER_US: f32 = 566.0;
/// Jitter makes this share late with no slack, and e times fewer with each step more.
const JITTER_RISK: (f32, f32) = (0.43, 490.0);
/// The same for the stalls of busy hosts.
const STALL_RISK: (f32, f32) = (0.01, 4_000.0);
/// What a client takes to answer a cell, and the deviations by which the worse of two times is over their mean.
const TURNAROUND_US: f32 = 100.0;
const WORSE_OF_TWO: f32 = 0.56;
/// Landmarks are few and the cooperative's, so each must spare this share to be worth taking.
const LANDMARK_RISK: f32 = 0.0025;
/// The weighed slacks at which circuits are sought, in microseconds. The steps shrink as each comes to matter more.
const LEVELS_US: [i32; 14] =
    [16_000, 10_000, 6_000, 4_400, 3_500, 3_000, 2_400, 1_900, 1_500, 1_200, 900, 650, 400, LEAST_US];

/// Circuits prove even when hosts are busy.
pub(super) const ROOMY_SLACK: i32 = 6_000 / TICK_US;
/// Jitter almost never makes a round trip late.
pub(super) const SAFE_SLACK: i32 = 3_000 / TICK_US;
/// It is worth a gamble on links that nobody has measured.
pub(super) const FAIR_SLACK: i32 = 1_200 / TICK_US;
pub(super) const LEAST_SLACK: i32 = LEAST_US / TICK_US;

/// Which hops are landmarks. The entry never is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Direct,
    /// It sees neither end, so it comes before the exit.
    Middle,
    Exit,
    Pair,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Direct, Self::Middle, Self::Exit, Self::Pair];

    fn risk(self) -> f32 {
        LANDMARK_RISK * [0.0, 1.0, 1.1, 2.1][self as usize]
    }
}

/// The circuits of one class that have at least this weighed slack.
#[derive(Debug, Clone, Copy)]
pub(super) struct Grade {
    pub class: Class,
    pub slack: i32,
    pub risk: f32,
}

/// Every grade, the least risky first.
pub(super) static GRADES: LazyLock<Vec<Grade>> = LazyLock::new(|| {
    let grade = |class: Class, slack| Grade { class, slack, risk: class.risk() + risk(slack) };
    let grades = LEVELS_US.iter().flat_map(|level_us| Class::ALL.map(|class| grade(class, level_us / TICK_US)));
    let mut grades: Vec<Grade> = grades.collect();
    grades.sort_by(|a, b| a.risk.total_cmp(&b.risk));
    grades
});

/// The share of round trips that would be late with this weighed slack.
pub(super) fn risk(slack: i32) -> f32 {
    [JITTER_RISK, STALL_RISK].iter().map(|(share, step_us)| share * (-(slack * TICK_US) as f32 / step_us).exp()).sum()
}

/// The standard deviations of any one link's RTT, and of what the client's own connection adds.
#[derive(Debug, Clone, Copy)]
pub(super) struct Deviations {
    link_us: f32,
    pub own_us: f32,
}

impl Deviations {
    /// Every time that she measures takes in a link.
    pub fn new(link_us: f32, measured_us: u32) -> Self {
        Self { link_us, own_us: ((measured_us as f32).powi(2) - link_us.powi(2)).max(0.0).sqrt() }
    }

    /// Over so many links, of which `own` are her own connection.
    pub fn over(self, links: i32, own: i32) -> Jitter {
        Jitter((links as f32 * self.link_us.powi(2) + own as f32 * self.own_us.powi(2)).sqrt() / USUAL_JITTER_US)
    }
}

/// The jitter of a stage, beside the usual. Slack past [`SAFE_SLACK`] is for stalls, which are alike
/// everywhere, so that part is not weighed.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Jitter(f32);

impl Jitter {
    fn deviation_us(self) -> f32 {
        self.0 * USUAL_JITTER_US
    }

    pub fn weigh(self, slack: i32) -> i32 {
        let safe = self.needs(SAFE_SLACK);
        if slack < safe { (slack as f32 / self.0).floor() as i32 } else { SAFE_SLACK + slack - safe }
    }

    /// The least slack that weighs this much.
    pub fn needs(self, weighed: i32) -> i32 {
        (weighed.min(SAFE_SLACK) as f32 * self.0).ceil() as i32 + (weighed - SAFE_SLACK).max(0)
    }
}

/// What a round trip takes from the client to the middle, from there to the exit, and from there to the endpoint.
pub(super) type Parts = [i32; 3];

/// The limits on a circuit's times. Each landmark ends a stage.
#[derive(Debug, Clone, Copy)]
pub(super) struct Stages {
    /// The stage that each of the [`Parts`] is in.
    pub of_part: [usize; 3],
    limits: [(i32, Jitter); 3],
}

impl Stages {
    /// Takes, for each of the [`Parts`], the limit on the stage that it ends, if it ends one. The last always does.
    pub fn new(ends: [Option<i32>; 3], deviations: Deviations) -> Self {
        let mut stages = Self { of_part: [0; 3], limits: Default::default() };
        let (mut stage, mut links) = (0, 0);
        for (part, (more_links, limit)) in [2, 1, 1].into_iter().zip(ends).enumerate() {
            (stages.of_part[part], links) = (stage, links + more_links);
            if let Some(limit) = limit {
                stages.limits[stage] = (limit, deviations.over(links, (stage == 0).into()));
                (stage, links) = (stage + 1, 0);
            }
        }
        stages
    }

    /// The same, with no more than these limits on the first stage and the last.
    pub fn within(mut self, outer: [i32; 2]) -> Self {
        for (stage, most) in [0, self.of_part[2]].into_iter().zip(outer) {
            self.limits[stage].0 = self.limits[stage].0.min(most);
        }
        self
    }

    /// The same under `echo`, which times the first stage twice a round trip, with her turnaround in it.
    pub fn echoed(mut self) -> Self {
        let (limit, jitter) = &mut self.limits[0];
        *limit -= i32::from(ticks(TURNAROUND_US + WORSE_OF_TWO * jitter.deviation_us()));
        self
    }

    /// Each stage's slack, with the jitter that it is weighed against.
    pub fn slacks(&self, parts: Parts) -> impl Iterator<Item = (i32, Jitter)> {
        let mut slacks = self.limits;
        self.of_part.iter().zip(parts).for_each(|(&stage, time)| slacks[stage].0 -= time);
        slacks.into_iter().take(self.of_part[2] + 1)
    }

    /// The weighed slack of the tightest stage.
    pub fn weighed_slack(&self, parts: Parts) -> i32 {
        self.slacks(parts).map(|(slack, jitter)| jitter.weigh(slack)).min().expect("there is a stage")
    }

    /// How much longer each stage could take, and still have this weighed slack.
    pub fn spares(&self, parts: Parts, weighed: i32) -> [i32; 3] {
        let mut spares = [0; 3];
        spares
            .iter_mut()
            .zip(self.slacks(parts))
            .for_each(|(spare, (slack, jitter))| *spare = slack - jitter.needs(weighed));
        spares
    }
}
