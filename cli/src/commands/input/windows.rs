//! Windows, where standard input has no path, and any pipe is taken for one that has something to send.

use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;

use winapi_util::file::typ;

pub struct Input(File);

impl Input {
    pub fn look() -> io::Result<Self> {
        alibi_base::system::stdin().map(Self)
    }

    pub fn is_at(&self, _: &Path) -> bool {
        false
    }

    pub fn is_live_pipe(&self) -> io::Result<bool> {
        Ok(typ(&self.0)?.is_pipe())
    }

    pub fn is_file_with_bytes(&self) -> bool {
        typ(&self.0).is_ok_and(|kind| kind.is_disk()) && self.0.metadata().is_ok_and(|about| about.len() > 0)
    }

    pub fn is_at_start(&mut self) -> io::Result<bool> {
        Ok(self.0.stream_position()? == 0)
    }
}
