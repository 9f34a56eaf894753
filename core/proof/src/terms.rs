//! The inequalities. Nothing else makes a [`Verdict::Proved`].

use alibi_base::planted::{Fault, planted};
use serde::{Deserialize, Serialize};

use crate::{AtLeast, Borders, Disc, LEASE_MS, LegLimits, Policy, Reason, Timings, Verdict, twice};

/// The times that one circuit's round trips must meet under one policy.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    least_rtt_us: u32,
    /// The first time that is too slow for never-once, if the policy asks for that.
    too_slow_us: Option<u32>,
    /// Present if the policy asks for never-twice.
    legs: Option<Vec<LegLimits>>,
}

impl Terms {
    pub const MOST_LANDMARKS: usize = 3;

    /// Does all of a circuit's geometry. `landmarks` are in the circuit's order; a volunteer is never one of them.
    ///
    /// An error is the reason why every round trip on such a circuit is Unproved. Terms that are merely impossible
    /// to meet are no error: see [`Self::attainable`].
    pub fn new(
        borders: &Borders,
        policy: &Policy,
        client: Disc,
        landmarks: &[Disc],
        endpoint: Disc,
    ) -> Result<Self, Reason> {
        let margin = policy.check()?;
        if landmarks.len() > Self::MOST_LANDMARKS {
            return Err(Reason::PastLimits);
        }
        let waypoints = [&[client], landmarks, &[endpoint]].concat();
        let legs = || waypoints.windows(2).map(|leg| (leg[0], leg[1]));
        // Each leg is travelled twice, and each time either of its ends may be nearer by its radius.
        let less_radii = |length: AtLeast| {
            legs().fold(length, |rest, (from, to)| rest - from.radius() - from.radius() - to.radius() - to.radius())
        };
        let first_reaching = |length| margin.longest_short_of(length).map_or(0, |time_us| time_us.saturating_add(1));

        let direct: Vec<AtLeast> = legs().map(|(from, to)| borders.distance(from.centre, to.centre)).collect();
        let straight: AtLeast = direct.iter().copied().sum();
        let too_slow_us = if policy.never_once() {
            let regions = borders.regions(policy)?;
            let detours = legs().enumerate().map(|(detoured, (from, to))| {
                let others = direct.iter().enumerate().filter(|&(leg, _)| leg != detoured).map(|(_, &length)| length);
                regions.detour(from.centre, to.centre) + others.sum()
            });
            let detour = detours.min().expect("there is a leg");
            // A packet can detour one way and come straight back, so the detour counts once.
            let other_way = if planted(Fault::DoubledDetour) { detour } else { straight };
            let too_slow_us = first_reaching(less_radii(detour + other_way));
            Some(if planted(Fault::RoundedUp) { too_slow_us.next_multiple_of(5_000) } else { too_slow_us })
        } else {
            None
        };
        let frontier = || twice::frontier(borders, &policy.alliances, margin, [client, endpoint]);
        Ok(Self {
            least_rtt_us: first_reaching(less_radii(straight + straight)),
            too_slow_us,
            legs: policy.never_twice.then(frontier).transpose()?,
        })
    }

    /// The shortest RTT that the declared positions allow. Anything faster shows that one of them is wrong.
    pub fn least_rtt_us(&self) -> u32 {
        self.least_rtt_us
    }

    /// The longest RTT under the never-once bound (0 if none is), or `None` if the policy forbids no region.
    pub fn max_rtt_us(&self) -> Option<u32> {
        self.too_slow_us.map(|time_us| time_us.saturating_sub(1))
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
        self.too_slow_us.is_none_or(|too_slow_us| self.least_rtt_us < too_slow_us) && self.legs_allow(0, 0)
    }

    /// Judges a round trip that ended when its directory lease was `lease_age_ms` old.
    pub fn judge(&self, timings: &Timings, lease_age_ms: u32) -> Verdict {
        self.flaw(timings, lease_age_ms).map_or(Verdict::Proved, Verdict::Unproved)
    }

    fn flaw(&self, timings: &Timings, lease_age_ms: u32) -> Option<Reason> {
        // This comes first, so that nothing hides the alarm.
        if timings.rtt_us < self.least_rtt_us {
            return Some(Reason::TooFast);
        }
        if lease_age_ms > LEASE_MS && !planted(Fault::IgnoreLease) {
            return Some(Reason::StaleLease);
        }
        if self.too_slow_us.is_some_and(|too_slow_us| timings.rtt_us >= too_slow_us) {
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
