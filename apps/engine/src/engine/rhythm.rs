//! How a client's offers follow each other, and so what can expect a later cell to ride on.

use std::time::Duration;

use alibi_base::Stamp;

/// She is taken to wait for her receipts once this many offers in a row have each found every receipt saved.
const AWAITED: u8 = 16;
/// She is taken to have stopped after a gap this long.
const LONGEST_GAP: Duration = Duration::from_secs(20);
/// An offer that comes this soon after a verdict may have waited for it.
const PROMPTED: Duration = Duration::from_millis(5);
/// She is taken not to wait for her verdicts from the first score, and it rises to the second.
const HEEDLESS: [u8; 2] = [3, 8];
/// A verdict waits for so many of her usual gaps, up to this long. One that waits in vain costs as many packets as another
/// saves, so none waits unless her usual gap is shorter.
const VERDICT_WAITS: (u32, Duration) = (5, Duration::from_millis(900));
/// Claims ride in the last so many of her usual gaps, within these times. That finds them a request, and their notice a reply.
/// Any sooner would only take more signatures. See `journal/one-schedule.md`.
const RIDING: (u32, [Duration; 2]) = (4, [Duration::from_millis(400), Duration::from_millis(800)]);

#[derive(Default)]
pub struct Rhythm {
    /// The offers for which she is still taken not to wait for receipts.
    unawaited: u8,
    /// It rises with each offer that did not wait for a verdict, and falls with each that may have.
    heedless: u8,
    last_verdict: Stamp,
    /// `None` if it was a stream's, whose cells have no room to spare.
    last_offer: Option<Stamp>,
    usual_gap: Option<Duration>,
}

/// What an offer found of the round trips before it.
#[derive(Clone, Copy)]
pub struct Overlap {
    pub lacks_reply: bool,
    /// One that has its reply.
    pub lacks_verdict: bool,
}

impl Rhythm {
    pub fn offered(&mut self, is_message: bool, overlap: Overlap, lacks_receipt: bool, now: Stamp) {
        let overlaps = overlap.lacks_verdict || lacks_receipt;
        self.unawaited = if overlaps { AWAITED } else { self.unawaited.saturating_sub(1) };
        self.heedless = match overlap.lacks_reply || overlap.lacks_verdict {
            _ if now < self.last_verdict + PROMPTED => self.heedless.saturating_sub(4),
            true => HEEDLESS[1].min(self.heedless + 2),
            false => self.heedless.saturating_sub(1),
        };
        let gap = self.last_offer.map(|last| now.at_least_since(last).min(LONGEST_GAP));
        self.usual_gap = gap.map(|gap| (self.usual_gap.unwrap_or(gap) * 7 + gap) / 8);
        self.last_offer = is_message.then_some(now);
    }

    pub fn judged(&mut self, now: Stamp) {
        self.last_verdict = now;
    }

    pub fn awaits_receipts(&self) -> bool {
        self.unawaited == 0
    }

    /// Whether another message may well come before she wants the last one's receipt.
    pub fn sends_on(&self, now: Stamp) -> bool {
        !self.awaits_receipts() && self.last_offer.is_some_and(|last| now < last + LONGEST_GAP)
    }

    /// For how much of their `gathering` claims ride. If few requests are likely in that time, one run should take them all.
    pub fn riding(&self, gathering: Duration) -> Duration {
        let (gaps, [least, most]) = RIDING;
        self.usual_gap.filter(|gap| *gap < gathering * 2 / 5).map_or(least, |gap| (gap * gaps).clamp(least, most))
    }

    /// Under `echo`, how long a verdict may wait for the next request's cue to bring it.
    pub fn verdict_wait(&self) -> Duration {
        let (gaps, longest) = VERDICT_WAITS;
        let gap =
            self.usual_gap.filter(|gap| *gap < longest && self.heedless >= HEEDLESS[0] && !self.awaits_receipts());
        gap.map_or(Duration::ZERO, |gap| longest.min(gap * gaps))
    }
}
