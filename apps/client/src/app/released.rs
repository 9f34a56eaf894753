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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expired_position_still_names_her_town_and_a_damaged_one_names_none() {
        let home = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| std::fs::write(home.path().join(name), text).unwrap();
        ["position.toml", "date.toml", "node.toml"].iter().for_each(|name| write(name, "format = "));
        assert_eq!(town(home.path()), None);
        let stored =
            "format = 1\nname = 'Paris'\nfixed = true\n[disc]\nlat = 48.8\nlon = 2.3\nradius_m = 15000\n[link]\n";
        write("position.expired.NetworkChanged.toml", stored);
        assert_eq!(town(home.path()), Some(("Paris".to_owned(), "48.8,2.3".parse().unwrap())));
        assert_eq!(position_files(home.path()).unwrap().len(), 3);
    }
}
