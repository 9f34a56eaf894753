//! Which detours a proof rules out: those in fibre, or those at any speed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Policy;

/// With this margin, the speed that a proof allows for is just over that of light in a vacuum.
const ANY_SPEED_MARGIN_PPM: u32 = 450_000;

/// The weaker first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Speed {
    /// A detour by radio, satellite or hollow-core fibre might have been quick enough.
    #[default]
    InFibre,
    AtAnySpeed,
}

impl Policy {
    /// The policy that a round trip's times must prove, for this one to hold [at any speed](Speed::AtAnySpeed).
    #[must_use]
    pub fn at_any_speed(&self) -> Self {
        Self { margin_ppm: ANY_SPEED_MARGIN_PPM, ..self.clone() }
    }
}

/// The words that follow "Proved".
impl fmt::Display for Speed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::InFibre => "in fibre",
            Self::AtAnySpeed => "at any speed",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_faster_than_the_speed_that_the_wider_margin_allows_for() {
        assert!(u64::from(crate::SPEED_M_PER_S) * u64::from(1_000_000 + ANY_SPEED_MARGIN_PPM) > 299_792_458_000_000);
    }
}
