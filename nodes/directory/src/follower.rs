//! A node's or editor's copy of the directory, kept fresh in the background.

pub(crate) mod canvass;
mod entries;
mod look_ups;
mod memory;

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use alibi_base::{Home, Peer, PublicKey, Stamp};
use alibi_net::clock;
use alibi_onion::NodeKeys;
use alibi_onion::survey::Bond;
use alibi_records::keyholders::Keyring;
use alibi_records::roster::Role;
use alibi_records::snapshot::{Anchors, Delta, SignedHead, SnapshotId};
use alibi_records::{Disowned, Network};
use alibi_replica::{Group, Unavailable};
use alibi_rpc::Node;
use alibi_witness::{GetRunning, Running};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};

use self::entries::Entries;
use self::look_ups::LookUps;
use self::memory::Memory;
use crate::bureaus::Leave;
use crate::calls::{
    Compare, Confer, Conferred, Feed, Follow, GetDeltas, GetDisowned, GetReleasedMarks, GetSnapshot, KeepReleasedMark,
    Progress, Redeem, Remind, Report, SetFull, Show,
};
use crate::clocks::{Mark, ReadClock, Round};
use crate::desk::GetMasthead;
use crate::surveys::{Dispatch, Surveys};
use crate::view::Event;
use crate::{Admissions, Deposit, Error, Finding, View};

const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(200);
/// Less than any restore adds to the position, and more than a node that runs can miss.
const LEAST_LEAP: u64 = 1 << 20;
/// Several minutes' worth.
const REMEMBERED_SNAPSHOTS: usize = 512;
const WAITING_UPDATES: usize = 1024;

/// Clones share one copy, which never moves backwards. It stops following when the last is dropped.
#[derive(Clone)]
pub struct Follower(Arc<Following>);

/// How the view changed. It may already have changed again. A receiver that lagged should act as on `Reset`.
#[derive(Debug, Clone)]
pub enum Update {
    Reset,
    Roster,
    Snapshot(Arc<Delta>),
}

/// A read that a quorum and the witnesses confirmed: the view is at least as new as the directory was at this moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Read {
    pub begun: Stamp,
}

struct Following {
    node: Node,
    group: Mutex<Group>,
    view: RwLock<View>,
    read: watch::Sender<Option<Read>>,
    /// Whether the directory was behind this view at the last read, as it can be once its witnesses are lost too.
    is_ahead: AtomicBool,
    memory: Memory,
    /// What an endpoint leaves with a directory that has forgotten it.
    deposits: OnceLock<Box<dyn Fn() -> Vec<Deposit> + Send + Sync>>,
    first_read: OnceLock<tokio::time::Instant>,
    updates: broadcast::Sender<Update>,
    /// The last that the view had, the newest last.
    snapshots: Mutex<VecDeque<(SignedHead, Arc<Anchors>)>>,
    /// Lets callers of `refresh` share a read.
    refreshing: tokio::sync::Mutex<()>,
    admissions: Admissions,
    look_ups: LookUps,
    entries: Entries,
    /// For which it last sealed a dispatch.
    leaders_key: Mutex<Option<[u8; 32]>>,
}

impl Follower {
    /// Starts following, inside a tokio runtime.
    pub fn start(node: &Node, network: &Network) -> Self {
        Self::start_at(node, network, Memory::default())
    }

    fn start_at(node: &Node, network: &Network, memory: Memory) -> Self {
        let follower = Self(Arc::new(Following {
            node: node.clone(),
            group: Group::new(node, &network.directory_peers()).into(),
            view: RwLock::default(),
            read: watch::Sender::new(None),
            is_ahead: AtomicBool::default(),
            memory,
            deposits: OnceLock::new(),
            first_read: OnceLock::new(),
            updates: broadcast::Sender::new(WAITING_UPDATES),
            snapshots: Mutex::default(),
            refreshing: tokio::sync::Mutex::default(),
            admissions: Admissions::new(network),
            look_ups: LookUps::default(),
            entries: Entries::default(),
            leaders_key: Mutex::default(),
        }));
        tokio::spawn(follow(Arc::downgrade(&follower.0)));
        follower
    }

    /// As [`Self::start`], for a node that runs for long: it also tries the replicas of each file that is handed out.
    pub fn of_home(node: &Node, network: &Network, home: &Home) -> io::Result<Self> {
        Self::start(node, network).following_file(network, home)
    }

    /// The same for an anchor or a planner, whose disk keeps what it has seen of the directory through a power cut.
    pub fn of_surveyor(node: &Node, network: &Network, home: &Home) -> io::Result<Self> {
        let follower = Self::start_at(node, network, Memory::kept_in(&home.data())).following_file(network, home)?;
        let (following, running) = (Arc::downgrade(&follower.0), Running::of(network));
        let is_replica = move |key: &PublicKey| {
            following.upgrade().is_some_and(|it| it.group().members().iter().any(|replica| replica.key == *key))
        };
        node.serve(is_replica, move |_, GetRunning| std::future::ready(running.clone()));
        Ok(follower)
    }

    fn following_file(self, network: &Network, home: &Home) -> io::Result<Self> {
        let (following, runtime) = (Arc::downgrade(&self.0), Handle::current());
        network.clone().follow_file(home, move |network| {
            let (Some(following), _entered) = (following.upgrade(), runtime.enter()) else { return };
            // The file may be older than what this node has heard.
            let mut replicas = [network.directory_peers(), following.group().members()].concat();
            replicas.sort();
            replicas.dedup();
            *following.group.lock() = Group::new(&following.node, &replicas);
        })?;
        Ok(self)
    }

    /// Hold it briefly: updates wait for it.
    pub fn view(&self) -> RwLockReadGuard<'_, View> {
        self.0.view.read_recursive()
    }

    /// For calls that have nothing to do with the view.
    pub(crate) fn group(&self) -> Group {
        self.0.group()
    }

    /// As far as it has heard.
    pub fn replicas(&self) -> Vec<Peer> {
        self.0.group().members()
    }

    /// The newest read on which a lease may rest. Take it before the view, which is then sure to be as new.
    pub fn last_read(&self) -> Option<Read> {
        *self.0.read.borrow()
    }

    /// Whether the view is sure to be less than this far behind the directory.
    pub fn is_fresher_than(&self, age: Duration) -> bool {
        self.0.read.borrow().is_some_and(|read| clock::now().at_most_since(read.begun) < age)
    }

    /// Waits for the first read.
    pub async fn ready(&self) {
        drop(self.0.read.subscribe().wait_for(Option::is_some).await);
    }

    /// The last of the operator's keys in this file, or one that has succeeded it.
    pub fn operator(&self, network: &Network) -> Option<PublicKey> {
        Some(self.view().roster.operator_after(*network.operator_keys.last()?))
    }

    /// For the calls that only she may make.
    pub fn is_operator(&self, network: &Network) -> impl Fn(&PublicKey) -> bool + Clone + use<> {
        let (directory, network) = (self.clone(), Arc::new(network.clone()));
        move |key| directory.operator(&network) == Some(*key)
    }

    pub fn subscribe(&self) -> broadcast::Receiver<Update> {
        self.0.updates.subscribe()
    }

    /// Brings the view up to a read that begins after this call does.
    pub async fn refresh(&self) -> Result<(), Error> {
        let asked = Read { begun: clock::now() };
        let refreshed = async {
            let _turn = self.0.refreshing.lock().await;
            if *self.0.read.borrow() > Some(asked) { Ok(()) } else { self.0.catch_up(false).await }
        };
        tokio::time::timeout(TIMEOUT, refreshed).await.unwrap_or(Err(alibi_rpc::Error::TimedOut.into()))
    }

    /// For endpoints and log replicas: a key's role, by a read that begins after this call does.
    pub async fn role_now(&self, key: &PublicKey) -> Result<Option<Role>, Error> {
        if let Some(role) = self.refresh().await.map(|()| self.view().roster.role(key).cloned())? {
            return Ok(Some(role));
        }
        Ok(self.look_up(*key).await?.map(|found| found.admission.map_or(Role::Invitation, |_| Role::Client)))
    }

    /// Asks the directory for a snapshot's head and anchors. `None` is its word that it has none of that number.
    pub async fn snapshot(&self, number: u64) -> Result<Option<(SignedHead, Arc<Anchors>)>, Error> {
        self.0.group().call_soonest(&GetSnapshot(number), TIMEOUT).await
    }

    /// For endpoints, to pass on to their clients.
    pub async fn disowned(&self) -> Result<Disowned, Error> {
        self.0.group().call_any(&GetDisowned, TIMEOUT).await
    }

    /// One that the view has had lately.
    pub fn known_snapshot(&self, id: SnapshotId) -> Option<(SignedHead, Arc<Anchors>)> {
        self.0.snapshots.lock().iter().rfind(|(signed, _)| id.names(&signed.head)).cloned()
    }

    /// For log replicas: has the directory close if it has gone back behind a snapshot that this one has stored.
    pub async fn compare(&self, stored: SnapshotId) -> Result<(), Error> {
        self.0.group().call(&Compare { position: 0, snapshot: Some(stored) }, TIMEOUT).await.map(drop)
    }

    /// For log replicas: the marks that release 0.6 kept of a shard.
    pub async fn released_marks(&self, shard: u16) -> Result<Vec<Vec<u8>>, Error> {
        self.0.group().call_any(&GetReleasedMarks(shard), TIMEOUT).await
    }

    /// For endpoints: adds one to those.
    pub async fn keep_released_mark(&self, shard: u16, mark: Vec<u8>) -> Result<(), Error> {
        self.0.group().call(&KeepReleasedMark(shard, mark), TIMEOUT).await
    }

    /// Some consecutive deltas from this number on; none past the newest.
    pub async fn deltas(&self, first: u64) -> Result<Vec<Delta>, Error> {
        self.0.group().call_any(&GetDeltas(first), TIMEOUT).await
    }

    /// For surveyors: has these nodes dropped.
    pub async fn report(&self, findings: Vec<Finding>) -> Result<(), Error> {
        self.0.group().call(&Report(findings), TIMEOUT).await
    }

    /// For anchors: asks every replica.
    pub async fn read_clocks(&self, call: ReadClock) -> Round {
        Round::ask(&self.0.node, self.replicas(), call).await
    }

    /// For anchors: has the directory take a dispatch of the run that has these keys, and returns the surveys.
    pub async fn confer(&self, keys: &NodeKeys, dispatch: &Dispatch) -> Result<Surveys, Error> {
        // A first call to a new leader only brings its key.
        for _ in 0..2 {
            let bond = self.0.leaders_key.lock().and_then(|key| Bond::new(keys, key));
            let seal = bond.map_or([0; 32], |bond| bond.seal(Confer::PURPOSE, dispatch));
            match self.0.group().call(&Confer { dispatch: dispatch.clone(), seal }, TIMEOUT).await? {
                Conferred::Surveys(surveys) => return Ok(surveys),
                Conferred::SealFor(key) => *self.0.leaders_key.lock() = Some(key),
            }
        }
        Err(Unavailable::CatchingUp.into())
    }

    /// For log replicas: has sessions start on other shards than this one's, or on it again.
    pub async fn set_full(&self, full: bool) -> Result<(), Error> {
        self.0.group().call(&SetFull(full), TIMEOUT).await
    }

    /// For endpoints: who edits a story.
    pub async fn masthead(&self, call: &GetMasthead) -> Result<Option<Keyring>, Error> {
        self.0.group().call_any(call, TIMEOUT).await
    }

    /// For endpoints: exchanges an invitation for a client's key, and says whether that client is now enrolled.
    pub async fn redeem(&self, invitation: PublicKey, client: PublicKey) -> Result<bool, Error> {
        let enrolled = self.0.group().call(&Redeem { invitation, client }, TIMEOUT).await?;
        self.refresh().await.map(|()| enrolled)
    }
}

async fn follow(following: Weak<Following>) {
    let mut failing = false;
    while let Some(following) = following.upgrade() {
        let known = following.read.borrow().is_some();
        let outcome = following.catch_up(known).await;
        if let Err(error) = &outcome {
            if !failing {
                tracing::warn!(%error, "cannot read the directory");
            }
            tokio::time::sleep(RETRY).await;
        }
        failing = outcome.is_err();
    }
}

impl Following {
    fn group(&self) -> Group {
        self.group.lock().clone()
    }

    async fn catch_up(&self, wait: bool) -> Result<(), Error> {
        let read = Read { begun: clock::now() };
        let (seen, newest) = {
            let view = self.view.read();
            (view.position, view.number())
        };
        // The events of a directory that has gone back do not follow on from this view, whatever their positions.
        let after = if self.is_ahead.load(Ordering::Relaxed) { 0 } else { seen };
        let call = Follow { after, wait, bookmark: *self.memory.bookmark.borrow(), mark: Mark::Present };
        let news = self.group().call_any(&call, TIMEOUT).await;
        match news {
            Ok((Feed::Whole(_), _)) => self.show_snapshot().await?,
            // Each refusal brings another try.
            Err(Error::Rpc(alibi_rpc::Error::Denied)) => drop(tokio::join!(self.show_snapshot(), self.deposit())),
            _ => {}
        }
        let (feed, Progress { bookmark, ledger }) = news?;
        self.entries.hear(bookmark.position, ledger);
        self.memory.bookmark.send_modify(|own| *own = std::cmp::max_by_key(bookmark, *own, |it| it.position));
        if let Feed::Whole(whole) = &feed {
            self.compare(whole).await?;
        }
        let follows_on = match feed {
            Feed::Whole(whole) if whole.position < seen || whole.number() < newest => false,
            Feed::Whole(whole) => {
                self.take_whole(*whole);
                true
            }
            Feed::Events(events) => self.take_events(after, events),
        };
        let was_ahead = self.is_ahead.swap(!follows_on, Ordering::Relaxed);
        if !follows_on {
            if !was_ahead {
                tracing::error!(snapshot = newest, "the directory has gone back behind this node; refusing it");
            }
            return Err(Unavailable::CatchingUp.into());
        }
        self.first_read.get_or_init(tokio::time::Instant::now);
        self.read.send_modify(|newest| *newest = Some(read).max(*newest));
        Ok(())
    }

    async fn show_snapshot(&self) -> Result<(), Error> {
        let Some(newest) = *self.memory.snapshot.borrow() else {
            return Ok(());
        };
        self.group().call_any(&Show(newest), TIMEOUT).await
    }

    async fn deposit(&self) -> Result<(), Error> {
        let Some(deposits) = self.deposits.get() else { return Ok(()) };
        let mut are_taken = true;
        for deposit in deposits() {
            are_taken &= self.group().call(&Leave::Bookmark(deposit), TIMEOUT).await?;
        }
        if are_taken {
            self.group().call(&Leave::Done, TIMEOUT).await?;
        }
        Ok(())
    }

    /// A whole view does not show that it follows on from this one, so the directory checks that. It takes the word of
    /// endpoints and log replicas only.
    async fn compare(&self, whole: &View) -> Result<(), Error> {
        let is_heard =
            matches!(whole.roster.role(&self.node.peer().key), Some(Role::Endpoint { .. } | Role::Log { .. }));
        let call = {
            let view = self.view.read();
            Compare { position: view.position, snapshot: view.snapshot() }
        };
        if is_heard && call.position > 0 {
            let sound_from = self.group().call_any(&call, TIMEOUT).await?;
            self.snapshots.lock().retain(|(signed, _)| signed.head.number >= sound_from);
        }
        Ok(())
    }

    /// Another call may have brought something newer meanwhile.
    fn take_whole(&self, whole: View) {
        let mut view = self.view.write();
        if whole.position > view.position || (whole.position == view.position && whole.head != view.head) {
            let before = std::mem::replace(&mut *view, whole);
            self.remind_forgotten(&before, &view);
            self.announce(&view, Update::Reset);
        }
    }

    /// A volunteer that a restored directory lacks would find that out only once it had gone unchallenged for a while.
    fn remind_forgotten(&self, before: &View, now: &View) {
        if now.position >= before.position + LEAST_LEAP && now.roster.surveyed(&self.node.peer().key).is_some() {
            let forgotten = before.entries.values().filter(|it| !it.is_anchor() && !now.entries.contains_key(&it.key));
            let (group, call) = (self.group(), Remind(forgotten.map(|entry| entry.address).collect()));
            if !call.0.is_empty() {
                tokio::spawn(async move { group.call_any(&call, TIMEOUT).await });
            }
        }
    }

    /// Another call may have brought some of them already. Returns whether they follow on from the view.
    fn take_events(&self, after: u64, events: Vec<Event>) -> bool {
        let mut view = self.view.write();
        for event in events.into_iter().skip((view.position - after) as usize) {
            let update = match &event {
                Event::Joining => None,
                Event::Roster { .. } => Some(Update::Roster),
                Event::Snapshot(delta) if view.is_followed_by(delta) => Some(Update::Snapshot(delta.clone())),
                Event::Snapshot(_) => return false,
            };
            view.apply(&event);
            update.into_iter().for_each(|update| self.announce(&view, update));
        }
        true
    }

    fn announce(&self, view: &View, update: Update) {
        self.admissions.follow(&view.roster);
        let mut snapshots = self.snapshots.lock();
        if let Some(head) = view.head.filter(|head| snapshots.back().is_none_or(|(last, _)| last != head)) {
            if snapshots.len() == REMEMBERED_SNAPSHOTS {
                snapshots.pop_front();
            }
            snapshots.push_back((head, view.anchors.clone()));
            self.memory.anchors.store(view.anchors.count(), Ordering::Relaxed);
            self.memory.snapshot.send_replace(Some(head));
        }
        drop(self.updates.send(update));
    }
}
