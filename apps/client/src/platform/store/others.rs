//! Following the ledgers of the folder's other programs as they grow.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::ledger::{self, Replay, Values};

pub struct Others {
    folder: PathBuf,
    /// How the names of this program's own files begin.
    own: String,
    followed: Vec<(OsString, File, Replay)>,
}

impl Others {
    pub fn new(folder: &Path, own: &str) -> Self {
        Self { folder: folder.to_owned(), own: own.to_owned(), followed: Vec::new() }
    }

    /// Tells all that other programs had written when this was called, unless it was told before.
    pub fn look(&mut self, mut tell: impl FnMut(Values)) -> io::Result<()> {
        // A file is removed only once another holds what it did, so then there is one more to find.
        'listing: loop {
            let mut names = ledger::names(&self.folder)?;
            let listed = names.clone();
            names.retain(|name| !name.as_encoded_bytes().starts_with(self.own.as_bytes()));
            self.followed.retain(|(name, ..)| names.contains(name));
            names.retain(|name| self.followed.iter().all(|(known, ..)| known != name));
            for name in names {
                match File::open(self.folder.join(&name)) {
                    Err(why) if why.kind() == io::ErrorKind::NotFound && ledger::names(&self.folder)? != listed => {
                        continue 'listing;
                    }
                    file => self.followed.push((name, file?, Replay::default())),
                }
            }
            for (_, file, replay) in &mut self.followed {
                if file.read_to_end(&mut replay.unread)? > 0 {
                    tell(replay.advance().ok_or_else(|| io::Error::other("a ledger has another format"))?);
                }
            }
            return Ok(());
        }
    }
}
