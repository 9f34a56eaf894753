//! Files that were dropped on a page. Their bytes come as one stream, and reach no disk unsealed.

use std::collections::HashMap;
use std::io::Read;
use std::path::Path;

use alibi_base::{BadInput, Home, files};
use anyhow::ensure;

use crate::names::{self, FILES};
use crate::pack::{Packable, Sealer, too_large};
use crate::sources::{check_message, nothing_given, too_many};
use crate::{MAX_FILES_BYTES, MOST_ENTRIES};

/// A message and files that fit one parcel.
pub struct Dropped<R> {
    message: String,
    /// Each one's path in the parcel, and its size.
    files: Vec<(String, u64)>,
    bytes: R,
    home: Home,
}

impl<R> Dropped<R> {
    /// Takes the paths and sizes of what each added file or folder holds, in the order of their `bytes`. None is read yet.
    pub fn new(message: String, added: &[Vec<(String, u64)>], bytes: R, home: &Home) -> Result<Self, BadInput> {
        check_message(message.as_bytes())?;
        if message.is_empty() && added.iter().all(Vec::is_empty) {
            return Err(nothing_given());
        }
        if added.iter().flatten().fold(0, |sum, (_, size)| size.saturating_add(sum)) > MAX_FILES_BYTES {
            return Err(too_large());
        }
        let (mut tree, mut files) = (Tree::default(), Vec::new());
        for listed in added {
            // Two folders that she added may have one name.
            tree.folders.clear();
            tree.taken.retain(|folder, _| folder.is_empty());
            for (path, size) in listed {
                files.push((tree.place(path)?, *size));
            }
        }
        if names::folders_for(files.iter().map(|(path, _)| path.as_str())).is_none() {
            return Err(BadInput::new("the files' paths are too long; pack their folder into an archive"));
        }
        Ok(Self { message, files, bytes, home: home.clone() })
    }
}

impl<R: Read> Packable for Dropped<R> {
    fn home(&self) -> &Home {
        &self.home
    }

    fn feed(mut self, seal: &mut Sealer<'_>) -> anyhow::Result<String> {
        for (path, size) in self.files {
            let (shown, mut bytes) = (Path::new(&path[FILES.len() + 1..]), (&mut self.bytes).take(size));
            let sealed = seal(&path, shown, &mut bytes)?;
            ensure!(sealed == size, files::blame(shown, "not all of it came; add it again"));
        }
        ensure!(self.bytes.read(&mut [0])? == 0, BadInput::new("a file has grown since it was added; add it again"));
        Ok(self.message)
    }
}

/// Gives each file a path of plain names that no other entry has.
#[derive(Default)]
struct Tree<'a> {
    /// Each folder's path as it was given, and in the parcel.
    folders: HashMap<&'a str, String>,
    /// The names in each, by its path as it was given.
    taken: HashMap<&'a str, names::Taken>,
    entries: usize,
}

impl<'a> Tree<'a> {
    fn place(&mut self, path: &'a str) -> Result<String, BadInput> {
        let mut parent = "";
        for (end, _) in path.match_indices('/') {
            let folder = &path[..=end];
            if !self.folders.contains_key(folder) {
                let inside = self.add(parent, &path[parent.len()..end], names::take)?;
                self.folders.insert(folder, inside);
            }
            parent = folder;
        }
        self.add(parent, &path[parent.len()..], names::take_keeping)
    }

    fn add(&mut self, parent: &'a str, name: &str, take: names::Take) -> Result<String, BadInput> {
        self.entries += 1;
        let name = take(name, self.taken.entry(parent).or_default());
        match format!("{}/{name}", self.folders.get(parent).map_or(FILES, String::as_str)) {
            _ if self.entries > MOST_ENTRIES => Err(too_many()),
            path if path.len() > names::MAX_PATH_BYTES => Err(files::blame(name.as_ref(), names::TOO_LONG)),
            path => Ok(path),
        }
    }
}
