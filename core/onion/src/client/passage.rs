//! How a round trip's cells got through, for pacing. It mixes two clocks, and no proof rests on it.

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Passage {
    /// Those of its request, and those of its reply.
    pub ways: [Crossing; 2],
}

/// The cells of one direction, in microseconds. Their delays include the difference between the two clocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Crossing {
    /// When the first left, and the last came.
    pub left_us: u64,
    pub came_us: u64,
    pub least_us: i64,
    /// The cells that are known to have arrived at the first try.
    pub arrived: u32,
}

impl Crossing {
    pub(super) fn note(&mut self, left_us: u64, came_us: u64) {
        let delay_us = came_us.wrapping_sub(left_us).cast_signed();
        if self.came_us == 0 {
            (self.left_us, self.least_us) = (left_us, delay_us);
        }
        (self.left_us, self.came_us) = (self.left_us.min(left_us), self.came_us.max(came_us));
        self.least_us = self.least_us.min(delay_us);
    }
}

impl Passage {
    /// In the direction that had more.
    pub fn arrived(&self) -> u32 {
        self.ways[0].arrived.max(self.ways[1].arrived)
    }
}
