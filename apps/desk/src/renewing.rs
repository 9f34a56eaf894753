//! Putting a newer certificate in the place of an item's. Whatever the old one alone shows is kept beside it.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use alibi_base::files;
use alibi_records::word::Word;
use alibi_verify::Certificate;
use anyhow::Context;
use tokio::task::spawn_blocking;

use crate::folder::Folder;
use crate::marks::unless_gone;

pub const NAMELESS_ASIDE: &str = "outdated-certificate-without-name";
const NAMELESS_FAILED: &str = "failed-certificate-without-name";

/// A certificate that holds.
pub struct Kept {
    pub certificate: Certificate,
    pub word: Word,
    pub cosigners: BTreeSet<String>,
    pub is_retired: bool,
}

impl Kept {
    pub fn of(certificate: Certificate, folder: &Folder) -> Option<Self> {
        let checked = folder.check(&certificate).ok()?;
        let cosigners = checked.checkpoint.map(|it| it.cosigners()).unwrap_or_default();
        let (word, is_retired) = (checked.word, checked.is_by_retired_key);
        Some(Self { certificate, word, cosigners, is_retired })
    }

    /// The log names no revoked sender. That does not keep a retired key's certificate, which `verify` fails.
    pub fn is_bettered_by(&self, newer: &Word, is_retired: bool) -> bool {
        newer.shows_more_than(&self.word)
            || self.is_retired && !is_retired && !Word { sender_name: None, ..self.word.clone() }.shows_more_than(newer)
            || !self.word.is_final()
                && (newer.is_final() || newer.attempts.doubt != self.word.attempts.doubt)
                && !self.word.shows_more_than(newer)
    }

    /// A cosignature has its time, so no later one stands in for it.
    fn shows_more_than(&self, newer: &Self) -> bool {
        !self.cosigners.is_empty() || self.word.shows_more_than(&newer.word)
    }
}

/// With no `old` one, any file in its place is one that does not hold. With no `new` one, the place is left empty.
pub async fn replace(folder: &Folder, old: Option<&Kept>, new: Option<Certificate>) -> anyhow::Result<Option<Kept>> {
    let new = new.map(|new| Kept::of(new, folder).context("the new certificate does not hold")).transpose()?;
    let aside = match old {
        Some(old) if new.as_ref().is_some_and(|new| !old.shows_more_than(new)) => None,
        Some(Kept { word, .. }) => Some(format!("outdated-certificate-{}-{}", word.given_on, word.attempts.sessions)),
        None => Some("failed-certificate".into()),
    };
    let (path, json) = (folder.path.join(Certificate::FILE), new.as_ref().map(|new| new.certificate.to_json()));
    let write = move || {
        let written = aside.map_or(Ok(()), |name| copy_aside(&path, &name)).and_then(|()| match json {
            Some(json) => files::write_durably(&path, json.as_bytes()),
            None => fs::remove_file(&path),
        });
        written.with_context(|| path.display().to_string())
    };
    spawn_blocking(write).await?.map(|()| new)
}

/// Sets aside the certificate without a name, if it counts too few attempts, or does not hold and so may.
pub fn outdate_nameless(folder: &Folder, is_outdated: impl Fn(&Word) -> bool) -> anyhow::Result<()> {
    let path = folder.path.join(crate::nameless::FILE);
    let outdate = || {
        let Some(bytes) = unless_gone(fs::read(&path).map(Some))? else { return Ok(()) };
        let name = match Certificate::read(&bytes).ok().flatten().and_then(|it| Kept::of(it, folder)) {
            Some(kept) if is_outdated(&kept.word) => NAMELESS_ASIDE,
            Some(_) => return Ok(()),
            None => NAMELESS_FAILED,
        };
        copy_aside(&path, name).and_then(|()| fs::remove_file(&path))
    };
    outdate().with_context(|| path.display().to_string())
}

/// Under the first name that starts so, and that no other certificate has.
pub fn copy_aside(path: &Path, name: &str) -> io::Result<()> {
    let bytes = match fs::read(path) {
        Err(why) if why.kind() == ErrorKind::NotFound => return Ok(()),
        bytes => bytes?,
    };
    for ending in [String::new()].into_iter().chain((2..).map(|number| format!("-{number}"))) {
        let aside = path.with_file_name(format!("{name}{ending}.json"));
        match fs::read(&aside) {
            Err(why) if why.kind() == ErrorKind::NotFound => return files::write_durably(&aside, &bytes),
            Err(why) => return Err(why),
            Ok(found) if found == bytes => break,
            Ok(_) => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_certificate_that_is_set_aside_takes_the_place_of_another() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join(Certificate::FILE);
        for text in ["one", "two", "one"] {
            fs::write(&path, text).and_then(|()| copy_aside(&path, "old")).unwrap();
        }
        let kept =
            ["old.json", "old-2.json", "old-3.json"].map(|name| fs::read_to_string(path.with_file_name(name)).ok());
        assert_eq!(kept, [Some("one".into()), Some("two".into()), None]);
    }
}
