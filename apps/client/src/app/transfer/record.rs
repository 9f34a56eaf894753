//! What her home keeps of one upload: its bureau, its first day, and the attempts of releases whose sessions named no item.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use alibi_base::{Home, files};
use alibi_protocol::upload::UploadId;
use alibi_records::receipts::Day;
use anyhow::Context;
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;

/// The attempts of releases up to 0.6.0, which the log cannot find.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Untagged {
    #[serde(default)]
    pub record_lost: bool,
    pub bytes: Bytes,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bytes {
    pub proved: u64,
    pub unproved: u64,
    pub unknown: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    format: u32,
    bureau: Option<String>,
    begun: Option<Day>,
    #[serde(flatten)]
    untagged: Untagged,
}

pub struct Record {
    path: PathBuf,
    /// Where the file began to go, and so must end.
    pub bureau: Option<String>,
    /// The day of the first attempt that was left to the log to count.
    pub begun: Option<Day>,
    pub untagged: Untagged,
    _lock: File,
}

impl Record {
    pub fn open(home: &Home, id: UploadId) -> anyhow::Result<Self> {
        let path = home.path().join("uploads").join(format!("{id}.toml"));
        let folder = files::folder_of(&path);
        DirBuilder::new().recursive(true).mode(0o700).create(folder).with_context(|| folder.display().to_string())?;
        let lock = path.with_extension("lock");
        let lock = File::create(&lock).with_context(|| lock.display().to_string())?;
        lock.try_lock().ok().context("another command is sending this file")?;
        let (bureau, begun, untagged) = match path.exists().then(|| files::read_toml(&path)).transpose()? {
            Some(Stored { format: FORMAT, bureau, begun, untagged }) => (bureau, begun, untagged),
            Some(_) => return Err(files::blame(&path, format!("this version reads only format {FORMAT}")).into()),
            None => {
                // Release 0.6.0 left this mark beside each record.
                let record_lost = home.data().join("begun").join(id.to_string()).try_exists()?;
                (None, None, Untagged { record_lost, ..Untagged::default() })
            }
        };
        Ok(Self { path, bureau, begun, untagged, _lock: lock })
    }

    pub fn begin_at(&mut self, bureau: String, today: Day) -> io::Result<()> {
        (self.bureau, self.begun) = (Some(bureau), Some(today));
        self.write()
    }

    /// Takes the bytes that the inbox had beyond all that the log accounts for. Only an untagged attempt can have sent them.
    pub fn explain(&mut self, held_bytes: u64) -> io::Result<()> {
        let Bytes { proved, unproved, unknown } = self.untagged.bytes;
        if held_bytes <= proved + unproved + unknown {
            return Ok(());
        }
        self.untagged.record_lost = true;
        self.write()
    }

    fn write(&self) -> io::Result<()> {
        let stored = Stored { format: FORMAT, bureau: self.bureau.clone(), begun: self.begun, untagged: self.untagged };
        files::write_toml(&self.path, &stored)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const ID: UploadId = UploadId([1; 16]);
    const RELEASED: &str = "format = 1\nattempts = [7]\nbytes = { proved = 5, unproved = 3, unknown = 2 }";

    fn home_with(name: &str, text: &str) -> (tempfile::TempDir, Home) {
        let folder = tempfile::tempdir().unwrap();
        let (path, home) = (folder.path().join(name), Home::new(folder.path()));
        fs::create_dir_all(files::folder_of(&path)).and_then(|()| fs::write(&path, text)).unwrap();
        (folder, home)
    }

    #[test]
    fn an_earlier_releases_counts_outlast_later_attempts_and_explain_only_so_many_bytes() {
        let (_folder, home) = home_with(&format!("uploads/{ID}.toml"), RELEASED);
        for (held_bytes, record_lost) in [(10, false), (11, true), (0, true)] {
            let mut record = Record::open(&home, ID).unwrap();
            assert!(Record::open(&home, ID).is_err());
            record.begin_at("paris".into(), Day(1)).and_then(|()| record.explain(held_bytes)).unwrap();
            assert_eq!(record.untagged, Untagged { record_lost, bytes: Bytes { proved: 5, unproved: 3, unknown: 2 } });
        }
    }

    #[test]
    fn an_earlier_releases_mark_shows_that_its_record_is_lost() {
        let (_folder, home) = home_with(&format!("data/begun/{ID}"), "");
        for _ in 0..2 {
            let mut record = Record::open(&home, ID).unwrap();
            assert!(record.untagged.record_lost);
            record.begin_at("paris".into(), Day(1)).unwrap();
        }
        assert!(!Record::open(&home, UploadId([2; 16])).unwrap().untagged.record_lost);
    }
}
