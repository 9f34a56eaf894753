//! One circuit, as the client sees it: its role, its round trips, and whether it is still alive.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Identity, PublicKey, Stamp, codec};
use alibi_onion::client::{Route, Trip};
use alibi_onion::{ClientCircuit, LinkId, RELAYS};
use alibi_proof::{Terms, Timings};
use alibi_protocol::{Hello, Up};
use alibi_records::snapshot::Entry;
use foldhash::HashMap;

use super::lease::{Freshness, Leases};
use super::lull::Lull;
use super::outbox::{Mark, Sealed};
use super::turn::{Action, Turn};
use crate::{Offer, Outlook};

/// Checks in a row that a suspect circuit may leave unanswered.
const CHECKS: u8 = 3;
const JUST_HEARD: Duration = Duration::from_secs(1);
const CHECK_GRACE: Duration = Duration::from_millis(60);
/// After a first probe that settles nothing, probes go in bursts, far enough apart not to queue behind each other.
const BURST: u8 = 3;
const PROBE_GAP: Duration = Duration::from_millis(8);
/// The packets that a cell costs on a timed leg.
const TIMED_PACKETS: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Being built or probed.
    Trying,
    /// The only role in which payload is sent.
    Active,
    /// For control messages and the last replies: a bootstrap circuit, or one that will carry no more payload.
    Spare,
    /// Closed, with perhaps a last packet to send.
    Gone,
}

pub struct Circuit {
    pub wire: ClientCircuit,
    pub role: Role,
    pub relays: [PublicKey; RELAYS],
    /// `None` on a bootstrap circuit.
    pub lane: Option<Box<Lane>>,
    pub lull: Lull,
    /// The context that the endpoint is known to hold for this circuit.
    pub carried: Option<Hash>,
    last_heard: Stamp,
    suspicion: Option<Suspicion>,
}

/// What a circuit needs in order to prove.
pub struct Lane {
    pub context: Arc<Sealed>,
    pub terms: Terms,
    /// The landmarks and the endpoint, which the snapshot in use must list just so.
    pub anchors: Vec<Entry>,
    /// What the lease of this edition says of them.
    vouched: Cell<(u64, Option<bool>)>,
    pub flights: HashMap<Trip, Flight>,
    pub cells_per_s: u32,
    pub probes: Probes,
}

pub struct Probes {
    ping: bool,
    left: u8,
    next_at: Stamp,
    pub least_rtt_us: u32,
    pub last: Option<Timings>,
}

pub enum Flight {
    /// No cell has left, so it can still go by another circuit.
    Queued(Offer, Stamp),
    Sent {
        mark: Mark,
        under: Freshness,
        first_payload: Stamp,
        last_payload: Stamp,
        replied: Option<Stamp>,
    },
}

struct Suspicion {
    checks: u8,
    next_at: Stamp,
    /// The relays that have answered a ping.
    answered: [bool; RELAYS],
}

impl Flight {
    pub fn tag(&self) -> u64 {
        match self {
            Self::Queued(Offer { tag, .. }, _) | Self::Sent { mark: Mark { tag, .. }, .. } => *tag,
        }
    }
}

impl Lane {
    pub fn new(context: Arc<Sealed>, terms: Terms, nodes: [&Entry; RELAYS + 1], ping: bool) -> Box<Self> {
        let anchors = nodes.into_iter().filter(|node| node.is_anchor()).cloned().collect();
        let capacity = nodes[..RELAYS].iter().fold(u32::MAX, |least, relay| least.min(relay.capacity));
        let cells_per_s = capacity / if context.context.policy.never_twice { TIMED_PACKETS } else { 1 };
        let probes = Probes { ping, left: 1, next_at: Stamp::default(), least_rtt_us: u32::MAX, last: None };
        Box::new(Self {
            context,
            terms,
            anchors,
            vouched: Cell::default(),
            flights: HashMap::default(),
            cells_per_s,
            probes,
        })
    }

    /// Whether the snapshot in use lists its anchors, or `None` if that is yet to be asked.
    pub fn vouched(&self, leases: &Leases) -> Option<bool> {
        if self.vouched.get().0 != leases.edition {
            self.vouched.set((leases.edition, leases.vouch_for(&self.anchors)));
        }
        self.vouched.get().1
    }

    pub fn outlook(&self) -> Outlook {
        let time = |micros: u32| Duration::from_micros(micros.into());
        let landmarks = self.context.context.landmarks().count();
        let spare_us = self.probes.last.and_then(|timings| self.terms.tightest(&timings));
        Outlook {
            rtt: time(self.probes.least_rtt_us),
            max_rtt: spare_us
                .map(|(_, spare_us)| time(self.probes.least_rtt_us.saturating_add_signed(spare_us as i32))),
            landmarks,
            cells_per_s: self.cells_per_s,
        }
    }
}

impl Circuit {
    /// `None` if a hop's key is no key.
    pub fn build(route: &Route, lane: Option<Box<Lane>>, identity: &Identity, turn: &mut Turn) -> Option<Self> {
        let sender = turn.shared.sender;
        let hello = |binding: &alibi_onion::Binding| Hello::new(identity, &binding.0, sender).encode();
        let wire = ClientCircuit::new(turn.now, &mut turn.shared.random, route, hello).ok()?;
        turn.act(Action::Listen(wire.id()));
        let role = if lane.is_some() { Role::Trying } else { Role::Spare };
        let relays = std::array::from_fn(|hop| route.hops[hop].key);
        let lull = Lull::default();
        Some(Self { wire, role, relays, lane, lull, carried: None, last_heard: turn.now, suspicion: None })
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

    /// Whether it is on trial or in use. At most one circuit is.
    pub fn is_chosen(&self) -> bool {
        matches!(self.role, Role::Trying | Role::Active)
    }

    pub fn has_flights(&self) -> bool {
        self.lane.as_ref().is_some_and(|lane| !lane.flights.is_empty())
    }

    /// Queues a control message. One that finds no room is as good as lost, and whoever asks asks again.
    pub fn say(&mut self, message: &Up, deadline: Stamp) {
        self.wire.send_control(codec::encode(message), deadline).ok();
    }

    /// Ends its payload for good, resends included.
    pub fn retire(&mut self) {
        self.wire.stop_payload();
        if self.role != Role::Gone {
            self.role = Role::Spare;
        }
    }

    pub fn close(&mut self) {
        self.wire.close();
        self.role = Role::Gone;
    }

    /// Sends the probes that are due, while it is on trial or in a lull.
    pub fn probe(&mut self, offers_wait: bool, turn: &mut Turn) {
        if self.is_chosen() && self.lull.is_on() {
            if self.lull.take_probe(offers_wait, turn) && self.wire.probe(turn.now).is_err() {
                self.lull.probed(None, turn);
            }
            return;
        }
        let Some(probes) = self.lane.as_mut().map(|lane| &mut lane.probes) else { return };
        if self.role != Role::Trying || !self.wire.is_open() {
            return;
        }
        if probes.left == 0 && self.wire.in_flight() == 0 {
            probes.left = BURST;
        }
        if probes.left > 0 && turn.reached(probes.next_at) && self.wire.probe(turn.now).is_ok() {
            probes.left -= 1;
            probes.next_at = if probes.left > 0 { turn.after(PROBE_GAP) } else { turn.now };
            // Pings would queue with the probe, so only the last of a burst has them behind it.
            (0..RELAYS).filter(|_| probes.ping && probes.left == 0).for_each(|hop| self.wire.ping(hop));
        }
    }

    /// Takes word that something on it went unanswered. No new payload leaves until the endpoint is heard again.
    pub fn suspect(&mut self, now: Stamp) {
        self.suspicion.get_or_insert(Suspicion { checks: 0, next_at: now, answered: [false; RELAYS] });
    }

    /// Takes word that a control message's answer is late. If the endpoint has just been heard, the delay is behind
    /// it, and a slow log or planner must not hold payload up.
    pub fn answer_overdue(&mut self, turn: &mut Turn) {
        if turn.now.at_most_since(self.last_heard) > JUST_HEARD {
            self.suspect(turn.after(Duration::ZERO));
        }
    }

    pub fn is_suspect(&self) -> bool {
        self.suspicion.is_some()
    }

    pub fn heard_endpoint(&mut self, now: Stamp) {
        (self.last_heard, self.suspicion) = (now, None);
    }

    pub fn heard_relay(&mut self, hop: usize) {
        if let Some(answered) = self.suspicion.as_mut().and_then(|suspicion| suspicion.answered.get_mut(hop)) {
            *answered = true;
        }
    }

    /// Checks on a suspect circuit. Returns the first hop that does not answer, once it is given up for dead.
    pub fn check(&mut self, turn: &mut Turn) -> Option<usize> {
        let suspicion = self.suspicion.as_mut().filter(|_| self.role != Role::Gone)?;
        if !turn.reached(suspicion.next_at) {
            return None;
        }
        if suspicion.checks == CHECKS {
            return Some(suspicion.answered.iter().rposition(|&answered| answered).map_or(0, |hop| hop + 1));
        }
        self.wire.probe(turn.now).ok();
        // Most suspicions come of one lost packet, and the first probe clears them.
        (0..RELAYS).filter(|_| suspicion.checks > 0).for_each(|hop| self.wire.ping(hop));
        suspicion.checks += 1;
        suspicion.next_at = turn.after(self.wire.rtt() + CHECK_GRACE * u32::from(suspicion.checks));
        None
    }
}
