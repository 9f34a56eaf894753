//! An endpoint's record of how far each shard has come, by which it [bears witness](crate::witness).
//!
//! The file `N` has a mark of shard `N` that the shard has checked, and is synced. `N.latest` has those since. It is
//! written before a run is called saved, and is not synced, so it outlasts the process and costs no wait for the disk.
//! The files are read once, at the start, so a disk that hangs later stops neither receipts nor testimony.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_directory::Follower;
use alibi_replica::Seats;
use alibi_rpc::Node;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::Started;
use crate::notes::{checked, keep_synced, make_folder, read};
use crate::witness::{Attest, Reached};

/// Saving receipts goes on if the endpoint's disk is slower than this, or fails.
const WRITE_PATIENCE: Duration = Duration::from_millis(100);
const ATTEST_EVERY: Duration = Duration::from_secs(1);
const ATTEST_TIME: Duration = Duration::from_secs(3);
const LATEST: &str = "latest";

pub struct Marks {
    folder: PathBuf,
    /// The shards that had a file at the start.
    stored: BTreeSet<u16>,
    shards: Mutex<BTreeMap<u16, Arc<Kept>>>,
}

/// One shard's marks.
pub struct Kept {
    held: watch::Sender<Held>,
    /// How many changes have been written.
    written: watch::Receiver<u64>,
    /// What the synced file should hold.
    synced: watch::Sender<Vec<u8>>,
}

#[derive(Default)]
struct Held {
    /// By the process that gave each. None gives way to another's until the shard has been shown it.
    marks: BTreeMap<u64, Reached>,
    changes: u64,
}

impl Held {
    fn add(&mut self, reached: Reached) {
        if self.marks.get(&reached.process).is_none_or(|held| held.serial < reached.serial) {
            self.marks.insert(reached.process, reached);
        }
    }
}

impl Marks {
    /// Waits for the disk.
    pub fn new(folder: PathBuf) -> Self {
        let files = folder.read_dir().into_iter().flatten().flatten();
        let stored = BTreeSet::from_iter(files.filter_map(|file| file.path().file_stem()?.to_str()?.parse().ok()));
        let load = |&shard: &u16| {
            let (path, mut held) = (folder.join(shard.to_string()), Held::default());
            let marks = read::<Vec<_>>(&path.with_extension(LATEST)).into_iter().flatten().chain(read(&path));
            marks.for_each(|mark| held.add(Reached { process: rand::random(), serial: 0, mark }));
            (shard, Kept::open(path, held))
        };
        Self { shards: Mutex::new(stored.iter().map(load).collect()), folder, stored }
    }

    /// Those of which this run or an earlier one has kept a mark.
    pub fn shards(&self) -> Vec<u16> {
        let has_mark = |shard: &u16, kept: &Kept| self.stored.contains(shard) || !kept.held.borrow().marks.is_empty();
        self.shards.lock().iter().filter(|(shard, kept)| has_mark(shard, kept)).map(|(shard, _)| *shard).collect()
    }

    pub fn of(&self, shard: u16) -> Arc<Kept> {
        let new = || Kept::open(self.folder.join(shard.to_string()), Held::default());
        self.shards.lock().entry(shard).or_insert_with(new).clone()
    }

    /// The shards with records that are not among so many listed, and the last in any case: the list may be outdated.
    fn beyond(&self, listed: u16) -> Started {
        let mut beyond = Started::new();
        for (&shard, kept) in self.shards.lock().iter().rev() {
            if shard < listed && !beyond.is_empty() {
                break;
            }
            let held = kept.held.borrow();
            let filled = held.marks.values().find(|reached| !reached.mark.spans.is_empty());
            beyond.extend(filled.map(|reached| (shard, reached.mark.seats.voters.clone())));
        }
        beyond
    }

    /// Keeps showing every log replica its shard's marks.
    pub async fn attest(marks: Weak<Self>, node: Node, directory: Follower) {
        let (mut calls, mut under_way) = (JoinSet::new(), BTreeMap::new());
        while let Some(marks) = marks.upgrade() {
            while calls.try_join_next().is_some() {}
            under_way.retain(|_, call: &mut tokio::task::AbortHandle| !call.is_finished());
            let roster = directory.view().roster.clone();
            let beyond = marks.beyond(roster.log_shards());
            for shard in (0..roster.log_shards()).filter(|shard| roster.has_started(*shard)) {
                for replica in roster.log_replicas(shard) {
                    let (node, kept, beyond) = (node.clone(), marks.of(shard), beyond.clone());
                    let call = async move {
                        let marks = kept.all().into_values().map(|reached| reached.mark).collect();
                        drop(node.call(replica, &Attest(marks, beyond), ATTEST_TIME).await);
                    };
                    under_way.entry(replica).or_insert_with(|| calls.spawn(call));
                }
            }
            sleep(ATTEST_EVERY).await;
        }
    }
}

impl Kept {
    fn open(path: PathBuf, held: Held) -> Arc<Self> {
        let ((held, mut changed), (tell, written)) = (watch::channel(held), watch::channel(0));
        let (latest, (synced, to_sync)) = (path.with_extension(LATEST), watch::channel(Vec::new()));
        tokio::spawn(keep_synced(path, to_sync));
        tokio::spawn(async move {
            while changed.changed().await.is_ok() {
                let (bytes, changes) = {
                    let held = changed.borrow_and_update();
                    (checked(&Vec::from_iter(held.marks.values().map(|reached| &reached.mark))), held.changes)
                };
                let latest = latest.clone();
                let write = move || {
                    let open = || File::options().write(true).create(true).truncate(false).open(&latest);
                    open().or_else(|_| make_folder(&latest).and_then(|()| open()))?.write_all(&bytes)
                };
                // The synced write, which soon follows, warns of a failure.
                drop(spawn_blocking(write).await);
                tell.send_replace(changes);
            }
        });
        Arc::new(Self { held, written, synced })
    }

    pub fn all(&self) -> BTreeMap<u64, Reached> {
        self.held.borrow().marks.clone()
    }

    pub fn seats(&self) -> Vec<Seats> {
        let mut seats = Vec::from_iter(self.held.borrow().marks.values().map(|reached| reached.mark.seats.clone()));
        seats.dedup();
        seats
    }

    /// Returns once a restart of this process would still have the mark.
    pub async fn add(&self, reached: Reached) {
        let changes = self.change(|held| held.add(reached));
        drop(timeout(WRITE_PATIENCE, self.written.clone().wait_for(|done| *done >= changes)).await);
    }

    /// Takes a mark that the shard gave in return for those that it was `shown`.
    pub fn replace(&self, shown: &BTreeMap<u64, Reached>, reached: Reached) {
        let bytes = checked(&reached.mark);
        self.change(|held| {
            held.marks.retain(|process, held| shown.get(process).is_none_or(|shown| shown.mark != held.mark));
            held.add(reached);
        });
        self.synced.send_replace(bytes);
    }

    fn change(&self, change: impl FnOnce(&mut Held)) -> u64 {
        self.held.send_modify(|held| {
            change(held);
            held.changes += 1;
        });
        self.held.borrow().changes
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use alibi_records::receipts::Day;
    use tokio::runtime::Builder;

    use super::*;
    use crate::tidemark::Tidemark;

    #[test]
    fn marks_are_known_while_the_disk_hangs_and_are_stored_once_it_returns() {
        let (folder, mark) = (tempfile::tempdir().unwrap(), Tidemark { date: Some(Day(1)), ..Tidemark::default() });
        let reached = Reached { process: 7, serial: 0, mark: mark.clone() };
        // Every call to the disk queues behind one that hangs.
        Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap().block_on(async {
            let (marks, (release, hung)) = (Marks::new(folder.path().into()), std::sync::mpsc::channel::<()>());
            spawn_blocking(move || hung.recv());
            fs::write(folder.path().join("9"), "").unwrap();
            let kept = marks.of(1);
            kept.replace(&kept.all(), reached.clone());
            kept.add(reached.clone()).await;
            assert_eq!(kept.all(), [(7, reached)].into());
            assert_eq!(marks.shards(), [1], "the folder is not listed again");

            drop(release);
            while !folder.path().join("1").exists() || *kept.written.borrow() < 2 {
                sleep(WRITE_PATIENCE).await;
            }
            let stored = Marks::new(folder.path().into()).of(1).all().into_values().map(|reached| reached.mark);
            assert_eq!(Vec::from_iter(stored), vec![mark; 2]);
        });
    }
}
