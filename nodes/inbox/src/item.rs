//! An item is a message or a file. It never changes, and has the same name in every store.

use std::fmt;
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use alibi_base::Hash;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use alibi_protocol::upload::{Manifest, UploadId};

pub const MESSAGES: &str = "messages";
pub const FILES: &str = "files";
/// An item here stands for all that an inbox held before it kept records, which no endpoint has noted one by one.
pub const ADOPTED: &str = "adopted";
/// In the order of listing, so a listing that has a note of adoption has its items too.
pub const KINDS: [&str; 3] = [ADOPTED, MESSAGES, FILES];
/// No store has this kind. It names an item of which only the mark is left.
const MARKED: &str = "marked";
const MAX_NAME_BYTES: usize = 100;

/// `messages/TIME-RANDOM.txt`, `files/ID`, `files/ID.NUMBER`, `adopted/RANDOM` or `marked/MARK`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name(Arc<str>);

impl Name {
    pub(crate) fn for_message() -> Self {
        let time = jiff::Timestamp::now().strftime("%Y-%m-%dT%H%M%S%.3fZ");
        Self(format!("{MESSAGES}/{time}-{:016x}.txt", rand::random::<u64>()).into())
    }

    pub(crate) fn for_adoption() -> Self {
        Self(format!("{ADOPTED}/{:016x}", rand::random::<u64>()).into())
    }

    pub(crate) fn of_file(id: UploadId) -> Self {
        Self(format!("{FILES}/{id}").into())
    }

    /// What a file is called that comes after this one was removed.
    pub(crate) fn again(&self) -> Self {
        let (first, number) = self.numbered();
        Self(format!("{first}.{}", number + 1).into())
    }

    fn numbered(&self) -> (&str, u64) {
        let numbered = self.0.split_once('.').and_then(|(first, number)| Some((first, number.parse::<u32>().ok()?)));
        numbered.map_or((&*self.0, 1), |(first, number)| (first, number.into()))
    }

    pub fn of_mark(mark: [u8; 8]) -> Self {
        Self(format!("{MARKED}/{:016x}", u64::from_be_bytes(mark)).into())
    }

    /// What may be kept of the item away from its bureau. It does not show even the time in a message's name.
    pub fn mark(&self) -> [u8; 8] {
        self.bare_mark()
            .unwrap_or_else(|| *Hash::of("alibi item mark 1", &self.0).0.first_chunk().expect("it is longer"))
    }

    pub(crate) fn bare_mark(&self) -> Option<[u8; 8]> {
        u64::from_str_radix(self.0.strip_prefix(MARKED)?.strip_prefix('/')?, 16).ok().map(u64::to_be_bytes)
    }

    /// Its id, if it is a file.
    pub(crate) fn file(&self) -> Option<UploadId> {
        self.numbered().0.strip_prefix(FILES)?.strip_prefix('/')?.parse().ok()
    }

    /// The item at a path that a sender is told, or that is its name.
    pub fn at(path: &str) -> Option<Self> {
        let mut parts = path.split('/');
        Self::under(parts.next()?, parts.next()?)
    }

    pub(crate) fn under(kind: &str, own: &str) -> Option<Self> {
        let is_plain = own.len() <= MAX_NAME_BYTES
            && own.starts_with(|c: char| c.is_ascii_alphanumeric())
            && own.bytes().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'-'));
        ((KINDS.contains(&kind) || kind == MARKED) && is_plain).then(|| Self([kind, "/", own].concat().into()))
    }

    /// What follows its kind.
    pub(crate) fn own(&self) -> &str {
        self.0.split_once('/').map_or("", |(_, own)| own)
    }

    pub(crate) fn is(&self, kind: &str) -> bool {
        self.0.starts_with(kind)
    }

    /// Whether an inbox would have chosen it, and not an editor.
    pub(crate) fn is_an_inboxs(&self) -> bool {
        let random = match self.is(FILES) {
            true => return self.file().is_some(),
            false => self.0.strip_suffix(".txt").and_then(|rest| rest.rsplit_once("Z-")),
        };
        random.is_some_and(|(_, random)| random.len() == 16 && u64::from_str_radix(random, 16).is_ok())
    }

    /// Where its bytes are.
    pub(crate) fn path(&self, manifest: &Manifest) -> String {
        if self.is(FILES) { manifest.path_in(&self.0) } else { self.to_string() }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Fails with `InvalidData` if its source does, and in place of ending unless it has read just what the manifest describes.
pub struct Verified<'a, R> {
    source: R,
    manifest: &'a Manifest,
    digest: Sha256,
}

impl<'a, R> Verified<'a, R> {
    pub fn new(source: R, manifest: &'a Manifest) -> Self {
        Self { source, manifest, digest: Sha256::new() }
    }
}

impl<R: Read> Read for Verified<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.source.read(buffer).map_err(|why| match why.kind() {
            ErrorKind::Interrupted => why,
            _ => io::Error::new(ErrorKind::InvalidData, why),
        })?;
        self.digest.update(&buffer[..count]);
        if count == 0 && !buffer.is_empty() && self.digest.clone().finalize()[..] != self.manifest.sha256.0 {
            return Err(io::Error::new(ErrorKind::InvalidData, "the copy has another hash"));
        }
        Ok(count)
    }
}
