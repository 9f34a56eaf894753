//! Noticing a flood of set-ups, for `alibi status`.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;

const WINDOW: Duration = Duration::from_secs(5);
/// More than the reporters of a busy instance bring about when it restarts. The alert for Prometheus has the same limit.
const FLOOD_PER_S: u64 = 500;

/// The set-ups that have lately come to no circuit.
#[derive(Default)]
pub struct FailedSetups(VecDeque<(Stamp, u64)>);

impl FailedSetups {
    pub fn add(&mut self, now: Stamp, count: u64) {
        while self.0.pop_front_if(|(at, _)| *at + WINDOW <= now).is_some() {}
        self.0.extend((count > 0).then_some((now, count)));
    }

    /// How many fail a second, if that makes a flood.
    pub fn flood_per_s(&mut self, now: Stamp) -> Option<u64> {
        self.add(now, 0);
        Some(self.0.iter().map(|(_, count)| count).sum::<u64>() / WINDOW.as_secs()).filter(|&rate| rate > FLOOD_PER_S)
    }
}
