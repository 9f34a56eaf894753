//! Reading the folder of an item that was fetched.

use std::path::{Component, Path, PathBuf};

use alibi_protocol::mail::ItemId;
use alibi_records::receipts::{Attempts, Content};
use alibi_records::word::Word;
use alibi_verify::{Certificate, Certified, Contents, Found, Uncertified, heed_disowned};
use anyhow::{Context, bail, ensure};
use serde::Serialize;

use crate::Desk;

const FAILS: &str = "The certificate FAILS";

/// What an item's certificate says of it.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Facts {
    pub content: Content,
    /// Whether that is Proved.
    pub content_proved: bool,
    pub attempts: Attempts,
}

pub struct Folder {
    desk: Desk,
    id: ItemId,
    pub path: PathBuf,
}

/// A path below `folder`, whatever the text.
pub fn inside(folder: &Path, path: &str) -> anyhow::Result<PathBuf> {
    let is_below = !path.is_empty() && Path::new(path).components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(is_below, "{path:?} is not a file's name");
    Ok(folder.join(path))
}

impl Folder {
    pub fn new(desk: &Desk, out: &Path, id: ItemId) -> Self {
        Self { desk: desk.clone(), id, path: out.join(id.to_string()) }
    }

    /// `None` if there is none that can be read.
    pub fn certificate(&self) -> Option<Certificate> {
        Certificate::read(&std::fs::read(self.path.join(Certificate::FILE)).ok()?).ok()?
    }

    /// Checks all that no later event can change. A sound certificate of another item says nothing of this one.
    pub fn check<'a>(&self, certificate: &'a Certificate) -> Result<Certified<'a>, Uncertified> {
        let is_own = |it: &Certified| ItemId::new(&it.word.sender, it.word.item) == self.id;
        Some(certificate.check(&self.desk.network, None)?).filter(is_own).ok_or(Uncertified::OtherItem)
    }

    /// That of its certificate, if it has one that holds.
    pub fn word(&self) -> Option<Word> {
        Some(self.check(&self.certificate()?).ok()?.word.clone())
    }

    /// The facts of a word that was checked, unless the operator has disowned an anchor that it rests on.
    pub fn facts(&self, word: &Word) -> anyhow::Result<Facts> {
        heed_disowned(word, self.desk.disowned()?.as_ref()).context(FAILS)?;
        Ok(Facts { content: word.content(), content_proved: word.content().is_proved(), attempts: word.attempts })
    }

    /// Checks its certificate as `alibi verify` does, and lends it.
    pub fn certified<T>(&self, read: impl FnOnce(Certified, Facts) -> T) -> anyhow::Result<T> {
        let certificate = self.certificate().context("The item has no certificate")?;
        let certified = self.check(&certificate).context(FAILS)?;
        self.facts(certified.word).map(|facts| read(certified, facts))
    }

    /// Fails where `alibi verify --file` would. Otherwise it gives the path in the item that `find` has found.
    pub fn verify(&self, find: impl FnOnce(&Contents) -> Found<'_>) -> anyhow::Result<String> {
        self.certified(|certified, facts| {
            let path = match find(&certified.contents(&self.path)?.context("It FAILS")?) {
                Found::Is(path) => path.to_owned(),
                Found::Perhaps(path) => bail!(
                    "It FAILS under that name. It has the bytes of {path:?}, but may be another file that was emptied or \
                     overwritten"
                ),
                Found::Not => bail!("It FAILS: it is none of the item's files, or not the one of that name"),
            };
            ensure!(
                facts.content_proved,
                "It FAILS: it is the item's, but not all of the content is shown to be Proved"
            );
            Ok(path)
        })?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_its_folder() {
        for path in ["", ".", "..", "../key", "files/../../key", "/etc/passwd", "//key"] {
            assert!(inside(Path::new("item"), path).is_err(), "{path}");
        }
        assert_eq!(inside(Path::new("item"), "files/..a").unwrap(), Path::new("item/files/..a"));
    }
}
