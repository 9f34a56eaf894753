//! Checksummed records: a `u32` length, a CRC-32 of that length and the body, then the body in postcard.
//!
//! A file's first record is its format version, so that damage to it is not mistaken for another version.

use std::io;
use std::path::{Path, PathBuf};

use alibi_base::codec;
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;

const VERSION: u32 = 1;
const HEAD_BYTES: usize = 2 * size_of::<u32>();

/// The start of a file.
pub fn header() -> Vec<u8> {
    let mut bytes = Vec::new();
    put(&mut bytes, &VERSION);
    bytes
}

pub fn put(bytes: &mut Vec<u8>, value: &impl Serialize) {
    let start = bytes.len();
    bytes.extend([0; HEAD_BYTES]);
    codec::encode_into(bytes, value);
    let (head, body) = bytes[start..].split_at_mut(HEAD_BYTES);
    let len = u32::try_from(body.len()).expect("commands and blobs are far below 4 GiB").to_le_bytes();
    head.copy_from_slice([len, checksum(len, body)].as_flattened());
}

/// A file's records up to the first torn or damaged one, and whether that was all of the file.
pub fn read<T: DeserializeOwned>(path: &Path) -> io::Result<(Vec<T>, bool)> {
    read_up_to(VERSION, path, |_, bytes| codec::decode(bytes))
}

/// The same for a file that may be of any version up to `newest`, which `decode` is told.
pub fn read_up_to<T>(
    newest: u32,
    path: &Path,
    decode: impl Fn(u32, &[u8]) -> Result<T, codec::Malformed>,
) -> io::Result<(Vec<T>, bool)> {
    let unreadable = |why: String| io::Error::new(io::ErrorKind::InvalidData, format!("{}: {why}", path.display()));
    let bytes = std::fs::read(path).map_err(|cause| Unreadable::at(path, cause))?;
    let mut rest = &bytes[..];
    let Some(version) = take(&mut rest) else { return Ok((Vec::new(), false)) };
    let version: u32 = codec::decode(version).map_err(|why| unreadable(why.to_string()))?;
    if !(1..=newest).contains(&version) {
        return Err(unreadable(format!("format version {version}, but this program reads up to version {newest}")));
    }
    let records: Result<_, _> = std::iter::from_fn(|| take(&mut rest)).map(|it| decode(version, it)).collect();
    Ok((records.map_err(|why| unreadable(why.to_string()))?, rest.is_empty()))
}

/// The system's error, with the file that it is about.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct Unreadable {
    path: PathBuf,
    cause: io::Error,
}

impl Unreadable {
    pub fn at(path: &Path, cause: io::Error) -> io::Error {
        io::Error::new(cause.kind(), Self { path: path.into(), cause })
    }
}

/// Passes over a bad sector, or a file system's own failed checksum, as over any other damage.
pub fn forgive(error: io::Error) -> io::Result<()> {
    let cause = error.get_ref().and_then(|it| it.downcast_ref::<Unreadable>()).map(|it| &it.cause);
    match cause.and_then(Errno::from_io_error) {
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN) => {
            tracing::warn!(%error, "a file cannot be read, so what it held is refilled from the other replicas");
            Ok(())
        }
        _ => Err(error),
    }
}

fn take<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (stored, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    (checksum(*len, body) == *stored).then(|| {
        *bytes = rest;
        body
    })
}

fn checksum(len: [u8; 4], body: &[u8]) -> [u8; 4] {
    super::blocks::extend_crc(crc32fast::hash(&len), body).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_byte_or_cut_leaves_a_prefix_of_the_records() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let words = ["one", "two", "three"].map(String::from);
        let mut whole = header();
        words.iter().for_each(|word| put(&mut whole, word));
        for place in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for bytes in [&flipped, &whole[..place]] {
                std::fs::write(&file, bytes).unwrap();
                let (read, _) = read::<String>(file.path()).unwrap();
                assert!(read.len() < words.len() && words.starts_with(&read));
            }
        }
    }

    #[test]
    fn an_unknown_version_is_an_error_that_names_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut bytes = Vec::new();
        put(&mut bytes, &2u32);
        std::fs::write(&file, bytes).unwrap();
        assert!(read::<String>(file.path()).unwrap_err().to_string().contains("format version 2"));
    }
}
