//! The names of the files that an audit writes.

use std::collections::BTreeSet;
use std::path::PathBuf;

use alibi_base::{BadInput, files};

/// Refuses two names for one file, however they are spelled.
pub fn check_apart<'a>(paths: impl Iterator<Item = &'a PathBuf>) -> Result<(), BadInput> {
    let mut places = BTreeSet::new();
    for path in paths {
        let folder = files::folder_of(path);
        if !places.insert((folder.canonicalize().map_err(|why| files::blame(folder, why.kind()))?, path.file_name())) {
            return Err(BadInput::new("two of --export, --bundle and --page name the same file"));
        }
    }
    Ok(())
}
