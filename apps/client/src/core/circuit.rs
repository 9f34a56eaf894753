//! One circuit, as the client sees it: its role, its round trips, and whether it is still alive.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Identity, PublicKey, Stamp, codec};
use alibi_onion::client::{Crossings, Route, Trip};
use alibi_onion::{ClientCircuit, LinkId, RELAYS};
use alibi_proof::{Reason, Terms, Timings, Verdict};
use alibi_protocol::{Hello, Leads, Up};
use alibi_records::snapshot::Entry;
use foldhash::HashMap;

use super::allowance::Allowance;
use super::flight::{Flight, Memory};
use super::health::Health;
use super::lease::Leases;
use super::outbox::Sealed;
use super::service::Service;
use super::slack::Slack;
use super::slowness::Slowness;
use super::turn::{Action, Turn, time};
use super::witness::Witness;
use crate::Outlook;
use crate::chooser::Choice;

/// The first probes of a new circuit, beside which its hops may be pinged.
const PINGED_PROBES: u32 = 2;
const JUST_HEARD: Duration = Duration::from_secs(1);
/// What busy machines add now and then, on top of her link's jitter.
const NO_QUEUE_US: u32 = 6_000;
/// The packets that a cell costs on a timed leg.
const TIMED_PACKETS: u32 = 3;

/// In the order in which circuits are taken for control messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// The only role in which a round trip starts.
    Active,
    /// It has passed its probes, and is kept in case the active one fails.
    Standby,
    /// For control messages and the last replies: a bootstrap circuit, or one that will carry no more payload.
    Spare,
    /// Being built, or probed for the first time.
    Trying,
    /// Closed, with perhaps a last packet to send.
    Gone,
}

pub struct Circuit {
    pub wire: ClientCircuit,
    pub role: Role,
    pub relays: [PublicKey; RELAYS],
    pub endpoint: PublicKey,
    /// `None` on a bootstrap circuit.
    pub prover: Option<Box<Prover>>,
    pub health: Health,
    pub witness: Witness,
    /// The clocks that its endpoint knew as it opened.
    pub leads: Leads,
    pub built: Stamp,
    /// The context that the endpoint is known to hold for this circuit.
    pub carried: Option<Hash>,
}

/// What a circuit needs in order to prove.
pub struct Prover {
    pub context: Arc<Sealed>,
    pub terms: Terms,
    pub hops: [Entry; RELAYS],
    /// The landmarks and the endpoint, which the snapshot in use must list just so.
    pub anchors: Vec<Entry>,
    /// What the lease of this edition says of them.
    vouched: Cell<(u64, Option<bool>)>,
    pub flights: HashMap<Trip, Flight>,
    pub cells_per_s: u32,
    pub choice: Choice,
    pub memory: Memory,
    pub service: Service,
    pub slowness: Slowness,
    /// The cells of its latest reply.
    pub reply_cells: u32,
    pub least_rtt_us: u32,
    /// The latest times of a probe or round trip.
    pub last: Option<Timings>,
}

impl Prover {
    pub fn new(context: Arc<Sealed>, terms: Terms, nodes: [&Entry; RELAYS + 1], choice: Choice) -> Box<Self> {
        let anchors = nodes.into_iter().filter(|node| node.is_anchor()).cloned().collect();
        let capacity = nodes[..RELAYS].iter().fold(u32::MAX, |least, relay| least.min(relay.capacity));
        let cells_per_s = capacity / if context.context.policy.never_twice { TIMED_PACKETS } else { 1 };
        Box::new(Self {
            context,
            terms,
            hops: std::array::from_fn(|hop| nodes[hop].clone()),
            anchors,
            vouched: Cell::default(),
            flights: HashMap::default(),
            cells_per_s,
            choice,
            memory: Memory { process: nodes[RELAYS].circuit_key, record: 0 },
            service: Service::default(),
            slowness: Slowness::default(),
            reply_cells: 1,
            least_rtt_us: u32::MAX,
            last: None,
        })
    }

    /// Notes a probe's or round trip's times, and returns its slack.
    pub fn timed(&mut self, timings: Timings, slack: &mut Slack) -> Option<i32> {
        (self.least_rtt_us, self.last) = (self.least_rtt_us.min(timings.rtt_us), Some(timings));
        if let Some((stage, ..0)) = self.terms.tightest(&timings).filter(|_| !timings.stages.is_empty()) {
            self.choice.late_stage = Some(stage as u8);
        }
        self.slowness.note(timings.rtt_us - self.least_rtt_us);
        slack.measure(&self.terms, &timings)
    }

    /// How long an answer spent in queues, beyond what jitter explains. On a crowded route they are its relays' own, and
    /// those do their own shedding.
    pub fn queue(&self, timings: &Timings, slack: &Slack) -> Duration {
        if self.choice.is_crowded() {
            return Duration::ZERO;
        }
        time(timings.rtt_us.saturating_sub(self.least_rtt_us).saturating_sub(NO_QUEUE_US + slack.reach_us() as u32))
    }

    /// Whether times are shorter than the declared positions allow.
    pub fn is_too_fast(&self, timings: &Timings) -> bool {
        self.terms.judge(timings, 0) == Verdict::Unproved(Reason::TooFast)
    }

    /// Whether the endpoint's clock finds that too. If not, hers may have stopped, and her position be right.
    pub fn is_too_fast_by_both(&self, own: Timings, crossings: &Crossings) -> bool {
        crossings.way_out(own).is_some_and(|timings| self.is_too_fast(&timings))
    }

    /// Whether the snapshot in use lists its anchors, or `None` if that is yet to be asked.
    pub fn vouched(&self, leases: &Leases) -> Option<bool> {
        if self.vouched.get().0 != leases.edition {
            self.vouched.set((leases.edition, leases.vouch_for(&self.anchors)));
        }
        self.vouched.get().1
    }

    pub fn outlook(&self) -> Outlook {
        let landmarks = self.context.context.landmarks().count();
        let max_rtt_us = |last: Timings| Some(last.rtt_us.saturating_add_signed(self.terms.tightest(&last)?.1 as i32));
        Outlook {
            bureau: self.context.context.endpoint_name.clone(),
            relays: self.context.relays().to_vec(),
            rtt: time(self.least_rtt_us),
            max_rtt: self.last.and_then(max_rtt_us).map(time),
            landmarks,
            cells_per_s: self.cells_per_s,
        }
    }
}

impl Circuit {
    /// `None` if a hop's key is no key.
    pub fn build(
        route: &Route,
        prover: Option<(Box<Prover>, Slack)>,
        identity: &Identity,
        turn: &mut Turn,
    ) -> Option<Self> {
        let sender = turn.shared.sender;
        let hello = |binding: &alibi_onion::Binding| Hello::new(identity, &binding.0, sender).encode();
        let wire = ClientCircuit::new(turn.now, &mut turn.shared.random, route, hello).ok()?;
        turn.act(Action::Listen(wire.id()));
        let (prover, slack) = prover.unzip();
        let health = Health::new(slack.unwrap_or_default(), prover.is_some(), turn.now);
        let role = if prover.is_some() { Role::Trying } else { Role::Spare };
        let relays = std::array::from_fn(|hop| route.hops[hop].key);
        Some(Self {
            wire,
            role,
            relays,
            endpoint: route.hops[RELAYS].key,
            prover,
            health,
            witness: Witness::default(),
            leads: Leads::default(),
            built: turn.now,
            carried: None,
        })
    }

    pub fn id(&self) -> LinkId {
        self.wire.id()
    }

    pub fn rtt(&self) -> Duration {
        self.wire.rtt()
    }

    pub fn is_open(&self) -> bool {
        self.role != Role::Gone && self.wire.is_open()
    }

    /// Whether it carries payload, or may yet. At most one circuit has each of those roles.
    pub fn is_chosen(&self) -> bool {
        matches!(self.role, Role::Active | Role::Standby | Role::Trying)
    }

    pub fn has_flights(&self) -> bool {
        self.witness.is_waiting() || self.prover.as_ref().is_some_and(|prover| !prover.flights.is_empty())
    }

    /// The endpoint's date is no earlier than this, once the circuit has opened.
    pub fn date(&self, now: Stamp) -> Option<Duration> {
        self.wire.dates().earliest(now)
    }

    /// Queues a control message. One that finds no room is as good as lost, and whoever asks asks again.
    pub fn say(&mut self, message: &Up, deadline: Stamp) {
        self.wire.send_control(codec::encode(message), deadline).ok();
    }

    /// Ends its payload for good, resends included.
    pub fn retire(&mut self) {
        self.wire.stop_payload();
        self.health.excuse();
        if self.role != Role::Gone {
            self.role = Role::Spare;
        }
    }

    pub fn close(&mut self) {
        self.wire.close();
        self.role = Role::Gone;
    }

    /// Takes word that a control message's answer is late. If the endpoint has just been heard, the delay is behind
    /// it, and a slow log or planner must not hold payload up.
    pub fn answer_overdue(&mut self, turn: &mut Turn) {
        if !self.was_just_heard(turn.now) {
            self.health.unanswered(turn);
        }
    }

    pub fn doubt_unless_just_heard(&mut self, turn: &mut Turn) {
        if !self.was_just_heard(turn.now) {
            self.health.doubt(turn);
        }
    }

    fn was_just_heard(&self, now: Stamp) -> bool {
        now.at_most_since(self.health.last_heard) <= JUST_HEARD
    }

    /// Lets it ask after overdue replies, if that is allowed. While it is silent, its probes do the asking.
    pub fn mind_queries(&mut self, allowance: &mut Allowance, turn: &mut Turn) {
        let wanted = self.wire.has_query() && !self.health.is_silent();
        if wanted {
            allowance.overdue(turn.now);
        }
        self.wire.hold_queries(!(wanted && allowance.take(turn)));
    }

    /// Sends the probe that is due. Returns the first hop that does not answer, once it is given up for dead.
    pub fn probe(
        &mut self,
        any_heard: Option<Stamp>,
        lateness: Duration,
        allowance: &mut Allowance,
        turn: &mut Turn,
    ) -> Option<usize> {
        self.is_open().then_some(())?;
        let timeout = self.wire.timeout() + lateness;
        if let Some(hop) = self.health.dead_hop(timeout, any_heard, turn) {
            return Some(hop);
        }
        if self.health.is_due(turn) && allowance.take(turn) {
            let pinged = self.health.probe(timeout, any_heard, turn);
            self.wire.probe(turn.now).ok();
            // A ping goes half of the way on average.
            allowance.spend(pinged as f32 / 2.0);
            let is_new = self.role == Role::Trying && self.health.probes <= PINGED_PROBES;
            let curious = self.prover.as_ref().filter(|_| is_new).map_or(0, |prover| prover.choice.pinged_hops);
            (0..pinged.max(curious)).for_each(|hop| self.wire.ping(hop));
        }
        None
    }
}
