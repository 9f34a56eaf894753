//! Uploads on disk. Each is a folder, which moves from `partial/` to `files/` once its hash is checked.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::files;
use parking_lot::{Condvar, Mutex};

use crate::abandoned::{self, KEPT, MOST_UPLOADS, SAFE};
use crate::store::{make_folder, refusal, sync};
use crate::upload::{Answer, MAX_FILE_BYTES, MAX_NAME_BYTES, Manifest, UploadId, measure};

const PARTIAL: &str = "partial";
const FILES: &str = "files";
/// It is written last, so a folder without one holds nothing.
const MANIFEST: &str = "manifest.toml";
/// One byte for each piece, set once the piece is on disk. A mark that a power loss takes only costs a resend.
pub const MARKS: &str = "pieces";
const MAX_RANGES: usize = 128;
/// Files leave this much of the disk for messages.
const RESERVED_BYTES: u64 = 100_000_000;
/// A longer wait for a check would eat into the round trip's proof, so the sender asks again.
const CHECK_WAIT: Duration = Duration::from_millis(150);
const OUTCOME_KEPT: Duration = Duration::from_secs(60);
const SHOWN_NAME_BYTES: usize = 160;

#[derive(Clone)]
pub struct Files {
    root: PathBuf,
    checks: Arc<Checks>,
}

#[derive(Default)]
struct Checks {
    /// Offers and removals take turns by this lock.
    outcomes: Mutex<Outcomes>,
    ended: Condvar,
}

/// `None` while a check runs.
type Outcomes = HashMap<UploadId, Option<(Answer, Instant)>>;

impl Files {
    pub fn new(root: PathBuf) -> Self {
        Self { root, checks: Arc::default() }
    }

    pub fn offer(&self, id: UploadId, manifest: Manifest) -> io::Result<Answer> {
        if manifest.size > MAX_FILE_BYTES || manifest.name.len() > MAX_NAME_BYTES {
            let limits = format!("it takes files of {MAX_FILE_BYTES} bytes at most, with names of {MAX_NAME_BYTES}");
            return Ok(Answer::Refused(limits));
        }
        let mut outcomes = self.checks.outcomes.lock();
        outcomes.retain(|_, outcome| outcome.as_ref().is_none_or(|(_, at)| at.elapsed() < OUTCOME_KEPT));
        if !outcomes.contains_key(&id) {
            if !self.folder(FILES, id).exists()
                && let Some(answer) = self.prepare(id, &manifest, &outcomes)?
            {
                return Ok(answer);
            }
            let files = self.clone();
            std::thread::Builder::new().spawn(move || {
                let outcome = files.check(id, &manifest).unwrap_or_else(refusal);
                files.checks.outcomes.lock().insert(id, Some((outcome, Instant::now())));
                files.checks.ended.notify_all();
            })?;
            outcomes.insert(id, None);
        }
        self.checks.ended.wait_while_for(&mut outcomes, |outcomes| outcomes.get(&id) == Some(&None), CHECK_WAIT);
        let outcome = outcomes.get(&id).cloned().flatten();
        Ok(outcome.inspect(|_| drop(outcomes.remove(&id))).map_or(Answer::Checking, |(answer, _)| answer))
    }

    /// Makes room for an upload, and says what it lacks. `None` if it has every piece.
    fn prepare(&self, id: UploadId, manifest: &Manifest, checks: &Outcomes) -> io::Result<Option<Answer>> {
        let folder = self.folder(PARTIAL, id);
        if !folder.join(MANIFEST).exists() {
            if let Some(lack) = self.make_room(manifest.size, checks)? {
                return Ok(Some(Answer::Refused(lack.into())));
            }
            make_folder(&folder)?;
            for (name, length) in [(&*file_name(&manifest.name), manifest.size), (MARKS, manifest.pieces())] {
                let file = File::create(folder.join(name))?;
                file.set_len(length)?;
                file.sync_all()?;
            }
            files::write_toml(&folder.join(MANIFEST), manifest)?;
        }
        let mut pieces = unmarked(&fs::read(folder.join(MARKS))?);
        let lacking: u64 = pieces.iter().map(|range| manifest.span(range.clone())).map(|at| at.end - at.start).sum();
        pieces.truncate(MAX_RANGES);
        Ok((lacking > 0).then(|| Answer::Missing { pieces, held_bytes: manifest.size - lacking }))
    }

    /// Gives up stale uploads until a new one fits, or else says what is lacking.
    fn make_room(&self, size: u64, checks: &Outcomes) -> io::Result<Option<&'static str>> {
        let uploads = abandoned::by_idleness(&self.root.join(PARTIAL))?;
        let (mut count, mut stale) = (uploads.len(), uploads.iter().filter(|(idle, _)| *idle >= SAFE));
        // Nothing is given up for a file that would not fit anyway.
        let wanted = (size + RESERVED_BYTES).saturating_sub(self.free_bytes()?);
        let is_hopeless = wanted > 0 && stale.clone().map(|(_, upload)| abandoned::bytes(upload)).sum::<u64>() < wanted;
        loop {
            let lack = match self.free_bytes()? >= size + RESERVED_BYTES {
                true if count < MOST_UPLOADS => return Ok(None),
                true => "it has too many unfinished uploads",
                false => "its disk has no room for the file",
            };
            let Some((_, upload)) = stale.next().filter(|_| !is_hopeless) else { return Ok(Some(lack)) };
            count -= usize::from(self.give_up(upload, checks)?);
        }
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.root)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Gives up the uploads that have had their time.
    pub fn sweep(&self) -> io::Result<()> {
        let checks = self.checks.outcomes.lock();
        let uploads = abandoned::by_idleness(&self.root.join(PARTIAL))?;
        let mut stale = uploads.iter().filter(|(idle, _)| *idle >= KEPT);
        stale.try_for_each(|(_, upload)| self.give_up(upload, &checks).map(drop))
    }

    /// Removes an upload, unless it is being checked or is something of an editor's. Returns whether it did.
    fn give_up(&self, upload: &Path, checks: &Outcomes) -> io::Result<bool> {
        let id = upload.file_name().and_then(|name| name.to_str()?.parse::<UploadId>().ok());
        let Some(id) = id.filter(|id| !checks.contains_key(id)) else { return Ok(false) };
        discard(upload)?;
        tracing::info!(%id, "removed an abandoned upload");
        Ok(true)
    }

    pub fn take_piece(&self, id: UploadId, index: u64, bytes: &[u8]) -> io::Result<Answer> {
        match write_piece(&self.folder(PARTIAL, id), index, bytes) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Answer::Unknown),
            answer => answer,
        }
    }

    /// Checks an upload that has every piece. One that was stored before is checked again, since it may be gone.
    fn check(&self, id: UploadId, manifest: &Manifest) -> io::Result<Answer> {
        let (partial, stored, name) = (self.folder(PARTIAL, id), self.folder(FILES, id), file_name(&manifest.name));
        let is_whole = |folder: &Path| match File::open(folder.join(&name)).and_then(measure) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            measured => Ok::<_, io::Error>(measured? == (manifest.size, manifest.sha256)),
        };
        if stored.exists() {
            if !is_whole(&stored)? {
                // An editor has moved or changed it. Her work is set aside, and the file is taken anew.
                fs::rename(&stored, stored.with_extension(format!("changed-{:08x}", rand::random::<u32>())))?;
                return Ok(Answer::Checking);
            }
        } else {
            // NFS locks only a file that is open for writing.
            let marks = File::options().write(true).open(partial.join(MARKS))?;
            // This waits out the last writers. Later ones find their piece marked, and leave it alone.
            marks.lock()?;
            marks.unlock()?;
            if !is_whole(&partial)? {
                discard(&partial)?;
                return Ok(Answer::Damaged);
            }
            make_folder(&self.root.join(FILES))?;
            fs::rename(&partial, &stored)?;
            fs::remove_file(stored.join(MARKS))?;
            tracing::info!(%id, bytes = manifest.size, "stored a file");
        }
        sync(&self.root.join(FILES))?;
        Ok(Answer::Stored(format!("{FILES}/{id}/{name}")))
    }

    fn folder(&self, stage: &str, id: UploadId) -> PathBuf {
        self.root.join(stage).join(id.to_string())
    }
}

/// The manifest goes first, so that a crash leaves nothing that looks like an upload.
fn discard(upload: &Path) -> io::Result<()> {
    match fs::remove_file(upload.join(MANIFEST)) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => fs::remove_dir_all(upload),
    }
}

fn write_piece(folder: &Path, index: u64, bytes: &[u8]) -> io::Result<Answer> {
    let open = |name: &str| File::options().read(true).write(true).open(folder.join(name));
    let marks = open(MARKS)?;
    let Ok(manifest) = files::read_toml::<Manifest>(&folder.join(MANIFEST)) else { return Ok(Answer::Unknown) };
    let span = manifest.span(index..index.saturating_add(1));
    if span.is_empty() || span.end - span.start != bytes.len() as u64 {
        return Ok(Answer::Refused("a piece does not fit the file".into()));
    }
    let mut mark = [0];
    marks.lock_shared()?;
    marks.read_exact_at(&mut mark, index)?;
    if mark == [0] {
        let file = open(&file_name(&manifest.name))?;
        file.write_all_at(bytes, span.start)?;
        file.sync_data()?;
        marks.write_all_at(&[1], index)?;
    }
    Ok(Answer::Taken)
}

fn unmarked(marks: &[u8]) -> Vec<Range<u64>> {
    let mut end = 0;
    let runs = marks.chunk_by(|a, b| a == b).filter_map(|run| {
        end += run.len() as u64;
        (run[0] == 0).then(|| end - run.len() as u64..end)
    });
    runs.collect()
}

/// A name that still tells an editor what the file is, and that no shell or file system reads as anything else.
fn file_name(sent: &str) -> String {
    let tame: String = sent.chars().map(|c| if c.is_alphanumeric() || "._-".contains(c) { c } else { '_' }).collect();
    // A long name keeps its end, which has the extension.
    format!("file-{}", &tame[tame.ceil_char_boundary(tame.len().saturating_sub(SHOWN_NAME_BYTES))..])
}
