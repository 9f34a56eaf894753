//! The rule of releases up to 0.6.0, which trusted the client's position. Their receipts keep their verdicts under it, so
//! no bit of it may change.

use crate::stage::Leg;
use crate::{AtLeast, Borders, Disc, LEASE_MS, LegLimits, Margin, Policy, Reason, Stage, Verdict, twice};

/// A round trip's times, each rounded up and each the worst of its cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Timings {
    /// Client to endpoint and back, less the endpoint's hold.
    pub rtt_us: u32,
    /// Client to entry relay and back. Only never-twice circuits time it.
    pub entry_rtt_us: Option<u32>,
    /// Endpoint to exit relay and back. Only never-twice circuits time it.
    pub exit_rtt_us: Option<u32>,
    pub stages: StageTimes,
}

/// Each stage's time there and back, from the client on. It derefs to a slice, which is empty if no landmark stamped.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum StageTimes {
    #[default]
    None,
    Two([u32; 2]),
    Three([u32; 3]),
}

impl StageTimes {
    /// A single stage is the whole round trip, and has no time of its own. No circuit has more than three.
    pub fn new(times_us: &[u32]) -> Self {
        match *times_us {
            [first, second] => Self::Two([first, second]),
            [first, second, third] => Self::Three([first, second, third]),
            _ => Self::None,
        }
    }
}

impl std::ops::Deref for StageTimes {
    type Target = [u32];

    fn deref(&self) -> &[u32] {
        match self {
            Self::None => &[],
            Self::Two(times_us) => times_us,
            Self::Three(times_us) => times_us,
        }
    }
}

/// A waypoint between a circuit's ends. A volunteer is never one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Landmark {
    pub disc: Disc,
    /// Whether it stamps cells, and so ends a stage.
    pub steady: bool,
}

/// The times that one circuit's round trips must meet under one policy.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Terms {
    /// The circuit as one stage, for a round trip without stage times.
    whole: Stage,
    stages: Vec<Stage>,
    /// Present if the policy asks for never-twice.
    legs: Option<Vec<LegLimits>>,
}

impl Terms {
    pub const MOST_LANDMARKS: usize = 3;

    /// The terms of a circuit in which no landmark ends a stage.
    pub fn new(
        borders: &Borders,
        policy: &Policy,
        client: Disc,
        landmarks: &[Disc],
        endpoint: Disc,
    ) -> Result<Self, Reason> {
        let landmarks: Vec<Landmark> = landmarks.iter().map(|&disc| Landmark { disc, steady: false }).collect();
        Self::staged(borders, policy, client, &landmarks, endpoint)
    }

    /// Does all of a circuit's geometry. `landmarks` are in the circuit's order.
    ///
    /// An error is the reason why every round trip on such a circuit is Unproved. Terms that are merely impossible
    /// to meet are no error: see [`Self::attainable`].
    pub fn staged(
        borders: &Borders,
        policy: &Policy,
        client: Disc,
        landmarks: &[Landmark],
        endpoint: Disc,
    ) -> Result<Self, Reason> {
        let margin = policy.check()?;
        if landmarks.len() > Self::MOST_LANDMARKS {
            return Err(Reason::PastLimits);
        }
        let regions = policy.never_once().then(|| borders.regions(policy)).transpose()?;
        let (mut legs, mut stages, mut from, mut first_leg) = (Vec::new(), Vec::new(), client, 0);
        for &Landmark { disc: to, steady } in landmarks.iter().chain([&Landmark { disc: endpoint, steady: true }]) {
            let detour = regions.as_ref().map(|regions| regions.detour(from.centre, to.centre));
            legs.push(Leg { ends: [from, to], direct: borders.distance(from.centre, to.centre), detour });
            from = to;
            if steady {
                stages.push(Stage::over(&legs[first_leg..], margin));
                first_leg = legs.len();
            }
        }
        let limits = || leg_limits(borders, policy, margin, [client, endpoint]);
        Ok(Self { whole: Stage::over(&legs, margin), stages, legs: policy.never_twice.then(limits).transpose()? })
    }

    /// The shortest whole RTT that the declared positions allow.
    pub fn least_rtt_us(&self) -> u32 {
        self.whole.least_rtt_us()
    }

    /// The longest RTT that proves never-once without stage times (0 if none does), or `None` if the policy forbids
    /// no region.
    pub fn max_rtt_us(&self) -> Option<u32> {
        self.whole.max_rtt_us()
    }

    /// One more than there are steady landmarks, from the client on.
    pub fn stages(&self) -> &[Stage] {
        &self.stages
    }

    /// Each time that never-once judges, with its limits: the stages' if there are any, and otherwise the RTT.
    pub fn timed<'a>(&'a self, timings: &'a Timings) -> impl Iterator<Item = (&'a Stage, u32)> {
        let whole = timings.stages.is_empty().then_some((&self.whole, timings.rtt_us));
        self.stages.iter().zip(timings.stages.iter().copied()).chain(whole)
    }

    /// The stage that was nearest to its never-once limit or furthest past it, and the microseconds that it had to spare.
    pub fn tightest(&self, timings: &Timings) -> Option<(usize, i64)> {
        Stage::tightest(self.timed(timings))
    }

    /// The ways to meet never-twice, by rising entry limit and falling exit limit; any one suffices. Empty if both
    /// ends are in one country, and `None` if the policy does not ask for it.
    pub fn leg_limits(&self) -> Option<&[LegLimits]> {
        self.legs.as_deref()
    }

    /// Whether these leg times meet never-twice, or it was not asked for.
    pub fn legs_allow(&self, entry_rtt_us: u32, exit_rtt_us: u32) -> bool {
        self.leg_limits().is_none_or(|ways| ways.iter().any(|way| way.allow(entry_rtt_us, exit_rtt_us)))
    }

    /// Whether any times at all would be Proved.
    pub fn attainable(&self) -> bool {
        self.stages.iter().all(|stage| !stage.is_too_slow(stage.least_rtt_us())) && self.legs_allow(0, 0)
    }

    /// Judges a round trip that ended when its directory lease was `lease_age_ms` old.
    pub fn judge(&self, timings: &Timings, lease_age_ms: u32) -> Verdict {
        self.flaw(timings, lease_age_ms).map_or(Verdict::Proved, Verdict::Unproved)
    }

    fn flaw(&self, timings: &Timings, lease_age_ms: u32) -> Option<Reason> {
        if !timings.stages.is_empty() && timings.stages.len() != self.stages.len() {
            return Some(Reason::WrongStages);
        }
        // This comes before the rest, so that nothing hides the alarm.
        let too_fast = |(stage, rtt_us): (&Stage, u32)| rtt_us < stage.least_rtt_us();
        if too_fast((&self.whole, timings.rtt_us)) || self.timed(timings).any(too_fast) {
            return Some(Reason::TooFast);
        }
        if lease_age_ms > LEASE_MS {
            return Some(Reason::StaleLease);
        }
        if self.timed(timings).any(|(stage, rtt_us)| stage.is_too_slow(rtt_us)) {
            return Some(Reason::TooSlow);
        }
        match timings.entry_rtt_us.zip(timings.exit_rtt_us) {
            Some((entry_rtt_us, exit_rtt_us)) => {
                (!self.legs_allow(entry_rtt_us, exit_rtt_us)).then_some(Reason::LegTooSlow)
            }
            None => self.legs.is_some().then_some(Reason::MissingLegTime),
        }
    }
}

/// Each end timed a loop on its own leg, which had to go to a country and come back in order to touch it.
fn leg_limits(borders: &Borders, policy: &Policy, margin: Margin, ends: [Disc; 2]) -> Result<Vec<LegLimits>, Reason> {
    let [client, endpoint] = ends.map(|end| end.centre);
    let mut watchers = borders.watchers(client, endpoint).to_vec();
    for alliance in &policy.alliances {
        let region = borders.union(&alliance.members, &[])?;
        watchers.push((region.gap(client), region.gap(endpoint)));
    }
    let limit = |gap: AtLeast, end: Disc| margin.longest_short_of((gap - end.radius()) + (gap - end.radius()));
    Ok(twice::frontier(watchers, |gap| limit(gap, ends[0]), |gap| limit(gap, ends[1])))
}
