//! The write-ahead log's files, and the thread that writes them with one sync for all that is waiting.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use openraft::LogIdOptionExt;

use super::disk::Disk;
use super::record;
use super::suffix::{Record, Suffix};

/// Called once a job, and every job before it, is durable.
pub type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

pub enum Job {
    /// A [`Record::Start`] among these begins a new file.
    Write(Vec<Record>, Done),
    /// Deletes the files that only lead up to entries below this index, which a durable save covers.
    Discard(u64),
}

pub struct Segments {
    disk: Arc<Disk>,
    /// Each file's number, oldest first, with the index that its entries begin at, if its start can be read.
    files: Vec<(u64, Option<u64>)>,
    /// The durable bytes of the newest file.
    len: u64,
    unwritten: Vec<u8>,
}

impl Segments {
    /// Replays every file. A torn or damaged record costs the rest of its file, which makes the disk an old one.
    /// So does a file that cannot be read, if `forgive` lets its error pass. Each is first given to `prepare`.
    pub fn read(
        disk: Arc<Disk>,
        prepare: fn(&Path) -> io::Result<()>,
        forgive: impl Fn(io::Error) -> io::Result<()>,
    ) -> io::Result<(Self, Suffix)> {
        // A backup's folder is empty, so a copy of the backup may lack it.
        let files = disk.wal().try_exists()?.then(|| disk.wal().read_dir()).transpose()?;
        let names = files.into_iter().flatten().map(|file| Ok(file?.file_name())).collect::<io::Result<Vec<_>>>()?;
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect();
        numbers.sort_unstable();
        let mut segments = Self { disk, files: Vec::new(), len: 0, unwritten: Vec::new() };
        let mut suffix = Suffix::default();
        for number in numbers {
            let path = segments.path(number);
            let synced = prepare(&path).map_err(|cause| record::Unreadable::at(&path, cause));
            let read = record::read(&path).and_then(|read| synced.map(|()| read));
            let (records, whole) = read.or_else(|error| forgive(error).map(|()| (Vec::new(), false)))?;
            if !whole && path.metadata().is_ok_and(|it| it.len() > 0) {
                suffix.is_damaged = true;
                tracing::warn!(segment = number, "the write-ahead log has a torn or damaged record");
            }
            segments.files.push((number, records.first().and_then(first_index)));
            records.into_iter().for_each(|record| suffix.apply(record));
        }
        Ok((segments, suffix))
    }

    /// Has a new log's files numbered above this.
    pub fn number_from(disk: &Disk, number: u64) -> io::Result<()> {
        disk.write_at(&disk.wal().join(format!("{number:012}")), 0, &record::header())
    }

    /// The first record sent must be a [`Record::Start`]: no file is written to again after a restart.
    pub fn spawn(mut self) -> io::Result<mpsc::Sender<Job>> {
        let (sender, jobs) = mpsc::channel();
        std::thread::Builder::new().name("wal".into()).spawn(move || {
            while let Ok(first) = jobs.recv() {
                let mut waiting = Vec::new();
                let result = self.run(std::iter::once(first).chain(jobs.try_iter()).collect(), &mut waiting);
                for done in waiting {
                    done(result.as_ref().copied().map_err(|why| io::Error::new(why.kind(), why.to_string())));
                }
                if result.is_err() {
                    return;
                }
            }
        })?;
        Ok(sender)
    }

    fn run(&mut self, jobs: Vec<Job>, waiting: &mut Vec<Done>) -> io::Result<()> {
        for job in jobs {
            match job {
                Job::Write(records, done) => {
                    waiting.push(done);
                    records.iter().try_for_each(|record| self.put(record))?;
                }
                Job::Discard(below) => {
                    self.flush()?;
                    self.discard(below);
                }
            }
        }
        self.flush()
    }

    fn put(&mut self, record: &Record) -> io::Result<()> {
        if let Some(index) = first_index(record) {
            self.flush()?;
            self.files.push((self.newest() + 1, Some(index)));
            (self.len, self.unwritten) = (0, record::header());
        }
        alibi_base::checksummed::put(&mut self.unwritten, record);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.unwritten.is_empty() {
            self.disk.write_at(&self.path(self.newest()), self.len, &self.unwritten)?;
            self.len += self.unwritten.len() as u64;
            self.unwritten.clear();
        }
        Ok(())
    }

    fn discard(&mut self, below: u64) {
        let needed = self.files.iter().rposition(|(_, first)| first.is_some_and(|first| first <= below)).unwrap_or(0);
        for (number, _) in self.files.drain(..needed).collect::<Vec<_>>() {
            // A file that stays is replayed to no effect, and deleted after the next start.
            let _ = std::fs::remove_file(self.path(number));
        }
    }

    fn newest(&self) -> u64 {
        self.files.last().map_or(0, |&(number, _)| number)
    }

    fn path(&self, number: u64) -> PathBuf {
        self.disk.wal().join(format!("{number:012}"))
    }
}

fn first_index(record: &Record) -> Option<u64> {
    let Record::Start { last, .. } = record else { return None };
    Some(last.next_index())
}
