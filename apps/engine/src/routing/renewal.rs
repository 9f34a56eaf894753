//! When a client asks for a lease, and which instances have declined. What a lease is worth is left to `alibi-prover`.

use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_onion::LinkId;
use alibi_protocol::{Lease, LeaseRequest};
use alibi_prover::{BadLease, Leases, Wish};
use rand::Rng;

use super::schedule::Window;
use crate::Refusal;
use crate::turn::{Action, Turn, short_ms};

/// The age from which a renewal rides.
const RENEW_FROM: Duration = Duration::from_secs(8);
/// The ages at which it takes a cell of its own: while a reply is awaited, and otherwise. A reply may wait on a slow service,
/// so leases in use stay young.
const RENEW_BY: [Duration; 2] = [Duration::from_secs(12), Duration::from_secs(20)];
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
/// Once this many instances have declined a lease within this time, the directory is taken to be down for all.
const MOST_LEASELESS: usize = 3;
/// How long each is then left alone: while offers wait, and otherwise.
const LEASELESS_FOR: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

/// What the client is doing at this moment.
#[derive(Clone, Copy)]
pub enum Usage {
    Streaming,
    AwaitingReply,
    Ready,
    Refused,
}

impl Usage {
    /// When the lease in hand is to be renewed.
    pub fn window(self, leases: &Leases, now: Stamp) -> Window {
        let ages = match self {
            Self::Streaming => [RENEW_FROM; 2],
            Self::AwaitingReply => [RENEW_FROM, RENEW_BY[0]],
            Self::Ready => [RENEW_FROM, RENEW_BY[1]],
            Self::Refused => [IDLE_RENEWAL / 2, IDLE_RENEWAL],
        };
        let age = leases.latest(now).map_or(Duration::MAX, |(age, _)| age);
        let [opens, closes] = ages.map(|at_age| now + at_age.saturating_sub(age));
        Window { opens, closes }
    }
}

/// What the client needs from the directory at this moment.
pub struct Needs<'a> {
    pub anchors: &'a [PublicKey],
    pub relays: &'a [PublicKey],
    /// The lease in hand will not do, since it says nothing of one of those, is behind, or is not her circuit's endpoint's.
    pub unchecked: bool,
    /// It is in doubt, or its [window](Usage::window) says so.
    pub due: bool,
    /// A cell is about to leave.
    pub riding: bool,
    /// The circuit that it would go by, and who would answer.
    pub via: LinkId,
    pub endpoint: PublicKey,
    pub timeout: Duration,
}

struct Asked {
    nonce: u32,
    via: LinkId,
    is_fresh: bool,
}

#[derive(Default)]
pub struct Renewal {
    asks: Vec<Asked>,
    /// Another instance has declined since the latest new read was asked for.
    pub wants_read: bool,
    /// A node has shown that an entry is out of date, so a new read is wanted.
    pub is_doubted: bool,
    /// No request leaves before this.
    quiet_until: Stamp,
    /// Answers in a row that left the client in need.
    fruitless: u32,
    /// What was wrong with the last answer.
    fault: Option<Refusal>,
    /// The instances that have lately said that they cannot read the directory, and when they said so.
    pub leaseless: Vec<(PublicKey, Stamp)>,
}

impl Renewal {
    /// Lets a request whose circuit is gone be made again at once.
    pub fn rerouted(&mut self) {
        if self.is_asking() {
            self.ask_again();
        }
    }

    /// Lets the next request leave at once.
    pub fn ask_again(&mut self) {
        self.quiet_until = Stamp::default();
    }

    /// Awaits none of the answers that are on their way.
    pub fn forget_asks(&mut self) {
        self.rerouted();
        self.asks.clear();
    }

    /// Whether a request and its repeat have gone unanswered on this circuit for longer than they should.
    pub fn is_overdue(&self, via: LinkId, now: Stamp) -> bool {
        self.asks.iter().filter(|ask| ask.via == via).count() > 1 && self.quiet_until <= now
    }

    pub fn last_asked_by(&self, via: LinkId) -> bool {
        self.asks.first().is_some_and(|ask| ask.via == via)
    }

    pub fn is_asking(&self) -> bool {
        !self.asks.is_empty()
    }

    /// Why there is no lease for payload.
    pub fn trouble(&self) -> Refusal {
        self.fault.clone().unwrap_or(Refusal::NoLease)
    }

    /// Takes the likely reason why she gets none, until a lease comes.
    pub fn explain(&mut self, why: Refusal) {
        self.fault.get_or_insert(why);
    }

    /// Takes word that the lease serves as it is.
    pub fn suffices(&mut self) {
        self.fruitless = 0;
    }

    /// The request to send now, if one is called for.
    pub fn request(&mut self, leases: &mut Leases, needs: &Needs, turn: &mut Turn) -> Option<LeaseRequest> {
        let &Needs { anchors, relays, via, endpoint, .. } = needs;
        let is_lacking = needs.unchecked || !leases.knows_of(anchors);
        let urgent = self.is_doubted || is_lacking;
        if !urgent && !needs.due {
            self.suffices();
            return None;
        }
        // A new circuit's landmarks need not sit out the pause that follows every answer.
        let first_need = is_lacking && self.asks.is_empty() && self.fruitless <= 1 && leases.snapshot().is_some();
        if leases.is_storing() || !first_need && !turn.reached(self.quiet_until) {
            return None;
        }
        let answer_within = if needs.riding && !urgent { REPLY_WAIT } else { Duration::ZERO };
        // Only a new read shows that an instance which she has not asked lately can reach the directory.
        let fresh = self.is_doubted || self.wants_read || self.fault.is_some() || !leases.is_from(endpoint);
        let (nonce, answer_within_ms) = (turn.shared.random.random(), short_ms(answer_within));
        self.asks.truncate(ASKS_REMEMBERED - 1);
        self.asks.insert(0, Asked { nonce, via, is_fresh: fresh });
        self.quiet_until =
            turn.after(answer_within + needs.timeout + if self.asks.len() > 1 { READ_WAIT } else { FIRST_READ_WAIT });
        Some(leases.ask(Wish { nonce, endpoint, fresh, anchors, relays, answer_within_ms }, turn.now))
    }

    /// Ends the wait for an answer. Returns whether the request with this nonce, if she made it, was for a new read.
    pub fn settle(&mut self, nonce: u32, turn: &mut Turn) -> Option<bool> {
        let is_fresh = self.asks.iter().find(|ask| ask.nonce == nonce)?.is_fresh;
        self.quiet_until = turn.back_off(FIRST_PAUSE, self.fruitless, LONGEST_PAUSE);
        self.fruitless += 1;
        self.asks.clear();
        Some(is_fresh)
    }

    /// Takes the endpoint's word on when to ask again.
    pub fn come_back(&mut self, at: Stamp) {
        if self.asks.is_empty() {
            self.quiet_until = at;
        }
    }

    /// Passes an answer on, and returns whether it was good.
    pub fn answered(&mut self, leases: &mut Leases, lease: &Lease, turn: &mut Turn) -> bool {
        let Some(is_fresh) = self.settle(lease.nonce, turn) else { return false };
        let before = leases.latest(turn.now);
        let taken = leases.answered(lease, &mut turn.shared.heads);
        self.fault = match taken {
            Err(BadLease::Head(fault)) => Some(fault.into()),
            _ => None,
        };
        self.wants_read &= !is_fresh;
        let Ok(to_store) = taken else { return false };
        if before.is_some_and(|(age, _)| age >= RENEW_FROM) && u128::from(lease.read_age_ms) < RENEW_FROM.as_millis() {
            // Whatever else she needs must not sit out the pause that old leases have earned.
            (self.fruitless, self.quiet_until) = (1, self.quiet_until.min(turn.after(FIRST_PAUSE)));
        }
        if let Some(number) = to_store {
            let urgent = self.is_doubted || !leases.is_usable(turn.now + READ_WAIT) || lease.anchors.is_some();
            turn.act(Action::StoreSnapshot { number, urgent: urgent || is_fresh });
        } else {
            self.is_doubted = false;
        }
        true
    }

    /// Takes word that an instance cannot read the directory.
    pub fn declined_by(&mut self, endpoint: PublicKey, offers_wait: bool, now: Stamp) {
        let left_alone = LEASELESS_FOR[usize::from(!offers_wait)];
        self.leaseless.retain(|(key, at)| *key != endpoint && now < *at + left_alone);
        self.leaseless.push((endpoint, now));
    }

    pub fn gives_none(&self, endpoint: PublicKey) -> bool {
        self.leaseless.iter().any(|(key, _)| *key == endpoint)
    }

    /// Whether an instance is worth asking for a lease which others have declined.
    pub fn is_worth_asking(&self, endpoint: PublicKey) -> bool {
        !self.gives_none(endpoint) && self.leaseless.len() < MOST_LEASELESS
    }
}
