//! Reading the folder of an item that was fetched.

use std::fs::File;
use std::io::{self, Seek};
use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;

use alibi_parcel::Renamed;
use alibi_proof::{Speed, Waiver};
use alibi_protocol::mail::ItemId;
use alibi_protocol::upload::measure;
use alibi_records::item::Listed;
use alibi_records::receipts::{Attempts, Content};
use alibi_records::word::Word;
use alibi_verify::{Certificate, Certified, Contents, Found, Listing, Uncertified, heed_disowned};
use anyhow::{Context, bail, ensure};
use serde::Serialize;

use crate::Desk;
use crate::marks::unless_gone;

const FAILS: &str = "The certificate FAILS";

/// What an item's certificate says of it.
#[derive(Debug, Clone, Serialize)]
pub struct Facts {
    pub content: Content,
    /// Whether that is Proved.
    pub content_proved: bool,
    /// The speed that its Proved round trips all rule out.
    pub speed: Speed,
    pub attempts: Attempts,
    /// What its sender left unproved. The other facts are about the rest of her policy.
    pub waived: Option<Waiver>,
}

/// What has become of a file since it was fetched.
#[derive(Debug, thiserror::Error)]
pub enum Altered {
    #[error("is gone")]
    Gone,
    #[error("has been changed")]
    Changed,
    #[error("cannot be read: {0}")]
    Unreadable(io::Error),
}

impl From<io::Error> for Altered {
    fn from(why: io::Error) -> Self {
        if why.kind() == io::ErrorKind::NotFound { Self::Gone } else { Self::Unreadable(why) }
    }
}

pub struct Folder {
    desk: Desk,
    id: ItemId,
    pub path: PathBuf,
    renamed: OnceLock<Result<Renamed, String>>,
}

/// A path below `folder`, whatever the text.
pub fn inside(folder: &Path, path: &str) -> anyhow::Result<PathBuf> {
    let is_below = !path.is_empty() && Path::new(path).components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(is_below, "{path:?} is not a file's name");
    Ok(folder.join(path))
}

impl Folder {
    pub fn new(desk: &Desk, out: &Path, id: ItemId) -> Self {
        Self::at(desk, out.join(id.to_string()), id)
    }

    pub fn at(desk: &Desk, path: PathBuf, id: ItemId) -> Self {
        Self { desk: desk.clone(), id, path, renamed: OnceLock::new() }
    }

    /// `None` if there is none that can be read.
    pub fn certificate(&self) -> Option<Certificate> {
        self.read_certificate().ok()?
    }

    /// `None` if there is no such file, or it holds no certificate.
    pub fn read_certificate(&self) -> anyhow::Result<Option<Certificate>> {
        let path = self.path.join(Certificate::FILE);
        let bytes = unless_gone(std::fs::read(&path)).with_context(|| path.display().to_string())?;
        Ok(Certificate::read(&bytes).ok().flatten())
    }

    /// Checks all that no later event can change. A sound certificate of another item says nothing of this one.
    pub fn check<'a>(&self, certificate: &'a Certificate) -> Result<Certified<'a>, Uncertified> {
        let is_own = |it: &Certified| ItemId::new(&it.word.sender, it.word.item) == self.id;
        Some(certificate.check(&self.desk.network, None)?).filter(is_own).ok_or(Uncertified::OtherItem)
    }

    /// `None` if she has removed it or changed it, and an error if her disk cannot read it.
    pub fn listing(&self) -> anyhow::Result<Option<Listing>> {
        let path = self.path.join(Listing::FILE);
        let bytes = unless_gone(std::fs::read(&path)).with_context(|| path.display().to_string())?;
        Ok(Listing::parse(&path, &String::from_utf8_lossy(&bytes)).ok())
    }

    /// The list of files that its sender signed, which needs no certificate.
    pub fn listed(&self) -> anyhow::Result<Vec<Listed>> {
        ensure!(self.path.exists(), "its folder is gone");
        ensure!(self.path.join(Listing::FILE).exists(), "its list of files is gone");
        let signed = self.listing()?.filter(|Listing { statement, files }| {
            statement.is_signed() && statement.lists(files) && ItemId::new(&statement.sender, statement.item) == self.id
        });
        Ok(signed.context("its list of files has been changed")?.files)
    }

    /// What is wrong with a file, as far as that shows without reading it.
    pub fn glance(&self, listed: &Listed) -> Result<(), Altered> {
        (self.open(&listed.path)?.metadata()?.len() == listed.size).then_some(()).ok_or(Altered::Changed)
    }

    pub fn open(&self, path: &str) -> Result<File, Altered> {
        let renamed = self.renamed.get_or_init(|| Renamed::read(&self.path).map_err(|why| why.to_string()));
        let place = renamed.as_ref().map_err(|why| io::Error::other(why.clone()))?.place_of(path);
        let path = inside(&self.path, &place).map_err(io::Error::other)?;
        path.metadata()?.is_file().then_some(()).ok_or(Altered::Changed)?;
        Ok(File::open(path)?)
    }

    /// Fails unless the file is as it was sent. It blocks while it reads it through.
    pub fn intact(&self, listed: &Listed) -> Result<File, Altered> {
        let mut file = self.open(&listed.path)?;
        (measure(&file)? == (listed.size, listed.sha256)).then_some(()).ok_or(Altered::Changed)?;
        Ok(file.rewind().map(|()| file)?)
    }

    /// That of its certificate, if it has one that holds.
    pub fn word(&self) -> Option<Word> {
        Some(self.check(&self.certificate()?).ok()?.word)
    }

    /// The facts of a word that was checked, unless the operator has disowned an anchor that it rests on.
    pub fn facts(&self, word: &Word) -> anyhow::Result<Facts> {
        heed_disowned(word, self.desk.disowned()?.as_ref()).context(FAILS)?;
        Ok(Facts {
            content: word.content(),
            content_proved: word.content().is_proved(),
            speed: word.speed(),
            attempts: word.attempts,
            waived: word.waived.if_any().cloned(),
        })
    }

    /// Checks its certificate as `alibi verify` does, and lends it.
    pub fn certified<T>(&self, read: impl FnOnce(Certified, Facts) -> T) -> anyhow::Result<T> {
        let certificate = self.read_certificate()?.context("The item has no certificate")?;
        let certified = self.check(&certificate).context(FAILS)?;
        self.facts(&certified.word).map(|facts| read(certified, facts))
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
            if let Some(waived) = certified.word.waived.if_any() {
                bail!("It FAILS: it is the item's, but its sender waived {waived}");
            }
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
