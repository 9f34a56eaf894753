//! The client's view of the directory: never older than one it has used (P4), and never stale (P5).
//!
//! ```text
//! Lease --signature, nonce, not older--> Grant --number on disk--> current
//! ```

use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, PublicKey, Stamp};
use alibi_onion::LinkId;
use alibi_proof::LEASE_MS;
use alibi_protocol::{Lease, LeaseRequest};
use alibi_records::snapshot::{Entry, SnapshotId, VerifiedHead};
use rand::Rng;

use super::turn::{Action, Turn, short_ms};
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

/// A verified answer.
#[derive(Debug)]
pub struct Grant {
    pub freshness: Freshness,
    pub open_shards: Vec<u16>,
    head: VerifiedHead,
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
}

/// What the client needs from the directory at this moment.
pub struct Needs<'a> {
    pub anchors: &'a [PublicKey],
    pub relays: &'a [PublicKey],
    /// The lease in hand will not do, since it says nothing of one of those or [`Leases::is_behind`].
    pub unchecked: bool,
    /// From [`Leases::is_due`].
    pub due: bool,
    /// A cell is about to leave.
    pub riding: bool,
    /// The circuit that it would go by.
    pub via: LinkId,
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

    /// The age of the youngest lease on the snapshot under which a round trip left.
    pub fn age_ms(&self, sent_under: Freshness, now: Stamp) -> u32 {
        let renewed = self.current().map(|grant| grant.freshness).filter(|ours| ours.snapshot == sent_under.snapshot);
        let age = renewed.unwrap_or(sent_under).age(now).min(sent_under.age(now));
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

    /// Gives up the lease and the requests for another, whose ages are no longer known.
    pub fn expire(&mut self) {
        for grant in self.current.iter_mut().chain(&mut self.next) {
            grant.freshness.read_age += Duration::from_millis(LEASE_MS.into());
        }
        self.rerouted();
        self.asks.clear();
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
        let request = LeaseRequest {
            nonce: turn.shared.random.random(),
            // The disk may be old, so only a read begun after this start shows that no newer snapshot was used.
            fresh: self.current.is_none() && !planted(Fault::OlderSnapshot) || self.doubted,
            at_least: if planted(Fault::OlderSnapshot) { 0 } else { self.newest },
            landmarks: needs.anchors.to_vec(),
            proven_under: self.current().filter(|_| all_known).map(|grant| grant.head.anchors_root),
            relays: needs.relays.to_vec(),
            answer_within_ms: short_ms(answer_within),
        };
        self.asks.truncate(ASKS_REMEMBERED - 1);
        let (anchors, proven_under) = (request.landmarks.clone(), request.proven_under);
        self.asks.insert(0, Ask { nonce: request.nonce, at: turn.now, via: needs.via, anchors, proven_under });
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

    /// Takes an answer, and returns whether it was good.
    pub fn answered(&mut self, lease: &Lease, turn: &mut Turn) -> bool {
        let Some(ask) = self.settle(lease.nonce, turn) else { return false };
        let Some(head) = turn.shared.verify(&lease.head) else {
            self.fault = Some(Refusal::UnknownSigner);
            return false;
        };
        let number = head.number;
        let forked = self.current().is_some_and(|ours| ours.head.number == number && *ours.head != *head);
        let rewound = (number < self.newest || forked) && !planted(Fault::OlderSnapshot);
        self.fault = rewound.then_some(Refusal::Rewound { used: self.newest, offered: number });
        let Some(grant) = self.check(ask, lease, head).filter(|_| !rewound) else { return false };
        if number <= self.newest {
            self.adopt(grant);
        } else {
            let urgent = self.doubted || !self.allow_payload(turn.now + READ_WAIT) || lease.anchors.is_some();
            turn.act(Action::StoreSnapshot { number, urgent });
            self.next = Some(grant);
        }
        true
    }

    fn check(&self, ask: Ask, lease: &Lease, head: VerifiedHead) -> Option<Grant> {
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
        let read_age = Duration::from_millis(lease.read_age_ms.into());
        let freshness = Freshness { snapshot: head.id(), asked: ask.at, read_age };
        Some(Grant { freshness, open_shards: lease.open_shards.clone(), head, anchors })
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
