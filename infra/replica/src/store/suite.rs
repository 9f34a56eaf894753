//! openraft's own tests of a log store and a state machine.
//!
//! They make ids from numbers and need a default address, which keys and sockets lack. So they run on types that are
//! encoded as ours are, and each value is converted on its way in and out.

use std::fmt::{self, Debug};
use std::io;
use std::net::SocketAddr;
use std::ops::RangeBounds;
use std::sync::Arc;

use alibi_base::{PublicKey, codec};
use futures_util::{Stream, TryStreamExt, stream};
use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::impls::leader_id_std::LeaderId;
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{LogState, RaftLogReader, RaftSnapshotBuilder, Snapshot, StorageError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::disk::Disk;
use super::manifest::Manifest;
use super::wal::Wal;
use crate::raft::{Command, Entry, Types};
use crate::state::{Opener, State};
use crate::{Files, Machine};

openraft::declare_raft_types!(Tested: D = Command, R = (), NodeId = Id, Node = Address, LeaderId = LeaderId<u64, Id>);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Id(PublicKey);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Address(SocketAddr);

impl From<u64> for Id {
    fn from(number: u64) -> Self {
        Self(PublicKey([number as u8; 32]))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.0[0])
    }
}

impl Default for Address {
    fn default() -> Self {
        Self(([192, 0, 2, 1], 1).into())
    }
}

fn same<T: DeserializeOwned>(value: &impl Serialize) -> T {
    codec::decode(&codec::encode(value)).unwrap()
}

#[derive(Clone)]
struct Converted<T>(T);

impl RaftLogReader<Tested> for Converted<Wal> {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<Tested>>> {
        Ok(same(&self.0.try_get_log_entries(range).await?))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<Tested>>> {
        Ok(same(&self.0.limited_get_log_entries(start, end).await?))
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Tested>>> {
        Ok(same(&self.0.read_vote().await?))
    }
}

impl RaftLogStorage<Tested> for Converted<Wal> {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Tested>> {
        let LogState { last_purged_log_id, last_log_id } = self.0.get_log_state().await?;
        Ok(LogState { last_purged_log_id, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        Self(self.0.get_log_reader().await)
    }

    async fn save_vote(&mut self, vote: &VoteOf<Tested>) -> io::Result<()> {
        self.0.save_vote(&same(vote)).await
    }

    async fn append<I: IntoIterator<Item = EntryOf<Tested>> + Send>(
        &mut self,
        entries: I,
        flushed: IOFlushed<Tested>,
    ) -> io::Result<()> {
        let entries: Vec<Entry> = same(&Vec::from_iter(entries));
        self.0.append(entries, IOFlushed::noop()).await?;
        flushed.io_completed(self.0.write(Vec::new()).await);
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Tested>>) -> io::Result<()> {
        self.0.truncate_after(last).await
    }

    async fn purge(&mut self, base: LogIdOf<Tested>) -> io::Result<()> {
        self.0.purge(base).await
    }
}

fn converted(Snapshot { meta, snapshot }: SnapshotOf<Types, Arc<Manifest>>) -> SnapshotOf<Tested, Arc<Manifest>> {
    Snapshot { meta: same(&meta), snapshot }
}

impl RaftSnapshotBuilder<Tested> for Converted<State> {
    type SnapshotData = Arc<Manifest>;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Tested, Arc<Manifest>>> {
        self.0.build_snapshot().await.map(converted)
    }
}

impl RaftStateMachine<Tested> for Converted<State> {
    type SnapshotData = Arc<Manifest>;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Tested>>, StoredMembershipOf<Tested>)> {
        Ok(same(&self.0.applied_state().await?))
    }

    async fn apply<S: Stream<Item = io::Result<EntryResponder<Tested>>> + Unpin + Send>(
        &mut self,
        entries: S,
    ) -> io::Result<()> {
        let (entries, proposers): (Vec<_>, Vec<_>) = entries.try_collect().await?;
        self.0.apply(stream::iter(same::<Vec<Entry>>(&entries).into_iter().map(|entry| Ok((entry, None))))).await?;
        proposers.into_iter().flatten().for_each(|proposer| proposer.send(()));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self(self.0.get_snapshot_builder().await)
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Tested>, save: Arc<Manifest>) -> io::Result<()> {
        self.0.install_snapshot(&same(meta), save).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Tested, Arc<Manifest>>>> {
        Ok(self.0.get_current_snapshot().await?.map(converted))
    }
}

struct Idle;

impl Machine for Idle {
    type Config = ();
    type Command = ();
    type Outcome = ();

    fn open((): &(), _: Option<&[u8]>, _: Files) -> io::Result<Self> {
        Ok(Self)
    }

    fn apply(&mut self, (): ()) -> io::Result<()> {
        Ok(())
    }

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn head(&self) -> Vec<u8> {
        Vec::new()
    }

    fn descends_from(&self, _: &[u8]) -> io::Result<bool> {
        Ok(true)
    }
}

impl StoreBuilder<Tested, Converted<Wal>, Converted<State>, TempDir> for Idle {
    async fn build(&self) -> Result<(TempDir, Converted<Wal>, Converted<State>), StorageError<Tested>> {
        let folder = TempDir::new().unwrap();
        let disk = Arc::new(Disk::open(folder.path()).unwrap());
        let (wal, files) =
            (Wal::open(disk.clone(), None, Err).unwrap(), Files::new(disk.clone(), Box::new(|_, _| None)));
        let opener: Opener = Box::new(|saved, files| Ok(Box::new(Idle::open(&(), saved, files)?)));
        let state = State::new(disk, wal.clone(), files, opener, Manifest::default());
        state.open().unwrap();
        Ok((folder, Converted(wal), Converted(state.for_raft())))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_and_the_state_pass_openrafts_suite() {
    Suite::test_all(Idle).await.unwrap();
}
