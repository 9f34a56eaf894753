//! What events do to a node's data folder.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;

/// How many bytes a corruption damages.
const DAMAGED_BYTES: usize = 4;

pub fn empty(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)
}

/// Makes `to` a copy of `from`. A folder that doesn't exist counts as empty.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    for path in contents(from)? {
        let copy = to.join(path.strip_prefix(from).expect("it was found there"));
        if path.is_dir() { fs::create_dir(copy)? } else { fs::copy(&path, copy).map(drop)? }
    }
    Ok(())
}

/// Flips a few bits, each in a file drawn at random.
pub fn corrupt(folder: &Path, random: &mut impl Rng) -> io::Result<()> {
    let mut files = contents(folder)?;
    files.retain(|path| path.metadata().is_ok_and(|about| about.is_file() && about.len() > 0));
    for _ in 0..DAMAGED_BYTES {
        let Some(path) = files.choose(random) else { break };
        let file = File::options().read(true).write(true).open(path)?;
        let (offset, mut byte) = (random.random_range(0..file.metadata()?.len()), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?;
    }
    Ok(())
}

/// Everything under a folder, each folder before what it holds.
fn contents(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = walkdir::WalkDir::new(folder).min_depth(1).sort_by_file_name().into_iter();
    entries.filter(|_| folder.exists()).map(|entry| Ok(entry?.into_path())).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_copy_keeps_what_a_corruption_changes() {
        let root = tempfile::tempdir().unwrap();
        let (data, backup) = (root.path().join("data"), root.path().join("backup"));
        fs::create_dir_all(data.join("inner")).unwrap();
        fs::write(data.join("inner/file"), [7; 99]).unwrap();
        copy(&data, &backup).unwrap();
        corrupt(&data, &mut rand::rngs::SmallRng::seed_from_u64(1)).unwrap();
        assert_ne!(fs::read(data.join("inner/file")).unwrap(), [7; 99]);
        copy(&backup, &data).unwrap();
        assert_eq!(fs::read(data.join("inner/file")).unwrap(), [7; 99]);
    }
}
