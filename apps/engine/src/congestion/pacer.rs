//! When the next round trip may start.
//!
//! On average cells leave one `gap` apart. They may run ahead of that by a `lead`, as a *train*, and a pause then makes
//! up for it. On a link that carries just the average, a train queues for no longer than its lead.

use alibi_onion::LinkId;

/// How many times as fast as the average a train goes, at most.
pub const TRAIN_SPEED: f64 = 2.25;
/// A timer may fire this late, and the time is made up.
const LATE_S: f64 = 0.001;

/// In seconds.
#[derive(Debug, Clone, Copy)]
pub struct Spacing {
    pub gap: f64,
    pub lead: f64,
    pub least_gap: f64,
}

/// A round trip's place among those that the pacer has let out.
#[derive(Debug, Clone, Copy, Default)]
pub struct Ticket {
    /// The cells that went before it.
    pub place: u64,
    pub cells: u32,
    pub at_s: f64,
    /// The pace then, in cells a second, and its circuit.
    pub rate: f64,
    pub link: Option<LinkId>,
    /// Whether it waited for the pacer. A rate that is not used does not rise.
    pub was_held: bool,
    pub is_bulk: bool,
    /// Whether it went by the standby, at that one's own pace.
    pub is_second: bool,
}

#[derive(Debug, Default)]
pub struct Pacer {
    /// When all that has left would have left at the average rate.
    due_s: f64,
    /// When the latest train could go on.
    next_s: f64,
    place: u64,
    is_holding: bool,
}

impl Spacing {
    /// The cells of a train that goes at full speed.
    pub fn train_cells(&self) -> u32 {
        (1 + (self.lead / (self.gap - self.gap / TRAIN_SPEED)) as u32).max(2)
    }

    /// The time between the cells of one round trip.
    pub fn within(&self, cells: u32) -> f64 {
        let by_lead = self.gap - self.lead / f64::from(cells.max(2) - 1);
        by_lead.max(self.gap / TRAIN_SPEED).max(self.least_gap).min(self.gap)
    }
}

impl Pacer {
    pub fn place(&self) -> u64 {
        self.place
    }

    /// How long a round trip of so many cells must wait.
    pub fn wait_s(&mut self, cells: u32, spacing: &Spacing, now_s: f64) -> f64 {
        let lead = self.due_s - self.next_s + f64::from(cells - 1) * (spacing.gap - spacing.within(cells));
        let wait_s = (if lead <= spacing.lead + 1e-6 { self.next_s } else { self.due_s } - now_s).max(0.0);
        self.is_holding |= wait_s > 0.0;
        wait_s
    }

    pub fn take(&mut self, cells: u32, spacing: &Spacing, now_s: f64) -> Ticket {
        let was_held = self.is_holding && now_s <= self.due_s + LATE_S + f64::from(2 * cells) * spacing.gap;
        let start_s = (now_s - LATE_S) + self.wait_s(cells, spacing, now_s - LATE_S);
        let ticket = Ticket { place: self.place, cells, at_s: start_s, was_held, ..Ticket::default() };
        self.due_s = self.due_s.max(start_s) + f64::from(cells) * spacing.gap;
        self.next_s = start_s + f64::from(cells) * spacing.within(cells);
        (self.place, self.is_holding) = (self.place + u64::from(cells), false);
        ticket
    }

    /// Takes word that a round trip waits for the cells before it.
    pub fn hold(&mut self, until_s: f64) {
        self.pause(0.0, until_s);
        self.is_holding = true;
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// Ends the train, and lets nothing out for so much longer.
    pub fn pause(&mut self, seconds: f64, now_s: f64) {
        self.due_s = self.due_s.max(now_s) + seconds;
        self.next_s = self.due_s;
    }
}
