//! A client's word that a stage of her circuit stayed too slow.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// It rests on probes, which get no receipts. It raises alerts and ranks receipts, and no verdict depends on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shift {
    /// The stage whose least time rose the most, counted from the client.
    pub stage: u8,
    /// That least time, before the shift and during it.
    pub before_us: u32,
    pub during_us: u32,
    /// The session's round trips from after the last that this circuit had proved, until the shift was found.
    pub seqs: Range<u64>,
}

impl Shift {
    pub fn rise_us(&self) -> u32 {
        self.during_us.saturating_sub(self.before_us)
    }
}
