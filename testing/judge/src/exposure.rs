//! Whether a detour exposed content: whether any key that ever left opens a piece that crossed a forbidden country.
//!
//! The lab's uploads are all zeros, so a piece begins as its key's stream does. The judge thus tries every key on every piece,
//! and takes nobody's word for which belongs to which.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::TripId;

type Start = [u8; 8];

/// What a request shows to whoever has broken its circuit's encryption.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Cargo {
    /// How its piece of an upload begins.
    pub piece: Option<Start>,
    pub keys: Vec<[u8; 32]>,
}

#[derive(Default)]
pub(crate) struct Exposure {
    crossed: Vec<(Start, TripId)>,
    opened: HashSet<Start>,
}

impl Exposure {
    pub fn note(&mut self, id: TripId, cargo: &Cargo, has_crossed: bool) {
        self.crossed.extend(cargo.piece.filter(|_| has_crossed).map(|piece| (piece, id)));
        for key in &cargo.keys {
            let mut start = Start::default();
            ChaCha20::new(key.into(), &Default::default()).apply_keystream(&mut start);
            self.opened.insert(start);
        }
    }

    pub fn exposed(&self) -> impl Iterator<Item = TripId> {
        let is_readable = |piece: &Start| *piece == Start::default() || self.opened.contains(piece);
        self.crossed.iter().filter(move |(piece, _)| is_readable(piece)).map(|(_, id)| *id)
    }
}
