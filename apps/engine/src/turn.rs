//! What a core is given for one turn, and where it leaves what it wants done.

use std::time::Duration;

use alibi_base::{Peer, Stamp, codec};
use alibi_onion::LinkId;
use alibi_prover::Heads;
use alibi_records::DirectoryKeys;
use alibi_records::receipts::Link;
use rand::Rng;
use rand::rngs::StdRng;
use serde::Serialize;

use crate::Event;
use crate::slot::Slot;

/// What a core asks of its driver.
#[derive(Debug)]
pub enum Action {
    Tell(Stamp, Event),
    Write(Slot, Option<Vec<u8>>),
    /// Write this number to [`Slot::Snapshot`], and call `snapshot_stored` once it is durable.
    StoreSnapshot {
        number: u64,
        urgent: bool,
    },
    /// Datagrams with this id are for this client.
    Listen(LinkId),
    Forget(LinkId),
}

/// What a core asks of its driver's sockets. The driver does it before it takes a turn's packets, and again before they leave.
pub enum Wiring {
    /// Datagrams with this id go by a new TCP connection to this relay, and by nothing else.
    Connect(LinkId, Peer),
    /// Ask what both kernels say of this id's connection, if it has one.
    Ask(LinkId),
    /// End this id's connection, if it has one, and discard what waits in it.
    Reset(LinkId),
    /// Move to another UDP port.
    NewPort,
}

/// What all of a driver's cores share.
pub struct DriverState {
    pub random: StdRng,
    pub actions: Vec<Action>,
    pub wirings: Vec<Wiring>,
    /// Whether the driver can make connections. If not, it is never asked for any wiring.
    pub has_tcp: bool,
    /// Whether it learns of every resend on them. If not, she can only send anyway by one.
    pub counts_resends: bool,
    pub store_failing: bool,
    /// Why, if it is that her home cannot be read.
    pub unread: Option<String>,
    /// Names this run of the program to endpoints.
    pub(crate) sender: u64,
    /// The offers that it has taken.
    pub(crate) offers: u64,
    pub(crate) heads: Heads,
}

impl DriverState {
    pub fn new(keys: impl Into<DirectoryKeys>, mut random: StdRng) -> Self {
        Self {
            sender: random.random(),
            offers: 0,
            random,
            actions: Vec::new(),
            wirings: Vec::new(),
            has_tcp: false,
            counts_resends: true,
            store_failing: false,
            unread: None,
            heads: Heads::new(keys.into()),
        }
    }

    /// Each core must then be [told](crate::Core::keys_changed).
    pub fn take_keys(&mut self, keys: DirectoryKeys) {
        self.heads = Heads::new(keys);
    }

    pub fn keys(&self) -> &DirectoryKeys {
        self.heads.keys()
    }
}

/// One pass over a core's state. It learns when the next pass is due from the deadlines that this one consults.
pub struct Turn<'a> {
    pub now: Stamp,
    pub shared: &'a mut DriverState,
    pub wake: Stamp,
}

impl<'a> Turn<'a> {
    /// The longest time between turns.
    const LONGEST_SLEEP: Duration = Duration::from_secs(30);

    pub fn new(now: Stamp, shared: &'a mut DriverState) -> Self {
        Self { now, shared, wake: now + Self::LONGEST_SLEEP }
    }

    /// Whether the deadline has come. If not, there will be a turn when it does.
    pub fn reached(&mut self, deadline: Stamp) -> bool {
        let reached = deadline.raw_ns <= self.now.raw_ns;
        if !reached {
            self.wake = self.wake.min(deadline);
        }
        reached
    }

    /// A new deadline, at which there will be a turn.
    pub fn after(&mut self, wait: Duration) -> Stamp {
        let deadline = self.now + wait;
        self.wake = self.wake.min(deadline);
        deadline
    }

    /// A deadline that doubles with each failure, jittered so that clients who failed together come back apart.
    pub fn back_off(&mut self, first: Duration, failures: u32, longest: Duration) -> Stamp {
        let wait = (first * (1 << failures.min(16))).min(longest).mul_f32(self.shared.random.random_range(0.75..1.25));
        self.after(wait)
    }

    pub fn act(&mut self, action: Action) {
        self.shared.actions.push(action);
    }

    pub fn wire(&mut self, wiring: Wiring) {
        self.shared.wirings.extend(self.shared.has_tcp.then_some(wiring));
    }

    /// Has datagrams with this id pass between this client and a relay.
    pub fn open(&mut self, id: LinkId, link: Link, relay: Peer) {
        self.act(Action::Listen(id));
        if link == Link::Tcp {
            self.wire(Wiring::Connect(id, relay));
        }
    }

    pub fn forget(&mut self, id: LinkId) {
        self.act(Action::Forget(id));
        self.wire(Wiring::Reset(id));
    }

    pub fn tell(&mut self, event: Event) {
        self.act(Action::Tell(self.now, event));
    }

    pub fn keep(&mut self, slot: Slot, value: &impl Serialize) {
        self.act(Action::Write(slot, Some(codec::encode(value))));
    }
}

/// A wait, as the protocol states it.
pub fn short_ms(wait: Duration) -> u16 {
    wait.as_millis().try_into().unwrap_or(u16::MAX)
}

pub fn micros(time: Duration) -> u32 {
    time.as_micros().try_into().unwrap_or(u32::MAX)
}

pub fn time(micros: u32) -> Duration {
    Duration::from_micros(micros.into())
}
