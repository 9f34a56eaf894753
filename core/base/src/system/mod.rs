//! What differs between systems about files. Code that reporters or editors run uses these, and never `std::os`.
//!
//! Three things compile for Windows and then fail there: opening a folder as a file, syncing a file that is open only
//! for reading, and reading a file on which another process has a [`File::lock`].

#[cfg_attr(windows, path = "windows.rs")]
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(target_family = "wasm", path = "browser.rs")]
mod own;

use std::fs::{File, Metadata, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

/// Opens a file. If that makes it, no other user can read it.
pub fn open_private(options: &mut OpenOptions, path: impl AsRef<Path>) -> io::Result<File> {
    own::open_private(options, path.as_ref())
}

/// The same for a file to write, which must be new.
pub fn create_private(path: impl AsRef<Path>) -> io::Result<File> {
    open_private(File::options().write(true).create_new(true), path)
}

/// Whether it is known that no other user can read it.
pub fn is_private(file: &File) -> bool {
    own::is_private(file)
}

/// Makes a new folder that no other user can look into.
pub fn create_private_folder(path: impl AsRef<Path>) -> io::Result<()> {
    own::create_private_folder(path.as_ref())
}

/// The same for a folder and those above it, as far as they are missing.
pub fn ensure_private_folder(path: impl AsRef<Path>) -> io::Result<()> {
    let path = path.as_ref();
    let made = match (create_private_folder(path), path.parent()) {
        (Err(why), Some(parent)) if why.kind() == ErrorKind::NotFound && !parent.as_os_str().is_empty() => {
            ensure_private_folder(parent).and_then(|()| create_private_folder(path))
        }
        (made, _) => made,
    };
    made.or_else(|why| if path.is_dir() { Ok(()) } else { Err(why) })
}

/// Puts a file's bytes, or a folder's list of names, on the disk.
pub fn sync(path: impl AsRef<Path>) -> io::Result<()> {
    own::sync(path.as_ref())
}

/// As [`std::fs::rename`]. Windows renames no folder while a file in it is open, as a virus scanner has each new one
/// for a moment. So there it tries for some seconds.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    own::rename(from.as_ref(), to.as_ref())
}

/// As [`File::try_lock`], but other processes can still read the file.
pub fn try_lock_readable(file: &File) -> Result<(), TryLockError> {
    own::try_lock_readable(file)
}

/// A lock on a file or folder, until it is dropped or its process ends. It follows a renaming, and hinders none.
pub struct Hold {
    _held: own::Hold,
}

impl Hold {
    /// `None` if another has it.
    pub fn try_on(path: impl AsRef<Path>) -> io::Result<Option<Self>> {
        Ok(own::try_hold(path.as_ref())?.map(|_held| Self { _held }))
    }

    /// Waits for it.
    pub fn on(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self { _held: own::hold(path.as_ref())? })
    }

    pub fn is_on(path: impl AsRef<Path>) -> bool {
        own::is_held(path.as_ref())
    }
}

/// Reads and writes at an offset. On Windows they also move the file's own position.
pub trait AtOffset {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

/// How many names a file has.
pub fn link_count(file: &File) -> io::Result<u64> {
    own::link_count(file)
}

/// A number for the file system that a file or folder is on.
pub fn drive_of(path: &Path) -> io::Result<u64> {
    own::drive_of(path)
}

/// Whether a file is marked as one that can be run.
pub fn is_program(path: &Path) -> io::Result<bool> {
    Ok(path.metadata()?.is_file() && own::is_program(path))
}

/// Fails if this user may make no file in a folder.
pub fn check_writable(folder: &Path) -> io::Result<()> {
    own::check_writable(folder)
}

/// Whether a read failed at a bad sector, or at a file system's own checksum.
pub fn is_bad_sector(why: &io::Error) -> bool {
    own::is_bad_sector(why)
}

/// Whether it is a pipe that has a path, as a shell makes for `<(COMMAND)`.
pub fn is_pipe(about: &Metadata) -> bool {
    own::is_pipe(about)
}

/// Standard input, with no buffer.
pub fn stdin() -> io::Result<File> {
    own::stdin()
}

/// Whether a file of this name would be something else here, or would get another name, with no error to say so.
pub fn is_misleading_name(name: &str) -> bool {
    cfg!(windows) && misleads_windows(name)
}

/// After a colon comes the name of a hidden stream, a last dot or space is dropped, and some names are devices.
fn misleads_windows(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default().trim_end_matches(' ').to_ascii_uppercase();
    let is_port = |kind| {
        let number = stem.strip_prefix(kind).unwrap_or_default();
        number.chars().count() == 1 && number.contains(|it: char| it.is_ascii_digit() || "¹²³".contains(it))
    };
    name.contains(':')
        || name.ends_with(['.', ' '])
        || ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"].contains(&stem.as_str())
        || ["COM", "LPT"].into_iter().any(is_port)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_devices_and_dropped_endings_mislead_windows() {
        let misleading = ["a:b", "nul", "Aux.txt", "con .tar.gz", "COM1", "lpt².pdf", "CONOUT$", "etc.", "a "];
        assert!(misleading.into_iter().all(misleads_windows));
        assert!(!["null", "com", "com10", "a.nul", "(2) nul", ".con", "why?"].into_iter().any(misleads_windows));
    }

    #[test]
    fn a_hold_follows_its_folder_and_ends_when_it_is_dropped() {
        let root = tempfile::tempdir().unwrap();
        let (first, second) = (root.path().join("a/b"), root.path().join("c"));
        ensure_private_folder(&first).and_then(|()| ensure_private_folder(&first)).unwrap();
        let held = Hold::on(&first).unwrap();
        rename(&first, &second).and_then(|()| sync(root.path())).unwrap();
        assert!(Hold::is_on(&second) && Hold::try_on(&second).unwrap().is_none());
        drop(held);
        assert!(!Hold::is_on(&second) && Hold::try_on(&second).unwrap().is_some());
    }

    #[test]
    fn a_locked_file_can_be_read_and_not_locked() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let file = create_private(&path).unwrap();
        file.write_all_at(b"words", 2).and_then(|()| Ok(try_lock_readable(&file)?)).unwrap();
        let (other, mut bytes) = (File::open(&path).unwrap(), [0; 5]);
        assert!(matches!(try_lock_readable(&other), Err(TryLockError::WouldBlock)));
        assert!(other.read_exact_at(&mut bytes, 2).is_ok() && bytes == *b"words");
        assert_eq!(other.read_exact_at(&mut bytes, 3).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}
