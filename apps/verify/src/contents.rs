//! Which of an item's files a file is. Nothing is guessed: where a name could mean several, the user must say which.

use std::collections::BTreeSet;
use std::ffi::OsStr;

use alibi_base::Hash;
use alibi_records::item::Listed;
use alibi_text::{caseless, nearest};

/// The files that a certificate's sender signed.
pub struct Contents(pub(crate) Vec<Listed>);

/// A file's size and SHA-256.
pub type Measure = (u64, Hash);

#[derive(Debug, PartialEq, Eq)]
pub enum Found<'a> {
    Is(&'a str),
    /// It has this file's bytes, but may be another that was emptied or overwritten.
    Perhaps(&'a str),
    Not,
}

impl Contents {
    pub fn iter(&self) -> impl Iterator<Item = &Listed> {
        self.0.iter()
    }

    /// For a file that must be the one with this path in the item.
    pub fn at(&self, path: &str, file: Measure) -> Found<'_> {
        self.alike(file).find(|listed| *listed == path).map_or(Found::Not, Found::Is)
    }

    /// For a file of which only its name is known. It must equal all that have its name, or if none has, any that is not empty.
    pub fn named(&self, name: &OsStr, file: Measure) -> Found<'_> {
        let name = name.to_string_lossy();
        let namesakes = nearest(&name, self.iter(), |it| it.path.rsplit('/').next().unwrap_or_default(), &[caseless]);
        match self.among(&Vec::from_iter(namesakes.iter().map(|it| &*it.path)), file) {
            Found::Not => {
                let is_clear = namesakes.is_empty() && file.0 > 0;
                self.alike(file).next().map_or(Found::Not, if is_clear { Found::Is } else { Found::Perhaps })
            }
            found => found,
        }
    }

    /// For a file that must be the one with one of these paths, and nothing says which.
    pub fn among(&self, paths: &[&str], file: Measure) -> Found<'_> {
        let paths = BTreeSet::from_iter(paths);
        let alike = Vec::from_iter(self.alike(file).filter(|path| paths.contains(path)));
        alike.first().copied().map_or(Found::Not, if alike.len() == paths.len() { Found::Is } else { Found::Perhaps })
    }

    fn alike(&self, file: Measure) -> impl Iterator<Item = &str> {
        self.iter().filter(move |listed| (listed.size, listed.sha256) == file).map(|listed| &*listed.path)
    }
}

#[cfg(test)]
mod tests {
    use super::Found::{Is, Not, Perhaps};
    use super::*;

    /// Release 0.7.0 called a second `a.jpg` `a (2).jpg`, and its list does not say that the number was added.
    const FILES: [(u64, &str); 7] = [
        (0, "message.txt"),
        (1, "files/a.jpg"),
        (2, "files/a (2).jpg"),
        (3, "files/day/a.jpg"),
        (4, "files/twin"),
        (4, "files/day/twin"),
        (0, "files/empty"),
    ];

    fn file(size: u64) -> Measure {
        (size, Hash::of("file", &size))
    }

    fn contents() -> Contents {
        Contents(FILES.map(|(size, path)| Listed { path: path.into(), size, sha256: file(size).1 }).into())
    }

    #[test]
    fn each_file_passes_under_its_own_path_and_no_other_bytes_do() {
        let contents = contents();
        for (own, path) in FILES {
            for size in 0..6 {
                assert_eq!(contents.at(path, file(size)), if size == own { Is(path) } else { Not });
            }
        }
        assert_eq!(contents.at("a.jpg", file(1)), Not);
        assert_eq!(contents.at("files/a.jpg", (1, file(2).1)), Not);
    }

    #[test]
    fn a_name_that_could_mean_another_file_passes_nothing_and_the_path_to_give_is_named() {
        let contents = contents();
        for (name, size, found) in [
            ("a (2).jpg", 2, Is("files/a (2).jpg")),
            ("twin", 4, Is("files/twin")),
            ("empty", 0, Is("files/empty")),
            ("copy", 3, Is("files/day/a.jpg")),
            ("a.jpg", 1, Perhaps("files/a.jpg")),
            ("a.jpg", 2, Perhaps("files/a (2).jpg")),
            ("a.jpg", 3, Perhaps("files/day/a.jpg")),
            ("a (2).jpg", 1, Perhaps("files/a.jpg")),
            ("twin", 0, Perhaps("message.txt")),
            ("copy", 0, Perhaps("message.txt")),
            ("TWIN", 4, Is("files/twin")),
            ("EMPTY", 0, Is("files/empty")),
            ("TWIN", 1, Perhaps("files/a.jpg")),
            ("a.jpg", 5, Not),
            ("copy", 5, Not),
        ] {
            assert_eq!(contents.named(name.as_ref(), file(size)), found, "{name} of {size}");
        }
    }
}
