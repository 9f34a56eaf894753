//! A parcel's *lock*, and the keys to it that are handed over.
//!
//! The lock is the header of the parcel's cover, where the cover's key is sealed to each recipient. It has none of the
//! content. Whoever can open it can seal that key to another *holder*, and leave it at the bureau as a small parcel of
//! [its own kind](Kind::Key). So an item is never sent twice for a new reader.

use std::ops::Range;

use alibi_base::{Hash, Identity, PublicKey};

use super::{Held, Kind, Label, Shelf, short_hash};

/// The cover's length and SHA-256, and a mark.
pub const TRAILER_BYTES: usize = size_of::<u32>() + size_of::<Hash>() + 12;
pub const MAX_COVER_BYTES: u64 = 24 << 20;
/// Enough for 650 recipients, which is more than a bureau can name. age itself would read a header of any length into memory.
pub const MAX_LOCK_BYTES: usize = 64 << 10;
pub const MAX_KEY_BYTES: u64 = 512;
/// The last line of an age header, with the line ends on both sides.
const LAST_LINE_BYTES: usize = 49;
/// It follows the header, and age reads it before it tries any key.
const NONCE_BYTES: usize = 16;
pub(super) const HALF: usize = size_of::<Shelf>() / 2;

/// Where the cover lies in a parcel of this size, and its hash.
pub fn cover_by(trailer: &[u8; TRAILER_BYTES], size: u64) -> Option<(Range<u64>, Hash)> {
    let (length, rest) = trailer.split_first_chunk()?;
    let length = Some(u64::from(u32::from_be_bytes(*length))).filter(|it| *it <= MAX_COVER_BYTES)?;
    let end = size.checked_sub(TRAILER_BYTES as u64)?;
    Some((end.checked_sub(length)?..end, Hash(*rest.first_chunk()?)))
}

/// The start of an age file, up to its first sealed byte.
pub fn lock_of(sealed: &[u8]) -> Option<&[u8]> {
    let mut lines = sealed[..sealed.len().min(MAX_LOCK_BYTES)].windows(LAST_LINE_BYTES);
    let last = lines.position(|line| line.starts_with(b"\n--- ") && line.ends_with(b"\n"))?;
    sealed.get(..last + LAST_LINE_BYTES + NONCE_BYTES)
}

impl Held {
    /// That of the key to this parcel which one gives another. Nobody else can work it out, and so take its place.
    pub fn key_label(&self, giver: &Identity, holder: &PublicKey) -> Label {
        let mut shelf = short_hash("alibi key's giver 1", &(giver.seed(), self.file, holder));
        shelf[..HALF].copy_from_slice(&self.holders_half(holder)[..HALF]);
        Label { kind: Kind::Key, id: self.label.id, shelf: Shelf(shelf) }
    }

    /// Whether that label says that it is a key to this parcel for this holder, whoever gave it.
    pub fn is_opened_by(&self, key: &Label, holder: &PublicKey) -> bool {
        (key.kind, key.id) == (Kind::Key, self.label.id) && key.shelf.0[..HALF] == self.holders_half(holder)[..HALF]
    }

    pub(super) fn holders_half(&self, holder: &PublicKey) -> [u8; 16] {
        short_hash("alibi key's holder 1", &(self.file, holder))
    }
}
