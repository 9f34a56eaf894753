//! The attempts at items: a set that only grows, by which a log that has lost one cannot pass for having had none.
//!
//! An attempt is confirmed once a quorum has it on disk. Any later quorum shares two witnesses with that one, and one of
//! those has never gone back. No epoch matters, since nothing is ever taken out.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_base::{BadInput, Hash, Identity, Peer, checksummed, files};
use alibi_records::receipts::{Attempt, ItemMark, MOST_ATTEMPTS, SessionId};
use alibi_records::witness::{GroupName, Standing, WitnessSet};
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::calls::Pass;

const FORMAT: u32 = 1;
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
    /// Held while a file is written.
    turns: [Mutex<()>; 256],
    /// Strangers may ask, so all questions together use one thread.
    asking: Arc<Semaphore>,
    damage: OnceLock<BadInput>,
}

impl Items {
    pub fn new(data: &Path, witness: &Identity) -> Arc<Self> {
        let secret = Hash::of("alibi attempts' secret 1", &witness.seed());
        let turns = std::array::from_fn(|_| Mutex::default());
        Arc::new(Self { data: data.into(), secret, turns, asking: Semaphore::new(1).into(), damage: OnceLock::new() })
    }

    /// Fails once a file was found damaged. The witness then answers nobody, so that it is replaced, and not copied from.
    pub fn check(&self) -> io::Result<()> {
        self.damage.get().map_or(Ok(()), |why| Err(io::Error::other(why.to_string())))
    }

    /// Returns once they are on disk. It writes even those that it finds there, since a kill may have left them unsynced.
    pub async fn add(self: Arc<Self>, mut attempts: Vec<Attempt>) -> io::Result<()> {
        let add = move || {
            attempts.sort_by_cached_key(|attempt| self.file_of(attempt.0));
            attempts.chunk_by(|one, next| self.file_of(one.0) == self.file_of(next.0)).try_for_each(|some| {
                let file = self.file_of(some[0].0);
                let _turn = self.turns[usize::from(file)].lock();
                let mut held = self.read(file)?;
                for &attempt in some {
                    if sessions_of(&held, attempt.0).count() <= MOST_ATTEMPTS + 1 {
                        held.insert(attempt);
                    }
                }
                files::write_durably(&self.path(file), &checksummed::encode(FORMAT, &held))
            })
        };
        spawn_blocking(add).await?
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
        let path = self.path(file);
        match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
            bytes => checksummed::decode(FORMAT, &bytes?)
                .map_err(|why| io::Error::other(self.damage.get_or_init(|| files::blame(&path, why)).to_string())),
        }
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
        let items = Items::new(folder.path(), &Identity::from_seed([1; 32]));
        let mark = |byte: u8| ItemMark(u128::from(byte).to_be_bytes());
        let flood = (0..5 * MOST_ATTEMPTS as u128).map(|number| (mark(0), SessionId(number.to_le_bytes())));
        items.clone().add(flood.chain((1..=20).map(|byte| (mark(byte), SessionId([7; 16])))).collect()).await.unwrap();
        assert_eq!(items.clone().find(mark(0)).await.unwrap().len(), MOST_ATTEMPTS + 2);
        assert_eq!(items.clone().find(mark(1)).await.unwrap(), [SessionId([7; 16])]);
        assert_eq!(items.page(0).await.unwrap().0.len(), MOST_ATTEMPTS + 22);
        assert!(folder.path().read_dir().unwrap().count() > 10);
    }
}
