//! What Linux can tell or do for the store. Elsewhere it reads more, and sets no room aside.

pub use own::{set_aside, size, version};

/// A folder's times of change. They are set whenever a file in it comes or goes, and cost far less to read than its list.
pub type Version = [(i64, u32); 2];

#[cfg(target_os = "linux")]
mod own {
    use std::fs::File;
    use std::io;
    use std::path::Path;

    use rustix::fs::{AtFlags, CWD, FallocateFlags, StatxFlags, fallocate, statx};
    use rustix::io::Errno;

    use super::Version;

    /// `None` if the file system does not tell. NFS is made to ask its server.
    pub fn version(folder: &File) -> Option<Version> {
        let times = StatxFlags::MTIME | StatxFlags::CTIME;
        let facts = statx(folder, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, times).ok()?;
        let are_told = StatxFlags::from_bits_retain(facts.stx_mask).contains(times);
        are_told.then(|| [facts.stx_mtime, facts.stx_ctime].map(|time| (time.tv_sec, time.tv_nsec)))
    }

    /// The same for a file's size. Most ledgers have not grown, and this takes one system call where a read takes six.
    pub fn size(path: &Path) -> Option<u64> {
        let facts = statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE).ok()?;
        StatxFlags::from_bits_retain(facts.stx_mask).contains(StatxFlags::SIZE).then_some(facts.stx_size)
    }

    /// Sets room aside after a file's end, and returns how much to count on.
    pub fn set_aside(file: &File, bytes: u64) -> io::Result<u64> {
        match fallocate(file, FallocateFlags::KEEP_SIZE, file.metadata()?.len(), bytes) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(bytes),
            Err(why) => Err(why.into()),
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod own {
    pub fn version(_: &std::fs::File) -> Option<super::Version> {
        None
    }

    pub fn size(_: &std::path::Path) -> Option<u64> {
        None
    }

    pub fn set_aside(_: &std::fs::File, bytes: u64) -> std::io::Result<u64> {
        Ok(bytes)
    }
}
