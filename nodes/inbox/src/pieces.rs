//! The uploads in one bucket, for when no folder can take them. A bucket writes nothing in place, so each piece is an object.

use std::collections::HashSet;
use std::io::{self, Cursor, ErrorKind, Read};
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use alibi_base::checksummed;
use alibi_protocol::upload::{Answer, Manifest, UploadId};
use parking_lot::Mutex;

use crate::abandoned::{KEPT, MOST_UPLOADS};
use crate::check::{Awaited, Check, Checks};
use crate::disk::{PARTIAL, Unfit, refusal, spare_folder};
use crate::files::TOO_MANY;
use crate::item::Name;
use crate::partial::{self, unless_gone};
use crate::stores::{Member, Stores};
use crate::uploads::Place;

/// Has the manifest, and the time of the last offer. An upload without it is over.
const OFFER: &str = "offer";
const VERSION: u32 = 1;

#[derive(Clone)]
pub struct Pieces {
    stores: Stores,
    store: usize,
    /// The path under which each upload has its own.
    uploads: String,
    checks: Arc<Mutex<Checks>>,
}

impl Pieces {
    /// Each bucket that syncs. No other could confirm a file while the folders fail.
    pub fn of(stores: &Stores) -> impl Iterator<Item = Self> {
        let uploads = format!("{}/{PARTIAL}", spare_folder(stores));
        let is_fit = |it: &Member| it.medium.folder().is_none() && it.medium.syncs();
        let fit = stores.all().filter(move |store| is_fit(stores.member(*store)));
        fit.map(move |store| Self { stores: stores.clone(), store, uploads: uploads.clone(), checks: Arc::default() })
    }

    fn advance(&self, id: UploadId, manifest: Manifest, check: &Check) -> io::Result<Answer> {
        let name = self.stores.name_for(id, self.store)?;
        if !self.member().has_whole(&name, &manifest)
            && let Some(answer) = self.gather(id, &name, &manifest, check)?
        {
            return Ok(answer);
        }
        // If this fails, the pieces go with a sweep, or when the file is removed.
        self.discard(id).ok();
        let kept = self.stores.keep_copy(&name, manifest, self.store, check.read_bytes.clone());
        Ok(kept.map_or_else(refusal, |()| Answer::Stored(name.to_string())))
    }

    /// Makes the pieces this store's copy of the file, or else gives the answer.
    fn gather(&self, id: UploadId, name: &Name, manifest: &Manifest, check: &Check) -> io::Result<Option<Answer>> {
        let medium = &self.member().medium;
        if self.offered(id)?.is_none() && medium.list(&self.uploads)?.len() >= MOST_UPLOADS {
            return Ok(Some(Answer::Refused(TOO_MANY.into())));
        }
        medium.write(&self.path(id, OFFER), &checksummed::encode(VERSION, &(manifest, SystemTime::now())))?;
        let held = HashSet::<String>::from_iter(medium.list(&self.upload(id))?);
        let marks = Vec::from_iter((0..manifest.pieces()).map(|index| u8::from(held.contains(&index.to_string()))));
        if let Some(answer) = partial::missing(manifest, partial::unmarked(&marks)) {
            return Ok(Some(answer));
        }
        let unread = 0..manifest.pieces();
        let mut joined = Joined { pieces: self, id, manifest, unread, piece: Cursor::default() };
        match self.member().put(name, manifest, check.counted(&mut joined)) {
            Err(error) if error.kind() == ErrorKind::InvalidData => match joined.unread.next() {
                // It may have rotted, so the next offer asks for it.
                Some(index) => medium.remove(&self.path(id, index)).map(|()| Some(Answer::Unknown)),
                None => self.discard(id).map(|()| Some(Answer::Damaged)),
            },
            Err(error) => Err(error),
            // The next offer then finds the file another name.
            Ok(()) => Ok(self.member().heed_removal(name)?.then_some(Answer::Checking(0))),
        }
    }

    /// Gives up the uploads that have had their time, and what is left of those that are over.
    pub fn sweep_at(&self, now: SystemTime) -> io::Result<()> {
        for id in self.member().medium.list(&self.uploads)?.iter().filter_map(|name| name.parse().ok()) {
            if self.offered(id)?.is_none_or(|(_, at)| now.duration_since(at).is_ok_and(|idle| idle >= KEPT)) {
                self.discard(id)?;
            }
        }
        Ok(())
    }

    fn offered(&self, id: UploadId) -> io::Result<Option<(Manifest, SystemTime)>> {
        let mut bytes = Vec::new();
        unless_gone(self.member().medium.open(&self.path(id, OFFER)).and_then(|mut it| it.read_to_end(&mut bytes)))?;
        Ok(checksummed::decode(VERSION, &bytes).ok())
    }

    fn member(&self) -> &Member {
        self.stores.member(self.store)
    }

    fn upload(&self, id: UploadId) -> String {
        format!("{}/{id}", self.uploads)
    }

    fn path(&self, id: UploadId, part: impl std::fmt::Display) -> String {
        format!("{}/{part}", self.upload(id))
    }
}

impl Place for Pieces {
    fn store(&self) -> usize {
        self.store
    }

    /// Even listing the pieces may be slow, so all is done as a check.
    fn offer(
        &self,
        id: UploadId,
        manifest: &Manifest,
        awaited: Option<Awaited>,
    ) -> Result<(Answer, Option<Awaited>), Unfit> {
        let join_or_start = || {
            let (mut checks, pieces, manifest) = (self.checks.lock(), self.clone(), manifest.clone());
            match checks.get(&id) {
                Some(check) => Ok((check.clone(), false)),
                None => Check::start(&self.checks, &mut checks, id, move |it| Ok(pieces.advance(id, manifest, it)?)),
            }
        };
        Check::answer(awaited.map_or_else(join_or_start, Ok)?)
    }

    fn take_piece(&self, id: UploadId, index: u64, bytes: &[u8]) -> Result<Answer, Unfit> {
        let Some((manifest, _)) = self.offered(id)? else { return Ok(Answer::Unknown) };
        if let Some(refusal) = partial::misfit(&manifest, index, bytes) {
            return Ok(refusal);
        }
        self.member().medium.write(&self.path(id, index), bytes)?;
        Ok(Answer::Taken)
    }

    fn discard(&self, id: UploadId) -> io::Result<()> {
        [self.path(id, OFFER), self.upload(id)].iter().try_for_each(|path| self.member().medium.destroy(path))
    }

    fn sweep(&self) -> io::Result<()> {
        self.sweep_at(SystemTime::now())
    }
}

/// An upload's pieces, read as one file.
struct Joined<'a> {
    pieces: &'a Pieces,
    id: UploadId,
    manifest: &'a Manifest,
    unread: Range<u64>,
    piece: Cursor<Vec<u8>>,
}

impl Read for Joined<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (count, index) = (self.piece.read(buffer)?, self.unread.start);
        if count > 0 || buffer.is_empty() || self.unread.is_empty() {
            return Ok(count);
        }
        let (path, span) = (self.pieces.path(self.id, index), self.manifest.span(index..index + 1));
        self.piece = Cursor::new(self.pieces.member().medium.read_span(&path, 0..span.end - span.start)?);
        self.unread.start += 1;
        self.piece.read(buffer)
    }
}
