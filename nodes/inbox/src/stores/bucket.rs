//! A store in an S3 bucket.

use std::io::{self, Cursor, Read};
use std::ops::Range;

use alibi_base::Hash;
use alibi_stores::{Caller, S3, version_of};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::Semaphore;

use super::medium::Medium;
use crate::abandoned::SAFE;
use crate::item::{FILES, Name};
use crate::partial::{MANIFEST, unless_gone};
use alibi_protocol::upload::Manifest;

/// A large item is written and read in parts of this size. S3 wants at least 5 MiB.
const PART_BYTES: u64 = 8 << 20;
/// Each holds a part in memory, and a slow bucket would gather hundreds.
const LARGE_WRITES: usize = 16;
const LARGE_BYTES: u64 = 1 << 18;
/// A listing is given as long as so many bytes.
const LISTING_BYTES: u64 = 2 << 20;
const TRIAL: &str = "trial";

pub struct Bucket {
    place: String,
    s3: S3,
    caller: Caller,
    syncs: bool,
    large_writes: Semaphore,
}

impl Bucket {
    pub fn new(listed: alibi_stores::Bucket) -> anyhow::Result<Self> {
        let large_writes = Semaphore::new(LARGE_WRITES);
        Ok(Self {
            place: listed.place(),
            s3: listed.open()?,
            caller: Caller::new()?,
            syncs: listed.syncs,
            large_writes,
        })
    }

    fn write_in_parts(&self, path: &str, source: &mut dyn Read) -> io::Result<()> {
        let mut next = || {
            let mut part = Vec::new();
            (&mut *source).take(PART_BYTES).read_to_end(&mut part).map(|_| part)
        };
        let mut part = next()?;
        if (part.len() as u64) < PART_BYTES {
            return self.write(path, &part);
        }
        let mut upload = self.caller.call(0, self.s3.objects.put_multipart(&key(path)?))?;
        let write = || {
            while !part.is_empty() {
                self.caller.call(PART_BYTES, upload.put_part(part.into()))?;
                part = next()?;
            }
            self.caller.call(PART_BYTES, upload.complete()).map(drop)
        };
        write().inspect_err(|_| drop(self.caller.call(0, upload.abort())))
    }
}

impl Medium for Bucket {
    fn syncs(&self) -> bool {
        self.syncs
    }

    fn place(&self) -> String {
        self.place.clone()
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let found = self.caller.call(LISTING_BYTES, self.s3.objects.list_with_delimiter(Some(&key(path)?)))?;
        let paths = found.objects.into_iter().map(|object| object.location).chain(found.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    fn open(&self, path: &str) -> io::Result<Box<dyn Read + '_>> {
        let key = key(path)?;
        let unread = 0..self.caller.call(0, self.s3.objects.head(&key))?.size;
        Ok(Box::new(Parts { bucket: self, key, unread, part: Cursor::default() }))
    }

    fn read_span(&self, path: &str, span: Range<u64>) -> io::Result<Vec<u8>> {
        let (mut bytes, key) = (vec![0; (span.end - span.start) as usize], key(path)?);
        Parts { bucket: self, key, unread: span, part: Cursor::default() }.read_exact(&mut bytes).map(|()| bytes)
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.caller.call(bytes.len() as u64, self.s3.objects.put(&key(path)?, bytes.to_vec().into())).map(drop)
    }

    fn version(&self, path: &str) -> io::Result<Hash> {
        Ok(version_of(&self.caller.call(0, self.s3.objects.head(&key(path)?))?))
    }

    fn has_note(&self, path: &str) -> io::Result<bool> {
        match unless_gone(self.caller.call(0, self.s3.objects.head(&key(path)?)))? {
            Some(note) if note.size > 0 => Err(io::Error::other("it gives something else in place of an empty file")),
            note => Ok(note.is_some()),
        }
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        for path in self.list(path)?.iter().map(|inside| format!("{path}/{inside}")).chain([path.to_owned()]) {
            unless_gone(self.caller.call(0, self.s3.objects.delete(&key(&path)?)))?;
        }
        Ok(())
    }

    fn destroy(&self, path: &str) -> io::Result<()> {
        self.caller.call(LISTING_BYTES, self.s3.destroy_remains(path)).and(self.remove(path))
    }

    fn write_item(&self, name: &Name, manifest: &Manifest, source: &mut dyn Read) -> io::Result<()> {
        let turn = (manifest.size > LARGE_BYTES).then(|| self.caller.call(manifest.size, self.large_writes.acquire()));
        let _turn = turn.transpose()?;
        self.write_in_parts(&name.path(manifest), source)?;
        if name.is(FILES) {
            self.write(&format!("{name}/{MANIFEST}"), toml::to_string(manifest).map_err(io::Error::other)?.as_bytes())?;
        }
        Ok(())
    }

    fn try_writing(&self) -> io::Result<()> {
        self.write(TRIAL, TRIAL.as_bytes())
    }

    fn tidy(&self) {
        let is_old =
            |begun: jiff::Timestamp| begun.duration_until(jiff::Timestamp::now()).as_secs() > SAFE.as_secs() as i64;
        let is_abandoned = |begun: Option<&str>| begun.and_then(|it| it.parse().ok()).is_some_and(is_old);
        self.caller.call(LISTING_BYTES, self.s3.abort_uploads(FILES, is_abandoned)).ok();
        self.caller.call(LISTING_BYTES, self.s3.destroy_old_versions(TRIAL)).ok();
    }
}

fn key(path: &str) -> io::Result<Path> {
    Path::parse(path).map_err(io::Error::other)
}

struct Parts<'a> {
    bucket: &'a Bucket,
    key: Path,
    unread: Range<u64>,
    part: Cursor<Vec<u8>>,
}

impl Read for Parts<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.part.position() == self.part.get_ref().len() as u64 && !self.unread.is_empty() {
            let span = self.unread.start..self.unread.end.min(self.unread.start + PART_BYTES);
            self.part = Cursor::new(
                self.bucket
                    .caller
                    .call(span.end - span.start, self.bucket.s3.objects.get_range(&self.key, span.clone()))?
                    .into(),
            );
            self.unread.start = span.end;
        }
        self.part.read(buffer)
    }
}
