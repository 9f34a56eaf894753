//! A receipt's times and limits, under today's rule or under that of releases up to 0.6.0.
//!
//! The log and audits meet both. A client makes only the first.

use alibi_proof::{LegLimits, Reason, Stage, Terms, Timings, Verdict, released};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Times {
    Stages(Timings),
    Released(released::Timings),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Limits {
    Stages(Terms),
    Released(released::Terms),
}

impl From<Timings> for Times {
    fn from(timings: Timings) -> Self {
        Self::Stages(timings)
    }
}

impl Times {
    pub fn rtt_us(&self) -> u32 {
        match self {
            Self::Stages(timings) => timings.rtt_us,
            Self::Released(timings) => timings.rtt_us,
        }
    }

    /// Empty for a released receipt that was timed as a whole.
    pub fn stages(&self) -> &[u32] {
        match self {
            Self::Stages(timings) => &timings.stages,
            Self::Released(timings) => &timings.stages,
        }
    }

    /// The times around the entry leg and the exit leg, which never-twice judges. A released receipt has them only if it
    /// was sent under never-twice.
    pub fn outer(&self) -> Option<[u32; 2]> {
        match self {
            Self::Stages(timings) => Some(timings.outer()),
            Self::Released(timings) => Some([timings.entry_rtt_us?, timings.exit_rtt_us?]),
        }
    }
}

impl Limits {
    /// Times prove nothing under the other rule's limits.
    pub fn judge(&self, times: &Times, lease_age_ms: u32) -> Verdict {
        match (self, times) {
            (Self::Stages(terms), Times::Stages(timings)) => {
                let (timings, lease_age_ms) = super::planted::flatter(terms, *timings, lease_age_ms);
                terms.judge(&timings, lease_age_ms)
            }
            (Self::Released(terms), Times::Released(timings)) => terms.judge(timings, lease_age_ms),
            _ => Verdict::Unproved(Reason::WrongStages),
        }
    }

    pub fn attainable(&self) -> bool {
        match self {
            Self::Stages(terms) => terms.attainable(),
            Self::Released(terms) => terms.attainable(),
        }
    }

    pub fn stages(&self) -> &[Stage] {
        match self {
            Self::Stages(terms) => terms.stages(),
            Self::Released(terms) => terms.stages(),
        }
    }

    /// The never-once limit of a released receipt that was timed as a whole.
    pub fn max_whole_rtt_us(&self) -> Option<u32> {
        match self {
            Self::Stages(_) => None,
            Self::Released(terms) => terms.max_rtt_us(),
        }
    }

    /// Each time that never-once judges, with its limits.
    pub fn timed<'a>(&'a self, times: &'a Times) -> Vec<(&'a Stage, u32)> {
        match (self, times) {
            (Self::Stages(terms), Times::Stages(timings)) => terms.timed(timings).collect(),
            (Self::Released(terms), Times::Released(timings)) => terms.timed(timings).collect(),
            _ => Vec::new(),
        }
    }

    /// Which of those was nearest to its limit or furthest past it, and the microseconds that it had to spare.
    pub fn tightest(&self, times: &Times) -> Option<(usize, i64)> {
        Stage::tightest(self.timed(times).into_iter())
    }

    /// The ways for [`Times::outer`] to meet never-twice, if the policy asks for that.
    pub fn leg_limits(&self) -> Option<&[LegLimits]> {
        match self {
            Self::Stages(terms) => terms.leg_limits(),
            Self::Released(terms) => terms.leg_limits(),
        }
    }
}
