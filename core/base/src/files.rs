//! Reading files that people edit, and writing files that must survive a power loss.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::BadInput;

/// Reads UTF-8 text, without any byte-order mark.
pub fn read_text(path: &Path) -> Result<String, BadInput> {
    let text = std::fs::read_to_string(path).map_err(|why| blame(path, why))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, BadInput> {
    toml::from_str(&read_text(path)?).map_err(|why| blame(path, why))
}

pub fn write_toml<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    write_durably(path, toml::to_string(value).map_err(io::Error::other)?.as_bytes())
}

/// Replaces a file, readable by its owner only: after a crash it is wholly old or wholly new.
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
}

/// An error about a file's contents that names the file.
pub fn blame(path: &Path, why: impl std::fmt::Display) -> BadInput {
    BadInput(format!("{}: {why}", path.display()))
}
