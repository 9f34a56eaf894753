//! What clients keep across restarts, written for all of a driver's clients at once by a thread of its own, so that
//! no fsync ever hides inside a timed round trip.

mod commits;
mod disk;
mod ledger;
mod newest;
mod others;
mod released;
#[cfg(test)]
mod upgrade_tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use alibi_base::{Home, PublicKey, codec};
pub use alibi_engine::{Kept, Slot};
use foldhash::HashMap;
use ledger::{Changes, Ledger};
pub(crate) use ledger::{damage, peek, peek_all};
use others::Others;
use parking_lot::{Condvar, Mutex};

/// How long a write that nobody waits for may gather others. Most runs are saved by then, and never reach the disk.
const GATHER: Duration = Duration::from_millis(250);

pub struct Store {
    shared: Arc<Pending>,
    others: Others,
    writer: Option<JoinHandle<io::Result<()>>>,
}

#[derive(Default)]
struct Pending {
    queue: Mutex<Queue>,
    hurry: Condvar,
    durable: AtomicU64,
    writable: AtomicBool,
    /// Where [`newest`] notes each snapshot again.
    notes: OnceLock<PathBuf>,
}

#[derive(Default)]
struct Queue {
    changes: Changes,
    last_ticket: u64,
    /// Whether the writer sleeps until there is a change.
    is_awaited: bool,
    urgent: bool,
    closing: bool,
}

impl Store {
    /// Opens the store, and returns what each client had kept. `committed` is called when awaited writes are durable,
    /// and when it starts or ceases to be writable.
    pub fn open(
        folder: &Path,
        committed: impl Fn() + Send + 'static,
    ) -> anyhow::Result<(Self, HashMap<PublicKey, Kept>)> {
        let ledger = Ledger::open(folder)?;
        let mut kept = HashMap::<PublicKey, Kept>::default();
        for (&(client, slot), value) in ledger.values() {
            kept.entry(client).or_default().insert(slot, value.clone());
        }
        let (shared, others) = (Arc::<Pending>::default(), Others::new(folder, ledger.program()));
        // The first commit shows whether the folder can be written.
        shared.queue.lock().urgent = true;
        let writer = std::thread::Builder::new().name("store".into()).spawn({
            let shared = shared.clone();
            move || shared.write_until_closed(ledger, committed)
        })?;
        Ok((Self { shared, others, writer: Some(writer) }, kept))
    }

    /// Queues a change, and returns the ticket that [`Self::durable`] reaches once it is on disk.
    pub fn write(&self, client: PublicKey, slot: Slot, value: Option<Vec<u8>>, urgent: bool) -> u64 {
        let mut queue = self.shared.queue.lock();
        queue.changes.insert((client, slot), value);
        queue.last_ticket += 1;
        if std::mem::take(&mut queue.is_awaited) | (urgent && !std::mem::replace(&mut queue.urgent, true)) {
            self.shared.hurry.notify_one();
        }
        queue.last_ticket
    }

    /// From now on each snapshot's number is noted twice. Returns the newest that is.
    pub fn note_snapshots_in(&self, home: &Home) -> io::Result<u64> {
        newest::read(self.shared.notes.get_or_init(|| notes_folder(home)))
    }

    pub fn durable(&self) -> u64 {
        self.shared.durable.load(Ordering::Acquire)
    }

    /// Whether the latest attempt to write succeeded, and left room to spare. The writer keeps trying.
    pub fn is_writable(&self) -> bool {
        self.shared.writable.load(Ordering::Relaxed)
    }

    /// Tells what the folder's other programs have written since the last look.
    pub fn look(&mut self, mut tell: impl FnMut(PublicKey, Slot, &[u8])) -> io::Result<()> {
        self.others.look(|values| values.iter().for_each(|(&(client, slot), value)| tell(client, slot, value)))
    }

    /// Writes what is queued, and stops the writer.
    pub fn close(&mut self) -> io::Result<()> {
        self.shared.queue.lock().closing = true;
        self.shared.hurry.notify_one();
        self.writer.take().map_or(Ok(()), |writer| writer.join().expect("the writer does not panic"))
    }
}

fn notes_folder(home: &Home) -> PathBuf {
    home.path().join("newest")
}

pub fn newest_snapshot(home: &Home, client: PublicKey) -> io::Result<u64> {
    let stored = peek(&home.data(), client, Slot::Snapshot)?.map(|bytes| codec::decode::<u64>(&bytes)).transpose();
    Ok(stored.map_err(io::Error::other)?.unwrap_or(0).max(newest::read(&notes_folder(home))?))
}

impl Drop for Store {
    fn drop(&mut self) {
        if let Err(error) = self.close() {
            tracing::error!("the client's state could not be written: {error}");
        }
    }
}

impl Pending {
    fn note_snapshot(&self, changes: &Changes) -> io::Result<()> {
        let Some(folder) = self.notes.get() else { return Ok(()) };
        let numbers = changes.iter().filter(|((_, slot), _)| *slot == Slot::Snapshot).flat_map(|(_, value)| value);
        numbers.flat_map(|value| codec::decode(value)).try_for_each(|number| newest::note(folder, number))
    }

    fn write_until_closed(&self, mut ledger: Ledger, committed: impl Fn()) -> io::Result<()> {
        let mut has_warned = false;
        loop {
            let mut queue = self.queue.lock();
            while queue.changes.is_empty() && !queue.urgent && !queue.closing && self.writable.load(Ordering::Relaxed) {
                queue.is_awaited = true;
                self.hurry.wait(&mut queue);
            }
            if !queue.urgent && !queue.closing {
                self.hurry.wait_for(&mut queue, GATHER);
            }
            let (changes, ticket, closing) = (std::mem::take(&mut queue.changes), queue.last_ticket, queue.closing);
            queue.urgent = false;
            drop(queue);

            let noted = self.note_snapshot(&changes);
            let outcome = ledger.commit(changes);
            let is_news = outcome.is_ok() && self.durable.swap(ticket, Ordering::Release) != ticket;
            let trouble = outcome.as_ref().err().map(ToString::to_string);
            let trouble = trouble.or_else(|| noted.and(ledger.reserve()).err().map(|why| why.to_string()));
            let is_writable = trouble.is_none();
            if self.writable.swap(is_writable, Ordering::Relaxed) != is_writable || is_news {
                committed();
            }
            if let (false, Some(why)) = (std::mem::replace(&mut has_warned, !is_writable), trouble) {
                tracing::warn!("the client's state cannot be written: {why}");
            }
            if closing {
                return outcome;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_records::receipts::RunId;

    use super::*;

    const CLIENT: PublicKey = PublicKey([7; 32]);
    const RUN: Slot = Slot::Run(RunId([1; 16]));

    fn open(folder: &Path) -> (Store, Kept) {
        let (store, mut kept) = Store::open(folder, || {}).unwrap();
        (store, kept.remove(&CLIENT).unwrap_or_default())
    }

    fn put(store: &Store, slot: Slot, value: Option<Vec<u8>>) {
        let ticket = store.write(CLIENT, slot, value, true);
        while store.durable() < ticket {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn number(number: u64) -> Vec<u8> {
        alibi_base::codec::encode(&number)
    }

    #[test]
    fn every_torn_tail_leaves_an_earlier_commit() {
        let folder = tempfile::tempdir().unwrap();
        let (store, _) = open(folder.path());
        (1..=3).for_each(|n| put(&store, Slot::Snapshot, Some(number(n))));
        drop(store);
        let path = ledger::open_all(folder.path(), false).unwrap().remove(0).0;
        let whole = std::fs::read(&path).unwrap();
        let mut found: Vec<_> = (0..=whole.len())
            .map(|cut| {
                let copy = tempfile::tempdir().unwrap();
                std::fs::write(copy.path().join(path.file_name().unwrap()), &whole[..cut]).unwrap();
                open(copy.path()).1.remove(&Slot::Snapshot)
            })
            .collect();
        found.dedup();
        assert_eq!(found, [None, Some(number(1)), Some(number(2)), Some(number(3))]);
    }

    #[test]
    fn a_damaged_ledger_gives_its_later_commits_and_is_kept_aside() {
        let folder = tempfile::tempdir().unwrap();
        let (store, _) = open(folder.path());
        put(&store, Slot::Contacts, Some(vec![1; 500]));
        put(&store, RUN, Some(vec![9]));
        put(&store, Slot::Snapshot, Some(number(7)));
        drop(store);
        let path = ledger::open_all(folder.path(), false).unwrap().remove(0).0;
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[..200].fill(0);
        std::fs::write(&path, &bytes).unwrap();
        for _ in 0..2 {
            assert_eq!(open(folder.path()).1, Kept::from_iter([(RUN, vec![9]), (Slot::Snapshot, number(7))]));
        }
        assert_eq!(std::fs::read(path.with_extension("damaged")).unwrap(), bytes);
        assert_eq!(folder.path().read_dir().unwrap().count(), 2);
    }

    #[test]
    fn programs_that_share_a_folder_share_the_newest_snapshot_and_inherit_the_runs_of_those_that_ended() {
        let folder = tempfile::tempdir().unwrap();
        let (first, _) = open(folder.path());
        put(&first, Slot::Snapshot, Some(number(300)));
        put(&first, RUN, Some(vec![9]));
        let (second, kept) = open(folder.path());
        assert_eq!((kept.get(&Slot::Snapshot), kept.get(&RUN)), (Some(&number(300)), None));
        put(&second, Slot::Snapshot, Some(number(400)));
        put(&first, Slot::Snapshot, Some(number(301)));
        drop((first, second));

        let (third, kept) = open(folder.path());
        assert_eq!((kept.get(&Slot::Snapshot), kept.get(&RUN)), (Some(&number(400)), Some(&vec![9])));
        put(&third, RUN, None);
        drop(third);
        assert_eq!(open(folder.path()).1.get(&RUN), None);
    }

    #[test]
    fn a_look_finds_all_that_others_have_committed_while_they_come_and_go() {
        let folder = tempfile::tempdir().unwrap();
        let ((mut looker, _), committed) = (open(folder.path()), AtomicU64::new(0));
        std::thread::scope(|scope| {
            let write = || {
                for n in 1..=40 {
                    put(&open(folder.path()).0, Slot::Snapshot, Some(number(n)));
                    committed.fetch_max(n, Ordering::SeqCst);
                }
            };
            let (writer, mut newest) = (scope.spawn(write), 0);
            while newest < 40 {
                let (has_ended, least) = (writer.is_finished(), committed.load(Ordering::SeqCst));
                looker.look(|_, _, value| newest = newest.max(alibi_base::codec::decode(value).unwrap())).unwrap();
                assert!(newest >= least && (newest == 40 || !has_ended));
            }
        });
    }

    #[test]
    fn a_program_that_is_stopped_with_any_lock_holds_up_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let (stopped, _) = open(folder.path());
        put(&stopped, Slot::Snapshot, Some(number(7)));
        let whole_folder = std::fs::File::open(folder.path()).unwrap();
        whole_folder.lock().unwrap();
        let (path, (done, told)) = (folder.path().to_owned(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            put(&open(&path).0, RUN, Some(vec![9]));
            done.send(peek(&path, CLIENT, Slot::Snapshot).unwrap())
        });
        assert_eq!(told.recv_timeout(Duration::from_secs(30)), Ok(Some(number(7))));
    }

    #[test]
    fn the_files_that_are_locked_are_open_for_writing_as_nfs_demands() {
        let folder = tempfile::tempdir().unwrap();
        put(&open(folder.path()).0, RUN, Some(vec![9]));
        let _taken_over = Ledger::open(folder.path()).unwrap();
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
        let held = descriptors.filter(|link| link.read_link().is_ok_and(|file| file.starts_with(folder.path())));
        // A descriptor's link has the permissions that it was opened with.
        let read_only = Vec::from_iter(held.map(|link| link.symlink_metadata().unwrap().permissions().readonly()));
        assert_eq!(read_only, [false]);
    }

    #[test]
    fn a_long_ledger_that_cannot_be_written_anew_still_keeps_claims() {
        let home = tempfile::tempdir().unwrap();
        let [folder, moved] = ["state", "moved"].map(|name| home.path().join(name));
        let (mut store, _) = open(&folder);
        put(&store, Slot::Snapshot, Some(number(1)));
        // As on a full disk, the open file can be added to, and no other can be made.
        std::fs::rename(&folder, &moved).unwrap();
        store.write(CLIENT, Slot::Contacts, Some(vec![0; 2 << 20]), true);
        store.write(CLIENT, RUN, Some(vec![9]), true);
        store.close().unwrap();
        assert_eq!(peek(&moved, CLIENT, RUN).unwrap(), Some(vec![9]));
        assert!(!store.is_writable());
    }

    #[test]
    fn a_ledger_that_is_written_on_stays_short() {
        let folder = tempfile::tempdir().unwrap();
        let (store, _) = open(folder.path());
        (0..20).for_each(|n| put(&store, RUN, Some(vec![n; 200_000])));
        drop(store);
        let files = ledger::open_all(folder.path(), false).unwrap();
        assert!(files.len() == 1 && files[0].1.metadata().unwrap().len() < 2 << 20);
        assert_eq!(peek(folder.path(), CLIENT, RUN).unwrap(), Some(vec![19; 200_000]));
    }

    #[test]
    fn an_unknown_format_is_an_error_and_the_file_stays() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("00.commits");
        std::fs::write(&path, alibi_base::checksummed::header(2)).unwrap();
        let error = Store::open(folder.path(), || {}).err().unwrap();
        assert!(error.to_string().contains("format"), "{error}");
        assert!(path.exists());
    }
}
