//! The attempts at items: a set that only grows, by which a log that has lost one cannot pass for having had none.
//!
//! An attempt is confirmed once a quorum has it on disk. Any later quorum shares two witnesses with that one, and one of
//! those has never gone back. No epoch matters, since nothing is ever taken out.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::{Hash, Identity, Peer};
use alibi_records::receipts::{Attempt, ItemMark, SessionId};

const MOST_ATTEMPTS: usize = 1_000;
use alibi_records::witness::{GroupName, Standing, WitnessSet};
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::calls::Pass;
use crate::store;

/// Names the files that have been written, so that one which is gone does not pass for empty.
const INDEX: &str = "index";
const REREAD_EVERY: Duration = Duration::from_secs(1);
/// A page for another witness ends with the file that takes it past this many attempts.
const PAGE: usize = 20_000;
const PAGE_TIME: Duration = Duration::from_secs(20);

/// From a log replica. It is answered with the witness's standing after the write, and whether that was allowed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Note {
    pub group: GroupName,
    pub pass: Option<Pass>,
    pub attempts: Vec<Attempt>,
}

impl Call for Note {
    const NAME: &'static str = "witness.note";
    const MAX_REQUEST: usize = 256 << 10;
    type Reply = (Standing, bool);
}

/// From anyone who knows the mark. It is answered with the witness's standing before the read.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recall(pub ItemMark);

impl Call for Recall {
    const NAME: &'static str = "witness.recall";
    type Reply = (Standing, Vec<SessionId>);
}

/// From a member of `set`, for the files from this one on. It is answered with their attempts, and the next file if any.
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub set: WitnessSet,
    pub from: u8,
}

impl Call for Page {
    const NAME: &'static str = "witness.attempts";
    const MAX_REPLY: usize = 64 << 20;
    type Reply = (Vec<Attempt>, Option<u8>);
}

/// A witness's attempts, in 256 files. None is kept in memory.
///
/// Each write rewrites a file, so no reporter may be able to make one large. She cannot tell which file a mark goes to,
/// and a mark keeps only one attempt more than can be counted, beside the asker's own.
pub(crate) struct Items {
    data: PathBuf,
    secret: Hash,
    /// Held while a file is written. It says whether this process has synced all that the file holds.
    turns: [Mutex<bool>; 256],
    indexed: Mutex<BTreeSet<u8>>,
    /// Strangers may ask, so all questions together use one thread.
    asking: Arc<Semaphore>,
    damage: OnceLock<String>,
}

impl Items {
    /// Reads every file, and fails if one is damaged or gone.
    pub fn open(data: &Path, witness: &Identity) -> io::Result<Arc<Self>> {
        let items = Self {
            data: data.into(),
            secret: Hash::of("alibi attempts' secret 1", &witness.seed()),
            turns: std::array::from_fn(|_| Mutex::default()),
            indexed: Mutex::new(store::read(&data.join(INDEX))?.unwrap_or_default()),
            asking: Semaphore::new(1).into(),
            damage: OnceLock::new(),
        };
        let mut found = Vec::new();
        for file in 0..=u8::MAX {
            found.extend(items.read(file)?.first().map(|_| file));
        }
        items.index(&found)?;
        Ok(Arc::new(items))
    }

    /// Finds damage before a replacement needs these files, and leaves that none to sync again.
    pub async fn keep_rereading(self: Arc<Self>) {
        let mut last = 0;
        loop {
            tokio::time::sleep(REREAD_EVERY).await;
            let items = self.clone();
            let reread = move || {
                let indexed = items.indexed.lock().clone();
                let file = *indexed.iter().find(|file| **file > last).or(indexed.first())?;
                if let Err(error) = items.add_to(file, &[]) {
                    tracing::error!(%error, "cannot check its attempts");
                }
                Some(file)
            };
            last = spawn_blocking(reread).await.ok().flatten().unwrap_or(last);
        }
    }

    /// Fails once a file was found damaged. The witness then answers nobody, so that it is replaced, and not copied from.
    pub fn check(&self) -> io::Result<()> {
        self.damage.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone())))
    }

    /// Returns once they are on disk.
    pub async fn add(self: Arc<Self>, mut attempts: Vec<Attempt>) -> io::Result<()> {
        let add = move || {
            attempts.sort_by_cached_key(|attempt| self.file_of(attempt.0));
            let mut by_file = attempts.chunk_by(|one, next| self.file_of(one.0) == self.file_of(next.0));
            by_file.try_for_each(|some| self.add_to(self.file_of(some[0].0), some))
        };
        spawn_blocking(add).await?
    }

    /// What a kill or a failed sync has left in a file may not be on disk, so that is written again.
    fn add_to(&self, file: u8, attempts: &[Attempt]) -> io::Result<()> {
        let mut is_synced = self.turns[usize::from(file)].lock();
        let mut held = self.read(file)?;
        for &attempt in attempts {
            *is_synced &= !(sessions_of(&held, attempt.0).count() <= MOST_ATTEMPTS + 1 && held.insert(attempt));
        }
        if !*is_synced {
            store::write(&self.path(file), &held)?;
            *is_synced = true;
        }
        self.index(&[file])
    }

    fn index(&self, files: &[u8]) -> io::Result<()> {
        let mut indexed = self.indexed.lock();
        let all = BTreeSet::from_iter(indexed.iter().chain(files).copied());
        if all != *indexed {
            store::write(&self.data.join(INDEX), &all)?;
            *indexed = all;
        }
        Ok(())
    }

    pub async fn find(self: Arc<Self>, mark: ItemMark) -> io::Result<Vec<SessionId>> {
        let turn = self.asking.clone().acquire_owned().await;
        let find = move || {
            let _turn = turn;
            Ok(sessions_of(&self.read(self.file_of(mark))?, mark).collect())
        };
        spawn_blocking(find).await?
    }

    pub async fn page(self: Arc<Self>, from: u8) -> io::Result<(Vec<Attempt>, Option<u8>)> {
        let page = move || {
            let (mut attempts, mut next) = (Vec::new(), Some(from));
            while let Some(file) = next.filter(|_| attempts.len() < PAGE) {
                attempts.extend(self.read(file)?);
                next = file.checked_add(1);
            }
            Ok((attempts, next))
        };
        spawn_blocking(page).await?
    }

    /// Adds all that another witness has, for this member of `set`.
    pub async fn copy(self: &Arc<Self>, node: &Node, set: &WitnessSet, other: Peer) -> io::Result<()> {
        let mut next = Some(0);
        while let Some(from) = next {
            let page = node.call(other, &Page { set: set.clone(), from }, PAGE_TIME).await.map_err(io::Error::other)?;
            self.clone().add(page.0).await?;
            next = page.1;
        }
        Ok(())
    }

    fn read(&self, file: u8) -> io::Result<BTreeSet<Attempt>> {
        let (path, was_written) = (self.path(file), self.indexed.lock().contains(&file));
        let held = match store::read(&path) {
            Ok(None) if was_written => Err(store::lost(&path, "it is missing")),
            held => held.map(Option::unwrap_or_default),
        };
        if let Some(why) = held.as_ref().err().filter(|why| why.kind() == ErrorKind::InvalidData) {
            self.damage.get_or_init(|| why.to_string());
        }
        held
    }

    fn path(&self, file: u8) -> PathBuf {
        self.data.join(format!("attempts-{file:02x}"))
    }

    fn file_of(&self, mark: ItemMark) -> u8 {
        Hash::of_parts(&[&self.secret.0, &mark.0]).0[0]
    }
}

fn sessions_of(held: &BTreeSet<Attempt>, mark: ItemMark) -> impl Iterator<Item = SessionId> {
    held.range((mark, SessionId([0; 16]))..=(mark, SessionId([u8::MAX; 16]))).map(|attempt| attempt.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_choice_of_items_makes_one_file_large_and_too_many_attempts_stay_too_many() {
        let folder = tempfile::tempdir().unwrap();
        let items = Items::open(folder.path(), &Identity::from_seed([1; 32])).unwrap();
        let mark = |byte: u8| ItemMark(u128::from(byte).to_be_bytes());
        let flood = (0..5 * MOST_ATTEMPTS as u128).map(|number| (mark(0), SessionId(number.to_le_bytes())));
        items.clone().add(flood.chain((1..=20).map(|byte| (mark(byte), SessionId([7; 16])))).collect()).await.unwrap();
        assert_eq!(items.clone().find(mark(0)).await.unwrap().len(), MOST_ATTEMPTS + 2);
        assert_eq!(items.clone().find(mark(1)).await.unwrap(), [SessionId([7; 16])]);
        assert_eq!(items.page(0).await.unwrap().0.len(), MOST_ATTEMPTS + 22);
        assert!(folder.path().read_dir().unwrap().count() > 10);
    }
}
