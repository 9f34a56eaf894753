//! The directory's stand-in: the product's listing and snapshots, kept once for the whole group.

use std::sync::Arc;

use alibi_base::{Identity, PublicKey, Stamp, codec};
use alibi_directory::surveys::{Dispatch, Surveys};
use alibi_directory::{Application, Event, FOLLOW_WAIT, Finding, Listing, VOLUNTEERS_INTERVAL, View};
use alibi_earth::NodeId;
use alibi_lab::parts::{SNAPSHOT_KEY, Scenery};
use alibi_net::seam::Frame;
use alibi_records::credential::Admission;
use alibi_records::registration::{Answer, Request, Ticket};
use alibi_records::snapshot::{Anchors, Delta, SignedHead};

use crate::groups::Group;
use crate::host::{Feed, Host, Input};
use crate::network::Network;
use crate::queue::nanos;

pub struct Directory {
    pub group: Group,
    pub view: Arc<View>,
    delta: Option<Arc<Delta>>,
    listing: Listing,
    /// Counts the changes in the surveys.
    pub surveys_changed: u64,
    signing_key: Identity,
    /// Every snapshot, from number 1.
    snapshots: Vec<(SignedHead, Arc<Anchors>)>,
    published_for: u64,
    volunteers_due_ns: u64,
}

/// A node's copy of the directory.
#[derive(Default)]
pub struct Follower {
    pub view: Arc<View>,
    pub read_begun: Option<Stamp>,
    /// When its call for news began.
    asking_since: Option<Stamp>,
}

/// A world's clients are enrolled from the start, and its directory stays in its first era.
pub fn admission(scenery: &Scenery, client: &PublicKey) -> Admission {
    Admission::issue(client, 0, &scenery.cast.shared_key(SNAPSHOT_KEY))
}

impl Directory {
    pub fn new(scenery: &Scenery) -> Self {
        let members = scenery.cast.members.iter().filter_map(|member| scenery.enrolment(member));
        let enrolled = Vec::from_iter(members.filter(|member| !member.role.is_reporter()));
        let (mut view, mut listing) = (View::default(), Listing::default());
        listing.change_surveys().order(&enrolled, &[], |_| true);
        view.apply(&Event::enrolling(enrolled));
        Self {
            group: Group::new(scenery.cast.directory.clone().collect()),
            view: Arc::new(view),
            delta: None,
            listing,
            surveys_changed: 0,
            signing_key: scenery.cast.shared_key(SNAPSHOT_KEY),
            snapshots: Vec::new(),
            published_for: 0,
            volunteers_due_ns: 0,
        }
    }

    pub fn snapshot(&self, number: u64) -> Option<&(SignedHead, Arc<Anchors>)> {
        self.snapshots.get(number.checked_sub(1)? as usize)
    }

    /// Answers a datagram at a replica's registry. Nobody forges one here, so tickets have no seal.
    pub fn register(&mut self, replica: NodeId, frame: &Frame, bytes: &[u8], network: &mut Network) -> Option<()> {
        let Request { nonce, registration, .. } = Request::decode(bytes)?.ok()?;
        self.group.call(replica, network)?;
        let answer = match registration {
            None => Answer::Ticket { nonce, ticket: Ticket { position: self.listing.position(), seal: [0; 16] } },
            Some(one) => {
                let (ip, ticket_position) = ((*frame.from.ip()).into(), one.ticket.position);
                let application = Application { key: one.key, ip, descriptor: one.descriptor, ticket_position };
                Answer::Standing { nonce, standing: self.listing.register(application, &self.view.roster)? }
            }
        };
        network.send_bytes(frame.to, frame.from.into(), 0, &codec::encode(&answer));
        Some(())
    }

    pub fn report(&mut self, reporter: NodeId, findings: Vec<Finding>, network: &mut Network) {
        if !findings.is_empty() && self.group.call(reporter, network).is_some() {
            findings.into_iter().for_each(|finding| self.listing.note(finding));
        }
    }

    /// Nobody forges a dispatch here, so it has no seal.
    pub fn confer(
        &mut self,
        (id, key): (NodeId, PublicKey),
        dispatch: &Dispatch,
        network: &mut Network,
    ) -> Option<Surveys> {
        self.group.call(id, network)?;
        if let Some(surveys) = self.listing.surveys_after(&key, dispatch, &self.view.roster) {
            *self.listing.change_surveys() = surveys;
            self.surveys_changed += 1;
        }
        Some(self.listing.surveys().clone())
    }

    /// Signs a snapshot, if the list should change.
    pub fn publish(&mut self, network: &mut Network) {
        let now_ns = network.queue.now_ns;
        let leads = self.group.leader.is_some_and(|(leader, _)| self.group.call(leader, network).is_some());
        let changed = leads && self.published_for != self.listing.position();
        if !changed || now_ns < self.volunteers_due_ns && !self.listing.changes_anchors(&self.view) {
            return;
        }
        self.published_for = self.listing.position();
        if let Some(delta) =
            self.listing.next_snapshot(&self.view, self.view.number() + 1, &self.signing_key).map(Arc::new)
        {
            self.volunteers_due_ns = now_ns + nanos(VOLUNTEERS_INTERVAL);
            Arc::make_mut(&mut self.view).apply(&Event::Snapshot(delta.clone()));
            self.snapshots.push((delta.head, self.view.anchors.clone()));
            self.delta = Some(delta);
        }
    }

    pub fn read(&self, begun: Stamp) -> Feed {
        Feed { begun, view: self.view.clone(), delta: self.delta.clone() }
    }

    /// Answers a follower's call, if there is news or it has waited long enough.
    pub fn feed(&self, id: NodeId, host: &Host, follower: &mut Follower, network: &mut Network) {
        let now = host.now(network);
        let begun = *follower.asking_since.get_or_insert(now);
        let due = follower.view.position != self.view.position || begun + FOLLOW_WAIT <= now;
        if let Some(time) = self.group.call(id, network).filter(|_| due) {
            follower.asking_since = Some(now);
            let news = self.delta.as_ref().filter(|_| follower.view.position != self.view.position);
            network.count(self.group.replicas[0], "calls", 1);
            network.count(self.group.replicas[0], "bytes of news", codec::encode(&news).len());
            host.later(time / 2, Input::Feed(self.read(begun)), network);
        }
    }
}

impl Follower {
    /// Returns whether the view moved on.
    pub fn take(&mut self, feed: &Feed) -> bool {
        self.read_begun = self.read_begun.max(Some(feed.begun));
        let newer = feed.view.position > self.view.position;
        if newer {
            self.view = feed.view.clone();
        }
        newer
    }
}

impl alibi_endpoint::Directory for Follower {
    fn read_begun(&self) -> Option<Stamp> {
        self.read_begun
    }

    fn view(&self) -> impl std::ops::Deref<Target = View> {
        &*self.view
    }
}
