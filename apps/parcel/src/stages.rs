//! Hashing, encrypting, writing and syncing each take about as long, so each gets a thread.

use std::fs::File;
use std::io::{self, Write};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::Duration;

const BATCH_BYTES: usize = 1 << 19;
const BATCHES_QUEUED: usize = 4;
const SYNC_EVERY: Duration = Duration::from_millis(100);

/// Passes what is written to another thread.
pub(crate) struct Handover {
    batch: Vec<u8>,
    batches: SyncSender<Vec<u8>>,
}

impl Write for Handover {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.batch.len() + bytes.len() > BATCH_BYTES {
            self.flush()?;
            self.batch.reserve(BATCH_BYTES);
        }
        self.batch.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.batches.send(std::mem::take(&mut self.batch)).or(Err(io::ErrorKind::BrokenPipe.into()))
    }
}

/// Has another thread give `out` all that `work` writes.
pub(crate) fn writing_behind<T>(
    out: &mut (impl Write + Send),
    work: impl FnOnce(&mut Handover) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    std::thread::scope(|scope| {
        let (batches, queue) = mpsc::sync_channel::<Vec<u8>>(BATCHES_QUEUED);
        let writer = scope.spawn(move || queue.iter().try_for_each(|batch| out.write_all(&batch)));
        let mut handover = Handover { batch: Vec::new(), batches };
        let done = work(&mut handover).and_then(|done| Ok(handover.flush().map(|()| done)?));
        drop(handover);
        // A writer that has failed knows better why.
        writer.join().expect("it does not panic")?;
        done
    })
}

/// Keeps the disk busy while `work` writes the file, so that the last sync has little left to do.
pub fn syncing_behind<T>(file: &File, work: impl FnOnce(&File) -> anyhow::Result<T>) -> anyhow::Result<T> {
    std::thread::scope(|scope| {
        let (working, ended) = mpsc::channel::<()>();
        let syncer = scope.spawn(move || {
            while ended.recv_timeout(SYNC_EVERY) == Err(RecvTimeoutError::Timeout) {
                file.sync_data()?;
            }
            io::Result::Ok(())
        });
        let done = work(file);
        drop(working);
        // The system tells of a failed write only once.
        syncer.join().expect("it does not panic")?;
        done
    })
}
