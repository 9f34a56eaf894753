//! A second note of the newest snapshot that a home has used, since a damaged ledger may lose the first.
//!
//! It is the name of an empty file, which no flipped or cut content can change, and which programs can write at once.

use std::io;
use std::path::{Path, PathBuf};

use alibi_base::system;

/// The numbers, each with its file.
fn notes(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let paths = match folder.read_dir() {
        Err(why) if why.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?,
    };
    Ok(paths.into_iter().filter_map(|path| Some((path.file_name()?.to_str()?.parse().ok()?, path))).collect())
}

pub fn read(folder: &Path) -> io::Result<u64> {
    Ok(notes(folder)?.into_iter().map(|(number, _)| number).max().unwrap_or(0))
}

/// It is not synced: the ledger is what outlasts a power cut.
pub fn note(folder: &Path, newest: u64) -> io::Result<()> {
    system::ensure_private_folder(folder)?;
    std::fs::File::create(folder.join(newest.to_string()))?;
    for (_, older) in notes(folder)?.into_iter().filter(|(number, _)| *number < newest) {
        // Another program may be removing the same one. One that stays does no harm, since the highest counts.
        if let Some(why) = std::fs::remove_file(&older).err().filter(|why| why.kind() != io::ErrorKind::NotFound) {
            tracing::warn!("cannot remove {}: {why}", older.display());
        }
    }
    Ok(())
}
