//! Following the ledgers of the folder's other programs as they grow.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::commits::{Replay, Values, read_past_bad_sectors};
use super::disk::{Version, size, version};
use super::ledger;

/// No file system gives two changes this far apart the same time.
const COARSEST_TIME: Duration = Duration::from_secs(3);
/// Nor does one whose times are finer than a millisecond. Its clock moves at each tick of its kernel, so within 16 ms.
const COARSEST_TICK: Duration = Duration::from_millis(100);

/// How long after this version was seen a further change is sure to make another.
fn settling_time(version: Version) -> Duration {
    if version.iter().all(|(_, nanos)| nanos % 1_000_000 != 0) { COARSEST_TICK } else { COARSEST_TIME }
}

pub struct Others {
    folder: PathBuf,
    /// How the names of this program's own files begin.
    own: String,
    /// Each with the bytes read of it. None is kept open, since many clients of one program would each keep all.
    followed: Vec<(OsString, u64, Replay)>,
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
        // A file is removed only once another holds what it did, so then there is one more to find.
        loop {
            self.list_if_changed()?;
            match self.read(&mut tell) {
                Err(why) if why.kind() == io::ErrorKind::NotFound && self.list()? => self.listed = None,
                read => return read,
            }
        }
    }

    fn list_if_changed(&mut self) -> io::Result<()> {
        if self.listed.as_ref().is_none_or(|(folder, listed)| version(folder) != Some(*listed)) {
            self.listed = None;
            let folder = File::open(&self.folder).ok();
            let now = folder.as_ref().and_then(version);
            self.seen = self.seen.filter(|(seen, _)| Some(*seen) == now).or(now.map(|now| (now, Instant::now())));
            let settled = self.seen.filter(|(seen, since)| since.elapsed() >= settling_time(*seen));
            self.list()?;
            self.listed = folder.zip(settled.map(|(version, _)| version));
        }
        Ok(())
    }

    fn read(&mut self, tell: &mut impl FnMut(Values)) -> io::Result<()> {
        for (name, offset, replay) in &mut self.followed {
            let path = self.folder.join(name);
            if size(&path) == Some(*offset) {
                continue;
            }
            let (mut file, before) = (File::open(path)?, replay.unread.len());
            file.seek(SeekFrom::Start(*offset))?;
            let count =
                read_past_bad_sectors(&mut file, &mut replay.unread).inspect_err(|_| replay.unread.truncate(before))?;
            if count > 0 {
                *offset += count as u64;
                tell(replay.advance().ok_or_else(|| io::Error::other("a ledger has another format"))?.values);
            }
        }
        Ok(())
    }

    /// Returns whether one that it followed has gone.
    fn list(&mut self) -> io::Result<bool> {
        let (mut names, before) = (ledger::names(&self.folder, &[ledger::EXTENSION])?, self.followed.len());
        names.retain(|name| !name.as_encoded_bytes().starts_with(self.own.as_bytes()));
        self.followed.retain(|(name, ..)| names.contains(name));
        let has_gone = self.followed.len() < before;
        names.retain(|name| self.followed.iter().all(|(known, ..)| known != name));
        self.followed.extend(names.into_iter().map(|name| (name, 0, Replay::default())));
        Ok(has_gone)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::PublicKey;

    use super::*;
    use crate::platform::store::Slot;
    use crate::platform::store::ledger::{Changes, Ledger};

    #[test]
    fn times_that_a_coarse_file_system_could_give_are_relied_on_only_after_seconds() {
        let times = [[0, 0], [10_000_000; 2], [123_456_789, 0], [123_456_700; 2]];
        let waits = times.map(|nanos| settling_time(nanos.map(|nanos| (1, nanos))));
        assert_eq!(waits, [COARSEST_TIME, COARSEST_TIME, COARSEST_TIME, COARSEST_TICK]);
    }

    #[test]
    fn following_ledgers_keeps_none_of_them_open() {
        let folder = tempfile::tempdir().unwrap();
        let change = ((PublicKey([7; 32]), Slot::Snapshot), Some(vec![1]));
        Ledger::open(folder.path()).unwrap().commit(Changes::from_iter([change])).unwrap();
        let (mut others, mut told) = (Others::new(folder.path(), "own"), 0);
        others.look(|values| told += values.len()).unwrap();
        let mut open = std::fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|it| it.path().read_link());
        assert!(told == 1 && open.all(|path| path.parent() != Some(folder.path())));
    }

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
