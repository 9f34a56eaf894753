//! Finding the files that a sender means.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Home, files, system};

use crate::names::{self, FILES, MAX_PATH_BYTES, Taken, name_as_text};
use crate::pack::{Packable, Sealer, too_large};
use crate::{MAX_FILES_BYTES, MAX_MESSAGE_BYTES, MAX_PATHS_BYTES, MOST_ENTRIES};

/// A message and files that fit one parcel, as far as their sizes show.
pub struct Sources {
    pub(crate) message: String,
    /// Each one's path in the parcel, and on this machine.
    pub(crate) files: Vec<(String, PathBuf)>,
    home: Home,
}

struct Walk {
    take_file: names::Take,
    files: Vec<(String, PathBuf)>,
    entries: usize,
    bytes: u64,
    paths_bytes: usize,
}

pub const EMPTY_PIPE: &str = "nothing came from it; did the command before it fail?";

pub(crate) fn too_many() -> BadInput {
    BadInput(format!("an item holds at most {MOST_ENTRIES} files and folders; send them as several"))
}

pub(crate) fn nothing_given() -> BadInput {
    BadInput::new("there is neither a message nor a file")
}

pub(crate) fn check_message(message: &[u8]) -> Result<(), BadInput> {
    let too_long =
        || BadInput(format!("a message holds at most {MAX_MESSAGE_BYTES} bytes; send a longer one as a file"));
    (message.len() <= MAX_MESSAGE_BYTES).then_some(()).ok_or_else(too_long)
}

impl Packable for Sources {
    fn home(&self) -> &Home {
        &self.home
    }

    fn feed(self, seal: &mut Sealer<'_>) -> anyhow::Result<String> {
        for (path, source) in &self.files {
            let mut file = File::open(source).map_err(|why| files::blame(source, why))?;
            let size = seal(path, source, &mut file)?;
            anyhow::ensure!(size > 0 || file.metadata()?.is_file(), files::blame(source, EMPTY_PIPE));
        }
        Ok(self.message)
    }
}

impl Sources {
    /// Each file's path under [`FILES`], and on this machine.
    pub fn files(&self) -> impl Iterator<Item = (&str, &Path)> {
        self.files.iter().map(|(inside, path)| (&inside[FILES.len() + 1..], path.as_path()))
    }

    /// Takes files, pipes, and folders with all that is in them. No file is read yet.
    pub fn gather(message: Vec<u8>, paths: &[PathBuf], home: &Home) -> Result<Self, BadInput> {
        Self::gather_by(names::take_keeping, message, paths, home)
    }

    /// The same files for an archive, in which the second of one name is numbered.
    pub fn gather_for_archive(paths: &[PathBuf], home: &Home) -> Result<Self, BadInput> {
        Self::gather_by(names::take, Vec::new(), paths, home)
    }

    fn gather_by(take_file: names::Take, message: Vec<u8>, paths: &[PathBuf], home: &Home) -> Result<Self, BadInput> {
        check_message(&message)?;
        let message =
            String::from_utf8(message).or(Err(BadInput::new("the message is not UTF-8 text; send it as a file")))?;
        let (mut walk, mut taken) =
            (Walk { take_file, files: Vec::new(), entries: 0, bytes: 0, paths_bytes: 0 }, Taken::default());
        for path in paths {
            let blame = |why| files::blame(path, why);
            let named = if path.file_name().is_some() { path.clone() } else { path.canonicalize().map_err(blame)? };
            let (about, before) = (path.metadata().map_err(blame)?, walk.files.len());
            let name = walk.name(named.file_name().unwrap_or_default(), &about, &mut taken);
            walk.add(format!("{FILES}/{name}"), path, &about, system::is_pipe(&about))?;
            if walk.files.len() == before {
                return Err(files::blame(path, "there is no file in it"));
            }
        }
        if message.is_empty() && walk.files.is_empty() {
            return Err(nothing_given());
        }
        Ok(Self { message, files: walk.files, home: home.clone() })
    }
}

impl Walk {
    fn name(&mut self, given: &OsStr, about: &Metadata, taken: &mut Taken) -> String {
        let take = if about.is_dir() { names::take } else { self.take_file };
        let name = take(&name_as_text(given), taken);
        self.entries += name.matches('/').count();
        name
    }

    fn add(&mut self, inside: String, path: &Path, about: &Metadata, is_named_pipe: bool) -> Result<(), BadInput> {
        self.entries += 1;
        if self.entries > MOST_ENTRIES {
            return Err(too_many());
        }
        let objection = if inside.len() > MAX_PATH_BYTES {
            names::TOO_LONG
        } else if about.is_dir() {
            return self.add_all_in(&inside, path);
        } else if about.is_symlink() {
            "it is a link, which may lead to something that you do not mean to send; remove it, or put a copy in its place"
        } else if !about.is_file() && !is_named_pipe {
            "it is neither a plain file nor a folder"
        } else if self.paths_bytes + inside.len() > MAX_PATHS_BYTES {
            "the files' paths are too long together; send them as several items"
        } else {
            (self.bytes, self.paths_bytes) = (self.bytes.saturating_add(about.len()), self.paths_bytes + inside.len());
            self.files.push((inside, path.into()));
            return if self.bytes > MAX_FILES_BYTES { Err(too_large()) } else { Ok(()) };
        };
        Err(files::blame(path, objection))
    }

    fn add_all_in(&mut self, inside: &str, folder: &Path) -> Result<(), BadInput> {
        let entries =
            fs::read_dir(folder).and_then(|entries| entries.take(MOST_ENTRIES).collect::<Result<Vec<_>, _>>());
        let (mut entries, mut taken) = (entries.map_err(|why| files::blame(folder, why))?, Taken::default());
        entries.sort_by_cached_key(fs::DirEntry::file_name);
        entries.iter().try_for_each(|entry| {
            let path = entry.path();
            let about = entry.metadata().map_err(|why| files::blame(&path, why))?;
            let name = self.name(&entry.file_name(), &about, &mut taken);
            self.add(format!("{inside}/{name}"), &path, &about, false)
        })
    }
}
