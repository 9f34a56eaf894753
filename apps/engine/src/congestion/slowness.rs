//! Leaving a circuit that has turned slow, although it still proves.
//!
//! With ample slack, a relay can hold up every reply and never spoil a proof, so nothing else would move the client or
//! tell the planners. She leaves only for a standby that is still quick, since a queue on both is no fault of either.

use alibi_base::Stamp;

/// An answer is slow if it is this much later than the circuit's quickest, as one in seven is on a mobile link. Her own
/// jitter is left out of it, since an entry's delay comes to pass for that.
const SLOW_US: u32 = 16_000;
/// A circuit is slow if three quarters of its latest answers were. She looks at more of them with each circuit that she
/// leaves, lest a bad link of her own have her leave them all.
const LATEST: [u32; 4] = [8, 16, 32, 64];

#[derive(Debug, Default)]
pub struct Slowness {
    /// A bit for each answer that was slow, the latest lowest.
    answers: u64,
    /// When it was found to be slow.
    pub since: Option<Stamp>,
}

impl Slowness {
    pub fn note(&mut self, over_least_us: u32) {
        self.answers = self.answers << 1 | u64::from(over_least_us > SLOW_US);
    }

    /// `left` are the circuits that she has left for being slow.
    pub fn is_slow(&self, left: usize) -> bool {
        let latest = LATEST[left.min(LATEST.len() - 1)];
        self.slow_among(latest) >= latest * 3 / 4
    }

    pub fn was_last_slow(&self) -> bool {
        self.slow_among(1) > 0
    }

    fn slow_among(&self, latest: u32) -> u32 {
        (self.answers << (u64::BITS - latest)).count_ones()
    }
}
