//! The format of every binary file that is read from its start and must show damage.
//!
//! A file is a row of records. Each is a little-endian `u32` length, a CRC-32 of that length and the body, and then the
//! body in the [one encoding](crate::codec). The first record is the version of the rest, so damage to it is not
//! mistaken for another version. A file that grows takes a record at a time, and one that is replaced whole has one value.

use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{BadInput, codec, files};

const HEAD_BYTES: usize = 2 * size_of::<u32>();

/// Why a file gives no value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unsound {
    #[error("it is damaged")]
    Damaged,
    #[error("it is of format version {found}, but this program reads version {read}")]
    Version { found: u32, read: u32 },
}

/// The start of a file.
pub fn header(version: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    put(&mut bytes, &version);
    bytes
}

/// Appends a record.
pub fn put(bytes: &mut Vec<u8>, value: &impl Serialize) {
    let start = bytes.len();
    bytes.extend([0; HEAD_BYTES]);
    codec::encode_into(bytes, value);
    let (head, body) = bytes[start..].split_at_mut(HEAD_BYTES);
    let len = u32::try_from(body.len()).expect("records are far below 4 GiB").to_le_bytes();
    head.copy_from_slice([len, checksum(len, body)].as_flattened());
}

/// Takes a file's version off its start. `None` if the header is torn or damaged.
pub fn take_version(bytes: &mut &[u8]) -> Option<u32> {
    codec::decode(take(bytes)?).ok()
}

/// Takes the next record, and returns its body. A torn or damaged one is left where it is.
pub fn take<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (stored, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    (checksum(*len, body) == *stored).then(|| {
        *bytes = rest;
        body
    })
}

/// The length that the next record states, and all that follows its head.
pub fn unchecked(bytes: &[u8]) -> Option<(usize, &[u8])> {
    Some((u32::from_le_bytes(*bytes.first_chunk()?) as usize, bytes.get(HEAD_BYTES..)?))
}

/// Whether these last bytes of a file are at most the start of a record, as a write that was cut short leaves it.
pub fn is_torn(bytes: &[u8]) -> bool {
    let [len, stored, ..] = bytes.as_chunks().0 else { return true };
    let body = &bytes[HEAD_BYTES..];
    // A whole record whose length alone is damaged has the checksum of its true length.
    body.len() < u32::from_le_bytes(*len) as usize && checksum((body.len() as u32).to_le_bytes(), body) != *stored
}

/// A file of one value.
pub fn encode(version: u32, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = header(version);
    put(&mut bytes, value);
    bytes
}

/// Reads what [`encode`] wrote.
pub fn decode<T: DeserializeOwned>(version: u32, mut bytes: &[u8]) -> Result<T, Unsound> {
    let found = take_version(&mut bytes).ok_or(Unsound::Damaged)?;
    if found != version {
        return Err(Unsound::Version { found, read: version });
    }
    let body = take(&mut bytes).filter(|_| bytes.is_empty());
    body.and_then(|body| codec::decode(body).ok()).ok_or(Unsound::Damaged)
}

/// The same from a file. `None` only if there is none.
pub fn read<T: DeserializeOwned>(version: u32, path: &Path) -> Result<Option<T>, BadInput> {
    match std::fs::read(path) {
        Ok(bytes) => decode(version, &bytes).map(Some).map_err(|why| files::blame(path, why)),
        Err(why) if why.kind() == std::io::ErrorKind::NotFound => Ok(None),
        Err(why) => Err(files::blame(path, why)),
    }
}

fn checksum(len: [u8; 4], body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&len);
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_any_bit_changed_or_any_end_cut_zeroed_or_added_is_damaged() {
        let sound = encode(3, &"a value");
        assert_eq!(decode::<String>(3, &sound).unwrap(), "a value");
        for bit in 0..8 * sound.len() {
            let (mut flipped, mut zeroed) = (sound.clone(), sound.clone());
            flipped[bit / 8] ^= 1 << (bit % 8);
            zeroed[bit / 8..].fill(0);
            for bytes in [&flipped, &zeroed, &sound[..bit / 8], &[&sound, &sound[bit / 8..]].concat()] {
                assert_eq!(decode::<String>(3, bytes), Err(Unsound::Damaged), "bit {bit}");
            }
        }
    }

    #[test]
    fn another_version_is_named() {
        assert_eq!(decode::<u8>(1, &encode(2, &7_u8)), Err(Unsound::Version { found: 2, read: 1 }));
    }
}
