//! The last few samples of a noisy time.

const KEPT: usize = 5;

/// Newest first.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Recent {
    samples: [f32; KEPT],
    count: u8,
}

impl Recent {
    pub fn push(&mut self, sample: f32) {
        self.samples.rotate_right(1);
        self.samples[0] = sample;
        self.count = (self.count + 1).min(KEPT as u8);
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The least of the newest few, or of all there are.
    pub fn least_of(&self, newest: usize) -> f32 {
        self.samples[..newest.min(self.count.into())].iter().copied().reduce(f32::min).unwrap_or(0.0)
    }

    /// How far the mean of a link's times lies above [`Self::steady`], given the usual jitter and this many samples.
    pub fn unseen_jitter_us(&self) -> f32 {
        [0.0, 0.0, 150.0, 200.0, 100.0, 150.0][usize::from(self.count)]
    }

    pub fn least(&self) -> f32 {
        self.least_of(KEPT)
    }

    /// Noise and hostile relays mostly add time, so the truth is near the least. Taking the second least, once there
    /// are four, also ignores one sample from a relay that is nearer than it claims.
    pub fn steady(&self) -> f32 {
        let mut sorted = self.samples;
        sorted[..self.count.into()].sort_unstable_by(f32::total_cmp);
        sorted[usize::from(self.count >= 4)]
    }
}
