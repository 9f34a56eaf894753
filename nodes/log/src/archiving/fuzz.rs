//! The fuzz target for what a store gives back: the names of objects, and their chunks.

use alibi_base::{Hash, Identity};
use alibi_records::receipts::Day;

use crate::store::{Contents, Key, Keyed, Object, Segment};

/// An object of one block, and its chunk.
fn sound() -> (Keyed, Vec<u8>) {
    let object = Object { contents: Contents::Segment(Segment::new(640, Day(20_000))), hash: Hash([0xab; 32]) };
    let keyed = Keyed::new(object, &Key::new(None, &Identity::from_seed([1; 32]), 0));
    let chunk = keyed.seal(0, [&b"receipts"[..]].into_iter());
    (keyed, chunk)
}

/// No other name passes for an object's, and no other bytes for its chunk.
pub fn hostile_store(input: &[u8]) -> bool {
    let ((keyed, chunk), named) = (sound(), str::from_utf8(input).ok().and_then(Object::of_path));
    assert!(named.iter().all(|object| object.path().as_bytes() == input));
    let is_taken = keyed.piece_together(0, &[input]).is_some();
    assert_eq!(is_taken, input == chunk);
    assert_eq!(keyed.piece_together(0, &[input, &chunk]), Some(chunk));
    is_taken || named.is_some() || Contents::in_block(input).is_some()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (keyed, chunk) = sound();
    vec![keyed.object.path().into_bytes(), keyed.object.contents.heading(), chunk]
}
