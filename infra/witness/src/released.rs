//! What a witness of release 0.7 or 0.8 stored.

use std::io;
use std::path::Path;

/// Deletes its lists of attempts at items, which nothing reads any more.
pub(crate) fn forget_attempts(data: &Path) -> io::Result<()> {
    for file in data.read_dir()? {
        let file = file?;
        if file.file_name().to_str().is_some_and(|name| name == "index" || name.starts_with("attempts-")) {
            std::fs::remove_file(file.path())?;
        }
    }
    Ok(())
}
