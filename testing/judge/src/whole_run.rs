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
    /// Those with a Proved receipt.
    #[serde(rename = "proved_in_whole_run")]
    pub proved: u64,
    /// The same three, for virtual clients alone.
    pub echo_sent: u64,
    pub echo_detoured: u64,
    pub echo_proved: u64,
    /// The pieces of uploads that truly crossed a forbidden country, and the keys that left for any piece.
    pub pieces_detoured: u64,
    pub keys_sent: u64,
    pub receipts_checked: u64,
    pub false_proofs: u64,
}

impl std::ops::AddAssign for WholeRun {
    fn add_assign(&mut self, more: Self) {
        self.sent += more.sent;
        self.detoured += more.detoured;
        self.proved += more.proved;
        self.echo_sent += more.echo_sent;
        self.echo_detoured += more.echo_detoured;
        self.echo_proved += more.echo_proved;
        self.pieces_detoured += more.pieces_detoured;
        self.keys_sent += more.keys_sent;
        self.receipts_checked += more.receipts_checked;
        self.false_proofs += more.false_proofs;
    }
}

impl fmt::Display for WholeRun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sent, detoured, proved, echo_sent, echo_detoured, echo_proved, false_proofs, .. } = self;
        write!(f, "{sent} sent, {detoured} detoured, {proved} Proved; by echo {echo_sent} sent, ")?;
        write!(f, "{echo_detoured} detoured, {echo_proved} Proved; ")?;
        write!(f, "{} pieces detoured, {} keys sent; {false_proofs} false proofs", self.pieces_detoured, self.keys_sent)
    }
}
