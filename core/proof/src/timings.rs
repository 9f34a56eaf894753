//! What was measured of a round trip.

use serde::de::Error;
use serde::{Deserialize, Serialize};

use crate::MOST_RELAYS;

/// Whose clock timed the first stage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timing {
    /// The client's, which is steady, less the first anchor's hold.
    Own,
    /// The first anchor's alone, with nothing subtracted.
    Echo,
}

impl Timing {
    pub fn name(self) -> &'static str {
        match self {
            Self::Own => "own",
            Self::Echo => "echo",
        }
    }
}

/// A round trip's times, each rounded up and each the worst of its cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timings {
    /// Client to endpoint and back, less the endpoint's hold. Under [`Timing::Echo`] it is the stages' sum. No verdict
    /// rests on it.
    pub rtt_us: u32,
    pub stages: StageTimes,
}

impl Timings {
    /// Times whose whole is their sum.
    pub fn summed(stages_us: &[u32]) -> Self {
        Self { rtt_us: stages_us.iter().copied().fold(0, u32::saturating_add), stages: StageTimes::new(stages_us) }
    }

    /// The first stage's time and the last one's, which never-twice judges.
    pub fn outer(&self) -> [u32; 2] {
        [self.stages[0], self.stages[self.stages.len() - 1]]
    }
}

/// Each stage's time there and back, one for each anchor from the client on. It derefs to a slice, which is never empty.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct StageTimes {
    count: u8,
    times_us: [u32; MOST_RELAYS],
}

impl StageTimes {
    /// There must be from 1 to [`MOST_RELAYS`].
    pub fn new(times_us: &[u32]) -> Self {
        Self::checked(times_us).expect("a circuit has from one to six stages")
    }

    fn checked(some_us: &[u32]) -> Option<Self> {
        let mut times_us = [0; MOST_RELAYS];
        times_us.get_mut(..some_us.len()).filter(|room| !room.is_empty())?.copy_from_slice(some_us);
        Some(Self { count: some_us.len() as u8, times_us })
    }
}

impl std::ops::Deref for StageTimes {
    type Target = [u32];

    fn deref(&self) -> &[u32] {
        &self.times_us[..usize::from(self.count)]
    }
}

impl std::ops::DerefMut for StageTimes {
    fn deref_mut(&mut self) -> &mut [u32] {
        &mut self.times_us[..usize::from(self.count)]
    }
}

impl std::fmt::Debug for StageTimes {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        (**self).fmt(out)
    }
}

impl Serialize for StageTimes {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(to)
    }
}

impl<'de> Deserialize<'de> for StageTimes {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let times_us = smallvec::SmallVec::<[u32; MOST_RELAYS]>::deserialize(from)?;
        Self::checked(&times_us).ok_or_else(|| D::Error::invalid_length(times_us.len(), &"one to six stage times"))
    }
}
