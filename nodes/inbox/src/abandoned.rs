//! Which unfinished uploads to give up.
//!
//! Only those in `partial/` ever are. A sender is told that her file is delivered only once it has left there, and
//! one whose upload is gone is told to start again.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// An upload is kept for this long after its last piece, if nothing needs its room.
pub const KEPT: Duration = DAY.saturating_mul(30);
/// And for this long whatever does, so that no sender can push out another's upload that is under way.
pub const SAFE: Duration = DAY;
pub const MOST_UPLOADS: usize = 4096;
/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// The uploads in a folder, each with the time since it last changed, the stalest first.
pub fn by_idleness(partial: &Path) -> io::Result<Vec<(Duration, PathBuf)>> {
    let uploads = match partial.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        uploads => uploads?,
    };
    let dated = uploads.flatten().map(|upload| (idleness(&upload.path()), upload.path()));
    let mut uploads: Vec<_> = dated.collect();
    uploads.sort_by(|a, b| b.cmp(a));
    Ok(uploads)
}

/// The room that an upload takes, which is less than its file's length.
pub fn bytes(upload: &Path) -> u64 {
    let files = upload.read_dir().into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * BLOCK_BYTES).sum()
}

/// Whatever cannot be dated, or is dated in the future, counts as new.
pub fn idleness(upload: &Path) -> Duration {
    let marks = upload.join(crate::partial::MARKS).metadata().or_else(|_| upload.metadata());
    marks.and_then(|marks| marks.modified()).ok().and_then(|at| at.elapsed().ok()).unwrap_or_default()
}
