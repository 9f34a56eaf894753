//! The uploads in one folder: which are let in, and which are being checked.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::abandoned::{self, KEPT, MOST_UPLOADS, SAFE};
use crate::check::{self, Awaited, Check, Checks};
use crate::disk::{Folders, RESERVED_BYTES, Unfit, free_bytes, make_folder};
use crate::partial::{self, unless_gone};
use crate::stores::Stores;
use crate::uploads::Place;
use alibi_protocol::upload::{Answer, Manifest, UploadId};

/// Room is kept for all that an upload lacks, until it has been idle for this long. No connection lasts through that.
const BOOKED_FOR: Duration = Duration::from_secs(600);
const NO_ROOM: &str = "its disk has no room for the file";
pub const TOO_MANY: &str = "it has too many unfinished uploads";

#[derive(Clone)]
pub struct Files {
    folders: Folders,
    stores: Stores,
    /// Offers and removals take turns by this lock.
    checks: Arc<Mutex<Checks>>,
}

impl Files {
    pub fn new(folders: Folders, stores: Stores) -> Self {
        Self { folders, stores, checks: Arc::default() }
    }

    /// The file's check, or the answer if it is not ready for one.
    fn check_if_whole(&self, id: UploadId, manifest: Manifest) -> io::Result<Result<Awaited, Answer>> {
        let mut checks = self.checks.lock();
        if let Some(check) = checks.get(&id) {
            return Ok(Ok((check.clone(), false)));
        }
        check::recover(&self.folders, id)?;
        if !self.folders.stored(id).exists()
            && let Some(answer) = self.prepare(id, &manifest, &mut checks)?
        {
            return Ok(Err(answer));
        }
        let files = self.clone();
        Check::start(&self.checks, &mut checks, id, move |it| it.run(&files.folders, &files.stores, id, &manifest))
            .map(Ok)
    }

    /// Makes room for an upload, and says what it lacks. `None` if it has every piece.
    fn prepare(
        &self,
        id: UploadId,
        manifest: &Manifest,
        checks: &mut MutexGuard<Checks>,
    ) -> io::Result<Option<Answer>> {
        let folder = self.folders.upload(id);
        let found = partial::find(&folder, manifest)?;
        let is_new = found.is_none();
        let pieces = found.unwrap_or_else(|| std::iter::once(0..manifest.pieces()).collect());
        let lacking = partial::bytes_in(manifest, &pieces);
        if is_new || lacking > 0 && abandoned::idleness(&folder) >= BOOKED_FOR / 2 {
            if let Some(lack) = self.make_room(&folder, lacking, checks)? {
                return Ok(Some(Answer::Refused(lack.into())));
            }
            if is_new { partial::begin(&folder, manifest) } else { partial::touch(&folder) }?;
        }
        let answer = partial::missing(manifest, pieces);
        if is_new && answer.is_some() {
            // No other upload waits for this one's syncs.
            MutexGuard::unlocked(checks, || partial::settle(&folder, manifest))?;
        }
        Ok(answer)
    }

    /// Gives up stale uploads until this one's `bytes` fit, or else says what is lacking.
    fn make_room(&self, own: &Path, bytes: u64, checks: &Checks) -> io::Result<Option<&'static str>> {
        let mut uploads = abandoned::by_idleness(&self.folders.uploads())?;
        uploads.retain(|(_, upload)| upload != own);
        let booked = uploads.iter().filter(|(idle, _)| *idle < BOOKED_FOR);
        let needed = bytes + RESERVED_BYTES + booked.map(|(_, upload)| partial::lacking_bytes(upload)).sum::<u64>();
        let (mut count, mut stale) = (uploads.len(), uploads.iter().filter(|(idle, _)| *idle >= SAFE));
        // Nothing is given up for a file that would not fit anyway.
        let wanted = needed.saturating_sub(self.free_bytes()?);
        let is_hopeless = wanted > 0 && stale.clone().map(|(_, upload)| abandoned::bytes(upload)).sum::<u64>() < wanted;
        loop {
            let lack = match self.free_bytes()? >= needed {
                true if count < MOST_UPLOADS => return Ok(None),
                true => TOO_MANY,
                false => NO_ROOM,
            };
            let Some((_, upload)) = stale.next().filter(|_| !is_hopeless) else { return Ok(Some(lack)) };
            count -= usize::from(give_up(upload, checks)?);
        }
    }

    fn free_bytes(&self) -> io::Result<u64> {
        free_bytes(&self.folders.root)
    }
}

impl Place for Files {
    fn store(&self) -> usize {
        self.folders.store
    }

    fn offer(
        &self,
        id: UploadId,
        manifest: &Manifest,
        awaited: Option<Awaited>,
    ) -> Result<(Answer, Option<Awaited>), Unfit> {
        // This also shows a folder that has hung under a check.
        if !self.folders.root.try_exists()? {
            make_folder(&self.folders.root)?;
        }
        let awaited = match awaited {
            Some(awaited) => awaited,
            None => match unless_gone(self.check_if_whole(id, manifest.clone()))? {
                Some(Ok(check)) => check,
                Some(Err(refusal @ Answer::Refused(_))) => return Err(Unfit(refusal)),
                Some(Err(answer)) => return Ok((answer, None)),
                None => return Ok((Answer::Unknown, None)),
            },
        };
        Check::answer(awaited)
    }

    /// Stores the files that a crash left checked, and gives up the uploads that have had their time.
    fn sweep(&self) -> io::Result<()> {
        let checks = self.checks.lock();
        let checked = abandoned::by_idleness(&self.folders.all_checked())?;
        let mut unchecked = checked.iter().filter_map(|(_, folder)| idle_id(folder, &checks));
        unchecked.try_for_each(|id| check::recover(&self.folders, id))?;
        let uploads = abandoned::by_idleness(&self.folders.uploads())?;
        let mut stale = uploads.iter().filter(|(idle, _)| *idle >= KEPT);
        stale.try_for_each(|(_, upload)| give_up(upload, &checks).map(drop))
    }

    fn discard(&self, id: UploadId) -> io::Result<()> {
        give_up(&self.folders.upload(id), &self.checks.lock()).map(drop)
    }

    fn take_piece(&self, id: UploadId, index: u64, bytes: &[u8]) -> Result<Answer, Unfit> {
        if self.free_bytes()? < RESERVED_BYTES / 2 {
            return Err(Unfit(Answer::Refused(NO_ROOM.into())));
        }
        Ok(unless_gone(partial::write_piece(&self.folders.upload(id), index, bytes))?.unwrap_or(Answer::Unknown))
    }
}

/// A folder's id, unless it is being checked or is something of an editor's.
fn idle_id(folder: &Path, checks: &Checks) -> Option<UploadId> {
    folder.file_name()?.to_str()?.parse().ok().filter(|id| !checks.contains_key(id))
}

/// Returns whether it removed the upload.
fn give_up(upload: &Path, checks: &Checks) -> io::Result<bool> {
    let Some(id) = idle_id(upload, checks) else { return Ok(false) };
    partial::discard(upload)?;
    tracing::info!(%id, "removed an abandoned upload");
    Ok(true)
}
