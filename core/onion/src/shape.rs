//! How many relays a circuit has and which of them stamp. Its two ends know that, and no relay is told.

use alibi_proof::{LEAST_RELAYS, MOST_RELAYS};

use crate::CHUNK_BYTES;
use crate::layer::CELL;
use crate::timing::Reading;

/// The length of a [`Left`](crate::frame::Left).
pub const LEFT_BYTES: usize = 7;
/// The most that a reply's cell holds beside its chunk's bytes and its stamps: that, the frame's kind, the trip, the
/// hold, the count of stamps, and the chunk's index, count and length.
const REPLY_OVERHEAD_BYTES: usize = LEFT_BYTES + 1 + 5 + 4 + 1 + 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shape {
    relays: u8,
    /// A bit for each relay, the entry's lowest.
    stamping: u8,
}

impl Shape {
    /// `None` unless there are three to six relays, and only those after the entry stamp.
    pub fn new(relays: usize, stamping: u8) -> Option<Self> {
        let fits = (LEAST_RELAYS..=MOST_RELAYS).contains(&relays) && stamping & 1 == 0 && stamping >> relays == 0;
        fits.then_some(Self { relays: relays as u8, stamping })
    }

    /// That is also the endpoint's depth.
    pub fn relays(self) -> usize {
        self.relays.into()
    }

    pub fn stamping(self) -> u8 {
        self.stamping
    }

    pub fn stamps_at(self, depth: usize) -> bool {
        self.stamping >> depth & 1 == 1
    }

    /// The landmarks' depths, from the client on.
    pub fn landmarks(self) -> impl Iterator<Item = usize> {
        (0..self.relays()).filter(move |&depth| self.stamps_at(depth))
    }

    pub fn first_anchor(self) -> usize {
        self.landmarks().next().unwrap_or(self.relays())
    }

    pub fn stages(self) -> usize {
        self.stamping.count_ones() as usize + 1
    }

    /// The payload that one cell carries, either way. A reply's cell has the least room.
    pub fn chunk_bytes(self) -> usize {
        let stamps_bytes = (self.stages() - 1) * size_of::<Reading>();
        CHUNK_BYTES.min(CELL.room(self.relays()) - REPLY_OVERHEAD_BYTES - stamps_bytes)
    }

    #[cfg(any(test, feature = "fuzzing"))]
    pub fn all() -> impl Iterator<Item = Self> {
        (0..=MOST_RELAYS).flat_map(|relays| (0..=u8::MAX).filter_map(move |stamping| Self::new(relays, stamping)))
    }
}
