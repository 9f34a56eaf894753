//! A Raft group behind a small trait. The bodies land next.
#![allow(unused_variables)]

mod machine;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};

pub use machine::Machine;

pub const MAX_COMMAND: usize = 16 << 20;

/// Why a replica did not answer. Another replica, or a later try, may.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unavailable {
    #[error("this replica is not the leader")]
    NotLeader(Option<Peer>),
    #[error("this replica is still catching up")]
    CatchingUp,
    #[error("no majority answered")]
    NoQuorum,
    #[error("the replica's disk is full")]
    DiskFull,
    #[error("the command is too large")]
    TooLarge,
}

/// A machine's append-only, checksummed files. Clones share them, and reads need no lock on the machine.
#[derive(Clone)]
pub struct Files;

impl Files {
    /// Appends, creating the file if need be, and returns the offset. Names are `[a-z0-9.-]+`, and are never reused.
    pub fn append(&self, name: &str, bytes: &[u8]) -> u64 {
        todo!()
    }
    /// Blocks. A damaged block is first repaired from another replica.
    pub fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        todo!()
    }
    /// Zero if there is no such file.
    pub fn len(&self, name: &str) -> u64 {
        todo!()
    }
    pub fn names(&self) -> Vec<String> {
        todo!()
    }
    pub fn remove(&self, name: &str) {
        todo!()
    }
}

pub struct Options {
    pub data: PathBuf,
    /// The group's replicas as far as this one knows, itself included.
    pub members: Vec<Peer>,
    pub operator: PublicKey,
}

/// Formats one replica of a new group.
pub fn create(data: &Path, members: &[Peer]) -> io::Result<()> {
    todo!()
}

pub struct Replica<M: Machine>(std::sync::Arc<M>);

impl<M: Machine> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Replica<M> {
    /// Returns at once, and recovers in the background.
    pub async fn start(node: &Node, options: Options, config: M::Config) -> io::Result<Self> {
        todo!()
    }
    /// Leader only. Returns once the command is on a majority's disks and applied here.
    pub fn propose(
        &self,
        command: &M::Command,
    ) -> impl Future<Output = Result<M::Outcome, Unavailable>> + Send + use<M> {
        async { todo!() }
    }
    /// On any replica: sees every command that was confirmed before this call began.
    pub async fn read<T>(&self, view: impl FnOnce(&M) -> T) -> Result<T, Unavailable> {
        todo!()
    }
    /// Committed state only, but perhaps behind; refused until this replica has caught up after its start.
    pub fn local<T>(&self, view: impl FnOnce(&M) -> T) -> Result<T, Unavailable> {
        todo!()
    }
    /// Changes whenever commands were applied. For long polls.
    pub fn applied(&self) -> tokio::sync::watch::Receiver<u64> {
        todo!()
    }
    /// The term, if this replica leads, has caught up and has room: a cheap check before costly work.
    pub fn leading(&self) -> Result<u64, Unavailable> {
        todo!()
    }
}

/// A caller's handle on a group.
#[derive(Clone)]
pub struct Group;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GroupError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error(transparent)]
    Rpc(#[from] alibi_rpc::Error),
}

impl Group {
    pub fn new(node: &Node, members: &[Peer]) -> Self {
        todo!()
    }
    /// Calls the leader, retrying until the timeout.
    pub async fn call<T, C: Call<Reply = Result<T, Unavailable>>>(
        &self,
        call: &C,
        timeout: Duration,
    ) -> Result<T, GroupError> {
        todo!()
    }
    /// Calls any replica that answers, retrying until the timeout.
    pub async fn call_any<T, C: Call<Reply = Result<T, Unavailable>>>(
        &self,
        call: &C,
        timeout: Duration,
    ) -> Result<T, GroupError> {
        todo!()
    }
}
