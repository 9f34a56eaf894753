//! Spacing events out in time.

use std::time::Duration;

use alibi_base::Stamp;

/// The gap between a circuit's cells, unless its client sets another.
const CELL_GAP: Duration = Duration::from_micros(250);
/// How many cells may leave together after a pause.
const CELL_BURST: u32 = 8;
/// How far ahead of its pace a cell may leave. A slow pace means a slow relay, where even a few cells make a queue.
const CELL_LEAD: Duration = Duration::from_millis(1);

/// A leaky bucket.
#[derive(Debug, Clone, Copy)]
pub struct Pacer {
    pub(crate) gap: Duration,
    burst: u32,
    longest_lead: Duration,
    debt: Duration,
    since: Stamp,
}

impl Pacer {
    pub(crate) fn for_cells() -> Self {
        Self { longest_lead: CELL_LEAD, ..Self::new(CELL_GAP, CELL_BURST) }
    }

    /// Allows a second's worth at once.
    pub fn per_second(rate: u32) -> Self {
        Self::new(Duration::from_secs(1) / rate.max(1), rate)
    }

    /// Allows one event for each `gap`, and `burst` of them at once after a pause.
    pub fn new(gap: Duration, burst: u32) -> Self {
        Self { gap, burst: burst.max(1), longest_lead: Duration::MAX, debt: Duration::ZERO, since: Stamp::default() }
    }

    pub fn ready_at(&self) -> Stamp {
        self.since + self.debt.saturating_sub(self.longest_lead.min(self.gap * (self.burst - 1)))
    }

    /// How many events may come together after a pause.
    pub(crate) fn burst(&self) -> usize {
        let in_lead = self.longest_lead.as_nanos().checked_div(self.gap.as_nanos()).unwrap_or(u128::MAX);
        in_lead.clamp(1, self.burst.into()) as usize
    }

    #[must_use]
    pub fn take(&mut self, now: Stamp) -> bool {
        self.take_several(now, 1)
    }

    /// Counts an event that is `weight` times the usual size.
    #[must_use]
    pub fn take_several(&mut self, now: Stamp, weight: u32) -> bool {
        let ready = now.raw_ns >= self.ready_at().raw_ns;
        if ready {
            self.owe(now, self.gap * weight);
        }
        ready
    }

    /// Counts the time of an event that could not wait.
    pub(crate) fn owe(&mut self, now: Stamp, time: Duration) {
        let repaid = Duration::from_nanos(now.raw_ns.saturating_sub(self.since.raw_ns));
        (self.debt, self.since) = (self.debt.saturating_sub(repaid) + time, now.max(self.since));
    }
}
