//! Whether a client sends on without waiting for her receipts, and so whether claims can expect a cell to ride on.

use std::time::Duration;

use alibi_base::Stamp;

/// She is taken to wait for her receipts once this many offers in a row have each found every receipt saved.
const AWAITED: u8 = 16;
/// She is taken to have stopped after so many of her usual gaps. Offers at random times leave 2% of gaps that long.
const GAPS_TO_STOP: u32 = 4;
/// A longer gap is a pause, which says nothing of her rate.
const LONGEST_GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Rhythm {
    /// The offers for which she is still taken not to wait.
    unawaited: u8,
    /// `None` if it was a stream's, whose cells have no room to spare.
    last_offer: Option<Stamp>,
    usual_gap: Duration,
}

impl Rhythm {
    /// Takes word of an offer, and whether an earlier one still lacks its receipt.
    pub fn offered(&mut self, is_message: bool, overlaps: bool, now: Stamp) {
        self.unawaited = if overlaps { AWAITED } else { self.unawaited.saturating_sub(1) };
        let gap =
            std::mem::replace(&mut self.last_offer, is_message.then_some(now)).map(|last| now.at_most_since(last));
        if let Some(gap) = gap.filter(|gap| *gap < LONGEST_GAP) {
            self.usual_gap = (self.usual_gap * 7 + gap) / 8;
        }
    }

    pub fn awaits_receipts(&self) -> bool {
        self.unawaited == 0
    }

    /// Until when another offer is worth waiting for. `None` if it may be waiting for the last one's receipt.
    /// While packets `are_scarce`, any chance of one is.
    pub fn expects_offer_until(&self, are_scarce: bool) -> Option<Stamp> {
        let last = self.last_offer.filter(|_| !self.awaits_receipts())?;
        match are_scarce {
            true => Some(last + GAPS_TO_STOP * LONGEST_GAP),
            false => (self.unawaited == AWAITED).then(|| last + GAPS_TO_STOP * self.usual_gap),
        }
    }
}
