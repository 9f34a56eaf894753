//! What releases up to 0.6.0 stored of her position, of which only her town is still of use.

use std::io;
use std::path::{Path, PathBuf};

use alibi_base::files;
use alibi_proof::{Disc, Point};
use serde::Deserialize;

#[derive(Deserialize)]
struct Position {
    name: String,
    disc: Disc,
}

/// Her position, standing or expired, and the network's clocks as she last heard them. The latest comes last.
pub fn position_files(home: &Path) -> io::Result<Vec<PathBuf>> {
    let is_one = |name: &str| name == "date.toml" || name.starts_with("position.") && name.ends_with(".toml");
    let mut found = std::fs::read_dir(home)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    found.retain(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_one));
    found.sort_by_cached_key(|path| path.metadata().and_then(|facts| facts.modified()).ok());
    Ok(found)
}

/// The name and the centre of the last position that she gave.
pub fn town(home: &Path) -> Option<(String, Point)> {
    let Position { name, disc } = position_files(home).ok()?.iter().rev().find_map(|it| files::read_toml(it).ok())?;
    Some((name, disc.centre))
}
