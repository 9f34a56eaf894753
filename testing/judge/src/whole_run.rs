//! The counts that say how hard a run tried for a false proof.

use std::fmt;

use serde::{Deserialize, Serialize};

/// They include the warm-up, and each attempt at an offer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeRun {
    #[serde(rename = "sent_in_whole_run")]
    pub sent: u64,
    /// Those whose payload truly broke its policy.
    pub detoured: u64,
    /// Those whose receipts have stage times, and of these, the Proved and the detoured.
    pub staged: u64,
    pub staged_proved: u64,
    pub staged_detoured: u64,
    pub receipts_checked: u64,
    pub false_proofs: u64,
}

impl std::ops::AddAssign for WholeRun {
    fn add_assign(&mut self, more: Self) {
        self.sent += more.sent;
        self.detoured += more.detoured;
        self.staged += more.staged;
        self.staged_proved += more.staged_proved;
        self.staged_detoured += more.staged_detoured;
        self.receipts_checked += more.receipts_checked;
        self.false_proofs += more.false_proofs;
    }
}

impl fmt::Display for WholeRun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sent, detoured, staged, staged_proved, staged_detoured, false_proofs, .. } = self;
        write!(f, "{sent} sent, {detoured} detoured; {staged} staged, of them {staged_proved} Proved and ")?;
        write!(f, "{staged_detoured} detoured; {false_proofs} false proofs")
    }
}
