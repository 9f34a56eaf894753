//! Whether a client sends on without waiting for her receipts, and so whether claims can expect a cell to ride on.

use std::time::Duration;

use alibi_base::Stamp;

/// She is taken to wait for her receipts once this many offers in a row have each found every receipt saved.
const AWAITED: u8 = 16;
/// She is taken to have stopped after a gap this long.
const LONGEST_GAP: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Rhythm {
    /// The offers for which she is still taken not to wait.
    unawaited: u8,
    /// `None` if it was a stream's, whose cells have no room to spare.
    last_offer: Option<Stamp>,
}

impl Rhythm {
    /// Takes word of an offer, and whether an earlier one still lacks its receipt.
    pub fn offered(&mut self, is_message: bool, overlaps: bool, now: Stamp) {
        self.unawaited = if overlaps { AWAITED } else { self.unawaited.saturating_sub(1) };
        self.last_offer = is_message.then_some(now);
    }

    pub fn awaits_receipts(&self) -> bool {
        self.unawaited == 0
    }

    /// Whether another message may well come before she wants the last one's receipt.
    pub fn sends_on(&self, now: Stamp) -> bool {
        !self.awaits_receipts() && self.last_offer.is_some_and(|last| now < last + LONGEST_GAP)
    }
}
