//! Reading the [checksummed] files of a replica, in which damage costs only the records from there on.

use std::io;
use std::path::{Path, PathBuf};

use alibi_base::{checksummed, codec};
use serde::de::DeserializeOwned;

const VERSION: u32 = 1;

/// The start of a file.
pub fn header() -> Vec<u8> {
    checksummed::header(VERSION)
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
    let Some(version) = checksummed::take_version(&mut rest) else { return Ok((Vec::new(), false)) };
    if !(1..=newest).contains(&version) {
        return Err(unreadable(format!("format version {version}, but this program reads up to version {newest}")));
    }
    let records: Result<_, _> =
        std::iter::from_fn(|| checksummed::take(&mut rest)).map(|it| decode(version, it)).collect();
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
    match cause {
        Some(cause) if alibi_base::system::is_bad_sector(cause) => {
            tracing::warn!(%error, "a file cannot be read, so what it held is refilled from the other replicas");
            Ok(())
        }
        _ => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_byte_or_cut_leaves_a_prefix_of_the_records() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let words = ["one", "two", "three"].map(String::from);
        let mut whole = header();
        words.iter().for_each(|word| checksummed::put(&mut whole, word));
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
        std::fs::write(&file, checksummed::header(2)).unwrap();
        assert!(read::<String>(file.path()).unwrap_err().to_string().contains("format version 2"));
    }
}
