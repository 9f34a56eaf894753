//! How much the network's links jitter, as the anchors' times to each other show. No volunteer can sway it.

/// The standard deviation of a link's RTT: on quiet links, which is assumed at first, and the most that is believed.
const LEAST_US: f32 = 283.0;
const MOST_US: f32 = 3_000.0;
/// Half of the steps from one time to the next are shorter than this many deviations.
const MEDIAN_STEP: f32 = 0.81;
/// What one step moves the estimate by. A stall counts for no more than any other long step.
const NUDGE: f32 = 1.002;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Spread {
    pub deviation_us: f32,
}

impl Default for Spread {
    fn default() -> Self {
        Self { deviation_us: LEAST_US }
    }
}

impl Spread {
    /// Takes the difference between two times of one link.
    pub fn step(&mut self, step_us: f32) {
        let nudge = if step_us.abs() > MEDIAN_STEP * self.deviation_us { NUDGE } else { NUDGE.recip() };
        self.deviation_us = (self.deviation_us * nudge).clamp(LEAST_US, MOST_US);
    }
}
