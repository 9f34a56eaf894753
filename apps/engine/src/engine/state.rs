//! What one client holds.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use alibi_base::{Private, PublicKey, Stamp, codec, prefetch};
use alibi_onion::LinkId;
use alibi_prover::{Counts, Leases, Session};
use alibi_records::credential::Credential;
use alibi_records::receipts::{Day, ItemTag, NotSaved};
use alibi_records::word::KeyStart;
use serde::de::DeserializeOwned;

use super::calls::Calls;
use super::offers::Offers;
use super::outbox::Outbox;
use crate::attempt::PATIENCE;
use crate::congestion::traffic::Traffic;
use crate::routing::circuit::Role;
use crate::routing::circuits::Circuits;
use crate::routing::dial::{self, Dialer};
use crate::routing::listed::Listed;
use crate::routing::memories::Memories;
use crate::routing::pause::Pause;
use crate::routing::progress::{Activity, HeadStart, Progress};
use crate::routing::prospects::Prospects;
use crate::routing::renewal::Renewal;
use crate::routing::rush::Rush;
use crate::routing::streams::OpenStreams;
use crate::routing::way::Way;
use crate::routing::{released, standby};
use crate::slot::{Kept, Slot};
use crate::turn::{DriverState, Turn};
use crate::{Profile, Refusal};

/// Leases for this long cost the network about as much as a new circuit does.
pub const REST_AFTER: Duration = Duration::from_secs(120);

pub struct Core {
    pub(super) profile: Profile,
    pub(super) credential: Option<Credential>,
    /// The address that the machine was last seen to send from.
    pub(super) address: Option<Private<IpAddr>>,
    pub(super) status: Status,
    pub(super) phase: Phase,
    pub(super) rest: Rest,
    pub(super) wake: Stamp,
    /// When it last gave back the room that it was not using.
    pub(super) tidied: Stamp,

    pub(super) leases: Leases,
    /// It starts with the first payload circuit, since it names a log shard.
    pub(super) session: Option<Session>,
    pub(super) counts: Counts,
    pub(super) waiving: super::waiving::Waiving,
    pub(super) rests: Vec<super::rests::Probing>,

    pub(super) offers: Offers,
    pub(super) outbox: Outbox,
    pub(super) questions: Questions,
    pub(super) traffic: Traffic,

    pub(super) circuits: Circuits,
    pub(super) dialer: Dialer,
    pub(super) rush: Rush,
    pub(super) way: Way,
    /// Whether a circuit has found her bureau silent behind relays that answered, since one last opened there.
    pub(super) bureau_was_silent: bool,
    pub(super) renewal: Renewal,
    pub(super) listed: Listed,
    pub(super) prospects: Prospects,
    pub(super) calls: Calls,
    pub(super) progress: Progress,
    pub(super) standby: standby::Search,
    pub(super) streams: OpenStreams,
    pub(super) pause: Pause,
}

/// What the client last said of itself.
#[derive(PartialEq)]
pub enum Status {
    Ready(LinkId),
    /// It will say that it is blocked at this time.
    Waiting(Stamp),
    /// `barred` if offers are refused without a wait.
    Blocked {
        cause: Refusal,
        barred: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Open,
    /// It takes no more offers, and finishes those that it has.
    Closing,
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rest {
    At(Stamp),
    Resting,
}

#[derive(Default)]
pub struct Questions {
    /// Her word on her item that the log has yet to save.
    pub handover: Option<alibi_records::receipts::RunId>,
    /// Why the log has not passed its trial yet.
    pub log: Option<NotSaved>,
    /// The service to try, in case it is an inbox.
    pub service: Option<String>,
    /// The instance that last tried its inbox, and what was wrong with that.
    pub inbox: Option<(PublicKey, Option<Refusal>)>,
    /// The service that an offer waits to hear of: who was asked, and when to ask again.
    pub doubted: Option<(String, PublicKey, Stamp)>,
    /// While she waits for an answer to one: its item, if it has any.
    pub inquiry: Option<Option<(ItemTag, Day)>>,
    /// Those that have timed this session's item, for [`Event::Findings`](crate::Event::Findings).
    pub anchors: BTreeSet<KeyStart>,
    /// The latest on which the log has saved a run of hers.
    pub log_day: Option<Day>,
    /// When each may next be asked: of the log, of the inbox, and the inquiry.
    pub due: [Stamp; 3],
}

fn recall<T: DeserializeOwned>(kept: &Kept, slot: Slot) -> Option<T> {
    codec::decode(kept.get(&slot)?).ok()
}

impl Core {
    /// `address` is the one that the machine sends from, if it has any.
    pub fn new(profile: Profile, kept: &Kept, address: Option<IpAddr>, now: Stamp, shared: &mut DriverState) -> Self {
        let cached = kept
            .get(&Slot::Contacts)
            .and_then(|bytes| alibi_protocol::Contacts::from_bytes(bytes))
            .or_else(|| released::contacts(kept));
        let mut dialer = Dialer::new(profile.contacts.clone(), cached, Some(profile.hidden_from()), dial::STAGGER);
        dialer.names.extend(recall::<Vec<String>>(kept, Slot::BureauNames).unwrap_or_default());
        if dialer.names.len() > crate::bureau_names(&profile.contacts.bureaus).len() {
            Turn::new(now, shared).keep(Slot::BureauNames, &dialer.names);
        }
        let memories = Memories::recall(kept);
        dialer.stand_by(memories.planned_relays());
        shared.actions.extend(released::replace_choices(kept, || memories.encode(None)));
        Self {
            credential: recall(kept, Slot::Credential),
            address: address.map(Private),
            status: Status::Waiting(now + PATIENCE),
            phase: Phase::Open,
            rest: Rest::At(now + REST_AFTER),
            wake: now,
            tidied: now,
            leases: Leases::new(recall(kept, Slot::Snapshot).unwrap_or(0)),
            session: None,
            counts: Counts::new(profile.max_unproved, profile.stop_after),
            waiving: super::waiving::Waiving::new(shared.counts_resends),
            rests: Vec::new(),
            offers: Offers::default(),
            outbox: Outbox::new(kept),
            questions: Questions::default(),
            traffic: Traffic { last_heard: now, ..Traffic::default() },
            circuits: Circuits::default(),
            dialer,
            rush: Rush::default(),
            way: Way::default(),
            bureau_was_silent: false,
            renewal: Renewal::default(),
            listed: Listed::default(),
            prospects: Prospects::recalling(recall(kept, Slot::Left).unwrap_or_default(), now),
            calls: Calls::default(),
            progress: Progress::new(memories),
            standby: standby::Search::default(),
            streams: OpenStreams::default(),
            pause: Pause::default(),
            profile,
        }
    }

    /// Has the processor fetch what a turn will need, since a client has nearly always slept since its last.
    pub fn prefetch(&self) {
        prefetch(self);
        self.circuits.prefetch();
        self.outbox.prefetch();
        self.prospects.prefetch();
        self.listed.prefetch();
        self.progress.chooser.as_deref().into_iter().for_each(prefetch);
        self.offers.waiting.front().into_iter().for_each(prefetch);
    }

    pub fn key(&self) -> PublicKey {
        self.profile.identity.public()
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    /// Whether every offer so far was refused or has its receipt saved, with any all-clear.
    pub fn is_idle(&self) -> bool {
        !self.has_round_trips() && self.outbox.is_empty() && !self.is_clearing()
    }

    /// Whether an offer waits or a request has yet to leave, so that what her home's other commands have written must be looked at.
    pub fn has_unsent(&self) -> bool {
        !self.offers.waiting.is_empty() || self.circuits.iter().any(|it| it.has_flights() && it.wire.has_unsent())
    }

    /// Whether a plan, contacts or a sign may come, which must be no older than what those commands have used.
    pub fn seeks_relays(&self) -> bool {
        matches!(self.progress.activity, Activity::Asking { .. }) || self.dialer.stale || self.dialer.is_cut_off
    }

    pub(super) fn has_round_trips(&self) -> bool {
        !self.offers.waiting.is_empty() || self.circuits.have_flights()
    }

    /// Whether no circuit answered at the last turn.
    pub fn is_cut_off(&self) -> bool {
        self.dialer.is_cut_off
    }

    /// Whether an answer is on its way whose time matters.
    pub fn is_timing(&self) -> bool {
        let mut answering = self.circuits.iter().filter(|circuit| !circuit.health.is_silent());
        matches!(self.progress.activity, Activity::Scouting { .. } | Activity::Built)
            || answering.any(|it| (it.wire.in_flight() > 0 || it.has_flights()) && !it.wire.awaits_only_answers())
    }

    /// She keeps to relays' IPv6 addresses only for want of any way to their others.
    pub(super) fn is_ipv6_only(&self) -> bool {
        self.address.is_some_and(|address| address.is_ipv6()) && !self.way.has_nat64
    }

    pub(super) fn control(&self) -> Option<LinkId> {
        self.circuits
            .control(self.progress.goal().map(|goal| goal.endpoint), |endpoint| self.renewal.gives_none(endpoint))
    }

    /// The circuit that she has built from memory, while control messages can still follow its create.
    pub(super) fn early(&self) -> Option<LinkId> {
        let HeadStart::Taken(id) = self.progress.head_start else { return None };
        self.circuits.with_role(Role::Trying).filter(|it| it.id() == id && it.wire.takes_early()).map(|_| id)
    }

    /// Whether her payload may go to this instance.
    pub(super) fn is_her_bureau(&self, endpoint: PublicKey) -> bool {
        self.dialer.bureaus().any(|bureau| bureau.peer.key == endpoint && self.profile.bureaus.allows(&bureau.name))
    }

    /// Why no payload may leave on any circuit.
    pub(super) fn session_bar(&self, turn: &mut Turn) -> Option<Refusal> {
        let last = self.counts.last_reason();
        let stopped = self.counts.spent().map(|unproved| Refusal::Stopped { unproved, last });
        let early = self.outbox.is_before_first_day.then_some(Refusal::NotOpened(NotSaved::BeforeFirstDay));
        stopped
            .or(early)
            .or_else(|| self.pause.is_on(turn).then_some(Refusal::Paused(last)))
            .or_else(|| self.link_bar())
    }

    /// Whether relays have just died in a network that is quick, so that a silent route is more likely dead than slow.
    pub(super) fn expects_deaths(&self, now: Stamp) -> bool {
        self.traffic.queues.is_quick(now)
            && self.progress.chooser.as_ref().is_some_and(|chooser| chooser.suspects.any())
    }
}
