//! Putting pieces back in order.

use std::collections::BTreeMap;

use crate::MAX_EXCHANGES;
use crate::queue::Queue;

/// One direction of a stream, at its receiving end.
#[derive(Default)]
pub struct Reassembly {
    /// How many bytes were passed on.
    taken: u64,
    ready: Queue,
    /// Pieces that lie beyond a gap, by offset.
    early: BTreeMap<u64, Vec<u8>>,
}

impl Reassembly {
    /// Ignores a piece that it already has. False if the piece overlaps another, or too many wait beyond a gap.
    #[must_use]
    pub fn add(&mut self, offset: u64, bytes: Vec<u8>) -> bool {
        let Some(end) = offset.checked_add(bytes.len() as u64) else { return false };
        if bytes.is_empty() || end <= self.whole_to() || self.early.get(&offset) == Some(&bytes) {
            return true;
        }
        let before = self.early.range(..end).next_back().map_or(self.whole_to(), |(at, piece)| at + piece.len() as u64);
        if offset < before || offset > self.whole_to() && self.early.len() as u64 >= MAX_EXCHANGES {
            return false;
        }
        self.early.insert(offset, bytes);
        while let Some(piece) = self.early.remove(&self.whole_to()) {
            self.ready.push(piece);
        }
        true
    }

    /// The next bytes in order; empty if there are none yet.
    pub fn front(&self) -> &[u8] {
        self.ready.front()
    }

    pub fn take(&mut self, count: usize) {
        self.ready.discard(count);
        self.taken += count as u64;
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }

    /// The offset of the first byte that has not come.
    pub fn whole_to(&self) -> u64 {
        self.taken + self.ready.len() as u64
    }

    pub fn held_bytes(&self) -> usize {
        self.ready.len() + self.early.values().map(Vec::len).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_ignored_and_overlaps_and_floods_refused() {
        let mut pieces = Reassembly::default();
        assert!(pieces.add(3, b"def".to_vec()) && pieces.add(3, b"def".to_vec()));
        assert!(!pieces.add(2, b"xx".to_vec()) && !pieces.add(5, b"xx".to_vec()) && !pieces.add(u64::MAX, vec![0]));
        assert!(pieces.front().is_empty());
        assert!(pieces.add(0, b"abc".to_vec()) && pieces.add(0, b"abc".to_vec()));
        assert_eq!(pieces.front(), b"abcdef");
        let kept = (0..2 * MAX_EXCHANGES).filter(|gap| pieces.add(10 + 2 * gap, vec![0])).count();
        assert_eq!(kept as u64, MAX_EXCHANGES);
    }
}
