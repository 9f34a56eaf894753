//! What one receipt shows of the policy that an editor asks for, under the newest borders.

use std::sync::Arc;

use alibi_proof::{Borders, LegLimits, NARROW_US, Policy, Reason, Speed, Timing, Verdict};
use alibi_records::receipts::{Basis, Circuit, Circuits, Claim, Limits, Times};
use serde::{Deserialize, Serialize};

/// The kinds of Unproved round trip, worst first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Miss {
    Long,
    /// Something that the times rest on was wrong or stale: an anchor's place, a clock, a lease.
    Doubtful,
    Lost,
    Narrow,
}

impl Miss {
    pub const ALL: [Self; 4] = [Self::Long, Self::Doubtful, Self::Lost, Self::Narrow];

    /// As it is typed.
    pub fn name(self) -> &'static str {
        match self {
            Self::Long => "long",
            Self::Doubtful => "doubtful",
            Self::Lost => "lost",
            Self::Narrow => "narrow",
        }
    }

    pub fn title(self) -> &'static str {
        match self {
            Self::Long => "Long delays",
            Self::Doubtful => "Doubtful places or times",
            Self::Lost => "Lost cells",
            Self::Narrow => "Narrow misses",
        }
    }
}

/// Worst first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Outcome {
    /// Its proof rests on an anchor that the operator has disowned.
    Disowned,
    /// Its reporter waived some of the policy that it is held to.
    Waived,
    /// It was sent under another policy, and its circuit or its times cannot prove the one asked for.
    WeakerPolicy,
    /// It rests on its reporter's clock, and the editor requires `echo`.
    OwnClock,
    /// It was Proved under a border set that lacked some land, and the newest would not prove it.
    OldBorders,
    Missed(Miss),
    /// It was Proved under another policy, and its times prove the one asked for too.
    Rechecked,
    Proved,
}

impl Outcome {
    pub fn name(self) -> &'static str {
        match self {
            Self::Disowned => "Disowned anchor",
            Self::Waived => "Waived",
            Self::WeakerPolicy => "Weaker policy",
            Self::OwnClock => "Own clock",
            Self::OldBorders => "Old borders",
            Self::Missed(Miss::Long) => "Long delay",
            Self::Missed(Miss::Doubtful) => "Doubtful",
            Self::Missed(Miss::Lost) => "Lost cell",
            Self::Missed(Miss::Narrow) => "Narrow miss",
            Self::Rechecked => "Proved again",
            Self::Proved => "Proved",
        }
    }

    pub fn holds(self) -> bool {
        matches!(self, Self::Rechecked | Self::Proved)
    }
}

/// Holds receipts to one policy, or with none each to its own.
pub struct Assessor {
    asked: Option<Policy>,
    requires_echo: bool,
    geometry: Circuits,
}

/// Whether a waiver fails an audit. With no policy asked, that is what its reporter wanted, and not only what she could prove.
pub(crate) fn waiver_fails(waived: &alibi_proof::Waiver, asked: Option<&Policy>) -> bool {
    !waived.is_empty() && asked.is_none_or(|asked| !waived.within(asked).is_empty())
}

impl Assessor {
    pub fn new(asked: Option<Policy>, requires_echo: bool) -> Self {
        Self { asked, requires_echo, geometry: Circuits::default() }
    }

    /// The policy that this circuit's receipts are held to.
    pub fn policy<'a>(&'a self, circuit: &'a Circuit) -> &'a Policy {
        self.asked.as_ref().unwrap_or(&circuit.context().policy)
    }

    /// That policy's terms on this circuit.
    pub fn terms(&self, circuit: &Circuit) -> Option<Arc<Limits>> {
        match &self.asked {
            Some(asked) if *asked != circuit.context().policy => {
                self.geometry.terms(circuit.context(), Borders::current(), asked).ok()
            }
            _ => circuit.newest_terms().cloned(),
        }
    }

    /// The speed that a receipt which holds rules out, under that policy.
    pub fn speed(&self, circuit: &Circuit, claim: &Claim) -> Speed {
        match self.asked.as_ref().filter(|asked| **asked != circuit.context().policy) {
            None => circuit.speed(claim),
            Some(asked) => {
                let terms = self.geometry.terms(circuit.context(), Borders::current(), &asked.at_any_speed());
                Limits::speed(terms.as_deref().ok(), claim.measured.ok())
            }
        }
    }

    /// `logged` must have been rechecked. Also gives the microseconds by which the round trip was late, if it was.
    pub fn assess(&self, circuit: &Circuit, claim: &Claim, logged: Verdict, is_disowned: bool) -> (Outcome, i64) {
        if is_disowned && logged.is_proved() {
            return (Outcome::Disowned, 0);
        }
        if waiver_fails(&circuit.context().session.waived, self.asked.as_ref()) {
            return (Outcome::Waived, 0);
        }
        if self.requires_echo && !matches!(circuit.context().basis, Basis::Stages { timing: Timing::Echo, .. }) {
            return (Outcome::OwnClock, 0);
        }
        let own = &circuit.context().policy;
        let covered = self.asked.as_ref().is_none_or(|asked| own.covers(asked));
        let outdated = logged.is_proved() && circuit.rests_on_old_borders(claim);
        if logged.is_proved() && covered && !outdated {
            return (Outcome::Proved, 0);
        }
        let terms = self.terms(circuit);
        let timed = terms.as_deref().zip(claim.measured.ok());
        let late_us = timed.map_or(0, |(terms, times)| late_us(terms, &times));
        // The released rule timed the legs only if the reporter had asked for never-twice.
        let lacks_legs = circuit.context().position().is_some() && self.policy(circuit).never_twice && !own.never_twice;
        let could_prove = terms.as_deref().is_some_and(Limits::attainable) && !lacks_legs;
        let proves = |(terms, times): (&Limits, Times)| terms.judge(&times, claim.lease_age_ms).is_proved();
        let outcome = match logged.reason() {
            None if outdated => Outcome::OldBorders,
            None if timed.is_some_and(proves) => Outcome::Rechecked,
            None => Outcome::WeakerPolicy,
            Some(_) if !could_prove && !covered => Outcome::WeakerPolicy,
            Some(_) if !could_prove || is_disowned => Outcome::Missed(Miss::Doubtful),
            // Only where all that the times rest on is sound do they say how far it went.
            Some(Reason::TooSlow | Reason::LegTooSlow | Reason::OldBorders) if timed.is_some() => {
                Outcome::Missed(if late_us > NARROW_US { Miss::Long } else { Miss::Narrow })
            }
            Some(Reason::LostCell | Reason::TimedOut | Reason::MissingLegTime) => {
                Outcome::Missed(if late_us > NARROW_US { Miss::Long } else { Miss::Lost })
            }
            Some(_) => Outcome::Missed(Miss::Doubtful),
        };
        (outcome, late_us)
    }
}

/// How much sooner its latest stage would have had to be.
fn late_us(terms: &Limits, times: &Times) -> i64 {
    let once = terms.tightest(times).map_or(0, |(_, spare_us)| -spare_us);
    let twice = times.outer().and_then(|[entry_us, exit_us]| {
        let over =
            |way: &LegLimits| entry_us.saturating_sub(way.entry_rtt_us).max(exit_us.saturating_sub(way.exit_rtt_us));
        terms.leg_limits()?.iter().map(over).min()
    });
    once.max(twice.unwrap_or(0).into())
}
