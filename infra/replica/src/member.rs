//! One replica's parts, whatever its machine, and its way from a folder to a place in the group.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use alibi_base::planted::{Fault, planted};
use alibi_base::{Peer, PublicKey};
use alibi_rpc::Node;
use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::backing::Backing;
use crate::fitness::Fitness;
use crate::leadership::Leadership;
use crate::peers::{Network, ReadIndex};
use crate::raft::{self, LogId, Raft};
use crate::recovery::{Report, Roll, Survey};
use crate::state::{Opener, State};
use crate::store::disk::Disk;
use crate::store::manifest::Manifest;
use crate::store::suffix::Record;
use crate::store::wal::Wal;
use crate::{Files, Options, Tuning, Unavailable, blocking, transfer};

/// How long a read waits for the leader's word, and then for this replica to apply that far.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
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
    /// Unset until the recovery rule has been followed.
    raft: OnceLock<Raft>,
    /// No log behind this gets a vote. It is dropped once this replica's own log has reached it.
    floor: Mutex<Option<LogId>>,
    caught_up: AtomicBool,
}

impl Member {
    /// Reads the folder. From here on the replica can answer the others' questions.
    pub async fn load(node: &Node, options: Options, tuning: Tuning, opener: Opener) -> io::Result<Self> {
        let Options { data, members, operator } = options;
        let alone = members.iter().all(|peer| peer.key == node.peer().key);
        let (disk, saved, wal) = blocking(move || {
            let disk = Arc::new(Disk::open(&data)?);
            let saved = Manifest::read(&disk.manifest())?;
            if saved.is_none() && alone {
                let why =
                    "holds no sound replica, and there is no other to copy: create the group, or restore a backup";
                return Err(io::Error::other(format!("{} {why}", data.display())));
            }
            let saved = saved.unwrap_or_default();
            disk.set_patient(true);
            let wal = Wal::open(disk.clone(), saved.applied)?;
            Ok((disk, saved, wal))
        })
        .await?;
        let roll = Arc::new(Roll::new(node.peer().key, members));
        let files = Files::new(disk.clone(), transfer::donor(node.clone(), roll.clone()));
        let member = Self {
            node: node.clone(),
            state: State::new(disk.clone(), wal.clone(), files.clone(), opener, saved),
            fitness: Arc::new(Fitness { disk: disk.clone(), cut_off: false.into() }),
            operator,
            tuning,
            disk,
            wal,
            files,
            roll,
            leadership: watch::Sender::default(),
            backing: Arc::default(),
            heard: Instant::now().into(),
            raft: OnceLock::new(),
            floor: None.into(),
            caught_up: false.into(),
        };
        let own = member.report();
        member.roll.learn(&own.committed, &own.newest);
        Ok(member)
    }

    /// Opens the machine. That may need a damaged block which no one can repair, since the others have dropped its file.
    ///
    /// The disk then counts as an empty one, but only once a majority is known to be sound: it may be the best copy left.
    pub async fn open_machine(&self) -> io::Result<()> {
        let mut may_start_empty = false;
        loop {
            let (state, failed_before) = (self.state.clone(), self.files.damaged_reads().1);
            match blocking(move || state.open()).await {
                Err(error) if self.files.damaged_reads().1 > failed_before && !self.roll.others().is_empty() => {
                    tracing::error!(%error, "cannot open the machine until the other replicas help");
                }
                other => return other,
            }
            if may_start_empty {
                break;
            }
            tokio::time::sleep(READ_TIMEOUT).await;
            let sound = self.roll.survey(&self.node).await.sound;
            may_start_empty = 2 * sound > self.roll.others().len() + 1;
        }
        tracing::warn!("no replica can repair the files; starting empty, and copying the group's state");
        let state = self.state.clone();
        self.wal.rebase(None);
        blocking(move || state.adopt(Arc::default()).and_then(|()| state.open())).await
    }

    /// Rejoins through the leader or asks all the others, whichever ends first, and only then starts Raft.
    pub async fn recover(&self) -> io::Result<&Raft> {
        let (term, floor) = if planted(Fault::EmptyVote) {
            // Even this replica must know whom to listen to.
            let _ = timeout(READ_TIMEOUT, self.roll.survey(&self.node)).await;
            (0, None)
        } else {
            tokio::select! {
                survey = self.roll.survey(&self.node) => {
                    tracing::info!(term = survey.term, "all the other replicas have answered");
                    (survey.term, survey.last)
                }
                entry = self.rejoin() => {
                    tracing::info!(%entry, "a majority has committed a new entry without this replica");
                    (raft::term_of(entry), Some(entry))
                }
            }
        };
        let term = term.max(self.wal.suffix().term());
        self.wal.write(vec![Record::Vote(raft::spent_vote(term))]).await?;
        *self.floor.lock() = floor;
        let (own, config) = (self.node.peer().key, Arc::new(raft::config()));
        let network = Network { node: self.node.clone(), backing: self.backing.clone(), fitness: self.fitness.clone() };
        let raft = Raft::new(own, config, network, self.wal.clone(), self.state.clone()).await;
        let raft = raft.map_err(io::Error::other)?;
        Ok(self.raft.get_or_init(|| raft))
    }

    pub fn raft(&self) -> Result<&Raft, Unavailable> {
        self.raft.get().ok_or(Unavailable::CatchingUp)
    }

    pub fn report(&self) -> Report {
        let (committed, is_sound) = (self.state.members(), *self.state.applied().borrow() > 0);
        let suffix = self.wal.suffix();
        let newest = suffix.range(..).rev().find_map(raft::members_of).unwrap_or_else(|| committed.clone());
        Report {
            term: suffix.term(),
            last: suffix.last(),
            committed,
            newest,
            is_sound,
            takes_commands: self.disk.takes_commands(),
            is_fit: self.fitness.is_fit() && self.is_caught_up(),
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
        let needed = match self.leader().ok_or(Unavailable::NoQuorum)? {
            leader if leader.key == self.node.peer().key => self.read_index().await?,
            leader => self.node.call(leader, &ReadIndex, READ_TIMEOUT).await.map_err(|_| Unavailable::NoQuorum)??,
        };
        let mut applied = self.state.applied();
        timeout(READ_TIMEOUT, applied.wait_for(|&applied| applied >= needed))
            .await
            .map_err(|_| Unavailable::CatchingUp)?
            .ok();
        if !self.caught_up.swap(true, Relaxed) {
            tracing::info!(entries = needed, "caught up");
        }
        Ok(())
    }
}
