//! What the log has of the sessions in which a reporter has tried to send one item.

use serde::{Deserialize, Serialize};

use crate::receipts::Day;

/// The default is that there were none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempts {
    pub sessions: u64,
    /// Those with no closing count, which may have sent any amount.
    pub unclosed: u64,
    /// Round trips. A missing one is within its session's count, and has no receipt.
    pub proved: u64,
    pub unproved: u64,
    pub missing: u64,
    /// Some of their records were pruned, or were too many to count.
    pub is_partial: bool,
    /// The last day of which a restore may have lost records, and so whole sessions.
    pub lost_until: Option<Day>,
}
