//! What is known of the circuit that carries payload, and the rates and delays that follow from it.

use alibi_onion::LinkId;
use alibi_protocol::advice::queue::{SHED_SHARES, full_load};

/// The cells a second that a link of 0.5 Mbit/s carries.
pub const SLOW_LINK: f64 = 45.0;
/// The shares of the smallest relay's full load that she starts with, and may reach.
const RELAY_SHARES: [f64; 2] = [0.025, 0.9];
/// Whatever her own slack, queues are kept as if it lay between these. Others at a relay may have less than she.
const SLACKS_S: [f64; 2] = [0.004, 0.015];
/// The least and the largest step, as shares of the rate.
const STEPS: [f64; 2] = [0.02, 0.08];
/// The longest that a round trip's cells should take to leave, since its answer waits for the last.
const PIECE_S: f64 = 0.025;

#[derive(Debug, Clone, Copy, Default)]
pub struct Path {
    pub link: Option<LinkId>,
    pub least_rtt_s: f64,
    /// From a round trip's start to its timings. Under `echo` that takes a cue and an echo too.
    pub rtt_s: f64,
    /// The RTT to the nearest hop that has been timed. Her link takes no longer than this to send a cell.
    pub nearest_s: f64,
    /// What its tightest stage has to spare, and its first, which has her link and the cues.
    pub slack_s: f64,
    pub first_slack_s: f64,
    pub jitter_s: f64,
    /// What its smallest relay says that it can send, and what questions and answers leave of that.
    pub capacity: u32,
    pub cells_per_s: u32,
    pub cell_bytes: u32,
    pub is_echoed: bool,
    pub is_tcp: bool,
    /// Whether her bulk is an upload's pieces, whose spoiling costs only their bytes.
    pub has_pieces: bool,
    /// The most that one round trip of her bulk holds.
    pub piece_cells: u32,
}

impl Path {
    pub fn first_rate(&self) -> f64 {
        let for_relay = RELAY_SHARES[0] * self.filling_rate(u32::MAX);
        (1.0 / self.nearest_s).min(for_relay).max(SLOW_LINK).min(self.greatest_rate(1))
    }

    pub fn greatest_rate(&self, piece_cells: u32) -> f64 {
        RELAY_SHARES[1] * self.filling_rate(piece_cells)
    }

    /// How fast short messages may go on a small relay: in a burst, without queueing behind each other, and on average,
    /// without having it shed.
    pub fn message_rates(&self) -> [f64; 2] {
        let (capacity, packets) = (f64::from(self.capacity.max(1)), if self.is_echoed { 5.0 } else { 2.0 });
        [SLOW_LINK.min(capacity / 2.0), RELAY_SHARES[1] * f64::from(SHED_SHARES.0) * capacity / packets]
    }

    /// The rate that would fill the smallest relay, which also sends the one cell that goes the other way.
    pub fn filling_rate(&self, piece_cells: u32) -> f64 {
        (f64::from(full_load(self.cells_per_s as f32)) / (1.0 + 1.0 / f64::from(piece_cells))).max(1.0)
    }

    /// With less than one cell in flight, no queue is hers.
    pub fn least_rate(&self) -> f64 {
        self.first_rate().min(0.5 / self.rtt_s)
    }

    /// How old a cue may be.
    pub fn cue_s(&self) -> f64 {
        let spare_s = (self.first_slack_s - 3.0 * self.jitter_s).max(self.first_slack_s / 2.0);
        if self.is_echoed { (0.4 * spare_s).min(2.0 * SLACKS_S[1]) } else { 0.0 }
    }

    /// For [`Cueing`](alibi_onion::client::Cueing): a cue's life, and the times between questions that ride and that do not.
    ///
    /// Questions ride on pieces for nothing, so they come often. A cue may take what her link's usual `noise_s` leaves.
    pub fn cueing_s(&self, noise_s: f64) -> [f64; 3] {
        let spare_s = (self.first_slack_s - noise_s).max(0.45 * self.first_slack_s);
        match self.has_pieces {
            true => [0.85, 0.25, 0.75].map(|share| share * spare_s.clamp(SLACKS_S[0], 4.0 * SLACKS_S[1])),
            false => [1.0, 0.75, 0.75].map(|share| share * self.cue_s()),
        }
    }

    /// The slack that her own queue may use.
    pub fn room_s(&self) -> f64 {
        self.slack_s.min(self.first_slack_s - 0.6 * self.cue_s()).clamp(SLACKS_S[0], SLACKS_S[1] + 6.0 * self.jitter_s)
    }

    /// The deviation that her own queue adds. A plan that reckons with it must still find a circuit as tight as this one.
    pub fn deviation_s(&self) -> f64 {
        (SLACKS_S[0] / 2.0).min(self.slack_s / 3.0)
    }

    /// The slowest rate that a forecast reckons with. A ping says little of her link, since a shaper lets one cell through at once.
    pub fn slow_rate(&self) -> f64 {
        self.first_rate().min(SLOW_LINK)
    }

    /// How far a train may run ahead of the rate. A short one shows nothing through jitter, and pieces can afford a long one.
    /// Once the rate has stopped rising, one need only show that there is more.
    pub fn lead_s(&self, is_rising: bool) -> f64 {
        let most_s = self.room_s() / 2.0;
        let lead_s = if is_rising {
            most_s
        } else {
            most_s.min((0.3 * self.room_s()).min(0.12 * self.piece_s()) + 2.0 * self.jitter_s)
        };
        lead_s.max(3.0 * self.jitter_s * f64::from(self.has_pieces))
    }

    /// The share by which the rate may pass the path's, until a cut has worked.
    pub fn step(&self) -> f64 {
        let harmless = 0.3 * self.room_s() / (self.rtt_s + 2.0 * self.look_s());
        if self.has_pieces { STEPS[1] } else { harmless.clamp(STEPS[0], STEPS[1]) }
    }

    /// The shortest queue that is worth a cut.
    pub fn queue_s(&self) -> f64 {
        0.15 * self.room_s() + self.jitter_s
    }

    /// The least time over which a look's cells leave.
    pub fn look_s(&self) -> f64 {
        (self.rtt_s / 8.0).max(self.room_s() / 2.0 + 4.0 * self.jitter_s)
    }

    /// Under `echo` each round trip costs more packets, so there are fewer.
    pub fn piece_s(&self) -> f64 {
        if self.is_echoed { 2.0 * PIECE_S } else { PIECE_S }
    }
}
