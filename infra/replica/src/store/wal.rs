//! Raft's log store: read from memory, and written ahead to disk.

use std::fmt::Debug;
use std::io;
use std::ops::{Range, RangeBounds};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::disk::{self, Disk};
use super::segments::{Done, Job, Segments};
use super::suffix::{Record, Suffix};
use crate::raft::{self, Entry, LogId, Types, Vote};

/// One message to a follower carries this many bytes of entries, and one entry more. Only one is in flight, so this
/// sets how fast a follower catches up.
pub const BATCH_BYTES: u64 = 8 << 20;

/// An election takes four syncs, one after another. The spread keeps slow replicas from standing in step.
const SYNCS_PER_ELECTION: Range<f64> = 4.0..8.0;
/// A longer sync was a stall that has ended, and says nothing about the next.
const SLOWEST_SYNC: Duration = Duration::from_secs(2);

/// Clones share one log. Jobs are queued under the suffix's lock, so the disk sees changes in memory's order.
#[derive(Clone)]
pub struct Wal {
    suffix: Arc<Mutex<Suffix>>,
    jobs: mpsc::Sender<Job>,
    /// `None` while a vote is being saved.
    election_ends: Arc<Mutex<Option<Instant>>>,
    /// No more entries than this were ever reported to be durable.
    synced: Arc<AtomicU64>,
}

impl Wal {
    /// Opens the log that follows a save. `forgive` says whether it may do without a file that cannot be read.
    pub fn open(
        disk: Arc<Disk>,
        saved: Option<LogId>,
        forgive: impl Fn(io::Error) -> io::Result<()>,
    ) -> io::Result<Self> {
        // A killed process leaves writes that were never synced, and from here on they count as durable.
        let (segments, mut suffix) = Segments::read(disk, disk::sync_and_uncache, forgive)?;
        suffix.purge(saved);
        let election_ends = Arc::new(Some(Instant::now()).into());
        let synced = Arc::new(suffix.last().next_index().into());
        let wal = Self { suffix: Arc::new(suffix.into()), jobs: segments.spawn()?, election_ends, synced };
        wal.start_segment(&wal.suffix());
        Ok(wal)
    }

    /// What [`Wal::open`] would hold, without writing anything.
    pub fn peek(disk: Arc<Disk>, saved: Option<LogId>) -> io::Result<Suffix> {
        let (_, mut suffix) = Segments::read(disk, |_| Ok(()), Err)?;
        suffix.purge(saved);
        Ok(suffix)
    }

    pub fn suffix(&self) -> MutexGuard<'_, Suffix> {
        self.suffix.lock()
    }

    /// No entry after this one is durable.
    pub fn last_synced(&self) -> Option<LogId> {
        let suffix = self.suffix();
        suffix.range(..self.synced.load(SeqCst)).next_back().map(|entry| entry.log_id).or(suffix.base())
    }

    /// Whether the election that this replica last voted in may still be waiting for disks as slow as this one.
    pub fn is_election_syncing(&self) -> bool {
        self.election_ends.lock().is_none_or(|end| Instant::now() < end)
    }

    /// Frees the disk of what a durable save covers.
    pub fn saved(&self, saved: Option<LogId>) {
        self.start_segment(&self.suffix());
        let _ = self.jobs.send(Job::Discard(saved.next_index()));
    }

    /// Forgets the vote and every entry.
    pub fn clear(&self) {
        let mut suffix = self.suffix();
        *suffix = Suffix::default();
        self.start_segment(&suffix);
    }

    /// Makes the log follow a snapshot.
    pub fn rebase(&self, base: Option<LogId>) {
        let mut suffix = self.suffix();
        let last = suffix.last();
        suffix.purge(base);
        if suffix.last() != last {
            self.start_segment(&suffix);
        }
    }

    /// Returns once these records, and all before them, are durable.
    pub async fn write(&self, records: Vec<Record>) -> io::Result<()> {
        let (done, durable) = oneshot::channel();
        self.submit(records, Box::new(|result| drop(done.send(result))))?;
        durable.await.map_err(|_| stopped())?
    }

    fn submit(&self, records: Vec<Record>, done: Done) -> io::Result<()> {
        let mut suffix = self.suffix();
        records.iter().for_each(|record| suffix.apply(record.clone()));
        let (synced, entries) = (self.synced.clone(), suffix.last().next_index());
        let done = Box::new(move |result| {
            synced.fetch_max(entries, SeqCst);
            done(result);
        });
        self.jobs.send(Job::Write(records, done)).map_err(|_| stopped())
    }

    fn start_segment(&self, suffix: &Suffix) {
        // If the writer has stopped, the next write says so.
        let start = Record::Start { vote: suffix.vote, last: suffix.last() };
        let _ = self.jobs.send(Job::Write(vec![start], Box::new(drop)));
    }
}

fn stopped() -> io::Error {
    io::Error::other("the write-ahead log has stopped")
}

impl RaftLogReader<Types> for Wal {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.suffix().range(range).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let had_room = bytes < BATCH_BYTES;
            bytes += raft::weight(entry);
            had_room
        };
        Ok(self.suffix().range(start..end).take_while(fits).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.suffix().vote)
    }
}

impl RaftLogStorage<Types> for Wal {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let suffix = self.suffix();
        Ok(LogState { last_purged_log_id: suffix.base(), last_log_id: suffix.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let start = Instant::now();
        *self.election_ends.lock() = None;
        self.write(vec![Record::Vote(*vote)]).await?;
        let patience = start.elapsed().min(SLOWEST_SYNC).mul_f64(rand::random_range(SYNCS_PER_ELECTION));
        *self.election_ends.lock() = Some(Instant::now() + patience);
        Ok(())
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.submit(entries.into_iter().map(Record::Entry).collect(), Box::new(|result| flushed.io_completed(result)))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let drops_any = last.next_index() < self.suffix().last().next_index();
        self.write(Vec::from_iter(drops_any.then_some(Record::Truncate(last)))).await
    }

    async fn purge(&mut self, base: LogId) -> io::Result<()> {
        self.rebase(Some(base));
        Ok(())
    }
}
