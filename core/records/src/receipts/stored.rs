//! The encodings of what clients sign. Every released value keeps its bytes.

use alibi_proof::{Reason, StageTimes, Timings};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What a claim measured. Each variant with times begins with the RTT and the two legs' times.
#[derive(Serialize, Deserialize)]
pub enum Measured {
    Whole(u32, Option<u32>, Option<u32>),
    Untimed(Reason),
    TwoStages(u32, Option<u32>, Option<u32>, [u32; 2]),
    ThreeStages(u32, Option<u32>, Option<u32>, [u32; 3]),
}

impl Measured {
    pub fn serialize<S: Serializer>(measured: &Result<Timings, Reason>, to: S) -> Result<S::Ok, S::Error> {
        let stored = match *measured {
            Err(reason) => Self::Untimed(reason),
            Ok(Timings { rtt_us, entry_rtt_us: entry, exit_rtt_us: exit, stages }) => match stages {
                StageTimes::None => Self::Whole(rtt_us, entry, exit),
                StageTimes::Two(times) => Self::TwoStages(rtt_us, entry, exit, times),
                StageTimes::Three(times) => Self::ThreeStages(rtt_us, entry, exit, times),
            },
        };
        Serialize::serialize(&stored, to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Result<Timings, Reason>, D::Error> {
        let (rtt_us, entry_rtt_us, exit_rtt_us, stages) = match Deserialize::deserialize(from)? {
            Self::Untimed(reason) => return Ok(Err(reason)),
            Self::Whole(rtt_us, entry, exit) => (rtt_us, entry, exit, StageTimes::None),
            Self::TwoStages(rtt_us, entry, exit, times) => (rtt_us, entry, exit, StageTimes::Two(times)),
            Self::ThreeStages(rtt_us, entry, exit, times) => (rtt_us, entry, exit, StageTimes::Three(times)),
        };
        Ok(Ok(Timings { rtt_us, entry_rtt_us, exit_rtt_us, stages }))
    }
}
