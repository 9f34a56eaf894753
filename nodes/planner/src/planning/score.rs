//! The one score of a circuit: the share of its round trips that it risks, by its tightest stage, its landmarks and its length.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use crate::map::{Node, TICK_US, ticks};
use alibi_protocol::advice::{FEWEST_HOPS, LEAST_US};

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
/// A longer circuit is slower and takes more of the network. This puts it after every one of three relays that has
/// [`GOOD_SLACK`], and each relay past the fourth must spare the second share.
const LONG_RISK: (f32, f32) = (0.019, 0.004);
/// The weighed slacks at which circuits are sought, in microseconds. The steps shrink as each comes to matter more.
const LEVELS_US: [i32; 14] =
    [16_000, 10_000, 6_000, 4_400, 3_500, 3_000, 2_400, 1_900, 1_500, 1_200, 900, 650, 400, LEAST_US];

/// No grade asks for more.
pub(super) const MOST_SLACK: i32 = LEVELS_US[0] / TICK_US;
/// Circuits prove even when hosts are busy.
pub(super) const ROOMY_SLACK: i32 = 6_000 / TICK_US;
/// Jitter almost never makes a round trip late.
pub(super) const SAFE_SLACK: i32 = 3_000 / TICK_US;
/// One or two round trips in a hundred are late, which is not worth another relay.
pub(super) const GOOD_SLACK: i32 = 1_900 / TICK_US;
/// It is worth a gamble on links that nobody has measured.
pub(super) const FAIR_SLACK: i32 = 1_200 / TICK_US;
pub(super) const LEAST_LONG_SLACK: i32 = 900 / TICK_US;
pub(super) const LEAST_SLACK: i32 = LEAST_US / TICK_US;

/// How a circuit's relays lie about its first anchor.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Class {
    /// The volunteers before it, and the relays after it.
    pub head: usize,
    pub tail: usize,
    /// The volunteers in the second stage, if only so many will do.
    pub second: Option<usize>,
    risk: f32,
}

impl Class {
    pub const DIRECT: Self = Self { head: 3, tail: 0, second: None, risk: 0.0 };
    pub const ONLY_EXIT: Self = Self { head: 2, tail: 0, second: None, risk: 1.1 * LANDMARK_RISK };
    /// A landmark in the middle sees neither end, so it comes before one at the exit.
    pub const ALL: [Self; 7] = [
        Self::DIRECT,
        Self { head: 1, tail: 1, second: Some(1), risk: LANDMARK_RISK },
        Self::ONLY_EXIT,
        Self { head: 1, tail: 1, second: Some(0), risk: 2.1 * LANDMARK_RISK },
        Self::long(2),
        Self::long(3),
        Self::long(4),
    ];
    /// Those with two landmarks or more.
    pub const SEVERAL: &[Self] = Self::ALL.split_at(3).1;

    /// Nobody times a link between two volunteers beforehand, so a second one in the first stage would be no surer.
    const fn long(tail: usize) -> Self {
        Self { head: 1, tail, second: None, risk: LONG_RISK.0 + LONG_RISK.1 * (tail - 2) as f32 }
    }

    /// The weighed slacks that its grades may ask for. A long circuit with less is often tight in several stages at once.
    pub fn slacks(self) -> RangeInclusive<i32> {
        if self.relays() > FEWEST_HOPS { LEAST_LONG_SLACK..=ROOMY_SLACK } else { LEAST_SLACK..=MOST_SLACK }
    }

    pub fn relays(self) -> usize {
        self.head + usize::from(self != Self::DIRECT) + self.tail
    }

    pub fn number(self) -> usize {
        Self::ALL.iter().position(|class| *class == self).expect("every class is listed")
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
pub(super) static GRADES: LazyLock<Vec<Grade>> = LazyLock::new(|| grades(0.0));
/// Under `echo` each question crosses her whole first stage, and her reply waits for it. So where relays are many, a circuit whose
/// second relay is no landmark comes after one whose is.
pub(super) static ECHO_GRADES: LazyLock<Vec<Grade>> = LazyLock::new(|| grades(2.5 * LANDMARK_RISK));

fn grades(long_first_risk: f32) -> Vec<Grade> {
    let first_risk = |class: Class| if class.head > 1 { long_first_risk } else { 0.0 };
    let grade = |class: Class, slack| Grade { class, slack, risk: class.risk + first_risk(class) + risk(slack) };
    let grades = LEVELS_US.iter().flat_map(|level_us| Class::ALL.map(|class| grade(class, level_us / TICK_US)));
    let mut grades = Vec::from_iter(grades.filter(|grade| grade.class.slacks().contains(&grade.slack)));
    grades.sort_by(|a, b| a.risk.total_cmp(&b.risk));
    grades
}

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
    pub fn over(self, links: usize, own: usize) -> Jitter {
        let ratio = (links as f32 * self.link_us.powi(2) + own as f32 * self.own_us.powi(2)).sqrt() / USUAL_JITTER_US;
        Jitter { ratio, safe: rounded_up(SAFE_SLACK as f32 * ratio) }
    }
}

/// The jitter of a stage, beside the usual. Slack past [`SAFE_SLACK`] is for stalls, which are alike
/// everywhere, so that part is not weighed. Nor is a time by which a stage is late.
#[derive(Debug, Clone, Copy)]
pub(super) struct Jitter {
    ratio: f32,
    /// The slack that weighs [`SAFE_SLACK`].
    safe: i32,
}

/// Without the call to the C library that `ceil` makes on older processors.
fn rounded_up(number: f32) -> i32 {
    number as i32 + i32::from((number as i32 as f32) < number)
}

impl Jitter {
    /// What `echo` takes from a first stage, which it times twice a round trip, with her turnaround in it.
    pub fn echo_cost(self) -> i32 {
        ticks(TURNAROUND_US + WORSE_OF_TWO * self.ratio * USUAL_JITTER_US).into()
    }

    pub fn weigh(self, slack: i32) -> i32 {
        let Self { ratio, safe } = self;
        match slack {
            ..0 => slack,
            _ if slack < safe => (slack as f32 / ratio) as i32,
            _ => SAFE_SLACK + slack - safe,
        }
    }

    /// The least slack that weighs this much.
    pub fn needs(self, weighed: i32) -> i32 {
        rounded_up(weighed.min(SAFE_SLACK) as f32 * self.ratio) + (weighed - SAFE_SLACK).max(0)
    }
}

/// The part of a circuit that ends at an anchor, and begins at the one before or at the client.
#[derive(Debug, Clone, Copy)]
pub(super) struct Stage<'a> {
    pub to: &'a Node,
    pub volunteers: usize,
    /// Until its volunteers are drawn, the least that any would take.
    pub time: i32,
    pub limit: i32,
    pub jitter: Jitter,
}

impl Stage<'_> {
    pub fn weighed_slack(&self) -> i32 {
        self.jitter.weigh(self.limit - self.time)
    }

    /// How much longer it could take, and still have this weighed slack.
    pub fn spare(&self, weighed: i32) -> i32 {
        self.limit - self.time - self.jitter.needs(weighed)
    }
}
