//! Linux and macOS.

use std::fs::{File, Metadata};
use std::io::{self, Seek};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;

/// Time for a program that has nothing for the pipe to close it.
const PIPE_PATIENCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub struct Input {
    file: File,
    about: Metadata,
}

impl Input {
    pub fn look() -> io::Result<Self> {
        let file = alibi_base::system::stdin()?;
        Ok(Self { about: file.metadata()?, file })
    }

    pub fn is_at(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|other| (other.dev(), other.ino()) == (self.about.dev(), self.about.ino()))
    }

    /// Whether it is a pipe or socket that is not both closed and empty.
    pub fn is_live_pipe(&self) -> io::Result<bool> {
        if !self.about.file_type().is_fifo() && !self.about.file_type().is_socket() {
            return Ok(false);
        }
        let is_silent = poll(&mut [PollFd::new(&self.file, PollFlags::IN)], Some(&PIPE_PATIENCE))? == 0;
        Ok(is_silent || ioctl_fionread(&self.file) != Ok(0))
    }

    /// The size of a file under `/proc` says nothing.
    pub fn is_file_with_bytes(&self) -> bool {
        self.about.is_file() && self.file.read_at(&mut [0], 0).is_ok_and(|bytes| bytes > 0)
    }

    pub fn is_at_start(&mut self) -> io::Result<bool> {
        Ok(self.file.stream_position()? == 0)
    }
}
