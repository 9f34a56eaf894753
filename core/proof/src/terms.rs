//! The inequalities. Nothing but these and the [released ones](crate::released) makes a [`Verdict::Proved`].

use crate::{
    AtLeast, Borders, Disc, LEASE_MS, LegLimits, MOST_RELAYS, Margin, Policy, Reason, Stage, Timings, Verdict, twice,
};

/// The times that one circuit's round trips must meet under one policy. The client's place is no part of them.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Terms {
    stages: Vec<Stage>,
    /// Present if the policy asks for never-twice.
    legs: Option<Vec<LegLimits>>,
}

impl Terms {
    /// Does all of a circuit's geometry. `anchors` are its landmarks from the client on, and then its endpoint.
    ///
    /// An error is the reason why every round trip on such a circuit is Unproved. Terms that are merely impossible
    /// to meet are no error: see [`Self::attainable`].
    pub fn new(borders: &Borders, policy: &Policy, anchors: &[Disc]) -> Result<Self, Reason> {
        let margin = policy.check()?;
        let &first = anchors.first().filter(|_| anchors.len() <= MOST_RELAYS).ok_or(Reason::PastLimits)?;
        let regions = policy.never_once().then(|| borders.regions(policy)).transpose()?;
        let later = anchors.array_windows().map(|&[from, to]| {
            let detour = regions.as_ref().map(|regions| regions.detour(from.centre, to.centre));
            Stage::between([from, to], borders.distance(from.centre, to.centre), detour, margin)
        });
        let gap = regions.as_ref().map(|regions| regions.gap(first.centre));
        let stages = [Stage::first(first, gap, margin)].into_iter().chain(later).collect();
        let legs = policy.never_twice.then(|| leg_limits(borders, policy, margin, anchors)).transpose()?;
        Ok(Self { stages, legs })
    }

    /// One for each anchor, from the client on.
    pub fn stages(&self) -> &[Stage] {
        &self.stages
    }

    /// Each stage with its time.
    pub fn timed<'a>(&'a self, timings: &'a Timings) -> impl Iterator<Item = (&'a Stage, u32)> {
        self.stages.iter().zip(timings.stages.iter().copied())
    }

    /// The stage that was nearest to its never-once limit or furthest past it, and the microseconds that it had to spare.
    pub fn tightest(&self, timings: &Timings) -> Option<(usize, i64)> {
        Stage::tightest(self.timed(timings))
    }

    /// The first stage that took less time than the discs of its two anchors allow.
    pub fn too_fast(&self, timings: &Timings) -> Option<usize> {
        self.timed(timings).position(|(stage, rtt_us)| rtt_us < stage.least_rtt_us())
    }

    /// The ways to meet never-twice, by rising limit for the first stage and falling limit for the last; any one
    /// suffices. Empty if one country is within reach of both at any speed, and `None` if the policy does not ask for it.
    pub fn leg_limits(&self) -> Option<&[LegLimits]> {
        self.legs.as_deref()
    }

    /// Whether these times of the first and last stages meet never-twice, or it was not asked for.
    pub fn legs_allow(&self, first_us: u32, last_us: u32) -> bool {
        self.leg_limits().is_none_or(|ways| ways.iter().any(|way| way.allow(first_us, last_us)))
    }

    /// Whether any times at all would be Proved.
    pub fn attainable(&self) -> bool {
        let quickest = Vec::from_iter(self.stages.iter().map(Stage::least_rtt_us));
        self.flaw(&Timings::summed(&quickest), 0).is_none()
    }

    /// Judges a round trip that ended when its directory lease was `lease_age_ms` old.
    pub fn judge(&self, timings: &Timings, lease_age_ms: u32) -> Verdict {
        self.flaw(timings, lease_age_ms).map_or(Verdict::Proved, Verdict::Unproved)
    }

    fn flaw(&self, timings: &Timings, lease_age_ms: u32) -> Option<Reason> {
        if timings.stages.len() != self.stages.len() {
            return Some(Reason::WrongStages);
        }
        // This comes before the rest, so that nothing hides the alarm.
        if self.too_fast(timings).is_some() {
            return Some(Reason::TooFast);
        }
        if lease_age_ms > LEASE_MS {
            return Some(Reason::StaleLease);
        }
        self.too_slow(timings)
    }

    /// Why these times are not Proved, if no longer ones would be either.
    pub fn too_slow(&self, timings: &Timings) -> Option<Reason> {
        if self.timed(timings).any(|(stage, rtt_us)| stage.is_too_slow(rtt_us)) {
            return Some(Reason::TooSlow);
        }
        let [first_us, last_us] = timings.outer();
        (!self.legs_allow(first_us, last_us)).then_some(Reason::LegTooSlow)
    }
}

/// The entry leg lies inside the first stage and the exit leg inside the last, so a country that either excludes did not
/// carry both legs. Each excludes it by the same bound as under never-once.
fn leg_limits(borders: &Borders, policy: &Policy, margin: Margin, anchors: &[Disc]) -> Result<Vec<LegLimits>, Reason> {
    let first = anchors[0];
    let alliances = policy.alliances.iter().map(|alliance| borders.union(&alliance.members, &[]));
    let alliances = alliances.collect::<Result<Vec<_>, _>>()?;

    let Some(&ends) = anchors.last_chunk::<2>() else {
        // One stage holds both legs, so it must exclude every country, and with them every alliance.
        let nearest = borders.gaps(first.centre).iter().copied().min();
        let nearest = nearest.and_then(|gap| Stage::first(first, Some(gap), margin).attainable_us());
        return Ok(Vec::from_iter(nearest.map(|rtt_us| LegLimits { entry_rtt_us: rtt_us, exit_rtt_us: rtt_us })));
    };
    let [from, to] = ends.map(|end| end.centre);
    let mut watchers = borders.stage_watchers(first.centre, [from, to]).to_vec();
    watchers.extend(alliances.iter().map(|region| (region.gap(first.centre), region.detour(from, to))));
    Ok(LegLimits::against(watchers, borders, margin, first, ends))
}

impl LegLimits {
    /// The ways to escape some countries or alliances. Each is given as its gap from the `first` anchor, and the detour
    /// through it of the last stage, which has these `ends`.
    pub fn against(
        watchers: Vec<(AtLeast, AtLeast)>,
        borders: &Borders,
        margin: Margin,
        first: Disc,
        ends: [Disc; 2],
    ) -> Vec<Self> {
        let direct = borders.distance(ends[0].centre, ends[1].centre);
        let first_limit = |gap| Stage::first(first, Some(gap), margin).attainable_us();
        let last_limit = |detour| Stage::between(ends, direct, Some(detour), margin).attainable_us();
        twice::frontier(watchers, first_limit, last_limit)
    }
}
