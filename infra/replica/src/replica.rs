//! A service's handle on its own replica.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use alibi_base::{PublicKey, codec};
use alibi_rpc::Node;
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::member::{COMMIT_TIMEOUT, Member};
use crate::raft::Command;
use crate::state::Opener;
use crate::{Epoch, MAX_COMMAND, Machine, Options, Status, Tuning, Unavailable};

/// One replica of a group. Clones share it, and it runs until [`Replica::stop`] or the end of its runtime.
pub struct Replica<M> {
    member: Arc<Member>,
    upkeep: AbortHandle,
    machine: PhantomData<fn() -> M>,
}

impl<M> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self { member: self.member.clone(), upkeep: self.upkeep.clone(), machine: PhantomData }
    }
}

impl<M: Machine> Replica<M> {
    /// Opens the folder and the machine, and serves the group's own calls on `node`. Recovery goes on in the background.
    ///
    /// An empty folder is a lost disk, to be refilled from the others. Only [`crate::create`] makes a new group.
    pub async fn start(node: &Node, options: Options, config: M::Config) -> io::Result<Self> {
        Self::start_tuned(node, options, Tuning::default(), config).await
    }

    pub async fn start_tuned(node: &Node, options: Options, tuning: Tuning, config: M::Config) -> io::Result<Self> {
        let opener: Opener = Box::new(move |saved, files| Ok(Box::new(M::open(&config, saved, files)?)));
        let member = Arc::new(Member::load(node, options, tuning, opener).await?);
        member.serve_peers();
        member.serve_operator();
        tokio::select! {
            opened = member.open_machine() => opened?,
            () = member.watch_register() => {}
        }
        let running = member.clone();
        let upkeep = tokio::spawn(async move { running.run().await }).abort_handle();
        Ok(Self { member, upkeep, machine: PhantomData })
    }

    /// Leader only. Returns once the command is on a majority's disks and applied here.
    pub fn propose(
        &self,
        command: &M::Command,
    ) -> impl Future<Output = Result<M::Outcome, Unavailable>> + Send + use<M> {
        self.commit(self.may_propose(), command)
    }

    /// Like [`Replica::propose`], but it may use the room kept in reserve. For a small command that removes files.
    pub fn propose_to_free(
        &self,
        command: &M::Command,
    ) -> impl Future<Output = Result<M::Outcome, Unavailable>> + Send + use<M> {
        self.commit(self.member.own_term(), command)
    }

    /// Leader only. Shows that a proposal would go through, by one that the machine never sees.
    pub async fn commit_nothing(&self) -> Result<(), Unavailable> {
        self.may_propose()?;
        self.member.commit_blank().await.map(drop)
    }

    fn commit(
        &self,
        term: Result<u64, Unavailable>,
        command: &M::Command,
    ) -> impl Future<Output = Result<M::Outcome, Unavailable>> + Send + use<M> {
        let (member, command) = (self.member.clone(), term.map(|_| codec::encode(command)));
        async move {
            let command = command?;
            if command.len() > MAX_COMMAND {
                return Err(Unavailable::TooLarge);
            }
            // The log keeps these bytes for a while, so they take no spare room with them.
            let command = Command(command.into_boxed_slice().into());
            let written = tokio::time::timeout(COMMIT_TIMEOUT, member.raft()?.client_write(command)).await;
            let outcome = written.map_err(|_| Unavailable::NoQuorum)?.map_err(|_| member.redirect())?.data.value;
            Ok(*outcome.and_then(|outcome| outcome.downcast().ok()).expect("a command's outcome is the machine's"))
        }
    }

    /// On any replica: sees every command that was confirmed before this call began.
    pub async fn read<T>(&self, view: impl FnOnce(&M) -> T) -> Result<T, Unavailable> {
        self.member.barrier().await?;
        self.local(view)
    }

    /// On any replica: returns after a round of the witnesses that began after this call, and that covers all that was
    /// applied here before it. No old disks can then lose that unnoticed, and no restore had fenced this replica.
    ///
    /// Callers share rounds.
    pub async fn witnessed(&self) -> Result<(), Unavailable> {
        self.member.witnessed().await
    }

    /// For what is confirmed with no round, and so never waits. It fails from one [`crate::TENURE`] after a restore has
    /// fenced this replica, and after as long without a quorum of the witnesses.
    pub fn in_force(&self) -> Result<(), Unavailable> {
        self.member.is_in_force().then_some(()).ok_or(Unavailable::NoWitnesses)
    }

    /// [`Replica::read`], of a state that is then [witnessed](Replica::witnessed).
    pub async fn read_witnessed<T>(&self, view: impl FnOnce(&M) -> T) -> Result<T, Unavailable> {
        let seen = self.read(view).await?;
        self.witnessed().await.map(|()| seen)
    }

    /// Committed state only, but perhaps behind. Refused until this replica holds all that was confirmed before its start.
    pub fn local<T>(&self, view: impl FnOnce(&M) -> T) -> Result<T, Unavailable> {
        self.member.is_caught_up().then(|| self.member.state.view(view)).flatten().ok_or(Unavailable::CatchingUp)
    }

    /// For work that reads the files: it is given up if the disk hangs, or stalls while another replica's does not,
    /// so that the caller tries that one.
    pub async fn unless_reads_hang<T>(&self, work: impl Future<Output = T>) -> Result<T, Unavailable> {
        self.member.unless_reads_stall(work).await
    }

    /// Changes whenever commands were applied. For long polls.
    pub fn applied(&self) -> watch::Receiver<u64> {
        self.member.state.applied()
    }

    /// The term, if this replica leads, has caught up and has room: a cheap check before costly work.
    ///
    /// Early in a term the machine may still lack the last leader's commands. [`Replica::read`] waits for them.
    pub fn leading(&self) -> Result<u64, Unavailable> {
        let term = self.may_propose()?;
        self.member.is_caught_up().then_some(term).ok_or(Unavailable::CatchingUp)
    }

    /// Says whether the service cannot reach something that a leader needs. While so, this replica leads only if no
    /// other can do better.
    pub fn set_cut_off(&self, cut_off: bool) {
        self.member.fitness.cut_off.store(cut_off, Relaxed);
    }

    /// What a service has kept of the files holds only while this stays the same.
    pub fn fillings(&self) -> u64 {
        self.member.roll.fillings()
    }

    /// `None` while the disk is empty.
    pub fn epoch(&self) -> Option<Epoch> {
        self.member.roll.epoch()
    }

    /// Takes this key for the operator's, in place of the one before.
    pub fn obey(&self, operator: PublicKey) {
        *self.member.operator.lock() = operator;
    }

    /// As [`Self::local`], but of whatever its disk has, even while it catches up.
    pub fn unchecked<T>(&self, view: impl FnOnce(&M) -> T) -> Option<T> {
        self.member.state.view(view)
    }

    pub fn status(&self) -> Status {
        self.member.status()
    }

    /// Leaves the group's work, as a crash would, and closes the node.
    pub async fn stop(&self) {
        self.member.node.close();
        self.upkeep.abort();
        self.member.disk.set_patient(false);
        let _ = self.member.stop_raft().await;
    }

    fn may_propose(&self) -> Result<u64, Unavailable> {
        let term = self.member.own_term()?;
        let has_room = self.member.disk.takes_commands() && !self.member.fitness.followers_lack_room.load(Relaxed);
        has_room.then_some(term).ok_or(Unavailable::DiskFull)
    }
}
