//! What a store must do, whether it is a folder or a bucket. Every call blocks, perhaps for ever.

use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use alibi_base::Hash;
use parking_lot::Mutex;

use crate::item::Name;
use crate::partial::unless_gone;
use alibi_protocol::upload::Manifest;

/// Paths are relative to the store. A failed write leaves no part of itself.
pub trait Medium: Send + Sync {
    /// Says where the store is. It is the same for any two ways of naming one store that can be told apart.
    fn place(&self) -> String;

    /// Its path, if it is a folder.
    fn folder(&self) -> Option<&Path> {
        None
    }

    /// If it is a folder: where its disk was last known to be [mounted](super::mounts).
    fn mount(&self) -> Option<&Mutex<Option<PathBuf>>> {
        None
    }

    /// Whether a write is known to be on disk when it returns. An S3 server may answer first.
    fn syncs(&self) -> bool;

    /// The names directly under a path, which are none if there is no such path.
    fn list(&self, path: &str) -> io::Result<Vec<String>>;

    /// Fails with `NotFound` only if the store answers that nothing is there.
    fn open(&self, path: &str) -> io::Result<Box<dyn Read + '_>>;

    /// Changes whenever the path is written. It fails as [`Self::open`] does.
    fn version(&self, path: &str) -> io::Result<Hash>;

    /// Whether it has a note, which is an empty file.
    fn has_note(&self, path: &str) -> io::Result<bool> {
        Ok(unless_gone(self.version(path))?.is_some())
    }

    /// Just these bytes, or else it fails.
    fn read_span(&self, path: &str, span: Range<u64>) -> io::Result<Vec<u8>>;

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()>;

    /// Sees to it that empty files under this path need no room.
    fn make_place(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    /// Deletes what crashes have left of writing these items.
    fn remove_drafts(&self, _names: &[Name]) -> io::Result<()> {
        Ok(())
    }

    /// Deletes a path, and what is directly under it, if there is any.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// The same for what a sender sent, of which no version or part may stay.
    fn destroy(&self, path: &str) -> io::Result<()> {
        self.remove(path)
    }

    /// Writes an item from a source, which it reads to its end first.
    fn write_item(&self, name: &Name, manifest: &Manifest, source: &mut dyn Read) -> io::Result<()>;

    /// Shows that a message could be written.
    fn try_writing(&self) -> io::Result<()>;

    /// Removes what crashes have left of writes.
    fn tidy(&self) {}
}
