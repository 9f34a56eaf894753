//! The note of every attempt at an upload, by which its sender learns whether her own record lacks one.
//!
//! She sends no piece until her attempt is noted on disk, and the note outlasts the upload. So no attempt that sent a
//! byte of the file is forgotten, whether or not that byte arrived.

use std::io;
use std::path::PathBuf;

use crate::partial::{self, unless_gone};
use crate::store::{Folders, make_folder};
use crate::upload::{Tag, UploadId};

/// So many fit an answer. A later attempt is not noted, which its sender sees.
const MOST_ATTEMPTS: usize = 2048;

pub fn path(folders: &Folders, id: UploadId) -> PathBuf {
    folders.all_begun().join(id.to_string())
}

/// Notes an attempt, and returns all that are noted. Calls must take turns.
pub fn note(folders: &Folders, id: UploadId, tag: Tag) -> io::Result<Vec<Tag>> {
    let path = path(folders, id);
    let noted = unless_gone(std::fs::read(&path))?;
    let mut tags = match noted.as_ref().map(|bytes| bytes.as_chunks()) {
        None => Vec::from_iter(partial::begun_by(&folders.upload(id))?),
        Some((tags @ [_, ..], [])) => tags.iter().copied().map(Tag::from_be_bytes).collect(),
        // It is damaged, and may have named any attempt.
        Some(_) => vec![!tag],
    };
    let is_new = !tags.contains(&tag) && tags.len() < MOST_ATTEMPTS;
    tags.extend(is_new.then_some(tag));
    if is_new || noted.is_none() {
        make_folder(&folders.all_begun())?;
        alibi_base::files::write_durably(&path, &Vec::from_iter(tags.iter().flat_map(|tag| tag.to_be_bytes())))?;
    }
    Ok(tags)
}
