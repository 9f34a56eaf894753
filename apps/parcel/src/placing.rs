//! Putting an item's files on a drive that refuses some names, as exFAT does a colon, or takes two for the same.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files, system};

use crate::FILES;

const SHORT_BYTES: usize = 100;

/// Makes an item's folders and files, each after its parent.
pub(crate) struct Placer<'a> {
    root: &'a Path,
    /// No other entry may take one of these paths.
    listed: HashSet<String>,
    renamed: Renamed,
    /// The last number that each folder has given out.
    numbers: HashMap<String, u32>,
}

/// The place of each file and folder whose last name was changed, by its path in the item.
#[derive(Default, serde::Deserialize)]
#[serde(transparent)]
pub struct Renamed(BTreeMap<String, String>);

impl Renamed {
    /// Lies beside `files/`, if any file or folder there could not have its own name.
    pub const FILE: &str = "renamed.toml";

    /// Of the item in this folder. The list is not signed, so it only says where to look.
    pub fn read(root: &Path) -> Result<Self, BadInput> {
        Self::from_file(root, |path| std::fs::read(path))
    }

    /// The same, where something other than a disk has the folder.
    pub fn from_file(root: &Path, read: impl FnOnce(&Path) -> io::Result<Vec<u8>>) -> Result<Self, BadInput> {
        let path = root.join(Self::FILE);
        match read(&path) {
            Ok(bytes) => files::parse_toml(&path, &files::parse_text(&path, &bytes)?),
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(Self::default()),
            Err(why) => Err(files::blame(&path, why)),
        }
    }

    /// Where the file of this path lies, from the item's folder.
    pub fn place_of(&self, path: &str) -> String {
        let mut ends = [path.len()].into_iter().chain(path.rmatch_indices('/').map(|(end, _)| end));
        ends.find_map(|end| Some(self.0.get(&path[..end])?.clone() + &path[end..])).unwrap_or_else(|| path.into())
    }
}

impl<'a> Placer<'a> {
    pub fn new(root: &'a Path, listed: impl Iterator<Item = String>) -> Self {
        Self { root, listed: listed.collect(), renamed: Renamed::default(), numbers: HashMap::new() }
    }

    /// Tries its own name, then that with the codes of the characters that Windows forbids, then a short one with a number.
    pub fn make<T>(&mut self, path: &str, create: impl Fn(PathBuf) -> io::Result<T>) -> io::Result<T> {
        let Some((parent, name)) = path.rsplit_once('/') else { return create(self.root.join(FILES)) };
        let (parent, mut tries) = (self.renamed.place_of(parent), 0);
        loop {
            let other = match tries {
                0 => name.to_owned(),
                1 => escaped(name, |it| "\"*:<>?|".contains(it)),
                _ => {
                    let number = self.numbers.entry(parent.clone()).and_modify(|number| *number += 1).or_insert(2);
                    let plain = escaped(name, |it| !it.is_ascii_alphanumeric() && !" ._-()".contains(it));
                    format!("({number}) {}", &plain[plain.len().saturating_sub(SHORT_BYTES)..])
                }
            };
            let place = format!("{parent}/{other}");
            let is_anothers = place != path && self.listed.contains(&place);
            let is_free = !is_anothers && !system::is_misleading_name(&other);
            match if is_free { create(self.root.join(&place)) } else { Err(ErrorKind::AlreadyExists.into()) } {
                Ok(made) => {
                    self.renamed.0.extend((other != name).then(|| (path.to_owned(), place)));
                    return Ok(made);
                }
                // Drives differ in which error refuses a name, so any is taken for that, until a plain name fails too.
                Err(why) if tries < 2 || why.kind() == ErrorKind::AlreadyExists => tries += 1,
                Err(why) => return Err(io::Error::new(why.kind(), format!("cannot write {path:?}: {why}"))),
            }
        }
    }

    pub fn finish(self) -> io::Result<()> {
        if self.renamed.0.is_empty() {
            Ok(())
        } else {
            files::write_toml(&self.root.join(Renamed::FILE), &self.renamed.0)
        }
    }
}

/// Writes those characters as in a URL, and a last dot or space too.
fn escaped(name: &str, is_refused: impl Fn(char) -> bool) -> String {
    let written =
        |(at, letter): (usize, char)| match is_refused(letter) || at + 1 == name.len() && ". ".contains(letter) {
            true => String::from_iter(letter.to_string().bytes().map(|byte| format!("%{byte:02X}"))),
            false => letter.to_string(),
        };
    name.char_indices().map(written).collect()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn each_file_gets_the_nearest_name_that_the_drive_takes_and_is_found_again() {
        let long = format!("files/{}.txt", "?".repeat(200));
        let paths = [
            ("files", "files"),
            ("files/14:05", "files/14%3A05"),
            ("files/14:05/año.txt", "files/14%3A05/año.txt"),
            ("files/14:05/why?", "files/14%3A05/why%3F"),
            ("files/a.jpg", "files/a.jpg"),
            ("files/A.jpg", "files/(2) A.jpg"),
            ("files/b:", "files/(3) b%3A"),
            ("files/b%3A", "files/b%3A"),
            ("files/etc.", "files/etc%2E"),
            (&long, &format!("files/(4) {}.txt", "%3F".repeat(32))),
        ];
        let (root, drive) = (tempfile::tempdir().unwrap(), RefCell::new(HashSet::new()));
        let as_exfat = |place: PathBuf| match place.file_name().unwrap().to_str().unwrap() {
            name if name.contains([':', '?']) || name.ends_with('.') || name.len() > 255 => {
                Err(ErrorKind::NotFound.into())
            }
            _ if !drive.borrow_mut().insert(place.to_str().unwrap().to_lowercase()) => {
                Err(ErrorKind::AlreadyExists.into())
            }
            _ => Ok(place),
        };
        let mut placer = Placer::new(root.path(), paths.iter().map(|(path, _)| path.to_string()));
        for (path, place) in paths {
            assert_eq!(placer.make(path, as_exfat).unwrap(), root.path().join(place));
        }
        let full = placer.make("files/c", |_| Err::<(), _>(ErrorKind::StorageFull.into())).unwrap_err();
        assert!(full.kind() == ErrorKind::StorageFull && full.to_string().contains("files/c"));
        placer.finish().unwrap();
        let renamed = Renamed::read(root.path()).unwrap();
        paths.iter().for_each(|(path, place)| assert_eq!(renamed.place_of(path), *place));
    }

    #[test]
    fn only_a_list_that_is_not_there_is_taken_for_none() {
        let root = tempfile::tempdir().unwrap();
        let (list, read) = (root.path().join(Renamed::FILE), || Renamed::read(root.path()).map(drop));
        read().unwrap();
        std::fs::write(&list, "'files/a").unwrap();
        assert!(read().unwrap_err().to_string().contains(Renamed::FILE));
        std::fs::remove_file(&list).and_then(|()| std::fs::create_dir(&list)).unwrap();
        assert!(read().unwrap_err().to_string().contains(Renamed::FILE));
    }
}
