//! JSON files that nobody could give the desk again, once the log is pruned or an item has left the stores.
//!
//! Each has a copy with a checksum. That is written first and believed first, since damaged JSON may still parse.

use std::fs;
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, checksummed, files};
use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::desk::{json_text, read_json};

/// The extension that a copy adds to its file's name.
pub const COPY: &str = "copy";
const VERSION: u32 = 1;

fn copy_of(path: &Path) -> PathBuf {
    path.with_added_extension(COPY)
}

/// `None` unless it has a sound copy.
pub fn read_copy<T: DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_str(&checksummed::read::<String>(VERSION, &copy_of(path)).ok()??).ok()
}

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, BadInput> {
    match read_copy(path).map_or_else(|| read_json(path), |value| Ok(Some(value)))? {
        None if copy_of(path).try_exists().unwrap_or(true) => {
            // Another program may have written it just now.
            read_copy(path).map(Some).ok_or_else(|| files::blame(&copy_of(path), "it cannot be read, or is damaged"))
        }
        value => Ok(value),
    }
}

/// Writes whichever of the two does not have this value yet.
pub fn write(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let text = json_text(value)?;
    for (path, bytes) in [(&*copy_of(path), checksummed::encode(VERSION, &text)), (path, text.into_bytes())] {
        if !fs::read(path).is_ok_and(|found| found == bytes) {
            files::write_durably(path, &bytes).with_context(|| path.display().to_string())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_or_loss_of_either_file_changes_the_value_and_the_next_write_mends_it() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("a.json");
        write(&path, &1234).unwrap();
        for file in [path.clone(), copy_of(&path)] {
            let sound = fs::read(&file).unwrap();
            for bit in 0..8 * sound.len() {
                let mut damaged = sound.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                fs::write(&file, damaged).unwrap();
                assert_eq!(read(&path).unwrap(), Some(1234));
            }
            write(&path, &1234).unwrap();
            assert_eq!(fs::read(&file).unwrap(), sound);
            fs::remove_file(&file).unwrap();
            assert_eq!(read(&path).unwrap(), Some(1234));
            write(&path, &1234).unwrap();
        }
        fs::remove_file(&path).and_then(|()| fs::write(copy_of(&path), "damaged")).unwrap();
        assert!(read::<u32>(&path).is_err());
    }
}
