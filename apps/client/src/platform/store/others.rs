//! Following the ledgers of the folder's other programs as they grow.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, StatxFlags, statx};

use super::commits::{Replay, Values};
use super::ledger;

/// No file system gives two changes this far apart the same time.
const COARSEST_TIME: Duration = Duration::from_secs(3);

/// A folder's times of change. They are set whenever a file in it comes or goes, and cost far less to read than its list.
type Version = [(i64, u32); 2];

/// `None` if the file system does not tell. NFS is made to ask its server.
fn version(folder: &File) -> Option<Version> {
    let times = StatxFlags::MTIME | StatxFlags::CTIME;
    let facts = statx(folder, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, times).ok()?;
    let are_told = StatxFlags::from_bits_retain(facts.stx_mask).contains(times);
    are_told.then(|| [facts.stx_mtime, facts.stx_ctime].map(|time| (time.tv_sec, time.tv_nsec)))
}

pub struct Others {
    folder: PathBuf,
    /// How the names of this program's own files begin.
    own: String,
    followed: Vec<(OsString, File, Replay)>,
    /// The folder's version, and when that was first seen.
    seen: Option<(Version, Instant)>,
    /// The version under which it was listed so late that any further change must make another.
    listed: Option<(File, Version)>,
}

impl Others {
    pub fn new(folder: &Path, own: &str) -> Self {
        Self { folder: folder.to_owned(), own: own.to_owned(), followed: Vec::new(), seen: None, listed: None }
    }

    /// Tells all that other programs had written when this was called, unless it was told before.
    pub fn look(&mut self, mut tell: impl FnMut(Values)) -> io::Result<()> {
        if self.listed.as_ref().is_none_or(|(folder, listed)| version(folder) != Some(*listed)) {
            self.listed = None;
            let folder = File::open(&self.folder)?;
            let now = version(&folder);
            self.seen = self.seen.filter(|(seen, _)| Some(*seen) == now).or(now.map(|now| (now, Instant::now())));
            let settled = self.seen.filter(|(_, since)| since.elapsed() >= COARSEST_TIME);
            self.list()?;
            self.listed = settled.map(|(version, _)| (folder, version));
        }
        for (_, file, replay) in &mut self.followed {
            if file.read_to_end(&mut replay.unread)? > 0 {
                tell(replay.advance().ok_or_else(|| io::Error::other("a ledger has another format"))?);
            }
        }
        Ok(())
    }

    fn list(&mut self) -> io::Result<()> {
        let list = || ledger::names(&self.folder, &[ledger::EXTENSION]);
        // A file is removed only once another holds what it did, so then there is one more to find.
        'listing: loop {
            let mut names = list()?;
            let listed = names.clone();
            names.retain(|name| !name.as_encoded_bytes().starts_with(self.own.as_bytes()));
            self.followed.retain(|(name, ..)| names.contains(name));
            names.retain(|name| self.followed.iter().all(|(known, ..)| known != name));
            for name in names {
                match File::open(self.folder.join(&name)) {
                    Err(why) if why.kind() == io::ErrorKind::NotFound && list()? != listed => {
                        continue 'listing;
                    }
                    file => self.followed.push((name, file?, Replay::default())),
                }
            }
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::PublicKey;

    use super::*;
    use crate::platform::store::Slot;
    use crate::platform::store::ledger::{Changes, Ledger};

    #[test]
    fn a_folder_that_is_no_longer_listed_still_shows_a_new_program_and_its_later_writes() {
        let folder = tempfile::tempdir().unwrap();
        let mut others = Others::new(folder.path(), "own");
        while others.listed.is_none() {
            others.look(|_| panic!("nothing is written yet")).unwrap();
            std::thread::sleep(Duration::from_millis(50));
        }
        let mut ledger = Ledger::open(folder.path()).unwrap();
        for number in 1..=2 {
            ledger.commit(Changes::from_iter([((PublicKey([7; 32]), Slot::Snapshot), Some(vec![number]))])).unwrap();
            let mut told = Vec::new();
            others.look(|values| told.extend(values.into_values())).unwrap();
            assert_eq!(told, [[number]]);
        }
    }
}
