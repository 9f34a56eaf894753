//! One replica's parts, whatever its machine, and its way from a folder to a place in the group.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::planted::{Fault, planted};
use alibi_base::{Peer, PublicKey};
use alibi_rpc::Node;
use alibi_witness::Writer;
use futures_util::future::BoxFuture;
use openraft::{LogIdOptionExt, ReadPolicy};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Epoch;
use crate::backing::Backing;
use crate::epoch::Within;
use crate::fitness::Fitness;
use crate::leadership::Leadership;
use crate::network::{Network, ReadIndex};
use crate::raft::{self, LogId};
use crate::recovery::{ASK_AGAIN, Survey};
use crate::report::Report;
use crate::roll::Roll;
use crate::round_queue::Rounds;
use crate::slowness::Lag;
use crate::state::{Opener, Raft, State};
use crate::store::disk::Disk;
use crate::store::manifest::Manifest;
use crate::store::record;
use crate::store::suffix::Record;
use crate::store::wal::Wal;
use crate::{Files, Options, Phase, Tuning, Unavailable, blocking, transfer};

/// How long a read waits for the leader's word, and then for this replica to apply that far.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const CATCH_UP_POLL: Duration = Duration::from_millis(100);
/// A leader that loses its majority keeps its proposers waiting no longer than this.
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Member {
    pub node: Node,
    pub operator: parking_lot::Mutex<PublicKey>,
    pub tuning: Tuning,
    pub disk: Arc<Disk>,
    pub wal: Wal,
    pub files: Files,
    pub state: State,
    pub roll: Arc<Roll>,
    pub register: Writer,
    pub rounds: Rounds,
    pub leadership: watch::Sender<Leadership>,
    pub backing: Arc<Backing>,
    pub fitness: Arc<Fitness>,
    pub lag: Lag,
    /// The barred replicas whose loss the group has answered for, as far as this process knows.
    pub answered_for: tokio::sync::Mutex<BTreeSet<PublicKey>>,
    /// When a leader last reached this replica.
    pub heard: Mutex<Instant>,
    /// Changes when this replica must stop, since [the register](crate::watching) shows it to be out of its group.
    pub recalled: watch::Sender<()>,
    /// Whether this disk says that the group has had a register.
    pub was_registered: Arc<AtomicBool>,
    /// Held while the members are changed.
    pub changing: tokio::sync::Mutex<()>,
    /// Unset until the recovery rule has been followed.
    raft: RwLock<Option<Raft>>,
    /// No log behind this gets a vote. It is dropped once this replica's own log has reached it.
    floor: Mutex<Option<LogId>>,
    caught_up: AtomicBool,
}

impl Member {
    /// Reads the folder. From here on the replica can answer the others' questions.
    pub async fn load(node: &Node, options: Options, tuning: Tuning, opener: Opener) -> io::Result<Self> {
        let Options { data, mut members, operator, group, witnesses, signer } = options;
        let (own, vouching) = (node.peer().key, signer.clone());
        let (disk, saved, wal, members) = blocking(move || {
            let disk = Arc::new(Disk::open(&data)?);
            disk.finish_setting_aside()?;
            // What cannot be read is lost only if there are others to get it from.
            let is_alone = |members: &[Peer]| members.iter().all(|peer| peer.key == own);
            let forgive = |members: &[Peer], error| if is_alone(members) { Err(error) } else { record::forgive(error) };
            let saved = Manifest::read(&disk.manifest()).or_else(|error| forgive(&members, error).map(|()| None))?;
            if saved.is_none() && is_alone(&members) {
                let why =
                    "holds no sound replica, and there is no other to copy: create the group, or restore a backup";
                return Err(io::Error::other(format!("{} {why}", data.display())));
            }
            let saved = saved.unwrap_or_default();
            if saved.is_foreign_to(members.iter().map(|peer| peer.key).chain([own])) {
                let why = "is another group's, or from before any of this group's replicas: put the right disk there, or an empty one";
                return Err(io::Error::other(format!("{} {why}", data.display())));
            }
            members.retain(|peer| !saved.departed.contains(&peer.key));
            // A full disk must not keep the replica down.
            if let Err(error) = crate::disks::vouch(&data, &vouching) {
                tracing::warn!(%error, "cannot vouch for this disk, so a restore from it may need --trust-unsigned");
            }
            disk.set_patient(true);
            let wal = Wal::open(disk.clone(), saved.applied, |error| forgive(&members, error))?;
            Ok((disk, saved, wal, members))
        })
        .await?;
        let roll = Arc::new(Roll::new(node.peer().key, saved.epoch(), members));
        let files = Files::new(disk.clone(), transfer::donor(node.clone(), roll.clone()));
        let state = State::new(disk.clone(), wal.clone(), files.clone(), opener, saved);
        let member = Self {
            node: node.clone(),
            fitness: Arc::new(Fitness {
                disk: disk.clone(),
                state: state.clone(),
                cut_off: false.into(),
                followers_lack_room: false.into(),
            }),
            state,
            was_registered: Arc::new(disk.registered().try_exists()?.into()),
            operator: operator.into(),
            tuning,
            disk,
            wal,
            files,
            roll,
            register: Writer::new(witnesses, group, &signer),
            rounds: Rounds::new(),
            leadership: watch::Sender::default(),
            backing: Arc::default(),
            lag: Lag::default(),
            answered_for: Default::default(),
            heard: Instant::now().into(),
            recalled: watch::Sender::default(),
            changing: ().into(),
            raft: None.into(),
            floor: None.into(),
            caught_up: false.into(),
        };
        member.roll.hear(&member.report());
        Ok(member)
    }

    /// Opens the machine. That may need a damaged block which no one can repair, since the others have dropped its file.
    ///
    /// The disk then counts as an empty one, but only once a majority is known to be sound: it may be the best copy left.
    pub async fn open_machine(&self) -> io::Result<()> {
        let mut sound = None;
        let epoch = loop {
            let (state, failed_before) = (self.state.clone(), self.files.damaged_reads().1);
            match blocking(move || state.open()).await {
                Err(error) if self.files.damaged_reads().1 > failed_before && !self.roll.others().is_empty() => {
                    tracing::error!(%error, "cannot open the machine until the other replicas help");
                }
                other => return other,
            }
            if let Some(epoch) = sound {
                break epoch;
            }
            tokio::time::sleep(READ_TIMEOUT).await;
            let survey = self.survey().await;
            sound = (2 * survey.sound > self.roll.others().len() + 1).then_some(survey.epoch);
        };
        tracing::warn!("no replica can repair the files; starting empty, and copying the group's state");
        self.start_empty(self.holds_other_than(epoch)).await
    }

    /// A disk that has parted from the group's log is set aside, since it may hold the only copy of something.
    async fn start_empty(&self, set_aside: bool) -> io::Result<()> {
        let (state, wal, _receiving) = (self.state.clone(), self.wal.clone(), self.state.receiving().await);
        let set_aside = set_aside && state.saved().epoch().is_some();
        self.wal.write(Vec::new()).await?;
        self.roll.set_epoch(None);
        blocking(move || {
            if set_aside {
                let folder = state.set_aside()?;
                tracing::warn!(?folder, "this disk holds what is not the group's, and is set aside");
            }
            wal.clear();
            state.adopt(Arc::default()).and_then(|()| state.open())
        })
        .await
    }

    /// Whether the disk is of another epoch, or has parted from the group in this one.
    fn holds_other_than(&self, epoch: Epoch) -> bool {
        self.roll.epoch_of_disk().is_some() && self.roll.epoch() != Some(epoch)
    }

    pub async fn survey(&self) -> Survey {
        self.roll.survey(&self.node, || self.report()).await
    }

    /// Rejoins through the leader or asks all the others, whichever ends first. Only then may Raft start.
    pub async fn recover(&self) -> io::Result<Epoch> {
        self.caught_up.store(false, Relaxed);
        self.roll.set_phase(Phase::Recovering { waiting_for: Vec::new() });
        let (epoch, term, floor, is_ahead) = loop {
            if planted(Fault::EmptyVote) {
                // Even this replica must know whom to listen to.
                let _ = timeout(READ_TIMEOUT, self.survey()).await;
                break (Epoch::default(), 0, None, false);
            }
            tokio::select! {
                survey = self.survey() => {
                    tracing::info!(term = survey.term, "the witnesses and all the other replicas have answered");
                    break (survey.epoch, survey.term, survey.last, false);
                }
                (epoch, entry) = self.rejoin() => {
                    tracing::info!(%entry, "a majority has committed a new entry without this replica");
                    // Only a disk of a fork can have got as far as an entry that was made after its start.
                    let is_ahead = self.state.position().next_index() > entry.index || self.wal.suffix().last() >= Some(entry);
                    break (epoch, raft::term_of(entry), Some(entry), is_ahead);
                }
                () = self.await_barred_with_data() => self.start_empty(true).await?,
            }
        };
        if self.holds_other_than(epoch) || is_ahead && self.roll.epoch().is_some() {
            self.start_empty(true).await?;
        }
        let term = term.max(self.roll.epoch().map_or(0, |_| self.wal.suffix().term()));
        self.wal.write(vec![Record::Vote(raft::spent_vote(term))]).await?;
        *self.floor.lock() = floor;
        self.roll.set_epoch(Some(epoch));
        self.settle(epoch).await;
        Ok(epoch)
    }

    async fn await_barred_with_data(&self) {
        let is_barred =
            |epoch| self.roll.is_barred(epoch, &self.roll.own) && self.roll.registered_epoch() == Some(epoch);
        while !self.roll.epoch_of_disk().is_some_and(is_barred) {
            tokio::time::sleep(ASK_AGAIN).await;
        }
    }

    pub async fn start_raft(&self, epoch: Epoch) -> io::Result<Raft> {
        let (own, config) = (self.node.peer().key, Arc::new(raft::config()));
        let (node, backing, fitness) = (self.node.clone(), self.backing.clone(), self.fitness.clone());
        let network = Network { node, epoch, roll: self.roll.clone(), backing, fitness };
        let raft = Raft::new(own, config, network, self.wal.clone(), self.state.for_raft()).await;
        let raft = raft.map_err(io::Error::other)?;
        Ok(self.raft.write().insert(raft).clone())
    }

    /// Returns once nothing more will be logged or applied.
    pub async fn stop_raft(&self) -> io::Result<()> {
        let (raft, state) = (self.raft.write().take(), self.state.clone());
        self.leadership.send_modify(|now| now.leader = None);
        tokio::task::spawn_blocking(move || state.halt()).await?;
        if let Some(raft) = raft {
            let _ = raft.shutdown().await;
        }
        self.wal.write(Vec::new()).await
    }

    pub fn raft(&self) -> Result<Raft, Unavailable> {
        self.raft.read().clone().ok_or(Unavailable::CatchingUp)
    }

    pub fn report(&self) -> Report {
        let epoch = self.roll.epoch();
        let barred = epoch.map(|epoch| self.roll.barred(epoch)).unwrap_or_default();
        let (committed, is_sound) = (self.state.members(), *self.state.applied().borrow() > 0);
        let (saved, suffix) = (self.state.saved(), self.wal.suffix());
        let newest = suffix.range(..).rev().find_map(raft::members_of).unwrap_or_else(|| committed.clone());
        Report {
            epoch,
            term: suffix.term(),
            last: suffix.last(),
            saved: saved.applied,
            rules: saved.rules,
            committed,
            newest,
            barred,
            is_sound,
            takes_commands: self.disk.takes_commands(),
            takes_blanks: self.disk.takes_blanks(),
            is_fit: self.fitness.is_fit() && self.is_caught_up(),
            reaches_witnesses: self.roll.reaches_witnesses(),
            was_registered: self.was_registered.load(Relaxed),
            reads_promptly: self.disk.reads().is_prompt(),
        }
    }

    pub fn may_vote_for(&self, log: Option<LogId>) -> bool {
        log >= *self.floor.lock()
    }

    /// Whether this replica's own log has reached the floor. From then on Raft's own comparison of logs is enough.
    pub fn may_stand(&self) -> bool {
        let mut floor = self.floor.lock();
        if self.wal.suffix().last() >= *floor {
            *floor = None;
        }
        floor.is_none()
    }

    /// Takes a later survey's floor if it is lower, as a restart would: the first may name an entry that is now lost.
    pub fn lower_floor(&self, survey: &Survey) {
        let mut floor = self.floor.lock();
        *floor = survey.last.min(*floor);
    }

    /// Has this replica stop answering, and recover again.
    pub fn recall(&self) {
        self.caught_up.store(false, Relaxed);
        self.recalled.send_replace(());
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Relaxed)
    }

    pub fn leader(&self) -> Option<Peer> {
        self.leadership.borrow().leader
    }

    pub fn own_term(&self) -> Result<u64, Unavailable> {
        let leadership = self.leadership.borrow();
        match leadership.leader {
            Some(leader) if leader.key == self.node.peer().key => Ok(leadership.term),
            other => Err(Unavailable::NotLeader(other)),
        }
    }

    /// What to tell a caller that Raft turned away.
    pub fn redirect(&self) -> Unavailable {
        match self.leader() {
            Some(leader) if leader.key == self.node.peer().key => Unavailable::NoQuorum,
            other => Unavailable::NotLeader(other),
        }
    }

    /// As leader, commits a new entry that holds no command.
    pub async fn commit_blank(&self) -> Result<LogId, Unavailable> {
        let written = timeout(COMMIT_TIMEOUT, self.raft()?.write_blank()).await;
        Ok(written.map_err(|_| Unavailable::NoQuorum)?.map_err(|_| self.redirect())?.log_id)
    }

    /// As leader, confirms with a majority how many entries a read must see.
    pub async fn read_index(&self) -> Result<u64, Unavailable> {
        self.answer_for_the_barred().await?;
        let confirmed = timeout(READ_TIMEOUT, self.raft()?.get_read_linearizer(ReadPolicy::ReadIndex)).await;
        let linearizer = confirmed.map_err(|_| Unavailable::NoQuorum)?.map_err(|_| self.redirect())?;
        Ok(linearizer.read_log_id().index() + 1)
    }

    /// Returns once the machine holds every command that was confirmed before this call.
    pub fn barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        Box::pin(self.by_leader_or(self.catch_up_with_leader(), self.lacks_nothing()))
    }

    async fn catch_up_with_leader(&self) -> Result<(), Unavailable> {
        self.raft()?;
        let epoch = self.roll.epoch().ok_or(Unavailable::CatchingUp)?;
        let needed = match self.leader().ok_or(Unavailable::NoQuorum)? {
            leader if leader.key == self.node.peer().key => self.read_index().await?,
            leader => {
                let asked = self.node.call(leader, &Within(epoch, ReadIndex), READ_TIMEOUT).await;
                asked.map_err(|_| Unavailable::NoQuorum)??
            }
        };
        let mut applied = self.state.applied();
        let waited = timeout(READ_TIMEOUT, applied.wait_for(|&applied| applied >= needed)).await;
        waited.map(drop).map_err(|_| Unavailable::CatchingUp)
    }

    /// Returns once the disk holds whatever this replica may have acknowledged before its start.
    ///
    /// The machine applies entries before they are synced. And a leader may yet commit, on a forgotten acknowledgement,
    /// an entry that no read needs so far, which the floor covers.
    pub async fn catch_up(&self) {
        let mut leadership = self.leadership.subscribe();
        while self.barrier().await.is_err() || !self.may_stand() {
            let _ = timeout(CATCH_UP_POLL, leadership.changed()).await;
        }
        let entries = *self.state.applied().borrow();
        if self.wal.write(Vec::new()).await.is_ok() && !self.caught_up.swap(true, Relaxed) {
            tracing::info!(entries, "caught up");
        }
    }
}
