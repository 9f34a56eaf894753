//! What a store must do, whether it is a folder or a bucket. Every call blocks, perhaps for ever.

use std::io::{self, Read};
use std::ops::Range;

use crate::item::Name;
use alibi_protocol::upload::Manifest;

/// The rest of a write that was begun.
pub type Finish<'a> = Box<dyn FnOnce() -> io::Result<()> + 'a>;

/// Paths are relative to the store. A write is durable when it returns, and a failed one leaves no part of itself.
pub trait Medium: Send + Sync {
    /// Says where the store is. It is the same for any two ways of naming one store that can be told apart.
    fn place(&self) -> String;

    /// The names directly under a path, which are none if there is no such path.
    fn list(&self, path: &str) -> io::Result<Vec<String>>;

    /// Fails with `NotFound` only if the store answers that nothing is there.
    fn open(&self, path: &str) -> io::Result<Box<dyn Read + '_>>;

    /// Just these bytes, or else it fails.
    fn read_span(&self, path: &str, span: Range<u64>) -> io::Result<Vec<u8>>;

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()>;

    /// The same in two steps. In a folder, the second fails if the folder was emptied or replaced since the first.
    fn begin_write(&self, path: String, bytes: Vec<u8>) -> io::Result<Finish<'_>> {
        Ok(Box::new(move || self.write(&path, &bytes)))
    }

    /// Writes an item from a source, which it reads to its end first.
    fn write_item(&self, name: &Name, manifest: &Manifest, source: &mut dyn Read) -> io::Result<()>;

    /// Shows that a message could be written.
    fn try_writing(&self) -> io::Result<()>;

    /// Removes what crashes have left of writes.
    fn tidy(&self) {}
}
