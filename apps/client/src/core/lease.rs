//! The client's view of the directory: never older than one it has used (P4), and never stale (P5).
//!
//! ```text
//! Lease --signature, nonce, not older--> Grant --number on disk--> current
//! ```
//!
//! A host can stop either end's clocks, so a lease has two ages, and the greater counts. One rests on her clocks alone:
//! the endpoint's only ever takes from it. The other rests on endpoints' clocks alone, and hers only takes from it.
//! No third clock checks the endpoint that only gives the lease, so its word for a read's age counts on its own circuits alone.

use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, PublicKey, Stamp};
use alibi_onion::{ClientCircuit, LinkId};
use alibi_proof::LEASE_MS;
use alibi_protocol::{ClockId, Lease, LeaseRequest};
use alibi_records::snapshot::{Entry, SnapshotId, VerifiedHead};
use rand::Rng;

use super::circuit::Circuit;
use super::turn::{Action, Turn, short_ms};
use super::witness::DRIFT_PART;
use crate::Refusal;

/// Payload leaves only under a lease this young, so that it can end within [`LEASE_MS`].
const USABLE: Duration = Duration::from_millis(LEASE_MS as u64 - 2_000);
/// The ages from which a renewal rides on a data cell, or leaves while a reply is awaited, and from which it
/// gets a cell of its own anyway. A reply may wait on a slow service, so leases in use stay young.
const RENEW_AT: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(20)];
/// A client that can send nothing still renews this often, which keeps its circuit open.
const IDLE_RENEWAL: Duration = Duration::from_secs(60);
/// A request that rides on a data cell is answered on the reply, if the service is this quick.
const REPLY_WAIT: Duration = Duration::from_millis(500);
/// The time that an endpoint may need for a read of the directory. The first repeat, for a lost cell, comes sooner.
const FIRST_READ_WAIT: Duration = Duration::from_millis(100);
const READ_WAIT: Duration = Duration::from_millis(700);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// Once a lease is older by one end's clock than by the other's by this much, another is asked for.
const DISAGREEMENT: Duration = Duration::from_secs(1);
const ASKS_REMEMBERED: usize = 4;
const ANCHORS_REMEMBERED: usize = 16;

/// A snapshot, and a moment no later than the start of a quorum-confirmed read that found it newest.
#[derive(Debug, Clone, Copy)]
pub struct Freshness {
    pub snapshot: SnapshotId,
    asked: Stamp,
    read_age: Duration,
}

impl Freshness {
    /// The endpoint measured its read's age after we asked, so adding the two overcounts.
    pub fn age(&self, now: Stamp) -> Duration {
        self.read_age + now.at_most_since(self.asked)
    }
}

/// A lease as it stands on one circuit.
#[derive(Debug, Clone, Copy)]
pub struct Footing {
    pub freshness: Freshness,
    /// That circuit's date as the read began, at the earliest. `None` if nothing shows it.
    begun: Option<Duration>,
}

impl Footing {
    /// At `now` by her clocks, and at this `date` by the circuit's endpoint's.
    fn age(&self, now: Stamp, date: Duration) -> Duration {
        let passed = self.begun.map_or(Duration::from_millis(LEASE_MS.into()), |begun| date.saturating_sub(begun));
        self.freshness.age(now).max(passed + passed / DRIFT_PART)
    }
}

/// A read of the directory, from which her clocks can tell the age of the same endpoint's later ones.
#[derive(Debug, Clone, Copy)]
struct Read {
    endpoint: PublicKey,
    clock: ClockId,
    /// By that clock.
    begun_ms: u64,
    freshness: Freshness,
}

impl Read {
    /// At least the age of a later read, however long the endpoint's clock has stood still.
    fn age_of_later(&self, begun_ms: u64, now: Stamp) -> Option<Duration> {
        // Each reading was cut to a millisecond.
        let later = Duration::from_millis(begun_ms.checked_sub(self.begun_ms)?.saturating_sub(1));
        Some(self.freshness.age(now).saturating_sub(later - later / DRIFT_PART))
    }
}

/// A verified answer.
#[derive(Debug)]
pub struct Grant {
    pub freshness: Freshness,
    pub open_shards: Vec<u16>,
    head: VerifiedHead,
    read: Read,
    /// The earliest that each open circuit's date can have been when it was asked for, if the read began after that.
    dates: Vec<(LinkId, Duration)>,
    /// What the snapshot is known to say of these keys: each entry was checked against its anchors root.
    anchors: Vec<(PublicKey, Option<Entry>)>,
}

/// What the current snapshot says of a landmark or endpoint.
pub enum Listing<'a> {
    Listed(&'a Entry),
    Absent,
    NotAsked,
}

struct Ask {
    nonce: u32,
    at: Stamp,
    via: LinkId,
    anchors: Vec<PublicKey>,
    proven_under: Option<Hash>,
    dates: Vec<(LinkId, Duration)>,
    endpoint: PublicKey,
    /// `None` if it asked for a new read.
    after: Option<Read>,
}

/// What the client needs from the directory at this moment.
pub struct Needs<'a> {
    pub anchors: &'a [PublicKey],
    pub relays: &'a [PublicKey],
    /// The lease in hand will not do, since it says nothing of one of those, [`Leases::is_behind`], or fails
    /// [`Leases::is_dated_on`].
    pub unchecked: bool,
    /// From [`Leases::is_due`].
    pub due: bool,
    /// The earliest that each payload circuit's date can be.
    pub dates: &'a [(LinkId, Duration)],
    /// A cell is about to leave.
    pub riding: bool,
    /// The circuit that it would go by, and who would answer.
    pub via: LinkId,
    pub endpoint: PublicKey,
    pub clock: ClockId,
    /// Payload takes, or is about to take, a circuit that ends at another clock.
    pub for_another: bool,
    pub timeout: Duration,
}

pub struct Leases {
    /// The newest number used or about to be, in this run or an earlier one.
    newest: u64,
    current: Option<Grant>,
    /// Counts the grants that have been current.
    pub edition: u64,
    /// Waiting for its number to reach the disk.
    next: Option<Grant>,
    asks: Vec<Ask>,
    /// The latest, while the two ends' clocks agree on its age.
    read: Option<Read>,
    /// Another instance has declined since that read was asked for.
    wants_read: bool,
    /// No request leaves before this.
    quiet_until: Stamp,
    /// Answers in a row that left the client in need.
    fruitless: u32,
    /// A node has shown that an entry is out of date.
    doubted: bool,
    /// What was wrong with the last answer.
    fault: Option<Refusal>,
}

impl Leases {
    pub fn new(newest: u64) -> Self {
        Self {
            newest,
            current: None,
            edition: 0,
            next: None,
            asks: Vec::new(),
            read: None,
            wants_read: false,
            quiet_until: Stamp::default(),
            fruitless: 0,
            doubted: false,
            fault: None,
        }
    }

    pub fn current(&self) -> Option<&Grant> {
        self.current.as_ref()
    }

    /// Takes word that another command of her home has used this snapshot.
    pub fn raise(&mut self, number: u64) {
        if number > self.newest {
            self.newest = number;
            self.next.take_if(|grant| grant.head.number < number);
            // Their answers may be older through no fault of the directory.
            self.rerouted();
            self.asks.clear();
        }
    }

    pub fn is_behind(&self) -> bool {
        self.current().is_some_and(|grant| grant.head.number < self.newest) && !planted(Fault::OlderSnapshot)
    }

    pub fn allow_payload(&self, now: Stamp) -> bool {
        !self.is_behind()
            && self.current().is_some_and(|grant| grant.freshness.age(now) < USABLE || planted(Fault::IgnoreLease))
    }

    pub fn footing(&self, far: ClockId, wire: &ClientCircuit) -> Option<Footing> {
        let Grant { freshness, read, dates, .. } = self.current()?;
        // A circuit is vouched for only if it ends at the process that the lease lists, so no restart lies between them.
        // Nor does a stop that the endpoint has found, since it then renames its clock.
        let begun = if read.clock == far {
            Some(wire.dates().at_reading(Duration::from_millis(read.begun_ms)))
        } else {
            dates.iter().find(|(id, _)| *id == wire.id()).map(|(_, asked)| asked.saturating_sub(freshness.read_age))
        };
        Some(Footing { freshness: *freshness, begun })
    }

    /// The lease's age by her clocks and by an open circuit's endpoint's too, as far as she has heard.
    fn ages_on(&self, circuit: &Circuit, now: Stamp) -> Option<[Duration; 2]> {
        let footing = self.footing(circuit.leads.own(), &circuit.wire).filter(|footing| footing.begun.is_some())?;
        Some([footing.freshness.age(now), footing.age(now, circuit.date(now)?)])
    }

    pub fn allow_payload_on(&self, circuit: &Circuit, now: Stamp) -> bool {
        self.ages_on(circuit, now).is_some_and(|[_, age]| age < USABLE || planted(Fault::IgnoreLease))
    }

    /// Whether an open circuit's endpoint makes the lease out about as young as her clocks do.
    pub fn is_dated_on(&self, circuit: &Circuit, now: Stamp) -> bool {
        self.ages_on(circuit, now).is_some_and(|[own, age]| age < own + DISAGREEMENT)
    }

    /// The age of the youngest lease on the snapshot under which a round trip left.
    pub fn age_ms(&self, sent_under: Footing, far: ClockId, wire: &ClientCircuit, now: Stamp) -> u32 {
        let is_same = |ours: &Footing| ours.freshness.snapshot == sent_under.freshness.snapshot;
        let (renewed, date) = (self.footing(far, wire).filter(is_same), wire.dates().latest(now).unwrap_or_default());
        let age = renewed.unwrap_or(sent_under).age(now, date).min(sent_under.age(now, date));
        age.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX)
    }

    pub fn listing(&self, key: &PublicKey) -> Listing<'_> {
        match self.current().and_then(|grant| grant.anchors.iter().find(|(known, _)| known == key)) {
            Some((_, Some(entry))) => Listing::Listed(entry),
            Some((_, None)) => Listing::Absent,
            None => Listing::NotAsked,
        }
    }

    /// Whether the snapshot lists these anchors with the same places and circuit keys, or `None` if it must be asked.
    pub fn vouch_for(&self, anchors: &[Entry]) -> Option<bool> {
        anchors.iter().try_fold(true, |all, anchor| match self.listing(&anchor.key) {
            Listing::Listed(entry) => Some(all && entry.kind == anchor.kind && entry.circuit_key == anchor.circuit_key),
            Listing::Absent => Some(false),
            Listing::NotAsked => None,
        })
    }

    /// Asks for a new read of the directory.
    pub fn doubt(&mut self) {
        self.doubted = true;
    }

    /// Whether this endpoint can renew the lease without a new read of the directory.
    pub fn is_from(&self, endpoint: PublicKey) -> bool {
        self.read.is_some_and(|read| read.endpoint == endpoint)
    }

    /// Has the next instance read the directory anew, since a renewal does not show that it still can.
    pub fn want_read(&mut self) {
        self.wants_read = true;
    }

    pub fn wants_read(&self) -> bool {
        self.wants_read
    }

    pub fn is_doubted(&self) -> bool {
        self.doubted
    }

    /// Lets a request whose circuit is gone be made again at once.
    pub fn rerouted(&mut self) {
        if !self.asks.is_empty() {
            self.quiet_until = Stamp::default();
        }
    }

    /// Lets the next request leave at once, since there is another instance to ask.
    pub fn ask_again(&mut self) {
        self.quiet_until = Stamp::default();
    }

    /// Whether a request and its repeat have gone unanswered on this circuit for longer than they should.
    pub fn is_overdue(&self, via: LinkId, now: Stamp) -> bool {
        self.asks.iter().filter(|ask| ask.via == via).count() > 1 && self.quiet_until <= now
    }

    pub fn is_asking(&self) -> bool {
        !self.asks.is_empty()
    }

    /// Why there is no lease for payload.
    pub fn trouble(&self) -> Refusal {
        self.fault.clone().unwrap_or(Refusal::NoLease)
    }

    /// Whether the lease is old or in doubt. `riding` says that a cell is about to leave anyway, or a reply is awaited.
    pub fn is_due(&mut self, for_payload: bool, riding: bool, turn: &mut Turn) -> bool {
        let renew_at = if for_payload { RENEW_AT[usize::from(!riding)] } else { IDLE_RENEWAL };
        let left =
            self.current().map_or(Duration::ZERO, |grant| renew_at.saturating_sub(grant.freshness.age(turn.now)));
        self.doubted || turn.reached(turn.now + left)
    }

    /// Takes word that the lease serves as it is.
    pub fn suffices(&mut self) {
        self.fruitless = 0;
    }

    /// The request to send now, if one is called for.
    pub fn request(&mut self, needs: &Needs, turn: &mut Turn) -> Option<LeaseRequest> {
        let all_known = needs.anchors.iter().all(|key| !matches!(self.listing(key), Listing::NotAsked));
        let urgent = self.doubted || !all_known || needs.unchecked;
        if !urgent && !needs.due {
            self.suffices();
            return None;
        }
        // A new circuit's landmarks need not sit out the pause that follows every answer.
        let first_need =
            (!all_known || needs.unchecked) && self.asks.is_empty() && self.fruitless <= 1 && self.current.is_some();
        if self.next.is_some() || !first_need && !turn.reached(self.quiet_until) {
            return None;
        }
        let answer_within = if needs.riding && !urgent { REPLY_WAIT } else { Duration::ZERO };
        let is_renewal = !self.doubted && !self.wants_read && !needs.for_another;
        let after = self.read.filter(|read| is_renewal && (read.endpoint, read.clock) == (needs.endpoint, needs.clock));
        let request = LeaseRequest {
            nonce: turn.shared.random.random(),
            // Only a read begun after she asks has an age that her own clocks can tell. And the disk may be old, so only
            // one begun after this start shows that no newer snapshot was used.
            fresh: after.is_none() && !planted(Fault::OlderSnapshot) || self.doubted,
            at_least: if planted(Fault::OlderSnapshot) { 0 } else { self.newest },
            landmarks: needs.anchors.to_vec(),
            proven_under: self.current().filter(|_| all_known).map(|grant| grant.head.anchors_root),
            relays: needs.relays.to_vec(),
            answer_within_ms: short_ms(answer_within),
        };
        self.asks.truncate(ASKS_REMEMBERED - 1);
        let (anchors, proven_under) = (request.landmarks.clone(), request.proven_under);
        let (nonce, at, &Needs { via, endpoint, .. }) = (request.nonce, turn.now, needs);
        let dates = if after.is_none() { needs.dates.to_vec() } else { Vec::new() };
        self.asks.insert(0, Ask { nonce, at, via, anchors, proven_under, dates, endpoint, after });
        self.quiet_until =
            turn.after(answer_within + needs.timeout + if self.asks.len() > 1 { READ_WAIT } else { FIRST_READ_WAIT });
        Some(request)
    }

    /// Ends the wait for an answer, and returns the request with this nonce.
    fn settle(&mut self, nonce: u32, turn: &mut Turn) -> Option<Ask> {
        let index = self.asks.iter().position(|ask| ask.nonce == nonce)?;
        self.quiet_until = turn.back_off(FIRST_PAUSE, self.fruitless, LONGEST_PAUSE);
        self.fruitless += 1;
        std::mem::take(&mut self.asks).into_iter().nth(index)
    }

    /// Takes the endpoint's word on when to ask again.
    pub fn come_back(&mut self, at: Stamp) {
        if self.asks.is_empty() {
            self.quiet_until = at;
        }
    }

    pub fn declined(&mut self, nonce: u32, turn: &mut Turn) {
        self.settle(nonce, turn);
    }

    /// Takes an answer from the endpoint that has this `clock`, and returns whether it was good.
    pub fn answered(&mut self, lease: &Lease, clock: ClockId, turn: &mut Turn) -> bool {
        let Some(ask) = self.settle(lease.nonce, turn) else { return false };
        let Some(head) = turn.shared.verify(&lease.head) else {
            self.fault = Some(Refusal::UnknownSigner);
            return false;
        };
        let number = head.number;
        let forked = self.current().is_some_and(|ours| ours.head.number == number && *ours.head != *head);
        let rewound = (number < self.newest || forked) && !planted(Fault::OlderSnapshot);
        self.fault = rewound.then_some(Refusal::Rewound { used: self.newest, offered: number });
        self.read = None;
        self.wants_read &= ask.after.is_some();
        let Some(grant) = self.check(ask, lease, clock, head).filter(|_| !rewound) else { return false };
        let is_old = |grant: &Grant| grant.freshness.age(turn.now) >= RENEW_AT[0];
        if self.current().is_some_and(is_old) && !is_old(&grant) {
            // Whatever else she needs must not sit out the pause that old leases have earned.
            (self.fruitless, self.quiet_until) = (1, self.quiet_until.min(turn.after(FIRST_PAUSE)));
        }
        let stated = Duration::from_millis(lease.read_age_ms.into());
        self.read = (grant.freshness.read_age < stated + DISAGREEMENT).then_some(grant.read);
        if number <= self.newest {
            self.adopt(grant);
        } else {
            let urgent = self.doubted || !self.allow_payload(turn.now + READ_WAIT) || lease.anchors.is_some();
            turn.act(Action::StoreSnapshot { number, urgent });
            self.next = Some(grant);
        }
        true
    }

    fn check(&self, ask: Ask, lease: &Lease, clock: ClockId, head: VerifiedHead) -> Option<Grant> {
        let same_root = self.current().filter(|ours| ours.head.anchors_root == head.anchors_root);
        let mut anchors = same_root.map_or(Vec::new(), |ours| ours.anchors.clone());
        match &lease.anchors {
            None if ask.proven_under != Some(head.anchors_root) => return None,
            None => {}
            Some(proven) => {
                for key in ask.anchors {
                    let listed = proven.iter().find(|anchor| anchor.entry.key == key);
                    let entry = listed.map(|anchor| head.check(anchor).cloned()).transpose().ok()?;
                    anchors.retain(|(known, _)| *known != key);
                    anchors.insert(0, (key, entry));
                }
                anchors.truncate(ANCHORS_REMEMBERED);
            }
        }
        let own_age = ask.after.map_or(Some(Duration::ZERO), |read| read.age_of_later(lease.read_begun_ms, ask.at))?;
        let read_age = own_age.max(Duration::from_millis(lease.read_age_ms.into()));
        let freshness = Freshness { snapshot: head.id(), asked: ask.at, read_age };
        let read = Read { endpoint: ask.endpoint, clock, begun_ms: lease.read_begun_ms, freshness };
        Some(Grant { freshness, open_shards: lease.open_shards.clone(), head, read, dates: ask.dates, anchors })
    }

    /// Takes word that this number is on disk.
    pub fn stored(&mut self, number: u64) {
        if let Some(grant) = self.next.take_if(|grant| grant.head.number == number) {
            self.newest = number;
            self.adopt(grant);
        }
    }

    fn adopt(&mut self, grant: Grant) {
        self.current = Some(grant);
        self.edition += 1;
        self.doubted = false;
    }
}
