//! How many cells one bulk round trip holds.
//!
//! One lost or late cell leaves its whole round trip Unproved, and each round trip costs a receipt. So they are as large as
//! the measured loss and jitter allow.

/// The share of round trips that loss may spoil, unless even the smallest fare worse.
const SPOILED_SHARE: f64 = 0.01;
/// The same for jitter. It delays neighbouring cells together, so round trips of fewer cells than the second would only
/// stop circuits sooner.
const LATE_SHARE: (f64, u32) = (0.1, 8);
/// What a piece's envelope, key and claim take.
const PIECE_OVERHEAD_CELLS: f64 = 0.14;
pub const MOST_CELLS: u32 = 32;
/// Behind a policer, for a connection and for an upload.
const POLICED_CELLS: [u32; 2] = [2, 3];
/// The loss is an average over about this many cells.
const CELLS_REMEMBERED: f64 = 8_000.0;

#[derive(Debug, Clone, Copy)]
pub struct Size {
    cells: f64,
    lost: f64,
    late: f64,
    /// Whether her bulk is an upload's pieces, whose spoiling costs only their bytes.
    pub are_pieces: bool,
    /// A policer drops nothing for long, and then cells of every round trip.
    pub is_policed: bool,
}

impl Default for Size {
    /// Until a link has shown otherwise, it is taken for ordinary Wi-Fi.
    fn default() -> Self {
        Self { cells: 150.0, lost: 0.5, late: 0.0, are_pieces: false, is_policed: false }
    }
}

impl Size {
    /// Takes a round trip that had its reply, with the cells of both directions, and whether one went missing.
    pub fn learn(&mut self, cells: u32, lost: bool) {
        let kept = 1.0 - f64::from(cells) / CELLS_REMEMBERED;
        (self.cells, self.lost) = (self.cells * kept + f64::from(cells), self.lost * kept + f64::from(lost));
        self.late *= kept;
    }

    /// Takes word that jitter made a round trip late.
    pub fn was_late(&mut self) {
        self.late += 1.0;
    }

    /// One more cell goes the other way.
    pub fn cells(&self) -> u32 {
        if self.is_policed {
            return POLICED_CELLS[usize::from(self.are_pieces)];
        }
        if self.are_pieces {
            // What loss spoils then equals what heads and receipts take, which makes their sum least.
            let best = (PIECE_OVERHEAD_CELLS * self.cells / self.lost).sqrt();
            return (best as u32).clamp(2, MOST_CELLS);
        }
        let affordable = (SPOILED_SHARE * self.cells / self.lost - 1.0) as u32;
        let affordable = affordable.min(((LATE_SHARE.0 * self.cells / self.late) as u32).max(LATE_SHARE.1));
        // Single cells take a third more packets, and twice the receipts.
        let least = if self.lost < SPOILED_SHARE * self.cells { 2 } else { 1 };
        1 << affordable.clamp(least, MOST_CELLS).ilog2()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Sends 50,000 cells, and returns the share that was in spoiled round trips, and the number of round trips.
    fn send(loss: f64, seed: u64) -> (f64, usize) {
        let (mut size, mut random) = (Size::default(), StdRng::seed_from_u64(seed));
        let (mut sent, mut spoiled, mut trips) = (0, 0, 0);
        while sent < 50_000 {
            let cells = size.cells();
            let lost = (0..=cells).any(|_| random.random_bool(loss));
            size.learn(cells + 1, lost);
            (sent, spoiled, trips) = (sent + cells, spoiled + cells * u32::from(lost), trips + 1);
        }
        (spoiled as f64 / sent as f64, trips)
    }

    #[test]
    fn a_loss_spoils_little_beside_its_own_cell_and_a_clean_link_needs_few_receipts() {
        for seed in 0..10 {
            assert!(send(0.0, seed).1 < 1_700);
            for (loss, most_spoiled) in [(0.001, 0.03), (0.005, 0.03), (0.02, 0.045)] {
                assert!(send(loss, seed).0 < most_spoiled, "{loss}, seed {seed}: {:?}", send(loss, seed));
            }
        }
    }
}
