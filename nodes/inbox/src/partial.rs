//! One upload under way: its folder in `partial/`, any part of which may be deleted at any time.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::time::SystemTime;

use alibi_base::files;
use serde::Deserialize;

use crate::disk::{make_folder, sync};
use alibi_protocol::upload::{Answer, Manifest, PIECE_BYTES, file_name};

/// It is written last, so a folder without one holds nothing.
pub const MANIFEST: &str = "manifest.toml";
/// One byte for each piece, set once the piece is on disk. A mark that a power loss takes only costs a resend.
pub const MARKS: &str = "pieces";
const MAX_RANGES: usize = 128;

#[derive(Deserialize)]
pub struct Begun {
    #[serde(flatten)]
    pub manifest: Manifest,
    /// How earlier releases named the first attempt.
    #[serde(rename = "tag")]
    _tag: Option<u32>,
}

/// The pieces that the upload lacks. `None` unless all its parts are there.
pub fn find(folder: &Path, manifest: &Manifest) -> io::Result<Option<Vec<Range<u64>>>> {
    let found = || {
        let (begun, marks) = (read_begun(folder)?, fs::read(folder.join(MARKS))?);
        let lengths = (folder.join(file_name(&manifest.name)).metadata()?.len(), marks.len() as u64);
        let is_sound = begun.manifest == *manifest && lengths == (manifest.size, manifest.pieces());
        Ok(is_sound.then(|| unmarked(&marks)))
    };
    unless_gone(found()).map(Option::flatten)
}

/// Begins the upload anew, whatever is left of it. Until it is [settled](settle), a power loss may take it.
pub fn begin(folder: &Path, manifest: &Manifest) -> io::Result<()> {
    discard(folder)?;
    if !files::folder_of(folder).try_exists()? {
        make_folder(files::folder_of(folder))?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    // A writer opens the marks first, so if those are new, so is its file.
    for (name, length) in [(&*file_name(&manifest.name), manifest.size), (MARKS, manifest.pieces())] {
        File::create(folder.join(name))?.set_len(length)?;
    }
    fs::write(folder.join(MANIFEST), toml::to_string(manifest).map_err(io::Error::other)?)
}

/// Puts an upload that has just begun on disk.
pub fn settle(folder: &Path, manifest: &Manifest) -> io::Result<()> {
    let parts = [&*file_name(&manifest.name), MARKS, MANIFEST].map(|name| folder.join(name));
    parts.iter().map(|part| &**part).chain([folder, files::folder_of(folder)]).try_for_each(sync)
}

/// Makes it count as under way.
pub fn touch(folder: &Path) -> io::Result<()> {
    File::options().write(true).open(folder.join(MARKS))?.set_modified(SystemTime::now())
}

/// The room that its missing pieces will take.
pub fn lacking_bytes(folder: &Path) -> u64 {
    let marks = fs::read(folder.join(MARKS)).unwrap_or_default();
    marks.iter().filter(|mark| **mark == 0).count() as u64 * PIECE_BYTES
}

/// The manifest goes first, so that a crash leaves nothing that looks like an upload.
pub fn discard(folder: &Path) -> io::Result<()> {
    unless_gone(fs::remove_file(folder.join(MANIFEST)))?;
    unless_gone(fs::remove_dir_all(folder)).map(drop)
}

pub fn write_piece(folder: &Path, index: u64, bytes: &[u8]) -> io::Result<Answer> {
    let open = |name: &str| File::options().read(true).write(true).open(folder.join(name));
    let (marks, Begun { manifest, .. }) = (open(MARKS)?, read_begun(folder)?);
    if let Some(refusal) = misfit(&manifest, index, bytes) {
        return Ok(refusal);
    }
    let mut mark = [0];
    marks.lock_shared()?;
    marks.read_exact_at(&mut mark, index)?;
    if mark == [0] {
        let file = open(&file_name(&manifest.name))?;
        file.write_all_at(bytes, index * PIECE_BYTES)?;
        file.sync_data()?;
        marks.write_all_at(&[1], index)?;
    }
    Ok(Answer::Taken)
}

/// Waits out the last writers of an upload that has every piece. Later ones find theirs marked, and leave it alone.
pub fn await_writers(folder: &Path) -> io::Result<()> {
    // NFS locks only a file that is open for writing.
    let marks = File::options().write(true).open(folder.join(MARKS))?;
    marks.lock()?;
    marks.unlock()
}

/// One that makes no sense is as good as gone. One that the disk cannot read is not.
pub fn read_begun(folder: &Path) -> io::Result<Begun> {
    toml::from_slice(&fs::read(folder.join(MANIFEST))?).or(Err(ErrorKind::NotFound.into()))
}

pub fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// The refusal of these bytes as that piece, if they cannot be it.
pub fn misfit(manifest: &Manifest, index: u64, bytes: &[u8]) -> Option<Answer> {
    let span = manifest.span(index..index.saturating_add(1));
    (span.is_empty() || span.end - span.start != bytes.len() as u64)
        .then(|| Answer::Refused("a piece does not fit the file".into()))
}

pub fn bytes_in(manifest: &Manifest, pieces: &[Range<u64>]) -> u64 {
    pieces.iter().map(|range| manifest.span(range.clone())).map(|at| at.end - at.start).sum()
}

/// Asks for these pieces, if there are any.
pub fn missing(manifest: &Manifest, mut pieces: Vec<Range<u64>>) -> Option<Answer> {
    let lacking = bytes_in(manifest, &pieces);
    pieces.truncate(MAX_RANGES);
    (lacking > 0).then(|| Answer::Missing { pieces, held_bytes: manifest.size - lacking })
}

pub fn unmarked(marks: &[u8]) -> Vec<Range<u64>> {
    let mut end = 0;
    let runs = marks.chunk_by(|a, b| a == b).filter_map(|run| {
        end += run.len() as u64;
        (run[0] == 0).then(|| end - run.len() as u64..end)
    });
    runs.collect()
}
