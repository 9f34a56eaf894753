//! Sending bytes so that a detour exposes none of them; no I/O.
//!
//! Each round trip carries one *piece*, encrypted under a fresh key of its own. The [`Sealer`] gives out that key only once
//! the log has saved the round trip as Proved. Otherwise it destroys the key, and sends those bytes again as a new piece. Keys ride on later
//! pieces, beside their bytes and not under their keys.
//!
//! So whoever records every round trip that crosses a forbidden country, and later breaks the circuit's own encryption, has
//! only pieces whose keys never left, and keys whose pieces never came his way. That rests on nobody having copied a packet.
//! The keys add secrecy alone, since the circuit authenticates every cell.

mod opener;
mod sealer;
#[cfg(test)]
mod tests;

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

pub use opener::Opener;
pub use sealer::{Sealer, Ticket};

/// No piece ends further than this past the first byte whose key has not left.
const WINDOW_BYTES: u64 = 16 << 20;

/// What one round trip carries, in one frame. The stream keeps them in order.
#[derive(Default, Serialize, Deserialize)]
pub struct Piece {
    /// Each is for the latest earlier piece at its offset.
    keys: Vec<(u64, Key)>,
    /// It replaces an earlier piece at this offset.
    offset: u64,
    #[serde(with = "serde_bytes")]
    sealed: Vec<u8>,
}

/// A key for one text. It stays at one place in memory, which is wiped when it is dropped.
#[derive(Serialize, Deserialize)]
pub struct Key(Box<[u8; 32]>);

impl Key {
    /// It comes from the system, since a generator in this process could make it again.
    pub fn fresh() -> Self {
        let mut key = Self(Box::default());
        getrandom::fill(&mut *key.0).expect("the system gives random bytes");
        key
    }

    /// Encrypts or decrypts the bytes at this offset of its text.
    pub fn apply(&self, offset: u64, bytes: &mut [u8]) {
        let mut cipher = ChaCha20::new((&*self.0).into(), &Default::default());
        cipher.seek(offset);
        cipher.apply_keystream(bytes);
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}
