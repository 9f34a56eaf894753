//! Reading files that people edit, and writing files that must survive a power loss.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::{BadInput, Hash, checksummed, system};

/// What systems put on a disk by themselves, as when it is formatted or first plugged in.
const A_DISKS_OWN: [&str; 11] = [
    "lost+found",
    "System Volume Information",
    "$RECYCLE.BIN",
    ".Trash",
    ".Spotlight-V100",
    ".fseventsd",
    ".DS_Store",
    ".snapshot",
    ".zfs",
    "#recycle",
    "@eaDir",
];

/// Reads UTF-8 text, or the UTF-16 that a byte-order mark announces, without that mark.
pub fn read_text(path: &Path) -> Result<String, BadInput> {
    parse_text(path, &std::fs::read(path).map_err(|why| blame(path, why))?)
}

/// The same for a file that has been read.
pub fn parse_text(path: &Path, bytes: &[u8]) -> Result<String, BadInput> {
    let (text, _, is_garbled) = encoding_rs::UTF_8.decode(bytes);
    if is_garbled {
        let line =
            1 + text.chars().take_while(|&it| it != char::REPLACEMENT_CHARACTER).filter(|&it| it == '\n').count();
        return Err(blame(path, format!("line {line} is not UTF-8 text; save the file as UTF-8, or as \"CSV UTF-8\"")));
    }
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// The names in a folder, which may be the top of a disk, but for those that even an empty disk has.
pub fn contents_of(folder: &Path) -> impl Iterator<Item = String> {
    let names = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name().display().to_string());
    names.filter(|name| !A_DISKS_OWN.iter().any(|own| name.starts_with(own)))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, BadInput> {
    parse_toml(path, &read_text(path)?)
}

pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, BadInput> {
    toml::from_str(text).map_err(|why| blame(path, why))
}

pub fn write_toml<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    write_durably(path, toml::to_string(value).map_err(io::Error::other)?.as_bytes())
}

/// Replaces a file, readable by its owner only: after a crash it is wholly old or wholly new.
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    put_in_place(draft_for(path, bytes)?, path)
}

/// A file beside this path, readable by its owner only, which is removed unless it is [put in place](put_in_place).
pub fn draft_beside(path: &Path) -> io::Result<NamedTempFile> {
    let create = |path: &Path| system::open_private(File::options().read(true).write(true).create_new(true), path);
    let folder = folder_of(path);
    tempfile::Builder::new().make_in(folder, create).map_err(|why| io::Error::new(why.kind(), blame(folder, why).0))
}

/// Gives a draft that has been synced this name, for good.
pub fn put_in_place(draft: NamedTempFile, path: &Path) -> io::Result<()> {
    let mut draft = draft.into_temp_path();
    system::rename(&draft, path)?;
    draft.disable_cleanup(true);
    system::sync(folder_of(path))
}

/// The same, but a file that is there stays as it is, even if another process made it a moment ago.
pub fn write_if_missing(path: &Path, bytes: &[u8]) -> io::Result<()> {
    match draft_for(path, bytes)?.persist_noclobber(path) {
        Err(failed) if failed.error.kind() != io::ErrorKind::AlreadyExists => Err(failed.error),
        _ => system::sync(folder_of(path)),
    }
}

fn draft_for(path: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let mut file = draft_beside(path)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// All in a folder whose names start so, in order. A folder that is absent has none.
pub fn starting_with(folder: &Path, start: &str) -> io::Result<Vec<PathBuf>> {
    let mut found = match folder.read_dir().and_then(|entries| entries.collect::<io::Result<Vec<_>>>()) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries.map_err(|why| io::Error::new(why.kind(), blame(folder, why).0))?,
    };
    found.retain(|entry| entry.file_name().as_encoded_bytes().starts_with(start.as_bytes()));
    found.sort_by_key(|entry| entry.file_name());
    Ok(found.iter().map(|entry| entry.path()).collect())
}

/// The top of the file system that a path lies on, or would.
pub fn mount_of(path: &Path) -> io::Result<PathBuf> {
    let is_absent = |found: &io::Result<_>| found.as_ref().is_err_and(|why| why.kind() == io::ErrorKind::NotFound);
    let nearest = path.ancestors().map(Path::canonicalize).find(|found| !is_absent(found));
    let mut top = nearest.ok_or(io::ErrorKind::NotFound)??;
    let drive = system::drive_of(&top)?;
    while let Some(above) = top.parent()
        && system::drive_of(above)? == drive
    {
        top.pop();
    }
    Ok(top)
}

/// Refuses a place where a backup would lie on another disk than was meant: an address, or a path whose disk is away.
///
/// A file in the folder `notes` remembers where that disk was mounted.
pub fn check_backup_place(path: &Path, notes: &Path) -> Result<(), BadInput> {
    const FORMAT: u32 = 1;
    if path.to_string_lossy().contains("://") {
        return Err(blame(path, "a backup goes into a folder, and this is an address"));
    }
    let (above, place) = (folder_of(path), std::path::absolute(path).map_err(|why| blame(path, why))?);
    if !above.try_exists().map_err(|why| blame(above, why))? {
        return Err(blame(above, "there is no such folder: mount its disk, or make it"));
    }
    let (place, now) = (PathBuf::from_iter(place.components()), mount_of(&place).map_err(|why| blame(path, why))?);
    let note = notes.join(format!("backup-disk-{:.16}", Hash::of_parts(&[place.as_os_str().as_encoded_bytes()])));
    let (known, now) = (checksummed::read::<String>(FORMAT, &note)?, now.display().to_string());
    match known {
        Some(known) if known == now => Ok(()),
        Some(known) if Path::new(&known).starts_with(&now) && contents_of(path).next().is_none() => {
            Err(blame(path, format!("no disk is mounted at {known} any more: mount one, or back up to another path")))
        }
        // A full disk must not stop its own backup.
        _ => write_durably(&note, &checksummed::encode(FORMAT, &now)).or(Ok(())),
    }
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Waits for the lock on a file, which it makes if need be. The lock ends with the file or the process.
pub fn take_turn(path: &Path) -> io::Result<File> {
    /// Longer than a command waits for a group of replicas.
    const PATIENCE: Duration = Duration::from_secs(120);
    const POLL: Duration = Duration::from_millis(5);
    let named = |why: io::Error| io::Error::new(why.kind(), blame(path, why).0);
    // NFS locks only files that are open for writing.
    let file = File::options().write(true).create(true).truncate(false).open(path).map_err(named)?;
    let deadline = Instant::now() + PATIENCE;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(POLL),
            Err(TryLockError::WouldBlock) => {
                return Err(named(io::Error::other(
                    "another command has held it for two minutes: let it finish, or end it",
                )));
            }
            Err(TryLockError::Error(why)) => return Err(named(why)),
        }
    }
}

/// An error about a file's contents that names the file.
pub fn blame(path: &Path, why: impl std::fmt::Display) -> BadInput {
    BadInput(format!("{}: {why}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_reads_as_windows_saves_it_or_its_first_bad_line_is_named() {
        let (file, text) = (NamedTempFile::new().unwrap(), "Kim\r\nJos\u{e9}\r\n");
        let read = |bytes: Vec<u8>| std::fs::write(&file, bytes).map(|()| read_text(file.path())).unwrap();
        let marked = format!("\u{feff}{text}");
        for unit in [u16::to_le_bytes, u16::to_be_bytes] {
            assert_eq!(read(marked.encode_utf16().flat_map(unit).collect()).unwrap(), text);
        }
        assert_eq!(read(marked.into()).unwrap(), text);
        assert!(read(b"Kim\r\nJos\xe9\r\n".into()).unwrap_err().0.contains("line 2 is not UTF-8 text; save"));
    }
}
