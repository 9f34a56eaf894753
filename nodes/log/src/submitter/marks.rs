//! An endpoint's record of how far each shard has come, by which it [bears witness](crate::witness).
//!
//! The file `N` has a mark of shard `N` that the shard has checked, and is synced. `N.latest` has those since. It is
//! written before a run is called saved, and is not synced, so it outlasts the process and costs no wait for the disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::{Hash, codec, files};
use alibi_directory::{Follower, Tidemark};
use alibi_rpc::Node;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::witness::{Attest, Reached};

/// Saving receipts goes on if the endpoint's disk is slower than this, or fails.
const WRITE_PATIENCE: Duration = Duration::from_millis(100);
const ATTEST_EVERY: Duration = Duration::from_secs(1);
const ATTEST_TIME: Duration = Duration::from_secs(3);
const LATEST: &str = "latest";

pub struct Marks {
    folder: PathBuf,
    shards: Mutex<BTreeMap<u16, Arc<Kept>>>,
}

/// One shard's marks.
pub struct Kept {
    path: PathBuf,
    held: watch::Sender<Held>,
    /// How many changes have been written. `None` until the files have been read.
    written: watch::Receiver<Option<u64>>,
}

#[derive(Default)]
struct Held {
    /// By the process that gave each. None gives way to another's until the shard has been shown it.
    marks: BTreeMap<u64, Tidemark>,
    changes: u64,
}

impl Held {
    fn add(&mut self, Reached { process, mark }: Reached) {
        let held = self.marks.entry(process).or_insert(mark);
        if (mark.losses, mark.head.size) > (held.losses, held.head.size) {
            *held = mark;
        }
    }
}

impl Marks {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, shards: Mutex::default() }
    }

    /// Those of which this run or an earlier one has kept a mark.
    pub fn shards(&self) -> Vec<u16> {
        let files = self.folder.read_dir().into_iter().flatten().flatten();
        let mut shards = Vec::from_iter(files.filter_map(|file| file.path().file_stem()?.to_str()?.parse().ok()));
        let all = self.shards.lock();
        shards.extend(all.iter().filter(|(_, kept)| !kept.held.borrow().marks.is_empty()).map(|(shard, _)| shard));
        shards
    }

    pub fn of(&self, shard: u16) -> Arc<Kept> {
        self.shards.lock().entry(shard).or_insert_with(|| Kept::open(self.folder.join(shard.to_string()))).clone()
    }

    /// Keeps showing every log replica its shard's marks.
    pub async fn attest(marks: Weak<Self>, node: Node, directory: Follower) {
        let (mut calls, mut under_way) = (JoinSet::new(), BTreeMap::new());
        while let Some(marks) = marks.upgrade() {
            while calls.try_join_next().is_some() {}
            under_way.retain(|_, call: &mut tokio::task::AbortHandle| !call.is_finished());
            let roster = directory.view().roster.clone();
            for shard in (0..roster.log_shards()).filter(|shard| roster.has_started(*shard)) {
                for replica in roster.log_replicas(shard) {
                    let (node, kept) = (node.clone(), marks.of(shard));
                    let call = async move {
                        let marks = kept.all().await.into_values().collect();
                        drop(node.call(replica, &Attest(marks), ATTEST_TIME).await);
                    };
                    under_way.entry(replica).or_insert_with(|| calls.spawn(call));
                }
            }
            sleep(ATTEST_EVERY).await;
        }
    }
}

impl Kept {
    fn open(path: PathBuf) -> Arc<Self> {
        let (held, (tell, written)) = (watch::Sender::<Held>::default(), watch::channel(None));
        let (loading, mut changed, own) = (held.clone(), held.subscribe(), path.clone());
        tokio::spawn(async move {
            let latest = own.with_extension(LATEST);
            let both = move || read::<Vec<_>>(&own.with_extension(LATEST)).into_iter().flatten().chain(read(&own));
            let stored: Vec<_> = spawn_blocking(move || both().collect()).await.unwrap_or_default();
            loading.send_if_modified(|held| {
                stored.into_iter().for_each(|mark| held.add(Reached { process: rand::random(), mark }));
                false
            });
            drop(loading);
            tell.send_replace(Some(0));
            while changed.changed().await.is_ok() {
                let (bytes, changes) = {
                    let held = changed.borrow_and_update();
                    (checked(&Vec::from_iter(held.marks.values())), held.changes)
                };
                let latest = latest.clone();
                let write = move || {
                    let open = || File::options().write(true).create(true).truncate(false).open(&latest);
                    open().or_else(|_| make_folder(&latest).and_then(|()| open()))?.write_all(&bytes)
                };
                // The synced write, which soon follows, warns of a failure.
                drop(spawn_blocking(write).await);
                tell.send_replace(Some(changes));
            }
        });
        Arc::new(Self { path, held, written })
    }

    pub async fn all(&self) -> BTreeMap<u64, Tidemark> {
        drop(self.written.clone().wait_for(Option::is_some).await);
        self.held.borrow().marks.clone()
    }

    /// Returns once a restart of this process would still have the mark.
    pub async fn add(&self, reached: Reached) {
        let changes = self.change(|held| held.add(reached));
        drop(timeout(WRITE_PATIENCE, self.written.clone().wait_for(|done| *done >= Some(changes))).await);
    }

    /// Takes a mark that the shard gave in return for those that it was `shown`.
    pub async fn replace(&self, shown: &BTreeMap<u64, Tidemark>, reached: Reached) {
        self.change(|held| {
            held.marks.retain(|process, mark| shown.get(process) != Some(mark));
            held.add(reached);
        });
        let (path, bytes) = (self.path.clone(), checked(&reached.mark));
        let write = move || make_folder(&path).and_then(|()| files::write_durably(&path, &bytes));
        if let Ok(Err(why)) = spawn_blocking(write).await {
            tracing::warn!(%why, path = ?self.path, "cannot keep a log shard's mark on disk");
        }
    }

    fn change(&self, change: impl FnOnce(&mut Held)) -> u64 {
        self.held.send_modify(|held| {
            change(held);
            held.changes += 1;
        });
        self.held.borrow().changes
    }
}

fn make_folder(file: &Path) -> io::Result<()> {
    file.parent().map_or(Ok(()), fs::create_dir_all)
}

/// A damaged mark counts as none, since it would make a sound shard record a loss.
fn read<T: Serialize + DeserializeOwned>(path: &Path) -> Option<T> {
    let ((value, sum), _) = codec::decode_prefix(&fs::read(path).ok()?).ok()?;
    (checksum(&value) == sum).then_some(value)
}

fn checked(value: &impl Serialize) -> Vec<u8> {
    codec::encode(&(value, checksum(value)))
}

fn checksum(value: &impl Serialize) -> Hash {
    Hash::of("alibi tidemark", value)
}
