//! Linux and macOS.

use std::fs::{DirBuilder, File, Metadata, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::io::Errno;

pub type Hold = File;

pub fn open_private(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    options.mode(0o600).open(path)
}

pub fn is_private(file: &File) -> bool {
    file.metadata().is_ok_and(|about| about.mode() & 0o077 == 0)
}

pub fn link_count(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.nlink())
}

pub fn drive_of(path: &Path) -> io::Result<u64> {
    Ok(path.metadata()?.dev())
}

pub fn is_program(path: &Path) -> bool {
    path.metadata().is_ok_and(|about| about.mode() & 0o111 != 0)
}

pub fn check_writable(folder: &Path) -> io::Result<()> {
    Ok(rustix::fs::access(folder, rustix::fs::Access::WRITE_OK)?)
}

pub fn is_bad_sector(why: &io::Error) -> bool {
    match Errno::from_io_error(why) {
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        code => matches!(code, Some(Errno::IO | Errno::BADMSG)),
    }
}

pub fn is_pipe(about: &Metadata) -> bool {
    about.file_type().is_fifo()
}

pub fn stdin() -> io::Result<File> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

pub fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)
}

pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    std::fs::rename(from, to)
}

pub fn try_lock_readable(file: &File) -> Result<(), TryLockError> {
    file.try_lock()
}

pub fn try_hold(path: &Path) -> io::Result<Option<Hold>> {
    let file = open_to_lock(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(why)) => Err(why),
    }
}

pub fn hold(path: &Path) -> io::Result<Hold> {
    open_to_lock(path).and_then(|file| file.lock().map(|()| file))
}

/// NFS locks a file only if it is open for writing, which a folder cannot be.
fn open_to_lock(path: &Path) -> io::Result<File> {
    if path.is_file() { File::options().append(true).open(path) } else { File::open(path) }
}

pub fn is_held(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

impl super::AtOffset for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        FileExt::read_at(self, bytes, offset)
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, bytes, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        FileExt::write_all_at(self, bytes, offset)
    }
}
