//! What a circuit did with its payload, and whether the client's own connection explains what it lost.

use alibi_onion::client::LinkLoss;

use super::slack::Slack;

/// A circuit served well if it proved this many round trips for each that it lost unexplained.
const FAIR_RATIO: f32 = 2.0;
/// Until a link has shown otherwise, it is taken to have lost one of this many cells.
const UNSEEN_CELLS: u32 = 20;
/// No more loss than this is put down to her link, since an entry relay can feign any.
const MOST_LOSS: f32 = 0.05;
/// Chance may cost this many times the expected loss.
const BAD_LUCK: f32 = 2.0;

#[derive(Debug, Clone, Copy, Default)]
pub struct Service {
    pub proved: u32,
    pub cells: u32,
    /// The Unproved round trips that lacked a cell, were late within its jitter, and were neither.
    pub lost: u32,
    pub narrow: u32,
    pub unexplained: u32,
}

/// What her circuits have shown of her own connection.
#[derive(Debug, Clone, Copy, Default)]
pub struct OwnLink {
    /// Of the latest circuit that passed its probes.
    pub slack: Slack,
    /// How many she has left for being slow.
    pub slow_circuits: usize,
    /// The cells from entry relays, in which older circuits count ever less.
    sent: f32,
    lost: f32,
}

impl OwnLink {
    pub fn add(&mut self, loss: LinkLoss) {
        const KEPT: f32 = 0.9;
        self.sent = KEPT * self.sent + loss.sent as f32;
        self.lost = KEPT * self.lost + loss.lost as f32;
    }

    /// The Unproved round trips of a circuit that neither jitter nor this link's loss explains.
    fn unexplained(&self, service: &Service) -> f32 {
        let loss = ((self.lost + 1.0) / (self.sent + UNSEEN_CELLS as f32)).min(MOST_LOSS);
        let lost = (service.lost as f32 - BAD_LUCK * loss * service.cells as f32).max(0.0);
        // Its probes were mostly in time, so jitter does not explain that no payload was.
        let narrow = if service.proved == 0 { service.narrow } else { 0 };
        lost + (service.unexplained + narrow) as f32
    }

    /// Whether loss and jitter account for most of what a circuit did not prove.
    pub fn explains(&self, service: &Service) -> bool {
        2.0 * self.unexplained(service) < (service.lost + service.narrow + service.unexplained) as f32
    }

    /// Whether a circuit proved little beside what it lost unexplained.
    pub fn has_failed(&self, service: &Service) -> bool {
        (service.proved as f32) < FAIR_RATIO * self.unexplained(service).round()
    }
}
