//! The names that a parcel's files may have. The sender makes hers fit, and the recipient refuses any that does not.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;

use crate::{MAX_PATHS_BYTES, MOST_ENTRIES};

/// The first file on every list.
pub const MESSAGE: &str = "message.txt";
/// The folder of all the others.
pub const FILES: &str = "files";
const MAX_NAME_BYTES: usize = 255;
/// A longer name is spread over folders, in parts that leave room for a number.
const PART_BYTES: usize = 240;
pub const MAX_PATH_BYTES: usize = 2048;
pub const TOO_LONG: &str = "its path is too long; pack its folder into an archive";

/// It parts a path on some system, works a terminal, or can make `gpj.exe` read as `exe.jpg`.
fn is_unsafe(letter: char) -> bool {
    letter.is_control() || matches!(letter, '/' | '\\' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn is_plain(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && name.len() <= MAX_NAME_BYTES && !name.contains(is_unsafe)
}

/// Each byte that is not UTF-8 is written as in a URL, so that the recipient can still work the name out.
pub fn name_as_text(name: &OsStr) -> String {
    let escaped = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("%{byte:02X}")));
    name.as_encoded_bytes().utf8_chunks().map(|chunk| chunk.valid().to_owned() + &escaped(chunk.invalid())).collect()
}

/// The name that an item gives to a file that has this one.
pub fn as_posted(name: &OsStr) -> String {
    take(&name_as_text(name), &mut Taken::default()).rsplit('/').next().unwrap_or_default().into()
}

/// The names in one folder.
#[derive(Default)]
pub struct Taken {
    names: HashSet<String>,
    /// The last number that each stem and ending was given.
    numbers: HashMap<(String, String), u32>,
}

pub type Take = fn(&str, &mut Taken) -> String;

/// The plain name that is nearest to this one and not yet `taken`, as `photo (2).jpg` is to `photo.jpg`.
///
/// Nothing is cut off one that is too long. Its start becomes a folder, or several, each ending in `…`.
pub fn take(name: &str, taken: &mut Taken) -> String {
    let name = name.replace(is_unsafe, "_");
    let (mut folders, mut rest) = (String::new(), &*name);
    while rest.len() > MAX_NAME_BYTES {
        let start;
        (start, rest) = rest.split_at(rest.floor_char_boundary(PART_BYTES.min(rest.len() / 2)));
        let folder = format!("{start}…");
        folders += &(if folders.is_empty() { taken.numbered(&folder, "") } else { folder } + "/");
    }
    if !folders.is_empty() {
        return folders + rest;
    }
    let (stem, ending) =
        name.split_at(name.rfind('.').filter(|at| *at > 0 && name.len() - at < 16).unwrap_or(name.len()));
    taken.numbered(stem, ending)
}

/// A file whose name is taken keeps it in a folder of its own, as `photo.jpg (2)/photo.jpg`. A certificate finds a file by
/// its name, and could not tell a number that was added from one that was there.
pub fn take_keeping(name: &str, taken: &mut Taken) -> String {
    let own = take(name, &mut Taken::default());
    if own.contains('/') {
        return take(name, taken);
    }
    match taken.numbered(&own, "") {
        free if free == own => own,
        folder => format!("{folder}/{own}"),
    }
}

impl Taken {
    fn numbered(&mut self, stem: &str, ending: &str) -> String {
        let number = self.numbers.entry((stem.into(), ending.into())).or_default();
        loop {
            *number += 1;
            let ending = if *number == 1 { ending.to_owned() } else { format!(" ({number}){ending}") };
            let name = stem[..stem.floor_char_boundary(MAX_NAME_BYTES - ending.len())].to_owned() + &ending;
            if is_plain(&name) && self.names.insert(name.clone()) {
                return name;
            }
        }
    }
}

/// The folders that these files need, each after its parent.
///
/// `None` unless they are within the limits, and each is a path of plain names under [`FILES`] that no other entry has.
pub fn folders_for<'a>(paths: impl Iterator<Item = &'a str>) -> Option<Vec<&'a str>> {
    let (mut files, mut known, mut folders, mut bytes) = (HashSet::new(), HashSet::from([FILES]), vec![FILES], 0);
    for path in paths {
        bytes += path.len();
        let is_safe =
            path.len() <= MAX_PATH_BYTES && path.strip_prefix(FILES)?.strip_prefix('/')?.split('/').all(is_plain);
        (is_safe && bytes <= MAX_PATHS_BYTES && files.insert(path)).then_some(())?;
        let above = path.rmatch_indices('/').map(|(end, _)| &path[..end]);
        let new = Vec::from_iter(above.take_while(|folder| known.insert(folder)));
        folders.extend(new.into_iter().rev());
        (files.len() + folders.len() - 1 <= MOST_ENTRIES).then_some(())?;
    }
    files.is_disjoint(&known).then_some(folders)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_name_keeps_every_letter() {
        let mut taken = Taken::default();
        let names = [86, 86, 200, 255].map(|count| format!("{} 2025.doc", "港".repeat(count)));
        let paths = names.clone().map(|name| format!("{FILES}/{}", take_keeping(&name, &mut taken)));
        assert!(folders_for(paths.iter().map(String::as_str)).is_some(), "{paths:?}");
        for (name, path) in names.iter().zip(&paths) {
            assert_eq!(path.replace(" (2)", "").replace("…/", ""), format!("{FILES}/{name}"));
            assert!(path.ends_with(&format!("/{}", as_posted(name.as_ref()))));
        }
    }

    /// Counting up from 1 for each would take hours.
    #[test]
    fn as_many_files_as_an_item_holds_may_have_one_name() {
        let mut taken = Taken::default();
        take("mail (3).eml", &mut taken);
        let last = (0..MOST_ENTRIES).map(|_| take("mail.eml", &mut taken)).fold(String::new(), |_, name| name);
        assert_eq!(last, format!("mail ({}).eml", MOST_ENTRIES + 1));
    }
}
