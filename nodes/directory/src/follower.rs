//! A node's or editor's copy of the directory, kept fresh in the background.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::{Home, Peer, PublicKey, Stamp};
use alibi_net::clock;
use alibi_onion::NodeKeys;
use alibi_onion::survey::Bond;
use alibi_records::Network;
use alibi_records::roster::{Role, Roster};
use alibi_records::snapshot::{Anchors, Delta, SignedHead, SnapshotId};
use alibi_replica::{Group, Unavailable};
use alibi_rpc::Node;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};
use tokio::task::spawn_blocking;

use crate::calls::{
    Attend, Confer, Conferred, Feed, Follow, GetDeltas, GetKeyChange, GetSnapshot, Redeem, Report, Retrace, SetFull,
    Testify,
};
use crate::surveys::{Dispatch, Surveys};
use crate::tidemarks::{GetTidemarks, Marked, SetTidemark};
use crate::view::Event;
use crate::{Error, Finding, Footprint, View, has_leapt};

const TIMEOUT: Duration = Duration::from_secs(10);
/// Enough for an election.
const FILE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);
const ROLL_CALL_RETRY: Duration = Duration::from_millis(50);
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

/// A quorum-confirmed read: the view is at least as new as the directory was at this moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Read {
    pub begun: Stamp,
}

/// What the directory says of its own disks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Disks {
    Sound,
    InDoubt,
    Old,
}

struct Following {
    node: Node,
    /// The replicas that it started from.
    first: Vec<Peer>,
    group: Mutex<Group>,
    view: RwLock<View>,
    read: watch::Sender<Option<Read>>,
    /// While the directory is behind this view, as on old disks: the last read of it, and the roster that it had.
    behind: Mutex<Option<(Read, Arc<Roster>)>>,
    /// The newest read, and what the directory then said.
    disks: Mutex<Option<(Read, Disks)>>,
    /// The newest read of a directory that was sure of its disks or lists no anchor, unless the view may not follow on from it.
    sound_read: Mutex<Option<Read>>,
    /// Whether it said that they are old with the view's last change. The view's lock guards it.
    is_view_unvouched: AtomicBool,
    /// The view as it was when the directory first stopped following on from it, and whether it was such a one.
    before_gap: Mutex<Option<(View, bool)>>,
    updates: broadcast::Sender<Update>,
    /// The last that the view had, the newest last.
    snapshots: Mutex<VecDeque<(SignedHead, Arc<Anchors>)>>,
    /// Lets callers of `refresh` share a read.
    refreshing: tokio::sync::Mutex<()>,
}

impl Follower {
    /// Starts following, inside a tokio runtime.
    pub fn start(node: &Node, network: &Network) -> Self {
        let follower = Self(Arc::new(Following {
            node: node.clone(),
            first: network.directory_peers(),
            group: Group::new(node, &network.directory_peers()).into(),
            view: RwLock::default(),
            read: watch::Sender::new(None),
            behind: Mutex::default(),
            disks: Mutex::default(),
            sound_read: Mutex::default(),
            is_view_unvouched: AtomicBool::default(),
            before_gap: Mutex::default(),
            updates: broadcast::Sender::new(WAITING_UPDATES),
            snapshots: Mutex::default(),
            refreshing: tokio::sync::Mutex::default(),
        }));
        tokio::spawn(follow(Arc::downgrade(&follower.0)));
        follower
    }

    /// As [`Self::start`], for a node that runs for long: it also tries the replicas of each file that is handed out.
    pub fn of_home(node: &Node, network: &Network, home: &Home) -> io::Result<Self> {
        let follower = Self::start(node, network);
        let (following, runtime) = (Arc::downgrade(&follower.0), Handle::current());
        network.clone().follow_file(home, move |network| {
            let (Some(following), _entered) = (following.upgrade(), runtime.enter()) else { return };
            // The file may be older than what this node has heard.
            let mut replicas = [network.directory_peers(), following.group().members()].concat();
            replicas.sort();
            replicas.dedup();
            *following.group.lock() = Group::new(&following.node, &replicas);
        })?;
        Ok(follower)
    }

    /// Brings the view up to the directory that the home's file names at this moment, if that was handed out and answers.
    ///
    /// Until the file has been noticed, and its replicas heard from, other reads may go to hosts that were replaced.
    pub async fn heed_file(&self, home: Home) {
        let heed = async {
            let replicas = spawn_blocking(move || Network::of(&home)).await.ok()?.ok()?.directory_peers();
            let group = (replicas != self.0.first).then(|| Group::new(&self.0.node, &replicas))?;
            self.0.catch_up(group, false).await.ok()
        };
        drop(tokio::time::timeout(FILE_PATIENCE, heed).await);
    }

    /// Hold it briefly: updates wait for it.
    pub fn view(&self) -> RwLockReadGuard<'_, View> {
        self.0.view.read_recursive()
    }

    /// As far as it has heard.
    pub fn replicas(&self) -> Vec<Peer> {
        self.0.group().members()
    }

    /// The newest read on which a lease may rest. Take it before the view, which is then sure to be as new.
    pub fn last_read(&self) -> Option<Read> {
        *self.0.sound_read.lock()
    }

    /// For anchors: whether the directory is waiting to hear what they remember of it.
    pub fn is_calling_roll(&self) -> bool {
        self.0.says(Disks::InDoubt)
    }

    /// The view, unless it is from a directory that knows it is on old disks, or the one before a gap is still to be taken.
    pub fn vouched_view(&self) -> Option<RwLockReadGuard<'_, View>> {
        let view = self.view();
        (!self.0.is_view_unvouched.load(Ordering::Relaxed) && self.0.before_gap.lock().is_none()).then_some(view)
    }

    /// Whether the view is sure to be less than this far behind the directory.
    pub fn is_fresher_than(&self, age: Duration) -> bool {
        self.0.read.borrow().is_some_and(|read| clock::now().at_most_since(read.begun) < age)
    }

    /// Waits for the first read.
    pub async fn ready(&self) {
        drop(self.0.read.subscribe().wait_for(Option::is_some).await);
    }

    pub fn subscribe(&self) -> broadcast::Receiver<Update> {
        self.0.updates.subscribe()
    }

    /// Brings the view up to a read that begins after this call does.
    ///
    /// A lease may rest on that read, so an anchor waits for a roll call to end.
    pub async fn refresh(&self) -> Result<(), Error> {
        let asked = Read { begun: clock::now() };
        let given_up = asked.begun + TIMEOUT;
        self.read_anew().await?;
        while self.last_read() < Some(asked) {
            if given_up <= clock::now() {
                return Err(Unavailable::CatchingUp.into());
            }
            tokio::time::sleep(ROLL_CALL_RETRY).await;
            self.read_anew().await?;
        }
        Ok(())
    }

    async fn read_anew(&self) -> Result<(), Error> {
        let asked = Read { begun: clock::now() };
        let refreshed = async {
            let _turn = self.0.refreshing.lock().await;
            if *self.0.read.borrow() > Some(asked) { Ok(()) } else { self.0.catch_up(self.0.group(), false).await }
        };
        tokio::time::timeout(TIMEOUT, refreshed).await.unwrap_or(Err(alibi_rpc::Error::TimedOut.into()))
    }

    /// A key's role, by a read that begins after this call does.
    ///
    /// A directory that has gone backwards may have lost a revocation or taken a new one, so it must agree with the view.
    /// One that knows that it has is not believed at all, since this node may have restarted and have no newer view.
    pub async fn role_now(&self, key: &PublicKey) -> Result<Option<Role>, Error> {
        let asked = Read { begun: clock::now() };
        let refreshed = self.read_anew().await;
        if self.0.says(Disks::Old) {
            return Err(Unavailable::CatchingUp.into());
        }
        let role = self.view().roster.role(key).cloned();
        let agrees = |(read, roster): &(Read, Arc<Roster>)| *read > asked && roster.role(key) == role.as_ref();
        if self.0.behind.lock().as_ref().is_some_and(agrees) { Ok(role) } else { refreshed.map(|()| role) }
    }

    /// Asks the directory for a snapshot's head and anchors. `None` is its word that it has none of that number.
    pub async fn snapshot(&self, number: u64) -> Result<Option<(SignedHead, Arc<Anchors>)>, Error> {
        self.0.group().call_soonest(&GetSnapshot(number), TIMEOUT).await
    }

    /// One that the view has had lately.
    pub fn known_snapshot(&self, id: SnapshotId) -> Option<(SignedHead, Arc<Anchors>)> {
        self.0.snapshots.lock().iter().rfind(|(signed, _)| id.names(&signed.head)).cloned()
    }

    /// Some consecutive deltas from this number on; none past the newest.
    pub async fn deltas(&self, first: u64) -> Result<Vec<Delta>, Error> {
        self.0.group().call_any(&GetDeltas(first), TIMEOUT).await
    }

    /// For surveyors: has these nodes dropped.
    pub async fn report(&self, findings: Vec<Finding>) -> Result<(), Error> {
        self.0.group().call(&Report(findings), TIMEOUT).await
    }

    /// For anchors: has the directory take a dispatch of the run that has these keys, and returns the surveys.
    pub async fn confer(&self, keys: &NodeKeys, dispatch: &Dispatch) -> Result<Surveys, Error> {
        let mut call = Confer { dispatch: dispatch.clone(), seal: [0; 32] };
        // The first call only brings the leader's key.
        for _ in 0..2 {
            match self.0.group().call(&call, TIMEOUT).await? {
                Conferred::Surveys(surveys) => return Ok(surveys),
                Conferred::SealFor(key) => {
                    call.seal = Bond::new(keys, key).map_or(call.seal, |bond| bond.seal(Confer::PURPOSE, dispatch));
                }
            }
        }
        Err(Unavailable::CatchingUp.into())
    }

    /// The view before the first gap since the last call. The directory may have been restored, or have gone back, or
    /// this node may only have fallen far behind. With it comes whether that view was itself from a directory that knew it was
    /// on old disks.
    pub fn take_view_before_gap(&self) -> Option<(View, bool)> {
        self.0.before_gap.lock().take()
    }

    /// For anchors.
    pub async fn testify(&self, call: &Testify) -> Result<bool, Error> {
        self.0.group().call(call, TIMEOUT).await
    }

    /// For anchors.
    pub async fn attend(&self, call: &Attend) -> Result<bool, Error> {
        self.0.group().call(call, TIMEOUT).await
    }

    /// For anchors.
    pub async fn retrace(&self, seen: Footprint) -> Result<Footprint, Error> {
        self.0.group().call(&Retrace(seen), TIMEOUT).await
    }

    /// For log replicas: has sessions start on other shards than this one's, or on it again.
    pub async fn set_full(&self, full: bool) -> Result<(), Error> {
        self.0.group().call(&SetFull(full), TIMEOUT).await
    }

    /// For log replicas: how far this one's shard is known to have reached, by a read that begins after this call does.
    pub async fn tidemarks(&self) -> Result<Marked, Error> {
        self.0.group().call_soonest(&GetTidemarks, TIMEOUT).await
    }

    pub async fn set_tidemark(&self, call: &SetTidemark) -> Result<bool, Error> {
        self.0.group().call(call, TIMEOUT).await
    }

    /// For endpoints: the newest change of keys after which at least so many pairs were listed.
    pub async fn newest_key_change(&self, pairs: usize) -> Result<Option<u64>, Error> {
        self.0.group().call_any(&GetKeyChange { pairs }, TIMEOUT).await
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
        let outcome = following.catch_up(following.group(), known).await;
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

    fn says(&self, disks: Disks) -> bool {
        self.disks.lock().is_some_and(|(_, said)| said == disks)
    }

    async fn catch_up(&self, group: Group, wait: bool) -> Result<(), Error> {
        let read = Read { begun: clock::now() };
        let (seen, newest) = {
            let view = self.view.read();
            (view.position, view.number())
        };
        // The events of a directory that has gone back do not follow on from this view, whatever their positions.
        let after = if self.behind.lock().is_some() { 0 } else { seen };
        let (feed, disks) = match group.call_any(&Follow { after, wait }, TIMEOUT).await? {
            Feed::Unvouched(feed) => (*feed, Disks::Old),
            Feed::RollCall(feed) => (*feed, Disks::InDoubt),
            feed => (feed, Disks::Sound),
        };
        let mut said = self.disks.lock();
        *said = Some((read, disks)).max(*said);
        drop(said);
        let is_unvouched = disks == Disks::Old;
        if disks != Disks::Sound && matches!(feed, Feed::Whole(_)) {
            *self.sound_read.lock() = None;
        }
        let refused = match feed {
            Feed::Unvouched(_) | Feed::RollCall(_) => return Err(Unavailable::CatchingUp.into()),
            // What was replaced hears of no revocation and no new shard, so it vouches for nobody.
            Feed::Whole(whole) if has_leapt(whole.position, seen) => Some(Arc::default()),
            Feed::Whole(whole) if whole.position < seen || whole.number() < newest => Some(whole.roster),
            Feed::Whole(whole) => {
                self.take_whole(*whole, is_unvouched);
                None
            }
            Feed::Events(events) => (!self.take_events(after, events, is_unvouched)).then(Arc::default),
        };
        let mut behind = self.behind.lock();
        if let Some(roster) = refused {
            if behind.is_none() {
                tracing::error!(snapshot = newest, "the directory has gone back behind this node; refusing it");
                self.note_gap(&self.view.read_recursive());
            }
            if behind.as_ref().is_none_or(|(last, _)| *last < read) {
                *behind = Some((read, roster));
            }
            return Err(Unavailable::CatchingUp.into());
        }
        behind.take_if(|(last, _)| *last < read);
        // Nothing can be proved under a snapshot with no anchor, and a reporter needs a lease to join.
        if disks == Disks::Sound || is_unvouched && self.view.read_recursive().anchors.count() == 0 {
            let mut sound = self.sound_read.lock();
            *sound = Some(read).max(*sound);
        }
        self.read.send_modify(|newest| *newest = Some(read).max(*newest));
        Ok(())
    }

    fn note_gap(&self, before: &View) {
        if before.head.is_some() {
            let is_unvouched = self.is_view_unvouched.load(Ordering::Relaxed);
            self.before_gap.lock().get_or_insert_with(|| (before.clone(), is_unvouched));
        }
    }

    /// Another call may have brought something newer meanwhile.
    fn take_whole(&self, whole: View, is_unvouched: bool) {
        let mut view = self.view.write();
        if whole.position > view.position || (whole.position == view.position && whole.head != view.head) {
            self.note_gap(&std::mem::replace(&mut *view, whole));
            self.is_view_unvouched.store(is_unvouched, Ordering::Relaxed);
            self.announce(&view, Update::Reset);
        }
    }

    /// Another call may have brought some of them already. Returns whether they follow on from the view.
    fn take_events(&self, after: u64, events: Vec<Event>, is_unvouched: bool) -> bool {
        let mut view = self.view.write();
        for event in events.into_iter().skip((view.position - after) as usize) {
            let update = match &event {
                Event::Roster { .. } => Update::Roster,
                Event::Snapshot(delta) if view.is_followed_by(delta) => Update::Snapshot(delta.clone()),
                Event::Snapshot(_) => return false,
            };
            // This node may have missed all that the old disks lack, and so have seen no gap.
            if is_unvouched && !self.is_view_unvouched.load(Ordering::Relaxed) {
                self.note_gap(&view);
            }
            self.is_view_unvouched.store(is_unvouched, Ordering::Relaxed);
            view.apply(&event);
            self.announce(&view, update);
        }
        true
    }

    fn announce(&self, view: &View, update: Update) {
        let mut snapshots = self.snapshots.lock();
        if let Some(head) = view.head.filter(|head| snapshots.back().is_none_or(|(last, _)| last != head)) {
            if snapshots.len() == REMEMBERED_SNAPSHOTS {
                snapshots.pop_front();
            }
            snapshots.push_back((head, view.anchors.clone()));
        }
        drop(self.updates.send(update));
    }
}
