//! The client's view of the directory: never older than one it has used (P4), and never stale (P5).
//!
//! ```text
//! Lease --signature, nonce, not older--> Grant --number on disk--> current --young, lists the anchors--> FreshLease
//! ```
//!
//! A claim's lease age is read on the clock of the endpoint that carried it, which is steady. So a lease serves only
//! circuits to the very process that read the directory. Her own clock only holds back payload that would be Unproved.

use std::cell::Cell;
use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, PublicKey, Stamp};
use alibi_onion::{ClientCircuit, LinkId};
use alibi_proof::{LEASE_MS, Timings};
use alibi_protocol::{Lease, LeaseRequest, Moment};
use alibi_records::snapshot::{Entry, SnapshotId, VerifiedHead};
use smallvec::SmallVec;

use crate::course::Course;
use crate::heads::{BadHead, Heads};

/// Payload leaves only under a lease this young, so that it can end within [`LEASE_MS`].
const USABLE: Duration = Duration::from_millis(LEASE_MS as u64 - 2_000);
const ASKS_REMEMBERED: usize = 4;
const READS_REMEMBERED: usize = 4;
/// More than those of the circuit in use, the standby and one on trial.
const ANCHORS_REMEMBERED: usize = 24;

pub struct Leases {
    /// The newest number used or about to be, in this run or an earlier one.
    newest: u64,
    current: Option<Grant>,
    /// Waiting for its number to reach the disk.
    next: Option<Grant>,
    /// The latest first.
    asks: Vec<Ask>,
}

/// What to ask an endpoint. See [`LeaseRequest`].
pub struct Wish<'a> {
    pub nonce: u32,
    pub endpoint: PublicKey,
    pub fresh: bool,
    pub anchors: &'a [PublicKey],
    pub relays: &'a [PublicKey],
    pub answer_within_ms: u16,
}

/// Why an answer was not taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BadLease {
    Unasked,
    Head(BadHead),
    UnprovenAnchors,
}

/// What the current snapshot says of a landmark or endpoint.
pub enum Listing<'a> {
    Listed(&'a Entry),
    Absent,
    NotAsked,
}

/// The newest snapshot that she knows lists one circuit's anchors, and its endpoint has lately found that the newest.
#[derive(Debug, Clone, Copy)]
pub struct FreshLease {
    pub(crate) link: LinkId,
    pub(crate) snapshot: SnapshotId,
    read: Read,
}

struct Ask {
    nonce: u32,
    at: Stamp,
    endpoint: PublicKey,
    anchors: Vec<PublicKey>,
    proven_under: Option<Hash>,
}

/// A verified answer.
struct Grant {
    head: VerifiedHead,
    snapshot: SnapshotId,
    open_shards: Vec<u16>,
    /// Each instance's latest read that found this snapshot the newest. The one that she heard of last comes first.
    reads: SmallVec<[Read; 1]>,
    /// What the snapshot is known to say of these keys: each entry was checked against its anchors root.
    anchors: Vec<(PublicKey, Option<Entry>)>,
    /// The latest circuits whose anchors it was found to list. Every turn asks, and neither a grant nor a course ever changes.
    vouched: Cell<[Option<Vouched>; 2]>,
}

#[derive(Clone, Copy)]
struct Vouched {
    link: LinkId,
    /// The place of its endpoint's read, if there is one.
    read: Option<u8>,
}

/// A quorum-confirmed read of the directory.
#[derive(Debug, Clone, Copy)]
struct Read {
    endpoint: PublicKey,
    begun: Moment,
    asked: Stamp,
    /// The endpoint measured this after she asked, so adding her time since then overcounts.
    stated_age: Duration,
}

impl Read {
    fn own_age(&self, now: Stamp) -> Duration {
        self.stated_age + now.at_most_since(self.asked)
    }
}

impl Grant {
    fn read_for(&self, course: &Course) -> Option<&Read> {
        self.reads.get(usize::from(self.recall(course).map_or_else(|| self.place_of_read(course), |it| it.read)?))
    }

    fn place_of_read(&self, course: &Course) -> Option<u8> {
        self.reads.iter().position(|read| read.begun.is_of(&course.process().0))?.try_into().ok()
    }

    fn recall(&self, course: &Course) -> Option<Vouched> {
        self.vouched.get().into_iter().flatten().find(|it| it.link == course.link)
    }
}

impl Leases {
    /// `newest` is the number that her disk holds.
    pub fn new(newest: u64) -> Self {
        Self { newest, current: None, next: None, asks: Vec::new() }
    }

    /// The newest number that she has used, or 0.
    pub fn newest(&self) -> u64 {
        self.newest
    }

    pub fn snapshot(&self) -> Option<SnapshotId> {
        self.current.as_ref().map(|grant| grant.snapshot)
    }

    /// The log's shards on which a session may start.
    pub fn open_shards(&self) -> Option<&[u16]> {
        self.current.as_ref().map(|grant| &grant.open_shards[..])
    }

    /// The age of the latest lease by her own clock, and who gave it.
    pub fn latest(&self, now: Stamp) -> Option<(Duration, PublicKey)> {
        self.current.as_ref()?.reads.first().map(|read| (read.own_age(now), read.endpoint))
    }

    /// Whether this instance gave the latest lease.
    pub fn is_from(&self, endpoint: PublicKey) -> bool {
        self.current.as_ref().and_then(|grant| grant.reads.first()).is_some_and(|read| read.endpoint == endpoint)
    }

    /// Takes word that another command of her home has used this snapshot. Returns whether that is news.
    pub fn raise(&mut self, number: u64) -> bool {
        let is_news = number > self.newest;
        if is_news {
            self.newest = number;
            self.next.take_if(|grant| grant.head.number < number);
            // Their answers may be older through no fault of the directory.
            self.asks.clear();
        }
        is_news
    }

    /// Takes word that the keys which signed its answers may be retired.
    pub fn forget(&mut self) {
        *self = Self::new(self.newest);
    }

    pub fn is_behind(&self) -> bool {
        self.current.as_ref().is_some_and(|grant| grant.head.number < self.newest) && !planted(Fault::OlderSnapshot)
    }

    /// Whether the latest lease would serve a circuit to the instance that gave it.
    pub fn is_usable(&self, now: Stamp) -> bool {
        !self.is_behind() && self.latest(now).is_some_and(|(age, _)| age < USABLE || planted(Fault::IgnoreLease))
    }

    /// The age of the lease that serves a circuit: by her own clock, and by its endpoint's as far as she has heard.
    pub fn ages_on(&self, course: &Course, wire: &ClientCircuit, now: Stamp) -> Option<[Duration; 2]> {
        let (read, (far_us, heard)) = (self.current.as_ref()?.read_for(course)?, wire.far_reading()?);
        if planted(Fault::LeaseOnHerClock) {
            return Some([read.own_age(now); 2]);
        }
        let far_now = Duration::from_micros(far_us) + now.at_least_since(heard);
        Some([read.own_age(now), far_now.saturating_sub(Duration::from_micros(read.begun.raw_us()))])
    }

    pub fn fresh_for(&self, course: &Course, wire: &ClientCircuit, now: Stamp) -> Option<FreshLease> {
        let (grant, ages) = (self.current.as_ref()?, self.ages_on(course, wire, now)?);
        let is_young = ages.iter().all(|age| *age < USABLE) || planted(Fault::IgnoreLease);
        let lease = FreshLease { link: course.link, snapshot: grant.snapshot, read: *grant.read_for(course)? };
        (is_young && !self.is_behind() && self.vouch_for(course) == Some(true)).then_some(lease)
    }

    /// The age of the youngest lease on the snapshot under which a round trip left, as it ended. `timed` are its times,
    /// and the endpoint's clock as its reply left. Without them it is Unproved whatever its age, and her clock tells that.
    pub(crate) fn age_ms(
        &self,
        under: &FreshLease,
        course: &Course,
        timed: Option<(&Timings, u64)>,
        now: Stamp,
    ) -> u32 {
        let age_ms = |read: &Read| match timed.filter(|_| !planted(Fault::LeaseOnHerClock)) {
            Some((timings, left_us)) => read.begun.age_ms(&course.process().0, left_us, timings),
            None => read.own_age(now).as_micros().div_ceil(1000).try_into().ok(),
        };
        let same = self.current.as_ref().filter(|grant| grant.snapshot == under.snapshot);
        let renewed = same.and_then(|grant| grant.read_for(course));
        renewed.into_iter().chain([&under.read]).filter_map(age_ms).min().unwrap_or(u32::MAX)
    }

    pub fn listing(&self, key: &PublicKey) -> Listing<'_> {
        match self.current.as_ref().and_then(|grant| grant.anchors.iter().find(|(known, _)| known == key)) {
            Some((_, Some(entry))) => Listing::Listed(entry),
            Some((_, None)) => Listing::Absent,
            None => Listing::NotAsked,
        }
    }

    pub fn knows_of(&self, anchors: &[PublicKey]) -> bool {
        anchors.iter().all(|key| !matches!(self.listing(key), Listing::NotAsked))
    }

    /// Whether the snapshot lists a circuit's anchors with the same places and circuit keys, or `None` if it must be asked.
    pub fn vouch_for(&self, course: &Course) -> Option<bool> {
        let grant = self.current.as_ref()?;
        if grant.recall(course).is_some() {
            return Some(true);
        }
        let lists_all = course.anchors().iter().try_fold(true, |all, anchor| match self.listing(&anchor.key) {
            Listing::Listed(entry) => Some(all && entry.kind == anchor.kind && entry.circuit_key == anchor.circuit_key),
            Listing::Absent => Some(false),
            Listing::NotAsked => None,
        })?;
        if lists_all {
            let vouched = Vouched { link: course.link, read: grant.place_of_read(course) };
            grant.vouched.update(|[latest, _]| [Some(vouched), latest]);
        }
        Some(lists_all)
    }

    /// Whether an answer waits for its number to reach the disk.
    pub fn is_storing(&self) -> bool {
        self.next.is_some()
    }

    /// A request that leaves no sooner than `now`.
    pub fn ask(&mut self, wish: Wish<'_>, now: Stamp) -> LeaseRequest {
        let Wish { nonce, endpoint, fresh, anchors, relays, answer_within_ms } = wish;
        let known = self.current.as_ref().filter(|_| self.knows_of(anchors));
        let proven_under = known.map(|grant| grant.head.anchors_root);
        self.asks.truncate(ASKS_REMEMBERED - 1);
        self.asks.insert(0, Ask { nonce, at: now, endpoint, anchors: anchors.to_vec(), proven_under });
        LeaseRequest {
            nonce,
            // Her disk may be old, so only a read begun after this start shows that no newer snapshot was used.
            fresh: if self.current.is_none() { !planted(Fault::OlderSnapshot) } else { fresh },
            at_least: if planted(Fault::OlderSnapshot) { 0 } else { self.newest },
            landmarks: anchors.to_vec(),
            proven_under,
            relays: relays.to_vec(),
            answer_within_ms,
        }
    }

    /// Takes an answer. If it returns a number, the answer counts only once that is [stored](Self::stored).
    pub fn answered(&mut self, lease: &Lease, heads: &mut Heads) -> Result<Option<u64>, BadLease> {
        let place = self.asks.iter().position(|ask| ask.nonce == lease.nonce).ok_or(BadLease::Unasked)?;
        let ask = std::mem::take(&mut self.asks).swap_remove(place);
        let head = heads.admit(&lease.head, self.newest).map_err(BadLease::Head)?;
        let number = head.number;
        let forked = self.current.as_ref().is_some_and(|ours| ours.head.number == number && *ours.head != *head);
        if forked && !planted(Fault::OlderSnapshot) {
            return Err(BadLease::Head(BadHead::Rewound { used: self.newest, offered: number }));
        }
        let grant = Some(self.check(ask, lease, head).ok_or(BadLease::UnprovenAnchors)?);
        let is_new = number > self.newest;
        *if is_new { &mut self.next } else { &mut self.current } = grant;
        Ok(is_new.then_some(number))
    }

    fn check(&self, ask: Ask, lease: &Lease, head: VerifiedHead) -> Option<Grant> {
        let same_root = self.current.as_ref().filter(|ours| ours.head.anchors_root == head.anchors_root);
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
        let (snapshot, stated_age) = (head.id(), Duration::from_millis(lease.read_age_ms.into()));
        let read = Read { endpoint: ask.endpoint, begun: lease.read_begun, asked: ask.at, stated_age };
        let earlier = self.current.iter().filter(|ours| ours.snapshot == snapshot).flat_map(|ours| &ours.reads);
        let others = earlier.filter(|other| other.endpoint != read.endpoint).copied();
        let reads = [read].into_iter().chain(others).take(READS_REMEMBERED).collect();
        Some(Grant { head, snapshot, open_shards: lease.open_shards.clone(), reads, anchors, vouched: Cell::default() })
    }

    /// Takes word that this number is on disk. Returns whether an answer waited for that.
    pub fn stored(&mut self, number: u64) -> bool {
        let Some(grant) = self.next.take_if(|grant| grant.head.number == number) else { return false };
        (self.newest, self.current) = (number, Some(grant));
        true
    }
}
