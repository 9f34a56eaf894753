//! What became of one file's bytes, over every attempt to send it.
//!
//! The record is written ahead: before bytes leave, it already counts them as unknown. So whenever the sender is
//! killed, no byte that was not Proved can be missing from it.
//!
//! An empty file in another folder marks that there is a record. Only that shows its loss if the next attempt goes to
//! another inbox.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use alibi_base::{Home, files};
use alibi_inbox::upload::{Tag, UploadId};
use alibi_stream::ENVELOPE_BYTES;
use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::app::transfer::{Count, Tally};

const FORMAT: u32 = 1;
/// How much each write lets leave.
const ADVANCE_BYTES: u64 = 1_000_000;

/// Bytes sent, with their envelopes and repeats.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Account {
    pub proved: u64,
    pub unproved: u64,
    /// At most this many left without a saved verdict coming back.
    pub unknown: u64,
    /// The record of an earlier attempt is lost. `unknown` then has the whole file, any of which may have left more than once.
    pub record_lost: bool,
}

#[derive(Serialize, Deserialize)]
struct Record {
    format: u32,
    /// Where the file began to go, and so must end.
    bureau: Option<String>,
    #[serde(default = "untagged")]
    attempts: Vec<Tag>,
    #[serde(default)]
    record_lost: bool,
    bytes: Bytes,
}

/// Release 0.5.0 refuses any other field here, and must still count these after going back to it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Bytes {
    proved: u64,
    unproved: u64,
    unknown: u64,
}

/// How an inbox names the attempts of releases that gave them no tag.
fn untagged() -> Vec<Tag> {
    vec![Tag::default()]
}

pub struct AccountFile {
    path: PathBuf,
    /// Until it is known to be on disk.
    mark: Option<PathBuf>,
    size: u64,
    pub bureau: Option<String>,
    /// This attempt's.
    pub tag: Tag,
    /// Those that the record counts, with this one.
    attempts: Vec<Tag>,
    earlier: Account,
    /// What may still leave under the record on disk.
    advanced: u64,
    has_heard: bool,
    _lock: File,
}

impl AccountFile {
    /// `size` is that of the file that is sent.
    pub fn open(home: &Home, id: UploadId, size: u64) -> anyhow::Result<Self> {
        let path = home.path().join("uploads").join(format!("{id}.toml"));
        let mark = home.data().join("begun").join(id.to_string());
        for folder in [&path, &mark].map(|file| files::folder_of(file)) {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
            made.with_context(|| folder.display().to_string())?;
        }
        let lock = path.with_extension("lock");
        let lock = File::create(&lock).with_context(|| lock.display().to_string())?;
        lock.try_lock().ok().context("another command is sending this file")?;
        let record = path.exists().then(|| files::read_toml(&path)).transpose()?;
        let is_lost = record.is_none() && mark.try_exists()?;
        let (bureau, mut attempts, earlier) = match record {
            None => (None, Vec::new(), Account::default()),
            Some(Record { format: FORMAT, bureau, attempts, record_lost, bytes }) => {
                let Bytes { proved, unproved, unknown } = bytes;
                (bureau, attempts, Account { proved, unproved, unknown, record_lost })
            }
            Some(_) => return Err(files::blame(&path, format!("this version reads only format {FORMAT}")).into()),
        };
        let tag = rand::random();
        attempts.push(tag);
        let mark = Some(mark);
        let mut file =
            Self { path, mark, size, bureau, tag, attempts, earlier, advanced: 0, has_heard: false, _lock: lock };
        if is_lost {
            file.lacks_an_attempt();
        }
        Ok(file)
    }

    /// Takes the attempts that the inbox has noted. They must be this one, and others of the record's.
    ///
    /// A record that names an attempt counts all of it: it was written either at that attempt's end, or with bytes unknown.
    pub fn compare(&mut self, noted: &[Tag]) {
        if !noted.contains(&self.tag) || noted.iter().any(|tag| !self.attempts.contains(tag)) {
            self.lacks_an_attempt();
        }
    }

    /// Takes what the inbox holds of the file. If that is at first more than was recorded, neither has all the attempts.
    pub fn found(&mut self, held_bytes: u64) {
        let Account { proved, unproved, unknown, .. } = self.earlier;
        if !std::mem::replace(&mut self.has_heard, true) && held_bytes > proved + unproved + unknown {
            self.lacks_an_attempt();
        }
    }

    /// What arrived says nothing of how much it sent, since bytes that are lost are Unproved too.
    fn lacks_an_attempt(&mut self) {
        if !std::mem::replace(&mut self.earlier.record_lost, true) {
            self.earlier.unknown += self.size.max(1);
        }
    }

    /// Must succeed before any of the file leaves.
    pub fn begin_at(&mut self, bureau: String, tally: &Tally) -> io::Result<()> {
        self.bureau = Some(bureau);
        self.write(tally, ADVANCE_BYTES)
    }

    /// Must succeed before a round trip with these bytes leaves.
    pub fn clear(&mut self, sent_bytes: u64, tally: &Tally) -> io::Result<()> {
        let bytes = with_envelopes(Count { trips: 1, sent_bytes, received_bytes: 0 });
        if self.advanced < bytes {
            self.write(tally, ADVANCE_BYTES.max(bytes))?;
        }
        self.advanced -= bytes;
        Ok(())
    }

    /// Records the final count of this attempt.
    pub fn settle(&mut self, tally: &Tally) -> io::Result<()> {
        self.write(tally, 0)
    }

    /// Over all attempts, if this one has this tally.
    pub fn count(&self, tally: &Tally) -> Account {
        Account {
            proved: self.earlier.proved + with_envelopes(tally.proved),
            unproved: self.earlier.unproved + with_envelopes(tally.unproved),
            unknown: self.earlier.unknown + with_envelopes(tally.pending),
            record_lost: self.earlier.record_lost,
        }
    }

    fn write(&mut self, tally: &Tally, advance: u64) -> io::Result<()> {
        let Account { proved, unproved, unknown, record_lost } = self.count(tally);
        let bytes = Bytes { proved, unproved, unknown: unknown + advance };
        let (bureau, attempts) = (self.bureau.clone(), self.attempts.clone());
        files::write_toml(&self.path, &Record { format: FORMAT, bureau, attempts, record_lost, bytes })?;
        // It comes second, or a kill between the two would look like a loss.
        self.mark.iter().try_for_each(|mark| files::write_if_missing(mark, b""))?;
        self.mark = None;
        self.advanced = advance;
        Ok(())
    }
}

/// So a round trip that only asks for news counts too.
fn with_envelopes(count: Count) -> u64 {
    count.sent_bytes + count.trips * ENVELOPE_BYTES as u64
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use alibi_inbox::upload::{Answer, Ask};
    use alibi_inbox::{Store, Visit};

    use super::*;

    const ID: UploadId = UploadId([1; 16]);
    const PIECE: u64 = 300_000;
    const SIZE: u64 = 30_000;

    fn open(home: &Path) -> anyhow::Result<AccountFile> {
        AccountFile::open(&Home::new(home), ID, SIZE)
    }

    fn record_in(home: &Path) -> PathBuf {
        home.join(format!("uploads/{ID}.toml"))
    }

    #[test]
    fn a_kill_at_any_moment_leaves_no_unproved_byte_uncounted() {
        for pieces in 1..12 {
            let (home, mut tally) = (tempfile::tempdir().unwrap(), Tally::default());
            let mut file = open(home.path()).unwrap();
            assert!(open(home.path()).is_err());
            for piece in 0..pieces {
                file.clear(PIECE, &tally).unwrap();
                [&mut tally.pending, &mut tally.unproved, &mut tally.proved][piece % 3].sent_bytes += PIECE;
            }
            drop(file);
            let account = open(home.path()).unwrap().count(&Tally::default());
            assert!(account.unproved + account.unknown >= tally.unproved.sent_bytes + tally.pending.sent_bytes);
            assert!(account.proved <= tally.proved.sent_bytes);
        }
    }

    #[test]
    fn bytes_that_the_record_has_lost_are_unknown() {
        let home = tempfile::tempdir().unwrap();
        let mut file = open(home.path()).unwrap();
        file.found(500);
        assert_eq!(file.count(&Tally::default()), Account { proved: 0, unproved: 0, unknown: SIZE, record_lost: true });
    }

    #[test]
    fn an_upload_that_began_under_a_lost_record_is_unknown_although_nothing_arrived() {
        let (home, nothing) = (tempfile::tempdir().unwrap(), Tally::default());
        let mut file = open(home.path()).unwrap();
        let tag = file.tag;
        file.settle(&nothing).unwrap();
        drop(file);
        for (begun_by, unknown) in [(tag, 0), (!tag, SIZE), (!tag, SIZE)] {
            let mut file = open(home.path()).unwrap();
            file.compare(&[begun_by, file.tag]);
            file.found(0);
            file.settle(&nothing).unwrap();
            assert_eq!(file.count(&nothing), Account { unknown, record_lost: unknown > 0, ..Account::default() });
        }
    }

    /// Makes an attempt at this inbox, and returns whether it finds an earlier one missing.
    fn misses_one(home: &Path, inbox: &Path) -> bool {
        let mut file = open(home).unwrap();
        let answer = Store::open(inbox).unwrap().answer(Ask::Attempts(ID), &Visit::new(file.tag));
        let Answer::Attempts(noted) = answer else { panic!("{answer:?}") };
        file.compare(&noted);
        file.settle(&Tally::default()).unwrap();
        file.count(&Tally::default()).record_lost
    }

    #[test]
    fn a_record_from_before_a_later_attempt_is_seen_to_lack_it() {
        let [home, inbox] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (path, attempt) = (record_in(home.path()), || misses_one(home.path(), inbox.path()));
        assert!(!attempt() && !attempt());
        let copy = fs::read(&path).unwrap();
        assert!(!attempt());
        for _ in 0..2 {
            fs::write(&path, &copy).unwrap();
            assert!(attempt() && attempt());
        }
    }

    #[test]
    fn a_record_with_no_tags_covers_the_untagged_attempts_and_an_attempt_that_is_not_noted_is_not_covered() {
        let home = tempfile::tempdir().unwrap();
        let record = "format = 1\nbytes = { proved = 5, unproved = 0, unknown = 0 }";
        fs::create_dir(home.path().join("uploads")).unwrap();
        fs::write(record_in(home.path()), record).unwrap();
        let mut file = open(home.path()).unwrap();
        file.compare(&[0, file.tag]);
        assert!(!file.earlier.record_lost);
        file.compare(&[0]);
        assert!(file.earlier.record_lost);
    }

    #[test]
    fn a_lost_record_of_an_attempt_at_another_bureau_is_noticed() {
        let [home, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        assert!(!misses_one(home.path(), first.path()));
        fs::remove_dir_all(home.path().join("uploads")).unwrap();
        assert!(misses_one(home.path(), second.path()) && misses_one(home.path(), second.path()));
    }

    #[test]
    fn a_command_that_recorded_nothing_leaves_no_record_to_miss() {
        let [home, inbox] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        drop(open(home.path()));
        assert!(!misses_one(home.path(), inbox.path()));
    }

    /// Only the first bureau and the log still know of that attempt.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_home_from_before_an_attempt_at_another_bureau_is_seen_to_lack_it() {
        let [home, copy, first, second] = [(); 4].map(|()| tempfile::tempdir().unwrap());
        assert!(!misses_one(home.path(), first.path()));
        assert!(misses_one(copy.path(), second.path()), "a known issue");
    }

    /// That release reads these three counts, passes over what is outside `bytes`, and exits 0 only if the last two are 0.
    #[test]
    fn a_record_tells_0_5_0_of_unproved_bytes_and_of_a_loss() {
        let (home, mut tally) = (tempfile::tempdir().unwrap(), Tally::default());
        tally.unproved.sent_bytes = 7;
        let mut file = open(home.path()).unwrap();
        for unknown in [0, SIZE as i64] {
            file.settle(&tally).unwrap();
            let record: toml::Table = files::read_toml(&record_in(home.path())).unwrap();
            let counts = toml::toml! {
                proved = 0
                unproved = 7
                unknown = unknown
            };
            assert_eq!((&record["format"], &record["bytes"]), (&1.into(), &counts.into()));
            file.compare(&[]);
        }
    }
}
