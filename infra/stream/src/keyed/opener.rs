//! The receiver's half.

use std::collections::BTreeMap;

use super::{Piece, WINDOW_BYTES};

/// What holding a piece takes, beside its bytes.
const ENTRY_BYTES: usize = 100;

/// Holds pieces until their keys have come, and gives their bytes in order.
#[derive(Default)]
pub struct Opener {
    /// The offset of the next byte to give.
    given: u64,
    held: BTreeMap<u64, Held>,
    held_bytes: usize,
}

struct Held {
    bytes: Vec<u8>,
    is_open: bool,
}

impl Opener {
    /// Returns the bytes that have become readable. `None` if no sealer would have sent it, and the stream must end.
    pub fn take(&mut self, Piece { keys, offset, sealed }: Piece) -> Option<Vec<u8>> {
        for (offset, key) in keys {
            let held = self.held.get_mut(&offset).filter(|held| !held.is_open)?;
            key.apply(0, &mut held.bytes);
            held.is_open = true;
        }
        let mut readable = Vec::new();
        while self.held.get(&self.given).is_some_and(|held| held.is_open) {
            let Held { bytes, .. } = self.remove(self.given)?;
            self.given += bytes.len() as u64;
            readable.extend(bytes);
        }
        if !sealed.is_empty() {
            self.hold(offset, sealed)?;
        }
        Some(readable)
    }

    /// The memory that it takes.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.held.len() * ENTRY_BYTES
    }

    fn hold(&mut self, offset: u64, bytes: Vec<u8>) -> Option<()> {
        let end = offset.checked_add(bytes.len() as u64).filter(|end| *end <= self.given + WINDOW_BYTES)?;
        let was_open = self.remove(offset).is_some_and(|replaced| replaced.is_open);
        let before = self.held.range(..end).next_back().map_or(self.given, |(at, held)| at + held.bytes.len() as u64);
        (!was_open && before <= offset).then(|| {
            self.held_bytes += bytes.len();
            self.held.insert(offset, Held { bytes, is_open: false });
        })
    }

    fn remove(&mut self, offset: u64) -> Option<Held> {
        self.held.remove(&offset).inspect(|held| self.held_bytes -= held.bytes.len())
    }
}
