//! Reading the folder of an item that was fetched.

use std::io::Read;
use std::path::{Component, Path, PathBuf};

use alibi_base::files;
use alibi_protocol::mail::ItemId;
use alibi_protocol::upload::measure;
use alibi_records::Disowned;
use alibi_verify::{Certificate, Certified};
use anyhow::{Context, ensure};

use crate::Desk;

pub struct Folder {
    desk: Desk,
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
        Self { desk: desk.clone(), path: out.join(id.to_string()) }
    }

    /// Checks its certificate as `alibi verify` does, and lends it.
    pub fn certified<T>(&self, read: impl FnOnce(Certified) -> T) -> anyhow::Result<T> {
        let bytes = std::fs::read(self.path.join(Certificate::FILE)).ok().context("The item has no certificate")?;
        let certificate = Certificate::read(&bytes).ok().flatten().context("The certificate cannot be read")?;
        let list = Some(&self.desk.disowned).filter(|path| path.exists());
        let disowned: Option<Disowned> = list.map(|path| files::read_toml(path)).transpose()?;
        Ok(read(certificate.check(&self.desk.network, disowned.as_ref()).context("The certificate FAILS")?))
    }

    /// Fails where `alibi verify --file` would. Otherwise it gives the file's path in the item.
    pub fn verify(&self, name: &str, file: impl Read) -> anyhow::Result<String> {
        let (name, measured) = (Path::new(name).file_name().unwrap_or_default(), measure(file)?);
        self.certified(|certified| {
            let found = certified.find(name, measured, &self.path)?.context("It FAILS")?;
            let path = found.context("It FAILS: it is none of the item's files, or not the one of that name")?;
            ensure!(certified.word.content_proved, "It FAILS: it is the item's, but not all of the content was Proved");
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
