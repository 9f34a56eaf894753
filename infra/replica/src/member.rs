//! One replica's parts, whatever its machine, and its way from a folder to a place in the group.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::planted::{Fault, planted};
use alibi_base::{Peer, PublicKey};
use alibi_rpc::Node;
use openraft::ReadPolicy;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::backing::Backing;
use crate::fitness::Fitness;
use crate::history::{History, Within};
use crate::leadership::Leadership;
use crate::peers::{Network, ReadIndex};
use crate::raft::{self, LogId, Members, Raft};
use crate::recovery::{Report, Roll, Survey};
use crate::state::{Opener, State};
use crate::store::disk::Disk;
use crate::store::manifest::Manifest;
use crate::store::record;
use crate::store::suffix::Record;
use crate::store::wal::Wal;
use crate::{Files, Options, Tuning, Unavailable, blocking, transfer};

/// How long a read waits for the leader's word, and then for this replica to apply that far.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const CATCH_UP_POLL: Duration = Duration::from_millis(100);
/// A leader that loses its majority keeps its proposers waiting no longer than this.
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Member {
    pub node: Node,
    pub operator: PublicKey,
    pub tuning: Tuning,
    pub disk: Arc<Disk>,
    pub wal: Wal,
    pub files: Files,
    pub state: State,
    pub roll: Arc<Roll>,
    pub leadership: watch::Sender<Leadership>,
    pub backing: Arc<Backing>,
    pub fitness: Arc<Fitness>,
    /// When a leader last reached this replica.
    pub heard: Mutex<Instant>,
    /// Changes when this replica is [told](crate::recalling) of a member that it did not know.
    pub recalled: watch::Sender<()>,
    /// Held while the members are changed.
    pub changing: tokio::sync::Mutex<()>,
    /// The members when this process first recovered, since its disk was last emptied.
    pub first_members: Mutex<Option<Members>>,
    /// Unset until the recovery rule has been followed.
    raft: RwLock<Option<Raft>>,
    /// No log behind this gets a vote. It is dropped once this replica's own log has reached it.
    floor: Mutex<Option<LogId>>,
    caught_up: AtomicBool,
}

impl Member {
    /// Reads the folder. From here on the replica can answer the others' questions.
    pub async fn load(node: &Node, options: Options, tuning: Tuning, opener: Opener) -> io::Result<Self> {
        let (Options { data, mut members, oldest_first, operator }, own) = (options, node.peer().key);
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
            disk.set_patient(true);
            let wal = Wal::open(disk.clone(), saved.applied, |error| forgive(&members, error))?;
            Ok((disk, saved, wal, members))
        })
        .await?;
        let roll = Arc::new(Roll::new(node.peer().key, saved.history(), members, oldest_first));
        let files = Files::new(disk.clone(), transfer::donor(node.clone(), roll.clone()));
        let state = State::new(disk.clone(), wal.clone(), files.clone(), opener, saved);
        let member = Self {
            node: node.clone(),
            fitness: Arc::new(Fitness { disk: disk.clone(), state: state.clone(), cut_off: false.into() }),
            state,
            operator,
            tuning,
            disk,
            wal,
            files,
            roll,
            leadership: watch::Sender::default(),
            backing: Arc::default(),
            heard: Instant::now().into(),
            recalled: watch::Sender::default(),
            changing: ().into(),
            first_members: None.into(),
            raft: None.into(),
            floor: None.into(),
            caught_up: false.into(),
        };
        let report = member.report();
        member.roll.hear(&report);
        if report.history.is_some() {
            member.roll.raise_base(&report.newest);
        }
        Ok(member)
    }

    /// Opens the machine. That may need a damaged block which no one can repair, since the others have dropped its file.
    ///
    /// The disk then counts as an empty one, but only once a majority is known to be sound: it may be the best copy left.
    pub async fn open_machine(&self) -> io::Result<()> {
        let mut sound = None;
        let history = loop {
            let (state, failed_before) = (self.state.clone(), self.files.damaged_reads().1);
            match blocking(move || state.open()).await {
                Err(error) if self.files.damaged_reads().1 > failed_before && !self.roll.others().is_empty() => {
                    tracing::error!(%error, "cannot open the machine until the other replicas help");
                }
                other => return other,
            }
            if let Some(history) = sound {
                break history;
            }
            tokio::time::sleep(READ_TIMEOUT).await;
            let survey = self.roll.survey(&self.node).await;
            sound = (2 * survey.sound > self.roll.others().len() + 1).then_some(survey.history);
        };
        tracing::warn!("no replica can repair the files; starting empty, and copying the group's state");
        self.start_empty(self.roll.history().is_some_and(|own| own != history)).await
    }

    /// A disk that has parted from the group's log is set aside, since it may hold the only copy of something.
    async fn start_empty(&self, set_aside: bool) -> io::Result<()> {
        let (state, wal, _receiving) = (self.state.clone(), self.wal.clone(), self.state.receiving().await);
        let set_aside = set_aside && state.saved().history().is_some();
        self.wal.write(Vec::new()).await?;
        *self.first_members.lock() = None;
        self.roll.set_history(None);
        blocking(move || {
            if set_aside {
                let folder = state.set_aside()?;
                tracing::warn!(
                    ?folder,
                    "this disk is of another restore than most of the group, or from before it grew, and is set aside"
                );
            }
            wal.clear();
            state.adopt(Arc::default()).and_then(|()| state.open())
        })
        .await
    }

    /// Rejoins through the leader, asks all the others or finds a witness, whichever ends first. Only then may Raft start.
    pub async fn recover(&self) -> io::Result<History> {
        self.caught_up.store(false, Relaxed);
        let mut only_lags = false;
        let (history, mut term, floor) = if planted(Fault::EmptyVote) {
            // Even this replica must know whom to listen to.
            let _ = timeout(READ_TIMEOUT, self.roll.survey(&self.node)).await;
            (History::default(), 0, None)
        } else {
            tokio::select! {
                survey = self.roll.survey(&self.node) => {
                    tracing::info!(term = survey.term, "all the other replicas have answered");
                    (survey.history, survey.term, survey.last)
                }
                (history, entry) = self.rejoin() => {
                    tracing::info!(%entry, "a majority has committed a new entry without this replica");
                    (history, raft::term_of(entry), Some(entry))
                }
                history = self.prove_lagging() => {
                    tracing::info!("this replica was only behind a change of members");
                    only_lags = true;
                    (history, 0, *self.floor.lock())
                }
            }
        };
        let present = self.roll.committed(history);
        match self.roll.history() {
            Some(own)
                if own == history && (only_lags || !self.is_disk_outgrown(own) || self.has_witness(own).await) =>
            {
                term = term.max(self.wal.suffix().term())
            }
            Some(_) => self.start_empty(true).await?,
            None => {}
        }
        self.wal.write(vec![Record::Vote(raft::spent_vote(term))]).await?;
        *self.floor.lock() = floor;
        self.roll.set_history(Some(history));
        self.roll.raise_base(&present);
        self.first_members.lock().get_or_insert(present);
        self.settle(history).await;
        Ok(history)
    }

    pub async fn start_raft(&self, history: History) -> io::Result<Raft> {
        let (own, config) = (self.node.peer().key, Arc::new(raft::config()));
        let (node, backing, fitness) = (self.node.clone(), self.backing.clone(), self.fitness.clone());
        let network = Network { node, history, roll: self.roll.clone(), backing, fitness };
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
        let (committed, is_sound) = (self.state.members(), *self.state.applied().borrow() > 0);
        let (saved, suffix) = (self.state.saved(), self.wal.suffix());
        let newest = suffix.range(..).rev().find_map(raft::members_of).unwrap_or_else(|| committed.clone());
        Report {
            history: self.roll.history(),
            term: suffix.term(),
            last: suffix.last(),
            saved: saved.applied,
            rules: saved.rules,
            committed,
            newest,
            departed: self.state.departed(),
            is_sound,
            takes_commands: self.disk.takes_commands(),
            is_fit: self.fitness.is_fit() && self.is_caught_up(),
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
        let confirmed = timeout(READ_TIMEOUT, self.raft()?.get_read_linearizer(ReadPolicy::ReadIndex)).await;
        let linearizer = confirmed.map_err(|_| Unavailable::NoQuorum)?.map_err(|_| self.redirect())?;
        Ok(linearizer.read_log_id().index() + 1)
    }

    /// Returns once the machine holds every command that was confirmed before this call.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.raft()?;
        let history = self.roll.history().ok_or(Unavailable::CatchingUp)?;
        let needed = match self.leader().ok_or(Unavailable::NoQuorum)? {
            leader if leader.key == self.node.peer().key => self.read_index().await?,
            leader => {
                let asked = self.node.call(leader, &Within(history, ReadIndex), READ_TIMEOUT).await;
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
