//! What became of one file's bytes, over every attempt to send it.
//!
//! The record is written ahead: before bytes leave, it already counts them as unknown. So whenever the sender is
//! killed, no byte that was not Proved can be missing from it.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use alibi_base::files;
use alibi_inbox::upload::{Tag, UploadId};
use alibi_stream::ENVELOPE_BYTES;
use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::transfer::{Count, Tally};

const FORMAT: u32 = 1;
/// How much each write lets leave.
const ADVANCE_BYTES: u64 = 1_000_000;

/// Bytes sent, with their envelopes and repeats.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub proved: u64,
    pub unproved: u64,
    /// At most this many left without a saved verdict coming back.
    pub unknown: u64,
    /// The record of an earlier attempt is lost. `unknown` then has the whole file, any of which may have left more than once.
    #[serde(default)]
    pub record_lost: bool,
}

#[derive(Serialize, Deserialize)]
struct Record {
    format: u32,
    /// Where the file began to go, and so must end.
    bureau: Option<String>,
    #[serde(default)]
    tag: Tag,
    bytes: Account,
}

pub struct AccountFile {
    path: PathBuf,
    pub bureau: Option<String>,
    pub tag: Tag,
    earlier: Account,
    /// What may still leave under the record on disk.
    advanced: u64,
    has_heard: bool,
    _lock: File,
}

impl AccountFile {
    pub fn open(folder: &Path, id: UploadId) -> anyhow::Result<Self> {
        let path = folder.join(format!("{id}.toml"));
        DirBuilder::new().recursive(true).mode(0o700).create(folder).with_context(|| folder.display().to_string())?;
        let lock = File::create(path.with_extension("lock"))?;
        lock.try_lock().ok().context("another command is sending this file")?;
        let (bureau, tag, earlier) = match path.exists().then(|| files::read_toml(&path)).transpose()? {
            None => (None, rand::random(), Account::default()),
            Some(Record { format: FORMAT, bureau, tag, bytes }) => (bureau, tag, bytes),
            Some(_) => return Err(files::blame(&path, format!("this version reads only format {FORMAT}")).into()),
        };
        Ok(Self { path, bureau, tag, earlier, advanced: 0, has_heard: false, _lock: lock })
    }

    /// Takes what the inbox holds of a file of this `size`, and under which record that began, if it says.
    ///
    /// If that is another, or the inbox first has more than was recorded, an attempt is missing here. What arrived
    /// says nothing of how much it sent, since bytes that are lost are Unproved too.
    pub fn found(&mut self, held_bytes: u64, begun_by: Option<Tag>, size: u64) {
        let Account { proved, unproved, unknown, record_lost } = self.earlier;
        let has_more = !std::mem::replace(&mut self.has_heard, true) && held_bytes > proved + unproved + unknown;
        if !record_lost && (has_more || begun_by.is_some_and(|tag| tag != self.tag)) {
            (self.earlier.unknown, self.earlier.record_lost) = (unknown + size, true);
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
        let mut bytes = self.count(tally);
        bytes.unknown += advance;
        files::write_toml(&self.path, &Record { format: FORMAT, bureau: self.bureau.clone(), tag: self.tag, bytes })?;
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
    use super::*;

    const ID: UploadId = UploadId([1; 16]);
    const PIECE: u64 = 300_000;

    #[test]
    fn a_kill_at_any_moment_leaves_no_unproved_byte_uncounted() {
        for pieces in 1..12 {
            let (folder, mut tally) = (tempfile::tempdir().unwrap(), Tally::default());
            let mut file = AccountFile::open(folder.path(), ID).unwrap();
            assert!(AccountFile::open(folder.path(), ID).is_err());
            for piece in 0..pieces {
                file.clear(PIECE, &tally).unwrap();
                [&mut tally.pending, &mut tally.unproved, &mut tally.proved][piece % 3].sent_bytes += PIECE;
            }
            drop(file);
            let account = AccountFile::open(folder.path(), ID).unwrap().count(&Tally::default());
            assert!(account.unproved + account.unknown >= tally.unproved.sent_bytes + tally.pending.sent_bytes);
            assert!(account.proved <= tally.proved.sent_bytes);
        }
    }

    #[test]
    fn bytes_that_the_record_has_lost_are_unknown() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = AccountFile::open(folder.path(), ID).unwrap();
        file.found(500, None, 500);
        assert_eq!(file.count(&Tally::default()), Account { proved: 0, unproved: 0, unknown: 500, record_lost: true });
    }

    #[test]
    fn an_upload_that_began_under_a_lost_record_is_unknown_although_nothing_arrived() {
        let (folder, nothing) = (tempfile::tempdir().unwrap(), Tally::default());
        let mut file = AccountFile::open(folder.path(), ID).unwrap();
        let tag = file.tag;
        file.settle(&nothing).unwrap();
        drop(file);
        for (begun_by, unknown) in [(tag, 0), (!tag, 30_000), (!tag, 30_000)] {
            let mut file = AccountFile::open(folder.path(), ID).unwrap();
            file.found(0, Some(begun_by), 30_000);
            file.settle(&nothing).unwrap();
            assert_eq!(file.count(&nothing), Account { unknown, record_lost: unknown > 0, ..Account::default() });
        }
    }
}
