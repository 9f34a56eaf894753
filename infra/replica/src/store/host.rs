//! What a replica's disk needs of Linux. On other systems this crate is only compiled, for its calls.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::path::Path;

/// `ENOSPC` and `EIO`.
pub const FULL: i32 = 28;
pub const FAILED: i32 = 5;

cfg_select! {
    target_os = "linux" => {
        use rustix::fs::{Advice, fadvise, statvfs};

        pub fn free_bytes(folder: &Path) -> u64 {
            statvfs(folder).map_or(0, |stats| stats.f_bavail.saturating_mul(stats.f_frsize))
        }

        pub fn prefetch(file: &File, start: u64, len: NonZero<u64>) -> io::Result<()> {
            Ok(fadvise(file, start, Some(len), Advice::WillNeed)?)
        }

        pub fn uncache(file: &File, start: u64, len: Option<NonZero<u64>>) -> io::Result<()> {
            Ok(fadvise(file, start, len, Advice::DontNeed)?)
        }
    }
    _ => {
        pub fn free_bytes(_: &Path) -> u64 {
            0
        }

        pub fn prefetch(_: &File, _: u64, _: NonZero<u64>) -> io::Result<()> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn uncache(_: &File, _: u64, _: Option<NonZero<u64>>) -> io::Result<()> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }
}
